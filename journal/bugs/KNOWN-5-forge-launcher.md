# KNOWN-5: npm's `forge` launcher exits 0 on failure

A model tester of 8b6a3d3 noted it. Confirmed: `forge nonsense` exits 0 through the launcher, which does not pass on its child's exit code.

No test trusts that code. `forge` and `cast` run only in `sdk/typescript/test/support/tools.ts`. Each of the calls there parses its output as JSON, or
compares it with an expected text or value, so a failed run fails the test. Nothing was changed.
