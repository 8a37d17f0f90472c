# STUCK-110: no archive and no audit could start after `abandon-history`

**Found by** a model's review of that operation, which only settlement's rules had tested.

**Symptom.** A new archiver stayed unready with "the validator lacks inputs 1 to 11", and `interlane audit` failed likewise, for all chains and for good.
With that archiver in the history policy, the floor would also have stopped again, which the operation exists to prevent.

**Cause.** An origin took a chain without a snapshot for one that starts at its genesis, and asked for the inputs that the operation had released.

**Fix.** An origin lists the abandoned chains, and holds no input of them. The audit leaves them and their channels out, names them in its report, and counts what it
cannot locate as escrow. It still refuses a chain that holds more than its balance on the base layer, or states that together hold more than was issued.

**Test.** `an_archive_and_an_audit_start_without_an_abandoned_rollup`, which fails without the fix.
