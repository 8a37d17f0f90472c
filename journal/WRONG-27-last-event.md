# WRONG-27: an ethers listener misses the last event before its rollup goes idle (open)

Found by a model tester of the clients. A log that is finalized while an answer to `eth_getFilterChanges` is on its way is reported only after the next block.

**Cause.** After each poll, ethers takes the current head as seen, and polls again only after a further block. An idle rollup makes none. Each answer of the node is right.

No fix was built. An empty block some seconds after a chain's last one would end such waits, at up to twice the blocks on a quiet chain. That is a change to ordering.

**Test.** An expected failure in `rpc-sending.test.ts`.
