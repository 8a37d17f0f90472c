# The mechanisms and their thresholds

These details stood in the manual until commit c2379b15. A user does not act on them, so [the manual's rewrite](manual.md) moved them here, unchanged.
They describe that commit; the code and later entries take precedence.

## Batches and signatures

Under load, batchers cut once for each base block, just before its header arrives. The leader's slot for that header then
holds both the new transactions and the deliveries that it has made usable.

The admitting node recovers each sender, and passes the public key on as an untrusted hint. Every other node checks
hundreds of hints at once with random 64-bit coefficients of its own, and recovers the senders itself if that fails.

## State

A chain's state is a Merkle trie with one immutable version for each unfinalized block. Its keys are on disk once, in sorted
shard files (`state-store`). The trie in memory is a cache of them, and all tries of a node share one
memory limit. Roots and proofs do not depend on where a subtree is.

Every 2 s a checkpoint syncs the history, and then logs the finalized changes of all chains with their heads and channels in one record
(`rollup-state`). A sweep merges that log into the shards, which bounds what a restart replays. Contract code is in the key-value store, and is read on demand.

Execution reads the balances of its next 64 items concurrently, into a table on which a successful native or token transfer runs directly. revm runs everything else. If contract storage misses memory, it first runs the next calls speculatively, with
missing entries taken as absent, and reads the keys that they have touched together.

## Snapshots

A snapshot (`snapshot`) is a manifest and its parts. The manifest has a block's header and channels, and the hashes of subtrees that cover the state, so a
commitment verifies it. It verifies each part alone: a subtree, code, a chunk of a queue, or the block's receipts. The node that needs a part requests it from any node
that may have it, so nothing unverified is stored, and a faulty source costs only time.

The state store moves its log into sorted files of changes, from which a verifier serves a subtree's changes since the last certified snapshot. A storage node applies them
to its own copy, and checks the hash. It divides the state into the largest subtrees of at most 131,072 keys, and starts each queue where the consumer's snapshot at the same height
shows it resolved. So all correct storage nodes sign one manifest. They store a chunk under its hash, whole or as the changes to an earlier one.

## Catching up

A rollup node keeps each chain's inputs for one proof window. A chain that is further behind replays them from the
validators, or loads a snapshot if that is faster or the inputs are pruned. `chain/sync.rs` selects each step. Executed blocks are
kept as long as their inputs match, and a verifier attests to them during a replay too, so slow blocks delay a chain but
never stop it.

A node is ready once it has a snapshot's state and unresolved messages, and has executed the later inputs. `chain/backfill/` then restores the
skipped blocks and resolved messages. It copies them newest first from any one peer, because each block's hash covers its parent and every field of its receipts, and
a queue's peaks cover its earlier entries. No hash covers a block's commitment, so a threshold of verifiers or a validator's proof confirms it. What no peer supplies is replayed from a certified snapshot.

## Overload

Ordered work can be neither refused nor reordered, so a backlog waits in the nodes' pools. A node sends a batcher only what
the chain can execute in 100 ms plus four base blocks, at its recently measured speed. A node with a backlog lowers that speed while the
chain's commitments are late, which covers hashing, the other nodes and the other chains of its machine. It sends nothing once the uncommitted work exceeds both four such windows and about 90,000 transfers.

Admission costs a quarter of a transaction's CPU time. So the transactions of a client with a backlog are only hashed, and then queued unchecked or refused.
Retries give every node nearly the same queue. A verifier leaves its copy alone while the oldest entries keep executing, and takes over after 350 ms for each node before it.

A backlog of messages waits in the batcher's pool. A rollup's uncommitted deliveries may declare what its gas target gives in
100 ms, four base blocks and a finality wait, and each queue has an equal share of that. Validators limit forced deliveries likewise.
They count a posted delivery as consumed only until its consumer proves the real count. A rollup's uncommitted paid forced
items have their own window of half that size, of which each validator's ledger node has an equal share.

In each class of job, a rollup's share is one core for every 16 compute threads. Beyond it the rollup has a lower priority,
so it can use idle cores but takes little from the others. These nice values are relative to the main thread's, on Linux:

| Job class (`runtime/src/job_class.rs`) | Within the share | Beyond it |
|---|---|---|
| Admission | -5 | 0 |
| Execution | -5 | 5 |
| Hashing | 0 | 5 |
| Signatures of ordered batches | 0 | 9 |

Requests that are too small for a job of their own are admitted together every 3 to 7 ms, under one share for all rollups.
A rollup that is saturated and refuses transactions unchecked runs one admission job at a time.
After 30 ms a job no longer keeps others from starting, and after 250 ms it continues at 9.

## Slow nodes

A node that answers within every timeout can still delay all payments, so each is compared with its peers. Validators skip the
turns of one that proposes late, and sequencers vote out a slow leader. Rollup nodes and relayers leave a slow batcher, and a
backup joins a late relayer. A read goes to a second peer after twice the usual latency (`network::Hedge`, which the client uses too).

## Regions

With `round_trip_ms`, these apply beside leader terms:

- Rollup nodes and relayers use the nearest batcher, and relayers the nearest node of each rollup.
- Storage nodes also send their signatures to the leading sequencer, which assembles the certificate itself.
- With over eight validators, an attestation goes only to the proposers of six terms, and to all once its block is overdue.

A follower takes each base block from the first of its sources. They are f+1 validators until it has caught up. Then, across regions or with over nine validators, it keeps the two fastest and regularly tries a third.
After 200 ms, four block times and a round trip without a block, it asks the rest of f+1 for their heads, and adds those that are ahead. Faulty ones can delay it by twice that timeout and a few round trips.

Each validator assembles the log's certificates from the votes. It sends one to three peers, and to the others only if no later one follows.
Its votes, and the certificates that contain them, wait in a queue for one shared sync, so a slow disk delays them but not the next views.

Where Linux defaults to BBR, the nodes' sockets use CUBIC, or Reno if the user may not select that. BBR would delay votes and blocks by up to two round trips.

## False progress

| A node that | Is handled by |
|---|---|
| Leads, and shares a slot that the base layer does not get | The other sequencers, which vote against it after `max_anchor_lag` blocks, and at most eight censorship timeouts |
| Leads, and fills a rollup's cap with its own batches | The other sequencers, which vote against it once a batcher with a backlog has had far less than its share for 16 censorship timeouts |
| Announces a slot that the base layer does not confirm | Rollup nodes, which roll it back and ignore that sequencer's slots of the rollup for 60 s |
| Shares certificates that cannot be ordered | Sequencers, which refuse more once it has 32,768 unordered batches |
| Proves too few entries, or uses an old header | Relayers, which ask the rollup's next node |

## Scaling

Batch bytes pass through neither the leader nor the log. Batchers, storage groups, rollup nodes and relayers each
serve a subset of the rollups, and follow the base layer for those rollups only. An idle rollup makes no blocks unless a client waits for one, and an
idle channel has no state that changes. One signature and one disk sync cover all rollups of an upload or an attestation.
Only validators and the sequencers that may lead receive whole slots. Verifiers sign less often the more of them there are, so a
validator receives at most about 5,000 attestations a second.

## RPC: repeated sends and nonces

A transaction that the node has admitted, in this call or an earlier one, gets its hash, its receipt, or error 4 or -32003 with its hash. After
error 4, ask for the receipt or send the same bytes again; do not sign the payment again. Any other error means that this call
admitted nothing. A node that is not ready may not recognize bytes that have executed. One that lacks the block that may have used the
nonce returns error 4, so ask a node that has it.

Two equal payments with one nonce are the same bytes, and execute once. So while a call for them waits on a node, and for a second after its success, both sending methods
answer those bytes with error -32003, "repeated send", if they may have been signed twice. That is so if the node has given out their nonce twice
within 10 seconds, or once and the sender reads the block number as ethers does. They also get that error later, if the nonce was read at `latest` both before their first send to this node
and again within 10 seconds before this one: cast signs with that nonce, which rises only at finality. If the call was meant as a further payment, sign that with
the next nonce. Any other repeat is a retry, and succeeds. Behind a load balancer, keep concurrent sends of one sender on one node.

A node that has given out a transaction's nonce returns the hash only after its ordering, so that every node gives out the next nonce. It waits at most
500 ms for that, and not on an overloaded chain.

A hash means that the transaction is synced to the node's disk, or is ordered if that disk is slow. After a restart within 10 minutes the node submits it again; after
a later one it reports it as dropped. Until it is ordered, other nodes do not know it, so send the same bytes there if the node stays down.

The `pending` nonce counts every transaction that is ordered on the base layer. A node waits up to 2.5 seconds for their execution, and
then returns error -32002.

`eth_sendRawTransactionSync` waits for the receipt for the timeout in its second parameter, or for `sync_timeout_ms` if that is
absent, invalid or larger. It does not pool a transaction behind a nonce gap: it holds the call while the sender's lower nonces keep
arriving, and returns error 6 after a second without one.

`eth_sendRawTransaction` pools such a transaction for 3 minutes. If those fill their part of the pool, the sender with the most
loses its highest nonces. `interlane_getTransactionStatus` reports both.

## RPC: clients that cache the block number

ethers reuses its nonce and block number for 250 ms, which finality can undercut, and counts confirmations against that number.
So these rules apply after `eth_blockNumber`:

| The client has read the number | Effect |
|---|---|
| In an HTTP batch with `eth_sendRawTransaction` | The batch takes at least 250 ms |
| At most 250 ms before a send, or after it | That transaction's receipt comes no sooner than 250 ms after the send |
| On a WebSocket, and within 2 seconds asked for a receipt from a later block | A `newHeads` subscription within 2 seconds of that receipt starts with the newest block |

## RPC: empty blocks

Libraries count confirmations, and ethers polls a filter, only when the block number rises. So a node asks an idle chain for an empty block
in these cases, at most every 2 seconds. It costs the client nothing.

| Client | Condition |
|---|---|
| Has got the same `eth_blockNumber` for 3 seconds, in its third poll or a later one, or has got no `newHeads` item for 3 seconds | Its address or WebSocket has read a receipt, within 15 minutes and since the node's start, that has fewer than 64 confirmations |
| Polls likewise | The node started within 15 minutes, and a receipt from before that has fewer than 64 confirmations |
| Polls likewise | A filter of the chain has left a block with receipts unpolled for 5 seconds |
| Calls at `latest` | That block is over 12 s old, and the result would differ at the base layer's time |
| Reads the CREATE2 deployer's code at `latest`, as `forge script` does at its start | That block is over 2 s old. The answer waits for the new one |

## RPC: filters

A log filter or subscription starts at its `fromBlock`, if that is a number above 0, and else at the next block. After `eth_getFilterLogs`, a
filter's changes omit the blocks from before its installation. A log filter outlives a restart and its expiry; a crash can repeat logs. A node stores 4,096, in groups by chain and by
whether they were ever read, and drops the least recently used of the largest group. Another node does not know the filter. There, viem starts again after its last log, which must not be pruned, and viem 2.58.0 and older
at their first `fromBlock`. So keep a watcher on one node.

A filter passes its changes once their answer is written to the socket. If the connection closes before, the next poll returns them again; if it fails afterwards, they are lost, as on Ethereum.
Until either happens, another poll of that filter waits up to 1 second and then returns an empty list, so logs stay in order. An empty list
therefore does not prove that a filter has reached the newest block.

If a subscription cannot continue, because the node lacks its next block or has given up the chain, the node closes the connection. An unready node
holds a request for `newHeads`, `logs` or `transactionReceipts` for up to 8 seconds, and then closes the connection. It holds the request for
as long as the connection has other subscriptions.

A subscription skips no block, however slowly the client reads. After a lost connection, resume with `fromBlock` on any
node.

## RPC: shared limits

At `max_connections`, a new connection replaces the HTTP connection that has been idle longest, for at least 1 second. Next come WebSockets without a
subscription that have been idle for 10 seconds. While none is idle, HTTP connections close after each answer, except between the steps of a payment.
If held wallets and payments without a nonce gap are a quarter of the limit, new connections wait in the listener's backlog for up to 20 seconds before any is refused, unless one address has an eighth of the limit.

One address can fill a shared limit: connections, buffered bytes, waiting calls, subscriptions, outcome streams, filters or queued queries.
A further quarter of each is reserved for addresses that hold at most 1/64 of it. When that is full too, and no connection is idle, such an address
takes the newest connection of the address that has the most. Waiting calls, subscriptions, filters and queries have a second quarter, for
addresses that hold at most 1/1,024 of the limit, and at most 4. An address's queries wait behind its own.

An address whose queries take more than 5% of a thread is heavy. Its queries then share separate threads with those of other heavy
addresses, and get error -32005 after 5 seconds without one. The requests of a payment that runs no contract code wait for no query thread.

In a batch, the first answer that exceeds a size limit gets an error, and so do the queries after it. Transactions keep their answers.

Past `max_buffered_bytes`, each connection can still buffer 64 KiB. A larger request or answer gets error
-32005, a larger WebSocket request also closes its connection, and subscriptions pause. If a filter's changes are refused for
their size, the next poll returns them again.

A query over the rate limit gets error -32005 at once. Beyond a further tenth of the limit, the error comes after 1 second,
so that a client which retries immediately slows down. Transactions do not count, and those of a batch are admitted before
its queries run.

A single `eth_sendRawTransaction` of a sender that counts its own nonces is answered once it is on the node's disk. A batch also waits until its transactions are ordered on the
base layer, where they outlive the node. It relies on the disk alone after 250 ms, or if it has a retryable refusal, the chain
is overloaded or 96 other batches are waiting. So a sender with many nonces in flight should use
concurrent batches, and send the unanswered ones to another endpoint when a connection fails.

## RPC: overload

Load above a chain's capacity waits in the node's pool. It is sent for ordering by priority fee, and new transactions pass
an old backlog, together with their sender's lower nonces. Client addresses take turns, and so do nonces of different orders of magnitude, so a flood
mostly delays itself. Deliveries, returns and refunds are never refused.

A node checks no signature for an address that has a backlog of its own. Bytes that are pooled still get their hash, and queued ones error 4. So do bytes among the node's last
11 million finalized transactions, back to 10 minutes before its start: they get their hash, or error 4 while the admission queue is full.
A single `eth_sendRawTransaction` or `eth_sendRawTransactionSync` is checked whenever that queue has space.

| The address's transactions on this node | `interlane_sendRawTransactions` | A batch of `eth_sendRawTransaction` |
|---|---|---|
| Wait to be sent, and would take the chain over 200 ms; or some are queued unchecked | Queued unchecked | Admitted |
| Wait for their signature check, over 1,024 of them | Queued unchecked after 100 ms | -32005 after 500 ms |
| Were mostly gapped or refused, by about 12,000, while the chain's commitments are late | Queued unchecked | -32005 |
| Are a quarter of the backlog of a pool that is 69% full, while the chain's commitments are late | Queued unchecked | -32005 |

Unchecked transactions are checked in order of arrival, as fast as the chain executes, for each address in turn. A quarter of an address's turns goes to its highest priority fees, and a
higher fee passes a refusal likewise, for one in 16 transactions of a request. They are dropped after 10 minutes. An address's queue on one chain may hold 8 times the free part of
`rollup.deferred_capacity_bytes`, and further transactions get -32005. A refusal holds back its sender's later nonces until a retry, so a sender of many transactions should use `interlane_sendRawTransactions`.

Wallets are held before they sign. Once payments take twice their usual time, a chain keeps only as many unfinished as it has recently finalized in that time, and a node at least 512.
`eth_fillTransaction` without a nonce, and the `pending` nonce, then wait for their turn, for at most 8 and 2 seconds. The gauges `interlane_rpc_held_wallets` and
`interlane_rpc_unfinished_payments` show both numbers for each chain.

A transaction also gets error -32005 in these cases:

| State of the chain on this node | Refused |
|---|---|
| Half of `rollup.pool_capacity_bytes` is used | A sender that holds a quarter of it |
| Three quarters are used | A sender with nothing in the pool, unless it pays more than the lowest waiting fee |
| All is used | Every new transaction that cannot evict one with a lower priority fee |
| 32,768 transactions, or 128 MiB, wait for their signature check | Every new transaction of an address that has over 1,024 of them; of any address at 1.5 times as many |
| A nonce was refused in one of these cases | Its sender's higher nonces, for 5 seconds or until it is sent again. So no concurrent transaction waits for it, unless that one arrived first or at another node |
| Any | A nonce more than 65,536 above the sender's next one. From 2^32 above, the error is -32000 |
| The pool has a backlog | A transaction that its sender could pay without its other pooled ones |

## Backfill

A node that has loaded a snapshot serves requests at once, with every unresolved message. It then restores the blocks and proofs within its `retention_ms` in the background.
Meanwhile `interlane_rollup_backfill_pending` is 1, and a request for what it still lacks gives error 4444. A restart continues the backfill.

| Source | Used | Needs |
|---|---|---|
| A copy | First, and until every other node of the chain has answered | One operator or verifier that has the history. Blocks from before rules version 4 need a threshold of verifiers |
| A replay | Unless a threshold of verifiers confirm that the copy lacks nothing. A read replica always replays | Only validators and storage nodes. It starts at the newest certified snapshot before the node's retention, or as early as they can supply. It takes one rollup at a time, and a second state on disk |

So any number of rollup nodes can lose their disks, in any order, and regain everything above the floor. History below the floor exists only on rollup nodes whose
`retention_ms` is longer than the network's, and in an archive. Such a node reports that it is ready only once it has copied all that its peers have. It waits about 15 s for a silent one.
So it survives if you rebuild one node at a time. The same holds for every node of an upgraded network until the floor first moves.
A block that only one peer supplies below the floor has no `stateRoot`. What a replay restores can stay on disk for one more retention period.

Until the floor first moves, the snapshots that an earlier release has uploaded take the role of certified ones. Any one of those can omit messages, so a node loads those of a threshold of verifiers.

## Replicas

| Event | What the replica does |
|---|---|
| No connection to the upstream for 1 s | Moves to the next upstream |
| Unready without progress for 4 s, doubled after each such move | Likewise |
| Forwarded transactions time out three times in two minutes | Likewise |
| A restart | Resumes from its directory |
| The network has pruned what it needs | Loads a snapshot from its upstream, or without one from the storage group. It replays the earlier receipts as far as they are stored. With an upstream, that needs the inputs since the genesis |
| A replay would exceed `rollup.max_replay_ms` | Likewise |

## The simulation

From the offset 2,000,000 in each family, clients also repeat payments by reference. `replay` prints the seed's faults by index, and `--skip` leaves some out. `cargo test` runs the first seeds. Each patch in
`testing/simulation/planted-bugs` names its first seed and the failure that it must cause. `planted-bugs.sh 20 PATCH` checks one on 20 seeds.

`cargo run --release --example regions -- --validator-count 40 --storage-count 7 --fault dead-third` simulates payments across regions. It prints
the latency of each stage, the bytes of each peer method, and every timeout that fired. `--sync-ms` and `--pause-percent` give the validators slow disks and pauses.

| Faults | |
|---|---|
| Crashes | Any set of nodes, with an intact disk or without unsynced writes; rollup nodes and one validator also with an old or empty disk |
| Network | Delay, loss, connection resets, two-way and one-way partitions, and outages of up to 50 s |
| Hosts | Clock skew of up to an hour, a full disk, and jobs that wait up to a second for a thread |
| Base layer | Reorgs, finality stalls, and a registry change that adds a rollup and an asset and replaces a verifier |
| Lies | Equivocation, censorship, false roots, altered, replayed, withheld and unfinalized deliveries, false refunds, and altered bits in the messages of any role |
| Permanent loss | Every sequencer, or one node of each role |

Seeds from 10,000,000 add one scenario each, in this order. A run fails unless the scenario's effect has occurred.

| Scenario | Steps | Required effect |
|---|---|---|
| Slow blocks | Every job of every verifier takes longer than the input window | A block commits after that window |
| Narrow links | A validator misses megabytes of blocks and batches, and catches up at 8 or 20 Mbit/s | Writes wait for the link |
| Full disks | Up to every disk is full for up to 14 s; some nodes restart, and some stores need reopening | A write is refused |
| Damaged files | Flipped bits, zeroed pages, and truncated, deleted or older files, on one node after another | A node reports damage |
| Clock steps | Most validators' clocks step by up to an hour in either direction, and are corrected | A clock differs by the step |
| Moves | Most validators and some other nodes change their addresses, and then all lose power | A validator is ready at its new address |
| Rebuilds | With a pruned log and two verifiers down, each validator is wiped in turn, repeatedly | A validator starts from a snapshot |
| Activation | A network on rules version 1 activates the newest version during the random faults | A header has the new version |

Seeds from 20,000,000 add a rollup whose verifiers and operator all lie, on a new network or on an upgraded one after its old
escrow has closed. They commit forged, missing and altered entries and releases, overdrafts, repeated and invented returns,
oversized messages, unknown chains and assets, and rewritten queues. A sequencer orders their deliveries unchecked.

| Reported as | Check |
|---|---|
| `overspending` | For each asset, other chains consume no more from the rollup than its genesis supply and what they sent to it, and no value without a finalized release to that consumer |
| `interference` | No other chain halts or stops committing, and their payments resolve. Their channels also pass the audit |
| `impersonation` | A paid return names the right two chains, and a callback or resend follows only a real message, once |

Seeds from 30,000,000 replace every validator and storage node in turn, sometimes by adding one first, and change the leader terms. Each random fault of a
validator also hits its successor. Reorgs, power losses and empty disks follow a handover within two blocks. Some networks are upgraded or pruned first.

Seeds from 40,000,000 freeze a rollup with uncommitted input, and wait until every node has pruned past it. Then each validator, and all rollup nodes together, lose their disks;
120 consecutive seeds have every order. One validator, one verifier and the operator alter each snapshot and page of history that they serve. Every rollup node must
get the retained blocks back, and the rollup must resume. `crates/protocol/settlement/src/history/model.rs` searches a small model of the same rules exhaustively.

Seeds from 50,000,000 mint, deposit and burn an asset and replace its issuer keys, among repeated orders and those of too few or retired keys. The ledger must end with a model's totals.

| Checks | |
|---|---|
| At every finalized height | The audit |
| Every 20 ms | No node contradicts a final block, answers from a state that is 5 s out of date, halts, panics or raises an unexpected alarm |
| Within 40 s after the faults | Every transaction is final, every message is resolved, every running node is ready and up to date, and every recipient has the expected balance |

## Fuzz targets

| Input | Property, besides no panic |
|---|---|
| Peer messages, transactions, allocation files | What decodes has one encoding |
| Deliveries, state proofs, receipt list proofs, the parts of snapshots | What verifies under a fixed root is true |
| Base block bodies, with signature checks off | A validator accepts whatever block a proposer builds, and the log continues after it |
| Archive segments, origins, manifests and locations | A segment that verifies holds the finalized blocks and their batches |
| State dumps, `balances.csv`, tables | Nodes read back what is imported; no row lacks a required cell |
| A peer's request to simulate messages | The simulation ends |
| Gateway call data | The block executes and conserves supply; a failed call queues nothing |
| State checkpoints | The commitment binds everything that is loaded |
