# WRONG-57: old blocks showed the CREATE2 deployer after the activation

Found by a model tester of STUCK-60's fix, with `3-deployer-in-old-blocks.mjs`. No release has it.

**Symptom.** For one finalized block of version 2, `eth_getCode` of the deployer changed from `0x` to its code once version 3 was active, and `eth_call` from `0x` to a created address.

**Cause.** Queries took the deployer from the current rules, so that an idle chain had it before its next block.

**Fix.** They take it from the rules of the block's anchor. An estimate runs in the next block, and so has it at once. A forge script's first request makes an idle chain
produce a block (STUCK-56), so it needs no exception.

**Test.** `the_deployer_appears_at_the_activation_and_keeps_its_balance`, which asserted the old answers, now asserts those of the block, and failed before the fix.

**Cost.** A script that selects a fork itself finds no deployer on a rollup that has had no block since the activation, or none at all on an upgraded network. Any transaction ends that.
