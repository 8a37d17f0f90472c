# Planning a placement

## Problem

Forty members had to write about 120 nodes into a topology themselves. `interlane genesis` spread each rollup's replicas greedily over the nodes that existed, and only warned afterwards about a zone. It did not check the loss of a member.
The three-region layout of `figures-many-machines.md` halts without its first region, and none of that page's layouts was a file.

## Selecting a group

A group survives if no member and no region has more of its nodes than may fail. A host joins one member and one region, so choosing a group is a bipartite matching with capacities.

| Option | Verdict |
|---|---|
| Greedy, as in the genesis | It can fail where a placement exists: a member with hosts in two regions takes the only region of another. So it cannot say "impossible" |
| A solver for the whole network | Exact for cores too, but a large dependency, and its "infeasible" names no cause |
| **Greedy by preference, then augmenting paths, one group at a time** | Chosen. It is exact for members and regions, and a failed search ends at the members and regions that are at their limit |

One consequence makes the refusal simple. A group of 3f+1 with at most f for each member and region contains four hosts that differ in both (König's edge colouring). So a network can be planned exactly if four such hosts exist, given enough cores.
Tests compare the selection with an enumeration on 2,000 random cases, and that statement with 300 random inventories. The packing of cores is greedy, and the manual says so.

Every member gets a validator, unless a region would then have more than f. The plan then takes the largest set that fits, and names the members without one. A warning alone would have left the promise broken.

## Latency

A model's analysis of three regions found the lowest limit with the leading sequencer in the central region, and a limit of 845 ms instead of 792 with the sequencer beside the proposer. So the first leader is central, and
storage nodes and verifiers fill the nearest regions up to their limits. My first version also put every batcher there. I changed that to one batcher in each region that has a node of the rollup, because a batch otherwise crosses regions once more before its upload.
**No run compares planned placements**; these rules come from counting hops.

The cores of each role are those that `docs/operating/sizing.md` and `figures-many-machines.md` measured on `61b796a` and `10919ed`.

## Input and output

The output is an ordinary topology that names every duty, so the genesis does not depend on the planner's version. It has passed the checks of a genesis with placeholder keys. It is written from the template's TOML, not from the parsed
topology, which would have frozen every default setting into the file.

The tables are CSV, because members keep such lists in spreadsheets. Of 177 generated variants of the three example files, 100 gave the expected result, none was misread, and 77 were refused with the cause, such as a name changed in only one table, a cell that is no number, a row of units, or `60.000`.
My first reader skipped every row that starts with `#`, which would have silently dropped a member named "#1 Bank". A complete row of that form is now refused.

Planning 40 members and 40 rollups takes 55 ms (one run, on a shared machine).
