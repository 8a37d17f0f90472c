/** Measures the CPU time of reads on an otherwise idle node on this machine: `npm run time-queries RPC_URL PID`. */

import { randomBytes, randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { numberToHex } from "viem";
import { createRequest, getResult, postJson } from "./rpc.js";

const DURATION_MS = 3000;
const MICROSECONDS_PER_TICK = 10_000;
const [url, pid] = process.argv.slice(2);

function readCpuMicroseconds() {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return (Number(fields[11]) + Number(fields[12])) * MICROSECONDS_PER_TICK;
}

async function measureCost(subject: string, batchSize: number, method: string, createParams: () => unknown[]) {
  const [start, deadline] = [readCpuMicroseconds(), Date.now() + DURATION_MS];
  let queryCount = 0;
  const sendQueries = async () => {
    for (; Date.now() < deadline; queryCount += batchSize) {
      const requests = Array.from({ length: batchSize }, (_, id) => createRequest(method, createParams(), id));
      const failure = [await postJson(url, batchSize > 1 ? requests : requests[0])].flat().find(({ error }) => error);
      if (failure) throw new Error(failure.error.message);
    }
  };
  await Promise.all(Array.from({ length: 8 }, sendQueries));
  const cost = (readCpuMicroseconds() - start) / queryCount;
  console.log(`${subject}: ${cost.toFixed(1)} µs each, ${Math.round(1e6 / cost)}/s per core, ${queryCount} queries`);
}

const [hashes, messageIds]: string[][] = [[], []];
for (let number = Number(await getResult(url, "eth_blockNumber")); number > 0; number--) {
  const { transactions } = await getResult(url, "eth_getBlockByNumber", numberToHex(number), true);
  for (const { hash, r } of transactions) (BigInt(r) === 0n ? messageIds : hashes).push(hash);
}
console.log(`${hashes.length} transactions and ${messageIds.length} deliveries`);
const selectFrom =
  (values: string[], count = values.length) =>
  () => [values[randomInt(Math.min(count, values.length))]];
for (const [subject, method, createParams] of [
  ["all transactions", "interlane_getMessagesByTransaction", selectFrom(hashes)],
  ["all messages", "interlane_getMessageStatus", selectFrom(messageIds)],
  ["the newest 10,000 transactions", "interlane_getMessagesByTransaction", selectFrom(hashes, 10_000)],
  ["the newest 10,000 messages", "interlane_getMessageStatus", selectFrom(messageIds, 10_000)],
  ["unknown ids", "interlane_getMessageStatus", () => [`0x${randomBytes(32).toString("hex")}`]],
] as const) {
  await measureCost(subject, 500, method, createParams);
}
await measureCost("the chain id, unbatched", 1, "eth_chainId", () => []);
const { transactions } = await getResult(url, "eth_getBlockByNumber", "latest", false);
await measureCost(`the latest block, of ${transactions.length}`, 1, "eth_getBlockByNumber", () => ["latest", false]);
