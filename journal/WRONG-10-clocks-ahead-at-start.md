# WRONG-10: clocks that are ahead at a start move block time

**Found** by a model tester who followed leads at 8b6a3d3, with the case `leads/clocks-ahead-at-start.mjs`. Three validators
started an hour ahead, and were corrected seconds later. A message with 30 minutes to go expired.

**Cause.** A running validator ignores a forward step for 20 s, but a starting one trusted its clock at once.

**Fix.** For 20 s after its start, a validator neither proposes nor accepts a block more than 2 minutes after its parent. So a
wrong clock at a start must last as long as a step must.

**A wrong exemption.** The first block after a genesis was exempt at first, because a genesis has no messages. A model tester of
the fix showed that the lead then lasts, and expires later ones. `clocks_that_are_briefly_ahead_at_the_first_start_do_not_move_block_time`
fails with that exemption. A genesis that is over 2 minutes old now starts 20 s later.

**Rejected.** Continuing from the last block's time for those 20 s needs no wait. But after a real outage, messages whose
deadlines passed hours ago would then execute.

**Tests.** `clocks_that_are_briefly_ahead_at_the_start_do_not_move_block_time`. With an offset of one minute, which takes the old path, the same
check fails: `clocks_that_are_one_minute_ahead_at_the_start_do_not_move_block_time` is marked as expected to fail.

**Cost.** A log that has stopped for over 2 minutes resumes 20 s later, also on a devnet. A validator cannot tell that from a wrong
clock. Clocks that are ahead by under 2 minutes at a start still move block time; that keeps short restarts quick.
