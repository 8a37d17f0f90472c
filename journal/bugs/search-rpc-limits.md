# Search: what bounds each RPC method

By a model developer, by reading `crates/rpc` and the parts of `crates/rollup` that it calls. Anyone may call every method, so nothing is authorized; the question is
what a call takes before a limit applies. Only the rows under "Found" that name a test were run; those of 2 s, 100 ms and 4 MiB were seen to fail without their bounds.

**Before any method.** A connection takes a permit at `accept`. A request's bytes are reserved as they arrive, up to 16 MiB. The envelope is parsed without its
parameters. Then come the address's rate limit, which transactions are spared, and a count of the parameters' JSON values. Only then are they decoded.

| Methods | Decodes and keeps | Memory | Time |
|---|---|---|---|
| Constants, fees, `eth_blockNumber`, `eth_syncing`, `interlane_getNodeStatus`, `interlane_getChannels`, `interlane_getSupply` | One record for each address and chain, for a minute | The registry's size | On the connection's thread, without I/O |
| `web3_sha3`, `interlane_encodeForcedTransaction` | The bytes, for the call | The request | One hash, or one recovery |
| State reads | At most 1,000 keys. A nonce's record, in a cache of 262,144 | The request | One read for each key. An old state needs a query thread |
| `eth_call`, `eth_estimateGas`, `eth_fillTransaction` | The request | By gas | 50,000,000 gas, at most three times; an estimate's search is bounded by gas too. On a query thread unless no code runs |
| Blocks and receipts | A number or hash | Estimated and reserved before it is built | One block, on a query thread |
| `eth_getTransactionReceipt`, `interlane_waitForOutcome` | A waiter | `max_waiting_calls` | 8 s and 60 s. One fetch for each channel, whatever the number of calls |
| Status queries, the wallet page | A hash; at most 100 messages | A search cache of 64 MiB | One search for each message. A batch's job ends after 256 queries, 1 MiB or 100 ms |
| `eth_feeHistory` | 100 percentiles | 1,024 blocks | Headers only |
| Logs | 1,000 addresses and topics | `max_logs`, `max_response_bytes` | `max_log_blocks`, and 4 GiB of blocks |
| Filters | 128 KiB of parameters | `max_filters_per_chain`; 4,096 files | One page of 8 MiB for each poll |
| Subscriptions | 128 KiB of parameters, reserved | `max_subscriptions_per_chain`; one step of 8 MiB, reserved | Threads of their own. A held request keeps one of the connection's 256 calls |
| Sending | The bytes, until admission. Then the pool, the log on disk, and two seconds of hashes | 32,768 transactions or 128 MiB before admission; `pool_capacity_bytes` after | A repeat costs one hash, and no write. Searches for used nonces end after 2 s |
| Proofs | At most 1,024 assets | A delivery's maximum size, whatever `count` is; 8,192 headers | A query permit, held during the request to a validator |
| `interlane_submitDelivery`, `interlane_forceDelivery` | An unchecked delivery, as borsh | 4 MiB on its way to other nodes; the others wait within `max_buffered_bytes` | 2 s for each batcher |

## Numbers that a corrupt rollup commits

A node that hosts that rollup halts it at the false commitment, so these reach only the nodes of its peers.

| Number | Use | Bound |
|---|---|---|
| Consumed messages | `decided_count` of a waiting call | Compared only. A step above 4,096 wakes all waiters at once (SEC-7) |
| The returns' leaf count | Whether an answer is complete | Compared only |
| The returns' nonces and order | A binary search, and one saturating addition | One delivery. They can falsify only that channel's status |
| An outcome proof | Passed to the client, which checks it | One peer message |
| Consumed counts, for pruning | The entries for that rollup | Compared only; they can prune only that rollup's own input |

## Found

| Gap | Fix | Test |
|---|---|---|
| The admission queue counted transactions and not bytes, and a request stayed in it after its client and its reservation had gone | 128 MiB | `a_few_large_transactions_fill_the_queue` |
| A batch of 4,096 old transactions decoded as many blocks in one job, without a rate limit | After 2 s the rest get error 4 | `old_transactions_after_two_seconds_of_searches_are_unconfirmed` |
| So did 256 status queries | The job ends after 100 ms, and the next one waits its turn | `a_group_of_status_queries_ends_after_100_ms` |
| Up to 1 GiB of unchecked deliveries could queue on a node's connections to the validators, which its attestations share | 4 MiB at a time | `at_most_4_mib_of_deliveries_are_on_their_way_to_other_nodes` |
| On a chain that was idle since a change of the registry, each of the 1,000 keys of `eth_getStorageValues` copied all assets | One copy for each request | None: only the time differs, and it was not measured |
| 17 addresses could take every connection, subscription, filter, waiting call or queued query | `KNOWN-11-rpc.md` | There |
