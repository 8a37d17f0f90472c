/** The rate limit and the idle timeout of `docs/reference/rpc.md`, on a devnet where both are small. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { keccak256 } from "viem";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { createRequest, openSubscription, postJson } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/small-rate-limit.toml");
const { network } = await startDevnet("--settings", settingsPath);
const [url] = network.rollups[0].rpcUrls;
const wallet = createWallet(network, network.rollups[0]);

test("queries over the rate limit get a retryable error, and a transaction behind them is admitted", async () => {
  const transaction = await wallet.signTransaction({
    to: wallet.account.address,
    nonce: 0,
    gas: 21_000n,
    gasPrice: 1n,
  });
  const queries = Array.from({ length: 2000 }, (_, id) => createRequest("eth_chainId", [], id));
  const replies = await postJson(url, [...queries, createRequest("eth_sendRawTransaction", [transaction], 2000)]);
  const hash = keccak256(transaction);
  assert.equal(replies[2000].result, hash);
  const errors = replies.flatMap(({ error }: any) => error ?? []);
  assert.ok(errors.length > 1000 && errors.length < 2000, `${errors.length} refusals`);
  assert.equal(errors[0].code, -32005);
  assert.match(errors[0].message, /50 queries\/s/);
  const request = createRequest("eth_getTransactionReceipt", [hash]);
  assert.equal((await waitUntil("the receipt", async () => (await postJson(url, request)).result)).status, "0x1");
});

test("an idle HTTP connection is closed, and a quiet subscription is not", { timeout: 120_000 }, async (context) => {
  const { sendRequest } = await openSubscription(context, network.rollups[1].rpcUrls[0], "eth_subscribe", "newHeads");
  const { hostname, port, pathname } = new URL(url);
  const socket = connect(Number(port), hostname);
  socket.write(`OPTIONS ${pathname} HTTP/1.1\r\nhost: ${hostname}\r\n\r\n`);
  assert.match(String((await once(socket, "data"))[0]), /^HTTP\/1.1 200/);
  await once(socket.resume(), "close");
  assert.ok((await sendRequest("eth_chainId", [])).result);
});
