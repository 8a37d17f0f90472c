/** Wallets, clients and the fee methods on a devnet whose first two rollups run at twice their gas target. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { keccak256, numberToHex, parseTransaction } from "viem";
import { interlaneActions, type Payment } from "../src/index.js";
import { interlaneBinary, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { startFlood } from "./support/flood.js";
import { assertError, getResult } from "./support/rpc.js";
import { defineToolTests } from "./support/tools.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

const [MIN_BASE_FEE, TARGET_GAS] = [1000n, 20_000_000];
/** A creation with an invalid instruction uses all of its gas in no time. */
const BURN_CALL = { data: "0xfe", gas: 4_000_000n } as const;

let stopFloods: (() => Promise<void>)[] = [];
after(() => Promise.all(stopFloods.map((stopFlood) => stopFlood())));
const devnet = await startDevnet("--min-base-fee", `${MIN_BASE_FEE}`, "--target-gas-per-second", `${TARGET_GAS}`);
const { directory, network, networkPath } = devnet;
const [source, destination, idle] = network.rollups;
const wallet = createWallet(network, source);
const call = getResult.bind(null, source.rpcUrls[0]);
const fetchBaseFee = async ({ rpcUrls }: typeof source) => BigInt(await getResult(rpcUrls[0], "eth_baseFee"));
const runCommand = (...commandArguments: string[]) =>
  runProgram(interlaneBinary, commandArguments, { cwd: directory, env: { INTERLANE_NETWORK: networkPath } });

test("a chain without backlog charges its minimum from block 0 on", async () => {
  assert.equal((await wallet.getBlock()).baseFeePerGas, MIN_BASE_FEE);
  assert.deepEqual([await wallet.getGasPrice(), await wallet.estimateMaxPriorityFeePerGas()], [1059n, 0n]);
  const receipt = await waitForSuccess(wallet, await wallet.sendTransaction({ to: `0x${"ab".repeat(20)}`, value: 1n }));
  assert.deepEqual([receipt.gasUsed, receipt.effectiveGasPrice], [21_000n, MIN_BASE_FEE]);
});

test("a flood raises its rollup's price, and no other's", async () => {
  const rate = (2 * TARGET_GAS) / Number(BURN_CALL.gas);
  stopFloods = [source, destination].map((rollup) => startFlood(network, rollup, BURN_CALL, rate, 100));
  await waitUntil("a higher price", async () => (await fetchBaseFee(source)) > (MIN_BASE_FEE * 11n) / 10n);
  assert.deepEqual([await fetchBaseFee(idle), await fetchBaseFee(network.base)], [MIN_BASE_FEE, MIN_BASE_FEE]);
});

test("an outdated fee cap is refused, and viem's is charged the block's base fee", async () => {
  const [{ address }, nonce] = [wallet.account, await wallet.getTransactionCount(wallet.account)];
  const outdated = await wallet.signTransaction({ to: address, nonce, gas: 21_000n, maxFeePerGas: MIN_BASE_FEE });
  await assertError(source.rpcUrls[0], -32000, /less than block base fee/, "eth_sendRawTransaction", outdated);

  for (const [fields, priorityFee] of [
    [{}, 0n],
    [{ maxPriorityFeePerGas: 7n }, 7n],
    [{ gas: 21_000n, ...(await wallet.estimateFeesPerGas()) }, 0n],
  ] as const) {
    const balance = await wallet.getBalance({ address });
    const receipt = await waitForSuccess(wallet, await wallet.sendTransaction({ to: address, ...fields }));
    const { baseFeePerGas } = await wallet.getBlock({ blockNumber: receipt.blockNumber });
    assert.ok(baseFeePerGas! > MIN_BASE_FEE);
    assert.equal(receipt.effectiveGasPrice, baseFeePerGas! + priorityFee);
    assert.equal(await wallet.getBalance({ address }), balance - 21_000n * receipt.effectiveGasPrice);
  }
  await waitForSuccess(wallet, await wallet.sendTransaction({ to: address, type: "legacy" }));
});

test("the fee history has each block's base fee, and then the next one's", async () => {
  const newest = (await wallet.getBlockNumber()) - 1n;
  const history = await call("eth_feeHistory", "0x3", numberToHex(newest), [50]);
  const blocks = await Promise.all(
    [-2n, -1n, 0n, 1n].map((offset) => wallet.getBlock({ blockNumber: newest + offset })),
  );
  const expected = blocks.map(({ baseFeePerGas }) => numberToHex(baseFeePerGas!));
  assert.deepEqual([history.baseFeePerGas, history.reward], [expected, [["0x0"], ["0x0"], ["0x0"]]]);
  assert.equal((await wallet.getBlock({ blockNumber: 1n })).baseFeePerGas, MIN_BASE_FEE);
});

defineToolTests(devnet);

test("the package and the command line pay between congested rollups", async () => {
  const client = createWallet(network, source, 4).extend(interlaneActions(network));
  const hash = await client.sendMessage({
    destination: destination.name,
    recipient: client.account.address,
    amount: 1n,
  });
  assert.equal((await client.waitForMessageOutcome({ hash })).status, "executed");
  const send = ["send", "--from", source.name, "--to", destination.name, "--amount", "1", "--account", "5", "--json"];
  assert.match((await runCommand(...send)).stdout, /executed/);
});

test("governors raise an idle rollup's minimum after the delay, and wallets still pay enough", async () => {
  await Promise.all(stopFloods.splice(0).map((stopFlood) => stopFlood()));
  const draft = await runCommand("change", "set-fees", "--chain", idle.name, "--min-base-fee", "50,000");
  assert.match(draft.stdout, /after the delay: minimum base fee 50000, target 20000000 gas/);
  await runCommand("change", "sign", "--key", join(directory, "keys/governor.key"));
  await runCommand("change", "submit");
  assert.equal(await fetchBaseFee(idle), MIN_BASE_FEE);
  await waitUntil("the new minimum", async () => (await fetchBaseFee(idle)) === 50_000n);

  // The latest block still has the old price, from which viem derives its fee cap.
  const idleWallet = createWallet(network, idle);
  const request = { to: idleWallet.account.address, gas: 21_000n, ...(await idleWallet.estimateFeesPerGas()) };
  const { blockNumber } = await waitForSuccess(idleWallet, await idleWallet.sendTransaction(request));
  assert.equal((await idleWallet.getBlock({ blockNumber })).baseFeePerGas, 50_000n);
  // It fails unless the replay, across the rising prices and the change, gives every committed result.
  await runCommand("audit");
});

test("a resumed payment with an outdated fee cap names the cause and the remedy", async () => {
  const client = createWallet(network, idle, 4).extend(interlaneActions(network));
  const parameters = { destination: destination.name, recipient: client.account.address, amount: 1n };
  let original: Payment;
  const onSigned = (payment: Payment) => {
    original = payment;
    throw new Error("not submitted");
  };
  await assert.rejects(client.sendMessage({ ...parameters, onSigned }), /not submitted/);
  const { to, data, value, gas, nonce } = parseTransaction(original!.raw!);
  const raw = await client.signTransaction({ to, data, value, gas, nonce, maxFeePerGas: MIN_BASE_FEE / 2n });
  const payment = { ...original!, raw, hash: keccak256(raw) };

  const message = await waitUntil("a node's refusal", async () => {
    const error = await client.interlane.resumePayment(payment, { timeoutMs: 2000 }).catch((cause) => cause);
    return /less than block base fee/.test(error.message) && error.message;
  });
  assert.match(message, /so pass error.payment to cancelPayment, and send it again only if that returns cancelled$/);
  assert.deepEqual(await client.cancelPayment(payment), { status: "cancelled" });
  assert.equal((await client.waitForMessageOutcome({ hash: await client.sendMessage(parameters) })).status, "executed");
});
