# A network adopts new rules at a height, and every header states them

## Problem

Release 0.4.0 could change no rule and no limit. `PROTOCOL_VERSION` prefixes every hash, and the network id hashes the
parameters, so any fix to what a block executes meant a new network. A model's design review found this. Several known
faults (a token transfer from the zero address, `SELFDESTRUCT` of a new contract) could not be fixed without it, because
an audit replays the whole history.

## Where execution reads the version

Execution gets the anchor's header, and the registry of **any** later finalized block.

| Option | Result |
|---|---|
| The registry's current version | Nodes diverge: one that replays holds a later registry than one that ran live |
| An append-only table in the registry, read at the anchor's height | Deterministic only if the registry is at least as new as the anchor. A rollup node inserts a header before it applies that block's registry, so it would need a further staleness check, as chain and asset counts have |
| **The anchor's header** | Cannot be stale. A light client also learns the version from a proof that it already has |

The header won. It costs 7 bytes, and 64 more once a limit has been raised. The table still exists, because settlement
derives headers from it and `eth_call` has no header at hand.

Limits went the same way. Settlement, validators' pools, followers, sequencers, storage nodes, rollup nodes and the
auditor all read them, and all have a header, so each calls `Parameters::get_effective(header)`.

## Encoding

Released bytes must keep their hashes. A trailing field that is read "if bytes remain" does not work, because headers
are nested in lists and proofs. So the top bit of the first integer flags the field, which is absent while it has its
default. A flagged default is refused, so each value has one encoding.

The first design had only the version and the limits in the header. A program that lacked version 3 could then not have
decoded a version 3 header with a new field, and would have reported "malformed" instead of the version. Stopping at an
undecodable header is no answer either, since any peer could send one. The header therefore ends in a length-prefixed
byte string for later fields: an old program hashes it, checks the certificate, and only then stops. This does not extend
to registries and chain records. If a later version changes those, a running node still stops at the header, but a
starting node or a client may report a decoding error.

## Signals

| Option | Result |
|---|---|
| A special hash inside an attestation | No format change, but the attestation pool drops what no commitment needs, and it hides a rule in another |
| A new gossip message and pool | Unnecessary: validators propose in turn |
| **An optional signature in the proposer's own block** | No pool and no wire method |

A signal signs the change's sequence number, so it cannot be replayed for a later activation after a downgrade. Validity
never depends on which versions the checking program knows, or old and new validators would disagree: an unknown version
can be scheduled and signalled, and only beginning its first block fails.

An activation that lacks signals at its height waits instead of lapsing, so nobody has to guess a height or sign again.
A later activation replaces it, so it cannot block one.

## Limits only rise

Lowering `verifier_change_delay` would let governors remove the notice that they are bound by, since validators signal
automatically. Lowering a window or a cap would void slots and deliveries in flight. Both are refused. The cost is that
a limit raised by mistake stays raised, so windows are capped at 65,536 blocks.

Raising a window at once is not safe either. A delivery could cite a header that the auditor and the validators had
just pruned, and settlement keeps summaries only down to the lowest anchor. So `proof_window` grows by one for each
height, and `max_anchor_lag` by one for each **finalized** height. Growing both by height fails in a finality stall,
where the lowest anchor would move back; growing both by finalized height fails after it, when finality advances in
steps. `the_lower_end_of_a_raised_window_never_moves_back` runs two overlapping raises through stalls.

## Tests

- Settlement: both approval paths, quorum, notice, replay of a signal, a reorg across the activation.
- Simulated validators: activation with one down and two reorgs; a validator that lacks the version; a feed that gets an
  uncertified, and then a certified, header of an unknown version.
- Real processes: the archive of 0.4.0 activates version 2 and six raised limits under load, restarts with a wiped
  validator and operator, and is audited from its genesis. Its history has a transaction that succeeds under version 1
  and reverts under 2, so replaying it under the wrong rules fails the audit.
- One file of vectors holds both light clients to the same extension bytes.
