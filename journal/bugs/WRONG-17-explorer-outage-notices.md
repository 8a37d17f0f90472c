# WRONG-17: the explorer missed some outages

A model tester of 8b6a3d3 found these in a browser. There is no case. Each test is in `sdk/typescript/test/explorer.test.ts`, and fails without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With all sequencers dead and a payment stuck, there was no notice | A stall needed executed blocks, and no node reported its pool | `interlane_getNodeStatus` has `hasPooledTransactions`. One such node and no new block is a stall | "a payment that no sequencer orders causes a notice" |
| A stuck refund had no age | Only undelivered messages were looked up | The oldest unpaid return is looked up first, since it is older than any of them | "a stuck refund has an age" |
| A 27 s wait was shown as 6.3 s | A stall was dated from the first sample, and sampling starts with a page | Nodes report the time of their oldest pending block. Stalls that nothing dates say "at least" | "a wait for finality that began before any page was open is shown in full" |
| With a destination paused, an address with `limit=50` searched for the whole outage | Each message waited twice for the hung chain, and the page started again after 30 s | A search asks no chain again that has failed, and the page allows 90 s | "an address search waits once for a hung destination, not once for each message" |

The age of the oldest pooled transaction would date the first stall too. It needs a scan of the pool under its lock, in a method that every
client calls before it sends.

With the destination's operator and all verifiers paused on a loaded devnet, the first fix still took 22 s for 50 messages and 47 s for 200. Three of the source's four
endpoints hang then too, and each group of messages waited 5 s for a second report of its steps (KNOWN-16). The client now waits only 1 s for endpoints that have timed
out before, which gave 16 s and 23 s, in one run each. Its test is `endpoints_that_have_timed_out_are_asked_but_not_awaited`, which was not run without that change.

**Cost.** Two more fields in a node's status. One lying node can cause the notice about sequencers, because a transaction can be in one pool alone.

## An unexplained failure

The older test "a frozen explorer shows the age of its data" failed once after these changes, at a load average near 200: some notice stayed for 30 s after the explorer was resumed.
The test did not print which, and now does. It passed in the 8 other runs. Two guesses were not confirmed. A finalized transaction that stays in a pool would cause the new notice, but no
node reported one for over 2 s in 353 payments with paused verifiers, paused sequencers and resends. And 54 explorers that were frozen at random moments all recovered within 5.5 s.

It was then run 18 more times on two cores beside 6 to 16 busy loops, twice with the whole file, and always passed. Reading it found one race, WRONG-40, but that fails an earlier step.
A notice is also right while samples take over 6 s, or a node misses its 2 s to answer, so an overloaded machine can explain the failure. That was not confirmed.
