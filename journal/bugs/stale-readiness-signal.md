# A faulty proposer could hand over to stopped members

**Found** by a model's [review of validator epochs](../decisions/review-of-validator-epochs.md). Its fix bound only correct proposers.

**Cause.** Settlement accepted a readiness signal from any height within `proof_window`, over 30 s. If more than f new validators had stopped since signalling, the handover halted the log until they returned.

**Fix.** Settlement refuses a signal older than `finality_depth` + 2 blocks, 2 s and `round_trip_ms`.

**Test.** `a_proposer_cannot_hand_over_to_members_that_stopped_signalling_seconds_ago`.

**HALT-23.** That age is counted in blocks, so a signal from just before a halt was still valid just after it.

A rule on timestamps would have passed the test that was expected to fail, and fixed nothing: the faulty proposer chooses the timestamp, and may choose the lowest. Requiring that each voter has itself received the signals
would let one new member halt the log, by signalling only to proposers. So a validator notes, on its monotonic clock, when it saw each height finalized, and votes against a signal of an older height than 3 s. Proposers use 2 s.
For 16 blocks after a restart a validator knows no such time, and votes against; the proposers' own records then expire, and ordinary blocks follow.

`a_readiness_signal_expires_during_a_halt` moved from settlement to the validator's tests, with a lying proposer.
