/** Starts `interlane devnet` for one test file. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import type { Abi, Hex } from "viem";
import type { NetworkFile } from "../../src/index.js";

const PORT_COUNT = 500;
const TIMEOUT_MS = 120_000;

export const repositoryRoot = fileURLToPath(new URL("../../../..", import.meta.url));
export const interlaneBinary = process.env.INTERLANE_BINARY ?? join(repositoryRoot, "target/release/interlane");
export const runProgram = promisify(execFile);

export type DevnetFile = Required<NetworkFile> & {
  explorerUrl: string;
  nodes: { name: string; role: string; pid: number; dataDir: string; command: string[]; metricsUrl: string }[];
};

export function readArtifact(name: string): { abi: Abi; bytecode: Hex } {
  return JSON.parse(readFileSync(join(repositoryRoot, `contracts/artifacts/${name}.json`), "utf8"));
}

/** Calls `read` until its result is truthy, and returns that. */
export async function waitUntil<T>(subject: string, read: () => T | Promise<T>): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + TIMEOUT_MS; Date.now() < deadline; await sleep(25)) {
    const value = await read();
    if (value) return value;
  }
  assert.fail(`timed out waiting for ${subject}`);
}

/** Calls `send` with a deadline in 3 s, and again if it fails after that deadline, which makes a send revert. */
export function sendWithShortDeadline<T>(send: (deadlineMs: number) => Promise<T>) {
  return waitUntil("a send before its deadline", async () => {
    const deadlineMs = Date.now() + 3000;
    try {
      return { result: await send(deadlineMs), deadlineMs };
    } catch (error) {
      if (Date.now() < deadlineMs) throw error;
    }
  });
}

/** Waits until the signalled `node` is gone. Any new process or thread can take its id, but has another command line. */
export function waitForExit({ pid, command }: DevnetFile["nodes"][number]) {
  return waitUntil("the exit", () => {
    try {
      // It is empty while a process exits.
      const commandLine = readFileSync(`/proc/${pid}/cmdline`, "utf8");
      return commandLine !== "" && !commandLine.includes(command.at(-1)!);
    } catch {
      return true;
    }
  });
}

function bindPort(port: number): Promise<Server | undefined> {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(undefined));
    server.listen(port, "127.0.0.1", () => resolve(server.unref()));
  });
}

/**
 * Reserves `PORT_COUNT` free ports, below the range that outgoing connections use, and returns the first.
 * A listener on the port after them marks the reservation until this process exits.
 */
export async function findBasePort(): Promise<number> {
  const firstEphemeralPort = parseInt(readFileSync("/proc/sys/net/ipv4/ip_local_port_range", "utf8"), 10);
  const blockSize = PORT_COUNT + 1;
  const endBlock = Math.floor(Math.min(Math.max(firstEphemeralPort, 16_000), 28_000) / blockSize);
  return waitUntil("a free port range", async () => {
    const basePort = randomInt(Math.ceil(endBlock / 3), endBlock) * blockSize;
    const marker = await bindPort(basePort + PORT_COUNT);
    if (!marker) return null;
    const probes = await Promise.all(Array.from({ length: PORT_COUNT }, (_, offset) => bindPort(basePort + offset)));
    await Promise.all(probes.map((probe) => probe && once(probe.close(), "close")));
    if (probes.every(Boolean)) return basePort;
    marker.close();
    return null;
  });
}

/** Starts a devnet with three rollups by default. It is stopped and deleted after the file's tests. */
export async function startDevnet(...extraArguments: string[]) {
  return startDevnetWithSpec(undefined, ...extraArguments);
}

/** Like `startDevnet`. `spec` is the text of `devnet.toml`, for what no option sets. */
export async function startDevnetWithSpec(spec: string | undefined, ...extraArguments: string[]) {
  const directory = mkdtempSync(join(tmpdir(), "interlane-"));
  if (spec) writeFileSync(join(directory, "devnet.toml"), spec);
  const basePort = process.env.INTERLANE_BASE_PORT ?? String(await findBasePort());
  const commandArguments = ["devnet", "--data-dir", directory, "--base-port", basePort];
  if (!extraArguments.includes("--rollups")) commandArguments.push("--rollups", "3");
  const child = spawn(interlaneBinary, [...commandArguments, ...extraArguments], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(child, "exit");
  process.on("exit", () => child.kill());
  after(async () => {
    child.kill();
    await exit;
    rmSync(directory, { recursive: true, force: true });
  });
  const networkPath = join(directory, "network.json");
  await waitUntil("network.json", () => {
    assert.equal(child.exitCode, null, "the devnet exited");
    return existsSync(networkPath);
  });
  const network: DevnetFile = JSON.parse(readFileSync(networkPath, "utf8"));
  const signalRole = (role: string, signal: NodeJS.Signals) =>
    network.nodes.filter((node) => node.role === role).forEach(({ pid }) => process.kill(pid, signal));
  return { directory, network, networkPath, signalRole };
}
