# Why a pause of 3 s collapsed wallet mode

## Problem

At 80% of wallet mode's highest rate, a pause of 3 s of the busiest operator or of all sequencers started a backlog that lasted as long as the load. Earlier work had [guessed the cause](wallet-cpu.md#what-is-missed) twice.
So the runner now prints the rate of each request beside its progress, and the experiments also logged the [signing window](signing-window.md) every 200 ms.

The arithmetic leaves no slack. The pause leaves 2.4 s of work, which the spare 20% needs 12 s for. A late payment must therefore cost no more than a prompt one.

## The timeline

`lanvale.toml` at 9,000 payments/s on 12 vCPUs beside compilers, which was about their limit. The sequencers pause from 3 to 6 s.

| Per second | Before | At 10 s | At 20 s |
|---|---|---|---|
| Finalized payments | 9,265 | 4,608 | 4,395 |
| Sends | 8,933 | 13,824 | 20,115 |
| New connections | 6,982 | 27,176 | over 33,000 |
| Connections that failed | 0 | 4,128 | 10,947 |
| Cores of the operators; verifiers; wallets | 4.5; 1.5; 1.9 | 3.8; 2.4; 2.6 | 3.0; 3.2; 2.9 |

Three controls at 7,500 payments/s separated the causes. Uniform senders, which have no nonce gaps, collapsed too. So did a mix without contract calls. **Without resends the backlog was gone after 8 s**, at up to 11,000 payments/s,
because longer batches are cheaper. So resends were the main loop, and the others only lengthened it.

## The loops

| Loop | Evidence | Where | Change |
|---|---|---|---|
| The resend timer ran while a wallet waited for its nonce. A draining queue passes through a wait of 2 s, at which every payment is resent just after its send, so it stays there | The control above. A resend costs a connection, two requests and a second admission | Runner | The interval starts at the send |
| Above 16,384 connections the runner closed every idle one, also between a send and its receipt request | 18,430 new connections a second for 9,117 payments, during the pause | Runner | A connection stays for 250 ms, and a busy wallet reuses any of its own |
| A null receipt makes viem download whole blocks. The node answered null at once behind any gap, and after 1 s of a stall | Without a fault, at 7,500 a second: 230 to 410 lookups and 50 to 100 blocks a second, against under 35 and 10 now. In the pause: 1,750 and 1,243, against 112 and 1 | Node | At most 20 early nulls a second for busy chains, and none for a gap after an unfinalized nonce |
| The window followed the arrivals, which retries raise, and forgot a wallet after 250 ms | Fills passed at the offered rate throughout a collapse | Node | [It follows the finalized rate](signing-window.md) |
| At its limit a node refused connections, and closed each after every answer. A wallet then tried every endpoint for every request | The table above | Node | A payment keeps its connection, and new ones wait in the listener's backlog |
| Held wallets cause no load, so one connection thread got all of them, and then had to serve them alone | 757 to 1,363 unread sockets on that operator, beside idle cores. The window had 3,400 unsent payments and finalized 500 to 1,500 a second | Node | During a backlog all threads take turns |
| Estimates ran at a low priority, and a busy sender's later nonces waited for each | Up to 334 refused fills a second | Node | Threads of their own at the normal priority. Its gain was not isolated |

The first two are defects of the runner: no wallet resends on a timer that started before it signed, and viem and ethers do not resend at all. They were not the whole cause, as the results show.

## A wrong change: nonces in the order of preparation

A wallet that was held for longer than its sender's next one opened a nonce gap. We took that for a third defect of the runner, and gave a sender's lowest nonce to whichever preparation ended first.
A model's review rejected it, and viem 2.58's source agrees. Without its `nonceManager`, concurrent payments get the same nonce. With it, `prepareTransactionRequest` consumes the nonce **at the call**, so real wallets do open those gaps.
The source also showed that the runner had never made such a wallet's requests:

| | Plain viem | With `nonceManager` |
|---|---|---|
| The nonce comes from | `eth_fillTransaction` | `eth_getTransactionCount`, one request for all calls that start before its answer |
| The fill | Has no nonce | Carries the nonce |
| The node holds the wallet for at most | 8 s | 2 s |

| Option | Verdict |
|---|---|
| Only restore the call order | Busy senders would keep a hold of 8 s that no real one gets |
| Give every wallet the manager | Exact, but most wallets have none, and it adds a fourth request to each payment |
| **A sender has the manager from its first concurrent payment on** | Built. Both sequences are tested against a recording of viem |

Two differences remain, because the bytes are signed before the run. The payment that the first concurrent one overtakes has asked without the manager. And a failed payment keeps its nonce for its retry, where viem releases it.

**The results below were measured with the rejected order, which favours the node.** They are not figures of the current runner.

## The listener's backlog, and its first failure

The busiest operator must park 43,000 wallets at 24,000 payments/s, and has 18,500 descriptors.

| Option | Verdict |
|---|---|
| Refuse, as before | A refused request costs a third of a payment, and goes on to a verifier whose window never sees the send |
| `Retry-After` | viem honors it, but its `fallback` asks the next endpoint at once. It costs a further connection and request |
| **Stop accepting** | Built. The kernel queues 4,096 connections and drops further SYNs, which clients repeat each second. That costs the node nothing |

The first version stopped accepting whenever payments were late, and **deadlocked on 32 idle cores**: the busiest rollup finalized 2,000 payments a second with a quarter of the machine idle.
Repeated SYNs arrive in any order, so a busy sender's lowest nonce waited outside, while its later ones filled the table with receipt requests of 8 s. Now only held wallets and payments without a gap justify the wait.
A sender that assigns its own nonces can still fill the table in that way, and the node then refuses as before. The wait also ends after 5 s, and does not start beside a client with an eighth of the table.

That limit was 20 s in the results below, which exceeds viem's timeout of 10 s. One pair at 10,800 payments/s on 16 vCPUs, with 8,000 connections allowed, showed no cost of 5 s. Ten seconds after a pause of the sequencers,
the p99 was 636 against 654 ms, and after one of the operator 743 against 1,178. Whether either run reached its limit was not recorded. A client whose SYNs are dropped, or that is then held before it signs, can still wait for over 10 s.

## Results

`lanvale.toml` in wallet mode on 32 idle vCPUs of an AMD EPYC with IFMA, without LTO or audit. Each row is one run. The pause ends at 6 s, and the p99 is that of the outcomes of each 2 s.

| Payments/s | Fault | Result |
|---|---|---|
| 20,400 | All sequencers pause | The usual backlog at 16 s, and a p99 of 618 ms from then on |
| 20,400 | The busiest operator pauses | 943 ms from 14 s, and 696 from 16 s |
| 24,000 | All sequencers pause | **No recovery.** It finalizes the offered rate, and 41,000 to 46,000 payments stay unfinished |
| 24,000 | The busiest operator pauses | **Too slow.** 23,000 are unfinished at 20 s, against the usual 8,500 |
| 22,000 | None, for 60 s | Held, with a p99 of 675 ms. It was meant for five minutes, but the stream's rate table ends at 60 s |
| 30,000 | None, stopped after 10 s | It finalizes 29,600 a second, and the p99 rises from 636 to 1,131 ms |

So the rate no longer collapses, and the case that never recovered now takes 10 s. But the highest rate was not measured, and lies between 22,000 and 30,000. **80% of it may be above 20,400**, and 24,000 fails.
`wallet-pauses.toml` has not been run as a whole, so pauses of a validator, a verifier, a relayer or one sequencer are not measured. No run used viem or ethers themselves at these rates.

### The runner's part and the node's

The 12 vCPUs varied in speed by a third, so these single runs at 5,500 payments/s only show the direction. All sequencers pause.

| Runner | Node | The p99 is under 1 s from | Most blocks downloaded a second |
|---|---|---|---|
| Old | Old | 12 s | 1,297 |
| New | Old | 12 s | 328 |
| New | New | 10 s | 0 |

The old node with the new runner was not run on 32 cores, so the node's own share of the recovery there is not established.
The new window first made an operator's pause worse than before: its not-ready answers kept their places for 4 s. A failed fill now frees its place.
At 16,000 payments/s, about twice what those vCPUs hold, 7,000 to 8,700 a second were finalized for 10 s. The rate then fell to 2,900, once holds had reached their limit of 8 s and wallets their timeouts.

### What stands in the way

- A backlog drains at 23,000 to 27,000 a second, below the 29,600 of a steady load, with 7 of 32 vCPUs idle. Each payment then opens a connection, where 0.75 do otherwise. The busiest operator's 18,500 descriptors are the suspect; no profile was taken.
- An operator's cost was not worked on: three alternating pairs of 10 s at 18,000 a second gave 511, 453 and 398 µs, against 732, 728 and 549 for `639ee01`, each with its own runner.
- Sampled at an offered 30,000 a second without IFMA, in a run that fell behind, the operators spent 207 µs on connection threads (86 in the kernel), 80 on jobs, 39 on I/O threads, 24 on estimates and queries, and 11 on accepting.
  The floor is about 190 in all, as in [the budget](wallet-cpu.md#results). No function of a connection thread has over 11 µs, and what could be removed there adds up to about 25.
- Huge pages for the heap gave 11.7 cores against 12.2, and a p99 of 707 against 913 ms, in one run each at 30,000 a second. The second also had the wallets' batches at 3 ms instead of 1, which saved 0.35 of their 5 cores. Neither was adopted.
- `swaps.toml` from wallets ran only at 4,000 a second on the 12 vCPUs, with a p99 of 939 ms and 1,030 µs of the operators for each payment. An estimate runs a contract call at least eight times.
