# SEC-41: one validator starved its followers with compressed old updates

**Found by** a model tester with lying nodes, with its case `4-old-feed-updates-starve-follower.mjs`. It is the rest of [SEC-13](SEC-13-uncertified-updates.md).

**Symptom.** A validator repeated one old update whose 250 KiB decoded to 60 MiB. Two verifiers stayed subscribed to it, became unready, and transfers took up to 10 s.

**Cause.** A feed decompressed each update before it looked at its header.

**Fix.** It decompresses only an update that is new and that a certificate covers. Ending a subscription at an old update would not have been enough, because new ones without a certificate cost as much.
A liar can still attach such data to one genuine header. That fails the check of its records, and the feed moves on to another validator. The encoding is unchanged.

**Tests.** `a_feed_decompresses_neither_old_updates_nor_those_that_no_certificate_covers` fails without the fix. `large_updates_without_a_certificate_are_not_kept` now builds compressed updates, and looks at the queue itself. The case failed before the fix, and its transfers now take 0.25 s.

**Cost.** None.
