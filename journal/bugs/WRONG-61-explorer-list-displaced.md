# WRONG-61: one endpoint could empty an address's list in the explorer

**Found by** a model tester of the clients, on a default devnet. 8b6a3d3 has it too.

**Symptom.** One verifier listed the same 25 invented messages on both of its rollups. An address with three executed payments then had an empty list, with no notice, in 9 of 10 searches.
An endpoint that reported true payments with the time 0 hid them too.

**Cause.** The explorer chose 25 messages by their second latest report, and proved them afterwards. One node's reports on two chains counted as two endpoints. And a majority of three
endpoints is two reports, so the second latest could be the false one.

**Fix.** As in the Rust client's `list_wallet_messages`, the latest report is an upper bound, and only proved messages count towards the limit. The index in a page orders one block's messages
and has no proof. So a message is left out only if 25 others precede it by every page's account. The index comes from the source's pages if the address sent the message, and otherwise from the destination's.
That also ends [WRONG-52](WRONG-52-explorer-tied-timestamps.md) for senders. Recipients still have [WRONG-64](WRONG-64-recipient-list-order.md).

**Rejected.** Counting each node once: the network file lists URLs, which do not identify a node. Calling the client's function: it has pages of at most 100, no cache of proved statuses, and no order within a block.

**Tests.** "An endpoint that fills its list with newer, invented messages hides no payment" fails without the fix. Its first version listed equal messages on every chain, and passed without
the fix, because a payment that one endpoint lists had its own 25 places. Three unit tests in `wallet_ranking.rs` cover false times and indexes. The tester's three cases pass.

**Cost.** A lying endpoint can cause one lookup for each entry of its pages: up to 25 for each chain that it serves by default, where it was 50 in all. A list can exceed its limit by messages of one block if
endpoints disagree. Undelivered payments now count towards the limit.
