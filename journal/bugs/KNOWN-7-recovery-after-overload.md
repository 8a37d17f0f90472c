# KNOWN-7: recovery once an overload ends

Admitted in `admission-by-queueing.md` and `wallet-requests.md`. A model developer ran this on a devnet of real processes, on a machine that others loaded heavily.

**Method.** For 40 s, eight wallets sent batches of 500 transfers to all four nodes of one rollup, 32 batches at a time, and gave each up after 2 s. Each batch came with 500 random
old transactions and 50 status queries. Then the load stopped. The check wanted a new transfer to finalize, all nodes to be ready and to agree on every nonce, and the
recipient's balance to match. It sampled 320 receipts and repeats, and the statuses of acknowledged transactions that had not executed.

| Cores | During the load | After it |
|---|---|---|
| Four, for everything | 1,000 timeouts; the nodes stayed ready | A new transfer after 0.3 s, no backlog after 0.4 s; 147,006 transfers |
| One, for all operators and verifiers | 1,897 timeouts, 77,000 retryable refusals; the operator was unready in three of five samples | A new transfer after 1.0 s, no backlog after 1.1 s; 262,000 transfers |

Each ran once, and the times start when the last request had ended. No checked answer was wrong, and no valid transaction got a permanent refusal. Every sampled transaction that had not executed
was `queued` or `dropped`; the wallets did not resend the batches that they had given up.

| Item | Result |
|---|---|
| Nobody has shown recovery | Shown above, at this machine's scale. The rates of 30,000 and 105,000 a second were not run |
| Old repeats decode whole blocks | They still do, on query threads. One batch now takes at most 2 s of one (`search-rpc-limits.md`) |
| Throughput falls while the overload lasts | A matter of speed |
