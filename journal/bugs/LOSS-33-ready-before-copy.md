# LOSS-33: a short pause of one verifier made a rebuilt node ready without blocks

Found by a model tester of LOSS-4's copy of blocks.

**How it showed.** A verifier was paused for 4 s while another was rebuilt. That one was ready at once, and the next rebuilds lost every block.

**Cause.** One failed first request ended the wait, and nothing made the node unready again.

**Fix.** While one verifier offers blocks that another has failed to confirm, the node stays unready for 30 s. It is also unready whenever a later attempt is copying.

The same tester showed that a lying verifier could shorten every page to one block, at 8 MiB of traffic and one file each. A page that is confirmed only in part now ends the attempt.

**Test.** `a_rebuilt_node_is_unready_while_briefly_silent_verifiers_could_confirm_blocks`. The tester's script passes. That for short pages, with the new field in its requests, passes with 8 pages instead of 460.

**Cost.** With one of three verifiers down, a rebuilt one is ready about 35 s later. After a longer outage of that peer it is ready without the blocks, for about 5 s after the peer's return. One lying verifier of three can keep another from copying.
