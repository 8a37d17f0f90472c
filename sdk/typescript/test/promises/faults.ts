/** The fault schedule: every scenario in a seeded order, repeated until the time is over. */

import { setTimeout as sleep } from "node:timers/promises";
import {
  activateRules,
  addRollup,
  freezeRollup,
  moveRollup,
  raiseGasTarget,
  replaceMember,
  replaceNode,
  setHistoryPolicy,
  upgradeNodes,
  upgradeNodesInTurn,
  waitForPruning,
} from "./changes.js";
import { runWithClockOffset } from "./clocks.js";
import { isReady, type Cluster, type Disk, type Node } from "./cluster.js";
import { damageFile, refuseDescriptors } from "./damage.js";
import { runIssuer } from "./issuer.js";
import { EXPENSIVE_CALL, GAS_BURNING_CALL, STORAGE_CALL, type Load } from "./load.js";
import { startObservers } from "./observers.js";
import type { Random } from "./random.js";
import { createRebuildScenarios } from "./rebuilds.js";
import { getTimeMs, LASTING_STEP_SECONDS } from "./record.js";

const ROLES = ["base", "sequencer", "operator", "verifier", "relayer", "storage", "archiver", "replica", "auditor"];

/** The audit is a command, which exits on a local failure. */
const isSelfRepairing = ({ role }: Node) => role !== "auditor";

function createScenarios(cluster: Cluster, load: Load, random: Random): Record<string, () => Promise<unknown>> {
  const pickNode = (role: string) => random.pickItem(cluster.getNodes(role));
  const pickOnePerRole = (roles = ROLES) => roles.filter((role) => cluster.getNodes(role).length > 0).map(pickNode);
  const pickRollup = () => random.pickItem(cluster.chainIds.slice(1));
  const restartNodes = async (
    nodes: Node[],
    disk: Disk = "current",
    downtimeMs = random.drawInteger(0, 3_000),
    signal?: NodeJS.Signals,
  ) => {
    await Promise.all(nodes.map((node) => cluster.killNode(node, signal)));
    await sleep(downtimeMs);
    await Promise.all(
      nodes.map((node) => sleep(random.drawInteger(0, 1_000)).then(() => cluster.startNode(node, disk))),
    );
  };
  const terminateNodes = (nodes: Node[]) => restartNodes(nodes, "current", 0, "SIGTERM");
  const pauseNodes = async (nodes: Node[], durationMs = random.drawInteger(500, 9_000)) => {
    nodes.forEach((node) => cluster.signalNode(node, "pause", "SIGSTOP"));
    await sleep(durationMs);
    nodes.forEach((node) => cluster.signalNode(node, "resume", "SIGCONT"));
  };
  const killAfterBatchAnswer = (otherNodes: Node[]) => {
    const endpoint = random.pickItem(cluster.getEndpoints(pickRollup()));
    const node = cluster.network.nodes.find(({ name }) => name === endpoint.node)!;
    return load.sendBatchBeforeFault(endpoint, random.forkStream(), () => restartNodes([...otherNodes, node]));
  };
  const runDuringOverload = async (runTask: (chainId: number) => Promise<void>, call = EXPENSIVE_CALL) => {
    const chainId = pickRollup();
    await Promise.all([load.overloadChain(chainId, call, random.forkStream()), runTask(chainId)]);
    // A chain counts as overloaded for about 2 s longer, and meanwhile answers batches at admission.
    await sleep(3_000);
  };
  /** Adds 32 s of the gas target to the backlog of a rollup, and meanwhile runs `runTask`. */
  const runDuringPriceRise = (runTask: () => Promise<unknown>) =>
    runDuringOverload(async (chainId) => {
      cluster.recorder.addEvent("price-rise", `chain ${chainId}`);
      const overloadChain = () => load.overloadChain(chainId, GAS_BURNING_CALL, random.forkStream());
      await Promise.all([overloadChain(), overloadChain(), overloadChain(), sleep(6_000).then(runTask)]);
    }, GAS_BURNING_CALL);
  const pickRollupNodes = () => ["operator", "verifier"].map(pickNode);
  const waitForReadiness = (node: Node) => cluster.recorder.waitUntil(`readiness of ${node.name}`, () => isReady(node));
  /** Lets each node run for 10 to 60 ms between pauses of up to `maxPauseMs`, until `task` is done. */
  const throttleNodes = async (nodes: Node[], maxPauseMs: number, task: Promise<unknown>) => {
    let isDone = false;
    const throttleNode = async (node: Node) => {
      for (const stream = random.forkStream(); !isDone; await sleep(stream.drawInteger(10, 60)))
        await pauseNodes([node], stream.drawInteger(0, maxPauseMs));
    };
    await Promise.all([task.finally(() => (isDone = true)), ...nodes.map(throttleNode)]);
  };
  /** Records a timeout unless every rollup finalizes `blockCount` further blocks. */
  const waitForBlocks = (blockCount: number) =>
    Promise.all(
      cluster.chainIds.slice(1).map((chainId) => {
        let firstNumber: number | undefined;
        return cluster.recorder.waitUntil(`${blockCount} blocks of chain ${chainId}`, async () => {
          const exchanges = await Promise.all(
            cluster.getEndpoints(chainId).map((endpoint) => cluster.recorder.sendRequest(endpoint, "eth_blockNumber")),
          );
          const number = Math.max(...exchanges.map(({ result }) => Number(result ?? 0)));
          return number > 0 && number >= (firstNumber ??= number) + blockCount;
        });
      }),
    );
  /** Returns as soon as the first chain of the wiped `node` starts its snapshot download or replay. */
  const wipeUntilCatchUp = async (node: Node) => {
    await cluster.killNode(node);
    const countCatchUps = () => cluster.countLogMessages(node, "catching up chain=");
    const initialCount = countCatchUps();
    await cluster.startNode(node, "empty");
    await cluster.recorder.waitUntil(`the catch-up of ${node.name}`, () => countCatchUps() > initialCount, 1);
  };
  const getRollupPeers = (node: Node) => cluster.getNodes("operator", "verifier").filter((peer) => peer !== node);
  const restartWithDamage = async (node: Node, pattern?: RegExp) => {
    await cluster.killNode(node, random.pickItem(["SIGKILL", "SIGTERM"]));
    damageFile(cluster, node, random, pattern);
    await cluster.startNode(node, "current");
  };
  const stepClocks = async (nodes: Node[], offsetSeconds: number, runTask: () => Promise<unknown>) => {
    await runWithClockOffset(cluster, nodes, offsetSeconds, runTask);
    await waitForBlocks(30);
  };
  return {
    "damage-one-per-role": async () => {
      await Promise.all(
        pickOnePerRole(["base", "operator", "verifier", "storage", "replica"]).map((node) => restartWithDamage(node)),
      );
      await cluster.waitUntilReady();
    },
    "damage-all-rollup-nodes": async () => {
      await Promise.all(cluster.getNodes("operator", "verifier").map((node) => restartWithDamage(node)));
      await cluster.waitUntilReady();
    },
    // The rebuild succeeds only if each validator had its batches back before the next one lost them.
    "damage-batches-of-each-validator": async () => {
      for (const node of random.shuffleItems(cluster.getStorageNodes())) {
        await restartWithDamage(node, /^batches\/.*segment$/);
        if (!(await cluster.waitUntilReady())) return;
      }
      await restartNodes(cluster.getNodes("operator", "verifier"), "empty");
    },
    "restore-copies-of-running-nodes": async () => {
      const nodes = pickOnePerRole().filter(isSelfRepairing);
      await Promise.all(nodes.map((node) => cluster.backUpFiles(node)));
      for (const { name } of nodes) cluster.recorder.addEvent("damage", name);
      await restartNodes(nodes, "old");
      if (await cluster.waitUntilReady()) await Promise.all(nodes.map((node) => cluster.backUpDisk(node)));
    },
    "refuse-descriptors": () => {
      const nodes = random.pickItem([pickOnePerRole(), cluster.network.nodes]).filter(isSelfRepairing);
      return Promise.all(nodes.map((node) => refuseDescriptors(node, random.drawInteger(2_000, 12_000))));
    },
    "step-clocks-back": () =>
      stepClocks(random.pickItem([cluster.getNodes("base"), cluster.network.nodes]), -10, () => waitForBlocks(30)),
    // No message may expire early.
    "step-clocks-forward": () => {
      const nodes = random.pickItem([random.shuffleItems(cluster.getNodes("base")).slice(1), cluster.network.nodes]);
      return stepClocks(nodes, random.pickItem([5, 3_600]), () => sleep(3_000));
    },
    "step-clocks-of-one-per-role": () =>
      stepClocks(pickOnePerRole(), random.pickItem([-3_600, -2, 2, 3_600]), () => waitForBlocks(30)),
    "activate-rules": () =>
      activateRules(cluster, () => restartNodes(pickOnePerRole(), random.pickItem(["current", "old", "empty"]))),
    // With retention, the validators must keep every block that the stopped verifiers need.
    "wipe-each-validator-without-verifiers": async () => {
      const verifiers = random.shuffleItems(cluster.getNodes("verifier")).slice(1);
      await Promise.all(verifiers.map((node) => cluster.killNode(node)));
      for (let roundIndex = 0; roundIndex < 3; roundIndex++) {
        for (const node of random.shuffleItems(cluster.getNodes("base"))) {
          await restartNodes([node], "empty", 2_000);
          await waitForReadiness(node);
        }
      }
      await Promise.all(verifiers.map((node) => cluster.startNode(node, "current")));
      await waitForBlocks(30);
    },
    // Two throttled verifiers make progress only if they attest to the same blocks.
    "throttle-verifiers-of-quorum": async () => {
      const [killed, ...others] = random.shuffleItems(cluster.getNodes("verifier"));
      const killVerifier = () => cluster.killNode(killed).then(() => waitForBlocks(30));
      await throttleNodes([others[0]], 1_500, sleep(3_000).then(killVerifier));
      await throttleNodes(others, 500, waitForBlocks(30));
      await cluster.startNode(killed, "current");
    },
    // A pause of 2 s leaves more blocks than a node executes before it waits for their hashes.
    "throttle-operators-and-verifier": () =>
      throttleNodes([...cluster.getNodes("operator"), pickNode("verifier")], 2_000, sleep(12_000)),
    "throttle-during-state-growth": () =>
      runDuringOverload(
        () => throttleNodes([...cluster.getNodes("operator"), pickNode("verifier")], 1_000, sleep(10_000)),
        STORAGE_CALL,
      ),
    "throttle-during-recovery": async () => {
      const nodes = pickRollupNodes();
      await restartNodes(nodes, "empty", 0);
      await throttleNodes(nodes, 500, sleep(8_000));
    },
    "kill-during-snapshot-load": async () => {
      for (const node of pickRollupNodes()) {
        await wipeUntilCatchUp(node);
        await restartNodes([node], "current", 0);
      }
    },
    // The head reports that the node has received are older than the freshness limit when it continues.
    "pause-during-snapshot-load": async () => {
      const node = random.pickItem(pickRollupNodes());
      await wipeUntilCatchUp(node);
      await pauseNodes([node], 10_000);
    },
    // The peers never answer, so the node must use the storage group, with no consumer to prove what a snapshot omits.
    "kill-peers-during-snapshot-load": async () => {
      const node = random.pickItem(pickRollupNodes());
      const peers = getRollupPeers(node);
      peers.forEach((peer) => cluster.signalNode(peer, "pause", "SIGSTOP"));
      await wipeUntilCatchUp(node);
      await Promise.all(peers.map((peer) => cluster.killNode(peer)));
      await waitForReadiness(node);
      await Promise.all(peers.map((peer) => cluster.startNode(peer, "current")));
    },
    "kill-peers-and-validators-during-snapshot-load": async () => {
      const node = random.pickItem(pickRollupNodes());
      await wipeUntilCatchUp(node);
      await restartNodes([...getRollupPeers(node), ...cluster.getNodes("base")], "current", 3_000);
    },
    "restart-beside-paused-validator": async () => {
      const [validator, ...others] = pickOnePerRole();
      cluster.signalNode(validator, "pause", "SIGSTOP");
      await restartNodes(others, "current", 0);
      await Promise.all(others.map(waitForReadiness));
      cluster.signalNode(validator, "resume", "SIGCONT");
    },
    "kill-node-after-batch-answer": () => killAfterBatchAnswer([]),
    "kill-node-and-sequencers-after-batch-answer": () => killAfterBatchAnswer(cluster.getNodes("sequencer")),
    "wipe-one-per-role-during-overload": () =>
      runDuringOverload(() => sleep(4_000).then(() => restartNodes(pickOnePerRole(), "empty"))),
    "flood-during-overload": () =>
      runDuringOverload((chainId) =>
        load.floodEndpoint(random.pickItem(cluster.getEndpoints(chainId)), random.forkStream()),
      ),
    "terminate-each-node": async () => {
      for (const node of random.shuffleItems(cluster.network.nodes)) {
        await terminateNodes([node]);
        if (!(await cluster.waitUntilReady())) return;
      }
    },
    "terminate-one-per-role": () => terminateNodes(pickOnePerRole()),
    "terminate-all": () => terminateNodes(cluster.network.nodes),
    // The kill comes before, during or after the first checkpoint of the imported state.
    "kill-after-snapshot-import": () =>
      Promise.all(
        ["operator", "verifier"].map(async (role) => {
          const node = pickNode(role);
          for (const disk of ["old", "empty"] as const) {
            const importCount = cluster.countSnapshotImports(node);
            await restartNodes([node], disk, 0);
            await cluster.recorder.waitUntil(
              `the recovery of ${node.name}`,
              () => cluster.countSnapshotImports(node) > importCount || isReady(node),
            );
            await sleep(random.drawInteger(0, random.pickItem([20, 3_000])));
            await restartNodes([node], "current", 0);
            await waitForReadiness(node);
          }
        }),
      ),
    "add-rollup": () => addRollup(cluster, pickNode("operator")),
    "move-rollup": () => moveRollup(cluster, pickRollup(), random),
    "replace-sequencer": () => replaceNode(cluster, pickNode("sequencer")),
    "replace-verifier": () => replaceNode(cluster, pickNode("verifier")),
    "kill-one-per-role": () => restartNodes(pickOnePerRole()),
    "pause-one-per-role": () => pauseNodes(pickOnePerRole()),
    "wipe-one-per-role": () => restartNodes(pickOnePerRole(), "empty"),
    "restore-one-per-role": async () => {
      await restartNodes(pickOnePerRole(), "old");
      await Promise.all(pickOnePerRole().map((node) => cluster.backUpDisk(node)));
    },
    "kill-during-recovery": async () => {
      const nodes = pickOnePerRole();
      for (const disk of ["empty", "current", "current"] as const) {
        await restartNodes(nodes, disk, 0);
        await sleep(random.drawInteger(0, 800));
      }
    },
    // Interrupts the creation of the data directory. A node that cannot open the remains exits.
    "kill-during-first-start": () =>
      Promise.all(
        pickOnePerRole().map(async (node) => {
          for (let attempt = 0; attempt < 40; attempt++) {
            const isFirstStart = attempt % 2 === 0;
            await cluster.killNode(node);
            await cluster.startNode(node, isFirstStart ? "empty" : "current");
            await sleep(isFirstStart ? random.drawInteger(0, 60) : 200);
          }
        }),
      ),
    // The restarted nodes can at first reach only a validator that is behind.
    "restart-beside-lagging-validator": async () => {
      const [lagging, ...others] = random.shuffleItems(cluster.getNodes("base"));
      await pauseNodes([lagging], random.drawInteger(1_000, 3_000));
      await Promise.all([pauseNodes(others, 4_000), restartNodes(cluster.getNodes("operator"), "old", 0)]);
    },
    "kill-all-sequencers": () => restartNodes(cluster.getNodes("sequencer"), "current", 7_000),
    "pause-all-sequencers": () => pauseNodes(cluster.getNodes("sequencer")),
    "kill-all-relayers": () => restartNodes(cluster.getNodes("relayer"), "empty", 4_000),
    "wipe-all-rollup-nodes": () => restartNodes(cluster.getNodes("operator", "verifier"), "empty"),
    "kill-all-validators": () => restartNodes(cluster.getNodes("base")),
    "kill-all": () => restartNodes(cluster.network.nodes),
    // The nodes with old disks run alone at first, so no peer can tell them what they lack.
    "kill-all-and-start-old-disks-first": async () => {
      const restored = pickOnePerRole();
      await Promise.all(
        cluster.network.nodes.map((node) =>
          restored.includes(node) ? restartNodes([node], "old", 0) : restartNodes([node], "current", 3_000),
        ),
      );
    },
    // The rebuild succeeds only if each validator had its batches back when it reported readiness.
    "wipe-each-validator-then-rollup-nodes": async () => {
      for (const node of random.shuffleItems(cluster.getNodes("base", "storage"))) {
        await restartNodes([node], "empty", 0);
        if (!(await cluster.waitUntilReady())) return;
      }
      await restartNodes(cluster.getNodes("operator", "verifier"), "empty");
    },
    // Longer than the certificate lifetime and the proof window.
    "kill-all-verifiers-for-35-s": () => restartNodes(cluster.getNodes("verifier"), "current", 35_000),
    // Only the pool of `small-pool.toml` refuses anything.
    "fill-pool-without-verifiers": async () => {
      const verifiers = random.shuffleItems(cluster.getNodes("verifier")).slice(1);
      await Promise.all(verifiers.map((node) => cluster.killNode(node)));
      const endpoints = cluster.getEndpoints(pickRollup()).filter(({ node }) => node.startsWith("operator"));
      await load.fillPool(random.pickItem(endpoints), random.forkStream(), () =>
        Promise.all(verifiers.map((node) => cluster.startNode(node, "current"))),
      );
    },
    // The freeze outlasts the certificate lifetime and the proof window, and the wiped nodes must recover during it.
    "wipe-one-per-role-during-freeze": () =>
      freezeRollup(cluster, pickRollup(), async () => {
        await sleep(35_000);
        await restartNodes(pickOnePerRole(), "empty");
        await cluster.waitUntilReady();
      }),
    "wipe-one-per-role-during-price-rise": () => runDuringPriceRise(() => restartNodes(pickOnePerRole(), "empty")),
    "kill-all-during-price-rise": () => runDuringPriceRise(() => restartNodes(cluster.network.nodes)),
    "restore-one-per-role-during-fee-change": () =>
      runDuringPriceRise(() => raiseGasTarget(cluster).then(() => restartNodes(pickOnePerRole(), "old"))),
    // These steps last long enough to reach block time, and so does their correction.
    "step-clocks-forward-for-long": () =>
      stepClocks(cluster.getNodes("base"), LASTING_STEP_SECONDS, async () => {
        await sleep(19_500);
        cluster.recorder.addEvent("clock-lead", "every validator");
        await sleep(5_500);
      }),
    "step-clocks-back-for-long": async () => {
      await stepClocks(cluster.getNodes("base"), -LASTING_STEP_SECONDS, () => sleep(25_000));
      await sleep(25_000);
    },
    "replace-validator-during-pauses": () =>
      replaceMember(cluster, pickNode("base"), false, () => pauseNodes(pickOnePerRole(), random.drawInteger(0, 2_000))),
    "kill-all-after-handover": () =>
      replaceMember(cluster, pickNode("base"), true, async (isPending) => {
        if (!isPending) await restartNodes(cluster.network.nodes);
      }),
    // A node with a steady rate of batches passes them to a peer while it stalls.
    "throttle-operator-during-flood": async () => {
      const endpoint = cluster.getEndpoints(pickRollup()).find(({ node }) => node.startsWith("operator"))!;
      const operator = cluster.getNodes("operator").find(({ name }) => name === endpoint.node)!;
      const floods = Promise.all([0, 1].map(() => load.floodEndpoint(endpoint, random.forkStream(), 35)));
      await sleep(15_000);
      await throttleNodes([operator], 150, floods);
    },
    // The rollup nodes start from the genesis, whose validators and storage nodes have changed.
    "wipe-all-rollup-nodes-after-storage-change": () =>
      replaceMember(cluster, random.pickItem(cluster.getStorageNodes()), true, async (isPending) => {
        if (!isPending) await restartNodes(cluster.getNodes("operator", "verifier"), "empty");
      }),
    "wipe-one-per-role-during-mints": () =>
      runIssuer(cluster, load, random.forkStream(), () => restartNodes(pickOnePerRole(), "empty")),
  };
}

export type Schedule = {
  durationMs: number;
  names?: string[];
  /** Selects the scenarios whose index modulo `count` is `index`, and runs each once, whatever `durationMs` is. */
  shard?: { index: number; count: number };
  isUpgrade: boolean;
  rollingUpgrade?: { areValidatorsLast: boolean };
  hasObservers: boolean;
};

/** Every node is ready before the next scenario starts, so at most one validator at a time lacks its data. */
export async function injectFaults(
  cluster: Cluster,
  load: Load,
  random: Random,
  schedule: Schedule,
  retentionMs: number,
  settingsPath: string,
) {
  const { durationMs, shard, isUpgrade, rollingUpgrade } = schedule;
  const hasFloor = retentionMs > 0;
  const deadlineMs = shard ? Infinity : getTimeMs() + durationMs;
  const scenarios = { ...createScenarios(cluster, load, random), ...createRebuildScenarios(cluster, random, hasFloor) };

  const unknownName = schedule.names?.find((name) => !(name in scenarios));
  if (unknownName) throw new Error(`unknown scenario ${unknownName}; expected one of ${Object.keys(scenarios)}`);
  const names = (schedule.names ?? Object.keys(scenarios)).filter(
    (_, index) => !shard || index % shard.count === shard.index,
  );
  if (names.length === 0) throw new Error("--shard selects no scenario");
  await sleep(4_000);
  for (const node of cluster.network.nodes) await cluster.backUpDisk(node);
  if (hasFloor && (isUpgrade || rollingUpgrade)) await waitForPruning(cluster);
  if (isUpgrade) {
    await sleep(15_000);
    await upgradeNodes(cluster);
    if (!(await cluster.waitUntilReady())) return;
    await scenarios["activate-rules"]();
  }
  if (rollingUpgrade) {
    await sleep(10_000);
    if (!(await upgradeNodesInTurn(cluster, rollingUpgrade.areValidatorsLast, scenarios["wipe-one-per-role"]))) return;
    await scenarios["activate-rules"]();
  }
  load.hasNewestRules = true;
  const archiverKey = schedule.hasObservers ? await startObservers(cluster, settingsPath) : undefined;
  await setHistoryPolicy(cluster, retentionMs, archiverKey);
  if (!(await cluster.waitUntilReady())) return;
  do {
    for (const name of random.shuffleItems(names)) {
      console.log(`${new Date().toISOString()} ${name}`);
      await scenarios[name]();
      if (!(await cluster.waitUntilReady())) return;
      await sleep(random.drawInteger(500, 3_000));
      if (getTimeMs() > deadlineMs) return;
    }
  } while (!shard);
}
