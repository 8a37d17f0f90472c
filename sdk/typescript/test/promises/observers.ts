/** The nodes that only read a network: an archiver, a continuous audit and two read replicas. Faults hit them too. */

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { interlaneBinary } from "../support/devnet.js";
import { addEndpoint, createNodeCopy, readKeys, runCommand } from "./changes.js";
import { readMetrics, type Cluster, type Node } from "./cluster.js";
import { ARCHIVE_REPLICA } from "./record.js";

const getArchivePath = ({ directory }: Cluster) => join(directory, "archive");

/** Starts the observers, and returns the archiver's key. */
export async function startObservers(cluster: Cluster, settingsPath: string): Promise<string> {
  const { directory, network } = cluster;
  const archivePath = getArchivePath(cluster);
  mkdirSync(archivePath);
  const archiver = createNodeCopy(cluster, cluster.getNodes("relayer")[0], "archiver");
  const configPath = archiver.command.at(-1)!;
  const config = readFileSync(configPath, "utf8")
    .replace('role = "relayer"', 'role = "archiver"')
    .replace(/^\[settings\.archive\]\n(.+\n)*/m, "");
  writeFileSync(configPath, `${config}\n[settings.archive]\nlocation = ${JSON.stringify(archivePath)}\n`);
  const archiverKey = await readKeys(cluster, archiver);
  await cluster.addNode(archiver);

  const addCommand = async (name: string, role: string, getArguments: (rpcPort: number) => string[]) => {
    const [metricsPort, dataDir] = [cluster.findFreeMetricsPort(), join(directory, "data", name)];
    const command = [interlaneBinary, ...getArguments(metricsPort - 1), "--network", join(directory, "network.json")];
    command.push("--data-dir", dataDir, "--metrics-address", `127.0.0.1:${metricsPort}`);
    const node: Node = { name, role, pid: 0, dataDir, command, metricsUrl: `http://127.0.0.1:${metricsPort}` };
    await cluster.addNode(node);
    if (role === "replica") network.rollups.forEach(({ chainId }) => addEndpoint(cluster, node, chainId));
  };
  const serveRpc = (port: number) => ["replica", "--rpc-address", `127.0.0.1:${port}`];
  await addCommand("auditor", "auditor", () => ["audit", "--follow", "--archive", archivePath]);
  await addCommand("replica", "replica", (port) => [...serveRpc(port), "--settings", settingsPath]);
  await addCommand(ARCHIVE_REPLICA, "replica", (port) => [...serveRpc(port), "--archive", archivePath]);
  return archiverKey;
}

/** On an idle network, waits for the archiver and the continuous audit, and records an audit of each source. */
export async function recordAudits(cluster: Cluster) {
  const { recorder } = cluster;
  const [height] = await readMetrics(cluster.getNodes("base")[0], "interlane_base_finalized_height");
  for (const [role, metric] of [
    ["archiver", "interlane_archive_height"],
    ["auditor", "interlane_audit_height"],
  ]) {
    const hasReachedHeight = async () => (await readMetrics(cluster.getNodes(role)[0], metric))[0] >= height;
    await recorder.waitUntil(`the ${role} at height ${height}`, hasReachedHeight);
  }
  for (const [source, options] of [
    ["network", ""],
    ["archive", ` --offline --archive ${getArchivePath(cluster)}`],
  ] as const) {
    const result = await runCommand(cluster, `audit --network network.json --json --require-resolved${options}`).then(
      (output) => ({ report: JSON.parse(output).report }),
      ({ stdout, stderr }) => ({ error: `${stdout}${stderr}` }),
    );
    recorder.addEntry({ type: "audit", source, ...result });
  }
}
