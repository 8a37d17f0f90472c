# SEC-2: a subscription kept its parsed argument

**Found by** a model tester of `8b6a3d3` under stress, with the case `stress/subscription-retains-argument.mjs`.

**Symptom.** Each `newHeads` subscription with an argument of 1 MiB kept 70 MiB. Validators with a limit of 2 GiB aborted after 24.

**Cause.** The argument was parsed into a tree of JSON values, which the subscription never used and never dropped. jsonrpsee also keeps the text of
the parameters until a subscription ends, outside every budget.

**Fix.** The tree is dropped. Before any method parses its parameters, the server refuses more than 32,768 values. Parameters that outlive their
call, those of subscriptions and of `eth_newFilter`, may have 128 KiB, and a subscription counts them against `max_buffered_bytes`. Dropping the tree
alone would have left 16 MiB of padding in each subscription.

**Test.** "parameters that would take far more memory than their text are refused" in `rpc-streams.test.ts` fails on `8b6a3d3`.

**Cost.** Two new limits, above the largest valid access list and filter.
