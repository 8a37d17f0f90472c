/** viem's own transactions through `createTransport`, against mock endpoints. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createWalletClient, keccak256 } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { Endpoint } from "../src/endpoint.js";
import { createTransport, getChain, type NetworkFile } from "../src/index.js";
import { getRetryIntervalMs } from "../src/network.js";
import { waitUntil } from "./support/devnet.js";
import type { Answer } from "./support/lying-endpoint.js";
import { CHAIN_ID, genesis, startEndpoints } from "./support/mock-chain.js";

/** Admits every transaction, and never counts one in its nonce. */
const laggingAnswer: Answer = (method, [parameter]) => {
  if (method === "eth_sendRawTransaction") return keccak256(parameter);
  const defaults = { type: "0x2", nonce: "0x0", gas: "0x5208", maxFeePerGas: "0x1", maxPriorityFeePerGas: "0x0" };
  return method === "eth_fillTransaction" ? { raw: "0x", tx: { ...defaults, chainId: "0x7", ...parameter } } : "0x0";
};

async function createTransfer(context: TestContext, answers: Answer[]) {
  return createNetworkTransfer((await startEndpoints(context, answers)).network);
}

function createNetworkTransfer(network: NetworkFile) {
  const account = privateKeyToAccount(generatePrivateKey());
  const wallet = createWalletClient({
    account,
    chain: getChain(network, CHAIN_ID),
    transport: createTransport(network, CHAIN_ID),
  });
  return () => wallet.sendTransaction({ to: account.address, value: 1n });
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

test("one fast refusal does not outweigh slow admissions", async (context) => {
  const refusal = { code: -32000, message: "insufficient funds" };
  const refusingAnswer: Answer = (method, params) =>
    method === "eth_sendRawTransaction" ? Promise.reject(refusal) : laggingAnswer(method, params);
  const slowAnswer: Answer = (method, params) =>
    setTimeout(method === "eth_sendRawTransaction" ? 1000 : 300, laggingAnswer(method, params));
  const sendTransfer = await createTransfer(context, [refusingAnswer, slowAnswer, slowAnswer]);
  assert.match(await sendTransfer(), /^0x/);
});

const repeatingAnswer: Answer = (method, params) =>
  method === "eth_sendRawTransaction"
    ? Promise.reject({ code: -32003, message: "repeated send: a repeat", data: keccak256(params[0]) })
    : laggingAnswer(method, params);

test("a node that has just admitted a transaction counts as admitting it", async (context) => {
  for (const answers of [
    [repeatingAnswer, laggingAnswer],
    [laggingAnswer, repeatingAnswer],
  ]) {
    assert.match(await (await createTransfer(context, answers))(), /^0x/);
  }
  // The nodes admit the first submission, and their answers are lost.
  const loseAnswer: Answer = () => Promise.reject({ code: -32603, message: "internal error" });
  let answer = loseAnswer;
  const sendingAnswer: Answer = (method, params) =>
    (method === "eth_sendRawTransaction" ? answer : laggingAnswer)(method, params);
  const sendTransfer = await createTransfer(context, [sendingAnswer, sendingAnswer]);
  await assert.rejects(sendTransfer(), /can execute until nonce 0 is used/);
  answer = repeatingAnswer;
  assert.match(await sendTransfer(), /^0x/);
});

test("a transfer that another process has just sent to two endpoints is a repeated send", async (context) => {
  const sendTransfer = await createTransfer(context, [repeatingAnswer, repeatingAnswer, repeatingAnswer]);
  await assert.rejects(sendTransfer(), /repeated send/);
});

test("a new transfer goes to the second endpoint only after the first has answered or is overdue", async (context) => {
  // Otherwise two processes could each be the first sender on one of the endpoints.
  const arrivalTimesMs: number[] = [];
  const answer: Answer = (method, params) => {
    if (method === "eth_sendRawTransaction") arrivalTimesMs.push(performance.now());
    return repeatingAnswer(method, params);
  };
  const { network } = await startEndpoints(context, [answer, answer]);
  const account = privateKeyToAccount(generatePrivateKey());
  const serializedTransaction = await account.signTransaction({ chainId: CHAIN_ID, gasPrice: 1n });
  const client = createWalletClient({ transport: createTransport(network, CHAIN_ID) });
  const startMs = performance.now();
  await assert.rejects(client.sendRawTransaction({ serializedTransaction }), /repeated send/);
  assert.ok(
    arrivalTimesMs[1] - startMs >= 240,
    `the second endpoint was asked after ${arrivalTimesMs[1] - startMs} ms`,
  );
});

test("a transfer reads its nonce twice from the first endpoint and goes there, although others are faster", async (context) => {
  const [first, ...others] = [0, 1, 2].map(() => context.mock.fn(laggingAnswer));
  const { network } = await startEndpoints(context, [first, ...others]);
  context.mock.getter(Endpoint.prototype, "latencyMs", function (this: Endpoint) {
    return this.name === new URL(network.base.rpcUrls[0]).origin ? 200 : 0;
  });
  await createNetworkTransfer(network)();
  const countCalls = (method: string) => first.mock.calls.filter((call) => call.arguments[0] === method).length;
  await waitUntil("both reads and the submission", () => {
    return countCalls("eth_getTransactionCount") >= 2 && countCalls("eth_sendRawTransaction") === 1;
  });
});

test("concurrent equal transfers never report one transaction twice", async (context) => {
  const sendTransfer = await createTransfer(context, [laggingAnswer, laggingAnswer]);
  const results = await Promise.allSettled([sendTransfer(), sendTransfer(), sendTransfer()]);
  const hashes = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
  assert.ok(hashes.length > 0);
  assert.deepEqual(hashes, [...new Set(hashes)]);
});
