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

## Siblings

The same fixed timeouts covered a follower's requests for blocks and headers (3 s), the download of a settlement snapshot
(20 s) and the feed's silence (1.2 s). All now go on while chunks arrive. A call ends after 20 such intervals regardless.
These three have no test over a narrow link. The broadcast of a proposal still has to fit `timeout_margin_ms`.
