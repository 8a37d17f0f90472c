# KNOWN-17: with one URL, a replaced payment stayed unresolved

A model tester of 8b6a3d3 took it from `payment-identity.md`. There is no case. It was reproduced and fixed.

**Cause.** One endpoint's denial is not believed, so only the proof of the rival transaction decides. The SDK looked for that only among the sender's
messages, and the Rust client also in the newest 128 blocks.

**Fix.** Without a quorum, both clients search every block from the payment's first possible one to the newest, alternately from each end.

**Tests.** `one_url_proves_a_replacement_among_many_blocks`. The Rust test fails without the fix. "one URL proves that a transfer has replaced a payment" fails without the fix.

**Cost.** One request for each block. A rival in the middle of more blocks than one timeout can read needs a longer timeout or a second URL. An index by sender and
nonce would avoid that, for one more write in every transaction.
