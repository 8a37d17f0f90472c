# LOSS-18: after a restart, a validator was ready without the entries that a stopped peer held

**Found by** a model tester of the fix of LOSS-6, with its case `3-restarted-archive-validator-is-ready.mjs`.

**Symptom.** A rebuilt validator without retention had skipped to a snapshot, and rightly waited for a stopped peer. After one restart it was ready, and rebuilding that peer lost the log's start.

**Cause.** The peers that had not answered were known only in memory.

**Fix.** A manifest records the index up to which every peer has answered, and each start waits again if its snapshot is above that. Three more holes are closed, all from reading.
A source with one damaged entry counted as exhausted, although it held everything below. Only the newest gap was asked for, and only its upper end. An answer counted for a skip that came after its request.

**Test.** `validator_that_has_skipped_history_stays_unready_after_a_restart_until_every_peer_has_answered` fails without the fix. The case passes. The three further holes have no test of their own.

**Cost.** If that peer is down for good, the validator votes but stays unready until it gets a `retention_ms`, as its reason says.
