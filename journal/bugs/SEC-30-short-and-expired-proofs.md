# SEC-30: an operator stopped a channel with genuine proofs

**Found by** a model tester of the core of 8b6a3d3. The source's operator proved one entry for each request, and later used headers
that had left the proof window. Deliveries slowed to about 200 a second and then stopped.

**Cause.** A relayer accepted any valid proof with the right start under any header that it knew, and left a node only for a missing proof.

**Fix.** A proof under a header older than 3/8 of the proof window is discarded: correct nodes stay within 1/4, and batchers accept 1/2.
A delivery that omits committed entries while below a quarter of every size limit no longer wins the fetch, so the next node is
asked. It is still used if none has a longer one, because a correct node stops early before a very large message.

**Elsewhere.** A missing release proof is already refused by `ProvenDelivery::new`. Timeouts still change only the route, not the node.

**Tests.** `a_relayer_asks_another_node_after_a_truncated_delivery` (100 fetches without the fix) and
`a_relayer_asks_another_node_after_a_proof_under_an_expired_header`. Both were seen to fail.

**Case.** The tester's `3-operator-stalls-channel-with-valid-proofs.mjs` exits 0: 10,000 payments arrive in 1 s, before it has a stale proof to send.

**Cost.** A correct short delivery makes the relayer ask a majority of the chain's nodes.
