# A faulty proposer could hand over to stopped members

**Found** by a model's [review of validator epochs](../decisions/review-of-validator-epochs.md). Its fix bound only correct proposers.

**Cause.** Settlement accepted a readiness signal from any height within `proof_window`, over 30 s. If more than f new validators had stopped since signalling, the handover halted the log until they returned.

**Fix.** Settlement refuses a signal older than `finality_depth` + 2 blocks, 2 s and `round_trip_ms`.

**Test.** `a_proposer_cannot_hand_over_to_members_that_stopped_signalling_seconds_ago`.

**Remains (HALT-23).** The age is counted in blocks, so a signal from just before a halt is still valid just after it. `a_readiness_signal_expires_during_a_halt` is expected to fail.
