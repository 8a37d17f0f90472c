# STUCK-18: a devnet with an idle operator, and amounts in `balances.csv`

**Found by** model testers of `8b6a3d3`, once each.

| Symptom | Cause | Fix |
|---|---|---|
| A devnet could not resume after `set-operators` had left an operator idle | The devnet waits for every node, and such an operator is unready by design | The wait accepts that one reason, which a node gives only once it has caught up |
| `genesis` refused the amount `1e6` | It had its own parser | It uses the command line's. `1.23457E+18` stays refused, now with the cause: a spreadsheet writes that after rounding. So does `1.000` |
| It refused three digits in the named column after `amount` | The guard against an unquoted `1,000` ignored the amount and the separator | It applies only with commas, after an amount of at most three digits. `5,100` under `amount,id` remains ambiguous, and is refused |

**Tests.** `devnet_resumes_with_an_operator_that_has_no_rollup` timed out without the fix. The forms of amounts are rows of
`balances_from_a_spreadsheet_equal_clean_ones_and_bad_rows_are_named`; one of them caught our first guard, which took `1e6` for three digits.

**Cost.** None.
