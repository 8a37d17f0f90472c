/** A server with 128 connections, and so a reserve of 32 in shares of 2. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import WebSocket from "ws";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { createRequest, postFrom } from "./support/rpc.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/few-connections.toml");
const [url] = (await startDevnet("--settings", settingsPath)).network.rollups[0].rpcUrls;

test("a new address takes a connection from the address that has the most", async (context) => {
  const sockets: WebSocket[] = [];
  context.after(() => sockets.forEach((socket) => socket.terminate()));
  const openSocket = async (localAddress: string) => {
    const socket = new WebSocket(url.replace(/^http/, "ws"), { localAddress });
    await once(socket, "open");
    socket.send(JSON.stringify(createRequest("eth_chainId")));
    const { result } = JSON.parse(String((await once(socket, "message"))[0]));
    return result ? sockets.push(socket) : socket.terminate();
  };
  while (await openSocket("127.0.1.0"));
  const largestCount = sockets.length;
  for (let index = 1; index <= 20; index++) while (await openSocket(`127.0.1.${index}`));
  assert.equal((await postFrom("127.0.2.1", url, createRequest("net_listening"))).result, true);
  const listClosed = () => sockets.flatMap(({ readyState }, index) => (readyState === WebSocket.CLOSED ? [index] : []));
  await waitUntil("the evictions", () => listClosed().length >= 8);
  assert.ok(Math.max(...listClosed()) < largestCount, "another address lost a connection");
});
