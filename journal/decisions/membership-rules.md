# Rules for replacing validators, storage nodes and governors

## Problem

The genesis fixed every validator, storage node and governor. With four validators, one leaked key used up the fault tolerance for good, and a
consortium could not admit or lose a member. This entry covers the rules, the light clients and storage. The consensus engine has its own.

## Where an epoch ends

| Option | Result |
|---|---|
| The first entry before a section boundary whose header has finalized the change (an earlier model's proposal) | The consensus library asks for a boundary by height, before the entry is proposed. A review of its source found that this cannot be expressed |
| Epochs of fixed length | A trial measured a gap of 50 ms at each boundary in one region, and 83 to 133 ms across three. With 1,024 entries that is every 51 s, for ever, and light clients would verify 1,700 handovers a day or need skip proofs |
| Announce a boundary 128 entries ahead, and propose no further than that beyond the last committed entry | My first design. It halts the log for good if no finalization forms within that window. Rejected before it was built |
| **The entry that holds the readiness signals is the last** | Chosen. The engine proposes it again until it has its own certificate. A network without changes has one epoch, and the bytes of its headers and certificates are unchanged |

The epoch must survive reorgs, which rewind the registry. I expected to need a field outside the rewound state, and so a new snapshot format. It needs neither:
the previous entry's header or registry always gives the epoch, and each block starts by copying it into its registry. That is sound only if the rewound
registry still has the pending change, so a handover waits until the change is finalized.

## Readiness

A handover to absent nodes halts the log, and nothing could undo it.

| Option | Result |
|---|---|
| A signal of each added key | Not enough: removing a live validator while another is dead adds no key, and leaves no quorum |
| A signal of every member | Gives each retained validator a veto, including the faulty one |
| Signals that accumulate in the registry, like those for rules | With a notice of seven days, the first signer may be long dead when the last one signs. Each signal also copies and rehashes the registry |
| **Every added key and a quorum, all recent and in one block** | Chosen. It needs no state, and serves storage groups too |

Whether a change is immediate is a field of the signed operation. Deriving it from the number of signatures would let whoever submits it drop one, and turn
the answer to a leak into a week's wait. Governors change at once: their threshold already has every power that the new ones get, and a leak cannot wait.

## Light clients

| Option | Result |
|---|---|
| Each proof carries the chain of handovers | No state in clients, but about 3.4 kB more in every proof and feed update for each handover of 40 validators (estimated), for ever |
| **The certificate names its epoch, and a client fetches what it lacks from the same peer** | Chosen. It costs one request, once. Feeds learn a handover from the block itself, unless a reorg has dropped that block |
| Refuse certificates of an ended epoch after a grace period | Would disarm a leaked retired quorum towards current clients. But snapshots, stored outbox proofs and replays from old heights all carry old certificates. Not built |

Instead, an ended epoch can prove no height or timestamp beyond its handover. Without that bound, its keys would win every comparison for the newest checkpoint.
Discovery had the same hole: it keeps the addresses of the highest change count for ever, so it takes a retired epoch's proof only while it lacks the
address of a current validator.

## Storage

By default the validators are the storage group, so replacing all of them without moving the batches would lose every batch.

| Option | Result |
|---|---|
| Immutable groups, a move between them, readers that ask both, and a signed release of the old one (the earlier proposal) | Three phases, and the old nodes must run until the release, which a leak does not allow |
| **Change a group in place, by few enough nodes** | Chosen. If the old quorum, less the removed nodes, exceeds the new f, every batch in flight keeps a correct holder among the new members. Readers ask only the current members, and a removed node may stop at once. The cost is one change for each replaced node of four, 42 s apart |

The overlap is defined by a manifest's expiry height, not by the height of the block. Sequencers cache whether a certificate is valid, and one that turned invalid before
its expiry would void a whole slot. For the same reason batchers use the new members only once the handover is finalized.

Repair's progress was one height for all of a node's groups. A node that ran before its approval, or in another group, would have claimed batches that it had never
compared. The node now stores which groups its progress covers, and starts again when it gains one.

## The holder of each key

The registry knew only hosts, so a change could give a member with two hosts two of four validators, which the genesis would have refused. It now names
the member of each key, and the checks of a change cover members as well as hosts, also for pending groups. Requiring a name would have broken every documented
command that adds a node, so an unnamed key counts for the member of its host, as in a topology, and the draft asks for the name. This guards against
mistakes, not against governors who lie.

## The expiry of a change

A signed change stayed valid until any other was submitted, so anyone with the file could apply one that the members had abandoned months earlier. A field in `RegistryChange` would have changed the encoding of old blocks.
The expiry is therefore an operation, `ExpireAt`, which the signatures cover like any other. It is a time, not a height, because a signer who is offline can judge a time. The rules do not require it; the command always adds it, for 14 days.
It must not cost a freeze its exemption from the registry's checks, and needs no governors.
