# STUCK-94: a ping deadlocked a busy WebSocket

Found by a model's analysis of overload runs. Both socket queues of a connection stayed full and constant, until the write timeout closed it 30 s later.
The first connection froze 30 s after it had opened, or after 8 s with a ping every 8 s.

**Cause.** soketto's client, which jsonrpsee uses, stops reading until it has written the pong. That write waits behind the client's own blocked write.
The server stops reading while its write is blocked, so neither side read again.

| Option | Verdict |
|---|---|
| Keep reading while a write is blocked | Not built. The limit of concurrent calls stops reading soon afterwards, and without it memory is unbounded |
| Unsolicited pongs, which need no reply | Not built. The liveness check needs the reply |
| **Ping only after an interval without a write, and only while the connection is being read** | Built. Traffic already proves that the peer is alive |

In the analysis, pinging only idle connections took the frozen connections of one run from five to none, and did not change the finalized rate.

**Test.** `a_client_whose_writes_are_blocked_gets_every_response_across_many_ping_intervals`, seen to fail without the fix.
