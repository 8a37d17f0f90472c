/** Installs the `npm pack` archive outside the checkout, and runs the README's example there. */

import assert from "node:assert/strict";
import { mkdirSync, readdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { repositoryRoot, runProgram, startDevnet } from "./support/devnet.js";

const { directory } = await startDevnet();
const packageRoot = join(repositoryRoot, "sdk/typescript");

test("the README's example type-checks and runs against the packed archive", async () => {
  const cwd = join(directory, "project");
  mkdirSync(cwd);
  await runProgram("npm", ["pack", "--pack-destination", cwd], { cwd: packageRoot });
  const [archive] = readdirSync(cwd);
  writeFileSync(join(cwd, "package.json"), JSON.stringify({ type: "module" }));
  await runProgram("npm", ["install", "--prefer-offline", "--no-audit", "viem@2", "@types/node@20", archive], { cwd });

  const [, example] = readFileSync(join(packageRoot, "README.md"), "utf8").match(/```js\n(.*?)```/s) ?? [];
  writeFileSync(join(cwd, "example.ts"), example);
  symlinkSync(directory, join(cwd, "devnet"));
  const compilerOptions = ["--strict", "--skipLibCheck", "--module", "nodenext", "--types", "node"];
  await runProgram(join(packageRoot, "node_modules/.bin/tsc"), [...compilerOptions, "example.ts"], { cwd });
  assert.equal((await runProgram(process.execPath, ["example.js"], { cwd })).stdout, "executed 1.5\n");
});
