/** Filters on a block whose logs need several answers. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Hex, toHex } from "viem";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { createRequest, getResult, postJson } from "./support/rpc.js";
import { createWallet, EMITTER_CREATION_CODE, waitForSuccess } from "./support/wallet.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/small-responses.toml");
const { network } = await startDevnet("--settings", settingsPath);
const { chainId, rpcUrls } = network.rollups[0];
const wallet = createWallet(network, { ...network.rollups[0], rpcUrls: [rpcUrls[0]] });

test("a filter returns every log once and in order although pages are refused", async () => {
  const deployment = await waitForSuccess(wallet, await wallet.sendTransaction({ data: EMITTER_CREATION_CODE }));
  const call = { chainId, to: deployment.contractAddress, gas: 12_000_000n, maxFeePerGas: 100n };
  const createSend = async (nonce: number) =>
    createRequest("eth_sendRawTransaction", [await wallet.account.signTransaction({ ...call, nonce })], nonce);
  const answers = await postJson(rpcUrls[0], await Promise.all([1, 2, 3, 4, 5, 6].map(createSend)));
  const receipts = await Promise.all(answers.map(({ result }: any) => waitForSuccess(wallet, result)));
  const [first] = receipts;
  const formatPosition = ({ blockNumber, logIndex }: any) => `${Number(blockNumber)}/${Number(logIndex)}`;
  const expected = receipts.flatMap(({ logs }) => logs.map(formatPosition));
  assert.equal(expected.length, 15_000);
  const largeQuery = createRequest("eth_getTransactionReceipt", [first.transactionHash], 0);
  for (let round = 0; round < 10; round++) {
    const id = await getResult(rpcUrls[0], "eth_newFilter", { fromBlock: toHex(first.blockNumber) });
    const [poll, positions] = [createRequest("eth_getFilterChanges", [id]), [] as string[]];
    let refusalCount = 0;
    for (let index = round; positions.length < expected.length; index++) {
      assert.ok(index < 1_000, `only ${positions.length} logs have arrived`);
      const { result, error } = (await postJson(rpcUrls[0], index % 2 ? [largeQuery, poll] : [poll])).at(-1);
      if (!error) positions.push(...result.map(formatPosition));
      else if (error.code === -32011) refusalCount++;
      else {
        // Large answers count against the rate limits.
        assert.equal(error.code, -32005, error.message);
        await sleep(100);
      }
    }
    assert.ok(refusalCount > 0, "no page was refused");
    assert.deepEqual(positions, expected);
    assert.deepEqual(await getResult(rpcUrls[0], "eth_getFilterChanges", id), []);
  }
});

test("a filter keeps its old logs if the answer of eth_getFilterLogs is refused", async () => {
  const code = EMITTER_CREATION_CODE.replace("6109c4", "6107d0") as Hex;
  const { contractAddress: to } = await waitForSuccess(wallet, await wallet.sendTransaction({ data: code }));
  const receipt = await waitForSuccess(wallet, await wallet.sendTransaction({ to, gas: 12_000_000n }));
  const id = await getResult(rpcUrls[0], "eth_newFilter", { address: to, fromBlock: toHex(receipt.blockNumber) });
  const batch = [
    createRequest("eth_getTransactionReceipt", [receipt.transactionHash], 0),
    createRequest("eth_getFilterLogs", [id]),
  ];
  await waitUntil("the refusal", async () => (await postJson(rpcUrls[0], batch))[1].error?.code === -32011);
  const logs = [];
  while (logs.length < 2_000) {
    const page = await getResult(rpcUrls[0], "eth_getFilterChanges", id);
    assert.notDeepEqual(page, []);
    logs.push(...page);
  }
  assert.equal(logs.length, 2_000);
});
