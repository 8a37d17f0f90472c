/** Steps the wall clocks of single nodes. Needs a C compiler, as the Rust build does. */

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import type { Cluster, Node } from "./cluster.js";

/** Preloads `clock-offset.c` into every process that this one starts from now on. */
export function enableClockSteps(outputDirectory: string) {
  const libraryPath = join(outputDirectory, "clock-offset.so");
  const sourcePath = fileURLToPath(new URL("clock-offset.c", import.meta.url));
  execFileSync("cc", ["-O2", "-shared", "-fPIC", "-o", libraryPath, sourcePath, "-ldl"]);
  process.env.LD_PRELOAD = libraryPath;
}

/** Offsets the wall clocks of `nodes`, apart from replicas and the audit, until `runTask` is done. */
export async function runWithClockOffset(
  cluster: Cluster,
  nodes: Node[],
  offsetSeconds: number,
  runTask: () => Promise<unknown>,
) {
  const writeOffset = (seconds: number) => {
    for (const { name, command } of nodes.filter(({ command }) => command[1] === "node")) {
      writeFileSync(`${command.at(-1)}.clock`, BigInt64Array.of(BigInt(seconds)), { flag: "r+" });
      cluster.recorder.addEvent("clock-step", `${name} to ${seconds} s`);
    }
  };
  writeOffset(offsetSeconds);
  await runTask();
  writeOffset(0);
}
