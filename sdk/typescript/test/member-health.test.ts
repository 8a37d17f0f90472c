/** One member's metrics, the example alert rules on them, and the explorer name the failing nodes of other members. */

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { launchBrowser } from "./support/browser.js";
import { interlaneBinary, repositoryRoot, runProgram, startDevnetWithSpec, waitUntil } from "./support/devnet.js";

const { directory, network, networkPath } = await startDevnetWithSpec("storage_count = 4\n", "--rollups", "1");
const browser = await launchBrowser();
after(() => browser.close());
const page = await browser.newPage();
page.setDefaultTimeout(120_000);
await page.goto(network.explorerUrl);

const findNode = (name: string) => network.nodes.find((node) => node.name === name)!;
const runCommand = (text: string) =>
  runProgram(interlaneBinary, text.split(" "), { cwd: directory, env: { INTERLANE_NETWORK: networkPath } });
const waitForText = (hasText: string | RegExp) => page.locator("#members", { hasText }).waitFor();

/** Returns the labels of the node `name`. On a devnet, node `i` of each role belongs to the member `zone-i`. */
async function getLabels(name: string) {
  const [role, index] = name.split("-");
  const address = readFileSync(join(directory, `config/${name}.toml`), "utf8").match(/^peer = "(.*)"/m)![1];
  const node_id = (await runCommand(`keygen --key keys/${name}/node.key`)).stdout.trim();
  return { member: `zone-${index}`, role, address, node_id };
}

/** Scrapes `observer` until its series of other nodes and of groups satisfy `condition`, and returns those lines. */
function waitForSeries(observer: string, condition: (lines: string[]) => boolean) {
  return waitUntil(`the metrics of ${observer}`, async () => {
    const text = await (await fetch(`${findNode(observer).metricsUrl}/metrics`)).text();
    const lines = text.match(/^interlane_(peer_ready|peer_reachable|group_spare_nodes)\{.*/gm);
    return lines && condition(lines) ? lines : null;
  });
}

/** Returns whether the series of `metric` that are 0 are exactly those of `nodes`. */
function hasFailures(lines: string[], metric: string, nodes: { node_id: string }[]) {
  const zeros = lines.filter((line) => line.startsWith(`${metric}{`) && line.endsWith(" 0"));
  return zeros.length === nodes.length && nodes.every(({ node_id }) => zeros.some((line) => line.includes(node_id)));
}

/** Evaluates `deploy/alerts.yml` on `lines`, held for five minutes. Each alert must fire with exactly `expected`. */
async function assertAlerts(lines: string[], expected: Record<string, object[]>) {
  const input_series = lines.map((line) => ({
    series: line.slice(0, line.lastIndexOf(" ")),
    values: `${line.split(" ").at(-1)}+0x5`,
  }));
  const alert_rule_test = Object.entries(expected).map(([alertname, exp_alerts]) => ({
    eval_time: "5m",
    alertname,
    exp_alerts,
  }));
  const [path, rules] = [join(directory, "alert-test.yml"), join(repositoryRoot, "deploy/alerts.yml")];
  writeFileSync(
    path,
    JSON.stringify({ rule_files: [rules], tests: [{ interval: "1m", input_series, alert_rule_test }] }),
  );
  await runProgram("promtool", ["test", "rules", path]);
}

const createAlert = (severity: string, labels: object, summary: string) => ({
  exp_labels: { ...labels, severity },
  exp_annotations: { summary },
});

test("a healthy network raises no alert", async () => {
  const lines = await waitForSeries("operator-0", (lines) => hasFailures(lines, "interlane_peer_ready", []));
  assert.equal(lines.filter((line) => line.startsWith("interlane_peer_ready")).length, 4 + 4 + 3 + 3 + 1);
  await assertAlerts(lines, {
    InterlanePeerUnreachable: [],
    InterlanePeerNotReady: [],
    InterlaneGroupWithoutSpare: [],
    InterlaneGroupWithoutQuorum: [],
  });
  await waitForText("All 15 nodes of the registry are ready.");
});

test("a paused validator, storage node, verifier and sequencer are named until they resume", async () => {
  const names = ["base-1", "storage-2", "verifier-1", "sequencer-2"];
  const paused = await Promise.all(names.map(getLabels));
  names.forEach((name) => process.kill(findNode(name).pid, "SIGSTOP"));
  try {
    const groups = ["the base validators", "storage group 0", "the verifiers of rollup-0"];
    const checkObserver = (observer: string) =>
      waitForSeries(observer, (lines) =>
        ["interlane_peer_reachable", "interlane_peer_ready"].every((metric) => hasFailures(lines, metric, paused)),
      );
    const observers = ["base-0", "storage-0", "sequencer-0", "operator-0", "verifier-0", "relayer-0"];
    for (const lines of await Promise.all(observers.map(checkObserver))) {
      await assertAlerts(lines, {
        InterlanePeerUnreachable: paused.map((node) =>
          createAlert("warning", node, `The ${node.role} node of ${node.member} at ${node.address} does not answer`),
        ),
        InterlanePeerNotReady: [],
        InterlaneGroupWithoutSpare: groups.map((group) =>
          createAlert("warning", { group }, `No spare node is left in ${group}; one more failure stops it`),
        ),
        InterlaneGroupWithoutQuorum: [],
      });
    }
    for (const { member, address } of paused) await waitForText(new RegExp(`${member}[a-z ]+${address}\\S+no answer`));
    await waitForText("No spare node in the base validators, the verifiers of rollup-0. Failing: zone-1.");
    await waitForText("No spare node in storage group 0. Failing: zone-2.");
  } finally {
    names.forEach((name) => process.kill(findNode(name).pid, "SIGCONT"));
  }
  await waitForSeries("base-0", (lines) => hasFailures(lines, "interlane_peer_ready", []));
});

test("a change of the registry renames a member and removes a node", async () => {
  const [renamed, revoked] = await Promise.all(["base-3", "verifier-2"].map(getLabels));
  await runCommand(`change set-member --member zone-9 ${renamed.node_id}`);
  await runCommand(`change revoke-verifier ${revoked.node_id}`);
  await runCommand("change sign --key keys/governor.key");
  await runCommand("change submit");
  const lines = await waitForSeries(
    "base-0",
    (lines) => !lines.join().includes(revoked.node_id) && hasFailures(lines, "interlane_peer_ready", []),
  );
  assert.ok(lines.filter((line) => line.includes(renamed.node_id)).every((line) => line.includes('member="zone-9"')));
  assert.ok(lines.includes('interlane_group_spare_nodes{group="the verifiers of rollup-0"} 0'), lines.join("\n"));
});

test("while the log is halted, the dead validators are told from the nodes that wait for them", async () => {
  const dead = await Promise.all(["base-1", "base-2"].map(getLabels));
  ["base-1", "base-2"].forEach((name) => process.kill(findNode(name).pid, "SIGKILL"));
  const { node_id } = await getLabels("operator-0");
  const isWaiting = (line: string) => /^interlane_peer_ready.* 0$/.test(line) && line.includes(node_id);
  const lines = await waitForSeries(
    "base-0",
    (lines) => hasFailures(lines, "interlane_peer_reachable", dead) && lines.some(isWaiting),
  );
  const labels = await getLabels("operator-0");
  await assertAlerts(
    lines.filter((line) => line.includes(node_id) || line.includes("the base validators")),
    {
      InterlanePeerNotReady: [
        createAlert("warning", labels, `The operator node of zone-0 at ${labels.address} reports that it is not ready`),
      ],
      InterlaneGroupWithoutQuorum: [
        createAlert("critical", { group: "the base validators" }, "Too few nodes are ready in the base validators"),
      ],
    },
  );
  await waitForText("No quorum in the base validators");
});
