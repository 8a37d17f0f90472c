/** Large blocks, and clients that hold connections, on a devnet whose answers are limited to 2 MB. */

import assert from "node:assert/strict";
import { connect } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { keccak256 } from "viem";
import { holdConnection } from "./support/connections.js";
import { repositoryRoot, startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, createRequest, getResult, openSubscription, postFrom, postJson } from "./support/rpc.js";
import { createWallet } from "./support/wallet.js";

const settingsPath = join(repositoryRoot, "sdk/typescript/test/support/small-answers.toml");
const { network } = await startDevnet("--settings", settingsPath);
const [url, otherUrl] = network.rollups.map(({ rpcUrls }) => rpcUrls[0]);
const wallet = createWallet(network, network.rollups[0]);
const call = getResult.bind(null, url);
let nextNonce = 0;

/** Signs a creation whose code emits `logCount` logs of 192 KiB, which are 394 kB each in JSON. */
function signLogger(logCount: number) {
  const data = `0x${"620300005fa0".repeat(logCount)}` as const;
  return wallet.signTransaction({ data, nonce: nextNonce++, gas: 16_000_000n, gasPrice: 1n });
}

/** Asks for the chain id on a new connection from `localAddress`. */
function requestChainId(localAddress: string) {
  return postFrom(localAddress, otherUrl, createRequest("eth_chainId"));
}

test("every log of a block that exceeds max_response_bytes stays retrievable", async (context) => {
  const filterId = await call("eth_newFilter", {});
  const { items } = await openSubscription(context, url, "eth_subscribe", "logs", {});
  // One batch is admitted at once, so these 24 logs are in one block, and exceed one step of a subscription.
  const transactions = await Promise.all(Array.from({ length: 8 }, () => signLogger(3)));
  await postJson(
    url,
    transactions.map((transaction, id) => createRequest("eth_sendRawTransaction", [transaction], id)),
  );
  const expected: any[] = [];
  for (const hash of transactions.map((transaction) => keccak256(transaction))) {
    expected.push(...(await waitUntil("a receipt", () => call("eth_getTransactionReceipt", hash))).logs);
  }
  const { blockHash, blockNumber } = expected[0];
  assert.deepEqual([expected.length, expected[23].blockNumber], [24, blockNumber]);

  await assertError(url, -32008, /interlane_getLogPage/, "eth_getLogs", { blockHash });
  await assertError(url, -32008, /ask for each by itself/, "eth_getBlockReceipts", blockNumber);
  const [pagedLogs, polledLogs]: any[][] = [[], []];
  let cursor = null;
  do {
    const page = await call("interlane_getLogPage", { blockHash }, cursor);
    pagedLogs.push(...page.logs);
    cursor = page.nextCursor as object | null;
  } while (cursor);
  for (let logs; (logs = await call("eth_getFilterChanges", filterId)).length > 0;) polledLogs.push(...logs);
  await waitUntil("the notifications", () => items.length >= 24);
  for (const logs of [pagedLogs, polledLogs, items]) assert.deepEqual(logs, expected);
});

test("a log query over max_response_bytes names a range that fits", async () => {
  const { blockNumber: fromBlock } = await call("eth_sendRawTransactionSync", await signLogger(3));
  const { blockNumber: toBlock } = await call("eth_sendRawTransactionSync", await signLogger(3));
  await assertError(url, -32602, new RegExp(`\\[${fromBlock}, ${fromBlock}\\]`), "eth_getLogs", { fromBlock, toBlock });
  assert.equal((await call("eth_getLogs", { fromBlock, toBlock: fromBlock })).length, 3);
});

test("an answer that is too large hides no admitted transaction", async () => {
  const large = await signLogger(8);
  const { data: hash } = await assertError(url, 4, /is finalized/, "eth_sendRawTransactionSync", large);
  assert.equal(hash, keccak256(large));

  const transaction = await signLogger(0);
  const largeQuery = createRequest("eth_call", [{ data: "0x620800005ffd" }]);
  const replies = await postJson(url, [largeQuery, largeQuery, createRequest("eth_sendRawTransaction", [transaction])]);
  assert.deepEqual(
    replies.map(({ result, error }: any) => result ?? error.code),
    [3, -32011, keccak256(transaction)],
  );
});

test("an unfinished body is refused after its timeout, and HTTP/2 is not served", { timeout: 120_000 }, async () => {
  const { hostname, port, pathname } = new URL(url);
  const readReply = async (text: string) => {
    const [socket, chunks] = [connect(Number(port), hostname).on("error", () => {}), [] as string[]];
    socket.on("data", (chunk) => chunks.push(String(chunk))).write(text);
    await new Promise((resolve) => socket.on("close", resolve));
    return chunks.join("");
  };
  const head = `POST ${pathname} HTTP/1.1\r\nhost: ${hostname}\r\ncontent-type: application/json\r\ncontent-length: 9`;
  assert.match(await readReply(`${head}\r\n\r\n{`), /^HTTP\/1.1 408.*body_timeout_ms/s);
  assert.match(await readReply("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), /^(HTTP\/1.1 4.*)?$/s);
});

test("an address that holds every connection is told so, and other addresses are served", async (context) => {
  const { error } = await waitUntil("a refusal", async () => {
    while (await holdConnection(context, otherUrl, "127.0.0.2"));
    const reply = await requestChainId("127.0.0.2");
    return reply.error && reply;
  });
  assert.equal(error.code, -32005);
  assert.match(error.message, /max_connections = 128/);
  assert.ok((await requestChainId("127.0.0.3")).result);
});
