# WRONG-72: eight small faults of the explorer

**Found by** a model tester of 639ee01. `explorer.test.ts` has a test for each.

| Symptom | Fix |
|---|---|
| An open page kept a wiped devnet's payment | Another network id discards what the page has merged |
| A call to a wallet showed Rust's debug text | Nodes write the gateway's errors as `Name(field: value)`, and explain this one. So does every client |
| `revert("")` had a blank reason | Nodes say that the reason is empty |
| An address with only local transfers was not told that they are not listed | Every address's page says so |
| A forced payment's ledger transaction "sent no cross-chain message" | The page links to the forced transaction, and `status` follows it. A contract's call of `forceTransaction` is not detected, because it has no event |
| The leader was a key | It is its process on a devnet, and otherwise its address |
| A row lost the keyboard focus when a payment arrived | Rows are matched by message id, not by index |
| At a phone's width, every column of 12 rollups read "rollup-" | The labels' margin follows their length and font size |
