# WRONG-10: the SDK's default deadline after a jump of the network's time

STUCK-22 made the deadline count from the later of the wall clock and a proved header's time. A model developer checked that against WRONG-10, and found that
a client read the header only before its first proof. If block time then jumped ahead, its next deadline was short by the jump.

**Fix.** Each default deadline reads a header from two endpoints. The Rust client read one from a single endpoint, which could have served an old one; it now asks two.

**Test.** `payments.test.ts`: "the default deadline follows the network's time after a jump", which fails without the fix. The Rust change has none.

**Cost.** One more round trip in each `sendMessage` without a `deadlineMs`.
