/** A node that restarts while it cannot fetch the ordered batches, and so cannot finish restoring its pool. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { repositoryRoot, startDevnetWithSpec, waitUntil } from "./support/devnet.js";
import { getResult } from "./support/rpc.js";

const { network, signalRole } = await startDevnetWithSpec(
  "storage_count = 4\n",
  "--settings",
  join(repositoryRoot, "sdk/typescript/test/support/one-megabyte-pool.toml"),
);
const [{ chainId, rpcUrls }] = network.rollups;
const call = getResult.bind(null, rpcUrls[0]);
const operator = network.nodes.find(({ name }) => name === "operator-0")!;
const getStatus = async (hash: string) => (await call("interlane_getTransactionStatus", hash))?.status;

/** The devnet stops the new process too. */
async function restartOperator() {
  const fetchNumber = () => call("eth_blockNumber").catch(() => null);
  process.kill(operator.pid, "SIGKILL");
  await waitUntil("the exit", async () => !(await fetch(`${operator.metricsUrl}/ready`).catch(() => null)));
  const child = spawn(operator.command[0], operator.command.slice(1), { stdio: "ignore" });
  child.unref();
  operator.pid = child.pid!;
  await waitUntil("an answer", fetchNumber);
}

/** Returns how many records of the operator's transaction log name `hash`. */
function countRecords(hash: string) {
  const directory = join(operator.dataDir, "rpc/transactions");
  const names = readdirSync(directory).filter((name) => name.endsWith(".segment"));
  const text = names.map((name) => readFileSync(join(directory, name), "hex")).join("");
  return text.split(hash.slice(2)).length - 1;
}

test("a transaction that is dropped while another is retried stays dropped after a restart", async (context) => {
  const keys = [generatePrivateKey(), ...network.accounts.slice(0, 3).map(({ privateKey }) => privateKey)];
  const [spender, payer, evicted, rival] = keys.map((key) => privateKeyToAccount(key));
  const sendTransaction = async (account: typeof payer, fields: object) => {
    const defaults = { chainId, nonce: 0, to: spender.address, gas: 2_000_000n, maxFeePerGas: 1n };
    return call("eth_sendRawTransaction", await account.signTransaction({ ...defaults, ...fields }));
  };
  for (const role of ["verifier", "storage"]) context.after(() => signalRole(role, "SIGCONT"));
  signalRole("verifier", "SIGSTOP");
  const funding = await sendTransaction(payer, { value: 10n ** 12n });
  await waitUntil("the funding", async () => (await getStatus(funding)) === "pending");
  // A preview precedes the base block.
  const getHeight = async () => (await call("interlane_getNodeStatus")).base.finalizedHeight;
  const height = await getHeight();
  await waitUntil("later base blocks", async () => (await getHeight()) > height + 20);
  signalRole("storage", "SIGSTOP");
  await sendTransaction(spender, {});
  await restartOperator();

  const [data, hashes] = [`0x${"00".repeat(60_000)}`, [] as string[]];
  for (let nonce = 1; nonce < 8; nonce++) hashes.push(await sendTransaction(evicted, { nonce, data }));
  for (const nonce of [1, 2]) await sendTransaction(rival, { nonce, data });
  assert.equal(await getStatus(hashes[6]), "dropped");
  await waitUntil("the record of the drop", () => countRecords(hashes[6]) === 2);
  await restartOperator();
  for (const role of ["verifier", "storage"]) signalRole(role, "SIGCONT");
  await sendTransaction(evicted, { nonce: 0 });
  await waitUntil("the execution", async () => (await getStatus(hashes[5]).catch(() => null)) === "executed");
  assert.equal(await call("eth_getTransactionCount", evicted.address, "pending"), "0x7");
});
