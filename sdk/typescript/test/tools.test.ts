/** Unmodified ethers, web3.py, cast and forge against a devnet. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startDevnet } from "./support/devnet.js";
import { createForgeProject, defineToolTests } from "./support/tools.js";
import { createWallet } from "./support/wallet.js";

const DEADLINE_SECONDS = 30;

const devnet = await startDevnet();
const { directory, network } = devnet;
const idleRollup = network.rollups[2];
const deadlineArguments = [network.rollups[0].chainId, DEADLINE_SECONDS].map(String);
const runTool = createForgeProject(join(directory, "forge-known-issues"), ["KnownIssues.s.sol"]);

async function checkScript(signature: string, ...scriptArguments: string[]) {
  const script = ["script", "script/KnownIssues.s.sol", "--sig", signature, ...scriptArguments];
  const options = ["--broadcast", "--timeout", "20", "--private-key", network.accounts[3].privateKey];
  assert.match(await runTool(idleRollup, "forge", ...script, ...options), /ONCHAIN EXECUTION COMPLETE & SUCCESSFUL/);
}

/** Makes the latest block of `rollup` older than the deadline. */
async function waitUntilIdle(rollup: typeof idleRollup) {
  const wallet = createWallet(network, rollup);
  await wallet.sendTransactionSync({ to: wallet.account.address });
  await sleep((DEADLINE_SECONDS + 1) * 1000);
}

defineToolTests(devnet);

test("a forge script's deadline from block.timestamp holds on an idle rollup", async () => {
  await waitUntilIdle(idleRollup);
  await checkScript("sendWithDeadline(uint64,uint64)", ...deadlineArguments);
});

test("that deadline also holds on a rollup that the script selects itself", { todo: "STUCK-56" }, async () => {
  const rollup = network.rollups[1];
  await waitUntilIdle(rollup);
  await checkScript("sendFromFork(string,uint64,uint64)", rollup.rpcUrls[0], ...deadlineArguments);
});

test("a forge script deploys with the default CREATE2 deployer", () => checkScript("deployWithSalt()"));
