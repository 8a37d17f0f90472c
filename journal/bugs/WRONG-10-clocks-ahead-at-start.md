# WRONG-10: clocks that are ahead at a start move block time

**Found** by a model tester who followed leads at 8b6a3d3, with the case `leads/clocks-ahead-at-start.mjs`. Three validators
started an hour ahead, and were corrected seconds later. A message with 30 minutes to go expired.

**Cause.** A running validator ignores a forward step for 20 s, but a starting one trusted its clock at once.

**Fix.** To a starting validator, a clock that is ahead looks like a stop of the log. For its first 20 s, it neither proposes nor accepts a block whose time jumps by more than 5 s plus
the time since its start. So a clock that is ahead by d must stay wrong for d - 5 s or for 20 s, whichever is less. A step of a running clock must last 20 s.

**Failed attempts.** The first fix refused only jumps of over 2 minutes, and so let any smaller offset through at once. The second delayed all voting instead, with the wait of [LOSS-27](LOSS-27-late-followers.md). That failed the case:
the three validators no longer accepted the blocks of the correct one, so they became ready, and were corrected, only after the 20 s. `validators_that_start_with_clocks_ahead_accept_the_blocks_of_a_correct_one_at_once` now covers that.

**A wrong exemption.** The first block after a genesis was exempt at first, because a genesis has no messages. A model tester of
the fix showed that the lead then lasts, and expires later ones. `clocks_that_are_briefly_ahead_at_the_first_start_do_not_move_block_time`
fails with that exemption. The age of a genesis now counts as a stop.

**Rejected.** Continuing from the last block's time for those 20 s needs no wait. But after a real outage, messages whose
deadlines passed hours ago would then execute.

**What remains cannot be removed.** Take a quorum whose clocks are ahead by d from its start until time t. Until t it has the same files, clocks and messages as after a true outage that was d longer, after which it must resume
at the true time. So whatever finite delay a protocol has, clocks that stay wrong for longer move block time. That takes more than f wrong clocks, which L1 excludes. A message is then refunded early, and never both executed and refunded.

The only choice is the delay. On the second attempt we also built a flat 20 s after any stop beyond the clock tolerance. It masks the expected failure below, and clocks that stay wrong for 21 s still get through. But every devnet would
start 20 s later, and with one validator down, each restart of another would halt the network for 20 s. It was not kept.

**Tests.** `clocks_that_are_briefly_ahead_at_the_start_do_not_move_block_time`, and two that fail on the first fix: `clocks_that_are_one_minute_ahead_at_the_start_do_not_move_block_time` and
`clocks_that_are_ahead_for_less_time_than_their_offset_do_not_move_block_time`. `clocks_that_are_ahead_for_longer_than_their_offset_do_not_move_block_time` is expected to fail. The case passes.

**Cost.** A stop of the log of 5 to 25 s lasts up to twice as long, and a longer one 20 s more, also on a devnet.

**With a node down.** A later model tester stopped one sequencer, and restarted three validators with clocks an hour ahead. They waited 20 s for the silent node (LOSS-27), which used up the clocks' 20 s, so a correction
2 s after they were ready came too late, and a message was refunded early, in 3 of 3 runs. Before LOSS-27's fix that passed. The clocks were wrong for 22 s, which is the known issue.
