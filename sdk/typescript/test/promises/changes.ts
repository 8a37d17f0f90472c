/** Changes the registry of a devnet with the commands of `docs/operating/changes.md`. */

import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Hex } from "viem";
import { interlaneBinary } from "../support/devnet.js";
import { getMetricsPort, isReady, readMetrics, type Cluster, type Node } from "./cluster.js";
import type { Random } from "./random.js";
import { getMaxDueHeight, TARGET_GAS_PER_SECOND, type Notice } from "./record.js";

/** The base blocks that must become final within one timeout. */
const MAX_AWAITED_BLOCKS = 600;

async function readFinalizedHeight(cluster: Cluster): Promise<number> {
  const heights = cluster.getNodes("base").map((node) => readMetrics(node, "interlane_base_finalized_height"));
  return Math.max(0, ...(await Promise.all(heights)).flat());
}

export async function runCommand({ directory }: Cluster, command: string): Promise<string> {
  return (await promisify(execFile)(interlaneBinary, command.split(" "), { cwd: directory })).stdout;
}

const readRegistry = async (cluster: Cluster) =>
  JSON.parse(await runCommand(cluster, "registry --network network.json"));

/** Returns the public keys of `nodes`, separated by spaces. Generates a key that does not exist. */
export async function readKeys(cluster: Cluster, ...nodes: Node[]): Promise<string> {
  const outputs = await Promise.all(nodes.map(({ name }) => runCommand(cluster, `keygen --key keys/${name}/node.key`)));
  return outputs.map((output) => output.trim()).join(" ");
}

async function applyChange(cluster: Cluster, operation: string, cosigners: Node[] = []) {
  const keyPaths = ["governor.key", ...cosigners.map(({ name }) => `${name}/node.key`)];
  for (const step of [operation, ...keyPaths.map((path) => `sign --key keys/${path}`), "submit"])
    await runCommand(cluster, `change --network network.json ${step}`);
  rmSync(join(cluster.directory, "change.json"), { force: true });
  cluster.recorder.addEvent("change", operation);
}

/** Runs `runTask` before each poll. Records a timeout unless each `MAX_AWAITED_BLOCKS` blocks become final in time. */
async function waitForHeight(cluster: Cluster, targetHeight: number, runTask: () => Promise<unknown>) {
  for (let height = await readFinalizedHeight(cluster); height < targetHeight;) {
    const nextHeight = Math.min(targetHeight, height + MAX_AWAITED_BLOCKS);
    const hasReachedHeight = async () => {
      await runTask();
      return (height = await readFinalizedHeight(cluster)) >= nextHeight;
    };
    if (!(await cluster.recorder.waitUntil(`base block ${nextHeight}`, hasReachedHeight))) break;
  }
}

/** The notice is a count of blocks, so the last timeout starts `MAX_AWAITED_BLOCKS` blocks before its end. */
async function waitForScheduledChanges(cluster: Cluster, subject: string) {
  if ((await readRegistry(cluster)).scheduled.length === 0) return;
  const dueHeight = (await readFinalizedHeight(cluster)) + cluster.network.genesis.parameters.verifierChangeDelay;
  await waitForHeight(cluster, dueHeight - MAX_AWAITED_BLOCKS, () => sleep(1_000));
  await cluster.recorder.waitUntil(subject, async () => {
    await sleep(1_000);
    return (await readRegistry(cluster)).scheduled.length === 0;
  });
}

/** The new rollup gets no traffic, but the readiness of its nodes depends on it from now on. */
export async function addRollup(cluster: Cluster, operator: Node) {
  const { id, feeAccount } = (await readRegistry(cluster)).chains.at(-1);
  const verifiers = await readKeys(cluster, ...cluster.getNodes("verifier"));
  const nodes = `--operators ${await readKeys(cluster, operator)} --verifiers ${verifiers}`;
  await applyChange(
    cluster,
    `add-rollup --name added-${id + 1} --chain-id ${id + 1} --fee-account ${feeAccount} ${nodes}`,
  );
  await waitForScheduledChanges(cluster, `the start of chain ${id + 1}`);
}

/** Registers an asset without a supply, which `threshold` of `signers` can mint. */
export async function addIssuedAsset(
  cluster: Cluster,
  signers: Hex[],
  threshold: number,
): Promise<{ address: Hex; name: string }> {
  const symbol = `MINT${(await readRegistry(cluster)).assets.length}`;
  const keys = `--issuer-threshold ${threshold} --issuer-keys ${signers.join(" ")}`;
  await applyChange(cluster, `add-asset --symbol ${symbol} --name ${symbol} --decimals 6 ${keys}`);
  await runCommand(cluster, "registry --network network.json --update");
  return (await readRegistry(cluster)).assets.at(-1);
}

/** Activates the newest rules with higher limits, and runs `injectFault` again and again until they are in effect. */
export async function activateRules(cluster: Cluster, injectFault: () => Promise<unknown>) {
  const countActivations = async () => (await readRegistry(cluster)).rules?.activations.length ?? 0;
  const count = await countActivations();
  const limits = { "proof-window": 700, "certificate-lifetime": 1_500, "max-unfinalized-blocks": 1_300 };
  const options = Object.entries(limits).map(([name, value]) => `--${name} ${value + 10 * count}`);
  await applyChange(cluster, `activate-rules ${options.join(" ")}`);
  await cluster.recorder.waitUntil("the activation", async () => {
    await injectFault();
    return !(await cluster.waitUntilReady()) || (await countActivations()) > count;
  });
}

/** A higher target applies at once. A node that applies it at another block computes another drain time and hash. */
export async function raiseGasTarget(cluster: Cluster) {
  const changeCount = (await readRegistry(cluster)).rules.feeChanges?.length ?? 0;
  await applyChange(cluster, `set-fees --target-gas-per-second ${TARGET_GAS_PER_SECOND + 100 * (changeCount + 1)}`);
}

/** Selects the shortest snapshot interval, which is 256 base blocks. A `retentionMs` of 0 keeps everything. */
export async function setHistoryPolicy(cluster: Cluster, retentionMs: number, archiverKey?: string) {
  const retention = retentionMs > 0 ? `--retention ${retentionMs}ms` : "--keep-everything";
  const archivers = archiverKey ? ` --archivers ${archiverKey}` : "";
  await applyChange(cluster, `set-history --snapshot-interval 1s ${retention}${archivers}`);
}

/** Freezes a rollup while `runTask` runs. */
export async function freezeRollup(cluster: Cluster, chainId: number, runTask: () => Promise<unknown>) {
  await applyChange(cluster, `freeze --rollup ${chainId}`);
  await runTask();
  await applyChange(cluster, `resume --rollup ${chainId}`);
}

/** Waits until every storage node has deleted some batches. */
export async function waitForPruning(cluster: Cluster) {
  for (const node of cluster.getStorageNodes()) {
    const hasPruned = async () => (await readMetrics(node, "interlane_storage_pruned_segments_total"))[0] > 0;
    await cluster.recorder.waitUntil(`pruning on ${node.name}`, hasPruned, 500);
  }
}

/** Stops every node, and starts it again with `interlaneBinary`. */
export async function upgradeNodes(cluster: Cluster) {
  const { nodes } = cluster.network;
  await Promise.all(nodes.map((node) => cluster.killNode(node, "SIGTERM")));
  cluster.recorder.addEvent("upgrade", interlaneBinary);
  for (const node of nodes) {
    node.command[0] = interlaneBinary;
    await cluster.startNode(node, "current");
  }
  cluster.hasDurablePools = true;
}

/**
 * Starts one node at a time with `interlaneBinary`. It runs `injectFault` while the validators, and then the verifiers,
 * have both programs. Returns whether every node became ready after each step.
 */
export async function upgradeNodesInTurn(
  cluster: Cluster,
  areValidatorsLast: boolean,
  injectFault: () => Promise<unknown>,
): Promise<boolean> {
  const nodes = cluster.getNodes("base", "storage", "sequencer", "operator", "verifier", "relayer");
  for (const node of areValidatorsLast ? nodes.reverse() : nodes) {
    console.log(`${new Date().toISOString()} upgrade ${node.name}`);
    await cluster.killNode(node, "SIGTERM");
    node.command[0] = interlaneBinary;
    await cluster.startNode(node, "current");
    if (!(await cluster.waitUntilReady())) return false;
    await (["base-1", "verifier-1"].includes(node.name) ? injectFault() : sleep(1_000));
    if (!(await cluster.waitUntilReady())) return false;
  }
  cluster.recorder.addEvent("upgrade", interlaneBinary);
  cluster.hasDurablePools = true;
  return true;
}

/** Moves a rollup to another operator, and then assigns it to its former operators too. */
export async function moveRollup(cluster: Cluster, chainId: number, random: Random) {
  const operators = cluster.getNodes("operator");
  const former = operators.filter(({ name }) => cluster.getEndpoints(chainId).some(({ node }) => node === name));
  const target = random.pickItem(operators.filter((node) => node !== former[0]));
  const removed = former.filter((node) => node !== target);
  const setOperators = async (...nodes: Node[]) =>
    applyChange(cluster, `set-operators --rollup ${chainId} --operators ${await readKeys(cluster, ...nodes)}`);
  if (!former.includes(target)) addEndpoint(cluster, target, chainId);
  const recordRemoval = () => removed.forEach(({ name }) => cluster.recorder.addEvent("unassign", name));
  await setOperators(target);
  cluster.recorder.addEvent("assign", target.name);
  recordRemoval();
  await sleep(random.drawInteger(3_000, 9_000));
  for (const { name } of removed) cluster.recordPoolLoss(name, [chainId]);
  await setOperators(target, ...removed);
  recordRemoval();
}

/** Configures a node like `template`, with free ports and a key directory of its own. */
export function createNodeCopy(cluster: Cluster, template: Node, role = template.role): Node {
  const [oldPort, port] = [getMetricsPort(template), cluster.findFreeMetricsPort()];
  const renameNode = (text: string) =>
    text
      .replaceAll(template.name, `${role}-${port}`)
      .replace(
        /(?<=(?:(?:peer|rpc|metrics) = "|http:\/\/)127\.0\.0\.1:)\d+/g,
        (old) => `${Number(old) - oldPort + port}`,
      );
  const node: Node = { ...JSON.parse(renameNode(JSON.stringify(template))), role };
  writeFileSync(node.command.at(-1)!, renameNode(readFileSync(template.command.at(-1)!, "utf8")));
  mkdirSync(join(cluster.directory, "keys", node.name));
  return node;
}

/** Starts a successor of `oldNode`, and returns it with the options that name the two in a change. */
async function startSuccessor(cluster: Cluster, oldNode: Node): Promise<[Node, string]> {
  const node = createNodeCopy(cluster, oldNode);
  const address = `127.0.0.1:${getMetricsPort(node) - 2}`;
  const options = `--old ${await readKeys(cluster, oldNode)} --new ${await readKeys(cluster, node)}@${address}`;
  await cluster.addNode(node);
  for (const { chainId } of cluster.endpoints.filter((endpoint) => endpoint.node === oldNode.name))
    addEndpoint(cluster, node, chainId);
  return [node, options];
}

/** Replaces a sequencer or verifier by a new node, and stops `oldNode` once the change has taken effect. */
export async function replaceNode(cluster: Cluster, oldNode: Node) {
  const [, options] = await startSuccessor(cluster, oldNode);
  await applyChange(cluster, `replace-${oldNode.role} ${options}`);
  await waitForScheduledChanges(cluster, `the replacement of ${oldNode.name}`);
  await cluster.removeNode(oldNode);
}

/**
 * Records the notice of each pending group of a change that followed `heightBefore`. Returns the height at which all
 * are due, but at most the one that `docs/protocol.md` allows.
 */
async function recordNotices(cluster: Cluster, heightBefore: number, isImmediate: boolean): Promise<number> {
  const { activations, membership } = (await readRegistry(cluster)).rules;
  const limits = activations.findLast((activation: any) => activation.limits)?.limits;
  const { verifierChangeDelay, certificateLifetime } = limits ?? cluster.network.genesis.parameters;
  const heightAfter = await readFinalizedHeight(cluster);
  let maxDueHeight = 0;
  for (const { group, dueHeight } of membership.pending) {
    const notice: Notice = {
      type: "notice",
      subject: JSON.stringify(group),
      heightBefore,
      heightAfter,
      delay: isImmediate ? 0 : verifierChangeDelay,
      maxPostponement: group === "validators" ? 0 : 2 * certificateLifetime,
      dueHeight,
    };
    cluster.recorder.addEntry(notice);
    maxDueHeight = Math.max(maxDueHeight, Math.min(dueHeight, getMaxDueHeight(notice)));
  }
  return maxDueHeight;
}

/**
 * Replaces a validator or storage node. It calls `injectFault` again and again while the change is pending, and once
 * more after it, while `oldNode` still runs. With `isImmediate`, `oldNode` is stopped before the change instead.
 */
export async function replaceMember(
  cluster: Cluster,
  oldNode: Node,
  isImmediate: boolean,
  injectFault: (isPending: boolean) => Promise<unknown>,
) {
  const validators = cluster.getNodes("base").filter((node) => node !== oldNode);
  const [node, options] = await startSuccessor(cluster, oldNode);
  if (isImmediate) await cluster.removeNode(oldNode);
  const command = oldNode.role === "base" ? "replace-validator" : "replace-storage-node";
  const heightBefore = await readFinalizedHeight(cluster);
  await applyChange(cluster, `${command} ${options}${isImmediate ? " --immediate" : ""}`, [...validators, node]);
  const findPendingChange = async () => (await readRegistry(cluster)).rules.membership.pending[0];
  // A storage group's next change is due two certificate lifetimes after its last, which can exceed one timeout.
  const dueHeight = await recordNotices(cluster, heightBefore, isImmediate);
  await waitForHeight(cluster, dueHeight, () => injectFault(true));
  await cluster.recorder.waitUntil(`the replacement of ${oldNode.name}`, async () => {
    const isPending = (await findPendingChange()) !== undefined;
    await injectFault(isPending);
    return !isPending;
  });
  await cluster.recorder.waitUntil(`readiness of ${node.name}`, () => isReady(node));
  if (!isImmediate) await cluster.removeNode(oldNode);
  await runCommand(cluster, "registry --network network.json --update");
}

export function addEndpoint(cluster: Cluster, node: Node, chainId: number) {
  const endpoint = { node: node.name, chainId, url: `http://127.0.0.1:${getMetricsPort(node) - 1}/${chainId}` };
  cluster.endpoints.push(endpoint);
  cluster.onEndpointAdded?.(endpoint);
}
