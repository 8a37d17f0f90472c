/** Wallets that start payments while ordering stalls. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { privateKeyToAccount } from "viem/accounts";
import { startDevnet } from "./support/devnet.js";
import { getResult } from "./support/rpc.js";

/** The request timeout of the project's clients, which read the nonce to force or cancel a payment. */
const CLIENT_TIMEOUT_MS = 5_000;
const WINDOW = 512;

const { network, signalRole } = await startDevnet();
const { chainId, rpcUrls } = network.rollups[0];
const call = (method: string, ...parameters: unknown[]) => getResult(rpcUrls[0], method, ...parameters);

test("a stall holds a wallet's fill, and gives out the pending nonce within the clients' timeout", async (context) => {
  const account = privateKeyToAccount(network.accounts[1].privateKey);
  const fields = {
    chainId,
    to: account.address,
    gas: 21_000n,
    maxFeePerGas: 1_000n,
  };
  let [holdMs, sentCount] = [0, 0];
  const readNonce = async (address = network.accounts[2].address) => {
    const start = performance.now();
    const nonce = await call("eth_getTransactionCount", address, "pending");
    holdMs = Math.max(holdMs, performance.now() - start);
    return nonce;
  };
  const signPayment = () => account.signTransaction({ ...fields, nonce: sentCount++ });
  const startPayment = async (raw: string) => {
    await readNonce(account.address);
    await call("eth_sendRawTransaction", raw);
  };
  const startPayments = async () => {
    const transactions = await Promise.all(Array.from({ length: WINDOW / 4 }, signPayment));
    await Promise.all(transactions.map(startPayment));
  };
  context.after(() => signalRole("sequencer", "SIGCONT"));
  signalRole("sequencer", "SIGSTOP");
  while (holdMs < 2_000) {
    assert(sentCount < 8 * WINDOW, "no request was held");
    await startPayments();
    assert.equal(await readNonce(), "0x0");
  }
  assert(sentCount >= WINDOW, `a request was held after only ${sentCount} payments`);
  // The reads without a payment expire, which makes room in a window that is only just full.
  await startPayments();
  assert(holdMs < CLIENT_TIMEOUT_MS, `the nonce was held for ${holdMs} ms`);

  const fill = call("eth_fillTransaction", {
    from: account.address,
    to: account.address,
  });
  assert.equal(await Promise.race([fill, readNonce()]), "0x0");
  signalRole("sequencer", "SIGCONT");
  assert(Number((await fill).tx.nonce) >= WINDOW);
});
