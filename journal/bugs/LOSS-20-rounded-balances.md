# LOSS-20: `genesis` accepted rounded balances

Found by a model tester as a lead. It is a regression of STUCK-18's fix, which allowed exponents.

**Symptom.** pandas writes a large integer as `1.2345678901234567e+19`, and `genesis` took that rounded amount without a word.

**Cause.** Only a spreadsheet's upper-case `E+` counted as a sign of rounding.

**Fix.** An exponent with a plus sign in either case is refused, and so is one after 15 or more digits, which Java and Rust print without the sign.

**Test.** `a_printed_floating_point_number_is_refused`. Its first amount was seen to be accepted with the fix disabled.

**Cost.** Such an amount must be written out.
