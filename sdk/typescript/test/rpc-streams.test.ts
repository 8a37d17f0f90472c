/** WebSocket connections, and where subscriptions and filters start and end. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import type { Hex } from "viem";
import WebSocket from "ws";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, openSubscription } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

const { network } = await startDevnet(
  "--settings",
  join(repositoryRoot, "sdk/typescript/test/support/one-origin.toml"),
);
const [url] = network.rollups[0].rpcUrls;
const socketUrl = url.replace(/^http/, "ws");
const wallet = createWallet(network, { ...network.rollups[0], rpcUrls: [url] });
/** Creation code that emits one empty log, and code that emits 8 logs of 128 KiB. */
const [ONE_LOG_CODE, LARGE_LOGS_CODE]: Hex[] = ["0x5f5fa0", `0x${"620200005fa0".repeat(8)}`];

async function executeCode(data: Hex): Promise<Hex> {
  const hash = await wallet.sendTransaction({ data });
  return (await waitUntil("the receipt", () => getResult(url, "eth_getTransactionReceipt", hash))).blockNumber;
}

const listNumbers = (logs: { blockNumber: Hex }[]) => logs.map(({ blockNumber }) => blockNumber);

test("a filter and a subscription resume at a past fromBlock, and deliver no log twice", async (context) => {
  await executeCode(ONE_LOG_CODE);
  const fromBlock = await executeCode(ONE_LOG_CODE);
  const [polledId, listedId] = await Promise.all([0, 1].map(() => getResult(url, "eth_newFilter", { fromBlock })));
  const resumed = await openSubscription(context, url, "eth_subscribe", "logs", { fromBlock });
  // go-ethereum's client sends block 0 when its caller names none.
  const fromZero = await openSubscription(context, url, "eth_subscribe", "logs", { fromBlock: "0x0" });
  assert.deepEqual(listNumbers(await getResult(url, "eth_getFilterLogs", listedId)), [fromBlock]);
  const lastBlock = await executeCode(ONE_LOG_CODE);
  assert.deepEqual(listNumbers(await getResult(url, "eth_getFilterChanges", polledId)), [fromBlock, lastBlock]);
  assert.deepEqual(listNumbers(await getResult(url, "eth_getFilterChanges", listedId)), [lastBlock]);
  await waitUntil("the last log", () =>
    [resumed, fromZero].every(({ items }) => items.at(-1)?.blockNumber === lastBlock),
  );
  assert.deepEqual([listNumbers(resumed.items), listNumbers(fromZero.items)], [[fromBlock, lastBlock], [lastBlock]]);
});

test("a filter's changes fit viem's limit of 10 MiB", async () => {
  const filterId = await getResult(url, "eth_newFilter", {});
  for (let count = 0; count < 6; count++) await executeCode(LARGE_LOGS_CODE);
  const pages = [
    await getResult(url, "eth_getFilterChanges", filterId),
    await getResult(url, "eth_getFilterChanges", filterId),
  ];
  assert.equal(pages.flat().length, 48);
  assert.ok(pages.every((page) => JSON.stringify(page).length < 10 << 20));
});

test("parameters that would take far more memory than their text are refused", async (context) => {
  const createValues = (length: number) => Array.from({ length }, () => ({ "": 0 }));
  const { reply } = await openSubscription(context, url, "eth_subscribe", "newHeads", createValues(100_000));
  assert.match(reply.error?.message, /bytes, maximum/);
  await assertError(url, -32602, /values, maximum/, "eth_sendRawTransactionSync", "0x", createValues(20_000));
  const address = Array(4_000).fill(network.accounts[0].address);
  await assertError(url, -32602, /bytes, maximum/, "eth_newFilter", { address });
});

test("a pong between the fragments of a message is ignored", async (context) => {
  const [socket, text] = [new WebSocket(socketUrl), JSON.stringify(createRequest("net_listening"))];
  context.after(() => socket.terminate());
  await once(socket, "open");
  socket.send(text.slice(0, 9), { fin: false });
  socket.pong("payload");
  socket.pong();
  socket.send(text.slice(9));
  const [reply] = await Promise.race([once(socket, "message"), once(socket, "close")]);
  assert.equal(JSON.parse(String(reply)).result, true);
});

test("cors_origins applies to WebSocket handshakes", async (context) => {
  const connectFrom = (origin: string) => {
    const socket = new WebSocket(socketUrl, { origin });
    context.after(() => socket.terminate());
    return once(socket, "open");
  };
  await connectFrom("https://wallet.example");
  await assert.rejects(connectFrom("https://other.example"), /403/);
});

test("a chain's name in the path is percent-decoded", async () => {
  assert.equal(await getResult(new URL("/rollup%2D0", url).href, "net_version"), String(network.rollups[0].chainId));
});
