/** The requests of an unmodified viem wallet. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import {
  createWalletClient,
  defineChain,
  http,
  parseEventLogs,
  parseTransaction,
  publicActions,
  zeroAddress,
  zeroHash,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { gatewayAbi } from "../src/index.js";
import { repositoryRoot, startDevnet } from "./support/devnet.js";
import { assertError, getResult } from "./support/rpc.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/long-waits.toml");
const { network } = await startDevnet("--settings", settingsPath);
const [source, destination] = network.rollups;
const account = privateKeyToAccount(network.accounts[0].privateKey);
const recipient = network.accounts[1].address;

/** Returns a client that appends the method of each request to `methods`. */
function createClient({ chainId: id, name, rpcUrls }: typeof source, methods: string[]) {
  const nativeCurrency = { name: "Ether", symbol: "ETH", decimals: 18 };
  const chain = defineChain({ id, name, nativeCurrency, rpcUrls: { default: { http: [rpcUrls[0]] } } });
  const onFetchRequest = async (request: Request) => void methods.push(((await request.clone().json()) as any).method);
  return createWalletClient({ account, chain, transport: http(undefined, { onFetchRequest }) }).extend(publicActions);
}

test("viem makes a cross-rollup payment in four requests", async () => {
  const methods: string[] = [];
  const [sourceClient, destinationClient] = [source, destination].map((chain) => createClient(chain, methods));
  const hash = await sourceClient.writeContract({
    abi: gatewayAbi,
    address: network.gateway,
    functionName: "send",
    args: [BigInt(destination.chainId), recipient, zeroAddress, 5n, 0n, 0n, "0x"],
    value: 5n,
  });
  const { logs } = await sourceClient.waitForTransactionReceipt({ hash });
  const [{ args }] = parseEventLogs({ abi: gatewayAbi, eventName: "MessageQueued", logs });
  assert.equal((await destinationClient.waitForTransactionReceipt({ hash: args.messageId })).status, "success");
  assert.deepEqual(methods, [
    "eth_fillTransaction",
    "eth_sendRawTransaction",
    "eth_getTransactionReceipt",
    "eth_getTransactionReceipt",
  ]);
});

test("a filled transaction keeps the given fields, and has the type that they imply", async () => {
  const [url] = source.rpcUrls;
  const request = { from: network.accounts[2].address, to: recipient };
  for (const [fields, expected] of [
    [{}, { type: "0x2", nonce: "0x0", gas: "0x5208", maxFeePerGas: "0x1", maxPriorityFeePerGas: "0x0" }],
    [
      { maxPriorityFeePerGas: "0x4", nonce: "0x7" },
      { type: "0x2", nonce: "0x7", maxFeePerGas: "0x5" },
    ],
    [
      { gasPrice: "0x3", gas: "0xffff" },
      { type: "0x0", gasPrice: "0x3", gas: "0xffff" },
    ],
    [{ type: "0x1" }, { type: "0x1", gasPrice: "0x1", accessList: [] }],
    [
      { to: null, data: "0x00" },
      { type: "0x2", to: null, input: "0x00" },
    ],
  ] as const) {
    const { tx, raw } = await getResult(url, "eth_fillTransaction", { ...request, ...fields });
    assert.deepEqual(tx, { ...tx, ...expected });
    assert.deepEqual([parseTransaction(raw).gas, Number(tx.chainId)], [BigInt(tx.gas), source.chainId]);
  }
  await assertError(url, 3, /reverted/, "eth_fillTransaction", { ...request, to: network.gateway, data: zeroHash });
  await assertError(url, -32000, /chain id/, "eth_fillTransaction", { ...request, gas: "0x5208", chainId: "0x1" });
});
