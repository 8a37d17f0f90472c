/** The forms of `eth_call` and `eth_estimateGas`, as `docs/reference/rpc.md` states them. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { numberToHex, pad, type Hex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { startDevnet } from "./support/devnet.js";
import { assertError, getResult } from "./support/rpc.js";

const { network } = await startDevnet();
const [{ chainId, rpcUrls }] = network.rollups;
const [url] = rpcUrls;
const account = privateKeyToAccount(network.accounts[0].privateKey);
const from = account.address;
const call = getResult.bind(null, url);
const OPCODES = { gasPrice: "3a", timestamp: "42", number: "43", prevRandao: "44" };

/** Returns a request whose result is the word that `opcode` pushes. */
const buildRead = (opcode: string) => ({ from, data: `0x${opcode}5f5260205ff3` });

async function deployCode(code: string) {
  const nonce = Number(await call("eth_getTransactionCount", from, "pending"));
  const data: Hex = `0x600b380380600b5f395ff3${code}`;
  const transaction = await account.signTransaction({ chainId, nonce, gas: 200_000n, maxFeePerGas: 1n, data });
  return call("eth_sendRawTransactionSync", transaction);
}

test("a call sees the block that its number, hash or tag names", async () => {
  const { blockNumber, blockHash } = await deployCode("00");
  const { number, timestamp, mixHash } = await call("eth_getBlockByHash", blockHash, false);
  for (const block of [blockNumber, blockHash, { blockNumber }, { blockHash, requireCanonical: true }]) {
    assert.equal(await call("eth_call", buildRead(OPCODES.number), block), pad(number));
    assert.equal(await call("eth_call", buildRead(OPCODES.timestamp), block), pad(timestamp));
    assert.equal(await call("eth_call", buildRead(OPCODES.prevRandao), block), mixHash);
  }
  for (const block of ["latest", "safe", "finalized", undefined]) {
    assert.equal(await call("eth_call", buildRead(OPCODES.number), block), pad(number));
  }
  assert.equal(await call("eth_call", buildRead(OPCODES.number), "pending"), pad(numberToHex(BigInt(number) + 1n)));
});

test("calls and estimates use their fee fields", async () => {
  const { contractAddress: to } = await deployCode("3a15600a5760015f55005b00");
  for (const [fee, gasPrice, estimate] of [
    [{}, 0, 21_019],
    [{ gasPrice: "0x7" }, 7, 43_123],
    [{ maxFeePerGas: "0x7", maxPriorityFeePerGas: "0x2" }, 3, 43_123],
  ] as const) {
    assert.equal(Number(await call("eth_call", { ...buildRead(OPCODES.gasPrice), ...fee })), gasPrice);
    assert.equal(Number(await call("eth_estimateGas", { from, to, ...fee })), estimate);
  }
});

test("unsupported parameters are refused by name", async () => {
  const [request, blake2] = [{ from, to: from }, pad("0x09", { size: 20 })];
  for (const method of ["eth_call", "eth_estimateGas"]) {
    await assertError(url, -32602, /unknown field `nonse`/, method, request, "latest", { [from]: { nonse: "0x1" } });
    await assertError(url, -32602, /override blobBaseFee/, method, request, "latest", null, { blobBaseFee: "0x1" });
    await assertError(url, -32000, /has 0 authorizations/, method, { ...request, authorizationList: [] });
    await assertError(network.base.rpcUrls[0], -32000, /does not run the precompiled/, method, { to: blake2 });
  }
});
