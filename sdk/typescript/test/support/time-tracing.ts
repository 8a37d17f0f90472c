/**
 * Times tracing and simulation on the first rollup of a network under load, one request at a time. Then it floods that
 * node with the costliest traces for the seconds in the second argument, and times a wallet's estimate meanwhile.
 */

import { readFileSync } from "node:fs";

const REPETITIONS = 20;
const FLOOD_CONNECTIONS = 16;
/** `JUMPDEST PUSH0 JUMP`. */
const ENDLESS_LOOP = "0x5b5f56";

const url: string = JSON.parse(readFileSync(process.argv[2], "utf8")).rollups[0].rpcUrls[0];

async function call(method: string, ...params: unknown[]) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const start = performance.now();
  const text = await (
    await fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body })
  ).text();
  return { durationMs: performance.now() - start, byteCount: text.length, ...JSON.parse(text) };
}

function printTimes(name: string, answers: Awaited<ReturnType<typeof call>>[]) {
  const times = answers.map(({ durationMs }) => durationMs).sort((left, right) => left - right);
  const [median, p99] = [0.5, 0.99].map((rank) => times[Math.floor(rank * times.length)].toFixed(1));
  const errors = answers.filter(({ error }) => error);
  const failures = errors.length > 0 ? `, ${errors.length} errors: ${errors[0].error.message.slice(0, 40)}` : "";
  console.log(`${name}: ${median} / ${p99} ms, ${Math.ceil(answers[0].byteCount / 1000)} kB${failures}`);
}

async function timeCall(name: string, method: string, ...params: unknown[]) {
  const answers = [];
  for (let count = 0; count < REPETITIONS; count++) answers.push(await call(method, ...params));
  printTimes(name, answers);
}

const isGateway = (address: string) => BigInt(address ?? 0) === 0x7786n;
const findSend = (block: any) => block.transactions.find(({ to }: any) => isGateway(to));
const findCall = (block: any) =>
  block.transactions.find(({ from, to, gas }: any) => !isGateway(from) && !isGateway(to) && Number(gas) > 70_000);
const toRequest = ({ from, to, value, input }: any) => ({ from, to, value, input });
let block;
do block = (await call("eth_getBlockByNumber", "latest", true)).result;
while (!findSend(block) || !findCall(block) || (await call("eth_call", toRequest(findCall(block)))).error);
const [send, contractCall] = [findSend(block), findCall(block)].map(toRequest);
const [tracer, lastHash] = [{ tracer: "callTracer" }, block.transactions.at(-1).hash];
const loop = [{ to: send.from }, "latest", { ...tracer, stateOverrides: { [send.from]: { code: ENDLESS_LOOP } } }];

console.log(`a block of ${block.transactions.length} receipts; median / p99`);
await timeCall("first transaction", "debug_traceTransaction", block.transactions[0].hash, tracer);
await timeCall("last transaction", "debug_traceTransaction", lastHash, tracer);
await timeCall("hop", "interlane_traceHop", lastHash);
await timeCall("block, calls", "debug_traceBlockByNumber", block.number, tracer);
await timeCall("block, prestate", "debug_traceBlockByNumber", block.number, { tracer: "prestateTracer" });
await timeCall("block, instructions", "debug_traceBlockByNumber", block.number);
await timeCall("traceCall", "debug_traceCall", contractCall, "latest", tracer);
await timeCall("access list", "eth_createAccessList", contractCall);
await timeCall("simulateV1, 1 call", "eth_simulateV1", { blockStateCalls: [{ calls: [contractCall] }] });
await timeCall("simulateV1, 250 calls", "eth_simulateV1", {
  blockStateCalls: Array(250).fill({ calls: [contractCall] }),
});
await timeCall("route", "interlane_simulateRoute", send);
await timeCall("traceCall, 50M gas", "debug_traceCall", ...loop);
await timeCall("estimate", "eth_estimateGas", contractCall);

const endMs = performance.now() + 1000 * Number(process.argv[3] ?? 0);
async function repeatCall(method: string, ...params: unknown[]) {
  const answers = [await call(method, ...params)];
  while (performance.now() < endMs) answers.push(await call(method, ...params));
  return answers;
}
const floods = Array.from({ length: FLOOD_CONNECTIONS }, (_, index) =>
  index % 2 ? repeatCall("debug_traceCall", ...loop) : repeatCall("debug_traceBlockByNumber", "latest", tracer),
);
printTimes("estimate during the flood", await repeatCall("eth_estimateGas", contractCall));
printTimes("flood", (await Promise.all(floods)).flat());
