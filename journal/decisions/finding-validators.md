# Finding moved and unreachable validators

## Moved validators

A starting node knew only the addresses of the genesis, and learned new ones from a checkpoint that f+1 validators had to
answer. On a devnet, two validators were moved as documented. `interlane change` failed as soon as the third was stopped, and no
restarted node became ready.

| Option | Verdict |
|---|---|
| Learn from any one valid checkpoint | Built: a finality proof needs no second witness. Not enough, as a validator gives none while the log is halted |
| Gossip of unsigned addresses | The handshake prevents impersonation, but a liar could replace good addresses, so each peer would need a list of candidates |
| **Every node stores and serves a proof of the newest registry** | Built. It is verified from the genesis, and only a higher change count is accepted |
| Store it in the data directory | A moved node takes only its key directory along, so it is stored there |
| **`registry --update` writes the addresses to `network.json`** | Built, for a new process after every node has moved. They carry the change count, or an older stored proof would replace them |

Nodes other than validators are asked only while at most f validators are connected, 64 at a time, through an endpoint that is
then dropped. Otherwise a long outage would leave every node connected to every other.

A validator process has three clients on one endpoint, and each had its own change count. One that replayed old blocks could
overwrite newer addresses. The count now belongs to the endpoint.

## An unreachable zone

After a power loss, validators refuse checkpoints until the log runs. A follower asked all of them, and repeated the round only
after the unreachable one had timed out, 3 s later. Sequential requests waited as long whenever they drew that one first.

Each validator is now retried on its own, and a sequential request moves on after 100 ms without a connection. Hedging
connected validators too was rejected: it would multiply large answers on the links that are already slow.

Seconds until the last node is ready, on a loaded machine, after all nodes of a devnet were killed and started. The zone is a
validator, a sequencer and a verifier under SIGSTOP.

| | All zones | One unreachable, two runs |
|---|---|---|
| 0.4.0 | 0.7 | 6.2, 3.3 |
| Now | 0.5 | 0.6, 0.5 |
