# One admission job for a flooded chain

## Problem

For clients that do not opt in, [the overload design](overload-by-client.md) finalized 71% of the capacity, left 4.8 million requests unanswered, and delayed other rollups by 8 s.

Timers around each step of a batch showed that even the steps with a timeout of 250 ms took over 700. So the threads that answer clients did not run. Retries bring a flood to all four nodes of a chain, and each ran up to 12
admission jobs for it, at the priority of its I/O threads and above that of a verifier's RPC threads. A batch also waited for a query thread, at the lowest priority, if any of its transactions had just executed.

## Experiments

`refused-overload.toml` at 0.55 of its rates and 0.4 of its length, on 10 vCPUs of an idle AMD EPYC without IFMA. That assumes a capacity of 24,750 tx/s, which was not measured again and has probably risen.
Each row is one unaudited run that ended 2 s after the load. All already look for executed retries in memory, and wait at most 250 ms for a search while the chain is overloaded.

| Admission jobs of a chain, always | Finalized tx/s | Unanswered | p99 (ms): other rollups; inbound; new senders |
|---|---|---|---|
| 12 | 25,500 | 2.1 million | unfinished |
| 2 | 25,200 | 0 | 2,121; 2,374; 1,206 |
| 1; verifiers refuse at a backlog of 1 s; large messages leave the I/O threads | 21,900 | 145 | 974; 1,026; 956 |

On a shared machine, whose speed varied by a factor of two between runs, these showed no gain: a higher priority for the I/O and connection threads, a lower one for admission, and earlier refusals on verifiers alone.

## Decision

A fixed limit would cap a healthy chain, which needs three cores of admission at 50,000 tx/s. So a chain runs one job only while its commitments are late and it has refused transactions unchecked within 5 s.
**That conditional rule has not run on an idle machine.** The other two changes of the last row were not measured alone, and are not adopted.

## The suspected regression of `rush.toml`

It was none that three pairs could show. At 0.75 of the rates without IFMA, other rollups had a p99 of 9,298 ms, 933 ms and an overload on `639ee01`, and of 1,411, 1,237 and 15,816 ms on this design.
The host withheld CPU time during the last three runs. Both need 17 to 21 cores on average, so the sale's peak exceeds such a machine, and the host's speed decides.
