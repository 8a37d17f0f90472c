# KNOWN-12: unexplained stalls

**Found by** the project's own runs, and the last item by a model tester of `8b6a3d3`. The runs below used real processes on one heavily loaded machine, unless they name the simulation.

| Item | Attempt | Result |
|---|---|---|
| A sequencer refused one height for 156 s | It ran release 0.1.0. A feed now [starts again](../decisions/final-review.md#the-base-feed) once f+1 validators contradict its view, so any such cause costs one checkpoint | Not reproduced: no node logged an invalid base update in a run of 12,000 blocks and two forced rejoins. The cause stays unknown |
| A healed partition ended an epoch | The leading sequencer was cut off by nftables 12 times under load, for 2, 3.5 or 10 s, with 10 s of observation after each | Not reproduced: exactly one new epoch for each cut, and none after healing. The load was light, and only the sequencer was cut off, not its host |
| Two simulated relay stalls vanished | Both were in relayer code that has since been rewritten, and both needed dead rollup nodes. In 30 rounds, the source's operator and a verifier, or one random node, were killed or paused. In half, the relayers restarted meanwhile. Each round then sent 20 payments | Not reproduced: all had arrived after 1.1 to 1.9 s |
| Rebuilds after an overload took 57 s | The black-box check, seed 12, with three wipes of one node of each role during an overload, and six wipes or restores between them | The six after an overload took 4 to 12 s, and two overloads with their wipe 18 and 38 s. The 57 s were not seen, and are a matter of speed. That run failed for another cause: every chain kept making empty blocks, so the check never saw it idle. The same seed passed once chains of empty blocks had been fixed |
| A forced rejoin at 12,000 blocks left all validators catching up for 90 s | The tester's case `recovery/rebuilds-lose-certificates.mjs`, with its two forced rejoins | Not reproduced: all were ready after 27 and 36 s, with all but 8 certificates. The 90 s fit [LOSS-3](LOSS-3-missing-certificates.md), in which that case left validators without certificates |

No item was reproduced, so the README no longer lists them.

The log is halted while the forced validators fetch and apply it, because a quorum needs them. That time grows with the length of the log.
