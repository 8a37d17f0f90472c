/** Times each read method against the first rollup of a running network, one request at a time. */

import { readFileSync } from "node:fs";
import { encodeFunctionData, erc20Abi, numberToHex, pad, zeroHash } from "viem";
import { createRequest, getResult, postJson } from "./rpc.js";

const REPETITIONS = 30;
const network = JSON.parse(readFileSync(process.argv[2], "utf8"));
const [chain, peer] = network.rollups;
const call = getResult.bind(null, chain.rpcUrls[1]);
const message = await call("interlane_getMessageByNonce", peer.chainId, 0);
if (!message) throw new Error(`send a message from ${chain.name} to ${peer.name} first`);
const [wallet, hash, token] = [message.content.sender, message.queued.transactionHash, network.assets[1].address];
const request = { to: token, data: encodeFunctionData({ abi: erc20Abi, functionName: "balanceOf", args: [wallet] }) };

const oldBlock = numberToHex(message.queued.blockNumber);
const filterId = await call("eth_newFilter", { fromBlock: "earliest", topics: [null, message.id] });

const cases: Record<string, unknown[]> = {
  eth_chainId: [],
  eth_blockNumber: [],
  eth_getCode: [token],
  eth_getStorageAt: [token, "0x0"],
  eth_getStorageValues: [{ [token]: [zeroHash] }],
  eth_getBalance: [wallet, "latest"],
  eth_getTransactionCount: [wallet, "pending"],
  eth_call: [request],
  eth_estimateGas: [request],
  eth_feeHistory: [10, "latest", [20]],
  "eth_getBlockByNumber (hashes)": ["latest", false],
  "eth_getBlockByNumber (full)": ["latest", true],
  "eth_getBlockByNumber (old, full)": [oldBlock, true],
  eth_getHeaderByNumber: ["latest"],
  eth_getBlockTransactionCountByNumber: [oldBlock],
  eth_getTransactionByBlockNumberAndIndex: [oldBlock, "0x0"],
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
  "eth_getLogs (over max_logs, refused)": [{ fromBlock: "earliest", address: token }],
  eth_getFilterChanges: [filterId],
  eth_getFilterLogs: [filterId],
  interlane_getNodeStatus: [],
  interlane_getSupply: [],
  interlane_getMessageByNonce: [peer.chainId, 0],
  interlane_getMessagesByTransaction: [hash],
  interlane_getMessageStatus: [message.id],
  interlane_getMessagesByWallet: [wallet],
  interlane_getChannels: [],
  interlane_getBalanceProof: [wallet, token],
  interlane_getBalancesProof: [wallet, network.assets.map(({ address }: { address: string }) => address)],
  interlane_getChainProof: [],
  interlane_getChannelProof: [peer.chainId],
  interlane_getRegistryProof: [],
  interlane_getDeliveryProof: [peer.chainId, "messages", 0, 1],
  interlane_getOutcomeProof: [peer.chainId, 0],
  interlane_getTransactionProof: [hash],
};
for (const [name, params] of Object.entries(cases)) {
  const times = [];
  for (let repetition = 0; repetition < REPETITIONS; repetition++) {
    const start = performance.now();
    const { error } = await postJson(chain.rpcUrls[1], createRequest(name.split(" ")[0], params));
    if (error && !name.includes("refused")) throw new Error(`${name}: ${error.message}`);
    times.push(performance.now() - start);
  }
  times.sort((left, right) => left - right);
  console.log(`| ${name} | ${times[REPETITIONS / 2].toFixed(1)} | ${times[REPETITIONS - 1].toFixed(1)} |`);
}
