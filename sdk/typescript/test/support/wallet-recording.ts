/** Records the HTTP requests of unmodified viem. The benchmark's wallets are tested against the stored recording. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import {
  createWalletClient,
  encodeFunctionData,
  erc20Abi,
  http,
  parseEventLogs,
  publicActions,
  zeroAddress,
} from "viem";
import type { Account, Address, Hex } from "viem";
import { nonceManager, privateKeyToAccount } from "viem/accounts";
import { gatewayAbi, gatewayAddress, getChain } from "../../src/index.js";
import { repositoryRoot, type DevnetFile } from "./devnet.js";
import { postJson } from "./rpc.js";

export const recordingPath = join(repositoryRoot, "bin/interlane-bench/src/load/wallet/viem-recording.json");

/** Longer than a payment. With viem's default, the number of `eth_blockNumber` polls depends on the machine's speed. */
const POLLING_INTERVAL_MS = 60_000;

export interface Exchange {
  rollup: number;
  method: string;
  params?: unknown[];
  response: object;
}

/** Answers that replace the node's, each for one request of its method. */
type Replacements = Record<string, object[]>;

/** Returns the header names of a request, and the exchanges of each kind of payment. */
export async function recordWallet(network: DevnetFile) {
  let [exchanges, replacements, headerNames]: [Exchange[], Replacements, string[]] = [[], {}, []];
  const proxy = createServer(async (request, response) => {
    const [rollup, call] = [Number(request.url!.slice(1)), JSON.parse(await text(request))];
    headerNames = request.rawHeaders.filter((_, index) => index % 2 === 0);
    const exchange = { rollup, method: call.method, params: call.params, response: {} };
    exchanges.push(exchange);
    const replacement = replacements[call.method]?.shift();
    // A replaced receipt is awaited too, so that viem's further requests do not race with finality.
    const answer = await postJson(network.rollups[rollup].rpcUrls[0], call);
    const { result, error } = replacement ?? answer;
    exchange.response = { result, error };
    response
      .setHeader("content-type", "application/json")
      .end(JSON.stringify({ jsonrpc: "2.0", id: call.id, result, error }));
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");

  const account = privateKeyToAccount(network.accounts[0].privateKey);
  const recipient = network.accounts[1].address;
  const createClient = (rollup: number) => {
    const transport = http(`http://127.0.0.1:${(proxy.address() as AddressInfo).port}/${rollup}`);
    const chain = getChain(network, network.rollups[rollup].chainId);
    const client = createWalletClient({ account, chain, transport, pollingInterval: POLLING_INTERVAL_MS });
    return client.extend(publicActions);
  };
  async function recordPayment(
    request: { account?: Account; to: Address; value?: bigint; data?: Hex; gas?: bigint },
    answers: Replacements = {},
  ) {
    [exchanges, replacements] = [[], answers];
    const source = createClient(0);
    const { logs } = await source.waitForTransactionReceipt({ hash: await source.sendTransaction(request) });
    for (const { args } of parseEventLogs({ abi: gatewayAbi, eventName: "MessageQueued", logs })) {
      // A delivery has no nonce, so nothing can replace it.
      await createClient(1).waitForTransactionReceipt({ hash: args.messageId, checkReplacement: false });
    }
    return exchanges;
  }

  const encodeTransfer = (amount: bigint) =>
    encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [recipient, amount] });
  const args = [BigInt(network.rollups[1].chainId), recipient, zeroAddress, 5n, 0n, 0n, "0x"] as const;
  const send = {
    to: gatewayAddress,
    value: 5n,
    data: encodeFunctionData({ abi: gatewayAbi, functionName: "send", args }),
  } as const;
  const [transfer, token] = [{ to: recipient, value: 5n }, network.assets[1].address];
  const managedTransfer = { ...transfer, account: { ...account, nonceManager } };
  const overloaded = { error: { code: -32005, message: "overloaded" } };
  try {
    const payments = {
      transfer: await recordPayment(transfer),
      tokenTransfer: await recordPayment({ to: token, data: encodeTransfer(5n) }),
      intendedRevert: await recordPayment({ to: token, data: encodeTransfer(1n << 120n), gas: 100_000n }),
      crossRollup: await recordPayment(send),
      refusedFill: await recordPayment(transfer, { eth_fillTransaction: Array(4).fill(overloaded) }),
      lateReceipt: await recordPayment(transfer, { eth_getTransactionReceipt: [{ result: null }] }),
      nonceManager: await recordPayment(managedTransfer),
      nonceManagerRefusedFill: await recordPayment(managedTransfer, { eth_fillTransaction: Array(4).fill(overloaded) }),
    };
    return { sender: account.address, headerNames, payments };
  } finally {
    proxy.close().closeAllConnections();
  }
}
