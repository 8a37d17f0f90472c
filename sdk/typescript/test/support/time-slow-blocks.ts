/** Times payments between two rollups of a new devnet with `--rollups 8`, while the others execute slow blocks. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { type Hex, encodeFunctionData, http, parseEventLogs, zeroAddress } from "viem";
import { gatewayAbi } from "../../src/index.js";
import type { DevnetFile } from "./devnet.js";
import { PAIR, PAIRING_ADDRESS } from "./pairing.js";
import { createWallet } from "./wallet.js";

const PAYMENT_INTERVAL_MS = 40;
/** Deploys code that calls BLAKE2 with 437,500 rounds, whatever its own input. */
const SLOW_CONTRACT: Hex = "0x766206acfc60e01b5f525f5f60d55f60095afa50000000005f5260176009f3";

const network: DevnetFile = JSON.parse(readFileSync(process.argv[2], "utf8"));
const nonces = network.rollups.map(() => 0);
const transports = network.rollups.map(({ rpcUrls }) => http(rpcUrls[0], { timeout: 60_000 })({}));

const callRollup = (index: number, method: string, parameter: Hex): Promise<any> =>
  transports[index].request({ method, params: [parameter] });

function signTransaction(index: number, fields: { to?: Hex; data: Hex; gas: bigint; value?: bigint }) {
  const { account, chain } = createWallet(network, network.rollups[index]);
  return account.signTransaction({ ...fields, chainId: chain.id, nonce: nonces[index]++, gasPrice: 1n });
}

function signMessage(source: number, destination: number, recipient: Hex, value: bigint, gas: bigint, payload: Hex) {
  const args = [BigInt(network.rollups[destination].chainId), recipient, zeroAddress, value, 0n, gas, payload] as const;
  const data = encodeFunctionData({ abi: gatewayAbi, functionName: "send", args });
  return signTransaction(source, { to: network.gateway, data, value, gas: gas + 300_000n });
}

async function timePayment(index: number) {
  const scheduledAt = performance.now() + index * PAYMENT_INTERVAL_MS;
  await sleep(index * PAYMENT_INTERVAL_MS);
  const payment = await signMessage(0, 1, network.accounts[1].address, 5n, 0n, "0x");
  const { logs } = await callRollup(0, "eth_sendRawTransactionSync", payment);
  const [event] = parseEventLogs({ abi: gatewayAbi, eventName: "MessageQueued", logs });
  while (!(await callRollup(1, "eth_getTransactionReceipt", event.args.messageId))) await sleep(10);
  return Math.round(performance.now() - scheduledAt);
}

/** Sends `count` transactions to each rollup of `indexes`, and times `paymentCount` payments from then on. */
async function timePayments(
  subject: string,
  paymentCount: number,
  load?: { indexes: number[]; count: number; sign: (index: number) => Promise<Hex> },
) {
  const indexes = load?.indexes.flatMap((index) => Array<number>(load.count).fill(index)) ?? [];
  const transactions = await Promise.all(indexes.map((index) => load!.sign(index)));
  await Promise.all(transactions.map((raw, position) => callRollup(indexes[position], "eth_sendRawTransaction", raw)));
  const durations = await Promise.all(Array.from({ length: paymentCount }, (_, index) => timePayment(index)));
  durations.sort((left, right) => left - right);
  const [p50, p99] = [0.5, 0.99].map((ratio) => durations[Math.ceil(ratio * paymentCount) - 1]);
  console.log(`${subject}: p50 ${p50} ms, p99 ${p99} ms`);
}

const deployment = await signTransaction(3, { data: SLOW_CONTRACT, gas: 500_000n });
const { contractAddress } = await callRollup(3, "eth_sendRawTransactionSync", deployment);
const probe = await signTransaction(3, { to: contractAddress, data: "0x", gas: 8_000_000n });
assert(Number((await callRollup(3, "eth_sendRawTransactionSync", probe)).gasUsed) > 7_000_000);

await timePayments("warm-up", 50);
await timePayments("idle", 200);
await timePayments("12 pairing transactions on each of six rollups", 150, {
  indexes: [2, 3, 4, 5, 6, 7],
  count: 12,
  sign: (index) =>
    signTransaction(index, { to: PAIRING_ADDRESS, data: `0x${PAIR.join("").repeat(40)}`, gas: 16_000_000n }),
});
await timePayments("600 BLAKE2 messages of 8 million gas", 400, {
  indexes: [2],
  count: 600,
  sign: (index) => signMessage(index, 3, contractAddress, 0n, 8_000_000n, "0x01"),
});
