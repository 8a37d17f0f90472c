# SEC-27: an unsigned change occupies a validator's thread

**Found** by the model that fixed SEC-1, in a search for other work that precedes authorization. It was shown in a unit test,
and not on a running network.

**Cause.** Before any signature was checked, `verify_approval` searched all earlier operations for each `SetVerifiers`. Anyone
could post hundreds of thousands of them. That ran on the threads of consensus, as did one signature check for each
forged slot, fault request or piece of evidence.

**Fix.** The search takes one pass. These requests run on the reader threads in the peer's turn, except for up to 16 slots
that their own signer posts.

**Test.** `an_unsigned_change_of_a_million_operations_is_refused`. No test covers the choice of thread.

**Result.** Each test fails without the fix. Without it, the check had not ended after 60 s.

**Cost.** These requests can wait behind reads of the archive.
