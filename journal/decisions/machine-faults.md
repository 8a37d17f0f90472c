# Power loss, partitions and lost machines under load

## Problem

On one machine a killed process keeps its page cache, and its peers get a reset at once. Neither holds when a machine
loses power or disappears. The simulation models both, but only as we imagine them.

## Method

8-core virtual machines, whose disks discard unsynced writes on a power loss. `interlane-bench load` sent the Lanvale mix
at 10,000 tx/s (a third of the reference rate) from 1.2 million wallets on 40 rollups. It then compared everything that
clients had been told was final with every endpoint, and audited the log. After a fault the only action was to run
`interlane host` again; a new machine got its keys, the topology and the genesis files, and no vote mark.

- Run 1: the four hosts of `deploy/topology.toml`, so each fault hits a validator and two or three other nodes.
- Runs 2 and 3: the validators, which are also the storage group, alone on four machines, and the other roles on three.
  The others then keep speculative state that the validators have forgotten.

Without faults, the cross-rollup p99 of a 2 s interval was about 560 to 650 ms. Each row is one observation.

| Run | Fault | Worst 2 s p99 | Notes |
|---|---|---|---|
| 1 | The sequencer leader's host cut off for 10 s | 1.3 s | New epoch within about 0.6 s |
| 1 | Power loss of one host | 2.4 s | It served RPC; clients retry after 2 s |
| 1 | One host receives nothing from the others for 10 s | 1.3 s | |
| 1 | The leader's host can send nothing to the others for 10 s | 2.6 s | It served RPC too |
| 1 | Power loss of all four hosts, restarted after 3 s | 14.8 s | Finalizing again within 4 s of the restart |
| 2 | Power loss of all validators, restarted after 1 s | 5.7 s | See below |
| 2 | Power loss of one validator | 0.9 s | |
| 2 | Power loss of all validators for 15 s | 31.1 s | |
| 2 | Validators split two and two for 8 s | 14.8 s | Nothing was finalized during the split |
| 3 | Power loss of all validators, restarted after 1 s | 2.6 s | After the fix below |
| 3 | A validator's machine destroyed, and replaced by an empty one | 0.9 s | Ready 13 s after its start, with two minutes of history to fetch |
| 3 | The machine of a sequencer, an operator, a verifier and a relayer destroyed while that validator was gone, and replaced | 3.7 s | Ready 18 s after its start |
| 3 | Power loss of another machine of each kind, so that both replacements are needed | 2.4 s | |

In all three runs (6.9 million operations) there was no invariant violation, and every valid operation completed. The
tails of 15 and 31 s coincide with the clients' backoff: a refused transaction is sent again after 2, 6, 14 and 30 s.

## What the runs found

**Failed uploads slept in turn.** After the validators came back in run 2, little was finalized for 4 more seconds. We
first suspected half-open connections. The log showed "connection refused" from a node that had been up for 3 s: the
errors were old. Uploads finish in order, and each one that had failed during the outage waited for its predecessor and
only then slept its 100 ms. The delay now runs from the start of the attempt. The same fault then cost 2.6 s instead of
5.7 s (one run each, and the builds differ in other commits too).

**A silent machine kept costing timeouts.** While two machines were gone in run 3, about one interval in five had a
cross-rollup p99 of 1.3 to 1.7 s, with no backlog of local operations. A batcher that meets a channel for the first time
asked one random node for its consumed count, and waited 500 ms if that node was the missing one. It now asks two.
This change alone, with a whole network at 4,500 tx/s on each of four VMs, 10 to 50 s into the pause of one zone
(cross-rollup p99 / maximum in ms; the order of the two builds alternates):

| Nodes asked | VM 1 | VM 2 | VM 3 | VM 4 |
|---|---|---|---|---|
| One | 1,069 / 3,104 | 1,179 / 1,972 | 1,399 / 2,488 | 1,278 / 2,514 |
| Two | 607 / 1,255 | 916 / 1,625 | 651 / 1,338 | 628 / 1,080 |

**A healed partition cost one more epoch.** Both times that the old leader's host came back in run 1, the new,
healthy leader lost its epoch too. The p99 of those intervals stayed below 1.1 s. [hardening.md](hardening.md) has the
probable cause and its fix.

While it replays the log, a replaced validator votes only to skip views; it proposes and approves no block.
