/** What the explorer, the command line and the SDK say of a payment during stalls, after a replacement and after pruning. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { bytesToHex, encodeFunctionData, keccak256, parseTransaction, zeroAddress, type Hash, type Hex } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { gatewayAbi, gatewayAddress, interlaneActions, type NetworkFile, type Payment } from "../src/index.js";
import { launchBrowser } from "./support/browser.js";
import { interlaneBinary, repositoryRoot, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { startExplorer } from "./support/explorer.js";
import { createProxy, replaceEndpoints, startLyingEndpoint } from "./support/lying-endpoint.js";
import { createRequest, getResult, postJson } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

/** Together, these exceed the 32 MiB segment that a node prunes as a unit. */
const FILLER = { count: 360, byteCount: 96_000 };

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/short-retention.toml");
const { directory, network, networkPath, signalRole } = await startDevnet("--settings", settingsPath);
const [source, destination] = network.rollups;
const wallet = createWallet(network, source).extend(interlaneActions(network));
const createAddress = () => privateKeyToAddress(generatePrivateKey());
const payment = { destination: destination.name, recipient: createAddress(), amount: 1n };
const args = [BigInt(destination.chainId), payment.recipient, zeroAddress, 1n, 0n, 0n, "0x"] as const;
const send = {
  to: gatewayAddress,
  value: 1n,
  data: encodeFunctionData({ abi: gatewayAbi, functionName: "send", args }),
};
const browser = await launchBrowser();
after(() => browser.close());
const page = await browser.newPage();

const waitForText = (selector: string, hasText: string | RegExp) =>
  page.locator(selector, { hasText }).first().waitFor();

/** Searches for `query` in a new explorer, and returns the explorer's URL. */
async function searchExplorer(context: TestContext, query: string, networkFile: NetworkFile = network) {
  const { url } = await startExplorer(context, directory, networkFile);
  await page.goto(`${url}#query=${query}`);
  return url;
}

/** Returns the exit code of the command line, and both of its outputs. */
async function runCommand(text: string, path: string = networkPath): Promise<{ code: number; output: string }> {
  const options = { env: { ...process.env, XDG_STATE_HOME: directory } };
  const run = runProgram(interlaneBinary, [...text.split(" "), "--network", path], options);
  const { code = 0, stdout, stderr } = await run.catch((error) => error);
  return { code, output: stdout + stderr };
}

/** Kills two verifiers, so that no rollup finalizes. Returns a function that restarts them. */
function killVerifiers() {
  const nodes = network.nodes.filter(({ role }) => role === "verifier").slice(0, 2);
  nodes.forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  return async () => {
    for (const node of nodes) {
      // The devnet stops the new processes too.
      const child = spawn(node.command[0], node.command.slice(1), { stdio: "ignore" });
      child.unref();
      node.pid = child.pid!;
    }
    const isReady = async ({ metricsUrl }: (typeof nodes)[0]) =>
      (await fetch(`${metricsUrl}/ready`).catch(() => null))?.ok;
    for (const node of nodes) await waitUntil("readiness", () => isReady(node));
  };
}

async function submitTransaction(raw: Hex) {
  await Promise.all(source.rpcUrls.map((url) => postJson(url, createRequest("eth_sendRawTransaction", [raw]))));
  return keccak256(raw);
}

/** Signs the call of `raw` again with twice its fees, as a wallet that speeds it up. */
function repriceTransaction(raw: Hex, privateKey: Hex) {
  const { r, s, v, yParity, ...fields } = parseTransaction(raw) as any;
  const fees = { maxFeePerGas: fields.maxFeePerGas * 2n, maxPriorityFeePerGas: 1n };
  return privateKeyToAccount(privateKey).signTransaction({ ...fields, ...fees });
}

test("while no rollup finalizes, a delivered payment is not called refundable, and a new one stays pending", async (context) => {
  signalRole("relayer", "SIGSTOP");
  context.after(() => signalRole("relayer", "SIGCONT"));
  const deadlineMs = Date.now() + 10_000;
  const hash = await wallet.sendMessage({ ...payment, deadlineMs: BigInt(deadlineMs) });
  const [message] = await wallet.interlane.waitForMessages({ chain: source.chainId, hash });
  const restartVerifiers = killVerifiers();
  try {
    signalRole("relayer", "SIGCONT");
    const listMessages = (url: string, hash: Hash) =>
      getResult(url, "interlane_getMessagesByTransaction", hash).catch(() => null);
    await waitUntil("the delivery", () => listMessages(destination.rpcUrls[0], message.id));
    const pendingHash = await wallet.sendMessage(payment);
    const [pending] = await waitUntil("the execution", () => listMessages(source.rpcUrls[0], pendingHash));

    const url = await searchExplorer(context, pending.id);
    await waitForText(".waiting", "can still be revoked");
    do {
      for (const query of [pending.id, pendingHash]) {
        const answer = await (await fetch(`${url}/api/search?query=${query}`)).text();
        assert.match(answer, /"status":"pending"/);
      }
      await sleep(100);
    } while (Date.now() < deadlineMs + 1000);

    await page.goto(`${url}#query=${message.id}`);
    await waitForText(".waiting", /finalize its delivery on rollup-1\. Its deadline has passed.*still executes/);
    assert.doesNotMatch(await page.locator("#result").innerText(), /refund/);
    const expected = new RegExp(`finalize its delivery on chain ${destination.chainId}`);
    assert.match((await runCommand(`status ${message.id}`)).output, expected);
    assert.match((await wallet.interlane.describeMessage(message))!.waitingFor!, expected);
  } finally {
    await restartVerifiers();
  }
  await waitForText(".status", "executed");
});

test("a failed lookup does not deny a pending payment", async (context) => {
  const failLookup = () => Promise.reject({ code: -32005, message: "overloaded" });
  const overrides: Record<string, typeof failLookup> = {};
  const addProxy = async ({ rpcUrls }: NetworkFile["base"]) => [
    await startLyingEndpoint(context, createProxy(rpcUrls[0], overrides)),
  ];
  const proxiedNetwork = await replaceEndpoints(network, addProxy);
  const restartVerifiers = killVerifiers();
  try {
    const hash = await wallet.sendMessage(payment);
    const url = await searchExplorer(context, hash, proxiedNetwork);
    await waitForText(".status", "pending");
    overrides.interlane_getMessagesByTransaction = failLookup;
    await waitForText(".waiting", "No node answers now");
    const { unavailableChains } = await (await fetch(`${url}/api/search?query=${hash}`)).json();
    assert.ok(unavailableChains.includes(source.chainId));
  } finally {
    await restartVerifiers();
  }
});

test("the hash of a payment that was replaced at a higher fee leads to its replacement", async (context) => {
  const account = privateKeyToAccount(network.accounts[2].privateKey);
  const fields = { chainId: source.chainId, gas: 200_000n, maxFeePerGas: 100n };
  // A pool replaces a transaction only behind a nonce gap.
  const raw = await account.signTransaction({ ...fields, ...send, nonce: 1 });
  const hash = await submitTransaction(raw);
  const replacement = await submitTransaction(await repriceTransaction(raw, network.accounts[2].privateKey));
  await searchExplorer(context, hash);
  await waitForText("#result", new RegExp(`may have signed it again.*${account.address}`, "i"));
  await submitTransaction(await account.signTransaction({ ...fields, to: account.address, nonce: 0 }));
  await wallet.waitForMessageOutcome({ hash: replacement });

  await waitForText("#result", /Its replacement.*may be this payment/);
  assert.doesNotMatch(await page.locator("#result").innerText(), /cancel/);
  await page.click("#result p a");
  await waitForText(".status", "executed");
  const { code, output } = await runCommand(`status ${hash}`);
  assert.ok(code === 3 && output.includes(`interlane status ${replacement}`), output);
});

test("the SDK takes its payment's replacement at a higher fee for that payment", async () => {
  const recipient = createAddress();
  let replacement!: Hash;
  const replacePayment = async ({ raw }: Payment) => {
    replacement = await submitTransaction(await repriceTransaction(raw!, network.accounts[0].privateKey));
    await wallet.waitForMessageOutcome({ hash: replacement });
  };
  const hash = await wallet.sendMessage({ ...payment, recipient, onSigned: replacePayment });
  assert.deepEqual(
    await wallet.waitForMessageOutcome({ hash }),
    await wallet.waitForMessageOutcome({ hash: replacement }),
  );
  assert.equal(await wallet.interlane.getBalance({ chain: destination.chainId, address: recipient }), 1n);
});

test("the command line does not sign a payment again that was replaced at a higher fee", async (context) => {
  // This endpoint speeds up each payment instead of submitting it.
  const { privateKey } = network.accounts[3];
  let replacement: Promise<Hash> | undefined;
  const replacePayment = async (_: string, params: any[]) => {
    replacement ??= repriceTransaction(params.flat()[0], privateKey).then(submitTransaction);
    throw { code: -32005, message: "overloaded" };
  };
  const overrides = { eth_sendRawTransaction: replacePayment, interlane_sendRawTransactions: replacePayment };
  const proxyUrl = await startLyingEndpoint(context, createProxy(source.rpcUrls[0], overrides));
  const path = join(directory, "repricing-network.json");
  writeFileSync(path, JSON.stringify({ ...network, rollups: [{ ...source, rpcUrls: [proxyUrl] }, destination] }));
  const recipient = createAddress();
  const sendCommand = `send --from rollup-0 --to rollup-1 --amount 1 --account 3 --recipient ${recipient} --timeout 20s`;
  const { output } = await runCommand(sendCommand, path);
  const [, hash, ...others] = output.split("submitting transaction ").map((text) => text.slice(0, 66));
  assert.deepEqual(others, []);
  for (const command of [sendCommand, `resume ${hash}`, `status ${hash}`]) {
    const { code, output } = await runCommand(command);
    assert.ok(code === 3 && output.includes(`interlane status ${await replacement}`), `${command}: ${output}`);
  }
  assert.match((await runCommand(`cancel ${hash} --account 3`)).output, /Too late: the same call has executed/);
  await wallet.waitForMessageOutcome({ hash: await replacement! });
  assert.equal(await wallet.interlane.getBalance({ chain: destination.chainId, address: recipient }), 10n ** 18n);
});

test("after pruning, undelivered payments are listed as the oldest, and failed ones are not shown as paid", async (context) => {
  signalRole("relayer", "SIGSTOP");
  context.after(() => signalRole("relayer", "SIGCONT"));
  const sendMessage = async (fields: object) => {
    const hash = await wallet.sendMessage({ ...payment, ...fields });
    return (await wallet.interlane.waitForMessages({ chain: source.chainId, hash }))[0];
  };
  const expired = await sendMessage({ deadlineMs: BigInt(Date.now() + 3000) });
  const reverted = await sendMessage({ payload: "0x01" });
  const executed = await sendMessage({});

  const filler = privateKeyToAccount(network.accounts[4].privateKey);
  const sendFiller = async (nonce: number) => {
    const call = nonce < FILLER.count ? { to: filler.address, data: bytesToHex(randomBytes(FILLER.byteCount)) } : send;
    const fields = { ...call, chainId: source.chainId, nonce, gas: 5_000_000n, maxFeePerGas: 10n ** 9n };
    await getResult(source.rpcUrls[0], "eth_sendRawTransaction", await filler.signTransaction(fields));
  };
  let nonce = 0;
  while (nonce < FILLER.count) await Promise.all(Array.from({ length: 10 }, () => sendFiller(nonce++)));
  /** A node prunes only full groups of a queue's entries, so this sends payments meanwhile. */
  const waitForPruning = (method: string, ...params: unknown[]) =>
    waitUntil(`the pruning of ${method}`, async () => {
      await sendFiller(nonce++);
      const answers = await Promise.all(source.rpcUrls.map((url) => postJson(url, createRequest(method, params))));
      return answers.every(({ error }) => error?.code === 4444);
    });
  await waitForPruning("interlane_getMessageStatus", executed.id);

  signalRole("relayer", "SIGCONT");
  await wallet.interlane.waitForOutcome(reverted);
  await waitForPruning("interlane_getDeliveryProof", destination.chainId, "messages", executed.nonce, 1);
  const restartedUrl = await searchExplorer(context, executed.id);
  await waitForText("#result", /executed, so its recipient was paid.*pruned old blocks/);
  for (const [status, { id }] of Object.entries({ expired, reverted })) {
    await page.goto(`${restartedUrl}#query=${id}`);
    await waitForText("#result", `${status}, so its recipient was not paid`);
    const { code, output } = await runCommand(`status ${id}`);
    assert.ok(code === 1 && output.includes("cannot search every chain"), output);
  }
});
