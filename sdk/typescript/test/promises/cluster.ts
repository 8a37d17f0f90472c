/** Starts a devnet and controls its processes and disks through `network.json`. Needs Linux. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { closeSync, existsSync, openSync, readdirSync, readFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Hex } from "viem";
import type { Endpoint } from "./record.js";
import type { Recorder } from "./recorder.js";

export type Node = { name: string; role: string; pid: number; dataDir: string; command: string[]; metricsUrl: string };
export type Disk = "current" | "empty" | "old";
type Chain = { chainId: number; rpcUrls: string[] };
type NetworkFile = {
  base: Chain;
  rollups: Chain[];
  assets: { address: Hex }[];
  accounts: { address: Hex; privateKey: Hex }[];
  nodes: Node[];
};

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

const isRunning = ({ pid }: Node) => readThreadStates(pid).length > 0;

function spawnLogged([program, ...commandArguments]: string[], logPath: string) {
  const log = openSync(logPath, "a");
  const child = spawn(program, commandArguments, { stdio: ["ignore", log, log] });
  closeSync(log);
  return child;
}

async function copyDirectory(source: string, target: string) {
  await rm(target, { recursive: true, force: true });
  if (existsSync(source)) await promisify(execFile)("cp", ["-a", "--sparse=always", source, target]);
}

export class Cluster {
  readonly endpoints: Endpoint[];
  readonly chainIds: number[];

  private constructor(
    readonly network: NetworkFile,
    private readonly directory: string,
    private readonly recorder: Recorder,
  ) {
    const chains = [network.base, ...network.rollups];
    const findNode = (url: string) =>
      network.nodes.find(({ command }) =>
        readFileSync(command.at(-1)!, "utf8").includes(`rpc = "${new URL(url).host}"`),
      )!;
    this.chainIds = chains.map(({ chainId }) => chainId);
    this.endpoints = chains.flatMap(({ chainId, rpcUrls }) =>
      rpcUrls.map((url) => ({ node: findNode(url).name, chainId, url })),
    );
    process.on("exit", () => network.nodes.filter(isRunning).forEach(({ pid }) => process.kill(pid, "SIGKILL")));
  }

  /** Every process of the devnet is stopped when this process exits. */
  static async startDevnet(command: string[], outputDirectory: string, recorder: Recorder) {
    const directory = join(outputDirectory, "devnet");
    const logPath = join(outputDirectory, "devnet.log");
    const devnet = spawnLogged([...command, "--data-dir", directory], logPath);
    process.on("exit", () => devnet.kill());
    const networkPath = join(directory, "network.json");
    await recorder.waitUntil("network.json", () => {
      assert.equal(devnet.exitCode, null, `the devnet exited: ${readFileSync(logPath, "utf8")}`);
      return existsSync(networkPath);
    });
    return new Cluster(JSON.parse(readFileSync(networkPath, "utf8")), directory, recorder);
  }

  getNodes(...roles: string[]): Node[] {
    return this.network.nodes.filter(({ role }) => roles.includes(role));
  }

  getEndpoints(chainId: number): Endpoint[] {
    return this.endpoints.filter((endpoint) => endpoint.chainId === chainId);
  }

  async killNode(node: Node) {
    this.signalNode(node, "kill", "SIGKILL");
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
    node.pid = spawnLogged(node.command, join(this.directory, "logs", `${node.name}.log`)).pid!;
  }

  signalNode(node: Node, action: "kill" | "pause" | "resume", signal: NodeJS.Signals) {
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

  /** Returns false if a node has exited or stays unready. Both are recorded. */
  async waitUntilReady(): Promise<boolean> {
    for (const node of this.network.nodes) {
      const isReady = () =>
        fetch(`${node.metricsUrl}/ready`, { signal: AbortSignal.timeout(2_000) })
          .then((response) => response.text().then(() => response.ok))
          .catch(() => false);
      if (!(await this.recorder.waitUntil(`readiness of ${node.name}`, () => !isRunning(node) || isReady())))
        return false;
      if (!isRunning(node)) {
        this.recorder.addEvent("exit", node.name);
        return false;
      }
    }
    return true;
  }
}
