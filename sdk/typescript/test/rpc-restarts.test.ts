/** What a node still knows of its clients after it has been killed. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { encodeFunctionData, erc20Abi, keccak256 } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, postJson } from "./support/rpc.js";

const { network, signalRole } = await startDevnet();
const [{ chainId, rpcUrls }] = network.rollups;
const call = getResult.bind(null, rpcUrls[0]);
const operator = network.nodes.find(({ name }) => name === "operator-0")!;
const fetchReadiness = () => fetch(`${operator.metricsUrl}/ready`).catch(() => null);

/** The devnet stops the new process too. */
async function restartOperator() {
  process.kill(operator.pid, "SIGKILL");
  await waitUntil("the exit", async () => !(await fetchReadiness()));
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
  await restartOperator();
  assert.deepEqual(await call("eth_getFilterChanges", id), secondLogs);
  assert.deepEqual(await call("eth_getFilterChanges", unmatchedId), []);
  assert.equal(await call("eth_uninstallFilter", id), true);
  await assertError(rpcUrls[0], -32000, /filter not found/, "eth_getFilterChanges", id);
});
