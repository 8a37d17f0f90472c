# WRONG-28: clients reported missing history as absence

A model developer found these in the search that `search-client-answers.md` records. A model tester of the fixes (clients) found the second independently, with the
case `9-status-believes-lone-drop-report.mjs`. In each, an answer that covered only some
blocks or endpoints was read as covering all.

| Wrong answer | Now | Test |
|---|---|---|
| A wallet's `status` said "no messages" after pruning | It names each chain whose list ends at missing blocks, and exits 1 if that leaves nothing | `missing_blocks_are_named_in_place_of_an_empty_list_or_a_drop` |
| `status HASH` said "has not executed" on one node's drop report, although a chain could not be searched | "May have executed", with the report as a remark | The same |
| The explorer said "has no final result yet" of an executed transaction whose proof is pruned | That needs a proof that its nonce is unused | "pruned history is named, and its payments are neither denied nor shown as waiting" |
| The explorer said "No finalized message" of a pruned address, and showed a drop report alone in an incomplete search | "The search is incomplete" | The same, for the address |
| `createTransport` gave a null receipt on one endpoint's word while the others had pruned | Error 4444, unless the transaction's nonce is provably unused | "one endpoint denies no transaction that the others have pruned" |
| `findPayment` gave null on one endpoint's word | `EndpointError` | The same |

The three tests fail without the fixes, and the case passes.

**Cost.** With a retention, a wallet's `status` warns for each chain on which it has fewer than `--limit` messages.
