/** Rebuilds of every role that stores history, in each order, while the floor moves past a frozen rollup. */

import { rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { toHex } from "viem";
import { interlaneBinary } from "../support/devnet.js";
import { freezeRollup } from "./changes.js";
import { readMetrics, type Cluster, type Node } from "./cluster.js";
import type { Random } from "./random.js";
import type { Request } from "./recorder.js";

const STEPS = ["validators", "each-rollup-node", "all-rollup-nodes"] as const;
type Step = (typeof STEPS)[number];
/** The sampled blocks cover a minute of a rollup that has one in each base block. */
const [SAMPLE_COUNT, SAMPLE_STRIDE] = [48, 25];

function listOrders(steps: readonly Step[]): Step[][] {
  if (steps.length === 0) return [[]];
  return steps.flatMap((first) => listOrders(steps.filter((step) => step !== first)).map((rest) => [first, ...rest]));
}

async function restartNodes(cluster: Cluster, nodes: Node[], disk: "current" | "empty"): Promise<boolean> {
  await Promise.all(nodes.map((node) => cluster.killNode(node)));
  await Promise.all(nodes.map((node) => cluster.startNode(node, disk)));
  return cluster.waitUntilReady();
}

/** Does not wait for backfills, so no rollup node may keep a history that the floor does not cover. */
async function runStep(cluster: Cluster, step: Step, random: Random) {
  const nodes = random.shuffleItems(
    cluster.getNodes(...(step === "validators" ? ["base", "storage"] : ["operator", "verifier"])),
  );
  for (const group of step === "all-rollup-nodes" ? [nodes] : nodes.map((node) => [node]))
    if (!(await restartNodes(cluster, group, "empty"))) return;
}

/** Runs `runTask` while `liars` alter one bit in each snapshot chunk and each page of history that they serve. */
async function runWithLiars(cluster: Cluster, liars: Node[], runTask: () => Promise<unknown>) {
  const programs = liars.map(({ command }) => command[0]);
  const getControlPath = ({ command }: Node) => command.at(-1)!.replace(/\.toml$/, ".faults.json");
  for (const node of liars) {
    writeFileSync(getControlPath(node), JSON.stringify([{ action: { action: "lie", mode: "corrupt_history" } }]));
    node.command[0] = join(dirname(interlaneBinary), "interlane-bench");
  }
  let corruptedCount = 0;
  const countCorruptions = async () => {
    const counts = await Promise.all(
      liars.map((node) => readMetrics(node, "interlane_faults_corrupted_messages_total")),
    );
    corruptedCount = Math.max(corruptedCount, ...counts.flat());
  };
  // The counters start again when a liar is rebuilt.
  const timer = setInterval(countCorruptions, 500);
  if (await restartNodes(cluster, liars, "current")) await runTask();
  clearInterval(timer);
  await cluster.recorder.waitUntil("a corrupted answer of a liar", () => corruptedCount > 0);
  for (const [index, node] of liars.entries()) {
    rmSync(getControlPath(node));
    node.command[0] = programs[index];
  }
}

async function readFloorHeight(cluster: Cluster): Promise<number> {
  const heights = await Promise.all(
    cluster.getNodes("base").map((node) => readMetrics(node, "interlane_base_floor_height")),
  );
  return Math.max(0, ...heights.flat());
}

/** Waits until the floor has passed the current base block. */
async function waitForFloor(cluster: Cluster) {
  const [height] = await readMetrics(cluster.getNodes("base")[0], "interlane_base_finalized_height");
  await cluster.recorder.waitUntil(
    `a floor above ${height}`,
    async () => (await readFloorHeight(cluster)) > height,
    500,
  );
}

/** Once every backfill has ended, reads recent blocks of every endpoint. Those within the retention must be served. */
async function readBackfilledBlocks(cluster: Cluster) {
  if (!(await cluster.waitForBackfills())) return;
  for (const endpoint of cluster.endpoints) {
    const latestNumber = Number((await cluster.recorder.sendRequest(endpoint, "eth_blockNumber")).result ?? 0);
    const numbers = Array.from({ length: SAMPLE_COUNT }, (_, index) => latestNumber - index * SAMPLE_STRIDE);
    const requests = numbers
      .filter((number) => number > 0)
      .flatMap((number): Request[] => [
        ["eth_getBlockByNumber", toHex(number), false],
        ["eth_getBlockReceipts", toHex(number)],
      ]);
    if (requests.length > 0) await cluster.recorder.sendBatch(endpoint, requests);
  }
}

export function createRebuildScenarios(cluster: Cluster, random: Random, hasFloor: boolean) {
  const rebuildInOrder = (order: Step[]) => async () => {
    const liars = [cluster.getStorageNodes(), cluster.getNodes("verifier")].map((nodes) => random.pickItem(nodes));
    await freezeRollup(cluster, random.pickItem(cluster.chainIds.slice(1)), async () => {
      if (hasFloor) await waitForFloor(cluster);
      await runWithLiars(cluster, liars, async () => {
        for (const step of order) await runStep(cluster, step, random);
        await readBackfilledBlocks(cluster);
      });
    });
  };
  return Object.fromEntries(
    listOrders(STEPS).map((order) => [`rebuild-${order.join("-then-")}`, rebuildInOrder(order)]),
  );
}
