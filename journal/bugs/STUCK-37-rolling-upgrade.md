# STUCK-37: the first validator of a rolling upgrade from `8b6a3d3` stayed unready

**Found by** a model tester of the fixes, with its case `2-rolling-upgrade-never-ready.mjs`, which waits 30 s.

**Cause.** Two new checks of readiness use methods that `8b6a3d3` lacks, although both programs have wire version 3.

| Check | With peers of `8b6a3d3` | Now |
|---|---|---|
| Storage copies its group's unordered batches (LOSS-1) | It ends anyway once every earlier certificate has expired, after twice `certificate_lifetime`. The tester saw this wait | Unchanged, since nothing shorter is safe. The upgrade's documentation names it |
| A validator copies its missing certificates, or skipped entries (LOSS-3, LOSS-6) | No end, if over 16 are missing | A peer that answers `GetHighestCertificate` and then has no handler for `GetLogEntries` does not count against readiness. It is still asked, and counts again after its upgrade |

A starting validator gives the same refusal, so it now registers `GetLogEntries` before it answers `GetHighestCertificate`. Raising the wire version was
rejected, because it turns every upgrade from `8b6a3d3` into a stop of the whole network.

**Test.** `validator_is_ready_among_peers_that_cannot_be_asked_for_certificates_and_asks_after_their_upgrade` fails without the fix. On real processes, all 12 nodes were upgraded in turn under load, each ready
before the next, and the audit passed with 723 payments. That run also got through before the fix, so the endless wait was shown only in simulation. The tester's unchanged script does not pass: it allows 30 s, and the second validator was ready after 44 s. That was measured with its limit raised to 90 s; the last two took 1 s each. The remaining wait is LOSS-1's fix: peers of `8b6a3d3` cannot list their unordered batches, so a node that was ready sooner could lack one.

**Cost.** The first two storage nodes of four are unready for 40 to 50 s each. Until the validators are upgraded, rebuilding them in turn can lose certificates
as on `8b6a3d3`, and an upgraded one can take a snapshot only from another upgraded one.
