# The independent check of rules version 4

## Problem

Validator epochs, the retention floor, the archive, old state, references, payouts, the import and tracing were added after the last
[independent check](independent-check.md). Only 7 of the black-box check's 60 scenarios had run on that code, and the check knew none of the new promises.
A model instance that wrote none of the product extended it, ran it, and reviewed the parts that had had no review.

## Design

| Promise | How the check verifies it |
|---|---|
| A reference pays once | Wallets sign the same reference again with other nonces, also after its expiry and after a refund. The replay decides which send pays and which error each other one gets |
| Payment logs | The parties and the amount of each log equal the replay's |
| Old state | Balances and nonces at earlier blocks equal the replay, or are the documented error |
| Delegations | A sponsor sets and clears one wallet's delegation, also with wrong nonces, and calls it. Its code, nonce and storage at any block equal the replay |
| A trace is the execution | Its gas and outcome equal the receipt's |
| The pool survives a restart | A wallet resends only after its node has lost its disk. Before, any restart allowed it, which would have hidden a lost pool |
| The floor | A ready node reports as pruned only what is older than the retention, also with separate storage nodes and after a handover |
| The archive and the audit | An archiver, a continuous audit and two replicas run through the faults. The final audits of the network and of the archive must pass |
| Upgrades | The old program runs under load until it has pruned. Then the nodes are upgraded, and version 4 is activated |

Options for covering the configurations:

| Option | Cost | Verdict |
|---|---|---|
| Every scenario in each of six configurations | 72 runs of 5 to 25 minutes | Too slow to repeat after each fix |
| One configuration with everything on | 12 runs | Retention excuses answers that a complete history must give, so it hides omissions |
| Twelve shards, whose configurations rotate with the seed | 12 runs | Chosen: `scripts/check-all-promises.sh`. Six consecutive seeds give the first option |

## Findings

| Bug | Found by |
|---|---|
| [WRONG-80](../bugs/WRONG-80-expired-payout-that-was-paid.md): a paid payout was called expired | Reading, then a test with stopped verifiers |
| [STUCK-110](../bugs/STUCK-110-no-archive-after-an-abandoned-history.md): no archive or audit after `abandon-history` | Running the operation with an archiver |
| [STUCK-111](../bugs/STUCK-111-endless-estimate.md): an estimate never ended | Random calls with extreme values |

All three are in code that surrounds the rules, and none was reachable by the black-box check or the simulation: the first is in the clients, which the
check does not use, and the others need an operation or an input that no scenario has. Reading found nothing in the rules of references, the import,
storage groups under a floor, the feeds and certificates for regions, or block streaming.

## Runs

The programs were built at optimization level 1, on 20 cores with a load average of 80 to 200. Seeds 801 to 812 are the twelve shards of `check-all-promises.sh 8`.

| Seed | Code | Run | Replies | Restarts | Result |
|---|---|---|---|---|---|
| 801 to 807, 809, 811 | `b91e7d29` | Nine shards | 4,856,966 | 553 | Passed |
| 810 | `b91e7d29` | Shard 10 | | | Passed |
| 808 | `4beabcd9` | Shard 8 | 375,557 | 52 | **Failed** for a wrong guess (below), whose correction was rejected |
| 812 | `b91e7d29` | Shard 12, ten validators | | | **No verdict.** It timed out in its fourth scenario, while the base layer made 2 to 4 blocks a second, and was ended. The 30 large transactions that it waited for were final 45 s before the timeout. The other four were not looked up |
| 904 | `9cf6e5fa` | That scenario again, with ten validators and no retention | 126,022 | 2 | Passed |
| 813 | `b91e7d29` | A small pool, `--mutate` | 136,040 | | Passed, and all 48 mutations were detected. The 49th, for delegations, was applied by hand to the record of 808, and detected |
| 1, 901 | `4beabcd9`, `9cf6e5fa` | Kills, wipes and restores with the state on disk | 332,546 | 65 | Passed |
| 903 | `9cf6e5fa` | An operator is throttled under a flood | 270,567 | 0 | Passed |
| 721 | `b91e7d29` | From a pruned network of 0.4.0 | 440,748 | 65 | **Failed** for two wrong guesses. The record passes with them corrected |
| 722 | `b91e7d29` | From a pruned network of `8b6a3d3` | 498,970 | 53 | **Failed** only by a timeout of the check, and was not repeated |
| 902 | `9cf6e5fa` | From a pruned network of `639ee01`, one node at a time | 740,962 | 75 | Passed |

So four scenarios of shard 12 have no judged run. Three of them ran without a timeout, including the rebuild of every node.

### Simulation

124 seeds passed, of the 5,000 that were planned. A floor seed takes at least 15 s of CPU time, and the machine had no spare core.

| Code | Seeds |
|---|---|
| `b91e7d29`, with references | 2,000,000 to 2,000,039 |
| `30badfd9` | 0 to 11; 2,100,000 to 2,100,019; 10 each from 12,000,000, 22,000,000 and 52,000,000; 12 from 32,000,000; 4 from 50,000,000; 2 each from 20,000,000, 30,000,000 and 40,000,000 |

A build for each planted bug would have taken over an hour, so all were put behind an environment variable in one build. The simulation found 14 of 15, each within its first 15 seeds.
None of 24 floor seeds found a first floor that ignores an upgraded network's earlier commitments. That patch was removed, and only settlement's own test covers the rule.

The fuzz targets ran only as the seeded test of mutations, and not under libFuzzer.

## Wrong guesses of the check

Each failed a run, and each was corrected only after the record showed that the product had kept its promise.

| Seed | The check assumed | What happens |
|---|---|---|
| 721 | A return names its recipient | Under rules version 1 that field is zero. The docs did not say so, and now do |
| 721 | Every refusal is one of today's | 0.4.0 has its own. Only those of the current program are judged |
| 722 | A change of storage nodes takes effect within 90 s | Its notice was 150 s at that load. The timeout now counts from the due height |
| 808 | Every node has a clock file | Replicas and the audit have none, and the check crashed |
| 808, again | An archive of a new network starts at the genesis | The archiver started after 60 s, with a retention of 20 s, and so at the floor, as documented. An exemption by its log line was reverted: see below |

[The check of the final code](independent-check-of-the-final-code.md) has the later runs.

## Not covered

- The import, `interlane pay`, `abandon-history`, permits and statements under faults. Issuers are only in the simulation.
- Recorded archives of pruned networks of 0.4.0 and `8b6a3d3`. The recorder's client needs `interlane_sendRawTransactions`, which those programs lack, so only the black-box check upgrades such networks.
- An S3 archive under faults, and real latency between regions: the layout has the leader terms, but runs on loopback.

## A second reader of the loosened checks

A model that wrote none of them read the four checks that were loosened after a failed run. It found no bug in the product, and accepted two.

| Check | Verdict | State |
|---|---|---|
| The archive may start at the floor | Rejected. A missing log line switched off every count of the archive, also above its start | Reverted. The floor now stays at 0 until the policy names the archiver |
| A change's timeout counts from its due height | Too weak: any due height passes | It is now bounded by the notice, or by twice `certificate_lifetime` |

It also confirmed that a test of the rules covers the planted bug that the simulation did not reach.
