# STUCK-18: two faults of `interlane change`

**Found** by a model tester of 8b6a3d3, who saw each once.

**`submit` exited 1 for an applied move of all validators.** The command learned the new addresses from the finalized change,
and then asked for its block there, before any validator had moved. It now keeps the addresses at which it reached them.
Test: `a_move_of_all_validators_is_reported_as_finalized`.

**With a raise pending, a higher gas target was drafted as delayed.** An operation holds all fee parameters, so it repeated the
pending raise and waited with it. The command now drafts two: the new values alone, at once, and then the raise again. Test:
`a_higher_gas_target_does_not_wait_for_a_pending_raise`.

**Cost.** None. The pending raise starts its delay again, as it did before.

**Seen failing.** A build with this fix disabled fails both tests.
