# Search: the warnings, exceptions and safety options in the docs

A model developer reread the README, the SDK's README and the pages of `docs/`; of the three pages on benchmarks, only the lines that a search for caveats found. The question for each was whether it admits a
loss, a wrong answer or a leak under default settings that the README's known issues lack. Verdicts are by reading, unless they name a bug.

## Bugs

| Text | Result |
|---|---|
| SDK: concurrent transactions get one nonce, and "all but the first then fail" | False for a slow signer, as a tester showed. Fixed: PAY-46 |
| RPC: keep one sender's concurrent sends on one node; replicas: keep each wallet on one | Equal payments that reach several nodes can share a receipt without any stall, which PAY-25's row does not cover. A tester showed it with ethers. Now the known issue PAY-47 |
| RPC: a repeat is refused only for a second | A tester showed that cast's equal payments vanish after it: PAY-49 |
| CLI: a repeated command resumes its record at any age | Safe only if each command that shows the outcome ends the record. `relay --message` did not, as a tester showed. Fixed: PAY-48 |

## Known issues at the time of the search

Early expiry after wrong clocks (WRONG-10); restored disk images and the forced rejoin (LOSS-10, KNOWN-15); a filter's repeated logs; blocks that a rebuilt node cannot copy, and the 30 s for a silent
verifier (LOSS-4, LOSS-34); the salt's limits (PAY-43); memory above its limit (KNOWN-8); no audit or pruning (KNOWN-9); the old escrow (KNOWN-13); a script's old `block.timestamp` (STUCK-56).

## Not bugs

| Text | Why |
|---|---|
| S1 to S5, L1 to L4, a corrupt or frozen rollup, one key on two machines | The stated assumptions |
| `--no-verify`, `test_network`, `fault_key`, `force-rejoin`, `trusted_proxies`, `retention_ms` | Off by default |
| `cors_origins` allows all; JSON-RPC has no TLS or authentication | A node serves public data and holds no user's key. Devnets, replicas and metrics listen on loopback |
| Fewer than three endpoints cannot outvote a liar | A generated `network.json` lists four for each chain |
| A revert reason or a time rests on the only endpoint that has the block | It needs missing history on all others, and decides no outcome |
| If all nodes lie, a balance can be a minute old; endpoints differ by up to 3 s | No proof can show that nothing newer exists. Both are bounded |
| A transaction without a receipt is lost with its node's disk | It was never confirmed, and its bytes can be sent again |
| A process that reaches other nodes gets a hash that is replaced | As on any chain. viem reports it, and the receipt has the other hash |
| Another node does not know a filter; drops are forgotten at a restart; old messages are not found by id | The answer is an error or "unknown", not a wrong result |
| `--force` and a cancellation replace stuck transactions | The user asks for that, and the replaced ones are reported as never executing |
| A wallet's payment of unknown nonce, or one in pruned blocks, stays unresolved | It is reported as unknown |
| A refund omits the fee; a skipped forced transaction loses its fee; a sequencer can take a relayer's reward | Prices of work that was done. No amount is lost |
| The source cannot check a recipient; a failed callback leaves the value with its contract; a second hop returns to its sender | The value is where the sender directed it. The source has no view of other chains |
| An emulated send returns the id 0; an estimate cannot foresee other transactions | A simulation precedes the ordering that decides both |
| The explorer lists only the chains of its `network.json` | Its supply then fails with an error, through the client's check of the registry |
| A lying sequencer's share, a flood, and unregistered peers' turns | They cost time |
| Rebuild no node during an upgrade from 8b6a3d3 | The old peers cannot serve what a rebuild needs, and a released program cannot be changed. STUCK-37 says what can be lost |
