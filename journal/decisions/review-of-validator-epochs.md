# A review of validator epochs and membership

A model that had not written the change read it, and then ran it as an operator would: real processes, three rollups, 200 to 300 tx/s,
on a loaded machine. Each run was made once.

## What was tried

| Network | Faults | Result |
|---|---|---|
| Separate storage, four replacements in turn | As the first validator logged each handover: SIGKILL of all validators; of the old and the new one; of two members; a wipe of the new one's data | No halt. The audit passed, and every payment resolved |
| The same | A verifier that was down for three handovers | Ready in 2.4 s |
| Separate storage, all four replaced in one change | The old ones killed; a validator, a verifier, a storage node, a sequencer and a relayer left with only `node.key` and the genesis's `network.json` | All found the new validators. `registry` and `audit` work with that file |
| The same | Two of four validators wiped in epoch 1, and then `force-rejoin` | The log resumed |
| Terms from a 140 ms round trip, a retention of 20 s, three replacements | At the handovers: SIGKILL of all; a file size limit on one; a wipe of the new one. Then a validator's keys and data from three epochs earlier, and a restart of everything with truncated files of handovers | Every node was ready again within 4 s |
| Started by release 0.4.0, without governors | A rolling upgrade, the activation, the replacement of a dead validator, its return, a fifth validator, a wipe at that handover, a restart of everything | No halt. The retired node says why it is unready |
| Validators that store the batches | A retired key added again, with two validators paused across the handover | Ready 1.3 s after they resumed |
| The command line | Twenty odd drafts, and changes that lack a governor's or validators' signatures | Each invalid one was refused with its cause |

Reading found no way to a double vote, or to a change of members by governors alone. The changed tests are as strict as before.

## Findings

1. **With separate storage nodes, no validator ever became ready.** Its idle storage service waited for a registry while it held the
   token of its start scan. No test asked such a validator for `/ready`.
2. **A handover could use the signal of a node that had been dead for 30 s.** Two of four new validators signalled and were killed, and the
   other two started 10 s later. The handover took place, and the log stopped until the dead ones returned. Proposers accepted any signal
   within `proof_window`, although members repeat theirs every 250 ms.
3. **Making a pending replacement immediate gave a wrong reason.** `replace-validator --immediate` said that the old key "is not a validator",
   because drafts start from the pending members. That is the command for a leak, so it must name `cancel-members`.

All three are fixed, each with a test. The idle service finishes its scan; a proposer counts only signals that arrived within 1.5 s; and the
command names `cancel-members`. Validators now also refuse a faulty proposer's signal that is older than about 2 s, counted in blocks. Heights stand still during a halt,
so a signal from just before one stays valid just after it: do not stop more than f new validators while their change is pending.

## Not tried

Power losses and lying nodes, which only the simulator has; the TypeScript light client; more than five validators; and delays between nodes.
Double votes were sought by reading, and through the audit, not by recording the votes.
