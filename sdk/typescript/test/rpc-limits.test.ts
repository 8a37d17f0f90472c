/** The limits in `docs/reference/rpc.md`, on a devnet whose limits are small. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { erc20Abi, pad } from "viem";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, openSubscription, postJson } from "./support/rpc.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";
import { InterlaneClient } from "../src/index.js";

const { network } = await startDevnet(
  "--settings",
  join(repositoryRoot, "sdk/typescript/test/support/small-limits.toml"),
);
const [url, otherChainUrl] = network.rollups.map(({ rpcUrls }) => rpcUrls[1]);
const wallet = createWallet(network, { ...network.rollups[0], rpcUrls: [url] });

test("a log query over a limit names a range that fits, and a selective one covers any range", async () => {
  const filterId = await getResult(url, "eth_newFilter", {});
  for (const { address } of network.accounts.slice(1, 6)) {
    const call = {
      abi: erc20Abi,
      address: network.assets[1].address,
      functionName: "transfer",
      args: [address, 1n],
    } as const;
    await waitForSuccess(wallet, await wallet.writeContract(call));
  }
  await assertError(url, -32602, /\[0x1, 0x2\]/, "eth_getLogs", { fromBlock: "0x1" });
  await assertError(url, -32602, /\[0x1, 0x3\]/, "eth_getLogs", {
    fromBlock: "0x1",
    topics: [pad(wallet.account.address)],
  });
  assert.equal((await getResult(url, "eth_getLogs", { fromBlock: "0x1", toBlock: "0x2" })).length, 2);
  const topics = [null, pad(wallet.account.address), pad(network.accounts[5].address)];
  assert.equal((await getResult(url, "eth_getLogs", { fromBlock: "0x0", topics })).length, 1);
  for (const expected of [2, 2, 1, 0])
    assert.equal((await getResult(url, "eth_getFilterChanges", filterId)).length, expected);
  await assertError(url, -32005, /already has 1 filters/, "eth_newBlockFilter");
});

test("subscriptions are refused at the limit, and admitted again after one ends", async (context) => {
  const { reply, sendRequest } = await openSubscription(context, url, "eth_subscribe", "newHeads");
  assert.equal((await sendRequest("eth_subscribe", ["newHeads"])).error.code, -32005);
  assert.match((await sendRequest("interlane_subscribeOutcomes", [])).error.message, /streams of all transactions/);
  await sendRequest("eth_unsubscribe", [reply.result]);
  await waitUntil("a new subscription", async () => (await sendRequest("eth_subscribe", ["newHeads"])).result);
});

test("oversized batches and requests are refused", async () => {
  assert.equal((await postJson(url, Array(11).fill(createRequest("eth_chainId")))).error.code, -32010);
  await assertError(url, -32007, /too big/, "web3_sha3", pad("0x", { size: 6000 }));
});

test("excess queries of one chain get a retryable error, and another chain of the node still answers", async () => {
  const endlessLoop = createRequest("eth_call", [{ data: "0x5b5f56" }]);
  const replies = Promise.all(Array.from({ length: 60 }, () => postJson(url, endlessLoop)));
  assert.equal((await getResult(otherChainUrl, "eth_getBlockByNumber", "latest")).number, "0x0");
  assert.deepEqual(new Set((await replies).map(({ error }) => error.code)), new Set([-32000, -32005]));
});

test("an old receipt is proved through the base block that committed it", async () => {
  const { transactionHash: hash, blockNumber } = await waitForSuccess(
    wallet,
    await wallet.sendTransaction({ to: wallet.account.address }),
  );
  const recentProof = await getResult(url, "interlane_getTransactionProof", hash);
  await waitUntil("80 more blocks", async () => {
    await wallet.sendTransaction({ to: wallet.account.address, gas: 21_000n, gasPrice: 1n });
    return (await wallet.getBlockNumber()) > blockNumber + 80n;
  });
  assert.ok((await getResult(url, "interlane_getTransactionProof", hash)).length < 3 * recentProof.length);
  assert.deepEqual(await new InterlaneClient(network).waitForMessages({ chain: wallet.chain.id, hash }), []);
});
