/** viem's own transactions through `createTransport`, against mock endpoints. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createWalletClient, keccak256 } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { createTransport, getChain } from "../src/index.js";
import { getRetryIntervalMs } from "../src/network.js";
import type { Answer } from "./support/lying-endpoint.js";
import { CHAIN_ID, genesis, startEndpoints } from "./support/mock-chain.js";

/** Admits every transaction, and never counts one in its nonce. */
const laggingAnswer: Answer = (method, [parameter]) => {
  if (method === "eth_sendRawTransaction") return keccak256(parameter);
  const defaults = { type: "0x2", nonce: "0x0", gas: "0x5208", maxFeePerGas: "0x1", maxPriorityFeePerGas: "0x0" };
  return method === "eth_fillTransaction" ? { raw: "0x", tx: { ...defaults, chainId: "0x7", ...parameter } } : "0x0";
};

async function createTransfer(context: TestContext, answers: Answer[]) {
  const { network } = await startEndpoints(context, answers);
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

test("a node that has just admitted a transaction counts as admitting it", async (context) => {
  const answer: Answer = (method, params) =>
    method === "eth_sendRawTransaction"
      ? Promise.reject({ code: -32003, message: "repeated send: a repeat", data: keccak256(params[0]) })
      : laggingAnswer(method, params);
  const sendTransfer = await createTransfer(context, [answer, answer]);
  assert.match(await sendTransfer(), /^0x/);
});

test("concurrent equal transfers never report one transaction twice", async (context) => {
  const sendTransfer = await createTransfer(context, [laggingAnswer, laggingAnswer]);
  const results = await Promise.allSettled([sendTransfer(), sendTransfer(), sendTransfer()]);
  const hashes = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
  assert.ok(hashes.length > 0);
  assert.deepEqual(hashes, [...new Set(hashes)]);
});
