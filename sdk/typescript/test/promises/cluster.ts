/** Starts a devnet and controls its processes and disks through `network.json`. Needs Linux. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, cpSync, existsSync, openSync, readdirSync, readFileSync, statSync } from "node:fs";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Hex } from "viem";
import type { Genesis } from "../../src/network.js";
import type { Action, Endpoint } from "./record.js";
import type { Recorder } from "./recorder.js";

export type Node = {
  name: string;
  role: string;
  pid: number;
  /** Of the process, in clock ticks since the boot. */
  startTime?: string;
  dataDir: string;
  command: string[];
  metricsUrl: string;
};
export type Disk = "current" | "empty" | "old";
type Chain = { chainId: number; rpcUrls: string[] };
type NetworkFile = {
  genesis: Genesis & { parameters: { verifierChangeDelay: number } };
  base: Chain;
  rollups: Chain[];
  assets: { address: Hex }[];
  accounts: { address: Hex; privateKey: Hex }[];
  nodes: Node[];
};

const LOG_EVENT_PATTERN = /(set damaged data aside|restarting to reopen the files|loaded a snapshot).*/g;

/** Returns the state letter of each thread that has not exited. */
function readThreadStates(pid: number): string[] {
  try {
    const threads = readdirSync(`/proc/${pid}/task`);
    const states = threads.map((thread) => readFileSync(`/proc/${pid}/task/${thread}/stat`, "utf8").split(") ")[1][0]);
    return states.filter((state) => state !== "Z");
  } catch {
    return existsSync(`/proc/${pid}`) ? ["R"] : [];
  }
}

export const getMetricsPort = ({ metricsUrl }: Node) => Number(new URL(metricsUrl).port);

function readStartTime(pid: number): string | undefined {
  try {
    return readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ")[19];
  } catch {
    return undefined;
  }
}

/** Any new process or thread can take the id of a node that has exited. */
const isRunning = ({ pid, startTime }: Node) => readStartTime(pid) === startTime && readThreadStates(pid).length > 0;

export const isReady = ({ metricsUrl }: Node) =>
  fetch(`${metricsUrl}/ready`, { signal: AbortSignal.timeout(2_000) })
    .then((response) => response.text().then(() => response.ok))
    .catch(() => false);

/** Returns the value of each series of the metric `name`, and none if the node does not answer. */
export async function readMetrics({ metricsUrl }: Node, name: string): Promise<number[]> {
  const text = await fetch(`${metricsUrl}/metrics`, { signal: AbortSignal.timeout(4_000) })
    .then((response) => response.text())
    .catch(() => "");
  return [...text.matchAll(new RegExp(`^${name}\\b.* (\\S+)$`, "gm"))].map((match) => Number(match[1]));
}

function spawnLogged([program, ...commandArguments]: string[], logPath: string) {
  const log = openSync(logPath, "a");
  const child = spawn(program, commandArguments, { stdio: ["ignore", log, log] });
  closeSync(log);
  return child;
}

/** Returns the devnet's process once every node is ready. */
async function spawnDevnet(command: string[], directory: string, recorder: Recorder, layoutPath?: string) {
  if (layoutPath) cpSync(layoutPath, join(directory, "devnet.toml"));
  const logPath = `${directory}.log`;
  const devnet = spawnLogged([...command, "--data-dir", directory], logPath);
  process.on("exit", () => devnet.kill());
  await recorder.waitUntil("network.json", () => {
    assert.equal(devnet.exitCode, null, `the devnet exited: ${readFileSync(logPath, "utf8")}`);
    return existsSync(join(directory, "network.json"));
  });
  return devnet;
}

async function copyDirectory(source: string, target: string) {
  await rm(target, { recursive: true, force: true });
  if (existsSync(source)) await promisify(execFile)("cp", ["-a", "--sparse=always", source, target]);
}

export class Cluster {
  endpoints: Endpoint[];
  /** Whether a restart keeps every admitted transaction, which earlier releases do not promise. */
  hasDurablePools = true;
  onEndpointAdded?: (endpoint: Endpoint) => void;
  readonly chainIds: number[];
  private readonly poolLossCounts = new Map<string, number>();
  private readonly logCursors = new Map<string, { byteCount: number; eventCount: number }>();

  private constructor(
    readonly network: NetworkFile,
    readonly directory: string,
    readonly recorder: Recorder,
  ) {
    const chains = [network.base, ...network.rollups];
    const findNode = (url: string) =>
      network.nodes.find(({ command }) =>
        readFileSync(command.at(-1)!, "utf8").includes(`rpc = "${new URL(url).host}"`),
      )!;
    for (const node of network.nodes) node.startTime = readStartTime(node.pid);
    this.chainIds = chains.map(({ chainId }) => chainId);
    this.endpoints = chains.flatMap(({ chainId, rpcUrls }) =>
      rpcUrls.map((url) => ({ node: findNode(url).name, chainId, url })),
    );
    setInterval(() => network.nodes.forEach((node) => this.recordLogEvents(node)), 500).unref();
    process.on("exit", () => network.nodes.filter(isRunning).forEach(({ pid }) => process.kill(pid, "SIGKILL")));
  }

  /** Every process of the devnet is stopped when this process exits. */
  static async startDevnet(command: string[], outputDirectory: string, recorder: Recorder, layoutPath?: string) {
    const directory = join(outputDirectory, "devnet");
    await spawnDevnet(command, directory, recorder, layoutPath);
    return new Cluster(JSON.parse(readFileSync(join(directory, "network.json"), "utf8")), directory, recorder);
  }

  /** Creates the network that `startDevnet` then resumes. The genesis keeps the history policy of this `command`. */
  static async createDevnet(command: string[], outputDirectory: string, recorder: Recorder, layoutPath?: string) {
    const devnet = await spawnDevnet(command, join(outputDirectory, "devnet"), recorder, layoutPath);
    devnet.kill();
    await once(devnet, "exit");
  }

  getNodes(...roles: string[]): Node[] {
    return this.network.nodes.filter(({ role }) => roles.includes(role));
  }

  /** Returns the nodes that hold the batches and the snapshots. */
  getStorageNodes(): Node[] {
    return this.getNodes(this.getNodes("storage").length > 0 ? "storage" : "base");
  }

  /** A node's peer and RPC ports are the two before its metrics port. */
  findFreeMetricsPort(): number {
    return Math.max(...this.network.nodes.map(getMetricsPort)) + 3;
  }

  getEndpoints(chainId: number): Endpoint[] {
    return this.endpoints.filter((endpoint) => endpoint.chainId === chainId);
  }

  /** Returns how often an endpoint has lost its transaction pool, with its data or by a change of the registry. */
  countPoolLosses({ node, chainId }: Omit<Endpoint, "url">): number {
    return this.poolLossCounts.get(`${node}/${chainId}`) ?? 0;
  }

  recordPoolLoss(node: string, chainIds = this.chainIds) {
    for (const chainId of chainIds)
      this.poolLossCounts.set(`${node}/${chainId}`, this.countPoolLosses({ node, chainId }) + 1);
  }

  /** A node that restarts itself keeps its process id, so only its log shows the loss of its pool. */
  private recordLogEvents(node: Node) {
    const cursor = this.logCursors.get(node.name) ?? { byteCount: 0, eventCount: 0 };
    const byteCount = statSync(this.getLogPath(node)).size;
    if (byteCount === cursor.byteCount) return;
    const lines = readFileSync(this.getLogPath(node), "utf8").match(LOG_EVENT_PATTERN) ?? [];
    for (const line of lines.slice(cursor.eventCount)) {
      if (line.startsWith("loaded")) {
        this.recorder.addEvent("snapshot", node.name);
        continue;
      }
      console.log(`  ${node.name}: ${line.slice(0, 300)}`);
      this.recorder.addEvent(line.includes("damaged") ? "rebuild" : "restart", node.name);
      setTimeout(() => this.recordPoolLoss(node.name), 1_000);
    }
    this.logCursors.set(node.name, { byteCount, eventCount: lines.length });
  }

  countSnapshotImports(node: Node): number {
    return this.countLogMessages(node, "loaded a snapshot");
  }

  countLogMessages(node: Node, message: string): number {
    return readFileSync(this.getLogPath(node), "utf8").split(message).length - 1;
  }

  private getLogPath({ name }: Node): string {
    return join(this.directory, "logs", `${name}.log`);
  }

  async recordStatistics() {
    for (const node of this.getNodes("operator", "verifier")) {
      const metrics = await (await fetch(`${node.metricsUrl}/metrics`)).text();
      const readMetric = (name: string) => Number(metrics.match(new RegExp(`^${name}\\b.* (\\S+)$`, "m"))![1]);
      this.recorder.addEntry({
        type: "statistics",
        node: node.name,
        stateMemoryLimitBytes: readMetric("interlane_state_memory_limit_bytes"),
        stateReadCount: readMetric("interlane_state_reads_total"),
        snapshotImportCount: this.countSnapshotImports(node),
      });
    }
  }

  async addNode(node: Node) {
    await this.startNode(node, "empty");
    this.network.nodes.push(node);
  }

  async removeNode(node: Node) {
    await this.killNode(node, "SIGTERM");
    this.network.nodes.splice(this.network.nodes.indexOf(node), 1);
    this.endpoints = this.endpoints.filter((endpoint) => endpoint.node !== node.name);
    this.recordPoolLoss(node.name);
  }

  async killNode(node: Node, signal: NodeJS.Signals = "SIGKILL") {
    this.signalNode(node, signal === "SIGTERM" ? "terminate" : "kill", signal);
    await this.recorder.waitUntil(`the exit of ${node.name}`, () => !isRunning(node));
  }

  async stopNodes() {
    await Promise.all(this.network.nodes.splice(0).map((node) => this.killNode(node)));
  }

  async startNode(node: Node, disk: Disk) {
    if (disk === "empty") await rm(node.dataDir, { recursive: true, force: true });
    if (disk === "old") await copyDirectory(`${node.dataDir}.backup`, node.dataDir);
    if (disk !== "current") this.recorder.addEvent(disk === "old" ? "restore" : "wipe", node.name);
    this.recorder.addEvent("start", node.name);
    if (disk !== "current" || !this.hasDurablePools) this.recordPoolLoss(node.name);
    node.pid = spawnLogged(node.command, this.getLogPath(node)).pid!;
    node.startTime = readStartTime(node.pid);
  }

  signalNode(node: Node, action: Action, signal: NodeJS.Signals) {
    if (!isRunning(node)) return this.recorder.addEvent("exit", node.name);
    this.recorder.addEvent(action, node.name);
    process.kill(node.pid, signal);
  }

  /** Copies the data directory while the process is paused, which equals a snapshot of its volume. */
  async backUpDisk(node: Node) {
    this.signalNode(node, "pause", "SIGSTOP");
    await this.recorder.waitUntil(`the pause of ${node.name}`, () =>
      readThreadStates(node.pid).every((state) => state === "T"),
    );
    await copyDirectory(node.dataDir, `${node.dataDir}.backup`);
    this.signalNode(node, "resume", "SIGCONT");
  }

  /** Copies the files of a running node one at a time, so that they are from different moments. */
  async backUpFiles({ dataDir }: Node) {
    // `cp` fails on the files that the node deletes meanwhile, and copies the others.
    await copyDirectory(dataDir, `${dataDir}.backup`).catch(() => {});
  }

  /** Records for each node that it has restored what its snapshots skipped. Returns false after a timeout. */
  async waitForBackfills(): Promise<boolean> {
    // The gauges are updated twice a second.
    await sleep(1_000);
    for (const node of this.getNodes("base", "operator", "verifier", "replica")) {
      const isDone = async () => {
        const values = await readMetrics(node, "interlane_rollup_backfill_pending");
        return values.length > 0 && !values.includes(1);
      };
      if (!(await this.recorder.waitUntil(`the backfill of ${node.name}`, isDone))) return false;
      this.recorder.addEvent("backfilled", node.name);
    }
    return true;
  }

  /** Returns false if a node has exited or stays unready. Both are recorded. */
  async waitUntilReady(): Promise<boolean> {
    for (const node of this.network.nodes) {
      if (!(await this.recorder.waitUntil(`readiness of ${node.name}`, () => !isRunning(node) || isReady(node))))
        return false;
      if (!isRunning(node)) {
        this.recorder.addEvent("exit", node.name);
        return false;
      }
    }
    return true;
  }
}
