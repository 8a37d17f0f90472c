/** `interlane_waitForOutcome`, on nodes that host the destination and on nodes that do not. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { zeroAddress, zeroHash } from "viem";
import { gatewayAbi, LightClient } from "../src/index.js";
import { startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, postJson } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

const { network, signalRole } = await startDevnet();
const [source, peer] = network.rollups;
const wallet = createWallet(network, source);
const lightClient = new LightClient(network.genesis);
const method = "interlane_waitForOutcome";

function sendPayment(destination: number, deadline: bigint, gasLimit: bigint) {
  const args = [BigInt(destination), network.accounts[1].address, zeroAddress, 5n, deadline, gasLimit, "0x"] as const;
  return wallet.writeContract({ abi: gatewayAbi, address: network.gateway, functionName: "send", args, value: 5n });
}

/** Makes one call on each endpoint of the source, and checks its proofs. */
async function assertOutcome(hash: `0x${string}`, expectedStatus: string, expectedOutcome: string) {
  const options = { timeoutMs: 60_000, includeProofs: true };
  const results = await Promise.all(source.rpcUrls.map((url) => getResult(url, method, hash, options)));
  for (const { isFinal, transaction, messages, proofs } of results) {
    const [[message], [proof]] = [messages, proofs.messages];
    assert.deepEqual([isFinal, transaction.status, message.status], [true, "executed", expectedStatus]);
    lightClient.verifyTransaction(proofs.transaction, source.chainId, hash);
    lightClient.verifyDelivery(proof.sending, source.chainId, message.destination);
    assert.equal(lightClient.verifyOutcome(proof.outcome, message).status, expectedOutcome);
    assert.equal(proof.return !== null, expectedStatus !== "executed");
    if (proof.return) lightClient.verifyChannel(proof.return, source.chainId, message.destination);
  }
}

test("one call returns a payment's final outcome with its proofs", async () => {
  const reply = await postJson(
    new URL(`/${network.base.chainId}`, source.rpcUrls[0]).href,
    createRequest("eth_chainId"),
  );
  assert.equal(reply.error.code, -32002, "the source's operator must not host the base ledger");
  await assertOutcome(await sendPayment(network.base.chainId, 0n, 0n), "executed", "executed");
  // The second round has earlier returns on the channel.
  for (let round = 0; round < 2; round++) {
    await assertOutcome(await sendPayment(peer.chainId, 0n, 0n), "executed", "executed");
    await assertOutcome(await sendPayment(peer.chainId, 0n, 50_000n), "returned", "reverted");
  }
});

test("a node that does not host the destination reports no reverted message as executed", async () => {
  const ledgerWallet = createWallet(network, network.base);
  const [url, hashes, gasLimits] = [network.base.rpcUrls[0], [] as string[], [0n, 50_000n, 0n, 50_000n, 50_000n, 0n]];
  for (const gasLimit of gasLimits) {
    const args = [BigInt(peer.chainId), network.accounts[1].address, zeroAddress, 5n, 0n, gasLimit, "0x"] as const;
    const request = { abi: gatewayAbi, address: network.gateway, functionName: "send", args, value: 5n } as const;
    hashes.push(await ledgerWallet.writeContract(request));
  }
  const results = await Promise.all(hashes.map((hash) => getResult(url, method, hash, { timeoutMs: 60_000 })));
  assert.deepEqual(
    results.map(({ messages: [{ status, delivered }] }) => [status, delivered]),
    gasLimits.map((gasLimit) => [gasLimit ? "returned" : "executed", null]),
  );
});

test("a call without a timeout reports a final outcome on a node that does not host the destination", async () => {
  const hash = await sendPayment(network.base.chainId, 0n, 0n);
  await assertOutcome(hash, "executed", "executed");
  // The node stops following the channel once no call waits for it.
  await sleep(500);
  const { isFinal, messages } = await getResult(source.rpcUrls[0], method, hash, { timeoutMs: 0 });
  assert.deepEqual([isFinal, messages[0].status], [true, "executed"]);
});

test("at its timeout the call returns the current state", async (context) => {
  const unknown = await getResult(source.rpcUrls[0], method, zeroHash, { timeoutMs: 0 });
  assert.deepEqual(unknown, { isFinal: false, transaction: null, messages: [], proofs: null });
  await assertError(source.rpcUrls[0], -32602, /Invalid params/, method, zeroHash, { timeout: 1 });

  signalRole("relayer", "SIGSTOP");
  context.after(() => signalRole("relayer", "SIGCONT"));
  const hash = await sendPayment(peer.chainId, 0n, 0n);
  const { isFinal, messages } = await waitUntil("the message", async () => {
    const result = await getResult(source.rpcUrls[0], method, hash, { timeoutMs: 500 });
    return result.messages.length > 0 && result;
  });
  assert.deepEqual([isFinal, messages[0].status], [false, "sent"]);
  const outcome = assertOutcome(hash, "executed", "executed");
  signalRole("relayer", "SIGCONT");
  await outcome;
});

test("the outcome is unknown, and not `sent`, while no node of the destination answers", async (context) => {
  const url = network.base.rpcUrls[0];
  const args = [BigInt(peer.chainId), network.accounts[1].address, zeroAddress, 5n, 0n, 0n, "0x"] as const;
  const request = { abi: gatewayAbi, address: network.gateway, functionName: "send", args, value: 5n } as const;
  const hash = await createWallet(network, network.base).writeContract(request);
  assert.equal((await getResult(url, method, hash, { timeoutMs: 60_000 })).messages[0].status, "executed");
  for (const role of ["operator", "verifier"]) {
    signalRole(role, "SIGSTOP");
    context.after(() => signalRole(role, "SIGCONT"));
  }
  // The node knows the outcome for as long as it follows the channel.
  const reply = await waitUntil("another answer", async () => {
    await sleep(1_000);
    const answer = await postJson(url, createRequest(method, [hash, { timeoutMs: 0 }]));
    return !answer.result?.isFinal && answer;
  });
  assert.deepEqual([reply.error?.code, reply.error?.data.status], [-32002, "sent"]);
  assert.match(reply.error.message, /unknown: chain \d+ does not answer/);
});
