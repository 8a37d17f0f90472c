# KNOWN-11: peer connections, held backfill requests and large proposals

**Found by** the project's own notes on the [transport](../decisions/transport.md) and [narrow links](../decisions/narrow-links.md). RPC connections are in [KNOWN-11-rpc.md](KNOWN-11-rpc.md). All figures are from simulation.

| Item | State | Test |
|---|---|---|
| 256 addresses take every anonymous peer connection | Reproduced and fixed. A host without a connection now replaces the oldest one, at most every 100 ms, so each lasts at least 25 s | `many_anonymous_hosts_cannot_keep_every_connection`, which fails without the fix |
| A faulty validator holds a backfill request for 30 s | Reproduced, and only a matter of speed. A peer that first answers fastest, and then sends only unrequested answers, made a catch-up of 600 entries take 30.7 s instead of 0.2. The library's timeout then moves the requests to others | `peer_that_sends_only_unrequested_answers_delays_a_catch_up_by_one_backfill_timeout` bounds it |
| A large proposal on a narrow link never fits its timeout | Fixed by the backoff of [HALT-1](HALT-1-commitment-backlog.md). With 8 MiB blocks on 100 Mbit/s links, the first is committed after 5.1 s, and later ones every 2.1 s | `the_largest_proposal_is_committed_over_narrow_links` |

**Limits.** Addresses are the only identity of an anonymous peer, so a party with many more than 256 that keeps dialling wins most turns. Registered nodes have their own quotas, and anyone can still deliver through JSON-RPC.
The backoff ends at 32 times, so a link that needs more than that for one block needs a larger `timeout_margin_ms`.

**Cost.** With more than 256 unregistered hosts, up to ten connections a second are closed and opened again.
