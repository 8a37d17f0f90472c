# WRONG-44: a restart made viem skip the rest of a divided block

Found by a model tester of the first fix of WRONG-41, with the case `1-restart-skips-rest-of-divided-block.mjs`. viem reported 8,309 of 22,500 logs.

**Cause.** An interrupted poll ended the filter, and viem continues after the *block* of its last log.

**Fix.** The filter continues at the start of the interrupted page (WRONG-41). A page that is refused for its size also ends a filter; one from inside a block is now returned again instead.

**Test.** "A filter skips no logs whose answer is lost through a restart" no longer accepts "filter not found", and was seen to fail with the first fix. The refused page was found by reading; WRONG-50 has its test.

**Case.** The tester's case exits 0.

**Cost.** See WRONG-41.
