/** viem's own transactions through `createTransport`, against mock endpoints. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createWalletClient, keccak256, numberToHex, type Hex, type LocalAccount } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { Endpoint } from "../src/endpoint.js";
import { createTransport, getChain, type NetworkFile } from "../src/index.js";
import { getRetryIntervalMs } from "../src/network.js";
import type { Answer } from "./support/lying-endpoint.js";
import { CHAIN_ID, genesis, startEndpoints } from "./support/mock-chain.js";

const BALANCE = 10n ** 18n;

/** Admits every transaction, and never counts one in its nonce. */
const laggingAnswer: Answer = (method, [parameter]) => {
  if (method === "eth_sendRawTransaction") return keccak256(parameter);
  if (method === "eth_getBalance") return numberToHex(BALANCE);
  const defaults = { type: "0x2", nonce: "0x0", gas: "0x5208", maxFeePerGas: "0x1", maxPriorityFeePerGas: "0x0" };
  return method === "eth_fillTransaction" ? { raw: "0x", tx: { ...defaults, chainId: "0x7", ...parameter } } : "0x0";
};

async function createTransfer(context: TestContext, answers: Answer[]) {
  return createNetworkTransfer((await startEndpoints(context, answers)).network);
}

function createNetworkTransfer(
  network: NetworkFile,
  account = privateKeyToAccount(generatePrivateKey()),
  fields: { gas?: bigint; nonce?: number; value?: bigint } = {},
) {
  const wallet = createWalletClient({
    account,
    chain: getChain(network, CHAIN_ID),
    transport: createTransport(network, CHAIN_ID),
  });
  return () => wallet.sendTransaction({ to: account.address, value: 1n, ...fields });
}

test("consecutive equal transfers are distinct, although the endpoints lag", async (context) => {
  const sendTransfer = await createTransfer(context, [laggingAnswer, laggingAnswer]);
  assert.notEqual(await sendTransfer(), await sendTransfer());
});

test("an acknowledged transfer keeps its nonce after the retry interval, and is submitted again", async (context) => {
  const answer = context.mock.fn(laggingAnswer);
  const sendTransfer = await createTransfer(context, [answer, laggingAnswer]);
  const first = await sendTransfer();
  await setTimeout(getRetryIntervalMs(genesis) + 100);
  const second = await sendTransfer();
  const submissions = answer.mock.calls.filter((call) => call.arguments[0] === "eth_sendRawTransaction");
  assert.notEqual(first, second);
  assert.deepEqual(
    submissions.map(({ result }) => result),
    [first, first, second],
  );
});

test("an unconfirmed synchronous send keeps its nonce, and is submitted again", async (context) => {
  let isReady = false;
  const admittedHashes = new Set<Hex>();
  const answer: Answer = (method, params) => {
    if (method !== "eth_sendRawTransaction") return laggingAnswer(method, params);
    if (!isReady) return Promise.reject({ code: -32002, message: "not ready" });
    admittedHashes.add(keccak256(params[0]));
    return keccak256(params[0]);
  };
  const { network } = await startEndpoints(context, [answer, answer]);
  const account = privateKeyToAccount(generatePrivateKey());
  const serializedTransaction = await account.signTransaction({ chainId: CHAIN_ID, gasPrice: 1n });
  const client = createWalletClient({ transport: createTransport(network, CHAIN_ID) });
  await assert.rejects(client.sendRawTransactionSync({ serializedTransaction }), { code: 4 });
  isReady = true;
  const nonce = await client.request<any>({ method: "eth_getTransactionCount", params: [account.address, "pending"] });
  assert.deepEqual([nonce, [...admittedHashes]], ["0x1", [keccak256(serializedTransaction)]]);
});

test("one fast refusal does not outweigh slow admissions", async (context) => {
  const refusal = { code: -32000, message: "insufficient funds" };
  const refusingAnswer: Answer = (method, params) =>
    method === "eth_sendRawTransaction" ? Promise.reject(refusal) : laggingAnswer(method, params);
  const slowAnswer: Answer = (method, params) =>
    setTimeout(method === "eth_sendRawTransaction" ? 1000 : 300, laggingAnswer(method, params));
  const sendTransfer = await createTransfer(context, [refusingAnswer, slowAnswer, slowAnswer]);
  assert.match(await sendTransfer(), /^0x/);
});

test("a node that has just admitted a transaction counts as admitting it", async (context) => {
  const answer: Answer = (method, params) =>
    method === "eth_sendRawTransaction"
      ? Promise.reject({ code: -32003, message: "repeated send: a repeat", data: keccak256(params[0]) })
      : laggingAnswer(method, params);
  const sendTransfer = await createTransfer(context, [answer, answer]);
  assert.match(await sendTransfer(), /^0x/);
});

test("equal transfers of two processes have different hashes", async (context) => {
  const { network } = await startEndpoints(context, [laggingAnswer, laggingAnswer]);
  const account = privateKeyToAccount(generatePrivateKey());
  let randomValue = 0;
  context.mock.method(crypto, "getRandomValues", (array: Uint32Array) => array.fill(++randomValue));
  for (const fields of [{}, { gas: 21_000n }, { nonce: 0 }]) {
    const sendTransfer = () => createNetworkTransfer(structuredClone(network), account, fields)();
    assert.notEqual(await sendTransfer(), await sendTransfer());
  }
});

test("equal transfers of two processes have different hashes while the endpoints quote different fees", async (context) => {
  const createAnswer =
    (price: Hex): Answer =>
    (method, [parameter]) => {
      const results: Record<string, unknown> = {
        eth_gasPrice: price,
        eth_estimateGas: "0x5208",
        eth_getBlockByNumber: { baseFeePerGas: "0x1" },
      };
      const request = method === "eth_fillTransaction" ? { maxFeePerGas: price, ...parameter } : parameter;
      return results[method] ?? laggingAnswer(method, [request]);
    };
  const { network } = await startEndpoints(context, (["0x10", "0x11", "0x12"] as const).map(createAnswer));
  const account = privateKeyToAccount(generatePrivateKey());
  let randomValue = 0;
  context.mock.method(crypto, "getRandomValues", (array: Uint32Array) => array.fill(++randomValue));
  const sendTransfer = () => createNetworkTransfer(structuredClone(network), account)();
  assert.notEqual(await sendTransfer(), await sendTransfer());
});

test("the salt never raises a transfer's cost above the balance", async (context) => {
  const { network } = await startEndpoints(context, [laggingAnswer, laggingAnswer]);
  const [account, chain] = [privateKeyToAccount(generatePrivateKey()), getChain(network, CHAIN_ID)];
  const wallet = createWalletClient({ account, chain, transport: createTransport(network, CHAIN_ID) });
  for (const fields of [{}, { gas: 21_000n }, { maxFeePerGas: 1n }, { gasPrice: 1n }]) {
    for (const feeBudget of [21_000n, 21_100n, 63_000n, 210_000n]) {
      const request = { to: account.address, value: BALANCE - feeBudget, ...fields };
      const { gas, maxFeePerGas, gasPrice } = await wallet.prepareTransactionRequest(request as any);
      assert.ok(gas! * (maxFeePerGas ?? gasPrice)! <= feeBudget, `gas ${gas}, maxFeePerGas ${maxFeePerGas}`);
    }
  }
});

test(
  "equal transfers of two processes that set gas and fees have different hashes",
  { todo: "PAY-43" },
  async (context) => {
    const { network } = await startEndpoints(context, [laggingAnswer, laggingAnswer]);
    const account = privateKeyToAccount(generatePrivateKey());
    const request = { to: account.address, value: 1n, gas: 21_000n, maxFeePerGas: 1n, maxPriorityFeePerGas: 0n };
    const sendTransfer = () => {
      const transport = createTransport(structuredClone(network), CHAIN_ID);
      return createWalletClient({ account, chain: getChain(network, CHAIN_ID), transport }).sendTransaction(request);
    };
    assert.notEqual(await sendTransfer(), await sendTransfer());
  },
);

for (const [condition, randomStep, value] of [
  ["that draw one salt", 4096, 1n],
  ["whose balance covers no salt", 1, BALANCE - 21_000n],
] as const) {
  test(`equal transfers of two processes ${condition} have different hashes`, { todo: "PAY-43" }, async (context) => {
    const { network } = await startEndpoints(context, [laggingAnswer, laggingAnswer]);
    const account = privateKeyToAccount(generatePrivateKey());
    let randomValue = 0;
    context.mock.method(crypto, "getRandomValues", (array: Uint32Array) => array.fill((randomValue += randomStep)));
    const sendTransfer = () => createNetworkTransfer(structuredClone(network), account, { value })();
    assert.notEqual(await sendTransfer(), await sendTransfer());
  });
}

test("a transfer goes to the first endpoint, however slow, and waits before the next if its nonce is taken", async (context) => {
  // Otherwise two processes could each take the nonce on one of the endpoints.
  const arrivals: { index: number; timeMs: number }[] = [];
  const createAnswer =
    (index: number): Answer =>
    (method, params) => {
      if (method !== "eth_sendRawTransaction") return laggingAnswer(method, params);
      arrivals.push({ index, timeMs: performance.now() });
      return Promise.reject({ code: -32005, message: "replacement transaction underpriced" });
    };
  const { network } = await startEndpoints(context, [0, 1].map(createAnswer));
  context.mock.getter(Endpoint.prototype, "latencyMs", function (this: Endpoint) {
    return this.name === new URL(network.base.rpcUrls[0]).origin ? 2000 : 0;
  });
  const account = privateKeyToAccount(generatePrivateKey());
  const serializedTransaction = await account.signTransaction({ chainId: CHAIN_ID, gasPrice: 1n });
  const client = createWalletClient({ transport: createTransport(network, CHAIN_ID) });
  const startMs = performance.now();
  await assert.rejects(client.sendRawTransaction({ serializedTransaction }), /underpriced/);
  const delayMs = arrivals.find(({ index }) => index === 1)!.timeMs - startMs;
  // In a stall, the process that has taken the nonce reaches the second endpoint after 275 ms.
  assert.ok(delayMs >= 400, `the second endpoint was asked after ${delayMs} ms`);
});

test("one endpoint's short answer does not replace logs that exceed viem's limit", async (context) => {
  const logs = [{ data: "0x01" }, { data: "0x02" }];
  const answer: Answer = (method, [, cursor]) => {
    if (method === "eth_getLogs") return [{ data: "0".repeat(11 << 20) }];
    return method === "interlane_getLogPage" ? { logs: [logs[cursor ?? 0]], nextCursor: cursor ? null : 1 } : "0x1";
  };
  const lie: Answer = (method, params) => (method === "eth_getLogs" ? [] : answer(method, params));
  for (const answers of [
    [lie, answer],
    [lie, answer, answer],
  ]) {
    const { network } = await startEndpoints(context, answers);
    const client = createWalletClient({ transport: createTransport(network, CHAIN_ID) });
    assert.deepEqual(await client.request<any>({ method: "eth_getLogs", params: [{}] }), logs);
  }
});

test("concurrent equal transfers never report one transaction twice", async (context) => {
  const sendTransfer = await createTransfer(context, [laggingAnswer, laggingAnswer]);
  const results = await Promise.allSettled([sendTransfer(), sendTransfer(), sendTransfer()]);
  const hashes = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
  assert.ok(hashes.length > 0);
  assert.deepEqual(hashes, [...new Set(hashes)]);
});

test("of equal transfers with one nonce only the first succeeds, however late the other is signed", async (context) => {
  const { network } = await startEndpoints(context, [laggingAnswer, laggingAnswer]);
  const wallet = createWalletClient({
    chain: getChain(network, CHAIN_ID),
    transport: createTransport(network, CHAIN_ID),
  });
  const signTransfer = async (account: LocalAccount, fields: object) => {
    const request = await wallet.prepareTransactionRequest({ account, to: account.address, ...fields });
    return { serializedTransaction: await account.signTransaction(request as any) };
  };
  const allLimits = { gas: 21_000n, maxFeePerGas: 1n, maxPriorityFeePerGas: 0n };
  for (const fields of [{}, { value: 1n, data: "0xAB" }, allLimits]) {
    const account = privateKeyToAccount(generatePrivateKey());
    const [first, second] = [await signTransfer(account, fields), await signTransfer(account, fields)];
    await wallet.sendRawTransaction(first);
    await setTimeout(1100);
    await assert.rejects(wallet.sendRawTransaction(second), /repeated send/);
  }

  // A transfer that was filled once can be retried, although another one was filled with its nonce.
  const account = privateKeyToAccount(generatePrivateKey());
  const [, transfer] = [await signTransfer(account, { data: "0x01" }), await signTransfer(account, { data: "0x02" })];
  const hash = await wallet.sendRawTransaction(transfer);
  await setTimeout(1100);
  assert.equal(await wallet.sendRawTransaction(transfer), hash);
});
