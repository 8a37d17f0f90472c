/**
 * Times tracing, simulation and old state at the reference load, and what floods of them cost other wallets. The arguments
 * are further options of `interlane-bench run`, which is beside `INTERLANE_BINARY`.
 *
 * A flood goes to every node of the first rollup, from several addresses. Pauses between the floods give the baseline.
 */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { Agent, request } from "node:http";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const REPETITIONS = 10;
const PHASE_S = 10;
/** A phase's window starts this late, when the previous phase's requests have ended. */
const SETTLING_S = 2;
const FLOOD_ADDRESSES = 8;
const CONNECTIONS_PER_ADDRESS = 2;
const PROBE_INTERVAL_MS = 20;
const MAX_ERROR_BYTES = 1000;
/** `JUMPDEST PUSH0 JUMP`. */
const ENDLESS_LOOP = "0x5b5f56";
/** Reads ever new storage slots until its gas ends. */
const STORAGE_LOOP = "0x5b5a54505f56";
const PHASES = ["pause", "loops", "blocks", "pause", "old state", "simulations", "pause"] as const;
/** The single requests follow the phases. */
const DURATION_S = (PHASES.length + 1) * PHASE_S;
const RATE = 30_000;
const WORKLOAD = fileURLToPath(new URL("../../../../workloads/lanvale.toml", import.meta.url));

type Call = [method: string, ...params: unknown[]];
type Answer = { durationMs: number; byteCount: number; result?: any; error?: { message: string } };

const agent = new Agent({ keepAlive: true });

/** A long answer is only counted, unless `isParsed`. */
async function sendCall(
  url: string,
  addressIndex: number,
  [method, ...params]: Call,
  isParsed = false,
): Promise<Answer> {
  const options = { method: "POST", headers: { "content-type": "application/json" }, agent };
  const start = performance.now();
  const outgoing = request(url, { ...options, localAddress: `127.9.0.${addressIndex + 1}` });
  const [response] = await once(outgoing.end(JSON.stringify({ jsonrpc: "2.0", id: 1, method, params })), "response");
  const chunks: Buffer[] = [];
  let byteCount = 0;
  for await (const chunk of response) {
    byteCount += chunk.length;
    if (isParsed || byteCount < MAX_ERROR_BYTES) chunks.push(chunk);
  }
  const answer = isParsed || byteCount < MAX_ERROR_BYTES ? JSON.parse(Buffer.concat(chunks).toString()) : {};
  return { durationMs: performance.now() - start, byteCount, ...answer };
}

function describeTimes(answers: Answer[]) {
  const times = answers.map(({ durationMs }) => durationMs).sort((left, right) => left - right);
  const [median, p99] = [0.5, 0.99].map((rank) => times[Math.floor(rank * times.length)].toFixed(1));
  const errors = answers.filter(({ error }) => error);
  return `${median}/${p99}${errors.length > 0 ? ` (${errors.length} "${errors[0].error!.message.slice(0, 16)}")` : ""}`;
}

const directory = mkdtempSync(join(tmpdir(), "interlane-tracing-"));
const binary =
  process.env.INTERLANE_BINARY ?? fileURLToPath(new URL("../../../../target/release/interlane", import.meta.url));
const checks = PHASES.map((_, index) => {
  const window = [index * PHASE_S + SETTLING_S, (index + 1) * PHASE_S];
  return `{ name = "phase-${index}", level = "goal", metric = "cross_latency_ms", percentile = 99, max = 1000, window_s = [${window}] }`;
});
const reportPath = join(directory, "report.json");
const options = [
  ["--data-dir", join(directory, "run"), "--report", reportPath],
  ["--set", `duration_s=${DURATION_S}`, "--set", `checks=[${checks}]`],
  ["--set", `streams.background.arrival.rate_tps=[[0, ${RATE}], [${DURATION_S}, ${RATE}]]`],
];
const runner = spawn(
  join(dirname(binary), "interlane-bench"),
  ["run", WORKLOAD, ...options.flat(), ...process.argv.slice(2)],
  {
    stdio: ["ignore", "ignore", "pipe"],
  },
);
const exit = once(runner, "exit");
process.on("exit", () => {
  runner.kill();
  rmSync(directory, { recursive: true, force: true, maxRetries: 10 });
});
/** Time 0 of the workload, from the first line of progress. */
const originMs = await new Promise<number>((resolve) => {
  createInterface(runner.stderr).on("line", (line) => {
    console.error(line);
    const seconds = line.match(/(-?\d+) s {2}sent/)?.[1];
    if (seconds) resolve(performance.now() - 1000 * Number(seconds));
  });
});
const getPhaseStartMs = (index: number) => originMs + 1000 * PHASE_S * index;

const urls: string[] = JSON.parse(readFileSync(join(directory, "run/genesis.json"), "utf8")).rollups[0].rpcUrls;
const query = (...call: Call) => sendCall(urls[0], 0, call, true);
const isGateway = (address: string) => BigInt(address ?? 0) === 0x7786n;
const findSend = (block: any) => block.transactions.find(({ to }: any) => isGateway(to));
const findCall = (block: any) =>
  block.transactions.find(({ from, to, gas }: any) => !isGateway(from) && !isGateway(to) && Number(gas) > 70_000);
const toRequest = ({ from, to, value, input }: any) => ({ from, to, value, input });
let block;
do block = (await query("eth_getBlockByNumber", "latest", true)).result;
while (!findSend(block) || !findCall(block) || (await query("eth_call", toRequest(findCall(block)))).error);
const [send, contractCall] = [findSend(block), findCall(block)].map(toRequest);
const [tracer, lastHash] = [{ tracer: "callTracer" }, block.transactions.at(-1).hash];
const withCode = (code: string) => ({ [send.from]: { code } });

const calls = {
  "last transaction": ["debug_traceTransaction", lastHash, tracer],
  hop: ["interlane_traceHop", lastHash],
  "block, calls": ["debug_traceBlockByNumber", block.number, tracer],
  "block, prestate": ["debug_traceBlockByNumber", block.number, { tracer: "prestateTracer" }],
  "block, steps": ["debug_traceBlockByNumber", block.number],
  traceCall: ["debug_traceCall", contractCall, "latest", tracer],
  "access list": ["eth_createAccessList", contractCall],
  "250 calls": ["eth_simulateV1", { blockStateCalls: Array(250).fill({ calls: [contractCall] }) }],
  route: ["interlane_simulateRoute", send],
  "old balance": ["eth_getBalance", send.from, block.number],
  "old call": ["eth_call", contractCall, block.number],
  "old keys": ["eth_call", { to: send.from }, block.number, withCode(STORAGE_LOOP)],
  loop: ["debug_traceCall", { to: send.from }, "latest", { ...tracer, stateOverrides: withCode(ENDLESS_LOOP) }],
} satisfies Record<string, Call>;
const floods: Record<(typeof PHASES)[number], Call[]> = {
  pause: [],
  loops: [calls.loop],
  blocks: [calls["block, calls"], calls["block, steps"]],
  "old state": [calls["old keys"]],
  simulations: [calls["250 calls"], calls.route],
};

async function repeatCall(endMs: number, intervalMs: number, send: () => Promise<Answer>) {
  const answers = [];
  for (; performance.now() < endMs; await sleep(intervalMs)) answers.push(await send());
  return answers;
}

/** Floods the nodes, and times meanwhile the estimates of wallets, which have addresses of their own. */
async function runPhase(index: number) {
  const [flood, endMs] = [floods[PHASES[index]], getPhaseStartMs(index + 1)];
  const connections = urls.flatMap((url) =>
    Array.from({ length: flood.length > 0 ? FLOOD_ADDRESSES * CONNECTIONS_PER_ADDRESS : 0 }, (_, connection) =>
      repeatCall(endMs, 0, () => sendCall(url, 1 + (connection % FLOOD_ADDRESSES), flood[connection % flood.length])),
    ),
  );
  const probes = await repeatCall(endMs, PROBE_INTERVAL_MS, () =>
    sendCall(urls[0], 100, ["eth_estimateGas", contractCall]),
  );
  return Promise.all(connections).then((answers) => ({ probes, floodAnswers: answers.flat() }));
}

await sleep(Math.max(0, originMs - performance.now()));
const phases = [];
for (const index of PHASES.keys()) {
  phases.push(runPhase(index));
  await sleep(getPhaseStartMs(index + 1) - performance.now());
}
const lines = [`one request at a time, on a block of ${block.transactions.length} receipts; median/p99 in ms`];
for (const [name, call] of Object.entries(calls)) {
  const answers = [];
  for (let count = 0; count < REPETITIONS; count++) answers.push(await sendCall(urls[0], 20 + lines.length, call));
  lines.push(`${name}: ${describeTimes(answers)}, ${Math.ceil(answers[0].byteCount / 1000)} kB`);
}

await exit;
const report = JSON.parse(readFileSync(reportPath, "utf8"));
for (const [index, { probes, floodAnswers }] of (await Promise.all(phases)).entries()) {
  const p99 = report.checks.find(({ name }: any) => name === `phase-${index}`).value;
  const flood = floodAnswers.length > 0 ? `, ${floodAnswers.length} requests ${describeTimes(floodAnswers)}` : "";
  lines.push(`${PHASES[index]}: payments' p99 ${p99}, estimate ${describeTimes(probes)}${flood}`);
}
console.log(lines.join("\n"));
agent.destroy();
