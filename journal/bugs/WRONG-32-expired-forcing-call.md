# WRONG-32: a forcing call was reported as dropped for a nonce gap that did not exist

**Found by** a model tester, with the case `4-halt-expires-forcing-call.mjs`.

**Symptom.** After the log had halted for 200 s, a forcing call with nonce 0 had the reason `expired` and the text "a lower nonce of its sender did not arrive in time". It then executed.

**Cause.** The pool frees the nonce of a call whose forced item is not ordered within the gap timeout. It gives the reason `expired`, whose text named only a nonce gap.

**Fix.** The text names both causes, as `docs/reference/rpc.md` does. That a halt counts toward the timeout is WRONG-33.

**Tests.** `the_status_of_an_expired_transaction_names_both_causes`, seen to fail with the old text. `forced_call_that_validators_do_not_order_frees_its_nonce` covers the drop and its reason.
