# STUCK-5: streams were silent after a rollup moved away and back

Found by a model tester of 8b6a3d3 (governance and RPC). Synchronous sends returned only at their timeout.

**Cause.** The watch of finalized blocks closed only with the last handle of the stopped chain, and a relayer's subscription kept one. The announcer also
skipped the blocks from before it had subscribed again.

**Fix.** The chain's removal closes the watch. The announcer continues from the last block that it announced.

**Test.** `a_subscription_closes_its_connection_when_the_chain_moves_to_another_node`. The testers' cases `governance/moved-rollup-silent-streams.mjs` and
`rpc/receipt-wait-after-reassignment.mjs` pass. Only the second covers the announcer's part.

**Cost.** Receipts can be a second late right after the chain's return.

**Relayers.** A subscription to channel records kept waiting for the stopped chain's signal, and so omitted the chain after its return. A relayer
then moved to another node after four blocks. The node now signals each change of its chains, and the subscription takes the new services.
`a_subscription_to_channels_continues_when_its_chain_returns_to_the_node` fails without that.
