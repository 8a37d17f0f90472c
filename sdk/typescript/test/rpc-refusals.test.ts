/** What unmodified viem reports of each refusal, and whose limits a proxy's requests count for. */

import assert from "node:assert/strict";
import { connect, type Socket } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { createClient, http, pad, webSocket, type Transport } from "viem";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { createRequest, postFrom } from "./support/rpc.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/trusted-proxy.toml");
const { network } = await startDevnet("--settings", settingsPath);
const urls = network.rollups[0].rpcUrls;
const query = createRequest("eth_chainId");

function createTransports(context: TestContext, url: string): Transport[] {
  const socketTransport = webSocket(url.replace(/^http/, "ws"), { reconnect: false });
  context.after(async () => (await socketTransport({}).value!.getRpcClient()).close());
  return [http(url), socketTransport];
}

function sendBytes(transport: Transport, size: number) {
  const request = { method: "eth_sendRawTransaction" as const, params: [pad("0x", { size })] as [`0x${string}`] };
  return createClient({ transport }).request(request, { retryCount: 0 });
}

test("viem names an unknown path, an oversized request or batch, and exhausted memory", async (context) => {
  for (const transport of createTransports(context, `${urls[0]}0`)) {
    await assert.rejects(sendBytes(transport, 1), /no chain at the URL's path/);
  }
  for (const transport of createTransports(context, urls[0])) {
    await assert.rejects(sendBytes(transport, 8_000_000), /too big/);
    await assert.rejects(sendBytes(transport, 900_000), /max_buffered_bytes/);
  }
  const batchTransport = http(urls[0], { batch: true });
  await Promise.all([1, 2, 3].map((size) => assert.rejects(sendBytes(batchTransport, size), /batch request was too/)));
});

test("viem names the rate limit", async (context) => {
  for (const transport of createTransports(context, urls[1])) {
    const client = createClient({ transport });
    const requestChainId = async () => !(await client.request({ method: "eth_chainId" }, { retryCount: 0 }));
    await assert.rejects(waitUntil("a refusal", requestChainId), /1 queries\/s/);
  }
});

test("viem names the connection limit", async (context) => {
  const { hostname, pathname, port } = new URL(urls[2]);
  // A connection with an unfinished request is not idle.
  const request = `POST ${pathname} HTTP/1.1\r\ncontent-type: application/json\r\ncontent-length: 9\r\n\r\n{`;
  const sockets: Socket[] = [];
  context.after(() => sockets.forEach((socket) => socket.destroy()));
  await waitUntil("a refusal", async () => {
    sockets.push(...Array.from({ length: 50 }, () => connect(Number(port), hostname).on("error", () => {})));
    sockets.slice(-50).forEach((socket) => socket.write(request));
    return /max_connections/.test((await postFrom("127.0.0.1", urls[2], query)).error?.message);
  });
  for (const transport of createTransports(context, urls[2])) {
    await assert.rejects(sendBytes(transport, 1), /max_connections = 128/);
  }
});

test("each client of a trusted proxy has its own limit, and nobody else can name a client", async () => {
  const isRefused = async (localAddress: string, client: string) =>
    "error" in (await postFrom(localAddress, urls[3], query, { "x-forwarded-for": client }));
  await waitUntil("a refusal", () => isRefused("127.0.0.9", "192.0.2.1"));
  for (let index = 2; index < 20; index++) assert.equal(await isRefused("127.0.0.9", `192.0.2.${index}`), false);
  let count = 0;
  const createAddress = () => `2001:db8:${(count++).toString(16)}::1`;
  await waitUntil("a refusal despite a forged entry", () => isRefused("127.0.0.9", `${createAddress()}, 192.0.2.1`));
  await waitUntil("a refusal of an unlisted proxy", () => isRefused("127.0.0.2", createAddress()));
});
