# Final review

A reader who had not written the code followed one payment through the crates, looking for wrong answers, lost or minted
funds, divergence, panics on untrusted input and unbounded queues. Nothing was found that mints funds or makes honest
nodes diverge. Most defects were where a node lacks history, a state that few tests had reached. No fix was timed.

## Fixed

| Defect | Fix |
|---|---|
| A node that lacked blocks answered null for a finalized receipt, transaction or status. A wallet may then pay again | Error 4444 for any unknown hash outside the node's pool |
| A status went back to `sent` or lost a step, if that step was in a missing block, or on a hosted chain that was not ready | Error 4444 or -32002, with the known steps as data |
| `earliest` meant the node's oldest block, so `eth_getLogs` from it was silently partial; so was a wallet's list | The tag is always block 0; a page has `earliestBlock` |
| `latest` had an empty transaction list and bloom after pruning or a snapshot | The history and snapshots keep the newest block's hashed receipts |
| Snapshots and pruning dropped every consumed return. An outcome proof starts at the previous return, so the node could prove no later execution on that channel | Both keep the last consumed return |
| The client reported `sent` for ever if the destination's nodes lacked the block | It asks for the outcome proof, which needs no block |
| A rollup added after the validators had pruned never started, if anyone forced an item into it before its nodes ran. Deposits to it could be neither executed nor refunded | After a failed replay with no snapshot, replay starts at the earliest retained height |
| Empty batches counted nothing against `max_uncommitted`, so a lying leader could grow the validators' state without bound | A batch counts as at least 8 KiB: 4,096 blocks from slots by default |
| A reset of the input window forgot its count of previewed batches. A lying sequencer could then overflow a subtraction and abort the node | The count is kept |
| The history's backlog counted receipts, each of which can have megabytes of logs | It counts their size too |
| Storage never replaced a corrupt batch or chunk, and did not notice that a corrupt record had truncated its last segment. One corrupt segment stopped all pruning | Reads queue a replacement; a lost tail restarts repair; pruning continues |
| A lying validator could omit the first inputs of a chain from storage repair | Repair compares block numbers |
| With slow base blocks, one lost slot notification made the sequencers vote out a running leader | Any new slot of the leader is a heartbeat |

Without a test of their own are the -32002 status, which is a race, `earliestBlock` of a page, and pruning past a corrupt
segment.

Removing each fix in the history, storage, sequencer and rollup crates made its test fail, with one exception that
corrected a wrong guess. The test of the added rollup used a deposit as the early input, and passed without the fix:
validators post a free delivery only once a node of its consumer has proved the counter. It takes a paid forced item.

## Choices

**Null or an error for an unknown hash.** A node cannot tell a pruned transaction from one that never existed. Null suits
wallet libraries, which poll, but is sometimes false. An error only for recent gaps would be false less often. The
error is never false. Its cost is that a client which submits to one pruned node and at once polls another can get 4444
until that node has executed the transaction.

**The newest block without its body.** An error would stop ethers and viem from sending, since they read `latest` first,
and an idle chain would then never get a newer block. Whole receipts in a snapshot have fields that no root covers. The
hashed fields are checked against `receipts_root`, and give the transaction hashes and the bloom.

**Storage prunes below snapshots that it cannot check.** This stays. It prunes below the oldest of the newest k
verifiers' snapshots, one of which is correct unless k verifiers lie, and k liars can forge the state anyway.

## Libraries and standards

| Checked | Result |
|---|---|
| revm 43: journal across transactions, reverts, creation, fees, system calls, fatal precompile errors | As assumed. A system call does not cap the gas refund, so a message's `gasUsed` can be lower than a transaction's; no fee depends on it |
| fjall 3.1: batches and scans | One batch has one sequence number, and a keyspace's own scan is not a snapshot. `runtime` already removes repeated keys and reads through snapshots |
| Hinted recovery | Ranges of `r` and `s`, parity, curve membership, infinity and the coefficients' transcript are all checked |
| ERC-7786 (final), ERC-7930 (review) and ERC-7985 (draft), from `ethereum/ERCs` at 560d14551 | No mismatch in the interfaces, events, errors, address layout or attributes. The gateway omits the optional broadcast |

## Log, network, key files and RPC server

The first pass did not read these. A second reader read `log`, `network` (except its root module and interceptors), the
node's key, configuration and pid file handling, the mountain range and the RPC server's set-up, beside the relevant
parts of commonware 2026.10.0, jsonrpsee 0.26.2 and borsh 1.9.0. It found three ways for a peer to take uncounted memory,
and no panic on peer input or loss of a synced write. Each fix has a test that fails without it. No format changed.

| Defect | Fix |
|---|---|
| Borsh bounds a list's first allocation, not its growth. One byte of an answer to `GetBatches` or `SubmitDeliveries` decodes to 32, so 64 MiB took 2 GiB | The list's length is checked before decoding |
| A one-byte frame counted 129 bytes against its window, but kept its whole record of up to 128 KiB allocated: 8 GiB for an unread subscription | The payload is copied. The copy was not timed |
| Empty incomplete frames counted nothing, and each connection could hold 65,536 | At most 256 |

| Checked | Result |
|---|---|
| Simplex's configuration assertions | They hold for any `timeout_margin` above zero |
| Marshal panics on an invalid floor | `CertificateVerifier` runs first, with the same quorum and signer rules. Under ZIP 215, single and batch verification agree |
| Marshal's checks of a proposal | It checks the parent and height. A `log_index` of `u64::MAX` is refused without overflow |
| `Storage` and `Blob` | `start_sync` starts at once, and files on disk are created and removed durably. There are two deliberate deviations: files in memory are created and removed durably only at the next sync, and `read_at_buf` returns a new buffer, which its one caller accepts |
| Tasks and blocked peers | The actors read here abort no task, so they need no supervision tree. The resolver accepts a closed subscription to blocked peers |
| Stream | A record's length is checked before it is buffered, and any error ends the connection |
| Mountain range | It does not use commonware's. Both bind the leaf count in the root. Ours hashes no positions, since the verifier derives the shape from that count |
| Key files | Created with mode 600, synced with their directory, and never replaced |
| jsonrpsee | The batch limit precedes the middleware, and all requests share one connection limit. A WebSocket runs at most 64 calls; a comment that called them unbounded was corrected |

A third reader read the rest, and found no mismatch.

| Checked | Result |
|---|---|
| Simplex's voter | A vote is journaled before it is sent. The node's own batcher gets it before the network does, so the vote mark's sync must block the voter, and not only delay the message |
| Marshal's repair, floor, acknowledgements and pruning | As assumed. A corrupt block in its archive stops the validator |
| The handshake | It binds both identities, and has a deadline. The constant clock that we pass is safe, since the last message proves freshness |
| The rejoin guard's margin | Four views suffice; [validator-rejoin.md](validator-rejoin.md) has the derivation |

## Duplicates and dead code

The 40 largest textual duplicates were derive lists, signatures and the Solidity interface. Reading found real ones: the
checked fetch of a chain record, inclusion checks, leaf hashing, the finality-stall rule and the batch limit. Each now
exists once. Four unused functions and three unused dependencies are gone.

## After 0.2.0

A new reader read the source of every crate, the contracts, the SDK and the explorer at ca4328a, but few of their tests.

| Defect | Fix |
|---|---|
| The Rust client reported a nonce as taken by another transaction if one node hid the receipt while the others were unreachable. The caller may then pay again | Every node must answer null |
| `interlane registry --update` wrote `network.json` with mode 600. After an update by root, the node's user could not read it | Mode 644, unless the file has accounts |
| The SDK resolved a symbol that two assets share to the first | An error that asks for the address |

Each has a test. Of 142 textual duplicates, two were real: the refresh of stale queues in validators and batchers, and a
test's restart check. No dependency between crates points upwards, and no public item is unused. The names and links in the
documents resolve. One statement was false: a priority fee does matter on an overloaded chain.

The upgrade test had only the files of 0.1.0, and now has those of 0.2.0 too. Their state is too small for a snapshot to
have groups of changes. Those have the same encoding as the other groups, and a unit test covers their precedence.
The test then caught a new devnet default that made every existing devnet directory count as another network.

`scripts/test.sh` now runs the promise checker. Its overload scenario timed out on two busy cores, with every transaction
executed in the end, so the short run does not reach it. `scripts/check-packaging.sh` has still not run whole; all 29
package archives pass `cargo check` outside the checkout.

### The base feed

**Headers that did not link while views were skipped.** A block without a certificate waits for its descendant. If another
validator's updates overtook it, its successors were dropped as old, and the next one did not link to it. The follower then
subscribed again, so nothing was lost. 417d305 had already fixed this; the run used an earlier build.

**The sequencer that refused one block for 156 s.** It refused height 3958 from all four validators, 9,637 times. Each retry
clears everything but the view, so the view was wrong. We found no code path that makes it so. One flipped bit in the stored
hash or log index would explain it, but that is unproved. A feed now ends once every validator has failed and f+1 of them
have failed verification, since one of those is correct. Its node then starts again from a checkpoint. The test gives a
feed a wrong view; it does not reproduce the cause.

**Adding a rollup.** The node needs a feed that includes the new chain, from the very block at which its old feed stands.

| Option | Verdict |
|---|---|
| Restart the feed from the latest checkpoint | Rolls back the node's other chains |
| Ask for a checkpoint at the old feed's height | It lacks idle chains, and the head moves during the call. Serving every record would need new validators |
| Start a second feed from the latest checkpoint, for the added chains only. Once it has caught up, advance whichever feed is behind until both are at one block, and then swap | Chosen. It needs no change to validators, and has no fallback path |

## Known weaknesses

[hardening.md](hardening.md) has those that were fixed later. These still hold:

- If k verifiers of one rollup forge a message beyond the escrow, the base layer refuses the commitments of the honest
  destination that executes it. Supply holds, but that rollup stops.
- A lying sequencer can fill its share of a rollup's capacity with empty batches, which storage nodes keep.
- A peer's message can briefly take about 8 times its size while it is decoded.
- Whoever has 256 addresses can exclude other unregistered peers from a node.
- The key-value stores and the log's journals are not scanned. A corrupt history or base archive raises an alert, but
  the operator has to rebuild the node.
- More than f lost validator disks halt the log until its operators force a rejoin.
- A validator that is restored with its key directory can vote twice if the peers that saw its later votes restart too.
- A finality stall takes a node beyond the limit on its state's memory ([falling-behind.md](falling-behind.md)).
- With 160,000 channels, a relayer's periodic sample of all of them delays its deliveries for seconds.
