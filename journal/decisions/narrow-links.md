# Timeouts that do not depend on a message's size

## Problem

The consensus library fetches up to 64 missed entries at once, each with a 500 ms timeout, and discards a late answer. Once
64 entries take longer than that on the link, it carries mostly discarded answers. In simulation, with 128 KiB blocks on
100 Mbit/s, a validator had 29 of 191 entries after 60 s.

## Options

| Option | Verdict |
|---|---|
| A longer timeout | Moves the limit, and each request to a dead peer costs that long |
| Fewer concurrent fetches | Slows small entries over long distances, and one 8 MiB entry still needs 670 ms on that link |
| Stop the resolver's clock while any answer arrives | One peer could stop it for all |
| **A timeout for each peer's silence** | Built. The library's timeout is 30 s. When a peer has sent neither an answer nor 64 KiB of one for 500 ms, the transport hands the library an error for each of its requests |

The transport reads the request id and tag of the library's messages, whose type is private. The test with a silent peer
fails if that encoding changes.

## Results

Simulated seconds from the validator's restart until it has every missed entry (`crates/log/tests/log/catch_up.rs`):

| Missed entries | Link | Bare transfer | Fixed timeout | Now |
|---|---|---|---|---|
| 190 of 128 KiB | 50 Mbit/s | 3.98 | No entry 33 after 60 s | 4.09 |
| 8 of 1 MiB | 10 Mbit/s | 6.71 | No entry 6 after 60 s | 6.99 |
| 100 of 128 KiB, one peer silent | 50 Mbit/s | 2.10 | No entry 24 after 60 s | 2.48 |

## Three ways to wait for the long timeout

Seed 10000026 stopped the log for 30 s, and seed 10000014 needed 37 s to recover. Neither has a narrow link. In both, a
validator had blocked a peer for a bad signature, and then lacked a block. The resolver chose that peer, the transport
dropped the recipient and still reported a send, and so only the library's 30 s timeout retried.

| Case | Fix |
|---|---|
| A request to a blocked peer counted as sent | It is rejected, and the resolver asks another peer. The two seeds now recover in 1.1 s and 3.2 s |
| A malformed answer closed the request here, but not in the library | Only a well-formed answer counts |
| Errors for other requests counted as progress, so a lost request stayed open | Only data counts |

The last two were the first guesses, from reading the code. They are real, but a trace showed that no peer had received the
request at all. A faulty peer that keeps sending data can still hold one of its requests for 30 s.

## Duplicates on a saturated link

Seeds 10001017 and 10001209, 2 of about 180 narrow-link seeds, were not ready after 40 s at 8 Mbit/s. The scenario is fair:
it needs about 9 MB, and the link carries 40. Received by the returning validator in seed 10001017, in MB:

| Traffic | Distinct | Before | After |
|---|---|---|---|
| Log entries | 3.9 | 16.8 | 7.5 |
| Batches, for storage repair | 2.7 | 8.2 | 8.2 |
| Base feeds with inputs | 2.7 | 13.5 | 13.5 |

Six connections share the link, so a peer's first answer came after more than 500 ms. All 64 requests were then repeated
at the next peer, and the next, while every answer still arrived. A peer now gets one timeout for each four open requests,
up to four timeouts, until it has once been silent. That change alone makes both seeds ready in 24 s, and the slowest of 187
seeds takes 27 s. A fetch of up to seven entries keeps its 500 ms. The cost is 1.5 s more, once, when a bulk fetch meets a dead peer.

Rejected without a trial: extending the timeout while any bulk data arrives, because a loaded validator always receives some.

Not fixed: a batch fetch that takes over 500 ms is hedged to all three peers, and each of a validator's feeds reads from two.

## Siblings

The same fixed timeouts covered a follower's requests for blocks and headers (3 s), the download of a settlement snapshot
(20 s) and the feed's silence (1.2 s). All now go on while chunks arrive. A call ends after 20 such intervals regardless.
These three have no test over a narrow link. The broadcast of a proposal still has to fit `timeout_margin_ms`.
