# PAY-49: equal payments of cast vanished when finality took over a second

Found by a model tester of the clients, with the case `7-cast-equal-payments-vanish.mjs`. Five `cast send --async`, 1.5 s apart and to one node, all exited 0. With the sequencers paused one paid, and with
base blocks of 1 s two did.

**Cause.** cast reads its nonce at `latest`, so it signs the same bytes until the first payment is finalized. A node refused them as a repeated send for only a second.

| Option | Verdict |
|---|---|
| Refuse every repeat with two reads of its nonce until finality | Not built. A sender that took its nonce at `pending`, polls it and sends again would be refused during a whole stall |
| Answer `latest` with the pending nonce | Not built. Libraries take a higher `latest` nonce for a replacement |
| **Refuse a repeat if the first send and this one each followed a read at `latest`** | Built |

**Fix.** The record of a nonce's reads also has those from finalized state, and the first send after one. The project's clients read only the pending nonce, and are not affected.

**Tests.** "Equal payments with the `latest` nonce are refused for as long as the first is not finalized" in `rpc-sending.test.ts`, seen to fail without the fix.
`a_send_is_a_second_payment_only_if_each_send_has_followed_a_finalized_read` has the rule.

**Case.** The tester's case exits 0, also with `--slow-blocks`.

**Cost.** A client that reads the `latest` nonce both before its send and before a retry gets "repeated send" with the hash; these are the same requests as two payments. Each send looks up its nonce's record, and
each of the 262,144 records has 80 bytes more.

**After a restart.** The records were in memory, so the first repeat after a restart got the hash. A model tester of the first fix showed that.

| Option | Verdict |
|---|---|
| Refuse all bytes that the node has acknowledged and not finalized | Not built. A retry would get an error, and an application that then signs again pays twice |
| Count every restored transaction as a first send after a `latest` read | Not built. ethers polls the `latest` nonce while it waits, so its retries would be refused |
| **Store that fact with the transaction** | Built, as a further kind of record in the transaction log. The rule is the same before and after a restart |

"An equal payment with the `latest` nonce is refused after a restart, and a retry succeeds" in `rpc-restarts.test.ts` was the expected failure. Another node still gives the hash (PAY-25).
