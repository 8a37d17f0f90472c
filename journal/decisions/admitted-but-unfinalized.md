# Admitted transactions that a run left unfinalized

## Problem

The runner's check `admitted-not-finalized` counted 5,016 in one overload run, and 21 in one run of HALT-3's case with an equivocating leader. Neither run's record was kept. An admitted transaction must execute, so each could have been a loss.

## Method

The check counts every operation that got a hash and has no receipt when the run ends. A temporary change of the runner divided these by the sender's other nonces:

- **Replaced:** the client gave up, and its own empty transaction used the nonce.
- **Behind a gap:** no node is known to have admitted one of the sender's lower nonces.
- **Executable:** all lower nonces were admitted. On an idle network, this would be a loss.

## Results

| Run | At its end | Replaced | Behind a gap | Executable |
|---|---|---|---|---|
| [The surge](refusals-with-idle-cores.md) on `afae30b1` | Still refusing | 0 | 157,251 | 0 |
| That surge, three runs without the loops | Drained | 0 | 0 | 0 |
| `refused-overload.toml`, ended 2 s after the load | Executing its backlog | 0 | 142,902 | 20,722 |
| The same with [early throttling](contended-scheduling.md) | Executing its backlog | 0 | 90,733 | 445,100 |
| `refused-overload.toml` with its full drain, after 9.2 million refusals | Drained | 0 | 0 | 0 |
| HALT-3's case, on cores of its own | Drained | 0 | 0 | 0 |

## Conclusion

No loss was found. The count is positive while a backlog drains, or while a refused nonce waits for its client's retry. In the failed run of HALT-3, a load average of 240 left 15% of the operations unserved,
and its client retries only after 600 s, so gaps are the likely cause there. That is an inference: neither original count can be classified now.
