# Admission by queueing

## Problem

Release 0.4.0 refused load above a chain's capacity with a rate controller ([admission-and-overload.md](admission-and-overload.md)).
It refused the highest nonces first, which belong to the busiest senders, and admitted their successors. Those then waited
for the client's retry, 2 to 30 s later, beside idle cores. The bystanders' p99 in `rush.toml` was 1.05 to 15 s, and
`long-stall.toml` had a p99 of 46 s or more after the stall. In one overload, 224,792 of 373,659 accepted transactions never ran.

Earlier experiments ruled out forwarding to one node, other retry delays, and simply never refusing, which collapses.

## Designs

Both keep the backlog in the pool, behind a window of measured execution time, answer repeats by hash, and have
[CPU shares](cpu-shares.md). They differ in when a sender with nothing pending is refused. `flood.toml`, 32 cores, p99 in ms:

| Design | Other rollups | With the regular users | Recovered | Refusals |
|---|---|---|---|---|
| By delay: commit "Refuse new senders once the pool's queue is a second long" | 632 | 18,335 | 13,889 | 1,575,401 |
| By size: at three quarters of the pool | 697 | 4,631 | 857 | 269 |
| **By size, with cohorts**, another seed | 620 | 1,695 | 565 | 0 |

Each is one run. The first ran beside 16 cores of lower-priority compilation and finalized about 60,000 tx/s, against 95,000
in the others, so it overstates the difference. The cause does not depend on that: a regular user usually has nothing pending
either, so is refused like the flood, and then waits for a timer.

The price of queueing is memory: the default pool is 1 GiB instead of 384 MiB, used only during a backlog. The window,
the answers to repeats and the priority of admission were not measured separately here; the prototype collapsed without any one.

## Cohorts

The flood has 200,000 wallets with six transactions each, so a share for each sender would give it nearly everything.
Preferring high nonces would hand a chain to a few bots. Turns by the nonce's order of magnitude favour neither, and gave the
last row's gain. A regular user with a new wallet still waits with the flood, and a flood with wallets of all ages
defeats the rule. Then only a priority fee helps.

## Refusals that strand nothing

The pool records each sender's lowest refused nonce, and refuses the higher ones. The admission queue refuses before it knows the
sender, so it records only the nonce. A transaction that waits for such a nonce gets 250 ms for its gap to close, and is
otherwise withdrawn before the response. Refusing it at once was rejected: parallel jobs reorder a busy sender's
transactions, and one false refusal makes that sender a retry interval late.

A node cannot know of another node's refusal, or of one by the RPC server's limits, and does not record those of an unready
node. A successor that arrived first also stays. These expire, and their status says so.

## What went wrong

- The first full flood never recovered: all four nodes stopped answering for the chain, with eight cores busy. Each repeat of an
  executed transaction searched the speculative blocks. The same seed recovered once the RPC server indexed those.
- Sustained overload of one rollup by Zipf senders is not solved. Beside 10 to 16 cores of compilation, 200,000 tx/s for 15 s
  finalized a mean of 56,000, and 240,000 fell to nearly 0 after 11 s. Over two million requests timed out and were repeated
  at every node, and the operator fell 290 blocks behind. Those runs polled every provisional transaction under the pool's lock,
  40 times a second; now only one of each request is polled, whose gain is unmeasured. With 6 cores of other work the same load
  finalized 82,000; release 0.4.0 finalized 45,000 beside 16. The next step is to recognize executed repeats before their
  recovery: their lookups alone took 0.5 to 1.7 cores on each verifier.
- On an idle machine, with that polling change, 200,000 tx/s finalized 123,000 for five seconds, then 14,000 to 37,000 for six,
  and 68,000 overall. 500,000 finalized 77,000. So the polling was not the main cause of the collapse.
