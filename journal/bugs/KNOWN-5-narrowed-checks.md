# KNOWN-5: fault tests that were narrowed, or stayed clear of a known fault

**Found** in the journal's own admissions (`independent-check.md`, `simulation.md`), which a model tester of 8b6a3d3 collected.

| Item | Now |
|---|---|
| `durability` exempted empty blocks that appeared during the final read | The exemption is gone. The readers stop recording subscriptions, and then fetch every announced block from every endpoint |
| With retention it accepted any error 4444 | A block may be missing only past `retention_ms`, or on a node that had a fault after that block, and so may have loaded a snapshot. The mutation "every block is called pruned" covers it |
| Damage scenarios slept 7 s before they believed `/ready` | See KNOWN-1 |
| Clock steps stayed under 20 s | Two new scenarios hold every validator's clock 5 s ahead, and 5 s behind, for 25 s |
| The freeze test no longer sent from the frozen rollup | It does again, and expects "is frozen" |
| 11 overload tests went with their code | Their two properties that no test had kept are `f27_overloaded_chain_stays_at_its_capacity_with_a_bounded_backlog`, which fails if the window ignores pending work, and `f27_only_the_excess_is_refused_and_refusals_end_with_the_overload` |

**The lasting step.** Its first run failed `deadline` three times: messages expired up to 3.8 s before their deadline by the true time.
All three came after the step had lasted 20 s, where P4 lets block time lead, since validators cannot tell such a step from a
correction of slow clocks. The check now allows a lead of that step's size, from 19.5 s after it until block time can have returned.
At all other times, and in every other scenario, it allows 500 ms as before.

**A wrong guess.** The model of an overloaded chain first judged its backlog after 20 s. At 200 million gas a second it still had
4.4 s of work then, because an idle chain's first window is sized for a fast one. That delays, and loses nothing. The test judges
the steady state, after 40 s.

**Planted bugs.** On 30 seeds each, the simulation found all nine on `0fa3e68`. The patch `unknown-asset-stops-chain` first had to be corrected: it applied, but no longer compiled.
