# Idle connections make room

## Problem

At 10,000 tx/s on six machines, nodes refused active wallets while most of their connections were idle. Answers near the limit closed their connection, but a connection that was already idle stayed for 120 s.
Active wallets also paid for three connections instead of one.

## Options

| Option | Verdict |
|---|---|
| A shorter idle timeout | It still refuses in a burst, and closes connections that cost nothing below the limit |
| Evict any connection without a request | A wallet sends milliseconds after its fill, and viem does not repeat a send that meets a closed socket |
| A list in order of last use | Two updates under a global lock for each request, for a state that most nodes never reach |
| **Evict the one that has been idle longest, for at least 1 s, from a list that a scan makes at the limit** | Built. One scan serves all candidates. Without any, scans are limited to 32 entries for each attempt and four a second |

A connection is idle while it holds no bytes of the memory budget, which every request, subscription and unsent answer does. WebSockets come last and need 10 s, because ethers does not reconnect.
A client beyond its share takes none of another client's. Answers close their connection only while the last attempt found nothing idle.

The tests that filled a node with silent connections now hold subscriptions or unfinished requests. The run on six machines was not repeated.
