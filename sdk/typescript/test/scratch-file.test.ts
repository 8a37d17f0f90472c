/** A node whose state is in its scratch file. */

import assert from "node:assert/strict";
import { statSync, truncateSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { getResult } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

/** Creation code that deploys 24 KiB of hashes of its own address. */
const HASHES_CODE = "0x305f525f5b602081209060200190815261600081106004575ff3" as const;

const settingsPath = join(repositoryRoot, "sdk/typescript/test/promises/state-on-disk.toml");
const { network } = await startDevnet("--settings", settingsPath);

test("a node that cannot read its scratch file restarts by itself, and then answers correctly", async () => {
  const [url] = network.rollups[0].rpcUrls;
  const wallet = createWallet(network, { ...network.rollups[0], rpcUrls: [url] });
  const operator = network.nodes.find(({ name }) => name === "operator-0")!;
  const hash = await wallet.sendTransaction({ data: HASHES_CODE, gas: 5_500_000n });
  const { contractAddress } = await wallet.waitForTransactionReceipt({ hash });
  const fetchCode = () => getResult(url, "eth_getCode", contractAddress, "latest").catch(() => null);
  const expected = await waitUntil("the code", fetchCode);

  const path = join(operator.dataDir, "scratch/state");
  await waitUntil("the write of the code", () => statSync(path).size > expected.length / 2);
  await waitUntil("a failed read", async () => {
    truncateSync(path);
    return (await fetchCode()) === null;
  });
  // An abort leaves no process that could answer.
  assert.equal(await waitUntil("the restart", fetchCode), expected);
  process.kill(operator.pid, 0);
});
