# WRONG-39: one faulty endpoint changed what `status` shows

A model saw that the fix of KNOWN-16 had narrowed the command line's promise to three endpoints. A script then ran nine queries and three payments on a devnet, with one of
each chain's two endpoints faulty in 19 ways: down, hung, slow, stale, of another chain, five kinds of refusal or null, and altered times, hashes, statuses, reasons and lists.

**Symptom.** Every payment arrived once, and every status and balance was right. But a false time or hash removed the message's steps. And a false `earliestBlock` made `status`
of a wallet without messages exit 1, with three endpoints too.

**Cause.** A step needed two equal reports. A wallet's list took the first two pages, and any gap in them.

**Fix.** Without agreement, a step comes from its proved receipt. A page with a gap does not count towards the two, and two complete pages outvote it.

**Tests.** `one_of_two_endpoints_hides_no_step` and `one_claim_of_missing_blocks_is_outvoted`, which both failed before the fix. With three endpoints the script now finds no difference.

**What two endpoints cannot decide.** A revert reason is not in the receipt's hash, so it is omitted; 8b6a3d3 believed one endpoint. And a true gap beside a false
empty list looks like a false gap beside a true one, so the gap is named. Believing the list would deny a payment.

The SDK's nine tests of payments with a faulty endpoint also passed with two endpoints, in one run.

**Cost.** On a pruned network, a wallet's `status` asks every endpoint.
