# WRONG-19: a log filter ignored a past `fromBlock`

**Found by** a model tester of the clients of `8b6a3d3`. An earlier one found the same in `logs` subscriptions, which is the second part of WRONG-18.

**Symptom.** viem's watcher reported deposits 1, 2, 8 and 9 of nine after its node restarted, without an error.

**Cause.** viem installs the filter again from the block after its last one, and only polls for changes. The cursor started at the head, as in
go-ethereum.

**Fix.** A filter or subscription starts at a numeric `fromBlock`, or gets error 4444. Block 0 still means the head, because go-ethereum's client
sends it by default. After `eth_getFilterLogs` the changes skip the old blocks, so a client that reads those first sees no log twice.

**Test.** "a filter and a subscription resume at a past fromBlock, and deliver no log twice" in `rpc-streams.test.ts` fails on `8b6a3d3`.

**Cost.** A client that names an old block and also fetches that range with `eth_getLogs` now gets it twice.
