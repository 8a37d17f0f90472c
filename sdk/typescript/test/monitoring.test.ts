/** Readiness, metrics, structured logs and the example alert rules. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { interlaneActions } from "../src/index.js";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/json-logs.toml");
const { directory, network, signalRole } = await startDevnet("--settings", settingsPath);
const readFile = (...path: string[]) => readFileSync(join(...path), "utf8");
const fetchText = async (url: string) => (await fetch(url)).text();

test("every node reports readiness and metrics, and writes JSON logs", async () => {
  assert.equal(new Set(network.nodes.map(({ role }) => role)).size, 5);
  for (const { name, role, metricsUrl } of network.nodes) {
    await waitUntil(`the readiness of ${name}`, async () => (await fetch(`${metricsUrl}/ready`)).ok);
    assert.match(await fetchText(`${metricsUrl}/metrics`), /^interlane_node_ready [01]$/m);
    const lines = readFile(directory, "logs", `${name}.log`).split("\n").slice(0, -1);
    assert.equal(lines.map((line) => JSON.parse(line)).find(({ message }) => message === "starting node").role, role);
  }
});

test("the alert rules and the manual name only metrics that the code records", () => {
  const paths = readdirSync(join(repositoryRoot, "crates"), { recursive: true, encoding: "utf8" });
  const code = paths.flatMap((path) => (/\/src\/.*\.rs$/.test(path) ? readFile(repositoryRoot, "crates", path) : []));
  const guides = readdirSync(join(repositoryRoot, "docs/operating")).map((name) => `docs/operating/${name}`);
  for (const path of ["deploy/alerts.yml", "docs/reference/metrics.md", ...guides]) {
    const names = readFile(repositoryRoot, path).match(/\binterlane_[a-z_]+\b/g);
    assert.ok(names || guides.includes(path), `${path} names no metric`);
    for (const name of names ?? []) {
      assert.ok(
        code.some((text) => text.includes(`"${name}"`)),
        `${path} names ${name}`,
      );
    }
  }
});

test("alerts fire on a height that is constant or no longer exported, and on the first disk error", () => {
  execFileSync("promtool", ["test", "rules", join(repositoryRoot, "sdk/typescript/test/support/alert-tests.yml")]);
});

test("a new relayer reports a backlog from before its start", async (context) => {
  signalRole("relayer", "SIGKILL");
  const source = createWallet(network, network.rollups[0]);
  const payment = { destination: "rollup-1", recipient: source.account.address, amount: 1n };
  for (let count = 0; count < 2; count++) {
    await waitForSuccess(source, await source.extend(interlaneActions(network)).sendMessage(payment));
  }
  // Without verifiers no delivery is committed, so the backlog stays.
  signalRole("verifier", "SIGKILL");
  const { command, metricsUrl } = network.nodes.find(({ role }) => role === "relayer")!;
  const relayer = spawn(command[0], command.slice(1), { stdio: "ignore" });
  context.after(() => relayer.kill());
  await waitUntil("a backlog of 2", async () =>
    /^interlane_relayer_backlog_entries 2$/m.test(await fetchText(`${metricsUrl}/metrics`).catch(() => "")),
  );
});

test("a validator reports the age of input that its stopped verifiers do not commit", async () => {
  const { metricsUrl } = network.nodes.find(({ role }) => role === "base")!;
  const pattern = /^interlane_base_uncommitted_input_age_seconds\{chain="(\d+)"\} (\S+)$/gm;
  const readAge = async (chainId: number) =>
    Number([...(await fetchText(`${metricsUrl}/metrics`)).matchAll(pattern)].find((row) => +row[1] === chainId)?.[2]);
  // The previous test can stop its relayer before that has submitted a delivery.
  const wallet = createWallet(network, network.rollups[1]);
  await wallet.sendTransaction({ to: wallet.account.address });
  await waitUntil("an age of 2 s", async () => (await readAge(network.rollups[1].chainId)) >= 2);
  assert.equal(await readAge(network.base.chainId), 0);
});

test("a node that has lost the base layer answers 503 with the reason", async () => {
  signalRole("base", "SIGKILL");
  const url = `${network.nodes.find(({ role }) => role === "operator")!.metricsUrl}/ready`;
  await waitUntil("the reason", async () => /base block/.test(await fetchText(url)));
  assert.equal((await fetch(url)).status, 503);
});
