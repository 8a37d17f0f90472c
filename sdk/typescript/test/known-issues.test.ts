/** Right behavior that the programs still lack. Each test is expected to fail, and names its known issue. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { FallbackProvider, JsonRpcProvider, Wallet } from "ethers";
import { startDevnet } from "./support/devnet.js";

const { network } = await startDevnet();

test("of equal payments through ethers' FallbackProvider, only one succeeds", { todo: "PAY-47" }, async (context) => {
  const provider = new FallbackProvider(network.rollups[0].rpcUrls.map((url) => new JsonRpcProvider(url)));
  context.after(() => provider.destroy());
  const sender = new Wallet(network.accounts[1].privateKey, provider);
  // Within 250 ms, ethers signs both payments with its cached nonce.
  const raw = await sender.signTransaction(await sender.populateTransaction({ to: sender.address, value: 1n }));
  await provider.broadcastTransaction(raw);
  await assert.rejects(provider.broadcastTransaction(raw));
});
