/** Filters that are polled over a WebSocket whose subscription sends megabytes. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, erc20Abi, toHex, zeroHash } from "viem";
import WebSocket from "ws";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { createRequest, getResult } from "./support/rpc.js";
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
await waitForSuccess(wallet, await wallet.sendTransaction({ to: token, data }));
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

test("a filter skips no logs whose answer is unwritten when its WebSocket closes", async (context) => {
  const id = await getResult(url, "eth_newFilter", filter);
  const { socket, subscribeToLogs, findChanges } = await openSocket(context);
  socket.pause();
  // The second call holds the answer back until the subscription has filled the socket's buffers.
  const delay = createRequest("interlane_waitForOutcome", [zeroHash, { timeoutMs: 3_000 }], 2);
  socket.send(JSON.stringify([createRequest("eth_getFilterChanges", [id], 1), delay]));
  subscribeToLogs();
  await sleep(10_000);
  socket.resume();
  await waitUntil("the answer or the write timeout", () => findChanges() ?? socket.readyState === WebSocket.CLOSED);
  const logs = [...(findChanges() ?? [])];
  await waitUntil("the log", async () => logs.push(...(await getResult(url, "eth_getFilterChanges", id))));
  assert.deepEqual(logs, await getResult(url, "eth_getLogs", filter));
});
