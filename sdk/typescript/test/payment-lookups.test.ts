/** What the explorer, the command line and the SDK say of a payment during stalls, after a replacement and after pruning. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, keccak256, parseTransaction, zeroAddress, zeroHash, type Hash, type Hex } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { gatewayAbi, gatewayAddress, interlaneActions, type NetworkFile, type Payment } from "../src/index.js";
import { launchBrowser } from "./support/browser.js";
import {
  interlaneBinary,
  repositoryRoot,
  runProgram,
  sendWithShortDeadline,
  startDevnet,
  waitForExit,
  waitUntil,
} from "./support/devnet.js";
import { startExplorer } from "./support/explorer.js";
import { createProxy, replaceEndpoints, startLyingEndpoint } from "./support/lying-endpoint.js";
import { createRequest, getResult, postJson } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

/** Creation code that logs 704 KiB of hashes of its own address. */
const LARGE_LOG_CODE = "0x305f525f5b6020812090602001908152620b000081106004575fa0";
/** A node prunes blocks in segments of 32 MiB, and a queue's entries in groups. */
const [LARGE_LOG_COUNT, QUEUE_GROUP_SIZE] = [48, 32];
const [NOT_READY, OVERLOADED] = [-32002, -32005];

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
} as const;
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

/** Writes `networkFile` for the command line, and returns its path. */
function writeNetwork(networkFile: NetworkFile): string {
  const path = join(directory, "command-network.json");
  writeFileSync(path, JSON.stringify(networkFile));
  return path;
}

/** Kills the nodes with `names`, and returns a function that restarts them. */
function killNodes(...names: string[]) {
  const nodes = network.nodes.filter(({ name }) => names.includes(name));
  nodes.forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  return async () => {
    for (const node of nodes) {
      await waitForExit(node);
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
  const { r: _r, s: _s, v: _v, yParity: _yParity, ...fields } = parseTransaction(raw) as any;
  const fees = { maxFeePerGas: fields.maxFeePerGas * 2n, maxPriorityFeePerGas: 1n };
  return privateKeyToAccount(privateKey).signTransaction({ ...fields, ...fees });
}

test("while no rollup finalizes, a delivered payment is not called refundable, and a new one stays pending", async (context) => {
  signalRole("relayer", "SIGSTOP");
  context.after(() => signalRole("relayer", "SIGCONT"));
  const deadlineMs = Date.now() + 10_000;
  const hash = await wallet.sendMessage({ ...payment, deadlineMs: BigInt(deadlineMs) });
  const [message] = await wallet.interlane.waitForMessages({ chain: source.chainId, hash });
  const restartVerifiers = killNodes("verifier-0", "verifier-1");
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
  const restartVerifiers = killNodes("verifier-0", "verifier-1");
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
    replacement ??= repriceTransaction(params[0], privateKey).then(submitTransaction);
    throw { code: -32005, message: "overloaded" };
  };
  const overrides = { eth_sendRawTransaction: replacePayment };
  const proxyUrl = await startLyingEndpoint(context, createProxy(source.rpcUrls[0], overrides));
  const path = writeNetwork({ ...network, rollups: [{ ...source, rpcUrls: [proxyUrl] }, destination] });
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

test("one endpoint's false error is not given as a timeout's cause", async (context) => {
  const forward = createProxy(source.rpcUrls[0]);
  const liarUrl = await startLyingEndpoint(context, (method, params) => {
    if (["interlane_getNodeStatus", "eth_sendRawTransaction"].includes(method)) return forward(method, params);
    if (method === "interlane_getTransactionStatus") return { status: "dropped", reason: "underpriced" };
    throw { code: -32005, message: "max fee per gas less than block base fee" };
  });
  const lyingNetwork = await replaceEndpoints(network, ({ rpcUrls }) =>
    rpcUrls === source.rpcUrls ? [...rpcUrls, liarUrl] : rpcUrls,
  );
  const client = createWallet(network, source, 1).extend(interlaneActions(lyingNetwork));
  context.after(() => signalRole("sequencer", "SIGCONT"));
  signalRole("sequencer", "SIGSTOP");
  const [{ output }, error] = await Promise.all([
    runCommand("send --from rollup-0 --to rollup-1 --amount 1 --account 2 --timeout 6s", writeNetwork(lyingNetwork)),
    client
      .sendMessage(payment)
      .then((hash) => client.waitForMessageOutcome({ hash, timeoutMs: 4000 }))
      .catch((error) => error),
  ]);
  assert.match(output, /the payment may still happen; run/);
  assert.doesNotMatch(output, /base fee/);
  assert.match(error.message, /pass error.payment to resumePayment/);
});

test("one endpoint's false admission does not hide a timeout's cause", async (context) => {
  const startEndpoint = (url: string, index: number) => {
    const refuse = () => Promise.reject({ code: -32005, message: "the pool is full" });
    const overrides = { eth_sendRawTransaction: index === 0 ? () => zeroHash : refuse };
    return startLyingEndpoint(context, createProxy(url, overrides));
  };
  const rpcUrls = await Promise.all(source.rpcUrls.map(startEndpoint));
  const path = writeNetwork({ ...network, rollups: [{ ...source, rpcUrls }, destination] });
  const { code, output } = await runCommand(
    "send --from rollup-0 --to rollup-1 --amount 2 --account 3 --timeout 5s",
    path,
  );
  assert.ok(code === 3 && output.includes("the pool is full"), output);
});

test("after pruning, undelivered payments are listed as the oldest, and failed ones are not shown as paid", async (context) => {
  signalRole("relayer", "SIGSTOP");
  context.after(() => signalRole("relayer", "SIGCONT"));
  const sendMessage = async (fields: object) => {
    const hash = await wallet.sendMessage({ ...payment, ...fields });
    return (await wallet.interlane.waitForMessages({ chain: source.chainId, hash }))[0];
  };
  const { result: expired } = await sendWithShortDeadline((deadlineMs) =>
    sendMessage({ deadlineMs: BigInt(deadlineMs) }),
  );
  const reverted = await sendMessage({ payload: "0x01", allowFailure: true });
  const executed = await sendMessage({});
  const lastBlock = await wallet.getBlockNumber();

  const filler = privateKeyToAccount(network.accounts[4].privateKey);
  // A node is not ready while it executes a block that the verifiers have finalized, and these blocks are slow.
  const postWhenReady = (requests: object[]) =>
    waitUntil("readiness", async () => {
      const answers: any[] = await postJson(source.rpcUrls[0], requests);
      const errors = answers.flatMap(({ error }) => error ?? []);
      const permanentErrors = errors.filter(({ code }) => ![NOT_READY, OVERLOADED].includes(code));
      assert.deepEqual(permanentErrors, []);
      return errors.length === 0 ? answers : null;
    });
  const fetchNonce = async () =>
    Number((await postWhenReady([createRequest("eth_getTransactionCount", [filler.address, "latest"])]))[0].result);
  const executeCalls = async (call: object, count: number) => {
    const firstNonce = await fetchNonce();
    const fields = { chainId: source.chainId, gas: 200_000n, maxFeePerGas: 10n ** 9n, ...call };
    const signCall = (_: unknown, index: number) => filler.signTransaction({ ...fields, nonce: firstNonce + index });
    const transactions = await Promise.all(Array.from({ length: count }, signCall));
    await postWhenReady(transactions.map((raw, id) => createRequest("eth_sendRawTransaction", [raw], id)));
    await waitUntil("the calls", async () => (await fetchNonce()) === firstNonce + count);
  };
  await executeCalls({ data: LARGE_LOG_CODE, gas: 16_000_000n }, LARGE_LOG_COUNT);
  await executeCalls(send, QUEUE_GROUP_SIZE);
  const waitForPruning = (method: string, ...params: unknown[]) =>
    waitUntil(`the pruning of ${method}`, async () => {
      const answers = await Promise.all(source.rpcUrls.map((url) => postJson(url, createRequest(method, params))));
      return answers.every(({ error }) => error?.code === 4444);
    });
  const isPruned = async (url: string) => (await getResult(url, "interlane_getNodeStatus")).earliestBlock > lastBlock;
  await waitUntil("the pruning", async () => {
    // Only a later write ends the full segment.
    await executeCalls({ to: filler.address }, 1);
    return (await Promise.all(source.rpcUrls.map(isPruned))).every(Boolean);
  });
  // A node keeps recent statuses in memory for a minute.
  await killNodes("operator-0", "verifier-0", "verifier-1", "verifier-2")();
  await waitForPruning("interlane_getMessageStatus", executed.id);

  const expectedIds = [await sendMessage({}), executed, reverted, expired].map(({ id }) => id);
  // The explorer and the command line may ask any node.
  for (const url of source.rpcUrls) {
    const request = createRequest("interlane_getMessageStatus", [expectedIds[0]]);
    await waitUntil("the newest message", async () => (await postJson(url, request)).result?.status === "sent");
  }
  const url = await searchExplorer(context, wallet.account.address);
  await waitForText("#result tr", expired.id.slice(0, 10));
  const shownIds = await page
    .locator("#result tr[data-key]")
    .evaluateAll((rows) => rows.map((row) => row.getAttribute("data-key")));
  assert.deepEqual(shownIds, expectedIds);
  const { output } = await runCommand(`status ${wallet.account.address}`);
  assert.deepEqual(output.match(/(?<=^message +)0x\w+/gm), expectedIds);
  await page.goto(url);
  await page.check("[value=age]");
  await waitForText("#waits tr", /rollup-0 → rollup-1.*beyond the retention/);
  await page.locator(`.level-5[data-channel="${source.chainId}-${destination.chainId}"]`).waitFor();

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
