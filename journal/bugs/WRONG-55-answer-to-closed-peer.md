# WRONG-55: a poll that times out during a node's pause loses its logs (partly fixed)

Found by a model tester of the fix of WRONG-49, with the case `8-timed-out-poll-loses-logs.mjs`. After six pauses of 1.5 s, 8 or 9 of 30 viem watchers with a timeout of 500 ms had missed a log.

**Causes.**

| The client closes | State |
|---|---|
| Before the write. The node can answer before it has read the end of the stream, and the first write to such a socket succeeds | Fixed: while an HTTP answer has a page, each write first peeks at the socket, and fails if the peer has closed. The tester lost 10 of 30 pages in this way with raw sockets. Our own two scripts lost none of 1,440, with or without the fix |
| After the write, without reading the answer | Open. The method has no acknowledgement, so the node sees the same as from a client that has read it and closed. Ethereum nodes lose those logs too |

**Case.** The tester's case still fails: in nine runs on a loaded machine, 0 to 29 of 30 watchers missed a log, against 2 in one run without the fix. We traced five runs. Each watcher that we saw miss a log had a poll that timed out
after the node had resumed, mostly within 250 ms, which fits the second cause. So the fix has no measured effect on that case.

**Tests.** `an_answer_to_a_peer_that_has_closed_does_not_count_as_sent`, seen to fail without the peek. "A filter keeps the logs of an answer that its client does not read", in `rpc-restarts.test.ts`, is expected to fail.

**Cost.** One system call for each such write. A client that shuts down its sending side after a poll gets no page; the server never supported half-closed connections.
