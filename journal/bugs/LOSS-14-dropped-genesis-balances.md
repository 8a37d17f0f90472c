# LOSS-14: `genesis` dropped rows of `balances.csv`

**Found by** a model tester of `8b6a3d3`'s governance, with the case `governance/dropped-genesis-balances.mjs`.

**Symptom.** It exited with 0, and omitted every row after an unmatched quote, or a row whose first cell was `address`. A genesis is never replaced.

**Cause.** The `csv` crate lets a quoted cell run to the end of the input without an error, and the cell was in an ignored column. Any row that
began with `address` counted as a header.

**Fix.** No text with an address is skipped any more. A row that has one is never a header, and a cell whose later lines have one is an error. That also covers
two stray quotes that enclose the rows between them, which a check for the end of the input would miss. Notes of several lines still work.
A header with two columns named `amount` silently took the first, and is now refused.

**Test.** New rows of `balances_from_a_spreadsheet_equal_clean_ones_and_bad_rows_are_named`, which lost a balance without the fix. The case passes.

**Cost.** A note with an address on its second line is refused.
