# WRONG-53: a filter lost a page that its WebSocket had not written

Found by a model tester of the fix of WRONG-49, with the case `1-websocket-filter-skips-unwritten-page.mjs`. The client stopped reading, and the node closed the connection. 5 of 14 filters lost their page, as before that fix.

**Cause.** A page counted as written once the connection's count of sent bytes had reached its end. A subscription that ends releases its unsent notifications through that count.

**Fix.** On a WebSocket, the signal travels with the answer's text, and is sent after the flush. HTTP keeps the count, which has only answers. It includes their headers, so a page passes
while its last few hundred bytes may be unwritten. Like the bytes in the socket's buffer, those are lost if the connection then fails.

**Test.** "A filter skips no logs whose answer is unwritten when its WebSocket closes" in `rpc-filter-websockets.test.ts`, seen to fail without the fix. A first version, whose answer waited behind the
notifications, passed without it: they must be counted after the answer.

**Case.** The tester's case exits 0.

**Cost.** One flush for each page on a WebSocket.
