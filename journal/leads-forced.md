# Leads about forced items, fees and changes

A model tester of the new rules gave these, from reading. The verdicts are from reading too.

| Lead | Verdict |
|---|---|
| `set-fees` with a raise pending starts its delay again | Documented. It only lengthens the notice |
| A send that was estimated under version 1 reverts if version 3 activates before it executes | It reverts with a named error, and only its gas is lost. The activation's height is public at least `proof_window` blocks ahead |
| Ledger transactions behind a waiting forcing call are posted, skipped and sent again | Wasted space, within their origin's share, and now for at most 3 minutes (STUCK-42). Holding them at the validators would let a faulty one block an account with an old call |
| Calls that wait for a gas window are hashed in every proposal | Changed: a proposal and a finalization compare the sender and nonce first. The gain was not measured |
