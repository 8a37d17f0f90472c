# WRONG-27: an ethers listener missed the last event before its rollup went idle

Found by a model tester of the clients. A log that was finalized while an answer to `eth_getFilterChanges` was on its way was reported only after the next block.

**Cause.** After each poll, ethers takes the current head as seen, and polls again only after a further block. An idle rollup made none. Each answer of the
node was right. The same cause kept a wait for two confirmations from ending (KNOWN-17), and is behind STUCK-2 and STUCK-41.

| Option | Verdict |
|---|---|
| Report an older block number to that client | Not built. Other clients at its address would see the number fall |
| An empty block after each chain's last one | Not built. It doubles the blocks of a quiet chain, and gives only one further confirmation |
| **An empty block when a client shows that it waits** | Built |

**Fix.** A node submits a *filler*: one fixed transaction whose nonce no account can reach, so that the block skips it. Batchers and validators take it like any
other, so no rule or message changes, and it works on the ledger and through replicas. `docs/reference/rpc.md` lists the three signs of a waiting client. A filter asks
only for a missed block that has receipts, and a receipt for at most 64 confirmations, so an empty block never causes the next one without end. At first a missed empty
block counted too; a model tester found that a client which polls every 12 s then kept the chain busy for good. A client that only polls the
block number causes none.

**Tests.** `rpc-idle-chain.test.ts` runs viem and ethers; the six tests that need a block were seen to fail without the fix.
"A filter that leaves an empty block unpolled causes no further one" covers that find, whose case exits 0.
`each_request_gives_an_idle_chain_one_empty_block_even_with_a_batcher_down` covers a rollup and the ledger.

**Case.** The tester's `20-ethers-misses-last-event.mjs` exits 0.

**Cost.** Anyone can make an idle chain produce a block every 2 seconds through each node, without a fee. At a polling interval of 4 s a confirmation takes
about 8 s. A node keeps a client's record for a minute after its last poll.
