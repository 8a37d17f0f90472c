/** A node's state on the disk, and its memory. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { existsSync, readdirSync, readFileSync, truncateSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Hex } from "viem";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { getResult } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

const STATE_MEMORY_MIB = 16;
/** Creation code that deploys 24 KiB of hashes of its own address. */
const HASHES_CODE = "0x305f525f5b602081209060200190815261600081106004575ff3" as const;
/** Creation code that sets the slots 1 to 512 to their own numbers. */
const STORAGE_CODE = "0x6102005b808055600190038060035700" as const;

const { network } = await startDevnet(
  "--settings",
  join(repositoryRoot, "sdk/typescript/test/support/small-state.toml"),
);
const [url] = network.rollups[0].rpcUrls;
const wallet = createWallet(network, { ...network.rollups[0], rpcUrls: [url] });
const findNode = (expected: string) => network.nodes.find(({ name }) => name === expected)!;
const operator = findNode("operator-0");
const fetchReadiness = () => fetch(`${operator.metricsUrl}/ready`).catch(() => null);
const readMemoryMib = () =>
  Number(readFileSync(`/proc/${operator.pid}/status`, "utf8").match(/RssAnon:\s*(\d+)/)![1]) / 1024;
const initialMib = readMemoryMib();

async function fetchStateMemoryMib() {
  const metrics = await (await fetch(`${operator.metricsUrl}/metrics`)).text();
  return Number(metrics.match(/^interlane_state_memory_bytes (\S+)$/m)![1]) / 2 ** 20;
}

/** The devnet stops the new process too. */
async function restartOperator() {
  process.kill(operator.pid, "SIGKILL");
  await waitUntil("the exit", async () => !(await fetchReadiness()));
  const child = spawn(operator.command[0], operator.command.slice(1), { stdio: "ignore" });
  child.unref();
  operator.pid = child.pid!;
  await waitUntil("readiness", async () => (await fetchReadiness())?.ok);
}

/** Sends `count` deployments, and returns a function that waits until they are final. */
async function sendDeployments(data: Hex, gas: bigint, count: number) {
  const firstNonce = await wallet.getTransactionCount(wallet.account);
  for (let nonce = firstNonce; nonce < firstNonce + count; nonce++) {
    const fields = { chainId: wallet.chain.id, nonce, data, gas, gasPrice: 100_000n };
    await getResult(url, "eth_sendRawTransaction", await wallet.account.signTransaction(fields));
  }
  const isFinal = async () => (await wallet.getTransactionCount(wallet.account)) === firstNonce + count;
  return () => waitUntil("the deployments", isFinal);
}

test("a restarted node stays near its memory limit with three times as much code", async () => {
  const waitForFinality = await sendDeployments(HASHES_CODE, 5_500_000n, 2_048);
  await waitForFinality();
  await sleep(3_000);
  await restartOperator();
  const growthMib = readMemoryMib() - initialMib;
  assert.ok(growthMib < 2 * STATE_MEMORY_MIB, `the memory grew by ${growthMib} MiB`);
});

test("a node's states return to their limit after a stall of finality", async (context) => {
  const verifiers = ["verifier-0", "verifier-1"].map(findNode);
  const resumeVerifiers = () => verifiers.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  context.after(resumeVerifiers);
  verifiers.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  const waitForFinality = await sendDeployments(STORAGE_CODE, 12_000_000n, 600);
  await waitUntil("the excess", async () => (await fetchStateMemoryMib()) > 1.5 * STATE_MEMORY_MIB);
  resumeVerifiers();
  await waitForFinality();
  await waitUntil("the limit", async () => (await fetchStateMemoryMib()) < 1.1 * STATE_MEMORY_MIB);
});

test("a node that cannot read its state restarts by itself, keeps its history, and answers correctly", async () => {
  const hash = await wallet.sendTransaction({ data: STORAGE_CODE, gas: 12_000_000n });
  const { contractAddress } = await wallet.waitForTransactionReceipt({ hash });
  await sleep(3_000);
  await restartOperator();
  const stateDirectory = join(operator.dataDir, "state");
  const shardNames = readdirSync(stateDirectory).filter((name) => name.endsWith(".shard"));
  shardNames.forEach((name) => truncateSync(join(stateDirectory, name)));
  // An abort leaves no process that could answer.
  for (let slot = 1; slot <= 600; slot++) {
    const fetchValue = () => getResult(url, "eth_getStorageAt", contractAddress, `0x${slot.toString(16)}`, "latest");
    assert.equal(Number(await waitUntil("the value", () => fetchValue().catch(() => null))), slot > 512 ? 0 : slot);
  }
  const rebuiltDirectory = join(operator.dataDir, "damaged/rebuilt/1");
  await waitUntil("the end of the rebuild", () => existsSync(rebuiltDirectory));
  assert.deepEqual(readdirSync(rebuiltDirectory), ["state"]);
  assert.equal((await wallet.getTransactionReceipt({ hash })).contractAddress, contractAddress);
  process.kill(operator.pid, 0);
});
