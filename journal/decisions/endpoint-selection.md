# Selecting endpoints in the Rust client

## Problem

A hung endpoint cost more than a dead one. The client asked the next endpoint after a fixed 500 ms, remembered only the
last endpoint that had answered, and forgot that on exit. A null answer made it ask every endpoint, so each poll before
finality waited for the hung one again.

## Options

| Option | Verdict |
|---|---|
| Ask every endpoint every time | No delay, but four times the load, and a ledger can have 100 endpoints. Used only to poll for a receipt, where nulls had already reached them all |
| A shorter fixed delay | Duplicates every request of a distant client |
| A delay of twice the best latency, at least 25 ms, with endpoints ranked by their last latency | Built |

One function does it. Its caller says how many more replies could decide, and it keeps that many requests running, plus one
for each expired delay. A majority of nulls is enough, so with three or more endpoints nothing waits for the slowest.

An abandoned request counts as twice its elapsed time; otherwise a hung endpoint would never be measured. The first draft
counted a failure as 5 s. But correct nodes fail briefly, for example with a proof that is one block too old, and would then
rank behind a hung one. A dead endpoint is cheap to try, so a failure counts as 100 ms.

## What went wrong

Once every endpoint has been asked, the client waits only one delay for those that it remembers as hung. A unit test with
one fast liar and three correct endpoints that take 2 s failed: the correct ones were remembered as hung, and the liar's null
won. The wait is now cut short only if two endpoints have replied, or only one is outstanding.

## Measurements

`interlane send` between two rollups of a default devnet, as a whole process, in milliseconds. The nodes and the old command
are release builds of 0.4.0, and the new command is a development build. The two alternate, eight runs each; the new one
starts each row with no stored latencies. The 32-core machine had a load average of about 35, and results fall on 50 ms
blocks, so differences under 50 ms mean nothing.

| Fault | Old: median of runs 2 to 8 | New: first run | New: median | New: worst |
|---|---|---|---|---|
| None | 503 | 550 | 549 | 569 |
| Source's operator dead | 500 | 553 | 550 | 562 |
| Source's operator paused | 1,535 | 642 | 550 | 578 |
| Destination's operator dead | 535 | 507 | 518 | 547 |
| Destination's operator paused | 753 | 535 | 547 | 552 |
| A verifier dead | 498 | 563 | 507 | 568 |
| A verifier paused | 516 (first run 1,018) | 568 | 538 | 551 |
| Each rollup's first URL closed | 538 | 537 | 520 | 544 |
| Each rollup's first URL accepts and never answers | 2,025 | 556 | 546 | 585 |
| Each rollup's first URL delayed by 200 ms | 1,657 | 644 | 801 | 1,228 |

The last row was repeated with 16 runs each and a random start within the block, at a load average of about 27: old 1,623, new
521, worst 546, and 592 for the first run. Without a fault that run gave 527 for the old command and 533 for the new. The
slow runs did not recur. The old command's worst run in the same row was also 600 ms above its median, which suggests the
machine, but that is not established.

With only two endpoints there is no third opinion, so a request that needs both waits up to 1 s for a slow one.
