# Offloading a starved node's batches is not adopted

The prototype is commit `14c33a34`, on the branch `prototype-offloading`, with its simulation tests and documents.

## Problem

On 24 machines at 240,000 tx/s, the six rollups with a p99 over 1 s were those of the three operators whose hypervisor withheld 2.6 to 4.3 of 8 cores. Their admission took 60 to 80 ms and
their execution lagged by 220 to 500 ms, while their verifiers had 2 to 3 idle cores. They stayed ready, so no client left them. [Refusing](starved-operators.md) had not helped, and cannot serve a client with one URL.

## Design

An operator needs about 89 µs for a transaction, of which 58 are admission, the pool and its log, and the rest execution. Either half exceeds a third, so both must go.

| Question | Choice | Rejected |
|---|---|---|
| What goes to the peer? | The unchecked bytes of batches, and copies of whatever the node pools meanwhile | Whole JSON-RPC messages, which would also serve wallets: a lying verifier could then give the operator's clients false receipts. Sending to the batcher, which would give unfunded bytes block space |
| What is trusted? | Acceptances only. The node keeps the bytes until it has executed them, and a late repeat also goes to another peer | The peer's refusals. It could execute refused bytes later, so they become error 4 |
| What shows a severe shortage? | Two ticks of a 10 ms timer that are over 32 ms late, scaled by the machine's usual lateness | A commitment ahead of the node, alone: that comes through the starved feed. A mean lateness of 6 ms, which started 5 to 11 episodes a minute on each healthy operator of a busy machine |
| A mild one? | A lag of 150 ms behind a commitment | |
| An overload looks alike | No start while a chain sheds, or while the rate is 1.5 times its mean. A peer that is late or overloaded refuses | Carrying the clients' shares to the peer |
| Execution meanwhile | A limit of concurrent jobs that halves on lateness, down to pauses of 0.25 to 4 s | Priorities, which a quota ignores. A limit of one job: its parallel iterators woke 12 threads, and the process then froze for 644 ms |
| Relayers | Their subscription ends | Waiting for their timeout |

## Results

Each row is one run, without LTO, of a build shortly before that commit.

| Setting | Without | With |
|---|---|---|
| `starved-operator.toml` on 32 idle vCPUs without IFMA: the starved p99 over the killed one's | 3.4 to 3.7, in earlier runs | **3.59**: 2,075 against 578 ms |
| A surge to 120,000 tx/s for 30 s on 30 machines: cross-rollup p90, p99, p99.9 (ms) | 704, 1,408, 5,639 | 841, 1,424, 2,459 |
| Its retries | 77,000 | 14,000 |

The control of the surge also had a faster checkpoint, so only the shorter tail may be a gain. That does not pay for the new trust in peers.

### Why the workload still fails

Offloading started within the first second, but the timer was then 100 to 1,600 ms late, and the clients left after their timeout of 1.5 s. From the fourth second on, each second's p99 was 576 to 580 ms.
Later the operator had no client and its jobs were paused, and its ticks were **still 105 to 150 ms late**. So no reduction of its work could have helped.

The likely cause is the fault itself. `limit_cpu` sends `SIGSTOP` and `SIGCONT`, which wake every thread, and charges that to the quota. On 12 vCPUs, with 124 threads, 39% of the operator's samples were in the kernel,
many of them in threads that had no work. A paused operator was punctual there. With 32 vCPUs it has more threads, and was not profiled. So that workload probably gives far less than a third, and a kernel's quota should replace the signals.

The shortage is no mere artifact, though. Confined to one core at 45,000 tx/s, the operator of `93bb6298` gave a p99 of 2,602 ms, nearly all from the first four seconds. The prototype has not run under that fault, which is the next test.

### Wrong guesses

- That one job at a time would leave the I/O threads their time. Stops lasted 50 to 200 ms, and not the 3 ms of the estimate.
- That a surge without a collapse on the cluster showed a gain. The control did not collapse either.
- The simulation passed at once. It charges nothing for a pause.

## Review

A model that did not write it read the change, and ran 313,000 replies past the black-box promise check with a throttled operator. Every check passed, but four of five episodes ended early, so that is weak evidence.

| Finding, by reading | Fix |
|---|---|
| A repeat of accepted bytes on the local path could get -32005, 5 or 6 | It gets error 4 |
| Two errors about a used nonce counted as final although a peer had the bytes | Only malformed bytes and finalized nonces do |
| One transaction with a far nonce, confirmed by a lying peer, blocked every `pending` nonce for good | A takeover is tried once |
| The job limit settled at 2 to 4 on a noisy machine | One slightly late tick no longer halves it |
| rayon's `use_current_thread` leaks a registry for each thread | A worker is the one task of a pool of its own |

## Open

- Wallets' single requests are not offloaded. Their cost is the request itself, so they must move to another endpoint.
- A peer that lies about senders defeats the detection of equal payments for the bytes that it accepts.
