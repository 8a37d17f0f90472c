/** Connections that a node never takes for idle. */

import { once } from "node:events";
import type { TestContext } from "node:test";
import WebSocket from "ws";
import { createRequest } from "./rpc.js";

/** Opens a WebSocket with a subscription until the test ends. Returns nothing if the node refuses it. */
export async function holdConnection(context: TestContext, url: string, localAddress: string) {
  const socket = new WebSocket(url.replace(/^http/, "ws"), { localAddress });
  context.after(() => socket.terminate());
  await once(socket, "open");
  socket.send(JSON.stringify(createRequest("eth_subscribe", ["newHeads"])));
  const { result } = JSON.parse(String((await once(socket, "message"))[0]));
  if (result) return socket;
  socket.terminate();
  return undefined;
}
