/** Times each read method against the first rollup of a running network, one request at a time. */

import { readFileSync } from "node:fs";
import { encodeFunctionData, erc20Abi, pad, zeroHash } from "viem";
import { getResult } from "./rpc.js";

const REPETITIONS = 60;
const network = JSON.parse(readFileSync(process.argv[2], "utf8"));
const [chain, peer] = network.rollups;
const call = getResult.bind(null, chain.rpcUrls[1]);
const message = await call("interlane_getMessageByNonce", peer.chainId, 0);
if (!message) throw new Error(`send a message from ${chain.name} to ${peer.name} first`);
const [wallet, hash, token] = [message.content.sender, message.queued.transactionHash, network.assets[1].address];
const request = { to: token, data: encodeFunctionData({ abi: erc20Abi, functionName: "balanceOf", args: [wallet] }) };

const cases: Record<string, unknown[]> = {
  eth_chainId: [],
  eth_getBalance: [wallet, "latest"],
  eth_getTransactionCount: [wallet, "pending"],
  eth_call: [request],
  eth_estimateGas: [request],
  eth_feeHistory: [10, "latest", [20]],
  "eth_getBlockByNumber (hashes)": ["latest", false],
  "eth_getBlockByNumber (full)": ["latest", true],
  eth_getBlockReceipts: ["latest"],
  eth_getTransactionByHash: [hash],
  eth_getTransactionReceipt: [hash],
  "eth_getTransactionReceipt (unknown)": [zeroHash],
  "eth_getLogs (one message, all blocks)": [
    { fromBlock: "earliest", address: network.gateway, topics: [null, message.id] },
  ],
  "eth_getLogs (absent topic, all blocks)": [
    { fromBlock: "earliest", address: token, topics: [null, pad("0xabcdef")] },
  ],
  interlane_getMessageStatus: [message.id],
  interlane_getMessagesByWallet: [wallet],
  interlane_getChannels: [],
  interlane_getBalanceProof: [wallet, token],
  interlane_getDeliveryProof: [peer.chainId, "messages", 0, 1],
  interlane_getOutcomeProof: [peer.chainId, 0],
  interlane_getTransactionProof: [hash],
};
for (const [name, params] of Object.entries(cases)) {
  const times = [];
  for (let repetition = 0; repetition < REPETITIONS; repetition++) {
    const start = performance.now();
    await call(name.split(" ")[0], ...params);
    times.push(performance.now() - start);
  }
  times.sort((left, right) => left - right);
  console.log(`| ${name} | ${times[REPETITIONS / 2].toFixed(1)} | ${times[REPETITIONS - 1].toFixed(1)} |`);
}
