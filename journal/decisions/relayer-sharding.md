# What a relayer receives

## Problem

Relayers divided the fetching of proofs among themselves, but each received every changed channel record, so that it could
take over. [many-rollups.md](many-rollups.md) showed their traffic rising with the whole network's activity. Two things had
to survive a fix: a takeover within 500 ms, and delivery as long as any one relayer runs.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Own shard only, with heartbeats between relayers | A relayer that withholds or forges proofs still sends heartbeats. Relayers also have no listener |
| An inclusion proof with each selected record | 352 bytes of path for about 100 bytes of record, and a node could omit a record unnoticed |
| Own and previous shard only | If two adjacent relayers die and the second one's shard is idle, nobody notices the first one's |
| Own and previous shard, hashes for the rest, and a slow sample of everything | Keeps both properties, and the check of every outbox root |

## Design

A subscription selects producers. The node sends a record if its chain or its peer is selected, and otherwise the hash of
the largest changed subtree without a selected leaf. The relayer ignores a hash that covers a selected leaf, so a matching
root still proves that nothing was omitted. Each update also carried the chain's proved record, which the relayer already had
from the base feed; that was removed in the same commit, and the two gains were not measured separately.

A relayer that takes over a whole producer also follows the shard before that one, because the failed relayer was its backup.
With more than two relayers, a second subscription receives all changes merged over 12 finality waits (3 s). A queue that
stands still for two such samples extends the followed shards to include it. Extensions end after 36 s without a reason to
renew them.

## Results

16 relayers, 40 rollups, only cross-rollup payments, uniform over the active rollups. The figure is received kB/s per relayer
over 6 s. Each cell is **one** run, old and new alternately, while other work used 20 to 27 of the 32 cores. Every audit
passed, and no relayer timed out or left its two shards.

| Active rollups | Relayer | 600 payments/s, before | after | 6,000 payments/s, before | after |
|---|---|---|---|---|---|
| 12 | The least busy, whose shards are idle | 413 | 185 | 546 | 203 |
| 12 | Mean | 460 | 257 | 738 | 474 |
| 40 | Mean | 946 | 549 | 1,665 | 1,158 |

Ten times the network's traffic adds 18 kB/s to an idle relayer, where it added 133. The means include each relayer's own
deliveries. We expected the records to dominate at the higher rate, and they did not: a record changes at most once per
commitment, and the overloaded machine (p99 1.0 to 1.7 s in both versions) probably made commitments rarer.

Takeover with eight shards, in simulated time:

| Fault | Result |
|---|---|
| Preferred relayer killed | Longest stall 350 ms; 345 ms with two relayers that follow everything |
| Its backup is dead too, and the backup's shard has traffic | Slowest payment 1.4 s |
| Four adjacent relayers are dead, and the shards between are idle | Slowest payment 10.7 s |

## Costs and what still grows

- The last row is the price. Before, every relayer stepped in after its rank times 200 ms.
- With two relayers, as in `lanvale.toml`, both still follow everything.
- A relayer still follows every changed chain on the base feed and receives some hashes for it, because any chain can be a
  consumer. That grows with busy rollups times the block rate. The sample grows with the channels that are active within 3 s,
  which approaches the message count if traffic is spread thinly over very many channels.
