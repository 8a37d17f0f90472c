/** Damages the files of a stopped node, and takes the descriptors of a running one. */

import { execFile } from "node:child_process";
import { closeSync, copyFileSync, existsSync, openSync, readdirSync, readSync, rmSync, statSync } from "node:fs";
import { truncateSync, writeSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Cluster, Node } from "./cluster.js";
import type { Random } from "./random.js";

const BLOCK_BYTES = 4_096;

function changeBytes(path: string, offset: number, length: number, changeByte: (byte: number) => number) {
  const [file, bytes] = [openSync(path, "r+"), new Uint8Array(length)];
  const byteCount = readSync(file, bytes, 0, length, offset);
  writeSync(file, bytes.map(changeByte), 0, byteCount, offset);
  closeSync(file);
}

/** Damages one file whose path in the data directory matches `pattern`. Each top-level entry is equally likely. */
export function damageFile(cluster: Cluster, node: Node, random: Random, pattern = /^(?!damaged\/).*\//) {
  const names = readdirSync(node.dataDir, { recursive: true, encoding: "utf8" }).filter((name) => {
    const status = statSync(join(node.dataDir, name));
    return pattern.test(name) && status.isFile() && status.size > 0;
  });
  if (names.length === 0) return;
  const entry = random.pickItem([...new Set(names.map((name) => name.split("/")[0]))].sort());
  const name = random.pickItem(names.filter((name) => name.split("/")[0] === entry).sort());
  const [path, backupPath] = [node.dataDir, `${node.dataDir}.backup`].map((directory) => join(directory, name));
  const { size, blocks } = statSync(path);
  // The end of a sparse file has no data.
  const offset = random.drawInteger(0, Math.max(1, Math.min(size, blocks * 512)));
  const damages = {
    "flip-bit": () => changeBytes(path, offset, 1, (byte) => byte ^ (1 << random.drawInteger(0, 8))),
    "zero-block": () => changeBytes(path, offset - (offset % BLOCK_BYTES), BLOCK_BYTES, () => 0),
    truncate: () => truncateSync(path, offset),
    delete: () => rmSync(path),
    revert: () => (existsSync(backupPath) ? copyFileSync(backupPath, path) : truncateSync(path)),
  };
  const [kind, applyDamage] = random.pickItem(Object.entries(damages));
  applyDamage();
  console.log(`  ${kind} at ${offset} of ${size}: ${node.name}/${name}`);
  cluster.recorder.addEvent("damage", node.name);
  cluster.recordPoolLoss(node.name);
}

/** Makes every attempt of `node` to open a file or a socket fail for `durationMs`. */
export async function refuseDescriptors({ pid }: Node, durationMs: number) {
  const runPrlimit = (...options: string[]) => promisify(execFile)("prlimit", [`--pid=${pid}`, ...options]);
  const limit = (await runPrlimit("--nofile", "--output=SOFT", "--noheadings")).stdout.trim();
  await runPrlimit("--nofile=3:");
  await sleep(durationMs);
  // A node that has exited meanwhile is recorded by the next wait for readiness.
  await runPrlimit(`--nofile=${limit}:`).catch(() => {});
}
