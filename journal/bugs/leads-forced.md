# Leads about forced items, fees and changes

A model tester of the new rules gave these, from reading.

| Lead | Verdict |
|---|---|
| `set-fees` with a raise pending starts its delay again | Reproduced on real processes: the due height moved from 978 to 987, as `change submit` printed. It follows from the design, in which every price has a whole notice |
| A send that was estimated under version 1 reverts if version 3 activates before it executes | Follows from the design, in which a block is a function of its anchor's rules, and no estimate binds a later block. The brief allows the refusal: the send reverts with a named error, moves no value, and loses only its gas. It was not run |
| Ledger transactions behind a waiting forcing call are posted, skipped and sent again | A matter of speed. A skipped transaction changes no state, and uses only its origin's share, for at most 3 minutes (STUCK-42). Holding them at the validators would let a faulty one block an account with an old call |
| Calls that wait for a gas window are hashed in every proposal | A matter of speed. A proposal and a finalization now compare the sender and nonce first. The gain was not measured |
