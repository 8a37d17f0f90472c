# From a topology file to running nodes

## Problem

Members who do not trust each other must get from their own keys to one genesis, and later change the network without
editing every host. The devnet and the benchmark must not use a second path that hides faults in the first.

## Decisions

**Duties come from the registry, not from a node's configuration.** A list of chains in each node file was the obvious
form. It would be a second copy of the registry that can disagree with it, and adding a rollup would restart its nodes.
A node file now has only a role, a key, paths and ports.

**Hosts name their nodes and ports.** My first sketch gave counts (`verifiers = 12`) and derived names and ports. Then
adding or removing one node renumbers others, whose addresses are in the genesis. With `nodes = { verifier-3 = 8530 }`,
moving a node is moving one entry.

**Placement is greedy:** the busiest rollup first, on the least loaded nodes in different members and zones. Hashing the
chain id needs no load figures, but traffic is skewed: one rollup has half of the reference load. With 1,000 rollups of
load rank^-0.6 on 24 hosts, every node was within 5% of its role's mean. That first version balanced each role by
itself; operators and verifiers compete for a host's cores, so they are now balanced by host. No placement can split one
rollup.

**Members and zones are separate.** Two validators in one member's hands break safety, so that is refused. Two in one
region only risk a halt, and with three regions no placement avoids it, so that is a warning. One label for both would
either refuse every three-region network or accept unsafe ones.

**Nodes have no shutdown procedure.** SIGTERM exits at once, and a panic aborts the process. Every restart, including
those in tests and upgrades, thus exercises crash recovery. The cost is a replay from the last checkpoint, at most 2 s of
blocks by default.

**A lock sits beside the key,** not in the data directory, which a lost-disk drill deletes. It stops a second process from
using a validator's key, and it tells a devnet the id of a node that someone restarted by hand, so that it can stop it.

**`change submit` reads the block that applied the change.** Waiting for the registry's counter to pass the change's
sequence number would report success when a competing change with that number had won.

## Results

The first payment through all roles worked at the first attempt: 571 ms from rollup to rollup, 633 ms for a deposit and
576 ms for a withdrawal (one sample each, on a machine with a load average of 118). On two shared cores a devnet was ready
after about 2 s with 3 rollups, and after about 8 s with 1,000, which took 3.3 GB of resident memory against 0.7 GB.

`bin/interlane/tests/operations` deploys the example topology with DNS names, and keeps one verified payment in flight
on each of 12 channels while it adds a rollup and an asset, replaces a verifier's and a sequencer's key, moves an
operator and a verifier with only their keys, and stops each host in turn. No payment failed and the audit passed.

### Under the reference load

One run at 30,000 tx/s on six 8-core VMs (run 3 of [retention.md](retention.md)). All 16.5 million operations resolved. The
figure is the worst 2-second cross-rollup p99 of either client; without an event it is 640 to 800 ms.

| Event | Ready after | Worst p99, ms |
|---|---|---|
| Add a rollup and an asset | | 731 |
| Replace a sequencer's key | | 1,232 |
| Restart a relayer | 0.5 s | 810 |
| Restart each sequencer, the leader included | 0.5 s | 904, 664, 886 |
| Restart two validators in turn | 1.8 s, 2.3 s | 948, 932 |
| Restart two operators in turn | 13 s, 8 s | 861, 1,074 |
| Restart a verifier of all 40 rollups | 33 s | 1,030 |

Adding is invisible. Replacing a sequencer is not: the old one had uploads refused before its rollups' nodes moved on.
Replacing a verifier and moving a node were tested only under the light load above.

### Every change under the reference load

One script upgraded every node from 0.1.0 in turn, added a rollup and an asset, replaced two keys, and moved all nodes of the
rollup that has half of the traffic. [figures-many-machines.md](figures-many-machines.md#changes-under-load) has the last run. Other work also
changed the code between runs.

| Run | p99 of the run | What it found |
|---|---|---|
| 1 | infinite | A new verifier began to load its rollups only when its key took effect. One of the other two was overloaded, so the busiest rollup stopped for 25 s. It never drained: retries of executed transactions used up its sender recovery |
| 2 | 1,134 ms | Adding a rollup restarted the base feed, which rolled back 989 blocks of other rollups and refused 661 transactions: p99 2,501 ms. A replaced sequencer's transactions waited for a timeout |
| 3 | 1,378 ms | Those two now cost 709 and 808 ms. But clients stay where they have failed over to, so one verifier with two I/O threads served all of them |
| 4 | 841 ms | With four I/O threads. The new verifier never became ready |
| 5 | 838 ms | Nothing new in the upgraded nodes |

A scheduled verifier now runs its rollups during the delay. That also makes it safe to replace all three at once. From run 2 on,
the delay was 45 s instead of the runner's 5 s; the default is 7 days.

The failure in run 4 came from my fix for run 2, which hands the feed over at the node's own finalized height. A checkpoint at a
given height has only the records that changed there, so a node that gained an idle rollup never got its record. The long
simulation failed on 44 of 12,000 seeds for the same reason. `214f61e` restarts the feed in that case, and all 12,000 pass.

In run 5, an idle spare sequencer, still on 0.1.0, refused one block from all four validators as not linked to its parent, for
156 s, until its scheduled restart. No other node did, in that run or in twelve others whose logs were searched.
[final-review.md](final-review.md#the-base-feed) has the analysis of both failures, and the later fixes.

### What "the other rollups do not notice" means

Run 5 needed two changed settings, and the other rollups' p99 still rose by up to 60%. This criterion was fixed before the next
full run:

- Nodes and the test network have their default settings.
- Windows select operations by send time. An event's window starts 1 s before it, lasts at least 10 s, and covers the time until its node is ready.
- Only an operator's restart and a move involve particular rollups. Every other event counts all rollups.
- The quiet p99 is that of the 40 s before the first event.
- In every window, no operation of an uninvolved rollup is refused or retried, their cross-rollup p99 is at most 15% above the
  quiet p99, and no second's p99 is above 1 s.

Clients resend after 2 s, so a window whose slowest operation took less had no retry, and no refusal that mattered.

Shortened rehearsals, with windows of 4 s and more, found the causes. Each column is one run; the figure is the uninvolved
rollups' p99 in ms.

| Event | `ca4328a` | With clients that return | `41babed` | `7f6f330`, one node per machine |
|---|---|---|---|---|
| None | 683 | 613 | 626 | 621 |
| Restart the busier relayer | 822 | 797 | 642 | 637 |
| Restart the leader, then its successor | 849, 887 | 877, 965 | 628, 735 | 636, 730 |
| Restart a validator | 801, 760 | 819, 742 | 857, 632 | 637 to 692 |
| Restart a verifier | 709 | 707 | 690 | 647 |
| Restart an operator | 659, 760 | 698, 639 | 1,054, 719 | 602, 634 |
| Replace a sequencer's key | 857 | 936 | 630 | 629 |
| Replace a verifier's key | 648 | 645 | 639 | 645 |
| Move the busiest rollup's operator, then its verifiers | 628, 645 | 617, 601 | 633, 643 | 620, 634 |
| Retries in the run, on any rollup | 7,243 | 7,159 | 2,260 | 0 |

- **Peers waited for timeouts** although the connection had closed. `41babed` reacts to the closure.
- **A node that lost a rollup dropped acknowledged transactions.** The batcher refused it as soon as the change was in the
  head block, 200 ms before the node itself stopped. It is now served until the change is final, and refuses what still waits.
- **Clients never returned to an operator.** They now do. I had blamed that for the late rows of run 5, but the first column,
  with two of three operators restarted and two I/O threads, does not show the effect. So this change has no measured gain.
- **The test networks' verifier change delay** is 60 s instead of 5 s, because a new verifier needs 23 to 35 s.
- **An operator's restart stalled the validator and sequencer beside it**, 2 s after the exit and with the CPU idle. I suspected
  the key-value store's recovery. But TCP retransmissions rose at the same moment, and a script that only allocates 3 GiB and exits
  has the same effect: the machine receives no packet for three times 40 ms, 2, 4 and 6 s later. That is the period of the guest
  kernel's free page reporting to the hypervisor. The last column therefore gives each node its own virtual machine.

The full script then ran once in each layout at `c2baeea`; [figures-many-machines.md](figures-many-machines.md#changes-under-load) has both. Both meet the
criterion, and no operation of any rollup was retried.

| Layout | Quiet p99 | Worst event | Worst second |
|---|---|---|---|
| One node per machine | 589 ms | 630 ms, 7% more | 961 ms |
| Six shared machines | 596 ms | 678 ms, 14% more | 809 ms |

The margins are thin. At the end of the 14% window, the hypervisor took 1.4 cores from each of two validators' machines. The 961 ms
came 13 s before the new verifiers took effect, and I did not find its cause. A quiet period also had a second of 838 ms. The
shared layout was spared the stall that cost 1,054 ms in a rehearsal, and nothing prevents it.
