/** Applications that retry, and the project's own clients, on saturated nodes. None may pay twice. */

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { JsonRpcProvider, Wallet } from "ethers";
import {
  BaseError,
  createWalletClient,
  fallback,
  http,
  isHash,
  parseTransaction,
  type Address,
  type Hex,
  type Transport,
} from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { interlaneActions } from "../src/index.js";
import { getRetryIntervalMs } from "../src/network.js";
import { interlaneBinary, repositoryRoot, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { createProxy, startLyingEndpoint, type Answer } from "./support/lying-endpoint.js";
import { getResult } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

const [QUEUED_CODE, OVERLOADED_CODE] = [4, -32005];

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/one-megabyte-pool.toml");
const { directory, network, signalRole } = await startDevnet("--settings", settingsPath);
const [source, destination] = network.rollups;
const reader = createWallet(network, source);
const createAddress = () => privateKeyToAddress(generatePrivateKey());

/** Sends transactions of decreasing sizes to every endpoint, until none admits even the smallest from this account. */
async function fillPools(accountIndex: number) {
  const account = privateKeyToAccount(network.accounts[accountIndex].privateKey);
  // The priority fee keeps other transactions from evicting these.
  const fields = { chainId: source.chainId, gas: 2_000_000n, maxFeePerGas: 100n, maxPriorityFeePerGas: 10n };
  let nonce = 0;
  for (const byteCount of [120_000, 20_000]) {
    for (; ; nonce++) {
      const raw = await account.signTransaction({
        ...fields,
        to: account.address,
        nonce,
        data: `0x${"00".repeat(byteCount)}`,
      });
      const results = await Promise.all(
        source.rpcUrls.map((url) => getResult(url, "interlane_sendRawTransactions", [raw])),
      );
      if (results.flat().every((result) => [QUEUED_CODE, OVERLOADED_CODE].includes(result.code))) break;
    }
  }
}

/** Pays 1 wei to `recipient`. Returns null, or the JSON-RPC code or text of the library's error. */
type Send = (recipient: Address) => Promise<unknown>;

function createViemSend(accountIndex: number, transport: Transport): Send {
  const account = privateKeyToAccount(network.accounts[accountIndex].privateKey);
  const client = createWalletClient({ account, chain: reader.chain, transport });
  const findCode = (error: BaseError) => (error.walk() as any).code ?? error.message;
  return (to) => client.sendTransaction({ to, value: 1n }).then(() => null, findCode);
}

async function sendWithEthers(to: Address) {
  const provider = new JsonRpcProvider(source.rpcUrls[0]);
  const sending = new Wallet(network.accounts[3].privateKey, provider).sendTransaction({ to, value: 1n });
  const findCode = (error: any) => (error.error ?? error.info?.error)?.code ?? error.message;
  return sending.then(() => null, findCode).finally(() => provider.destroy());
}

/** cast's default priority fee of 1 wei would overtake. Its npm launcher exits with 0 even after an error. */
async function sendWithCast(to: Address) {
  const signing = ["--private-key", network.accounts[4].privateKey, "--rpc-url", source.rpcUrls[0]];
  const commandLine = ["send", to, "--value", "1", "--async", "--priority-gas-price", "0", ...signing];
  const { stdout, stderr } = await runProgram(
    join(repositoryRoot, "sdk/typescript/node_modules/.bin/cast"),
    commandLine,
  );
  return isHash(stdout.trim()) ? null : Number(stderr.match(/error code (-?\d+)/)?.[1]) || stderr;
}

/** Pays 1 ETH with the command line, on the network in `path`. */
async function sendWithCommand(path: string, accountIndex: number, recipient: Address) {
  const text = `send --from rollup-0 --to rollup-1 --amount 1 --account ${accountIndex} --recipient ${recipient}`;
  return runProgram(interlaneBinary, [...text.split(" "), "--network", path], { env: { XDG_STATE_HOME: directory } });
}

test("an application that signs again after each error gets only -32005, and pays once", async (context) => {
  const sends: Record<string, Send> = {
    viem: createViemSend(1, http()),
    fallback: createViemSend(2, fallback(source.rpcUrls.map((url) => http(url)))),
    ethers: sendWithEthers,
    cast: sendWithCast,
  };
  context.after(() => signalRole("sequencer", "SIGCONT"));
  signalRole("sequencer", "SIGSTOP");
  // A pool limits each sender's share.
  await Promise.all([0, 7, 8, 9].map(fillPools));
  // Each attempt has its own recipient, so that the execution of a refused one shows.
  const applications = Object.entries(sends).map(([name, send]) => {
    const refusedRecipients: Address[] = [];
    const payUntilAdmitted = async () => {
      for (let recipient = createAddress(); ; recipient = createAddress()) {
        const code = await send(recipient);
        if (code === null) return recipient;
        assert.equal(code, OVERLOADED_CODE, name);
        refusedRecipients.push(recipient);
        await sleep(100);
      }
    };
    return { name, refusedRecipients, payment: payUntilAdmitted() };
  });
  const admission = Promise.race(applications.map(({ name, payment }) => payment.then(() => name)));
  const refusals = waitUntil("a refusal of each", () =>
    applications.every(({ refusedRecipients }) => refusedRecipients.length > 0),
  );
  assert.equal(await Promise.race([refusals, admission]), true, "the nodes were not saturated");
  signalRole("sequencer", "SIGCONT");

  for (const [index, { name, refusedRecipients, payment }] of applications.entries()) {
    const address = await payment;
    await waitUntil(`the payment of ${name}`, async () => (await reader.getBalance({ address })) === 1n);
    for (const address of refusedRecipients) assert.equal(await reader.getBalance({ address }), 0n, name);
    for (const url of source.rpcUrls) {
      const readNonce = () => getResult(url, "eth_getTransactionCount", network.accounts[index + 1].address, "pending");
      assert.equal(await waitUntil("the nonce", async () => Number(await readNonce())), 1, name);
    }
  }
});

test("the SDK and the command line let nodes queue a payment, and repeat only its bytes", async (context) => {
  // Until it is released, this endpoint queues every transaction, and loses it.
  let isSaturated = true;
  const [forward, received] = [createProxy(source.rpcUrls[0]), [] as Hex[]];
  const queueTransaction: Answer = (method, params) => {
    received.push(params[0]);
    return isSaturated ? Promise.reject({ code: QUEUED_CODE, message: "queued unchecked" }) : forward(method, params);
  };
  const url = await startLyingEndpoint(
    context,
    createProxy(source.rpcUrls[0], { eth_sendRawTransaction: queueTransaction }),
  );
  const queueingNetwork = { ...network, rollups: [{ ...source, rpcUrls: [url] }, destination] };
  const path = join(directory, "queueing-network.json");
  writeFileSync(path, JSON.stringify(queueingNetwork));
  const wallet = createWallet(network, source, 5).extend(interlaneActions(queueingNetwork));
  const recipient = createAddress();
  const sendWithSdk = async () =>
    wallet.waitForMessageOutcome({
      hash: await wallet.sendMessage({ destination: destination.name, recipient, amount: 1n }),
    });

  const payments = [sendWithCommand(path, 6, recipient), sendWithSdk()];
  await waitUntil("two submissions of each", () => new Set(received).size === 2 && received.length >= 4);
  await sleep(getRetryIntervalMs(network.genesis) / 2);
  payments.push(sendWithSdk());
  await waitUntil("the third payment", () => new Set(received).size === 3);
  isSaturated = false;
  await Promise.all(payments);
  assert.deepEqual(
    [...new Set(received)].map((raw) => parseTransaction(raw).nonce ?? 0),
    [0, 0, 1],
  );
  assert.equal(await wallet.interlane.getBalance({ chain: destination.name, address: recipient }), 10n ** 18n + 2n);
});
