/** Filters on a block whose logs need several answers. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { toHex } from "viem";
import { repositoryRoot, startDevnet } from "./support/devnet.js";
import { createRequest, getResult, postJson } from "./support/rpc.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

/** Deploys a contract that emits 2,500 logs of 512 bytes in each call. */
const EMITTER_CREATION_CODE = "0x60128060095f395ff36109c45b6102005fa0600190038060035700";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/small-responses.toml");
const { network } = await startDevnet("--settings", settingsPath);
const { chainId, rpcUrls } = network.rollups[0];
const wallet = createWallet(network, { ...network.rollups[0], rpcUrls: [rpcUrls[0]] });

// Expected to fail: WRONG-50 in the README's known issues.
test("a poll right after a refused page continues in order", { todo: "WRONG-50" }, async () => {
  const deployment = await waitForSuccess(wallet, await wallet.sendTransaction({ data: EMITTER_CREATION_CODE }));
  const call = { chainId, to: deployment.contractAddress, gas: 12_000_000n, maxFeePerGas: 100n };
  const createSend = async (nonce: number) =>
    createRequest("eth_sendRawTransaction", [await wallet.account.signTransaction({ ...call, nonce })], nonce);
  const answers = await postJson(rpcUrls[0], await Promise.all([1, 2, 3, 4, 5, 6].map(createSend)));
  const [first] = await Promise.all(answers.map(({ result }: any) => waitForSuccess(wallet, result)));
  const largeQuery = createRequest("eth_getTransactionReceipt", [first.transactionHash], 0);
  // The cursor goes back on another thread, so a run can miss the race.
  for (const endMs = Date.now() + 30_000; Date.now() < endMs;) {
    const id = await getResult(rpcUrls[1], "eth_newFilter", { fromBlock: toHex(first.blockNumber) });
    const poll = createRequest("eth_getFilterChanges", [id]);
    for (let [index, previous] = [0, -1]; index < 100; index++) {
      const { result, error } = (await postJson(rpcUrls[1], index % 2 ? [largeQuery, poll] : [poll])).at(-1);
      if (error?.message === "filter not found" || result?.length === 0) break;
      if (error) continue;
      const position = Number(result[0].blockNumber) * 1e6 + Number(result[0].logIndex);
      assert.ok(position > previous, `WRONG-50: the page at ${position} followed that at ${previous}`);
      previous = position;
    }
  }
});
