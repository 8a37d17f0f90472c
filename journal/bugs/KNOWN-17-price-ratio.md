# KNOWN-17: no payment fits at a price ratio of 800

**Found** in the journal's own admission (`message-fees.md`), which a model tester of 8b6a3d3 collected.

**It follows from the design, and is no hang.** The ratio is that of the destination's base fee to the sender's own gas price, which the sender chooses. At the
source's base fee the estimate fails at once, before anything is signed, with an error that names the remedy. With a priority fee the payment executes.
The brief allows a refusal. Clients do not add that fee by themselves, because a corrupt destination could then name any price.

**Test,** on real processes, for the SDK and the command line: `a fee above the gas cap is refused with advice, and fits with a priority fee` in
`sdk/typescript/test/message-fees.test.ts`.
