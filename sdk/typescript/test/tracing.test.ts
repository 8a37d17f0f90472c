/** Traces, overrides and simulations, through JSON-RPC and unmodified viem, cast and forge. */

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  concat,
  decodeErrorResult,
  encodeFunctionData,
  erc20Abi,
  maxUint256,
  numberToHex,
  pad,
  parseAbi,
  zeroAddress,
  zeroHash,
  type Address,
  type Hex,
} from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { gatewayAbi, gatewayAddress, interlaneActions } from "../src/index.js";
import { readArtifact, repositoryRoot, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, getResult } from "./support/rpc.js";
import { deployShop, encodeOrder, PRICE } from "./support/shop.js";
import { createForgeProject } from "./support/tools.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

/** `JUMPDEST PUSH0 JUMP`. */
const ENDLESS_LOOP = "0x5b5f56";
const CALL_TRACER = { tracer: "callTracer", tracerConfig: { withLog: true } };

const { directory, network } = await startDevnet();
const [source, destination] = network.rollups;
const [sourceUrl, destinationUrl] = [source.rpcUrls[0], destination.rpcUrls[0]];
const wallet = createWallet(network, source).extend(interlaneActions(network));
const [sender, token] = [wallet.account.address, network.assets[1].address];
const shopAbi = readArtifact("Shop").abi;
const shop = await deployShop(network, zeroAddress);
const runTool = createForgeProject(join(directory, "forge"), []);
const createAddress = () => privateKeyToAddress(generatePrivateKey()).toLowerCase() as Address;

/** Returns the hash of the send and the id of its message, once the message has a final outcome on all nodes in use. */
async function sendCall(recipient: Address, asset: Address, amount: bigint, gasLimit: bigint, payload: Hex) {
  const args = [BigInt(destination.chainId), recipient, asset, amount, 0n, gasLimit, payload] as const;
  const value = asset === zeroAddress ? amount : 0n;
  const hash = await wallet.writeContract({
    address: gatewayAddress,
    abi: gatewayAbi,
    functionName: "send",
    args,
    value,
  });
  const { id } = await wallet.waitForMessageOutcome({ hash });
  await waitUntil("the send", () => getResult(sourceUrl, "eth_getTransactionReceipt", hash));
  const receipt = await waitUntil("the delivery", () => getResult(destinationUrl, "eth_getTransactionReceipt", id));
  return { hash, id, receipt };
}

const purchase = await sendCall(shop, zeroAddress, PRICE, 500_000n, encodeOrder(1n));
const failure = await sendCall(shop, zeroAddress, PRICE - 1n, 500_000n, encodeOrder(2n));

test("a delivery's trace has the recipient's calls, its logs and its revert", async () => {
  const trace = await getResult(destinationUrl, "debug_traceTransaction", purchase.id, CALL_TRACER);
  assert.deepEqual(
    [trace.from, trace.to, trace.value, trace.gasUsed, trace.error],
    [gatewayAddress, shop, numberToHex(PRICE), purchase.receipt.gasUsed, undefined],
  );
  assert.deepEqual(
    trace.calls.map((call: any) => [call.type, call.to, call.logs?.length ?? 0]),
    [
      ["STATICCALL", gatewayAddress, 0],
      ["CALL", gatewayAddress, 1],
    ],
  );
  const failed = await getResult(destinationUrl, "debug_traceTransaction", failure.id, CALL_TRACER);
  assert.equal(failed.error, "execution reverted");
  assert.equal(decodeErrorResult({ abi: shopAbi, data: failed.output }).errorName, "WrongPayment");
  const { structLogs, failed: hasFailed } = await getResult(destinationUrl, "debug_traceTransaction", failure.id);
  assert.deepEqual([hasFailed, structLogs.at(-1).op], [true, "REVERT"]);
});

test("each built-in tracer traces a payment, a call and a block", async () => {
  const recipient = createAddress();
  const payment = await sendCall(recipient, zeroAddress, 7n, 0n, "0x");
  const trace = (id: Hex, options: object) => getResult(destinationUrl, "debug_traceTransaction", id, options);
  const { from, to, value, gasUsed } = await trace(payment.id, CALL_TRACER);
  assert.deepEqual([from, to, value, gasUsed], [gatewayAddress, recipient, "0x7", payment.receipt.gasUsed]);
  const difference = { tracer: "prestateTracer", tracerConfig: { diffMode: true } };
  assert.equal((await trace(payment.id, difference)).post[recipient].balance, "0x7");
  const { pre, post } = await trace(purchase.id, difference);
  assert.equal(BigInt(post[shop].balance) - BigInt(pre[shop].balance), PRICE - PRICE / 100n);
  assert.ok(Object.values(post[shop].storage).includes(pad(sender.toLowerCase() as Hex)));
  assert.equal((await trace(purchase.id, { tracer: "flatCallTracer" })).length, 3);
  const mux = { tracer: "muxTracer", tracerConfig: { callTracer: {}, "4byteTracer": null } };
  for (const options of [{ tracer: "4byteTracer" }, { tracer: "erc7562Tracer" }, { tracer: "noopTracer" }, mux, {}]) {
    for (const { id, receipt } of [payment, purchase]) {
      const expected = { txHash: id, result: await trace(id, options) };
      for (const [method, block] of [
        ["debug_traceBlockByNumber", receipt.blockNumber],
        ["debug_traceBlockByHash", receipt.blockHash],
      ]) {
        const traces = await getResult(destinationUrl, method, block, options);
        assert.deepEqual(traces[Number(receipt.transactionIndex)], expected);
      }
    }
  }
});

test("a transaction is traced on the state after the earlier ones of its block", async () => {
  const [recipient, nonce] = [createAddress(), await wallet.getTransactionCount({ address: sender })];
  const fields = { to: recipient, value: 1n, gas: 21_000n, maxFeePerGas: 2n * (await wallet.getGasPrice()) };
  const signed = await Promise.all(
    [0, 1, 2].map((index) => wallet.signTransaction({ ...fields, nonce: nonce + index })),
  );
  const hashes: Hex[] = [];
  // The first nonce comes last, so all three become executable together.
  for (const raw of signed.reverse()) hashes.push(await getResult(sourceUrl, "eth_sendRawTransaction", raw));
  const receipt = await waitUntil("the receipt", () => getResult(sourceUrl, "eth_getTransactionReceipt", hashes[0]));
  const prestate = await getResult(sourceUrl, "debug_traceTransaction", hashes[0], { tracer: "prestateTracer" });
  assert.deepEqual([prestate[recipient].balance, prestate[sender.toLowerCase()].nonce], ["0x2", nonce + 2]);
  const options = { tracer: "prestateTracer", txIndex: receipt.transactionIndex };
  const call = await getResult(sourceUrl, "debug_traceCall", { to: recipient }, receipt.blockNumber, options);
  assert.equal(call[recipient].balance, "0x2");
});

test("overrides replace balances, code, storage and the block", async () => {
  const [contract, stranger] = [createAddress(), createAddress()];
  // It returns slot 0 plus `NUMBER` plus `TIMESTAMP`.
  const stateOverride = [
    { address: contract, code: "0x5f54430142015f5260205ff3" as Hex, state: [{ slot: zeroHash, value: pad("0x01") }] },
  ];
  const { data } = await wallet.call({ to: contract, stateOverride, blockOverrides: { number: 20n, time: 300n } });
  assert.equal(BigInt(data!), 321n);

  const payment = { account: stranger, to: sender, value: 10n ** 30n };
  await assert.rejects(wallet.estimateGas(payment), /insufficient funds|exceeds the balance/);
  assert.equal(
    await wallet.estimateGas({ ...payment, stateOverride: [{ address: stranger, balance: maxUint256 / 2n }] }),
    21_000n,
  );

  const readBuyer = (override: object) =>
    createWallet(network, destination).readContract({
      address: shop,
      abi: shopAbi,
      functionName: "buyers",
      args: [1n],
      stateOverride: [{ address: shop, ...override }],
    });
  const slots = [{ slot: pad("0x09"), value: pad("0x01") }];
  assert.deepEqual([await readBuyer({ stateDiff: slots }), await readBuyer({ state: slots })], [sender, zeroAddress]);
  const tokenOverride = [{ address: token, stateDiff: [{ slot: pad(stranger), value: pad("0x2a") }] }];
  const query = { address: token, abi: erc20Abi, functionName: "balanceOf", args: [stranger] } as const;
  assert.equal(await wallet.readContract({ ...query, stateOverride: tokenOverride }), 42n);
});

test("eth_simulateV1 runs blocks in sequence, with logs of native transfers", async () => {
  const [first, second] = [createAddress(), createAddress()];
  const createTransfer = (from: Address, recipient: Address, amount: bigint) => ({
    from,
    to: token,
    data: encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [recipient, amount] }),
  });
  const [firstBlock, gap, lastBlock] = await wallet.simulateBlocks({
    traceTransfers: true,
    blocks: [
      {
        calls: [{ from: sender, to: first, value: 5n }, createTransfer(sender, first, 9n)],
      },
      { calls: [] },
      {
        calls: [createTransfer(first, second, 9n), createTransfer(first, second, 1n)],
      },
    ],
  });
  assert.deepEqual(
    firstBlock.calls.map(({ logs }) => logs!.map(({ address, logIndex, data }) => [address, logIndex, BigInt(data)])),
    [[[`0x${"ee".repeat(20)}`, 0, 5n]], [[token.toLowerCase(), 1, 9n]]],
  );
  assert.deepEqual(
    lastBlock.calls.map(({ status }) => status),
    ["success", "failure"],
  );
  assert.deepEqual([lastBlock.parentHash, lastBlock.number], [gap.hash, firstBlock.number! + 2n]);
  const simulate = (code: number, pattern: RegExp, block: object, validation = false) =>
    assertError(sourceUrl, code, pattern, "eth_simulateV1", { blockStateCalls: [block], validation });
  await simulate(-38010, /nonce too low/, { calls: [{ from: sender, to: first, nonce: "0x0" }] }, true);
  await simulate(-38014, /insufficient funds/, { calls: [{ from: second, to: first, value: "0x1" }] });
  await simulate(-38020, /in order/, { blockOverrides: { number: "0x1" } });
  await simulate(-38026, /too many blocks/, { blockOverrides: { number: "0xffffff" } });
});

test("a block of eth_simulateV1 inherits from its parent and sees its hash, and its bloom omits transfers", async () => {
  const [feeRecipient, contract, gasLimit] = [createAddress().toLowerCase(), createAddress(), "0x1000000"];
  // Returns `blockhash(block.number - 1)`.
  const stateOverrides = { [contract]: { code: "0x60014303405f5260205ff3" } };
  const [parent, child] = await getResult(sourceUrl, "eth_simulateV1", {
    traceTransfers: true,
    blockStateCalls: [
      { blockOverrides: { feeRecipient, gasLimit }, calls: [{ from: sender, to: contract, value: "0x1" }] },
      { stateOverrides, calls: [{ to: contract }] },
    ],
  });
  assert.deepEqual([parent.calls[0].logs.length, BigInt(parent.logsBloom)], [1, 0n]);
  assert.deepEqual([child.miner, child.gasLimit, child.calls[0].returnData], [feeRecipient, gasLimit, parent.hash]);
  const assertRefused = (code: number, pattern: RegExp, block: object) =>
    assertError(sourceUrl, code, pattern, "eth_simulateV1", { blockStateCalls: [block] });
  await assertRefused(-38025, /init/, { calls: [{ input: `0x${"00".repeat(49_153)}` }] });
  await assertRefused(-32000, /nonce/, {
    stateOverrides: { [sender]: { nonce: "0xffffffffffffffff" } },
    calls: [{ from: sender, to: contract }],
  });
});

test("cast lists the slots that a call reads", async () => {
  const output = await runTool(destination, "cast", "access-list", shop, "buyers(uint256)", "1", "--json");
  assert.deepEqual(
    JSON.parse(output).accessList.map((item: any) => [item.address, item.storageKeys.length]),
    [[shop, 1]],
  );
});

test("the estimate of receiveMessage from the gateway is a sufficient gas limit for the message", async () => {
  const abi = parseAbi(["function receiveMessage(bytes32, bytes, bytes) payable"]);
  const interoperableSender = concat(["0x0001000002", numberToHex(source.chainId, { size: 2 }), "0x14", sender]);
  const data = encodeFunctionData({ abi, args: [zeroHash, interoperableSender, encodeOrder(3n)] });
  const call = { from: gatewayAddress, to: shop, data, value: numberToHex(PRICE) };
  const gasLimit = BigInt(await getResult(destinationUrl, "eth_estimateGas", call));
  await assertError(destinationUrl, 3, /reverted/, "eth_estimateGas", { ...call, value: "0x1" });
  assert.equal((await sendCall(shop, zeroAddress, PRICE, gasLimit / 2n, encodeOrder(3n))).receipt.status, "0x0");
  assert.equal((await sendCall(shop, zeroAddress, PRICE, gasLimit, encodeOrder(3n))).receipt.status, "0x1");
});

test("unsupported parameters and excessive traces are refused by name", async () => {
  const [call, contract] = [{ to: sender }, createAddress()];
  const refuse = (pattern: RegExp, method: string, ...params: unknown[]) =>
    assertError(sourceUrl, -32602, pattern, method, ...params);
  await refuse(/too many parameters/, "interlane_getSupply", "0x1");
  await refuse(/too many parameters/, "interlane_getBalanceProof", sender, zeroAddress, "0x1");
  await refuse(/unsupported tracer/, "debug_traceCall", call, "latest", { tracer: "{ result() {}, fault() {} }" });
  await refuse(/unknown field/, "debug_traceCall", call, "latest", { stateOverride: {} });
  await refuse(/only debug_traceCall/, "debug_traceTransaction", purchase.hash, { stateOverrides: {} });
  await refuse(/movePrecompileToAddress/, "eth_call", call, "latest", {
    [sender]: { movePrecompileToAddress: contract },
  });
  await refuse(/blobBaseFee/, "eth_call", call, "latest", {}, { blobBaseFee: "0x1" });
  await refuse(/unknown field/, "eth_call", call, "latest", {}, { timeStamp: "0x1" });
  await refuse(/time is/, "eth_call", call, "latest", {}, { time: "0xffffffffffffffff" });
  await assertError(sourceUrl, -32000, /precompile/, "eth_call", call, "latest", {
    [gatewayAddress]: { code: "0x00" },
  });
  await assertError(sourceUrl, -32001, /not found/, "debug_traceTransaction", zeroHash);
  const stateOverrides = { [contract]: { code: ENDLESS_LOOP } };
  const traceLoop = ["debug_traceCall", { to: contract }, "latest"] as const;
  await assertError(sourceUrl, -32008, /trace exceeds/, ...traceLoop, { stateOverrides });
  await assertError(sourceUrl, -32005, /execution timeout/, ...traceLoop, {
    stateOverrides,
    ...CALL_TRACER,
    timeout: "1ms",
  });
  const limited = await getResult(sourceUrl, "debug_traceCall", { to: contract, gas: "0x186a0" }, "latest", {
    stateOverrides,
    limit: 5,
  });
  assert.deepEqual([limited.failed, limited.structLogs.length], [true, 5]);
});

test("a trace of the deepest recursion is answered", async () => {
  const contract = createAddress();
  // It calls itself with all its gas.
  const stateOverrides = { [contract]: { code: "0x5f5f5f5f5f305af1" } };
  const trace = (tracer: string) =>
    getResult(sourceUrl, "debug_traceCall", { to: contract }, "latest", { tracer, stateOverrides });
  let depth = 0;
  for (let frame = await trace("callTracer"); frame; frame = frame.calls?.[0]) depth += 1;
  assert.ok(depth > 400, `depth ${depth}`);
  assert.equal((await trace("flatCallTracer")).length, depth);
  assert.equal((await trace("erc7562Tracer")).calls.length, 1);
});

test("cast run gives the true result of a token transfer, of deliveries and of a return", async () => {
  const transfer = { address: token, abi: erc20Abi, functionName: "transfer", args: [createAddress(), 5n] } as const;
  const hash = await wallet.writeContract(transfer);
  await waitForSuccess(wallet, hash);
  const replay = (url: string, replayedHash: Hex) => runTool({ rpcUrls: [url] }, "cast", "run", replayedHash);
  for (const url of [sourceUrl, `${sourceUrl}/replay`]) {
    assert.match(await replay(url, hash), /Transaction successfully executed/);
    assert.match(await replay(url, purchase.hash), /Transaction successfully executed/);
  }
  assert.match(await replay(`${destinationUrl}/replay`, purchase.id), /Transaction successfully executed/);
  const { output } = await getResult(destinationUrl, "debug_traceTransaction", failure.id, CALL_TRACER);
  const failed = await replay(`${destinationUrl}/replay`, failure.id);
  assert.doesNotMatch(failed, /successfully executed/);
  assert.match(failed, new RegExp(`Revert.*${output.slice(2, 10)}`));
  const { returned } = await waitUntil("the return", async () => {
    const status = await getResult(sourceUrl, "interlane_getMessageStatus", failure.id);
    return status.returned && status;
  });
  assert.match(await replay(`${sourceUrl}/replay`, returned.transactionHash), /Transaction successfully executed/);
});

test("forge test sends, delivers, expires and returns without a network", async () => {
  const project = join(directory, "forge-test");
  createForgeProject(project, []);
  cpSync(join(repositoryRoot, "contracts/emulators"), join(project, "emulators"), { recursive: true });
  cpSync(join(repositoryRoot, "contracts/testing"), join(project, "test"), { recursive: true });
  const forge = join(repositoryRoot, "sdk/typescript/node_modules/.bin/forge");
  assert.match((await runProgram(forge, ["test"], { cwd: project })).stdout, /7 tests passed, 0 failed/);
});
