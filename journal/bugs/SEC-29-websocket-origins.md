# SEC-29: `cors_origins` did not apply to WebSockets

**Found by** a model tester of the clients of `8b6a3d3`.

**Symptom.** Any web page could use a restricted node over a WebSocket.

**Cause.** The setting only added response headers, which browsers do not check for a WebSocket.

**Fix.** A handshake with another `Origin` gets status 403.

**Test.** "cors_origins applies to WebSocket handshakes" in `rpc-streams.test.ts` fails on `8b6a3d3`.

**Cost.** A program that sends an `Origin` must be listed on a restricted node.
