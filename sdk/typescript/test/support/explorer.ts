/** Explorers besides the devnet's own. */

import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import type { NetworkFile } from "../../src/index.js";
import { interlaneBinary } from "./devnet.js";

/** Starts an explorer of `networkFile`, which it writes into `directory`. It has cached nothing, as after a restart. */
export async function startExplorer(
  context: TestContext,
  directory: string,
  networkFile: NetworkFile,
  address: string = "127.0.0.1:0",
) {
  const path = join(directory, "explorer-network.json");
  writeFileSync(path, JSON.stringify({ ...networkFile, nodes: [] }));
  const child = spawn(interlaneBinary, ["explorer", "--network", path, "--listen", address], {
    stdio: ["ignore", "pipe", "ignore"],
  });
  context.after(() => child.kill("SIGKILL"));
  return { child, url: String(await once(child.stdout, "data")).match(/http\S+/)![0] };
}
