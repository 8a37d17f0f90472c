# HALT-9: a change that turns invalid blocks all later ones

**Found** by a model tester of governance at 8b6a3d3, with the case `governance/invalidated-change-blocks-governance.mjs`. A
key was revoked just as its scheduled replacement took effect. Validators then refused every change, a freeze too.

**Cause.** The pool held one change for each sequence number, and removed it only when that number was finalized.

**Fix.** After each committed block, the next pooled change is checked again by the function that admitted it. If it fails,
it is dropped with its successors. Admission now also applies the checks of the newest rules, as the command line does.

**Also looked at.** A fault request that cannot apply yet becomes valid as blocks follow. Evidence of equivocation has one
place for each sequencer, and blocks nothing.

**Test.** `a_change_that_turns_invalid_frees_its_sequence_number`.

**Result.** Each test fails without the fix. The case passes.

**Cost.** A pending change is checked once in each block until it is included. Its `submit` still waits out its timeout.
