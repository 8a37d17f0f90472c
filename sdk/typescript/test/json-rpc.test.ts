/** Replies, error codes, filters and subscriptions, as `docs/reference/rpc.md` states them. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import {
  decodeErrorResult,
  encodeFunctionData,
  erc20Abi,
  keccak256,
  numberToHex,
  pad,
  zeroAddress,
  zeroHash,
  type Address,
  type TransactionSerializable,
} from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import WebSocket from "ws";
import { gatewayAbi } from "../src/index.js";
import { startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, openSubscription, postJson } from "./support/rpc.js";

const { network, signalRole } = await startDevnet();
const [{ chainId, name, rpcUrls }, peer] = network.rollups;
// A verifier, because it hosts every rollup.
const url = rpcUrls[1];
const account = privateKeyToAccount(network.accounts[0].privateKey);
const token = network.assets[1].address.toLowerCase() as Address;
const call = getResult.bind(null, url);
const createAddress = () => privateKeyToAddress(generatePrivateKey()).toLowerCase() as Address;
const waitForReceipt = (hash: string) => waitUntil("a receipt", () => call("eth_getTransactionReceipt", hash));

async function signTransaction(fields: object = {}, nonceOffset = 0, signer = account) {
  const nonce = Number(await call("eth_getTransactionCount", signer.address, "pending")) + nonceOffset;
  const fee = "gasPrice" in fields ? {} : { maxFeePerGas: 1n };
  return signer.signTransaction({
    chainId,
    nonce,
    gas: 200_000n,
    to: account.address,
    ...fee,
    ...fields,
  } as TransactionSerializable);
}

async function runTransaction(fields: object = {}) {
  return call("eth_sendRawTransactionSync", await signTransaction(fields));
}

function buildTransfer(recipient: Address, amount = 1n) {
  return {
    to: token,
    data: encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [recipient, amount] }),
  };
}

function buildSend(recipient: Address, gasLimit = 0n) {
  const args = [BigInt(peer.chainId), recipient, token, 5n, 0n, gasLimit, "0x"] as const;
  return { to: network.gateway, data: encodeFunctionData({ abi: gatewayAbi, functionName: "send", args }) };
}

test("an unused chain serves its genesis block", async () => {
  const genesis = await call("eth_getBlockByNumber", "latest", false);
  assert.deepEqual([genesis.number, genesis.transactions, genesis.baseFeePerGas], ["0x0", [], "0x1"]);
  assert.deepEqual(await call("eth_getBlockByHash", genesis.hash, false), genesis);
  assert.deepEqual(await call("eth_getLogs", { fromBlock: "earliest" }), []);
  assert.equal(await call("eth_getBlockByNumber", "0x1", false), null);
  assert.equal(await call("eth_syncing"), false);
});

test("the path selects a chain by id or name", async () => {
  assert.equal(await getResult(new URL(`/${name.toUpperCase()}/`, url).href, "eth_chainId"), numberToHex(chainId));
  assert.equal((await postJson(url, { jsonrpc: "2.0", id: 1, method: "net_version" })).result, String(chainId));
  for (const path of ["/", "/7"]) {
    await assertError(new URL(path, url).href, -32002, new RegExp(`/${chainId}`), "eth_chainId");
  }
  const preflight = await fetch(url, {
    method: "OPTIONS",
    headers: { origin: "http://localhost", "access-control-request-method": "POST" },
  });
  assert.equal(preflight.headers.get("access-control-allow-origin"), "*");
});

test("blocks, transactions and receipts agree for each transaction type, on every node", async () => {
  for (const [type, fields] of [
    { gasPrice: 3n },
    { gasPrice: 3n, accessList: [] },
    { maxFeePerGas: 9n, maxPriorityFeePerGas: 2n },
  ].entries()) {
    const receipt = await runTransaction({ ...buildTransfer(createAddress()), ...fields });
    const { blockHash, blockNumber, transactionHash } = receipt;
    assert.deepEqual([receipt.type, receipt.status, receipt.effectiveGasPrice], [numberToHex(type), "0x1", "0x3"]);
    const block = await call("eth_getBlockByHash", blockHash, true);
    const transaction = await call("eth_getTransactionByHash", transactionHash);
    const { transactions, uncles, size, ...header } = block;
    assert.deepEqual([transactions, uncles, size > 0, header.mixHash], [[transaction], [], true, block.parentHash]);
    assert.deepEqual(await call("eth_getHeaderByHash", blockHash), header);
    assert.deepEqual([await call("eth_coinbase"), await call("eth_baseFee")], [block.miner, block.baseFeePerGas]);
    assert.deepEqual([block.gasUsed, block.logsBloom], [receipt.cumulativeGasUsed, receipt.logsBloom]);
    assert.equal((await call("eth_getBlockByNumber", numberToHex(blockNumber - 1), false)).hash, block.parentHash);
    assert.deepEqual(await call("eth_getTransactionByBlockNumberAndIndex", blockNumber, "0x0"), transaction);
    assert.equal(await call("eth_getTransactionByBlockHashAndIndex", blockHash, "0x1"), null);
    assert.equal(await call("eth_getBlockTransactionCountByHash", blockHash), "0x1");
    assert.deepEqual(await call("eth_getLogs", { blockHash }), receipt.logs);
    for (const nodeUrl of rpcUrls) {
      assert.deepEqual(await waitUntil("receipts", () => getResult(nodeUrl, "eth_getBlockReceipts", blockNumber)), [
        receipt,
      ]);
    }
  }
  const history = await call("eth_feeHistory", "0x2", "latest", [20, 80]);
  assert.deepEqual(
    [history.baseFeePerGas.length, history.gasUsedRatio.length, history.reward[1]],
    [3, 2, ["0x0", "0x0"]],
  );
  for (const method of ["eth_getTransactionByHash", "eth_getTransactionReceipt", "eth_getBlockByHash"]) {
    assert.equal(await call(method, zeroHash), null);
  }
});

test("a state that was served as latest stays readable by its number", async () => {
  const [recipient, number] = [createAddress(), await call("eth_blockNumber")];
  await runTransaction({ to: recipient, value: 5n });
  assert.equal(await call("eth_getBalance", recipient, number), "0x0");
  assert.equal(await call("eth_getBalance", recipient, "latest"), "0x5");
  await assertError(url, -32001, /header not found/, "eth_getBalance", recipient, "0xffffffffffffffff");
});

test("the state of every block that a receipt has announced is readable, on every node", async () => {
  const [recipient, receipts] = [createAddress(), [] as any[]];
  for (let count = 0; count < 4; count++) receipts.push(await runTransaction({ to: recipient, value: 1n }));
  for (const nodeUrl of rpcUrls) {
    await waitUntil("the receipt", () => getResult(nodeUrl, "eth_getTransactionReceipt", receipts[3].transactionHash));
    const blocks = receipts.flatMap(({ blockNumber, blockHash }) => [blockNumber, { blockHash }]);
    const balances = await Promise.all(blocks.map((block) => getResult(nodeUrl, "eth_getBalance", recipient, block)));
    assert.deepEqual(balances.map(Number), [1, 1, 2, 2, 3, 3, 4, 4]);
  }
});

test("empty blocks and deliveries pass the checks of go-ethereum's client", async () => {
  const emptyTrieRoot = keccak256("0x80");
  const genesis = await call("eth_getBlockByNumber", "0x0", true);
  assert.deepEqual([genesis.transactionsRoot, genesis.sha3Uncles], [emptyTrieRoot, keccak256("0xc0")]);
  const { transactionHash } = await runTransaction(buildSend(createAddress()));
  const [{ id }] = await call("interlane_getMessagesByTransaction", transactionHash);
  const delivery = await waitUntil("the delivery", () => getResult(peer.rpcUrls[1], "eth_getTransactionByHash", id));
  assert.deepEqual([delivery.type, delivery.v, delivery.r, delivery.s], ["0x0", "0x0", "0x0", "0x0"]);
  for (const name of ["nonce", "gas", "gasPrice", "value", "input"]) assert.match(delivery[name], /^0x/, name);
  const block = await getResult(peer.rpcUrls[1], "eth_getBlockByHash", delivery.blockHash, true);
  assert.deepEqual(block.transactions, [delivery]);
  assert.notEqual(block.transactionsRoot, emptyTrieRoot);
});

test("any number is an id, and a subscription has one answer, also in a batch", async (context) => {
  assert.equal((await postJson(url, createRequest("eth_chainId", [], -1))).id, -1);
  await assertError(url, -32601, /over WebSocket/, "eth_subscribe", "newHeads");
  const [socket, messages] = [new WebSocket(url.replace(/^http/, "ws")), [] as any[]];
  context.after(() => socket.terminate());
  await once(
    socket.on("message", (data) => messages.push(JSON.parse(String(data)))),
    "open",
  );
  const subscriptions = [["newHeads"], ["unknown"], ["interlaneOutcomes", { fromBlock: 1 }]];
  socket.send(JSON.stringify(subscriptions.map((params, index) => createRequest("eth_subscribe", params, -index - 1))));
  await waitUntil("an answer and a notification", () => messages.length >= 2);
  const [replies, notification] = messages;
  assert.deepEqual(
    replies.map(({ id, error }: any) => [id, error?.code]),
    [
      [-1, undefined],
      [-2, -32602],
      [-3, undefined],
    ],
  );
  assert.equal(notification.params.subscription, replies[2].result);
});

test("storage is read by one key or by several", async () => {
  // The creation code stores 7 at key 1.
  const { contractAddress } = await runTransaction({ to: undefined, data: "0x6007600155" });
  assert.equal(await call("eth_getStorageAt", contractAddress, "0x1"), pad("0x07"));
  const values = await call("eth_getStorageValues", { [contractAddress]: [pad("0x01"), zeroHash] });
  assert.deepEqual(values, { [contractAddress]: [pad("0x07"), zeroHash] });
  await assertError(url, -32602, /no storage key/, "eth_getStorageValues", { [contractAddress]: [] });
});

test("a batch keeps its order, and one bad entry affects no other", async () => {
  const [first, second] = [await signTransaction(), await signTransaction({}, 1)];
  const nonce = Number(await call("eth_getTransactionCount", account.address, "pending"));
  const replies = await postJson(url, [
    createRequest("eth_sendRawTransaction", [first], 1),
    createRequest("eth_sendRawTransaction", ["0x02"], 2),
    createRequest("eth_sendRawTransaction", ["zz"], 3),
    createRequest("eth_sendRawTransaction", [second], 4),
    createRequest("eth_getTransactionCount", [account.address, "pending"], 5),
    createRequest("eth_unknown", [], 6),
    7,
  ]);
  const expected = [keccak256(first), -32000, -32602, keccak256(second), numberToHex(nonce + 2), -32601, -32600];
  assert.deepEqual(
    replies.map(({ result, error }: any) => result ?? error.code),
    expected,
  );
  await waitForReceipt(keccak256(second));
  assert.equal((await postJson(url, [])).error.code, -32600);
  assert.equal((await postJson(url, "{")).error.code, -32700);
});

test("a refused transaction gets an error that names the cause, and moves no funds", async () => {
  await runTransaction();
  const balance = await call("eth_getBalance", account.address, "pending");
  const cases = [
    [-32000, /malformed/, "0x"],
    [-32000, /malformed/, (await signTransaction()).slice(0, -2)],
    [-32000, /invalid chain id/, await signTransaction({ chainId: peer.chainId })],
    [-32000, /intrinsic gas too low/, await signTransaction({ gas: 20_000n })],
    [-32000, /less than block base fee/, await signTransaction({ maxFeePerGas: 0n })],
    [-32000, /too large.*gas prices 128/, await signTransaction({ gasPrice: 2n ** 128n })],
    [-32000, /oversized/, await signTransaction({ data: pad("0x", { size: 200_000 }) })],
    [-32000, /insufficient funds/, await signTransaction({}, 0, privateKeyToAccount(generatePrivateKey()))],
    [-32021, /nonce too low/, await signTransaction({ nonce: 0, value: 77n })],
  ] as const;
  for (const [code, pattern, transaction] of cases) {
    await assertError(url, code, pattern, "eth_sendRawTransaction", transaction);
  }
  assert.equal(await call("eth_getBalance", account.address, "pending"), balance);
});

test("a reverted call returns code 3 with its data, and a token's code cannot be overridden", async () => {
  const overdraft = { from: createAddress(), ...buildTransfer(account.address) };
  for (const method of ["eth_call", "eth_estimateGas"]) {
    const { data } = await assertError(url, 3, /^execution reverted/, method, overdraft);
    assert.equal(decodeErrorResult({ abi: gatewayAbi, data }).errorName, "ERC20InsufficientBalance");
    await assertError(url, -32000, /cannot be overridden/, method, overdraft, "latest", { [token]: { code: "0x00" } });
  }
  assert.equal(await call("eth_estimateGas", { from: account.address, to: createAddress(), value: "0x1" }), "0x5208");
  assert.equal((await runTransaction(buildTransfer(createAddress(), 2n ** 127n))).status, "0x0");
});

test("queries, filters and subscriptions return the same logs", async (context) => {
  const [first, second, other] = [createAddress(), createAddress(), createAddress()];
  const filter = { address: [token, zeroAddress], topics: [null, pad(account.address), [pad(first), pad(second)]] };
  const [logFilterId, blockFilterId] = [
    await call("eth_newFilter", { ...filter, fromBlock: "0x0" }),
    await call("eth_newBlockFilter"),
  ];
  const logs = await openSubscription(context, url, "eth_subscribe", "logs", filter);
  const heads = await openSubscription(context, url, "eth_subscribe", "newHeads");
  const blockReceipts = await openSubscription(context, url, "eth_subscribe", "transactionReceipts");
  const receipts = [];
  for (const recipient of [first, other, second]) receipts.push(await runTransaction(buildTransfer(recipient)));
  const [expected, blockHashes] = [
    [...receipts[0].logs, ...receipts[2].logs],
    receipts.map(({ blockHash }) => blockHash),
  ];

  assert.deepEqual(await call("eth_getLogs", { ...filter, fromBlock: "0x0" }), expected);
  assert.deepEqual(await call("eth_getLogs", { topics: [null, pad(first)], fromBlock: "0x0" }), []);
  assert.deepEqual(await call("eth_getFilterChanges", logFilterId), expected);
  assert.deepEqual(await call("eth_getFilterChanges", logFilterId), []);
  assert.deepEqual(await call("eth_getFilterLogs", logFilterId), expected);
  assert.deepEqual(await call("eth_getFilterChanges", blockFilterId), blockHashes);
  await waitUntil(
    "notifications",
    () => logs.items.length >= 2 && heads.items.length >= 3 && blockReceipts.items.length >= 3,
  );
  assert.deepEqual(
    blockReceipts.items,
    receipts.map((receipt) => [receipt]),
  );
  assert.deepEqual(logs.items, expected);
  assert.deepEqual(
    heads.items.map(({ hash }) => hash),
    blockHashes,
  );

  assert.equal((await logs.sendRequest("eth_unsubscribe", [logs.reply.result])).result, true);
  assert.equal(await call("eth_uninstallFilter", logFilterId), true);
  await assertError(url, -32000, /filter not found/, "eth_getFilterChanges", logFilterId);
  await assertError(url, -32602, /invalid block range/, "eth_getLogs", { fromBlock: "0x2", toBlock: "0x1" });
  await assertError(url, -32602, /beyond current head/, "eth_getLogs", { toBlock: "0xffffffffffffffff" });
});

test("status by id, nonce and transaction gives the stage and the revert reason", async (context) => {
  const { transactionHash, blockNumber } = await runTransaction(buildSend(createAddress(), 50_000n));
  const [{ id, nonce }] = await call("interlane_getMessagesByTransaction", transactionHash);
  const { items } = await openSubscription(context, url, "eth_subscribe", "interlaneMessage", id);
  await waitUntil("the return", () => items.at(-1)?.status === "returned");
  const status = await call("interlane_getMessageStatus", id);
  assert.deepEqual(
    [status.status, status.waitingFor, status.queued.transactionHash, status.content.amount],
    ["returned", null, transactionHash, "5"],
  );
  assert.match(status.revertReason, /RecipientHasNoCode/);
  assert.deepEqual(await call("interlane_getMessageByNonce", peer.chainId, nonce), status);
  const queries = [
    ...Array.from({ length: 70 }, () => ["interlane_getMessageStatus", id, status]),
    ["interlane_getMessageStatus", "0x12", -32602],
    ["interlane_getMessagesByTransaction", transactionHash, [status]],
    ["interlane_getMessagesByTransaction", zeroHash, null],
  ];
  const replies = await postJson(
    url,
    queries.map(([method, hash], index) => createRequest(method, [hash], index)),
  );
  assert.deepEqual(
    replies.map((reply: any) => [reply.id, reply.error?.code ?? reply.result]),
    queries.map(([, , expected], index) => [index, expected]),
  );

  const outcomes = await openSubscription(context, url, "interlane_subscribeOutcomes", {
    fromBlock: Number(blockNumber),
    messagesOnly: true,
  });
  await waitUntil("both blocks", () => outcomes.items.flat().length === 2);
  assert.deepEqual(
    outcomes.items.flat().flatMap(({ messages }) => messages),
    [
      { id, peer: peer.chainId, nonce, status: "sent", cause: transactionHash },
      { id, peer: peer.chainId, nonce, status: "returned" },
    ],
  );
});

test("a wallet's messages come in pages, newest first, without gaps or repeats", async () => {
  const signer = privateKeyToAccount(network.accounts[1].privateKey);
  const transactions = await Promise.all(
    [0, 1, 2, 3, 4].map((offset) => signTransaction(buildSend(account.address), offset, signer)),
  );
  await postJson(
    url,
    transactions.map((transaction, id) => createRequest("eth_sendRawTransaction", [transaction], id)),
  );
  await waitForReceipt(keccak256(transactions[4]));
  const hashes = [];
  let cursor = null;
  do {
    const page = await call("interlane_getMessagesByWallet", signer.address, { cursor, limit: 2 });
    hashes.push(...page.messages.map(({ queued }: any) => queued.transactionHash));
    cursor = page.nextCursor as object | null;
  } while (cursor);
  assert.deepEqual(
    hashes.reverse(),
    transactions.map((transaction) => keccak256(transaction)),
  );
});

test("extreme arguments get an answer and stop no node", async (context) => {
  const maximum = "18446744073709551615";
  const cases = {
    interlane_getMessageByNonce: `[${peer.chainId}, ${maximum}]`,
    interlane_getDeliveryProof: `[${peer.chainId}, "messages", ${maximum}, ${maximum}]`,
    interlane_getOutcomeProof: `[${maximum}, ${maximum}]`,
    interlane_getMessagesByWallet: `["${token}", {"limit": ${maximum}}]`,
    interlane_submitDelivery: `["0x${"ff".repeat(2000)}"]`,
    eth_feeHistory: `["0xffffffffffffffff", "0xffffffffffffffff", []]`,
    eth_getTransactionByBlockNumberAndIndex: `["latest", "0xffffffffffffffff"]`,
    eth_estimateGas: `[{"gas": "0x0", "gasPrice": "0xffffffffffffffffffffffffffffffff"}]`,
  };
  for (const [method, params] of Object.entries(cases)) {
    const { result, error } = await postJson(
      url,
      `{"jsonrpc": "2.0", "id": 1, "method": "${method}", "params": ${params}}`,
    );
    assert.ok(result === null || (error && error.code !== -32603), `${method}: ${JSON.stringify(error ?? result)}`);
  }
  assert.equal((await openSubscription(context, url, "eth_subscribe", "logs", 5)).reply.error.code, -32602);
  assert.equal((await runTransaction()).status, "0x1");
});

test("without the base layer a node finalizes nothing, says that it is not ready, and then recovers", async () => {
  const transaction = await signTransaction();
  signalRole("base", "SIGSTOP");
  try {
    const { data: hash } = await assertError(url, 4, /not finalized/, "eth_sendRawTransactionSync", transaction, 1);
    assert.equal(hash, keccak256(transaction));
    await waitUntil("an unready node", async () => !(await call("interlane_getNodeStatus")).isReady);
    await assertError(url, -32002, /base block/, "eth_getBalance", account.address, "latest");
    assert.notEqual(await call("eth_syncing"), false);
  } finally {
    signalRole("base", "SIGCONT");
  }
  await waitUntil("a ready node", async () => (await call("interlane_getNodeStatus")).isReady);
  assert.equal((await waitForReceipt(keccak256(transaction))).status, "0x1");
});
