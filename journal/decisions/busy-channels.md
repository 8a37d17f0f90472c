# One channel at 60,000 messages a second

## Problem

`one-channel.toml --rate-scale 4` kept up for 7 s, then fell to 10,000 a second, and one endpoint stopped answering.

## A wrong guess

Other work on the machine seemed the cause, until three runs failed in the same second. A profile of that second showed the query threads
decoding blocks. One transaction in a hundred is sent again up to 5 s later, and the node must then tell "executed" from "nonce too
low". The [index of recent blocks](status-queries.md) is limited to 128 MiB, and with a status for each message that was about 3 s.
Each miss decoded a block of 3,000 receipts, and held its batch's response. After 256 such batches the connection read nothing more,
so the clients retried, which made more such lookups.

## Options

| Option | Verdict |
|---|---|
| A larger index | Most of it would be statuses that nobody asks for |
| Answer without the lookup | A wallet that reads "nonce too low" signs the payment again |
| **Keep a displaced generation's receipts**, up to 128 MiB and 64 s | Built. It copies nothing, and covers about 15 s more at this rate |

| 60,000 offered, beside 9 to 12 cores of other work | Finalized a second | p99 (ms) |
|---|---|---|
| Before, three runs of 9 s | 44,700 to 46,100, and falling | 12,200 to 13,400 |
| With the older receipts, one run of 15 s | 54,100 | 3,948 |

A delivery also had only its first 64 messages prefetched, and now has all. That was not measured alone.

## What remains

On an idle machine 60,000 a second now has a p90 of 781 ms, but a p99 of 2,210 ms. That is about one retry interval more; the cause was not found.
45,000 has a p99 of 785 ms.

A lookup beyond the older receipts still decodes a block. That may be why a long backlog of one busy rollup still collapses:
`one-rollup.toml` at 100,000 a second, on a contended machine, fell to 23,000. Reading one receipt without its block needs another stored format.

Token transfers take about 7.5 µs each on the executing thread of a running node, against 4 alone. No function has more than a tenth of that, and
the largest wait for memory. 200,000 a second needs 5 µs and some slack, and so parallel execution.
