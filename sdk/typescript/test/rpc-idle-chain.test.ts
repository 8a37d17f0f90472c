/** Libraries that wait for a further block of an idle chain. Each test has its own chain, and they run together. */

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { JsonRpcProvider, WebSocketProvider } from "ethers";
import { createPublicClient, encodeFunctionData, erc20Abi, type Hex, http, toHex, zeroAddress } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { gatewayAbi } from "../src/index.js";
import { startDevnet, waitUntil } from "./support/devnet.js";
import { createRequest, getResult, postJson } from "./support/rpc.js";

/** For a loaded machine. The tests of the RPC crate bound the delays of the node exactly. */
const TIMEOUT_MS = 30_000;
/** Creation code of a contract that returns `block.timestamp`. */
const CLOCK_CODE = "0x66425f5260205ff35f5260076019f3";

const { network } = await startDevnet("--rollups", "9");
const account = privateKeyToAccount(network.accounts[0].privateKey);
type Chain = typeof network.base;

async function sendTransaction(
  { chainId, rpcUrls }: Chain,
  fields: { to?: Hex; data?: Hex } = { to: account.address },
) {
  const raw = await account.signTransaction({ chainId, nonce: 0, gas: 100_000n, maxFeePerGas: 1n, ...fields });
  return getResult(rpcUrls[0], "eth_sendRawTransactionSync", raw);
}

describe("on an idle chain", { concurrency: true }, () => {
  for (const chain of [network.rollups[0], network.base]) {
    test(`viem's wait for three confirmations on ${chain.name} ends`, async () => {
      const client = createPublicClient({ transport: http(chain.rpcUrls[0]), pollingInterval: 500 });
      const hash = (await sendTransaction(chain)).transactionHash;
      await client.waitForTransactionReceipt({ hash, confirmations: 3, timeout: TIMEOUT_MS });
    });
  }

  test("ethers' wait for two confirmations ends over a WebSocket", async (context) => {
    const provider = new WebSocketProvider(network.rollups[1].rpcUrls[0].replace(/^http/, "ws"));
    context.after(() => provider.destroy());
    await provider.waitForTransaction((await sendTransaction(network.rollups[1])).transactionHash, 2, TIMEOUT_MS);
  });

  test("ethers' waitForTransaction ends although its receipt is newer than its block number", async (context) => {
    const options = { pollingInterval: 500, cacheTimeout: 2_000 };
    const provider = new JsonRpcProvider(network.rollups[2].rpcUrls[0], undefined, options);
    context.after(() => provider.destroy());
    const number = await provider.getBlockNumber();
    const { transactionHash } = await sendTransaction(network.rollups[2]);
    await sleep(options.cacheTimeout);
    // The number that ethers has read before a held receipt.
    context.mock.method(provider, "getBlockNumber", async () => number, { times: 1 });
    await provider.waitForTransaction(transactionHash, 1, TIMEOUT_MS);
  });

  test("ethers reports a log that is finalized during a poll of its filter", async (context) => {
    const [chain, token] = [network.rollups[3], network.assets[1].address];
    const provider = new JsonRpcProvider(chain.rpcUrls[0], undefined, { pollingInterval: 500 });
    context.after(() => provider.destroy());
    const data = encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [account.address, 1n] });
    const [sendRequest, logs] = [provider.send.bind(provider), [] as any[]];
    let receipt: any;
    provider.send = async (method, params) => {
      const result = await sendRequest(method, params);
      if (method === "eth_getFilterChanges" && !receipt) {
        receipt = await sendTransaction(chain, { to: token, data });
        await sleep(300);
      }
      return result;
    };
    await provider.on({ address: token }, (log) => logs.push(log));
    await waitUntil("the transfer", () => receipt);
    const deadline = Date.now() + TIMEOUT_MS;
    await waitUntil("the log", () => logs[0] ?? Date.now() > deadline);
    assert.equal(logs[0]?.transactionHash, receipt.transactionHash);
  });

  test("a call sees its block's time, and gets a new block only if it reads that", async () => {
    const call = getResult.bind(null, network.rollups[4].rpcUrls[0]);
    const { contractAddress, blockNumber } = await sendTransaction(network.rollups[4], { data: CLOCK_CODE });
    await sleep(14_000);
    await call("eth_call", { data: CLOCK_CODE }, "latest");
    const oldBlock = await call("eth_getBlockByNumber", "latest", false);
    assert.equal(oldBlock.number, blockNumber);
    const { time, firstNumber } = await waitUntil("a later time", async () => {
      const number = Number((await call("eth_getBlockByNumber", "latest", false)).number);
      const result = BigInt(await call("eth_call", { to: contractAddress }, "latest"));
      return result > BigInt(oldBlock.timestamp) ? { time: result, firstNumber: number } : null;
    });
    const readTime = async (number: number) =>
      BigInt((await call("eth_getBlockByNumber", toHex(number), false)).timestamp);
    const length = Number(await call("eth_blockNumber")) - firstNumber + 1;
    const times = await Promise.all(Array.from({ length }, (_, index) => readTime(firstNumber + index)));
    assert.ok(times.includes(time), `no block from ${firstNumber} on has the time ${time}`);
  });

  test("a call of the gateway notices that its deadline has passed", async () => {
    const [url, destination] = [network.rollups[6].rpcUrls[0], BigInt(network.base.chainId)];
    await sendTransaction(network.rollups[6]);
    const { timestamp } = await getResult(url, "eth_getBlockByNumber", "latest", false);
    const args = [destination, account.address, zeroAddress, 0n, (BigInt(timestamp) + 10n) * 1000n, 0n, "0x"] as const;
    const data = encodeFunctionData({ abi: gatewayAbi, functionName: "send", args });
    const parameters = [{ from: account.address, to: network.gateway, data }];
    await getResult(url, "eth_call", ...parameters, "0x1");
    await waitUntil(
      "the revert",
      async () => (await postJson(url, createRequest("eth_call", parameters))).error?.code === 3,
    );
  });

  test("a filter that leaves an empty block unpolled causes no further one", async () => {
    const call = getResult.bind(null, network.rollups[7].rpcUrls[0]);
    const id = await call("eth_newBlockFilter");
    await sendTransaction(network.rollups[7]);
    await waitUntil("an empty block", async () => Number(await call("eth_blockNumber")) > 1);
    await call("eth_uninstallFilter", id);
    // A slow network can answer one request with several blocks.
    await sleep(8_000);
    const fromBlock = await call("eth_blockNumber");
    await call("eth_newFilter", { fromBlock });
    for (let index = 0; index < 20; index++, await sleep(500)) assert.equal(await call("eth_blockNumber"), fromBlock);
  });

  test("a read of code gets a new block only for the CREATE2 deployer at latest", async () => {
    const call = getResult.bind(null, network.rollups[8].rpcUrls[0]);
    const deployer = "0x4e59b44847b379578588920ca78fbf26c0b4956c";
    const readNumber = async () => Number((await call("eth_getBlockByNumber", "latest", false)).number);
    await call("eth_getCode", network.gateway, "latest");
    const code = await call("eth_getCode", deployer, "0x0");
    assert.equal(await readNumber(), 0);
    await waitUntil("an empty block", async () => {
      assert.equal(await call("eth_getCode", deployer, "latest"), code);
      return readNumber();
    });
  });

  test("a client that only polls the block number causes no block", async () => {
    for (let index = 0; index < 16; index++, await sleep(500)) {
      assert.equal(await getResult(network.rollups[5].rpcUrls[0], "eth_blockNumber"), "0x0");
    }
  });
});
