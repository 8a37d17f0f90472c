/** Filters whose pages share a WebSocket or a batch with megabytes of other logs. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, erc20Abi, type Hex, toHex } from "viem";
import WebSocket from "ws";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { createRequest, getResult, postJson } from "./support/rpc.js";
import { createWallet, EMITTER_CREATION_CODE, waitForSuccess } from "./support/wallet.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/short-write-timeout.toml");
const { network } = await startDevnet("--settings", settingsPath);
const [url] = network.rollups[0].rpcUrls;
const wallet = createWallet(network, { ...network.rollups[0], rpcUrls: [url] });
const token = network.assets[1].address;

const deployment = await waitForSuccess(wallet, await wallet.sendTransaction({ data: EMITTER_CREATION_CODE }));
const [emitter, fromBlock] = [deployment.contractAddress, toHex(deployment.blockNumber)];
for (let index = 0; index < 6; index++) {
  await waitForSuccess(wallet, await wallet.sendTransaction({ to: emitter, gas: 12_000_000n }));
}
const data = encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [network.accounts[1].address, 1n] });
const transfer = await waitForSuccess(wallet, await wallet.sendTransaction({ to: token, data }));
const filter = { address: token, fromBlock };

/** Opens a connection on which `findChanges` returns the result of request 1. */
async function openSocket(context: TestContext) {
  // A pong to a closed socket would reset it, and discard what the node has written.
  const [socket, replies] = [new WebSocket(url.replace(/^http/, "ws"), { autoPong: false }), [] as any[]];
  context.after(() => socket.terminate());
  const state = { notificationCount: 0 };
  socket.on("error", () => {});
  socket.on("message", (text) => {
    const message = JSON.parse(String(text));
    if (message.params) state.notificationCount++;
    else replies.push(...[message].flat());
  });
  await once(socket, "open");
  const subscribeToLogs = () =>
    socket.send(JSON.stringify(createRequest("eth_subscribe", ["logs", { address: emitter, fromBlock }], 0)));
  const findChanges = () => replies.find(({ id }) => id === 1)?.result;
  return { socket, state, subscribeToLogs, findChanges };
}

test("a filter does not repeat logs that have arrived before its WebSocket closes", async (context) => {
  const expected = await getResult(url, "eth_getLogs", filter);
  assert.equal(expected.length, 1);
  for (let round = 0; round < 10; round++) {
    const id = await getResult(url, "eth_newFilter", filter);
    const { socket, state, subscribeToLogs, findChanges } = await openSocket(context);
    subscribeToLogs();
    while (state.notificationCount === 0) await once(socket, "message");
    socket.send(JSON.stringify(createRequest("eth_getFilterChanges", [id], 1)));
    while (!findChanges()) await once(socket, "message");
    socket.terminate();
    assert.deepEqual(findChanges(), expected);
    assert.deepEqual(await getResult(url, "eth_getFilterChanges", id), []);
  }
});

test("a filter with a backlog does not shrink the page of a later one in its batch", async () => {
  const installFilter = () => getResult(url, "eth_newFilter", { address: emitter, fromBlock });
  const ids = [await installFilter(), await installFilter()];
  const polls = ids.map((id, index) => createRequest("eth_getFilterChanges", [id], index));
  const [first, second] = await postJson(url, polls);
  assert.ok(first.result.length >= 2_500, `the first page has only ${first.result.length} logs`);
  assert.equal(second.result.length, first.result.length);
});

test("a filter skips no logs whose answer is unwritten when its WebSocket closes", async (context) => {
  const code = EMITTER_CREATION_CODE.replace("6109c4", "610032") as Hex;
  const { contractAddress: address } = await waitForSuccess(wallet, await wallet.sendTransaction({ data: code }));
  const emitLogs = async (to: Hex) => waitForSuccess(wallet, await wallet.sendTransaction({ to, gas: 12_000_000n }));
  // Socket buffers differ between machines, so the pages have 50 to 600 logs.
  const clients = [];
  for (let index = 0; index < 12; index++) {
    const logFilter = { address, fromBlock: toHex((await emitLogs(address!)).blockNumber) };
    clients.push({ logFilter, id: await getResult(url, "eth_newFilter", logFilter), ...(await openSocket(context)) });
  }
  for (const { id, socket } of clients) {
    socket.pause();
    socket.send(JSON.stringify(createRequest("eth_subscribe", ["logs", { address: emitter }], 0)));
    socket.send(JSON.stringify(createRequest("eth_getFilterChanges", [id], 1)));
  }
  await emitLogs(emitter!);
  await sleep(8_000);
  for (const { logFilter, id, socket, findChanges } of clients) {
    socket.resume();
    await waitUntil("the answer or the write timeout", () => findChanges() ?? socket.readyState === WebSocket.CLOSED);
    const logs = [...(findChanges() ?? []), ...(await getResult(url, "eth_getFilterChanges", id))];
    assert.equal(logs.length, (await getResult(url, "eth_getLogs", logFilter)).length);
  }
});

// Expected to fail: STUCK-76 in `docs/known-issues.md`.
test("the polls of a batch together fit viem's limit of 10 MiB", { todo: "STUCK-76" }, async () => {
  const logFilter = { address: emitter, fromBlock, toBlock: toHex(transfer.blockNumber) };
  const ids = [await getResult(url, "eth_newFilter", logFilter), await getResult(url, "eth_newFilter", logFilter)];
  const [polls, counts] = [ids.map((id, index) => createRequest("eth_getFilterChanges", [id], index)), [0, 0]];
  await waitUntil("15,000 logs of each filter", async () => {
    const replies = await postJson(url, polls);
    assert.ok(JSON.stringify(replies).length < 10 << 20, "the answer exceeds 10 MiB");
    for (const { id, result } of replies) counts[id] += result?.length ?? 0;
    return counts.every((count) => count >= 15_000);
  });
  assert.deepEqual(counts, [15_000, 15_000]);
});
