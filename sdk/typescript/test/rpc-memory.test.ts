/** `max_buffered_bytes`, on a devnet where it is 1 MB. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { pad } from "viem";
import WebSocket from "ws";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, openSubscription, postJson } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

const { network } = await startDevnet(
  "--settings",
  join(repositoryRoot, "sdk/typescript/test/support/small-memory.toml"),
);
const [url] = network.rollups[0].rpcUrls;
const wallet = createWallet(network, network.rollups[0]);
const largeRequest = createRequest("web3_sha3", [pad("0x", { size: 140_000 })]);
/** Creation code that reverts with 196,608 bytes, and code that logs as many. */
const [REVERTING_CODE, LOGGING_CODE] = ["0x620300005ffd", "0x620300005fa0"] as const;

async function openSocket(context: TestContext) {
  const socket = new WebSocket(url.replace(/^http/, "ws")).on("error", () => {});
  context.after(() => socket.terminate());
  await once(socket, "open");
  return socket;
}

test("answered requests release their memory", async (context) => {
  const { sendRequest } = await openSubscription(context, url, "eth_chainId");
  for (let count = 0; count < 10; count++) {
    assert.ok((await postJson(url, [largeRequest]))[0].result);
    assert.ok((await sendRequest(largeRequest.method, largeRequest.params)).result);
    assert.equal((await sendRequest("eth_call", [{ data: REVERTING_CODE }])).error.code, 3);
  }
});

test("invalid WebSocket messages release their memory", async (context) => {
  const socket = await openSocket(context);
  const padding = " ".repeat(300_000);
  for (const message of [`{${padding}`, `x${padding}`, `[${"1,".repeat(150_000)}1]`, `{}${padding}`, `[]${padding}`]) {
    socket.send(message);
    const [reply] = await Promise.race([once(socket, "message"), once(socket, "close")]);
    assert.ok(JSON.parse(String(reply)).error);
  }
  assert.ok((await postJson(url, largeRequest)).result);
});

test("while the memory is taken, small calls succeed, large ones are refused, and no log is skipped", async (context) => {
  const filterId = await getResult(url, "eth_newFilter", {});
  const { items } = await openSubscription(context, url, "eth_subscribe", "logs", {});
  const incomplete = await openSocket(context);
  incomplete.send(" ".repeat(900_000), { fin: false });
  incomplete.ping();
  await once(incomplete, "pong");

  assert.equal((await postJson(url, largeRequest)).error.code, -32005);
  await assertError(url, -32005, /max_buffered_bytes/, "eth_call", { data: REVERTING_CODE });
  const refused = await openSocket(context);
  refused.send(JSON.stringify(largeRequest));
  await waitUntil("the disconnection", () => refused.readyState === WebSocket.CLOSED);

  await wallet.sendTransaction({ data: LOGGING_CODE });
  await waitUntil("the block", async () => (await getResult(url, "eth_blockNumber")) === "0x1");
  await assertError(url, -32005, /max_buffered_bytes/, "eth_getFilterChanges", filterId);
  await assertError(url, -32005, /max_buffered_bytes/, "eth_getFilterChanges", filterId);
  assert.equal(items.length, 0);

  incomplete.terminate();
  assert.equal((await waitUntil("the log", () => items[0])).blockNumber, "0x1");
  const pollFilter = async () => (await postJson(url, createRequest("eth_getFilterChanges", [filterId]))).result;
  assert.deepEqual(await waitUntil("the filter's changes", pollFilter), items);
  assert.deepEqual(await pollFilter(), []);
  assert.ok((await postJson(url, largeRequest)).result);
});
