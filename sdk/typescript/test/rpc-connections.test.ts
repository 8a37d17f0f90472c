/** A server with 128 connections, and so a reserve of 32 in shares of 2. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { holdConnection } from "./support/connections.js";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { createRequest, postFrom } from "./support/rpc.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/few-connections.toml");
const [url, otherUrl] = (await startDevnet("--settings", settingsPath)).network.rollups[0].rpcUrls;

test("a new address takes a connection from the address that has the most", async (context) => {
  const sockets: WebSocket[] = [];
  const openSocket = async (localAddress: string) => {
    const socket = await holdConnection(context, url, localAddress);
    return socket && sockets.push(socket);
  };
  while (await openSocket("127.0.1.0"));
  const largestCount = sockets.length;
  for (let index = 1; index <= 20; index++) while (await openSocket(`127.0.1.${index}`));
  assert.equal((await postFrom("127.0.2.1", url, createRequest("net_listening"))).result, true);
  const listClosed = () => sockets.flatMap(({ readyState }, index) => (readyState === WebSocket.CLOSED ? [index] : []));
  await waitUntil("the evictions", () => listClosed().length >= 8);
  assert.ok(Math.max(...listClosed()) < largestCount, "another address lost a connection");
});

test("idle connections of an address make room for its active ones", async (context) => {
  const { hostname: host, port } = new URL(otherUrl);
  const sockets = Array.from({ length: 128 }, () => connect({ host, port: Number(port), localAddress: "127.0.3.1" }));
  context.after(() => sockets.forEach((socket) => socket.destroy()));
  await Promise.all(sockets.map((socket) => once(socket.resume(), "connect")));
  // Connections are accepted in order, so the node has counted all of them before this answer.
  await postFrom("127.0.3.2", otherUrl, createRequest("net_listening"));
  await sleep(1_100);
  for (let count = 0; count < 100; count++) assert.ok(await holdConnection(context, otherUrl, "127.0.3.1"), `${count}`);
  await waitUntil("the evictions", () => sockets.filter((socket) => socket.closed).length >= 100);
});
