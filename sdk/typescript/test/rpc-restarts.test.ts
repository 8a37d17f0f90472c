/** What a node still knows of its clients after it has been killed. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { lstatSync, mkdirSync, readdirSync, readFileSync, renameSync, rmdirSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, erc20Abi, keccak256, zeroHash } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { repositoryRoot, startDevnet, waitForExit, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, openSubscription, postJson } from "./support/rpc.js";

const { directory, network, signalRole } = await startDevnet(
  "--settings",
  join(repositoryRoot, "sdk/typescript/test/support/one-megabyte-pool.toml"),
);
const [{ chainId, rpcUrls }] = network.rollups;
const call = getResult.bind(null, rpcUrls[0]);
const operator = network.nodes.find(({ name }) => name === "operator-0")!;
const fetchReadiness = () => fetch(`${operator.metricsUrl}/ready`).catch(() => null);

/** The devnet stops the new process too. */
async function restartOperator(signal: NodeJS.Signals = "SIGKILL") {
  process.kill(operator.pid, signal);
  await waitForExit(operator);
  const child = spawn(operator.command[0], operator.command.slice(1), { stdio: "ignore" });
  child.unref();
  operator.pid = child.pid!;
  await waitUntil("readiness", async () => (await fetchReadiness())?.ok);
}

test("acknowledged transactions keep their nonces and execute", async (context) => {
  const account = privateKeyToAccount(network.accounts[0].privateKey);
  const signPayment = (nonce: number, value = 1n) =>
    account.signTransaction({ chainId, nonce, value, to: account.address, gas: 21_000n, maxFeePerGas: 1n });
  const [first, second, third, replaced, gapped] = await Promise.all([
    ...[0, 1, 2].map((nonce) => signPayment(nonce)),
    ...[1n, 2n].map((value) => signPayment(3, value)),
  ]);
  signalRole("sequencer", "SIGSTOP");
  context.after(() => signalRole("sequencer", "SIGCONT"));
  for (const raw of [first, replaced, gapped]) await call("eth_sendRawTransaction", raw);
  await postJson(rpcUrls[0], [createRequest("eth_sendRawTransaction", [second])]);
  await restartOperator();

  const getStatus = async (raw: `0x${string}`) =>
    (await call("interlane_getTransactionStatus", keccak256(raw)))?.status;
  assert.equal(await call("eth_getTransactionCount", account.address, "pending"), "0x2");
  assert.deepEqual(await Promise.all([first, second, gapped].map(getStatus)), ["submitted", "submitted", "queued"]);
  signalRole("sequencer", "SIGCONT");
  await call("eth_sendRawTransaction", third);
  await waitUntil("the execution", async () => (await getStatus(gapped)) === "executed");
});

// A reorg can drop its batch, and the node can crash before it submits the transaction again.
test("a transaction of a batch is stored although it is ordered at once", async (context) => {
  const account = privateKeyToAccount(network.accounts[11].privateKey);
  const raw = await account.signTransaction({ chainId, nonce: 0, to: account.address, gas: 21_000n, maxFeePerGas: 1n });
  signalRole("verifier", "SIGSTOP");
  context.after(() => signalRole("verifier", "SIGCONT"));
  const [{ result }] = await postJson(rpcUrls[0], [createRequest("eth_sendRawTransaction", [raw])]);
  assert.equal(result, keccak256(raw));
  const logPath = join(directory, "data/operator-0/rpc/transactions");
  const hasTransaction = (name: string) => readFileSync(join(logPath, name)).includes(raw.slice(2), 0, "hex");
  await waitUntil("the record", () => readdirSync(logPath).some(hasTransaction));
});

test("a filter continues after the blocks that it has polled, with or without logs", async () => {
  const [account, to] = [privateKeyToAccount(network.accounts[1].privateKey), network.assets[1].address];
  const data = encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [account.address, 1n] });
  const sendTransfer = async (nonce: number) => {
    const raw = await account.signTransaction({ chainId, nonce, to, data, gas: 100_000n, maxFeePerGas: 1n });
    return (await call("eth_sendRawTransactionSync", raw)).logs;
  };
  const unmatchedId = await call("eth_newFilter", { address: account.address });
  const firstLogs = await sendTransfer(0);
  assert.deepEqual(await call("eth_getFilterChanges", unmatchedId), []);
  const id = await call("eth_newFilter", { address: to, fromBlock: firstLogs[0].blockNumber });
  assert.deepEqual(await call("eth_getFilterChanges", id), firstLogs);
  const secondLogs = await sendTransfer(1);
  const unpolledId = await call("eth_newFilter", { address: account.address });
  const readId = await call("eth_newFilter", { address: to, fromBlock: firstLogs[0].blockNumber });
  assert.deepEqual(await call("eth_getFilterLogs", readId), [...firstLogs, ...secondLogs]);
  await restartOperator();
  assert.deepEqual(await call("eth_getFilterChanges", readId), []);
  assert.deepEqual(await call("eth_getFilterChanges", id), secondLogs);
  assert.deepEqual(await call("eth_getFilterChanges", unpolledId), []);
  assert.deepEqual(await call("eth_getFilterChanges", unmatchedId), []);
  assert.equal(await call("eth_uninstallFilter", id), true);
  await assertError(rpcUrls[0], -32000, /filter not found/, "eth_getFilterChanges", id);
});

test("a nearly full pool is restored whole, also for a sender whose funding is not committed", async (context) => {
  const senders = network.accounts.slice(2, 10).map(({ privateKey }) => privateKeyToAccount(privateKey));
  const [payer, spender] = [network.accounts[10].privateKey, generatePrivateKey()].map((key) =>
    privateKeyToAccount(key),
  );
  const sendTransaction = async (account: typeof payer, fields: object) => {
    const raw = await account.signTransaction({
      chainId,
      nonce: 0,
      to: spender.address,
      gas: 400_000n,
      maxFeePerGas: 1n,
      ...fields,
    });
    return call("eth_sendRawTransaction", raw);
  };
  const getStatus = async (hash: string) => (await call("interlane_getTransactionStatus", hash))?.status;
  for (const role of ["verifier", "sequencer"]) context.after(() => signalRole(role, "SIGCONT"));
  signalRole("verifier", "SIGSTOP");
  const funding = await sendTransaction(payer, { value: 10n ** 12n });
  await waitUntil("the funding", async () => (await getStatus(funding)) === "pending");
  // A preview precedes the base block.
  const getHeight = async () => (await call("interlane_getNodeStatus")).base.finalizedHeight;
  const height = await getHeight();
  await waitUntil("later base blocks", async () => (await getHeight()) > height + 20);
  signalRole("sequencer", "SIGSTOP");
  const hashes = [await sendTransaction(spender, {})];
  for (let nonce = 0; nonce < 4; nonce++) {
    for (const sender of senders)
      hashes.push(await sendTransaction(sender, { nonce, data: `0x${"00".repeat(30_000)}` }));
  }
  await restartOperator();
  for (const role of ["verifier", "sequencer"]) signalRole(role, "SIGCONT");
  const isResolved = async (hash: string) => ["executed", "dropped"].includes(await getStatus(hash).catch(() => null));
  for (const hash of hashes) await waitUntil("a last status", () => isResolved(hash));
  assert.deepEqual(new Set(await Promise.all(hashes.map(getStatus))), new Set(["executed"]));
});

for (const fault of ["closed connection", "restart"]) {
  test(`a filter skips no logs whose answer is lost through a ${fault}`, async () => {
    const id = await call("eth_newFilter", { address: network.assets[1].address, fromBlock: "0x1" });
    const expected = await call("eth_getLogs", { address: network.assets[1].address, fromBlock: "0x1" });
    assert.notDeepEqual(expected, []);
    // The second call holds the batch's answer back.
    const batch = [
      createRequest("eth_getFilterChanges", [id], 0),
      createRequest("interlane_waitForOutcome", [zeroHash, { timeoutMs: 60_000 }], 1),
    ];
    const [controller, headers] = [new AbortController(), { "content-type": "application/json" }];
    const { signal } = controller;
    fetch(rpcUrls[0], { method: "POST", headers, body: JSON.stringify(batch), signal }).catch(() => {});
    await sleep(1_000);
    await (fault === "restart" ? restartOperator() : controller.abort());
    const { result, error } = await waitUntil("the logs or an error", async () => {
      const reply = await postJson(rpcUrls[0], createRequest("eth_getFilterChanges", [id]));
      return reply.result?.length === 0 ? null : reply;
    });
    assert.deepEqual(result ?? error, expected);
  });
}

test("a filter whose file could not be written repeats no logs after a restart", async () => {
  const id = await call("eth_newFilter", { address: network.assets[1].address, fromBlock: "0x1" });
  const filtersPath = join(directory, "data/operator-0/rpc/filters");
  const name = readdirSync(filtersPath).find((name) => name.includes(id.slice(2)))!;
  const [path, savedPath, targetPath] = [join(filtersPath, name), join(directory, "saved"), join(directory, "target")];
  // The link leads to a directory during the poll, and to the old cursor afterwards.
  renameSync(path, savedPath);
  mkdirSync(targetPath);
  symlinkSync(targetPath, path);
  assert.notDeepEqual(await call("eth_getFilterChanges", id), []);
  await waitUntil("the removal or a new file", () => !lstatSync(path, { throwIfNoEntry: false })?.isSymbolicLink());
  rmdirSync(targetPath);
  renameSync(savedPath, targetPath);
  await restartOperator();
  const { result, error } = await postJson(rpcUrls[0], createRequest("eth_getFilterChanges", [id]));
  assert.ok(result?.length === 0 || /filter not found/.test(error?.message), JSON.stringify(result));
});

test("a poll during its uninstallation does not bring a filter back", async () => {
  for (let index = 0; index < 100; index++) {
    const id = await call("eth_newFilter", {});
    const methods = ["eth_getFilterChanges", "eth_uninstallFilter", "eth_getFilterChanges", "eth_getFilterChanges"];
    await Promise.all(methods.map((method) => postJson(rpcUrls[0], createRequest(method, [id]))));
    await assertError(rpcUrls[0], -32000, /filter not found/, "eth_getFilterChanges", id);
  }
});

test("a filter that is first read after a restart does not repeat those logs", async () => {
  const id = await call("eth_newFilter", { address: network.assets[1].address, fromBlock: "0x1" });
  await restartOperator();
  assert.notDeepEqual(await call("eth_getFilterLogs", id), []);
  assert.deepEqual(await call("eth_getFilterChanges", id), []);
});

test("a polled filter outlives a restart although others were abandoned", async () => {
  const id = await call("eth_newFilter", {});
  // ethers polls no further while the chain is idle.
  await call("eth_getFilterChanges", id);
  await sleep(1_100);
  // A client may hold fewer filters than a node stores, so each round ends with a restart.
  for (let count = 0; count < 4_096;) {
    const installFilter = () => call("eth_newFilter", {}).catch(() => undefined);
    const firstCount = count;
    while (count < 4_096 && (await installFilter())) count++;
    assert.ok(count > firstCount, "no filter was installed");
    await restartOperator();
  }
  await call("eth_getFilterChanges", id);
});

// Expected to fail: WRONG-41 in `docs/known-issues.md`. SIGKILL races with the writes of the batch's cursors.
test("a filter repeats no logs after a crash right after its answer", { todo: "WRONG-41" }, async () => {
  for (let round = 0; round < 3; round++) {
    const requests = [];
    for (let index = 0; index < 100; index++) {
      const id = await call("eth_newFilter", { address: network.assets[1].address, fromBlock: "0x1" });
      requests.push(createRequest("eth_getFilterChanges", [id], index));
    }
    const countPages = (replies: any[]) => replies.filter(({ result }) => result.length > 0).length;
    assert.equal(countPages(await postJson(rpcUrls[0], requests)), requests.length);
    await restartOperator();
    assert.equal(countPages(await postJson(rpcUrls[0], requests)), 0, "WRONG-41: filters repeated a page of logs");
  }
});

/** Polls the filter with `id` in a batch whose last call holds the answer back. `ending` resolves at its connection's end. */
async function startStalledPoll(id: string, method = "eth_getFilterChanges") {
  const markerId = await call("eth_newBlockFilter");
  const batch = [
    createRequest(method, [id], 0),
    createRequest("eth_uninstallFilter", [markerId], 1),
    createRequest("interlane_waitForOutcome", [zeroHash, { timeoutMs: 60_000 }], 2),
  ];
  const [controller, headers] = [new AbortController(), { "content-type": "application/json" }];
  const { signal } = controller;
  const ending = fetch(rpcUrls[0], { method: "POST", headers, body: JSON.stringify(batch), signal }).catch(() => {});
  const pollMarker = () => postJson(rpcUrls[0], createRequest("eth_getFilterChanges", [markerId]));
  await waitUntil("the batch's poll", async () => /filter not found/.test((await pollMarker()).error?.message));
  return { controller, ending };
}

for (const [index, fault] of ["closed connection", "restart"].entries()) {
  test(`a filter returns each log once and in order although a poll stalls until a ${fault}`, async () => {
    const [account, to] = [privateKeyToAccount(network.accounts[12 + index].privateKey), network.assets[1].address];
    const data = encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [account.address, 1n] });
    const sendTransfer = async (nonce: number) => {
      const raw = await account.signTransaction({ chainId, nonce, to, data, gas: 100_000n, maxFeePerGas: 1n });
      return (await call("eth_sendRawTransactionSync", raw)).transactionHash;
    };
    const id = await call("eth_newFilter", { address: to });
    const expected = [await sendTransfer(0)];
    const { controller } = await startStalledPoll(id);
    expected.push(await sendTransfer(1));
    const logs = await call("eth_getFilterChanges", id);
    await (fault === "restart" ? restartOperator() : controller.abort());
    const getHashes = (): string[] => logs.map(({ transactionHash }: any) => transactionHash);
    await waitUntil("both transfers", async () => {
      logs.push(...(await call("eth_getFilterChanges", id)));
      return expected.every((hash) => getHashes().includes(hash));
    });
    assert.deepEqual(getHashes(), expected);
    assert.deepEqual(await call("eth_getFilterChanges", id), []);
  });
}

test("SIGTERM keeps the connection of a running poll open for a second", async () => {
  const filter = { address: network.assets[1].address, fromBlock: "0x1" };
  const id = await call("eth_newFilter", filter);
  const { ending } = await startStalledPoll(id);
  const startMs = performance.now();
  const [durationMs] = await Promise.all([ending.then(() => performance.now() - startMs), restartOperator("SIGTERM")]);
  // A lower bound holds on a machine of any speed.
  assert.ok(durationMs >= 1_000, `the connection closed after ${durationMs} ms`);
  assert.deepEqual(await call("eth_getFilterChanges", id), await call("eth_getLogs", filter));
});

// The restart is expected to fail: WRONG-56 in `docs/known-issues.md`.
for (const fault of ["closed connection", "restart"]) {
  const options = { todo: fault === "restart" && "WRONG-56" };
  test(`a filter keeps its old logs if eth_getFilterLogs ends through a ${fault}`, options, async () => {
    const filter = { address: network.assets[1].address, fromBlock: "0x1" };
    const id = await call("eth_newFilter", filter);
    const { controller } = await startStalledPoll(id, "eth_getFilterLogs");
    await (fault === "restart" ? restartOperator() : controller.abort());
    const [logs, deadline] = [[] as unknown[], Date.now() + 10_000];
    await waitUntil(
      "the logs",
      async () => logs.push(...(await call("eth_getFilterChanges", id))) || Date.now() > deadline,
    );
    assert.deepEqual(logs, await call("eth_getLogs", filter));
  });
}

// Expected to fail: WRONG-55 in `docs/known-issues.md`.
test("a filter keeps the logs of an answer that its client does not read", { todo: "WRONG-55" }, async () => {
  const filter = { address: network.assets[1].address, fromBlock: "0x1" };
  const id = await call("eth_newFilter", filter);
  const body = JSON.stringify(createRequest("eth_getFilterChanges", [id]));
  const response = await fetch(rpcUrls[0], { method: "POST", headers: { "content-type": "application/json" }, body });
  await response.body?.cancel();
  assert.deepEqual(await call("eth_getFilterChanges", id), await call("eth_getLogs", filter));
});

// Like viem, it reads the receipt only once.
test("a wait for a confirmation on an idle chain outlives a restart", async () => {
  const account = privateKeyToAccount(network.accounts[14].privateKey);
  const raw = await account.signTransaction({ chainId, nonce: 0, to: account.address, gas: 21_000n, maxFeePerGas: 1n });
  const { transactionHash } = await call("eth_sendRawTransactionSync", raw);
  await call("eth_getTransactionReceipt", transactionHash);
  await restartOperator();
  const [firstNumber, deadline] = [await call("eth_blockNumber"), Date.now() + 10_000];
  while ((await call("eth_blockNumber")) === firstNumber) {
    assert.ok(Date.now() < deadline, "the chain made no further block");
    await sleep(500);
  }
});

// Expected to fail: STUCK-70 in `docs/known-issues.md`.
test("a wait for a confirmation by `newHeads` outlives a restart", { todo: "STUCK-70" }, async (context) => {
  const account = privateKeyToAccount(network.accounts[14].privateKey);
  const raw = await account.signTransaction({ chainId, nonce: 1, to: account.address, gas: 21_000n, maxFeePerGas: 1n });
  const { transactionHash } = await call("eth_sendRawTransactionSync", raw);
  await openSubscription(context, rpcUrls[0], "eth_getTransactionReceipt", transactionHash);
  await restartOperator();
  const { items } = await openSubscription(context, rpcUrls[0], "eth_subscribe", "newHeads");
  for (const deadline = Date.now() + 10_000; items.length === 0; await sleep(500)) {
    assert.ok(Date.now() < deadline, "STUCK-70: the chain made no further block");
  }
});

test("an equal payment with the `latest` nonce is refused after a restart, and a retry succeeds", async (context) => {
  const account = privateKeyToAccount(network.accounts[15].privateKey);
  const signWithLatestNonce = async () => {
    const nonce = Number(await call("eth_getTransactionCount", account.address, "latest"));
    return account.signTransaction({ chainId, nonce, to: account.address, gas: 21_000n, maxFeePerGas: 1n });
  };
  context.after(() => signalRole("sequencer", "SIGCONT"));
  signalRole("sequencer", "SIGSTOP");
  const first = await signWithLatestNonce();
  const hash = await call("eth_sendRawTransaction", first);
  await restartOperator();
  assert.equal(await call("eth_sendRawTransaction", first), hash);
  await sleep(1_100);
  await assertError(rpcUrls[0], -32003, /repeated send/, "eth_sendRawTransaction", await signWithLatestNonce());
});
