/**
 * Loads one endpoint of a test network, to see whether a concurrent `interlane-bench` run notices.
 * Arguments: the endpoint's URL, a key of `REQUESTS`, and a duration in seconds. Subscriptions are never read.
 */

import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { createRequest } from "./rpc.js";

const CONNECTION_COUNT = 100;
const REQUESTS_PER_CONNECTION = 20;
const REQUESTS: Record<string, () => object> = {
  status: () => createRequest("interlane_getMessageStatus", [`0x${randomBytes(32).toString("hex")}`]),
  outcomes: () => createRequest("interlane_subscribeOutcomes"),
  logs: () => createRequest("eth_subscribe", ["logs", {}]),
  heads: () => createRequest("eth_subscribe", ["newHeads"]),
};
const [url, mode, seconds] = process.argv.slice(2);
const replyCounts: Record<string, number> = {};

for (let index = 0; index < CONNECTION_COUNT; index++) {
  const socket = new WebSocket(url.replace(/^http/, "ws"));
  await once(socket, "open");
  const sendRequest = () => socket.send(JSON.stringify(REQUESTS[mode]()));
  socket.on("message", (data) => {
    const code = JSON.parse(String(data)).error?.code ?? "answered";
    replyCounts[code] = (replyCounts[code] ?? 0) + 1;
    sendRequest();
  });
  if (mode !== "status") socket.pause();
  for (let count = 0; count < REQUESTS_PER_CONNECTION; count++) sendRequest();
}
await sleep(Number(seconds) * 1000);
console.log(replyCounts);
process.exit();
