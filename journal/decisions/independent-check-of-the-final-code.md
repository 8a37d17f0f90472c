# The independent check of the final code

## Problem

The [check of rules version 4](independent-check-of-version-4.md) had left gaps: two weakened checks, four scenarios without a verdict, no issuer on real processes,
an upgrade to repeat, 124 simulation seeds, and no run of libFuzzer. None of it had run on the final code. A model instance that wrote no product code ran it again.
Its one change to the product is the fix of the one bug that it found, [WRONG-120](../bugs/WRONG-120-epoch-zero-had-two-encodings.md).

## Changes to the black-box check

| Gap | Options | Chosen |
|---|---|---|
| Any due height of a change of members passed | Bound it above only, or record the heights around the change and check both bounds | Both, as the check `notice`. The wait also ends at the upper bound |
| An archiver that started after the floor had moved failed a run falsely | Name it in the genesis, which a devnet cannot do without a new option; or create the devnet without a retention, and resume it with one | The second. The floor stays at 0 until one change sets both the retention and the archiver, and the archive's counts stay exact |
| Issuers were only in the simulation | | A scenario mints, deposits and burns during wipes, among repeated orders, future nonces, and orders with one key or one key twice. The replay decides each status and balance |

Overload errors needed nothing new: a refused transaction must never execute, and only a list of transactions may be queued unchecked.
The check does not judge whether a refusal for overload was necessary.

## Runs

All used the README's build. The machine was shared, with a load average of 40 to 400.

| Seed | Code | Run | Replies | Restarts | Result |
|---|---|---|---|---|---|
| 1001 | `afae30b1` | Mints and three changes of members, with a retention and the archive | 600,709 | 40 | Passed |
| 1002 | `afae30b1` | From a pruned network of `8b6a3d3` | 212,936 | 41 | **Failed** for a wrong guess. The record passes with it corrected |
| 1003 | `afae30b1` | The four scenarios without a verdict, with ten validators | 1,642,658 | 71 | Passed |
| 1101 to 1116 | `b54d0b7a` | `check-all-promises.sh 11`: all 65 scenarios, and upgrades from pruned networks of all three releases | 10,379,694 | 1,090 | 13 passed, among them the upgrades. **1105, 1106 and 1108 failed**, each by one timeout of the check, and passed every other check |
| 1101 | `b54d0b7a` | Its mutations, in eight processes because one took too long | | | All 52 were detected |
| 1105, 1106, 1108 | `b54d0b7a` | The same shards with the corrected check | 1,897,076 | 493 | Passed |

The 16 runs took 13 minutes on 20 cores, without the mutations. Their records hold 175,828 transactions and 82,191 messages, and show no broken promise.

### Wrong guesses of the check

| Seed | The check assumed | What the record shows | Correction |
|---|---|---|---|
| 1002 | A refusal with code -32000 is permanent, also before the upgrade | `8b6a3d3` gave that code for a rival with the same nonce, and another node executed the transaction. `639ee01` fixed it | That one refusal is converted, only before the upgrade. A second model accepted this |
| 1105 | A pool never drops an admitted transaction | It forced an item into a rollup that was frozen in the same second, and was reported as dropped, as documented | The wallet resends only such a transaction. Neither the repeated shard nor 150 s of freezes is known to have hit that race again |
| 1106 | A process id names one process | A killed verifier did not exit for 90 s, although all 15,701 requests to it failed at the connection, and it then started at once. **That a new thread had its id is likely, but not proved** | A node is identified by its start time too. This could have failed `scripts/test.sh` |
| 1108 | A notice of 1,200 blocks ends within 90 s | At a load average of 390 the added rollup started after 94 s | Each 600 blocks have 90 s, as for a change of members. This allows a slower log than before. A second model accepted it, since the notice is defined in blocks and the check is not one of speed |

Another guess was about the machine: ten validators and the check shared one scheduling group, in which the check got 9% of a core. Seed 1003 therefore took 43 minutes.

## Simulation

**1,923 new seeds ran, of the 5,000 that were planned.** All passed, 706 of them on the final code.

| First seed of the family | Seeds on `afae30b1` | Seeds on `b54d0b7a` | CPU seconds a seed |
|---|---|---|---|
| 3,000,000, random faults | 203 | 118 | 2 |
| 13,000,000, scenarios | 203 | 118 | 8 |
| 23,000,000, a corrupt rollup | 203 | 118 | 6 |
| 33,000,000, handovers | 203 | 116 | 36 |
| 43,000,000, the floor | 203 | 118 | 25 |
| 53,000,000, issuers | 202 | 118 | 2 |

5,000 seeds need about 19 core-hours, and ran at the lowest priority beside builds and measurements. Profiles of a plain seed and of a floor seed showed no waste to remove:
the largest function has 8% and 12%, and is the field arithmetic of signatures, which must stay real because the liars forge them.

Six planted bugs ran, in one build with a switch for each: two new ones, two that had no recorded result, one whose patch had changed, and one whose log was unclear. All were found.
The other twelve patches still apply, and were found by the previous check.

| Planted bug | Found at seed |
|---|---|
| `issuer-threshold-lowered` (new), `issuer-key-counted-twice`, `issuer-order-replayed` | 50,000,000, the first |
| `reference-paid-again` (new) | 2,000,000, the first |
| `losing-slot-kept` | 2 |
| `skipped-nonce-check` | 14 |

The simulation has no delegation and no archiver, so no bug is planted in their rules.

## Fuzzing

`scripts/fuzz.sh` did not link, because it also instrumented a new build script. Nothing had noticed, since the tests do not use libFuzzer.

With that fixed, 23 targets ran for 731 s in three processes, on `afae30b1` with the new targets: 7.9 million inputs, 26,466 covered edges, and no timeout or exhausted memory.
All five crashes were WRONG-120. Coverage was still growing at the end, and the run was not repeated after the fix.
The new targets are the parameters of traces and of simulations, whose overrides run any code. A backfill's blocks and receipts joined the target of peer messages.
The parsers of plain HTTP, of the JSON-RPC envelope and of an unchecked transaction's fields are private to their crates, and have no target.

## The testers' cases

66 more of the scripts that once showed a bug ran on `afae30b1`, and 61 pass.

| Cases | Result |
|---|---|
| 52 | Pass unchanged. Among them are both of HALT-3, on idle cores, where every payment executed: the 21 unfinalized transactions at a load average of 240 did not recur. SEC-13's and SEC-14's cases cannot tell whether their mocks' messages still decode |
| WRONG-2, WRONG-7, SEC-7, SEC-9, SEC-11, STUCK-6, STUCK-9, STUCK-16 | Pass after a port of their setup. No second model has read these ports, and none was run on the code that had the bug |
| SEC-23 | **Showed its symptom** at a load average of about 200, with 7,643 ms. On idle cores it passes with 796 ms. The delivery window counts gas and not time, so a starved node delays transfers for longer |
| WRONG-6, WRONG-12, WRONG-18's page | No verdict. They need a node that lacks blocks, and it now copies them before the case looks |
| SEC-6, SEC-16 | No verdict. Their mocks offer snapshots in a way that nodes no longer use |

HALT-5, SEC-2, SEC-3, SEC-12, SEC-21 and SEC-22 need idle cores, and did not run.
