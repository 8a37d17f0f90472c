# PAY-43: one endpoint faked a repeated send, and a brief pause hid one

A model tester of PAY-37's fix found both, with `1-one-endpoint-fakes-repeated-send.mjs` and `2-brief-pause-hides-repeated-send.mjs`.

**Symptoms.** A lying first endpoint passed a lone transfer on and called it a repeat. The correct second node then truthfully did too, so the transfer failed although it executed,
and 5 payments paid 8 to 10. And after one slow answer, two processes used different endpoints, so all their equal transfers succeeded and half paid.

**Cause.** No node can tell a second signer of some bytes from anyone who forwards them, so no count of repeats is evidence. And the fixed order still demoted slow endpoints, in one process only.

**Fix.** A repeat counts as an admission again, and the second nonce read is gone. Instead the bytes differ: when the transport chooses the nonce, it adds its process's salt of 1 to 4,096 to
the gas limit, or to the fee cap if the caller chose the gas. The loser is then refused for its nonce, which needs the rival's signature. Submissions keep the order of `network.json` at any latency, and wait 150 ms after such a refusal. That wait precedes the next request: at first it delayed the refusal itself, which a hedge then overtook
(`4-distant-endpoint-hides-repeated-send.mjs`, which passes).

PAY-44, PAY-45, WRONG-47 and WRONG-48 have since changed the salt and that wait.

**Tests.** "equal transfers of two processes have different hashes" and "a transfer goes to the first endpoint, however slow, and waits before the next if its nonce is taken" in `transport.test.ts`. They
replace the three tests of PAY-37, and were later seen to fail with the salt and the ordered submission disabled: equal hashes, and the second endpoint asked after 21 ms. "a node that has just admitted a transaction counts as admitting it" is as before PAY-37, and covers the faked repeat.
Both cases pass, the second with either endpoint paused. So does PAY-37's, with 120 rounds.

**Cost.** One more `eth_fillTransaction`. While one of the first two endpoints hangs, each transfer waits 275 ms for it.

**Limits.** Processes that reach different nodes can both get a hash, of which one is replaced, as on any chain. Two processes have one salt with probability 1/4,096, and a caller that
chooses both gas and fees gets none. Their equal transfers then share a receipt. No fix is possible for those: the bytes are equal, and a node's report of that can be faked. Three expected failures show the chosen limits, an equal salt and an unaffordable one, and the tester's `5-retry-after-refusal-hides-repeated-send.mjs` has such transfers.
