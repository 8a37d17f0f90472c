# WRONG-55: a poll that had timed out during a node's pause lost its logs

Found by a model tester of the fix of WRONG-49, with the case `8-timed-out-poll-loses-logs.mjs`. After three pauses of 2.5 s, 20 of 30 viem watchers with a timeout of 1 s had missed logs.

**Cause.** The node read a request whose client had already closed, and answered before it had read the end of the stream. The first write to such a socket succeeds.

**Fix.** While an HTTP answer has a page, each write first peeks at the socket, and fails if the peer has closed.

**Test.** `an_answer_to_a_peer_that_has_closed_does_not_count_as_sent`.

**Case.** The tester's case exits 0.

**Cost.** One system call for each such write. A client that shuts down its sending side after a poll gets no page; the server never supported half-closed connections.
A client that closes after the write still loses the page (WRONG-41).
