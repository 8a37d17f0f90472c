/** What a sender is told once its transaction is admitted, on a devnet whose query queue is short. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { JsonRpcProvider, Wallet, WebSocketProvider } from "ethers";
import { createPublicClient, createWalletClient, custom, fallback, http, keccak256, numberToHex, zeroHash } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import WebSocket from "ws";
import { createTransport, getChain } from "../src/index.js";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, openSubscription, postJson } from "./support/rpc.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/short-query-queue.toml");
const { network, signalRole } = await startDevnet("--settings", settingsPath);
const [rollup] = network.rollups;
const [url] = rollup.rpcUrls;
const call = getResult.bind(null, url);

function signPayment(accountIndex: number, nonce: number, value = 1n, chainId = rollup.chainId) {
  const account = privateKeyToAccount(network.accounts[accountIndex].privateKey);
  return account.signTransaction({ chainId, nonce, value, to: account.address, gas: 21_000n, maxFeePerGas: 1n });
}

test("concurrent synchronous sends each get their receipt, in whatever order their nonces arrive", async (context) => {
  const transactions = await Promise.all(Array.from({ length: 600 }, (_, index) => signPayment(index % 2, index >> 1)));
  const [socket, replies] = [new WebSocket(url.replace(/^http/, "ws")), [] as any[]];
  context.after(() => socket.terminate());
  await once(
    socket.on("message", (data) => replies.push(JSON.parse(String(data)))),
    "open",
  );
  for (const id of [...transactions.keys()].map((index) => index ^ 6)) {
    socket.send(JSON.stringify(createRequest("eth_sendRawTransactionSync", [transactions[id]], id)));
  }
  await waitUntil("every reply", () => replies.length === transactions.length);
  for (const { id, result, error } of replies)
    assert.equal(result?.transactionHash ?? error, keccak256(transactions[id]));
});

test("the synchronous sends of a batch wait together", async () => {
  const transactions = await Promise.all([2, 1, 0].map((nonce) => signPayment(2, nonce)));
  const requests = transactions.map((transaction, id) =>
    createRequest("eth_sendRawTransactionSync", [transaction], id),
  );
  assert.deepEqual(
    (await postJson(url, requests)).map(({ result, error }: any) => result?.transactionHash ?? error),
    transactions.map((transaction) => keccak256(transaction)),
  );
});

test("a synchronous send behind a nonce gap is not pooled, and an invalid timeout is the default", async () => {
  const gapped = await signPayment(3, 4);
  assert.equal((await assertError(url, 6, /nonce gap/, "eth_sendRawTransactionSync", gapped)).data, "0x0");
  assert.equal(await call("eth_getTransactionByHash", keccak256(gapped)), null);
  for (const [nonce, timeout] of [0, -1, "soon", 2 ** 70].entries()) {
    assert.equal((await call("eth_sendRawTransactionSync", await signPayment(3, nonce), timeout)).status, "0x1");
  }
  const address = network.accounts[3].address;
  assert.equal(await call("eth_getTransactionCount", address, "pending"), numberToHex(4));
});

test("bytes that have executed get their hash or receipt again, and only other bytes are refused", async () => {
  const transaction = await signPayment(4, 0);
  const receipt = await call("eth_sendRawTransactionSync", transaction);
  for (const nodeUrl of rollup.rpcUrls) {
    await waitUntil("the receipt", () => getResult(nodeUrl, "eth_getTransactionReceipt", receipt.transactionHash));
    assert.equal(await getResult(nodeUrl, "eth_sendRawTransaction", transaction), receipt.transactionHash);
    assert.deepEqual(await getResult(nodeUrl, "eth_sendRawTransactionSync", transaction), receipt);
  }
  const batch = [transaction, await signPayment(4, 0, 2n)].map((raw) => createRequest("eth_sendRawTransaction", [raw]));
  assert.deepEqual(
    (await postJson(url, batch)).map(({ result, error }: any) => result ?? error.code),
    [receipt.transactionHash, -32021],
  );
});

test("simultaneous sends of the same bytes all succeed, unless their nonce was read for each", async () => {
  const { address } = network.accounts[7];
  const methods = ["eth_sendRawTransaction", "eth_sendRawTransactionSync"];
  for (const [nonce, [method, readCount]] of methods
    .flatMap((name) => [[name, 0] as const, [name, 2] as const])
    .entries()) {
    const transaction = await signPayment(7, nonce);
    for (let index = 0; index < readCount; index++) await call("eth_getTransactionCount", address, "pending");
    const replies = await postJson(
      url,
      [0, 1].map((id) => createRequest(method, [transaction], id)),
    );
    const errors = replies.flatMap(({ error }: any) =>
      error ? [[error.code, error.data, error.message.split(":")[0]]] : [],
    );
    assert.deepEqual(errors, readCount ? [[-32003, keccak256(transaction), "repeated send"]] : []);
    await waitUntil("the receipt", () => call("eth_getTransactionReceipt", keccak256(transaction)));
  }
});

test("viem's fallback gets the hash from the same or another node after a lost answer", async () => {
  const account = privateKeyToAccount(network.accounts[2].privateKey);
  const requestAndLoseHash = async ({ method, params }: any) => {
    const result = await call(method, ...(params ?? []));
    if (method !== "eth_sendRawTransaction") return result;
    await waitUntil("the receipt", () => call("eth_getTransactionReceipt", result));
    throw new Error("connection reset");
  };
  for (const nodeUrl of rollup.rpcUrls.slice(0, 2)) {
    const transport = fallback([custom({ request: requestAndLoseHash }), http(nodeUrl)]);
    const wallet = createWalletClient({ account, chain: getChain(network, rollup.name), transport });
    const hash = await wallet.sendTransaction({ to: account.address, value: 1n });
    assert.equal((await call("eth_getTransactionReceipt", hash)).status, "0x1");
  }
});

test("of viem's concurrent equal synchronous payments one succeeds, also after a long stall", async (context) => {
  const [account, chain] = [privateKeyToAccount(network.accounts[2].privateKey), getChain(network, rollup.name)];
  for (const transport of [http(url, { timeout: 120_000 }), createTransport(network, rollup.name)]) {
    const wallet = createWalletClient({ account, chain, transport });
    const prepareRequest = () => wallet.prepareTransactionRequest({ to: account.address, value: 1n });
    const requests = await Promise.all([prepareRequest(), prepareRequest()]);
    const stallMs = wallet.transport.type === "http" ? 11_000 : 0;
    if (stallMs) signalRole("sequencer", "SIGSTOP");
    context.after(() => signalRole("sequencer", "SIGCONT"));
    const results = Promise.allSettled(requests.map((request) => wallet.sendTransactionSync(request)));
    await sleep(stallMs);
    signalRole("sequencer", "SIGCONT");
    assert.equal((await results).filter(({ status }) => status === "fulfilled").length, 1);
  }
});

/** Signs a payment whose nonce was read twice, and stops the sequencers. */
async function prepareStalledPayment(context: TestContext) {
  const readNonce = async () => Number(await call("eth_getTransactionCount", network.accounts[19].address, "pending"));
  const transaction = await signPayment(19, Math.max(await readNonce(), await readNonce()));
  signalRole("sequencer", "SIGSTOP");
  context.after(async () => {
    signalRole("sequencer", "SIGCONT");
    await waitUntil("the receipt", () => call("eth_getTransactionReceipt", keccak256(transaction)));
  });
  return transaction;
}

test("a repeated synchronous send is refused before its timeout", async (context) => {
  const transaction = await prepareStalledPayment(context);
  const requests = [0, 1].map((id) => createRequest("eth_sendRawTransactionSync", [transaction, 1000], id));
  const replies = await postJson(url, requests);
  assert.deepEqual(new Set(replies.map(({ error }: any) => error?.code)), new Set([4, -32003]));
});

for (const method of ["eth_sendRawTransactionSync", "eth_sendRawTransaction"]) {
  test(`${method} is refused while an older synchronous send of its bytes waits`, async (context) => {
    const transaction = await prepareStalledPayment(context);
    const firstReply = postJson(url, createRequest("eth_sendRawTransactionSync", [transaction]));
    await waitUntil("the admission", () => call("interlane_getTransactionStatus", keccak256(transaction)));
    await sleep(1_200);
    // The earlier reads expire on a slow machine.
    for (const _ of [0, 1]) await call("eth_getTransactionCount", network.accounts[19].address, "latest");
    const parameters = method.endsWith("Sync") ? [transaction, 100] : [transaction];
    await assertError(url, -32003, /repeated send/, method, ...parameters);
    signalRole("sequencer", "SIGCONT");
    assert.equal((await firstReply).result.status, "0x1");
  });
}

test("a synchronous send can be repeated at once after its timeout", async (context) => {
  const transaction = await prepareStalledPayment(context);
  for (const _ of [0, 1]) await assertError(url, 4, /not finalized/, "eth_sendRawTransactionSync", transaction, 50);
  const reply = call("eth_sendRawTransactionSync", transaction);
  signalRole("sequencer", "SIGCONT");
  assert.equal((await reply).status, "0x1");
});

test("equal payments with the `latest` nonce are refused for as long as the first is not finalized", async (context) => {
  const signWithLatestNonce = async () =>
    signPayment(17, Number(await call("eth_getTransactionCount", network.accounts[17].address, "latest")));
  context.after(() => signalRole("sequencer", "SIGCONT"));
  signalRole("sequencer", "SIGSTOP");
  const hash = await call("eth_sendRawTransaction", await signWithLatestNonce());
  for (const _ of [0, 1]) {
    await sleep(1_200);
    const error = await assertError(
      url,
      -32003,
      /repeated send/,
      "eth_sendRawTransaction",
      await signWithLatestNonce(),
    );
    assert.equal(error.data, hash);
  }
  signalRole("sequencer", "SIGCONT");
  await waitUntil("the receipt", () => call("eth_getTransactionReceipt", hash));
  const receipt = await call("eth_sendRawTransactionSync", await signWithLatestNonce());
  assert.notEqual(receipt.transactionHash, hash);
});

test("an equal payment after a failover is refused or takes the next nonce", { todo: "PAY-25" }, async (context) => {
  const [account, chain] = [privateKeyToAccount(network.accounts[18].privateKey), getChain(network, rollup.name)];
  const sendPayment = (nodeUrl: string) =>
    createWalletClient({ account, chain, transport: http(nodeUrl) }).sendTransaction({
      to: account.address,
      value: 1n,
    });
  context.after(() => signalRole("sequencer", "SIGCONT"));
  signalRole("sequencer", "SIGSTOP");
  const [firstHash, secondHash] = [await sendPayment(url), await sendPayment(rollup.rpcUrls[1]).catch(() => null)];
  signalRole("sequencer", "SIGCONT");
  await waitUntil("the receipt", () => call("eth_getTransactionReceipt", firstHash));
  assert.notEqual(secondHash, firstHash);
});

test("viem's fallback does not take a repeated send to the next node", async () => {
  const [account, chain] = [privateKeyToAccount(network.accounts[1].privateKey), getChain(network, rollup.name)];
  const wallet = createWalletClient({ account, chain, transport: fallback(rollup.rpcUrls.map((url) => http(url))) });
  const prepareRequest = () => wallet.prepareTransactionRequest({ to: account.address, value: 1n });
  const requests = await Promise.all([prepareRequest(), prepareRequest()]);
  const results = await Promise.allSettled(requests.map((request) => wallet.sendTransaction(request)));
  assert.equal(results.filter(({ status }) => status === "fulfilled").length, 1);
});

test("of ethers' concurrent equal payments, only one succeeds", async (context) => {
  const [provider, payment] = [new JsonRpcProvider(url), { to: Wallet.createRandom().address, value: 1n }];
  context.after(() => provider.destroy());
  const wallet = new Wallet(network.accounts[8].privateKey, provider);
  const raw = await wallet.signTransaction(await wallet.populateTransaction(payment));
  const results = await Promise.allSettled([0, 1].map(() => provider.broadcastTransaction(raw)));
  assert.equal(results.filter(({ status }) => status === "fulfilled").length, 1);
  await waitUntil("the receipt", () => call("eth_getTransactionReceipt", keccak256(raw as `0x${string}`)));
});

for (const [name, createProvider] of [
  ["HTTP", () => new JsonRpcProvider(url)],
  ["WebSocket", () => new WebSocketProvider(url.replace(/^http/, "ws"))],
] as const) {
  test(`each of ethers' equal payments over ${name} arrives`, async (context) => {
    const [provider, payment] = [createProvider(), { to: Wallet.createRandom().address, value: 1n }];
    context.after(() => provider.destroy());
    const wallet = new Wallet(network.accounts[8].privateKey, provider);
    for (let index = 0; index < 10; index++) {
      const response = await wallet.sendTransaction(payment);
      if (name === "WebSocket" || index === 9) await response.wait(1, 60_000);
    }
    assert.equal(await call("eth_getBalance", payment.to), numberToHex(10));
  });
}

test("a receipt is held although its address has just read the block number", async () => {
  const requests = [createRequest("eth_blockNumber", [], 0), createRequest("eth_getTransactionReceipt", [zeroHash], 1)];
  const startMs = performance.now();
  assert.equal((await postJson(url, requests))[1].result, null);
  // A lower bound holds on a machine of any speed.
  assert.ok(performance.now() - startMs > 900, "the answer came at once");
});

test("newHeads repeats only the newest header after a receipt from above the block number", async (context) => {
  let nonce = 4;
  const sendTransfer = async () => call("eth_sendRawTransactionSync", await signPayment(7, nonce++));
  // The rule covers 2 s, which a loaded machine can miss.
  const { items, newest } = await waitUntil("an attempt within the rule's time", async () => {
    const { items: headers, sendRequest } = await openSubscription(context, url, "eth_chainId");
    const readMs = performance.now();
    await sendRequest("eth_blockNumber", []);
    const [first, second] = [await sendTransfer(), await sendTransfer()];
    const requestMs = performance.now();
    await sendRequest("eth_getTransactionReceipt", [first.transactionHash]);
    const isRequestTimely = performance.now() - readMs < 2_000;
    await sendRequest("eth_subscribe", ["newHeads"]);
    return isRequestTimely && performance.now() - requestMs < 2_000
      ? { items: headers, newest: second.blockNumber }
      : null;
  });
  assert.equal((await waitUntil("a header", () => items[0])).number, newest);
});

for (const { name, chainId, rpcUrls } of [rollup, network.base]) {
  test(`a transaction that leaves the pool of ${name} is reported as dropped`, async () => {
    const send = async (nonce: number, value: bigint) =>
      getResult(rpcUrls[0], "eth_sendRawTransaction", await signPayment(5, nonce, value, chainId));
    const getStatus = (hash: string) => getResult(rpcUrls[0], "interlane_getTransactionStatus", hash);
    const replacedHash = await send(1, 1n);
    const queued = await getStatus(replacedHash);
    assert.deepEqual(
      [queued.status, queued.nonce, queued.message],
      ["queued", 1, "it waits for nonce 0 of its sender"],
    );

    const hash = await send(1, 2n);
    const dropped = await getStatus(replacedHash);
    assert.deepEqual([dropped.status, dropped.reason], ["dropped", "replaced"]);
    const error = await assertError(rpcUrls[0], -32003, /dropped/, "interlane_getMessagesByTransaction", replacedHash);
    assert.deepEqual(error.data, dropped);

    await send(0, 1n);
    await waitUntil("the execution", async () => (await getStatus(hash)).status === "executed");
    assert.equal((await getStatus(replacedHash)).reason, "nonceUsed");
    assert.equal(await getStatus(zeroHash), null);
  });
}

test("a synchronous send outlasts a halt of the base layer, which refuses only new transactions", async () => {
  const [first, second, third] = await Promise.all([0, 1, 2].map((nonce) => signPayment(6, nonce)));
  // `second` waits behind a gap, so it is admitted before the halt and cannot be finalized before it.
  const hash = await call("eth_sendRawTransaction", second);
  const reply = postJson(url, createRequest("eth_sendRawTransactionSync", [second]));
  signalRole("base", "SIGSTOP");
  try {
    await waitUntil("an unready node", async () => !(await call("interlane_getNodeStatus")).isReady);
    assert.equal(await call("eth_sendRawTransaction", second), hash);
    assert.equal((await assertError(url, 4, /not finalized/, "eth_sendRawTransactionSync", second, 50)).data, hash);
    assert.equal((await assertError(url, 5, /base block/, "eth_sendRawTransactionSync", third)).data, keccak256(third));
  } finally {
    signalRole("base", "SIGCONT");
  }
  await waitUntil(
    "the admission",
    async () => (await postJson(url, createRequest("eth_sendRawTransaction", [first]))).result,
  );
  assert.equal((await reply).result?.transactionHash, hash);
});

/** The account's next nonce must be `nonce` on the rollup and on the ledger. */
async function forceEmptyTransfer(accountIndex: number, nonce: number) {
  const data = await call("interlane_encodeForcedTransaction", await signPayment(accountIndex, nonce, 0n));
  const fields = { chainId: network.base.chainId, nonce, to: network.gateway, data, gas: 2_000_000n, maxFeePerGas: 1n };
  const forcing = await privateKeyToAccount(network.accounts[accountIndex].privateKey).signTransaction(fields);
  await getResult(network.base.rpcUrls[0], "eth_sendRawTransactionSync", forcing);
}

// viem detects a replacement only if it can read the transaction after its first request for the receipt.
async function checkCancellation(context: TestContext, accountIndex: number, maxDelayMs: number) {
  signalRole("sequencer", "SIGSTOP");
  context.after(() => signalRole("sequencer", "SIGCONT"));
  const hash = await call("eth_sendRawTransaction", await signPayment(accountIndex, 0));
  const transaction = call("eth_getTransactionReceipt", hash).then(() => call("eth_getTransactionByHash", hash));
  await Promise.race([transaction, sleep(maxDelayMs)]);
  const [actual] = await Promise.all([transaction, forceEmptyTransfer(accountIndex, 0)]);
  assert.equal(actual?.hash, hash);
}

// The sender cancels well within `submitted_receipt_wait_ms`.
test("a held receipt ends while its replaced transaction can still be read", (context) =>
  checkCancellation(context, 9, 6_000));

test("a transaction that is cancelled at once can be read after its held receipt", { todo: "STUCK-29" }, (context) =>
  checkCancellation(context, 10, 0),
);

// A held lookup would outlast the timeout of `waitUntil`.
test("the receipt of a gapped transaction is not held", async () => {
  const path = join(repositoryRoot, "sdk/typescript/test/support/ten-minute-receipt-wait.toml");
  const { rollups, accounts } = (await startDevnet("--rollups", "2", "--settings", path)).network;
  const [{ chainId, rpcUrls }, account] = [rollups[0], privateKeyToAccount(accounts[0].privateKey)];
  const raw = await account.signTransaction({ chainId, nonce: 1, to: account.address, gas: 21_000n, maxFeePerGas: 1n });
  const hash = await getResult(rpcUrls[0], "eth_sendRawTransaction", raw);
  let reply: any;
  postJson(rpcUrls[0], createRequest("eth_getTransactionReceipt", [hash])).then(
    (value) => (reply = value),
    (error) => (reply = { error }),
  );
  await waitUntil("the reply", () => reply);
  assert.deepEqual([reply.result, reply.error], [null, undefined]);
});

test("viem reports the replacement of a gapped transaction", async () => {
  const hash = await call("eth_sendRawTransaction", await signPayment(11, 1));
  const [replacement, gapFiller] = await Promise.all([signPayment(11, 1, 0n), signPayment(11, 0)]);
  const [answeredMethods, replacements] = [new Set<string>(), [] as unknown[]];
  const request = async ({ method, params = [] }: any) => {
    // viem skips blocks that it learns of during a download, so its second poll follows the replacement.
    if (method === "eth_blockNumber" && answeredMethods.has(method))
      await waitUntil("the replacement", () => call("eth_getTransactionReceipt", keccak256(replacement)));
    return call(method, ...params).finally(() => answeredMethods.add(method));
  };
  const receipt = createPublicClient({ transport: custom({ request }) }).waitForTransactionReceipt({
    hash,
    pollingInterval: 100,
    onReplaced: ({ reason, replacedTransaction }) => replacements.push([reason, replacedTransaction.hash]),
  });
  await waitUntil("viem's first search for a replacement", () => answeredMethods.has("eth_getBlockByNumber"));
  for (const raw of [replacement, gapFiller]) await call("eth_sendRawTransaction", raw);
  assert.equal((await receipt).transactionHash, keccak256(replacement));
  assert.deepEqual(replacements, [["cancelled", hash]]);
});

// As in an overload, the chain makes blocks while the transaction stays unordered.
test(
  "a transaction that is cancelled on a busy chain can be read after its held receipt",
  { todo: "STUCK-29" },
  async (context) => {
    let isFinished = false;
    const forceBlocks = async () => {
      for (let nonce = 0; !isFinished; nonce++) await forceEmptyTransfer(12, nonce);
    };
    await Promise.all([forceBlocks(), checkCancellation(context, 13, 3_000).finally(() => (isFinished = true))]);
  },
);
