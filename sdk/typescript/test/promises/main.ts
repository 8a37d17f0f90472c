/** A black-box check of the promises under load and faults. `docs/reference/promises.md` describes its options. */

import { execFileSync } from "node:child_process";
import { randomInt } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { parseArgs } from "node:util";
import { findBasePort, interlaneBinary } from "../support/devnet.js";
import { checkRecord, type Violation } from "./check.js";
import { enableClockSteps } from "./clocks.js";
import { Cluster } from "./cluster.js";
import { injectFaults, type Schedule } from "./faults.js";
import { Load } from "./load.js";
import { CHECKS, getEventStatus, parseGatewayEvents } from "./model.js";
import { checkMutations } from "./mutations.js";
import { recordAudits } from "./observers.js";
import { Random } from "./random.js";
import { ChainReader } from "./readers.js";
import { getTimeMs, PAYEE, readRecord, type Setup } from "./record.js";
import { Recorder } from "./recorder.js";

/** The final read starts once no chain has made a block for this long. */
const IDLE_PERIOD_MS = 3_000;
/** A backlog of 87 ms raises this base fee by 1. */
const MIN_BASE_FEE = 1_000;

const { values: options } = parseArgs({
  options: {
    seed: { type: "string", default: String(randomInt(1_000_000)) },
    duration: { type: "string", default: "200" },
    scenario: { type: "string", multiple: true },
    shard: { type: "string" },
    settings: { type: "string" },
    layout: { type: "string" },
    observers: { type: "boolean" },
    "upgrade-from": { type: "string" },
    "rolling-upgrade-from": { type: "string" },
    "validators-last": { type: "boolean" },
    record: { type: "string" },
    mutate: { type: "boolean" },
    keep: { type: "boolean" },
  },
});

function parseInteger(name: "seed" | "duration"): number {
  if (!/^\d+$/.test(options[name])) throw new Error(`--${name} is "${options[name]}", expected a whole number`);
  return Number(options[name]);
}

function parseShard(text: string): Schedule["shard"] {
  const [, number, count] = /^(\d+)\/(\d+)$/.exec(text)?.map(Number) ?? [];
  if (!(number >= 1 && number <= count)) throw new Error(`--shard is "${text}", expected K/N with K from 1 to N`);
  return { index: number - 1, count };
}

async function waitForOutcomes(recorder: Recorder, readers: ChainReader[]) {
  let [blockCount, changeMs, unresolvedCount] = [0, 0, 0];
  await recorder.waitUntil("the outcome of every message", () => {
    for (const status of parseGatewayEvents(readers.flatMap((reader) => reader.gatewayLogs.splice(0))).map(
      getEventStatus,
    )) {
      if (status === "sent") unresolvedCount++;
      if (["executed", "returned", "refunded"].includes(status)) unresolvedCount--;
    }
    const newBlockCount = readers.reduce((sum, reader) => sum + reader.recordedNumber, 0);
    if (newBlockCount !== blockCount) [blockCount, changeMs] = [newBlockCount, getTimeMs()];
    return unresolvedCount === 0 && getTimeMs() > changeMs + IDLE_PERIOD_MS;
  });
}

async function recordRun(seed: number, schedule: Schedule, outputDirectory: string): Promise<string> {
  console.log(`seed ${seed}; the record and the nodes' logs are in ${outputDirectory}`);
  const recordPath = join(outputDirectory, "record.jsonl");
  const recorder = new Recorder(recordPath);
  const basePort = process.env.INTERLANE_BASE_PORT ?? String(await findBasePort());
  let settings = options.settings ? readFileSync(options.settings, "utf8") : "";
  const retentionMs = Number(/^retention_ms\s*=\s*([\d_]+)/m.exec(settings)?.[1].replaceAll("_", "") ?? 0);
  const hasRetention = retentionMs > 0;
  const oldBinary = options["upgrade-from"] ?? options["rolling-upgrade-from"];
  const [firstBinary, hasOldStart] = [resolve(oldBinary ?? interlaneBinary), oldBinary !== undefined];
  // Release 0.4.0 knows neither fee parameters nor payees.
  const hasPayee = execFileSync(firstBinary, ["devnet", "--help"]).includes("--min-base-fee");
  const minBaseFee = hasPayee ? MIN_BASE_FEE : 1;
  const feeOptions = hasPayee ? ["--min-base-fee", String(minBaseFee)] : [];
  // Earlier releases prune only what their own snapshots replace.
  if (hasOldStart && hasRetention) settings = settings.replace("[rollup]", "[rollup]\nsnapshot_interval_ms = 4_000");
  const settingsPath = join(outputDirectory, "settings.toml");
  writeFileSync(settingsPath, hasPayee ? `${settings}\n[relayer]\npayee = "${PAYEE}"\n` : settings);
  if (options.scenario?.some((name) => name.startsWith("step-clocks")) ?? true) enableClockSteps(outputDirectory);
  const devnetCommand = [firstBinary, "devnet", "--base-port", basePort, ...feeOptions];
  // A devnet's genesis cannot name an archiver. So this one keeps everything, and the floor stays at 0 until one change
  // sets both the retention and the archiver.
  if (options.observers && hasRetention && !hasOldStart)
    await Cluster.createDevnet(devnetCommand, outputDirectory, recorder, options.layout);
  const cluster = await Cluster.startDevnet(
    [...devnetCommand, "--settings", settingsPath],
    outputDirectory,
    recorder,
    options.layout,
  );
  cluster.hasDurablePools = !hasOldStart;
  const { chainIds, network } = cluster;
  const load = new Load(cluster, recorder, seed, BigInt(minBaseFee));
  const genesisBlocks = await Promise.all(
    chainIds.map((chainId) =>
      recorder.sendRequest(cluster.getEndpoints(chainId)[0], "eth_getBlockByNumber", "latest", false),
    ),
  );
  const holders = [
    ...new Set([...load.wallets, ...load.contracts, PAYEE, ...genesisBlocks.map(({ result }) => result.miner)]),
  ];
  const assets = network.assets.map(({ address }) => address);
  const setup: Setup = {
    type: "setup",
    seed,
    chainIds,
    assets,
    holders,
    hasRetention,
    retentionMs,
    minBaseFee,
    hasPayee,
    hasOldStart,
  };
  recorder.addEntry(setup);
  const readers = chainIds.map((chainId) => new ChainReader(chainId, cluster, recorder, setup, load));
  await Promise.all(readers.map((reader) => reader.readBalances()));
  cluster.onEndpointAdded = (endpoint) => readers[chainIds.indexOf(endpoint.chainId)].startReaders(endpoint);
  cluster.endpoints.forEach(cluster.onEndpointAdded);
  await recorder.waitForTask("the deployment of the recipients", load.deployRecipients());

  const clients = load.runClients();
  await injectFaults(cluster, load, new Random(`${seed}/faults`), schedule, retentionMs, settingsPath);
  load.isStopping = true;
  await recorder.waitForTask("a receipt for every signed nonce", clients);
  readers.forEach((reader) => (reader.isDraining = true));
  await waitForOutcomes(recorder, readers);

  readers.forEach((reader) => (reader.isStopping = true));
  await cluster.waitForBackfills();
  recorder.addEvent("final-read", "every endpoint");
  await Promise.all(readers.map((reader) => reader.readBalances().then(() => reader.readHistory())));
  if (await cluster.waitUntilReady()) await cluster.recordStatistics();
  if (cluster.getNodes("auditor").length > 0) await recordAudits(cluster);
  await recorder.closeFile();
  await cluster.stopNodes();
  return recordPath;
}

/** Prints the result of each check, with the first violation for each method. */
function printViolations(violations: Violation[]) {
  for (const [check, description] of Object.entries(CHECKS)) {
    const matches = violations.filter((violation) => violation.check === check);
    console.log(`${matches.length === 0 ? "passed" : `FAILED ${matches.length} times`}: ${check} (${description})`);
    for (const method of new Set(matches.map(({ exchange }) => exchange?.method))) {
      const group = matches.filter(({ exchange }) => exchange?.method === method);
      for (const { detail, exchange } of group.slice(0, method ? 1 : 4)) {
        console.log(`  ${detail.slice(0, 300)} (1 of ${group.length})`);
        if (!exchange) continue;
        const { startMs, node, chainId, params } = exchange;
        console.log(
          `    ${new Date(startMs).toISOString()} ${node}/${chainId} ${method} ${JSON.stringify(params).slice(0, 200)}`,
        );
      }
    }
  }
}

for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));
const seed = parseInteger("seed");
const schedule: Schedule = {
  durationMs: parseInteger("duration") * 1000,
  names: options.scenario,
  shard: options.shard === undefined ? undefined : parseShard(options.shard),
  hasObservers: !!options.observers,
  isUpgrade: options["upgrade-from"] !== undefined,
  rollingUpgrade: options["rolling-upgrade-from"] ? { areValidatorsLast: !!options["validators-last"] } : undefined,
};
const outputDirectory = options.record ? undefined : mkdtempSync(join(tmpdir(), "interlane-promises-"));
const entries = await readRecord(options.record ?? (await recordRun(seed, schedule, outputDirectory!)));
const { violations, counts } = checkRecord(entries);
console.log(JSON.stringify(counts));
printViolations(violations);
const hasPassed = (!options.mutate || checkMutations(entries, violations)) && violations.length === 0;
if (hasPassed && outputDirectory && !options.keep) rmSync(outputDirectory, { recursive: true });
process.exit(hasPassed ? 0 : 1);
