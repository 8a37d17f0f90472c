# An independent check of the promises

## Problem

The audit, the benchmark's invariants and the simulation judge the finalized log with the product's own execution code.
They cannot see a mistake that this code shares, and they say little about what an endpoint tells a wallet after a
fault. This check was written by a model instance that wrote none of the product, from the promises, `docs/` and the JSON
types. It is in `sdk/typescript/test/promises/`, and `docs/reference/promises.md` has the command.

## What is promised

| Source | Promise | Check |
|---|---|---|
| P1 | Every sent message reaches an outcome | `resolution` |
| `operations.md` | A crashed or wiped node recovers unaided, and so does a whole rollup | `resolution` |
| Design | A node resubmits what it accepted. The wallets therefore resend only after that node restarts | `resolution` |
| P2 | Only sent messages execute, once | `origin`, `once` |
| P3 | Nonce order on each channel, and for each account | `order` |
| P4 | Executed or refunded, by the destination's time in milliseconds | `outcome`, `deadline` |
| P5 | Supply is conserved | `supply`, `balance` |
| `contracts.md` | A reverted call leaves no effects, and the fee account gets the whole fee | `balance` |
| P6 | Nothing final changes or is lost | `finality`, `omission`, `durability` |
| `rpc.md` | `latest` is final, and a subscription skips no block | `balance`, `omission` |
| P6, `rpc.md` | A node that is behind returns an error, not an old answer | `freshness` |
| `rpc.md` | Errors are as documented, and "do not retry" is true | `refusal` |

## Design

Recording and judging are separate, so a failed record can be judged again and a record can be altered.

- **Oracle.** Comparing endpoints with each other would pass a mistake that they share. So the check replays the signed
  bytes into its own balances, and takes only order, outcome, sender and gas used from the nodes. Two recipient contracts
  count their calls in storage, which would show a second execution that emits no event.
- **Supply.** JSON-RPC has no atomic read across chains. During the run, samples of all holders' balances at one block
  must equal the replay, which conserves value. At the end, with nothing in escrow, the real balances are added up.
- **Staleness.** Endpoints are replicas, so linearizability would be the wrong test. An answer must reflect all that
  this endpoint said before, all that any endpoint said before this node started, and all that any said 5 s ago.
- **Null is an answer.** "No such receipt" for a block that the node must know is a violation. An error is not.

`--mutate` alters a real record in 20 ways, at least one for each of the 14 checks: for example a repeated refund, one
extra unit, timestamps moved by 100 ms, or a null receipt. All 20 were detected, on seeds 1 and 10.

## Findings

| | Finding | Evidence | Fix |
|---|---|---|---|
| 1 | After loading a snapshot, a ready node answered null for final receipts, transactions and statuses. A wallet could pay again | Seed 7, default settings: 111,237 omissions | `1b3a589`: error 4444 |
| 2 | A status went back, from `returned` to `sent` | Seed 8: 77 regressions | `b32b8be` |
| 3 | Skipped blocks were never fetched, so repeated recoveries erased history from every node | Seed 7: no endpoint had the receipts of 6,269 blocks | `b76a150`: backfill |
| 4 | `interlane_submitDelivery` refused the "ready to relay" result of `interlane_getDeliveryProof` | Every attempt | It accepts both forms |
| 5 | A verifier with one chain ready and another catching up reported `sent` for an executed message | Seed 4: twice | `b32b8be` |
| 6 | The fix of 3, killed during its backfill, lost index entries: `eth_getLogs` returned `[]` and receipts were null | Seeds 3 and 9 | `41fc2ab` |
| 7 | The fix of 3 dropped some commitments, so a final block's `stateRoot` changed | Seeds 3 and 9 | `41fc2ab` |
| 8 | After a snapshot, `latest` lacked its body, and after the first fix its `size` | Seeds 3 and 4 | `004124f` |
| 9 | A node killed 65 ms after starting on an empty disk never started again, because creating the store was not atomic | Seed 9. The scenario `kill-during-first-start`, added for it, gave 8 failed starts in 400 | `369a2b3` |
| 10 | During a backfill, a correct status lacked its `queued` step | Seeds 3 and 9: 6 times | `004124f` |
| 11 | A query that spans the end of a backfill misses old blocks and gives no error, so a status went from `returned` to `reverted`. The code reads the earliest block after the lookup | Seed 103: 2 of 291,336 replies | `e9710ab` |

No run found a wrong execution, refund, order or supply. Except for 4, every finding was in recovery. The first two runs
passed, because their history was short enough to replay. `snapshots.toml` forces the snapshot path within seconds, and
longer runs with default settings then failed in the same way.

## Changes to the check after a failure

- A status with no steps was reported twice, as changed and as omitted. It is now only omitted, and a new rule catches a
  status that goes back. That rule found 5.
- `durability` asked that some endpoint serve each block at once. With backfill it waits up to 90 s per batch of
  requests, and asks it of every endpoint.
- A wallet page now names its `earliestBlock`, so its gap is not silent. The check judges the page from that block, and
  requires 1 at the end.
- The error for a log range past the head changed from -32001 to -32602. Both are accepted, under the same condition.

A second model instance read these four changes and judged each as strict or stricter.

One run was discarded: its shell exited while nodes were paused, and the kernel sent them SIGHUP.

## Runs after the fixes

Seeds 7, 12, 13 and 14 failed before the fixes of 1 to 10 and passed after them, as did the new seed 15. Seed 7's second
run was shorter (330 s, not 420 s) and had another fault order. Then five new seeds ran at once on `e17d46d`:

| Seed | Settings | Seconds | Replies | Messages | Restarts | Result |
|---|---|---|---|---|---|---|
| 101 | default | 200 | 305,821 | 4,320 | 261 | Passed |
| 102 | default | 200 | 290,871 | 4,039 | 276 | Passed |
| 103 | `snapshots.toml` | 200 | 291,336 | 3,994 | 78 | **Failed**: finding 11 |
| 104 | `snapshots.toml` | 200 | 294,493 | 4,207 | 254 | Passed |
| 105 | default, `--mutate` | 15 | 46,593 | 570 | 3 | Passed, 20 of 20 detected |

After the fix of 11, seeds 103 (70 s), 106 and 107 (60 s each) passed with `snapshots.toml`. That is weak evidence: the
race is rare, and the shorter run of 103 ends before the point of its failure. `a_query_that_spans_the_end_of_a_backfill_reports_the_blocks_that_it_missed`
in `crates/rpc` now reproduces that order of events directly.

Judging scanned all events for each log or status query, so it was quadratic: a 330 s record took about 5 minutes.

## The check of the changes after 0.1.0

Another model instance, which wrote none of the product either, extended the check and ran it on `10919ed`. No rule was
removed or relaxed.

| Source | New promise or mechanism | How it is exercised | Check |
|---|---|---|---|
| `rpc.md` | A batch that is accepted within 250 ms is ordered, and outlives the node | Two scenarios kill the node at the answer, one with every sequencer. Such a batch is never resent | `resolution` |
| `rpc.md` | An overloaded chain refuses with -32005, and still resolves messages and what it admitted | 500 transactions of 3 kB and 5,000,000 gas, while one node of each role is wiped | `refusal`, `resolution` |
| Design | The batcher's duplicate filter drops only copies | Wallets put their later nonces into every pool, and then close the gap | `resolution`, `once` |
| P6 | Incremental snapshots, span replay, snapshot-first catch-up and the new trie give the same state | The existing wipes and restores, with both settings | `balance`, `finality`, `durability` |
| P6 | The index of recent receipts shows nothing speculative and omits nothing | The existing polls, from submission on | `finality`, `omission` |
| `rpc.md` | `eth_getHeaderBy{Number,Hash}`, `eth_getStorageValues`, `eth_coinbase`, `eth_baseFee` and the `transactionReceipts` subscription | Read from every endpoint during the faults | `finality`, `balance`, `omission`, `freshness` |

The recorder used to send each request as a batch of one. Batches are now answered differently, so that would have left a
wallet's plain `eth_sendRawTransaction` untested. It now sends both forms.

Each seed ran once, with up to four runs at a time on a busy machine:

| Seed | Settings | Scenarios | `--duration` | Replies | Messages | Restarts | Batches never resent | Transactions refused with -32005 | Result |
|---|---|---|---|---|---|---|---|---|---|
| 201 | default | The two after a batch answer | 50 | 179,288 | 2,776 | 26 | 11 | 0 | Passed |
| 202 | `snapshots.toml` | Overload, `--mutate` | 10 | 131,772 | 1,922 | 5 | 0 | 2,795 | Passed, 23 of 23 detected |
| 203 | `snapshots.toml` | All 19 | 200 | 605,408 | 8,133 | 301 | 2 | 5,686 | Passed |
| 204 | default | 17 of 19 | 200 | 627,400 | 8,834 | 286 | 2 | 4,001 | Passed |
| 205 | `snapshots.toml` | Six that wipe, restore or pause | 90 | 292,741 | 4,171 | 267 | 0 | 43 | Passed |

No run found a violation. All of seed 202's refusals name the priority rule, so the scenario does reach load shedding.

Two observations are not violations:

- A batch's answer does not say whether the batch is ordered. An overloaded chain, or one with 96 waiting batches, gives
  the same quick success at admission. So a real sender must still resend what has no receipt. The check relies on a quick
  answer only because it controls the load.
- In seeds 203 and 204, a scenario that wipes every rollup node took 27 s and 33 s after the overload. The same scenarios
  took 2 to 16 s with no overload before them. Executing the expensive blocks again is the likely cause, but that was not
  confirmed.

One more run, with seed 211 and `snapshots.toml`, checked `a89b6fe`. All 14 checks passed, over 632,136 replies and 298 restarts.

## The check of the changes after 0.2.0

A further model instance, which wrote none of the product, added 9 scenarios, a check and a settings file.

| Source | New promise or mechanism | How it is exercised | Check |
|---|---|---|---|
| `operations.md` | A state on disk gives the same answers | `state-on-disk.toml` sets the memory limit to 0. Each rollup gets 1,024 storage slots, which the readers sample | `balance`, `finality`; `coverage` needs scratch reads on every node |
| P6 | An imported snapshot survives a kill | A node with an old, then an empty disk is killed 0 to 3 s after its import | `balance`, `durability`, `freshness` |
| `operations.md` | SIGTERM is as safe as SIGKILL | A rolling restart of all nodes; one of each role at once; all at once | All |
| `operations.md` | The registry changes without a restart | Add a rollup, move one to another operator and back, replace a sequencer and a verifier. New endpoints get load and readers before the change | All |
| `rpc.md` | An overloaded chain prefers higher gas prices, then lower nonces | 1,000 old transactions a second go to one endpoint of an overloaded chain | `priority` |
| `rpc.md` | A priority fee is charged | Wallets pay three gas prices | `balance`, `supply` |

The threshold of refusals moves with the load, so `priority` compares only within a batch. A batch that is refused in
part is called split below. A wallet now also resends when the registry takes the rollup from the node that accepted its
transaction. `--mutate` detected 25 of 25 alterations of seed 293. An index of events cut the time to judge 412,756 replies
from 82 s, under a profiler, to 28 s (one run each).

### Finding 12: a permanent refusal that was not true

In seed 294, a verifier answered a copy of a transaction with -32021, "nonce too low", which says not to retry. Only a
speculative block had used that nonce. Every node got SIGTERM 9 to 35 ms later, and the block was lost. After 1.3 s the same
verifier accepted the same bytes. A wallet that obeyed the error would have left its payment unsent and its later nonces
behind a gap. Release 0.2.0 has the same comparison. Since `3c6b567`, such a nonce gets the retryable -32005.

It was 1 of 1,482,516 replies, and seeds 301 to 306 then passed without the fix: the rule noticed the refusal only if the
block was lost. So passing runs would have said nothing about the fix. The rule now also requires that the endpoint has
finalized the block. Without the fix, that fails 22 times in a run of 15 s.

### Runs

Up to four ran at a time, on a busy machine. Seeds 291 to 293, which passed, served to develop the scenarios.

| Program | Seed | Settings | `--duration` | Replies | Restarts | Registry changes | Snapshot imports | Split batches | Result |
|---|---|---|---|---|---|---|---|---|---|
| Before `c2baeea` | 294 | state on disk | 420 | 1,482,516 | 366 | 5 | 184 | 55 | **Failed**: finding 12 |
| `c2baeea` | 301 | state on disk | 200 | 610,115 | 47 | 0 | 33 | 35 | Passed |
| | 302 | snapshots | 200 | 699,246 | 271 | 5 | 99 | 0 | Passed |
| | 303 | default | 200 | 659,502 | 302 | 2 | 7 | 40 | Passed |
| | 304 | default | 100 | 395,306 | 47 | 6 | 1 | 30 | Passed |
| | 305 | state on disk | 100 | 330,265 | 104 | 4 | 95 | 0 | Passed |
| | 306 | snapshots | 90 | 372,115 | 7 | 4 | 4 | 0 | Passed |
| `c2baeea`, stricter rule | 307 | default | 15 | 69,036 | 20 | 0 | 0 | 0 | **Failed** 22 times, as intended |
| `3c6b567`, stricter rule | 294 | state on disk | 420 | 1,332,873 | 101 | 5 | 59 | 65 | Passed |
| | 311 | state on disk | 200 | 598,212 | 55 | 3 | 29 | 7 | Passed |
| | 312 | snapshots | 200 | 587,917 | 59 | 3 | 34 | 0 | Passed |
| | 313 | default | 200 | 637,494 | 96 | 2 | 8 | 0 | Passed |
| | 314 | state on disk | 100 | 299,392 | 98 | 4 | 82 | 0 | Passed |
| | 315 | default | 100 | 366,172 | 40 | 4 | 1 | 49 | Passed |
| | 316 | state on disk | 45 | 131,806 | 400 | 0 | 103 | 0 | Passed |
| | 1 | default | 40 | 289,518 | 10 | 2 | 0 | 0 | Passed |

Seeds 304 to 307 and 314 to 316 ran selected scenarios. Each of the 28 ran at least once on `3c6b567`. The second run of seed 294
was slower, and ended before the scenario of its failure, which seed 315 ran.

As before, scenarios that wipe or restore a rollup node took up to 57 s after an overload. The cause is still not confirmed.

### Changes to existing tests

The same instance read the changes to the tests from `ca4328a` to `3c6b567`. `264a6a8` corrects the three that had become weaker or
could pass without their subject:

- A new random draw in the simulation's schedule changed the client traffic of a regression seed.
- The rewritten overload tests no longer asserted that a moderate wait, or a second burst, refuses nothing.
- The tests that replace a sequencer's key passed even if the change was refused.

The test that a node with gapped transactions admits less was removed with its mechanism. The load generator now returns to
an operator that is ready again, so a comparison of two releases must use one generator.

## The check of the changes after 0.3.0

A further model instance, which wrote none of the product, read the changes and added 9 scenarios.

| Source | Promise or mechanism | How it is exercised | Check |
|---|---|---|---|
| L2 | k verifiers commit, even slow ones | One is killed. One and then both others get repeated SIGSTOP and SIGCONT, until each rollup has finalized 30 blocks | `resolution` |
| P6, `rpc.md` | A node that hashes late gives no stale or unchecked answer | All operators and a verifier are throttled likewise, also while a rollup gains 256,000 keys | `freshness`, `balance`, `refusal` |
| P6, `operations.md` | A wiped node recovers unaided | At its first `catching up`, it is killed or paused, or loses its peers, with or without the validators. It is also throttled from its start | All |
| `limits.md` | One silent validator stops nobody | One node of each other role must become ready beside a paused one | `resolution` |

### Findings

All three came from reading. No scenario reaches 13 or 14.

| | Finding | Fix |
|---|---|---|
| 13 | A first snapshot reused the genesis, whose code table an abandoned replay had filled. A snapshot without that code passed, and the stored state would not load after a restart | `599991b` |
| 14 | A restored state kept the registry of its genesis, so `eth_getCode` of an added token could be empty until the next block | `599991b` |
| 15 | A truncated or outdated snapshot consumed the genesis, which was rebuilt without a load permit. One priority applied to all sources | `afa63c2` |

### Runs

Up to three ran at a time on 14 cores. Seeds 391 to 396, which passed on an earlier build, served to develop the scenarios.

| Program | Seed | Settings | `--duration` | Scenarios | Replies | Restarts | Snapshot imports | Result |
|---|---|---|---|---|---|---|---|---|
| `a7c9744` | 401 | snapshots | 620 | 22 | 1,454,902 | 309 | 92 | Passed |
| | 402 | state on disk | 620 | 26 | 1,448,052 | 327 | 85 | Passed |
| | 403 | default | 620 | 29 | 1,696,832 | 330 | 40 | **Failed**: a defect of the check |
| `a7c9744`, corrected check | 403 | default | 320 | 28 | 1,198,224 | 130 | 20 | Passed |
| | 404 | snapshots | 200 | 17 | 637,425 | 65 | 53 | Passed |
| | 405 | state on disk | 200 | 15 | 623,791 | 106 | 73 | Passed |
| | 406 | default | 200 | 18 | 702,046 | 98 | 11 | Passed |
| | 407 | state on disk | 260 | The new 9 | 807,854 | 73 | 74 | Passed |
| | 408 | snapshots, `--mutate` | 20 | 2 | 188,434 | 1 | 3 | Passed, 25 of 25 detected |
| `61b796a` | 411 | snapshots | 200 | 11 | 718,055 | 47 | 37 | Passed |
| | 412 | state on disk | 200 | 16 | 658,680 | 277 | 59 | Passed |
| | 413 | default | 200 | 15 | 752,347 | 52 | 20 | Passed |
| | 414 | state on disk | 200 | 9 | 753,807 | 49 | 34 | Passed |
| | 415 | snapshots | 120 | The 8 that 411 to 414 missed | 482,072 | 68 | 20 | Passed |

Each of the 37 scenarios passed at least once on each program. `61b796a` maps the trie's memory apart from the heap.

Seed 403 timed out on the receipts of 500 transactions. Its record had all 500 after 9.3 s, from the readers, but the sender
polled them one at a time at about 195 ms each. It now polls in 10 groups, with the same limit of 90 s. A second model instance
checked that change.

At first the fault came up to 30 ms after `catching up`, and in 9 of 14 wipes a snapshot had been loaded by then. Without
that delay it was 4 of 22, in seeds 401, 402, 404, 405 and 407.

Wiping every rollup node took 83 s in seed 401, near the limit. No consumer was running to prove what the snapshots omit, so the
nodes refused them and replayed from block 0, through two overloads.

## The check of the changes after 0.4.0

Model instances that wrote none of the product added 10 scenarios, 3 checks, retention and an upgrade.

| Source | Promise | How it is exercised | Check |
|---|---|---|---|
| `rpc.md` | A refused transaction never executes, and an admitted one is never refused | A wallet believes each refusal and signs its nonce again, also through `eth_sendRawTransactionSync` | `admission` |
| `rpc.md` | A transaction that leaves the pool is `dropped`, with a true reason | Statuses of pending, final and displaced transactions | `status` |
| `disk-faults.md` | Damaged data is rebuilt and never served, and intact data is never set aside | A random file is flipped, zeroed, truncated, deleted or reverted; copies of running nodes; refused descriptors | All, `damage` |
| `protocol.md` | A clock step stops nothing and expires nothing early | Steps of 2 s to an hour, on one node of each role, a quorum of validators or all nodes | `resolution`, `deadline` |
| P6 | Validators that are rebuilt in turn keep what a rollup needs | Three rounds of wipes while two verifiers are down, also with retention | `resolution` |
| `operations.md` | An upgrade and an activation keep all history and messages | 0.4.0 is replaced under load, and nodes restart until the new rules are active | All |

### Runs

All ran on `4762a75`, up to five at a time on 32 busy cores. Seeds 501 to 504 together ran each of the 47 scenarios once.

| Seed | Settings | Scenarios | Seconds, with judging | Replies | Restarts | Rebuilds | Result |
|---|---|---|---|---|---|---|---|
| 501 | default | `--shard 1/4` | 192 | 527,635 | 300 | 3 | Passed |
| 502 | snapshots | `--shard 2/4` | 231 | 597,834 | 77 | 6 | **Failed**: finding 16 |
| 503 | state on disk | `--shard 3/4` | 290 | 848,038 | 43 | 0 | Passed |
| 504 | default | `--shard 4/4` | 114 | 303,884 | 57 | 0 | Passed |
| 505 | retention | 4 | 86 | 178,989 | 37 | 2 | Passed |
| 506 | default, from 0.4.0 | 4 | 106 | 310,486 | 99 | 2 | Passed |
| 507 | default, `--mutate` | 1 | 195 | 134,030 | 0 | 0 | Passed, every alteration detected |

Finding 16: one query reached a damaged index file before the node's first scan. It got the undocumented error -32603,
with the file's absolute path, instead of an error that says to retry. No answer was wrong.

### Changes to existing tests

This is a model's review of the changes from `6a83835` to `4762a75`. It read the Rust tests and did not run them. Tests that
only follow a renamed or reshaped function are not listed.

| Test | Change | Verdict |
|---|---|---|
| `a_rollup_at_its_cap_...` | 100 transactions declare the billion gas that one did | As strict: same gas, timing and assertions |
| Storage harness | `max_uncommitted.bytes` is 256 MiB, because nothing commits there | As strict: no assertion changed, and none is about that cap |
| `one_wrong_clock_neither_...` | A validator that is an hour behind must be unready | As strict: it follows a new rule, and the bounds on time and progress are the same |
| `outbox.rs`, three tests | An added rollup's notice is 10 blocks in two; the third counts 2 scheduled operations | As strict: the waits are the same |
| `a_rollup_is_added_once_...` | Asserts after the notice | As strict; a new test covers the notice |
| `deployment.rs` | A duplicate name is refused when drafted, not when submitted | As strict for the command. The refusal by validators is left to the settlement tests |
| Settlement and execution harnesses | Networks start on the newest rules | As strict for version 2. Version 1 keeps the release archives and tests of its differences |
| `upgrade/mod.rs` | Empty blocks' roots and a delivery's `v` have new expected values | As strict: both are compared exactly |
| `files.rs` | A reworded error, and more inputs | Stricter |
| `restarts.rs` | An admitted transaction is interrupted, not refused | Stricter: it still asserts the halt |
| `a_polling_client_learns_...`, the runner's verdicts | A response must state the result; three more verdicts | Stricter |
| Signature recovery | Also runs on an emulated kernel, and compares both checks of hints | Stricter |
| RPC `memory.rs` | Asserts capacity for the whole limit, not a usage of 0 | Equivalent |
| RPC `frames.rs` | The case of frame bytes before the handshake went with `inspect_http` | Removed with its mechanism |
| `json-rpc.test.ts` | An estimate with `gas` of 0 also has an extreme price | As strict; `calls.rs` covers a limit of 0 |
| `promises/answers.ts` | Accepts errors 4 and -32003 | **Weaker**, restored: `dropped` passed for a transaction whose receipt the node had to know |
| `promises/changes.ts` | `add-rollup` returned before the notice ended | **Weaker**, restored: seed 504 ended before its rollup started. The scenario now waits |
| `priority` in `promises/check.ts` | Ignores the success of bytes that the node accepted twice | **Weaker**, restored: the flood sent only executed bytes, which are no longer refused. It now signs new ones, and a success is ignored only after an earlier possible admission. Seed 503 judged 46 split batches |

Two tests failed for faults of their own. `docs.test.ts` asked for subscription methods over HTTP, and now asks over
WebSocket. `monitoring.test.ts` relied on the previous test's relayer for uncommitted input, and now sends its own.

## The check of queueing, releases and freezing

The scenario `fill-pool-without-verifiers` reaches the pool's refusals with `small-pool.toml`.
`wipe-one-per-role-during-freeze` keeps a rollup frozen for longer than the proof window.

These runs checked `1d1e60e`, on 32 cores with a load average of 200 to 380.

| Seed | Settings | Scenarios | Replies | Restarts | Result |
|---|---|---|---|---|---|
| 521 | default | `--shard 1/4` | | | **Aborted**, unjudged: `activate-rules` asked for a limit below the new default. It now asks for 1,300 |
| 522 | snapshots | `--shard 2/4` | 549,203 | 77 | Passed |
| 523 | state on disk | `--shard 3/4` | 641,186 | 43 | **Failed**: a verifier's notice of 1,200 blocks outlasted the 90 s timeout. The starved validators made about 1,070 views in that time. No answer was wrong |
| 524 | default | `--shard 4/4` | 584,469 | 57 | Passed |
| 525 | retention | 4 | 153,861 | 37 | Passed |
| 526 | default, from 0.4.0 | 4 | 201,599 | 79 | Passed |
| 527 | default, `--mutate` | 1 | 99,732 | 0 | Passed, every alteration detected |
| 528 | small pool | The full pool | 59,208 | 2 | Passed |
| 529 | snapshots | The freeze | 208,117 | 5 | **Failed**: finding 17, 92 times |

| | Finding |
|---|---|
| 17 | A frozen rollup refused transactions with -32000, which means "do not retry". The same bytes can wait in another node's pool, and execute after the resumption |
| 18 | From reading: `change revoke-verifier` silently skipped frozen rollups, so the key counted again after `change resume` |
| 19 | From reading: a scheduled rollup can be neither frozen nor cancelled, so a key that it cannot spare cannot be revoked before it starts |

`npm test` passed 160 of 162. `docs.test.ts` took a setting for a method, and is repaired. One query of another test got
-32002 while the machine was starved.

### Changes to existing tests

This is a model's review of the changes since `4762a75`.

| Test | Change | Verdict |
|---|---|---|
| `priority` in `promises/check.ts` | Unchanged, but the refusal that it looked for no longer exists | **Could not fail**, restored: it judges the pool's refusal of new senders, and a full pool without one fails `coverage` |
| `a_commitment_must_name_an_input_...` | Ran only under rules version 1 | **Weaker**, restored: three of its four assertions are not about totals. It runs under both versions |
| `each_ipv4_address_and_ipv6_prefix_...` | Counted only answers | **Weaker**, restored: it counts both kinds of refusal again |
| `lying_verifiers_cannot_make_...` | Runs under version 1 | As strict, with `a_chain_releases_at_most_its_balance` for version 2 |
| `f20_a_reorg_rewinds_...` | Asserts the chain's balance, not the escrow | As strict |
| `f28_idle_channels_...` | Subtracts the release log's peaks | As strict: still an equality, and peaks grow logarithmically |
| `f08_one_extra_unit_...` | Wraps the counters within one block | As strict |
| Two `f27_` tests of a stall and of missing verifiers | Assert admission and finalization, not a refusal | As strict for the new rule. The stall is longer, and nothing may be sent during it |
| The overload controller's and the shedder's 11 tests | Removed with their code | The pool's and the send window's tests cover gaps, fees and rates. No unit test keeps an overloaded chain at its capacity or below its cap; only workloads do |
| `resubmits_unexecuted_...` | Passes the time of the send | As strict: the same times and counts |
| The idle policy of `compute_in_background` | One assertion removed | Removed with its function |
| RPC `frames.rs`, `refuses_excess_queries_...` | A skipped frame queues its refusal; moved | As strict |
| The runner's retries, `rpc-isolation.test.ts`, `slow_peers.rs` | Shared setup | No assertion changed |
| Proof and rules vectors, `encodings.rs`, `lying_node.rs` | New fields and cases; the old proof vectors stay | Stricter |
| Execution harness | Skips its supply check for a corrupt chain | As strict: off by default |
| Simulation driver | Moved, with scenarios for new seeds | As strict: the same timeouts and checks |

## The check of fees

A model instance that wrote none of the product added 3 scenarios, 3 checks and 11 mutations. Before, every price of a run
was 1 and no relayer had a payee, so the check could not tell a price from a constant.

| Promise of `fees.md` | How it is verified | Check |
|---|---|---|
| A base fee follows from its chain's own load | The check computes each drain time from the receipts, as a range because no answer shows a call's computation | `price` |
| A sender pays its gas times the effective price, within its cap | The price comes from the signed bytes and the header. One wallet on each chain bids within 5% of the base fee, also with legacy transactions | `fee`, `balance` |
| A message pays its destination's price at the send, as gas | No answer shows the fee. At a minimum of 1,000, one multiple of the message's gas fits the sender's `gasUsed`. Its price must lie between the destination's drain times of 15 s before the send and of the send | `fee`, `price` |
| The destination keeps that fee on any outcome, and the supply excludes it while in flight | Fee accounts and supplies equal the replay | `balance`, `supply` |
| A reward is the share, at most once | The payee is read at nearly every block. Its gain must be a sum of exact rewards of that block's messages, and the fee account must lack exactly that | `reward`, `balance` |

The scenarios raise one rollup's price by about a quarter while nodes are wiped, killed or restored, and one changes the target meanwhile.
Trial runs on `c1ece82`'s code, at a load average of about 80 on 32 cores:

| Seeds | Result |
|---|---|
| 591 | **Failed** `price`, for a wrong guess of the check: it counted the gas that an invalid instruction forfeits as computation. The record passes with that corrected |
| 593 | **Failed** `durability`: an empty block came 5.7 s after the last one, during the final read, so no reader asked for it. What it held was not identified. Such a block is now exempt, if it has no transaction and no event |
| 592, 594 to 597 | Passed |
| 598, 599 | **Failed** `resolution`: the validators made about 11 views a second, so a notice of 1,200 blocks outlasted the 90 s timeout, as with seed 523. Seed 598 also had finding 20 |

| | Finding |
|---|---|
| 20 | A transaction was `submitted` on a node that had already finalized another one with its nonce. The status trusted the pool, which is pruned after finality is published |

Reading the fee code found no fault in conservation, overflow, determinism or version 1. A corrupt source cannot overflow a
block's load, because `MAX_DELIVERY_GAS` bounds a message's gas limit.

### Runs

A further model instance, which wrote none of the product, ran these on `00a7038`, each on its own 8-core virtual machine.
Seeds 601 to 604 together ran each of the 52 scenarios once, and so did 608 to 611. No run was repeated.

| Seed | Settings | Scenarios | Replies | Restarts | Blocks with a raised price | Result |
|---|---|---|---|---|---|---|
| 601 | default | `--shard 1/4` | 683,631 | 295 | 76 | **Failed** `omission` once: finding 21 |
| 602 | snapshots | `--shard 2/4` | 626,362 | 82 | 478 | Passed |
| 603 | state on disk | `--shard 3/4` | 851,006 | 58 | 487 | Passed |
| 604 | default | `--shard 4/4` | 735,641 | 64 | 618 | Passed |
| 605 | retention | 11 | 821,505 | 84 | 1,267 | Passed |
| 606 | default, from 0.4.0 | 9 | 870,507 | 94 | 0 | Passed |
| 607 | small pool, `--mutate` | The full pool, twice | 91,866 | 4 | 0 | Passed, 40 of 40 detected |
| 608 | default | `--shard 1/4` | 672,989 | 290 | 58 | Passed |
| 609 | snapshots | `--shard 2/4` | 582,394 | 82 | 558 | Passed |
| 610 | state on disk | `--shard 3/4` | 826,308 | 58 | 553 | Passed |
| 611 | default | `--shard 4/4` | 759,071 | 64 | 621 | Passed |

| | Finding |
|---|---|
| 21 | `interlane_getMessagesByTransaction` answered `[]` for a final transaction that had sent a message. It found the receipt, and silently left out each message whose status it did not find |
| 22 | From reading: if a snapshot skips the block of a transaction that is still in the node's pool, its status and receipt are null instead of error 4444, until the pool's timer removes it. `confirm_lookup` trusts the pool although the nonce is used. Ten attempts with a paused verifier did not reach this state |

`545645c` fixes both; see [its check](#the-check-of-the-fix-for-findings-21-and-22).
The search cache of `fdd0cb2` lets a receipt be found without its message, in two ways. Both were reproduced on a devnet.

| Cause | Reproduction |
|---|---|
| A search that found nothing stays valid until `earliestBlock` falls, but a backfill makes blocks readable before that. In seed 601, a wiped verifier was asked for the message, and 9 s later for its transaction | Wipe a verifier, ask it for 300 old messages, and then for their transactions: 54 to 58 answers were `[]` in each of 3 runs. Without the first queries, none was in 3 runs |
| A cached receipt stays valid after its block is pruned, but its message's entry does not | Poll one transaction with `retention.toml` and 50 MB of call data. Its block was pruned after 33 s, and the answer was `[]` from 64 s to the end of the run |

The check cannot reach the second: receipts are pruned in segments of 32 MiB, and in seed 605 no error named a pruned block,
only blocks that a snapshot had skipped.

### Review of two fixes

This is a model's review, by reading.

| Commit | Verdict |
|---|---|
| `00a7038`, for finding 20 | It cannot report an executed transaction as `dropped`. The nonce and the missing receipt come from one finalized view, the history is appended before that view is published, and every block since the admission must be retained. Otherwise the answer is null, which is finding 22. Its two new assertions cover the pool, and not the branch in the RPC server. It changes no existing assertion, and no other test changed since `67e4e6a` |
| `92cfa09`, the wait for a rebuilding consumer | Safe: it accepts a snapshot on the same condition, that no omitted entry is unproved, and changes no test. If a consumer stays down, the fallback starts about 4 s later |

### Changes to existing tests

This is a model's review of the changes since `56ce594`, and of `6576dd7` and `bed34a9`.

| Test | Change | Verdict |
|---|---|---|
| The explorer's stuck message | Accepted any fee below 1,000,000 wei | **Weaker**, restored: it expects exactly 21,000 |
| The replay after `--upgrade-from` | Took the first message with a fee from a node's total | **Weaker**, restored in part: each message's gas must also match the rules on its side of that boundary |
| `a_rollup_loses_a_key_...` | Submits a transfer to the frozen rollup, instead of a `send_message`, which now retries | As strict for the node's refusal. No test shows what `send_message` finally reports from a frozen rollup |
| `commands_report_outcomes_...` | `--amount max` may leave 21,000 wei more | As strict for the new rule: the bound grew by exactly the fee's headroom |
| `estimate_is_sufficient_and_close` | Subtracts a send's headroom | As strict: still within 2% |
| The audit's totals, `f10_`, `f16_`, the execution harness, the runner's balances | Include fees, or a price of 3 | As strict: still equalities |
| The upgrade's recorded answers | Expect the ledger's issuance | As strict: the added blocks must be empty, and the supply exact |
| Proof and rules vectors | Recorded again | As strict: the vectors of version 1 and the archives are unchanged |
| `tools.test.ts`, the query threads' priority, the delivery pool's tests | Moved, or new arguments | No assertion changed |
| `lying_node.rs`, `encodings.rs`, `docs.rs`, recovery's kernels | New cases | Stricter |

## The check of the fix for findings 21 and 22

A model instance that wrote none of the product ran these on `545645c`, each on its own 8-core virtual machine.

| Seed | Settings | Scenarios | Replies | Restarts | Result |
|---|---|---|---|---|---|
| 601 | default | `--shard 1/4` | 689,918 | 295 | Passed |
| 612 | default | `--shard 1/4` | 693,454 | 270 | Passed |
| 613 | snapshots | `--shard 2/4`, ended after 3 of 13 | 205,264 | 31 | **Failed** `resolution` and `durability`: a port conflict that the check caused |
| 613 | snapshots, base port 12,000 | `--shard 2/4` | 590,223 | 82 | Passed |
| 614 | state on disk | `--shard 3/4` | 790,071 | 58 | Passed |
| 615 | default | `--shard 4/4` | 749,966 | 64 | Passed |
| 616 | retention | 15 | 672,254 | 271 | Passed |
| 617 | default, from 0.4.0 | 16 | 912,322 | 337 | Passed |
| 618 | snapshots, base port 12,000 | `--shard 2/4` | 641,905 | 82 | Passed |

In the failed run, a restarted validator exited because its metrics port, 30,938, was in use. All 238 violations name that validator.
`findBasePort` drew from 28,000 to 32,000, and these machines' ephemeral ports are 16,384 to 32,767, so an outgoing connection
can take the port of a stopped node. The socket itself was not observed. The seed was run once more with `INTERLANE_BASE_PORT`
below that range and nothing else changed, beside the new seed 618. Since `2175ff7`, `findBasePort` reads the kernel's range.

Seed 601 depends on timing, so the two reproductions of finding 21 are the stronger evidence. Each ran 3 times.

| Reproduction | Before | With the fix |
|---|---|---|
| Backfill | 54 to 58 of 300 answers were `[]` | None: 144 to 152 had the message, and the others were error 4444 |
| Pruning | `[]` from 64 s on | Never `[]`: the message until 63 s, then error 4444 |

A model's review, by reading, found that the fix adds no wrong answer, and no error on a node with complete history: every search
there covers all blocks, and `confirm_lookup` returns before the changed condition. It changes no existing assertion. The search cache is
unchanged, so a message that was asked for during a backfill stays error 4444 until the backfill ends. The fix of finding 22 was only read.

| | Finding |
|---|---|
| 23 | From reading `545645c`: in the state of finding 22, `eth_getTransactionByHash` still returns the pool's copy with a null block, so an executed transaction appears pending. It passes that copy to `confirm_lookup` as a result, so the nonce is not checked. Fixed in `426de4c` |

## The check of the fix for finding 23

A model instance that wrote none of the product ran these on `3e1ddb4`, built without link-time optimization, each on its own
8-core virtual machine. No run was repeated, and none set `INTERLANE_BASE_PORT`. Seeds 620 to 623 together ran each of the 52 scenarios once.

| Seed | Settings | Scenarios | Replies | Restarts | Result |
|---|---|---|---|---|---|
| 620 | default | `--shard 1/4` | 700,150 | 295 | Passed |
| 621 | snapshots | `--shard 2/4` | 681,189 | 82 | Passed |
| 622 | state on disk | `--shard 3/4` | 837,210 | 58 | Passed |
| 623 | default | `--shard 4/4` | 756,093 | 64 | Passed |
| 624 | retention | 14 | 673,651 | 68 | Passed |
| 625 | default, from 0.4.0 | 12 | 737,708 | 391 | Passed |

The simulator passed all 1,400 seeds: 200 each from 10,100,000, 10,101,000 and 10,102,000, and 800 from 900,000. The longest recovery took 13,160 ms.

No run is known to have reached the state of finding 23, and the fix adds no test, so the evidence for it is a model's review, by reading.

| Commit | Verdict |
|---|---|
| `426de4c` | No wrong answer found. It drops the pending copy only if the view's finalized state has used its nonce. Finalization and a snapshot's import both update the history before they publish the state. So an executed transaction is either found or error 4444, and null with complete history means that another transaction used the nonce |
| `2175ff7` | As strict: only the ports change. With Linux's default ephemeral range they are the same as before. They can still overlap a range that starts below 8,000 |
| `18c91e3` | The lint still rejects every include that it matched and that leaves its crate. It now accepts `../../` in a subdirectory of `src`, where that path stays inside the crate |
| `3e1ddb4` | As strict: the arguments and fields are the same, in the same order |

The check of references, the floor, epochs and the archive is in [its own entry](independent-check-of-version-4.md).

## Not covered

- Of fees: a changed minimum or share, a price above 1.3 times the minimum, `ChannelRateExceeded`, sends by contracts, a second payee,
  eviction, and that a forced delivery earns nothing. No run has dropped a transaction as `underpriced`.
- A revoked key under faults, and the order in which a backlog executes.
- Lies, reorgs, partitions and power loss. SIGKILL keeps unsynced writes.
- Scale. The load is closed-loop, about 50 transactions per second on 3 rollups, on a busy machine. No latency is judged.
- The finality of a root at the moment of delivery. The check sees that the source's final chain has the message.
- That a gap delays no other channel, and progress during most faults. Resolution is required only after the faults.
- Answers after receipts are pruned. A Rust test in `missing_history.rs` covers that case of finding 21. The fixes add no test of the backfill case or of findings 22 and 23.
- That retention keeps a block for its whole period. Traffic on an added rollup, added assets, moved nodes, return callbacks and messages that contracts send.
- That an overloaded chain refuses only the excess, and the order of its refusals across batches.
- `interlane_getBalancesProof`, `rpc.max_buffered_bytes`, full disks and the forced rejoin.
- The command line, the SDKs and the explorer. The check speaks plain JSON-RPC, and their own tests use lying endpoints.
- Snapshots and tries of a large state: the readers sample about 1,300 keys of a rollup, and only state roots cover the 256,000 added ones. A failing scratch file.
- The scenarios after a batch answer were not run on 0.1.0, where they should fail.
- Compute threads that starve while the I/O threads run. SIGSTOP stops both, and the record does not show whether execution waited for hashing.
