/**
 * Times local payments of unmodified viem against any test chain, open-loop, and the CPU that its server uses. Linux only.
 * Arguments: the URL, a funded private key, payments per second, a duration in seconds, and the server's process ids.
 */

import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { createPublicClient, createWalletClient, defineChain, http, publicActions, type Hex } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";

/** The time between two payments of one wallet. */
const WALLET_INTERVAL_S = 2;
const DRAIN_TIMEOUT_MS = 10_000;
const FUNDING_BATCH_SIZE = 200;
const CLOCK_TICK_US = 10_000;

const [url, fundingKey, rateText, secondsText, ...serverPids] = process.argv.slice(2);
const [rate, seconds] = [Number(rateText), Number(secondsText)];
const chain = defineChain({
  id: await createPublicClient({ transport: http(url) }).getChainId(),
  name: "test",
  blockTime: 50,
  nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 },
  rpcUrls: { default: { http: [url] } },
});
let requestCount = 0;

function createClient(key: Hex) {
  const transport = http(url, { onFetchResponse: () => void requestCount++ });
  return createWalletClient({ account: privateKeyToAccount(key), chain, transport }).extend(publicActions);
}

function readServerCpuUs() {
  const fields = serverPids.map((pid) => readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" "));
  return fields.reduce((sum, entry) => sum + Number(entry[11]) + Number(entry[12]), 0) * CLOCK_TICK_US;
}

async function fundWallets(keys: Hex[]) {
  const funder = createClient(fundingKey as Hex);
  const request = { ...(await funder.estimateFeesPerGas()), gas: 21_000n, value: 10n ** 16n };
  let nonce = await funder.getTransactionCount(funder.account);
  for (const [index, key] of keys.entries()) {
    const hash = await funder.sendTransaction({ ...request, to: privateKeyToAddress(key), nonce: nonce++ });
    if ((keys.length - 1 - index) % FUNDING_BATCH_SIZE === 0) await funder.waitForTransactionReceipt({ hash });
  }
}

/** Runs the wallets that the parent assigns, and reports the latency of each completed payment. */
async function runWallets() {
  process.send!("started");
  const [{ wallets, recipient }] = await once(process, "message");
  const clients = (wallets as { key: Hex; offsetMs: number }[]).map(
    ({ key, offsetMs }) => [createClient(key), offsetMs] as const,
  );
  process.send!("ready");
  await once(process, "message");
  const [startMs, latenciesMs] = [performance.now(), [] as number[]];
  const payments = clients.map(async ([client, offsetMs]) => {
    for (let dueMs = startMs + offsetMs; dueMs < startMs + seconds * 1000; dueMs += WALLET_INTERVAL_S * 1000) {
      await sleep(Math.max(0, dueMs - performance.now()));
      const hash = await client.sendTransaction({ to: recipient, value: 1n });
      assert.equal((await client.waitForTransactionReceipt({ hash })).status, "success");
      latenciesMs.push(performance.now() - dueMs);
    }
  });
  await Promise.race([Promise.allSettled(payments), sleep(seconds * 1000 + DRAIN_TIMEOUT_MS)]);
  process.send!({ latenciesMs, requestCount }, () => process.exit());
}

async function measurePayments() {
  const keys = Array.from({ length: rate * WALLET_INTERVAL_S }, generatePrivateKey);
  const recipient = privateKeyToAddress(generatePrivateKey());
  await fundWallets(keys);
  const wallets = keys.map((key, index) => ({ key, offsetMs: (1000 * index) / rate }));
  const processCount = availableParallelism();
  const startChild = async (_: unknown, processIndex: number) => {
    const child = fork(process.argv[1], process.argv.slice(2));
    await once(child, "message");
    child.send({ recipient, wallets: wallets.filter((_, index) => index % processCount === processIndex) });
    await once(child, "message");
    return child;
  };
  const children = await Promise.all(Array.from({ length: processCount }, startChild));
  const initialCpuUs = readServerCpuUs();
  children.forEach((child) => child.send("start"));
  const reports = (await Promise.all(children.map((child) => once(child, "message")))).map(([report]) => report);
  const cpuUs = readServerCpuUs() - initialCpuUs;

  const latenciesMs: number[] = reports.flatMap((report) => report.latenciesMs).sort((left, right) => left - right);
  const [offeredCount, completedCount] = [rate * seconds, latenciesMs.length];
  const balance = await createClient(keys[0]).getBalance({ address: recipient });
  assert.ok(completedCount <= balance && balance <= offeredCount, `balance ${balance}, completed ${completedCount}`);
  const getPercentileMs = (fraction: number) =>
    Math.round(latenciesMs[Math.ceil(fraction * offeredCount) - 1] ?? Infinity);
  const totalRequestCount = reports.reduce((sum, report) => sum + report.requestCount, 0);
  console.log(
    `${completedCount} of ${offeredCount} completed, p50 ${getPercentileMs(0.5)} ms, p99 ${getPercentileMs(0.99)} ms;`,
    `each took ${(totalRequestCount / completedCount).toFixed(1)} requests`,
    `and ${Math.round(cpuUs / completedCount)} µs of server CPU`,
  );
}

await (process.send ? runWallets() : measurePayments());
