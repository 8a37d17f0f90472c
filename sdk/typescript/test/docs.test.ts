/** Runs the manual's commands in a shell, outside the checkout. Only ports, hosts and placeholders are replaced. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, dirname, join } from "node:path";
import { test, type TestContext } from "node:test";
import { findBasePort, interlaneBinary, repositoryRoot, runProgram, waitUntil } from "./support/devnet.js";
import { createRequest, openSubscription, postJson } from "./support/rpc.js";

const readPage = (name: string) => readFileSync(join(repositoryRoot, "docs", name), "utf8");
const findSection = (page: string, title: string) => page.split(`\n## ${title}\n`)[1].split("\n## ")[0];
const waitForUrl = (url: string) => waitUntil(url, async () => (await fetch(url).catch(() => null))?.ok);

function listCommands(text: string): string[] {
  const scripts = [...text.matchAll(/```sh\n(.*?)```/gs)].map(([, script]) => script.replaceAll("\\\n", ""));
  return scripts
    .flatMap((script) => script.split("\n").map((line) => line.replace(/(^| )#.*/, "").trim()))
    .filter(Boolean);
}

/** Returns a shell in an empty directory. Its background commands are stopped after the test. */
async function createShell(context: TestContext) {
  const cwd = mkdtempSync(join(tmpdir(), "interlane-"));
  const env: NodeJS.ProcessEnv = { PATH: dirname(interlaneBinary) + delimiter + process.env.PATH };
  const basePort = Number(process.env.INTERLANE_BASE_PORT ?? (await findBasePort()));
  const stoppers: (() => Promise<unknown>)[] = [];
  context.after(async () => {
    await Promise.all(stoppers.map((stop) => stop()));
    rmSync(cwd, { recursive: true, force: true });
  });
  function startCommand(command: string) {
    const child = spawn("sh", ["-c", `exec ${command}`], { cwd, env, stdio: "ignore" });
    const exit = once(child, "exit");
    stoppers.push(() => (child.kill(), exit));
  }
  async function runCommand(command: string): Promise<string> {
    const [, name, value] = command.match(/^(?:export )?([A-Z_]+)=(.*)/) ?? [];
    if (name) return (env[name] = await runCommand(`echo ${value}`));
    if (!command.startsWith("interlane devnet")) {
      return (await runProgram("sh", ["-ec", command], { cwd, env })).stdout.trim();
    }
    startCommand(`${command} --base-port ${basePort}`);
    await waitUntil("network.json", () => existsSync(join(cwd, "devnet/network.json")));
    return "";
  }
  /** Returns the last output. `scripts/check-packaging.sh` runs the installation. */
  async function runPage(name: string) {
    let output = "";
    for (const command of listCommands(readPage(name))) {
      if (!command.startsWith("cargo install")) output = await runCommand(command);
    }
    return output;
  }
  return { cwd, basePort, startCommand, runCommand, runPage };
}

test("the quick start", async (context) => {
  assert.match(await (await createShell(context)).runPage("start.md"), /2 sent, 2 executed/);
});

test("the examples of an issuer and of statements", async (context) => {
  const { runCommand } = await createShell(context);
  const commands = listCommands(readPage("building/assets.md"));
  for (const command of commands) {
    // A step that reads the previous one's result can reach an endpoint that lags, and then fails without an effect.
    if (/issuer (mint|submit)|deposit/.test(command))
      await waitUntil(command, () => runCommand(command).catch(() => ""));
    else await runCommand(command);
  }
  assert.match(await runCommand(commands.at(-1)!), /EURX +1000 +in total/);
});

test("the references of the command line, the RPC and the explorer", async (context) => {
  const { cwd, basePort, startCommand, runPage } = await createShell(context);
  assert.match(await runPage("reference/cli.md"), /Channel rollup-0 -> rollup-1/);
  assert.equal(JSON.parse(await runPage("reference/rpc.md")).result.isReady, true);

  cpSync(join(cwd, "devnet/network.json"), join(cwd, "network.json"));
  const [command] = listCommands(readPage("reference/explorer.md"));
  const explorerUrl = `http://127.0.0.1:${basePort + 499}`;
  startCommand(command.replace("8400", new URL(explorerUrl).port));
  await waitForUrl(explorerUrl);
  const { accounts, rollups } = JSON.parse(readFileSync(join(cwd, "network.json"), "utf8"));
  const result: any = await (await fetch(`${explorerUrl}/api/search?query=${accounts[1].address}`)).json();
  assert.equal(result.messages[0].status, "executed");

  const rows = ["Ethereum methods", "Interlane methods"].flatMap((title) =>
    findSection(readPage("reference/rpc.md"), title).split("### Differences")[0].match(/^\|.*/gm),
  );
  // `sync_timeout_ms` is a setting.
  const methods = [...rows.join().matchAll(/`(?!sync_timeout_ms)([a-z3]+_\w+)(?:\{(\w+),(\w+)\}(\w*))?`/g)].flatMap(
    ([, prefix, first, second, suffix]) => (first ? [prefix + first + suffix, prefix + second + suffix] : prefix),
  );
  assert.ok(methods.length > 50, `${methods.length} documented methods`);
  for (const method of methods) {
    // Subscriptions exist only on WebSocket.
    const reply = /_(un)?subscribe/.test(method)
      ? (await openSubscription(context, rollups[0].rpcUrls[0], method)).reply
      : await postJson(rollups[0].rpcUrls[0], createRequest(method));
    assert.notEqual(reply.error?.code, -32601, method);
  }
});

test("the operator's manual deploys the example topology and adds an asset", async (context) => {
  const { cwd, basePort, startCommand, runCommand } = await createShell(context);
  const hosts = ["alpha", "beta", "gamma", "delta"];
  const [createGovernor, ...commands] = listCommands(readPage("operating/deployment.md"));
  const governor = await runCommand(createGovernor);
  const ports: number[] = [];
  cpSync(join(repositoryRoot, "deploy"), cwd, { recursive: true });
  const topology = readFileSync(join(cwd, "topology.toml"), "utf8")
    .replace("governors = []", `governors = ["${governor}"]`)
    .replace("/mnt/interlane-archive", mkdtempSync(join(cwd, "archive-")))
    .replaceAll(/^listen_address.*/gm, "")
    .replaceAll(/(\w+)\.example\.org/g, (_, host) => `127.0.0.${hosts.indexOf(host) + 1}`)
    .replaceAll(/\b85\d0\b/g, () => String((ports[ports.length] = basePort + 3 * ports.length)));
  writeFileSync(join(cwd, "topology.toml"), topology);

  for (const documented of commands) {
    for (const host of documented.includes("--host alpha") ? hosts : ["alpha"]) {
      const command = documented.replaceAll("alpha", host).replace("/var/lib/interlane", host).replace("/etc/", "");
      if (command.startsWith("interlane host")) startCommand(command);
      else await runCommand(command);
    }
  }
  await Promise.all(ports.map((port) => waitForUrl(`http://127.0.0.1:${port + 2}/ready`)));
  cpSync(join(cwd, "interlane/network.json"), join(cwd, "network.json"));
  const changes = listCommands(readPage("operating/changes.md").split("\n## ")[0]);
  for (const command of changes) await runCommand(command.replace("ADDRESS", `0x${"22".repeat(20)}`));
  await waitUntil("the new asset", async () => /3 assets/.test(await runCommand(changes.at(-1)!)));
});

test("the programs know every option in every page", async (context) => {
  const { runCommand } = await createShell(context);
  const pages = readdirSync(join(repositoryRoot, "docs"), { recursive: true, encoding: "utf8" }).filter((name) =>
    name.endsWith(".md"),
  );
  const commands = pages
    .flatMap((name) => listCommands(readPage(name)))
    .map((line) => line.replace("target/release/", ""));
  for (const command of commands.filter((line) => line.startsWith("interlane"))) {
    const filled = command.replace("ADDRESS", "22".repeat(20)).replaceAll(/ KEY\b/g, ` ${"22".repeat(32)}`);
    assert.match(await runCommand(`exec ${filled.split(" > ")[0]} --help`), /Usage:/);
  }
});
