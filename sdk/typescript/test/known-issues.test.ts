/** Right behavior that the programs still lack. Each test is expected to fail, and names its entry of the README's known issues. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { FallbackProvider, JsonRpcProvider, Wallet } from "ethers";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { getResult } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

const STATE_MEMORY_MIB = 16;
/** Creation code that deploys 24 KiB of hashes of its own address. */
const HASHES_CODE = "0x305f525f5b602081209060200190815261600081106004575ff3" as const;

const { network } = await startDevnet(
  "--settings",
  join(repositoryRoot, "sdk/typescript/test/support/small-state.toml"),
);
const [url] = network.rollups[0].rpcUrls;
const wallet = createWallet(network, { ...network.rollups[0], rpcUrls: [url] });
const operator = network.nodes.find(({ name }) => name === "operator-0")!;
const fetchReadiness = (node: typeof operator) => fetch(`${node.metricsUrl}/ready`).catch(() => null);

/** The devnet stops the new processes too. */
async function restartNodes(nodes: (typeof operator)[]) {
  nodes.forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  for (const node of nodes) {
    await waitUntil("the exit", async () => !(await fetchReadiness(node)));
    const child = spawn(node.command[0], node.command.slice(1), { stdio: "ignore" });
    child.unref();
    node.pid = child.pid!;
  }
  for (const node of nodes) await waitUntil("readiness", async () => (await fetchReadiness(node))?.ok);
}

test("of equal payments through ethers' FallbackProvider, only one succeeds", { todo: "PAY-47" }, async (context) => {
  const provider = new FallbackProvider(network.rollups[0].rpcUrls.map((url) => new JsonRpcProvider(url)));
  context.after(() => provider.destroy());
  const sender = new Wallet(network.accounts[1].privateKey, provider);
  // Within 250 ms, ethers signs both payments with its cached nonce.
  const raw = await sender.signTransaction(await sender.populateTransaction({ to: sender.address, value: 1n }));
  await provider.broadcastTransaction(raw);
  await assert.rejects(provider.broadcastTransaction(raw));
});

test("a restarted node stays near its memory limit with three times as much code", { todo: "KNOWN-8" }, async () => {
  const readMemoryMib = () =>
    Number(readFileSync(`/proc/${operator.pid}/status`, "utf8").match(/RssAnon:\s*(\d+)/)![1]) / 1024;
  const [initialMib, firstNonce] = [readMemoryMib(), await wallet.getTransactionCount(wallet.account)];
  for (let nonce = firstNonce; nonce < firstNonce + 2_048; nonce++) {
    const fields = { chainId: wallet.chain.id, nonce, data: HASHES_CODE, gas: 5_500_000n, gasPrice: 100n };
    await getResult(url, "eth_sendRawTransaction", await wallet.account.signTransaction(fields));
  }
  await waitUntil(
    "the deployments",
    async () => (await wallet.getTransactionCount(wallet.account)) === firstNonce + 2_048,
  );
  await sleep(3_000);
  await restartNodes([operator]);
  const growthMib = readMemoryMib() - initialMib;
  assert.ok(growthMib < 2 * STATE_MEMORY_MIB, `the memory grew by ${growthMib} MiB`);
});
