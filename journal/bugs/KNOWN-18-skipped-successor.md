# KNOWN-18: a faulty validator gets its successor skipped

**Found by** the project's own notes on [slow nodes](../decisions/slow-nodes.md). Reproduced in simulation, and only a matter of speed.

With 20 ms links, one validator withheld its blocks and votes from one peer, and answered no backfill request. When that peer was its successor, the faulty one led 60 of 300 blocks, the successor 41, and the
two others 100 and 99. The blocks took 25 s instead of 15. With links under 1 ms it had no effect.

A vote to skip is what a timeout would cause, so nothing unsafe follows. At most f leaders are skipped, so f+1 of the remaining 2f+1 are correct, and every operation still reaches one.
`a_leader_that_delays_its_successor_leaves_a_majority_of_correct_leaders` bounds the faulty leader's share and the delay.
