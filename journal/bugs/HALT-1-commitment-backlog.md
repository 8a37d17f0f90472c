# HALT-1: a backlog of commitments halts the log

**Found** by a model tester of ordering at 8b6a3d3, with the case `ordering/log-halts-on-commitment-backlog.mjs`. After an
outage of verifiers, and then of two validators, no block was committed again, even after restarts.

**Cause.** Releases were limited for each chain, but not for a block. The tester measured up to 1.8 s for a proposal,
against a fixed timeout of 200 ms. Every view was skipped, so the pool never shrank.

**Fix.**

- Slots and commitments each get a budget of work in a proposal (`pools/budget.rs`): 19,200 releases with 50 ms blocks,
  and more with blocks above 150 ms. One operation may exceed it, because a report of 40,000 releases cannot be split. A
  chain that had to wait goes first in the next proposal. Failed checks are charged too.
- A proposer checks a report once instead of twice.
- Timeouts double after f+1 views time out without a finalization, up to 32 times, and halve after each round of
  finalizations (`timeout_backoff.rs`). The library's timeouts are fixed, so the voter's clock runs slower.

**Failed attempt.** The first backoff doubled once for each round of views. With one validator down and another restarted,
the restarted one timed out early in every view while its peers waited 32 times as long, and the test's five blocks did not
come in 60 s. A validator now takes its factor from how long the failed views really lasted.

**Also looked at.** Slots were limited only by bytes, and now by signatures too. Forced items have a limit of 2 MiB, and
settlement checks no signature in them. A registry change takes time in proportion to the registry; the backoff covers it.

**Tests.** `a_backlog_of_all_chains_is_spread_over_blocks`, `timeouts_grow_until_slow_proposals_fit_and_shrink_afterwards`.

**Result.** Each test fails without the fix. The case passes: all 720,000 payments executed.
A later run on `ffc472e` failed while the whole machine, out of memory, stalled for a minute; the case's own timer printed nothing for those 65 s. It passed once that memory was freed.

**Cost.** When all chains have a backlog, each waits for its turn, one block for each chain before it. For a few rounds after
a backoff, a hung leader takes longer to skip. A proposal that needs more than 32 timeouts still never fits.
