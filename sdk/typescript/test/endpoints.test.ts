/** Endpoint selection, credentials and names, against mock endpoints. */

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { inspect } from "node:util";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { encodeEventTopics, toFunctionSelector, zeroHash } from "viem";
import { gatewayAbi, gatewayAddress } from "../src/abi.js";
import { fetchAgreedResult, findAgreedValue } from "../src/agreement.js";
import { Endpoint } from "../src/endpoint.js";
import { Endpoints } from "../src/endpoints.js";
import { getChain, InterlaneClient } from "../src/index.js";
import { PaymentResolver } from "../src/resolver.js";
import { neverAnswer, startLyingEndpoint, type Answer } from "./support/lying-endpoint.js";
import {
  CHAIN_ID,
  createNetwork,
  ENDLESS_TIMEOUT_MS,
  genesis,
  networkId,
  startEndpoints,
} from "./support/mock-chain.js";

const findResult = (endpoints: Endpoints) => endpoints.findVerified("find", [], (result) => result);
const failRequest: Answer = () => Promise.reject({ code: -32002, message: "not ready" });

test("a hung endpoint delays neither a result nor a denial", { timeout: 60_000 }, async (context) => {
  assert.equal(await findResult(await startEndpoints(context, [neverAnswer, () => null, () => "proof"])), "proof");
  assert.equal(await findResult(await startEndpoints(context, [neverAnswer, () => null, () => null])), null);
});

test(
  "an endpoint that timed out is not waited for again, by any client of the network",
  { timeout: 60_000 },
  async (context) => {
    const endpoints = await startEndpoints(context, [neverAnswer, () => "0x1"], 2000);
    assert.equal(await fetchAgreedResult(endpoints, "eth_getBalance"), "0x1");
    const later = new Endpoints(endpoints.network, endpoints.entry, ENDLESS_TIMEOUT_MS);
    assert.equal(await fetchAgreedResult(later, "eth_getBalance"), "0x1");
  },
);

test("an endpoint that was outrun is not waited for when another fails", { timeout: 60_000 }, async (context) => {
  const aborted = new EventEmitter();
  const hangRequest: Answer = (_method, _params, request) =>
    new Promise(() => request!.socket.on("close", () => aborted.emit("close")));
  let result: string | null = "proof";
  const endpoints = await startEndpoints(context, [hangRequest, failRequest, () => result, () => result]);
  await Promise.all([once(aborted, "close"), findResult(endpoints)]);
  result = null;
  assert.equal(await findResult(endpoints), null);
});

test("a fast liar does not win because the other endpoints once timed out", async (context) => {
  let answer = neverAnswer;
  const slowAnswer: Answer = (method, params) => answer(method, params);
  const endpoints = await startEndpoints(context, [() => "0xff", slowAnswer, slowAnswer], 2000);
  await assert.rejects(fetchAgreedResult(endpoints, "eth_getBalance"), /no two endpoints/);
  answer = () => setTimeout(1000, "0x1");
  const later = new Endpoints(endpoints.network, endpoints.entry, ENDLESS_TIMEOUT_MS);
  assert.equal(await fetchAgreedResult(later, "eth_getBalance"), "0x1");
});

test("two different numbers wait for a third endpoint that once timed out", { timeout: 60_000 }, async (context) => {
  for (const [method, falseResult] of [
    ["eth_estimateGas", "0xff"],
    ["eth_getTransactionCount", "0x0"],
  ]) {
    let answer = neverAnswer;
    const answers: Answer[] = [() => falseResult, () => "0x1", (method, params) => answer(method, params)];
    const endpoints = await startEndpoints(context, answers, 2000);
    await fetchAgreedResult(endpoints, method);
    answer = () => setTimeout(1500, "0x1");
    const later = new Endpoints(endpoints.network, endpoints.entry, ENDLESS_TIMEOUT_MS);
    assert.equal(await fetchAgreedResult(later, method), "0x1");
  }
});

test("numbers that differ for a moment do not wait for a hung endpoint", { timeout: 60_000 }, async (context) => {
  let laggingCount = 1;
  const answers = [() => "0x2", () => (laggingCount-- > 0 ? "0x1" : "0x2"), neverAnswer];
  const endpoints = await startEndpoints(context, answers, 2000);
  await fetchAgreedResult(endpoints, "eth_blockNumber");
  laggingCount = 1;
  const later = new Endpoints(endpoints.network, endpoints.entry, ENDLESS_TIMEOUT_MS);
  assert.equal(await fetchAgreedResult(later, "eth_blockNumber"), "0x2");
});

test("rising counters and close estimates do not wait for a hung endpoint", { timeout: 60_000 }, async (context) => {
  let requestCount = 0;
  const createAnswer = (estimate: string) => (method: string) =>
    method === "eth_blockNumber" ? `0x${(++requestCount).toString(16)}` : estimate;
  const endpoints = await startEndpoints(context, [createAnswer("0x100"), createAnswer("0x110"), neverAnswer], 2000);
  await fetchAgreedResult(endpoints, "eth_blockNumber");
  const later = new Endpoints(endpoints.network, endpoints.entry, ENDLESS_TIMEOUT_MS);
  assert.equal(Number(await fetchAgreedResult(later, "eth_blockNumber")), requestCount - 1);
  assert.equal(await fetchAgreedResult(later, "eth_estimateGas"), "0x110");
  assert.equal(await fetchAgreedResult(later, "eth_gasPrice"), "0x110");
  await assert.rejects(fetchAgreedResult(later, "eth_fillTransaction", [{}]), /no two endpoints/);
});

test("an endpoint that once timed out completes an agreement", { timeout: 60_000 }, async (context) => {
  const queries = [
    (endpoints: Endpoints) => fetchAgreedResult(endpoints, "eth_getBalance"),
    (endpoints: Endpoints) => findAgreedValue(endpoints, ({ request }) => request("eth_getBalance")),
  ];
  for (const fetchBalance of queries) {
    let answer = neverAnswer;
    const answers: Answer[] = [() => "0xff", () => "0x1", (method, params) => answer(method, params)];
    const endpoints = await startEndpoints(context, answers, 2000);
    await fetchAgreedResult(endpoints, "eth_blockNumber");
    answer = () => setTimeout(1500, "0x1");
    assert.equal(await fetchBalance(new Endpoints(endpoints.network, endpoints.entry, ENDLESS_TIMEOUT_MS)), "0x1");
  }
});

test("one endpoint's null is not a denial", async (context) => {
  await assert.rejects(findResult(await startEndpoints(context, [() => null, failRequest])), /null is not believed/);
});

test("an unproved answer needs two endpoints, and a number that differs is bounded by honest ones", async (context) => {
  const fetchResult = async (method: string, ...results: unknown[]) => {
    const createAnswer =
      (result: unknown): Answer =>
      (name) =>
        name === "eth_blockNumber" ? "0x9" : result;
    return fetchAgreedResult(await startEndpoints(context, results.map(createAnswer)), method);
  };
  assert.equal(await fetchResult("eth_call", "0xff", "0x01", "0x01"), "0x01");
  await assert.rejects(fetchResult("eth_call", "0xff", "0x01"), /no two endpoints/);
  assert.equal(await fetchResult("eth_getTransactionCount", "0xff", "0x1", "0x2"), "0x2");
  assert.equal(await fetchResult("eth_getTransactionCount", "0xff", "0x1"), "0x1");
  assert.equal(await fetchResult("eth_estimateGas", "0x1", "0xff"), "0xff");
});

test("endpoints at different heights are asked again about one block", async (context) => {
  const createAnswer =
    (height: string): Answer =>
    (_, [, block]) =>
      block?.startsWith("0x") ? `state at ${block}` : height;
  const endpoints = await startEndpoints(context, ["0x5", "0x6", "0x7"].map(createAnswer));
  assert.equal(await fetchAgreedResult(endpoints, "eth_call", [{}, "latest"]), "state at 0x6");
});

test("credentials are sent decoded, and an error has neither them nor control characters", async (context) => {
  let authorization;
  const url = await startLyingEndpoint(context, (_method, _params, request) => {
    authorization = request?.headers.authorization;
    return Promise.reject({ code: -32000, message: "\u001b[2J\u202e" });
  });
  const urls = [`${url.replace("//", "//reader:secret%40word@")}/secret-token`];
  const error = await new InterlaneClient(createNetwork(urls)).resolveAsset("unlisted").catch((error) => error);
  assert.equal(authorization, `Basic ${btoa("reader:secret@word")}`);
  assert.ok(error.message.endsWith("\\u{1b}[2J\\u{202e}"), error.message);
  assert.doesNotMatch(inspect(error, { depth: null }), /secret/);
});

test("a chain whose name is another's id is not selected silently", () => {
  const network = {
    ...createNetwork([]),
    rollups: [
      { name: "9", chainId: 8, rpcUrls: [] },
      { name: "other", chainId: 9, rpcUrls: [] },
    ],
  };
  assert.equal(getChain(network, 9).name, "other");
  assert.throws(() => getChain(network, "9"), /several chains match 9/);
});

test("symbols that differ in case select the exact match, even one that was added later", async (context) => {
  const [native, token] = genesis.registry.assets;
  const added = { ...token, symbol: token.symbol.toLowerCase(), address: `0x${"11".repeat(20)}` };
  const client = new InterlaneClient(createNetwork([await startLyingEndpoint(context, () => "0x")]));
  context.mock.method(client.lightClient, "verifyRegistry", () => ({ assets: [native, token, added] }));
  assert.equal((await client.resolveAsset(added.symbol)).address, added.address);
  assert.equal((await client.resolveAsset(token.symbol)).address, token.address);
});

test("`native` never selects a token with that symbol", async (context) => {
  const [native, token] = genesis.registry.assets;
  const client = new InterlaneClient(createNetwork([await startLyingEndpoint(context, () => "0x")]));
  context.mock.method(client.lightClient, "verifyRegistry", () => ({ assets: [native, token] }));
  assert.equal((await client.resolveAsset("native")).index, 0);
  const assets = [native, token, { ...token, symbol: "NATIVE" }];
  context.mock.method(client.lightClient, "verifyRegistry", () => ({ assets }));
  await assert.rejects(client.resolveAsset("native"), /several assets/);
});

test("one endpoint is not believed because the others have pruned or failed", async (context) => {
  const reportPruning: Answer = () => Promise.reject({ code: 4444, message: "pruned history" });
  const fetchBalance = async (...others: Answer[]) =>
    fetchAgreedResult(await startEndpoints(context, [() => "0xff", ...others]), "eth_getBalance");
  await assert.rejects(fetchBalance(reportPruning), { code: 4444 });
  await assert.rejects(fetchBalance(failRequest, failRequest), /no two endpoints/);
});

test("one endpoint chooses neither the data nor the text of a revert", async (context) => {
  const createRevert =
    (data: string, message: string, delayMs: number): Answer =>
    () =>
      setTimeout(delayMs).then(() => Promise.reject({ code: 3, message, data }));
  const fetchRevert = async (falseData: string, ...correctData: string[]) => {
    const answers = [
      createRevert(falseData, "false", 0),
      ...correctData.map((data) => createRevert(data, "correct", 50)),
    ];
    const { data, details } = await fetchAgreedResult(await startEndpoints(context, answers), "eth_call").catch(
      (error) => error,
    );
    return [data, details];
  };
  const lookup = toFunctionSelector("OffchainLookup(address,string[],bytes,bytes4,bytes)");
  for (const falseData of [lookup, "0x1111111101", "0x11111111ff"]) {
    assert.deepEqual(await fetchRevert(falseData, "0x1111111101", "0x1111111101"), ["0x1111111101", "correct"]);
  }
  // Correct nodes differ in an error that holds their time.
  assert.deepEqual(await fetchRevert("0x11111111ff", "0x1111111101", "0x1111111102"), ["0x1111111102", "correct"]);
  assert.deepEqual(await fetchRevert(`${lookup}01`, `${lookup}02`), [undefined, undefined]);
});

test("a deeply nested or incomplete answer is ignored", async (context) => {
  const nested = JSON.parse("[".repeat(1000) + "]".repeat(1000));
  await assert.rejects(fetchAgreedResult(await startEndpoints(context, [() => nested]), "eth_call"), /64 levels/);
  const endpoints = await startEndpoints(context, [() => ({}), () => setTimeout(50, { proofs: [1] })]);
  const controller = new AbortController();
  context.after(() => controller.abort());
  const call = { method: "wait", params: [], holdMs: 1000 };
  assert.deepEqual(await endpoints.waitForVerified(call, ({ proofs }) => proofs, controller.signal), [1]);
});

test("hung endpoints do not extend a wait to the request timeout", { timeout: 60_000 }, async (context) => {
  const { network } = await startEndpoints(context, [neverAnswer, neverAnswer]);
  const client = new InterlaneClient(network, { requestTimeoutMs: ENDLESS_TIMEOUT_MS });
  await assert.rejects(client.waitForMessages({ chain: CHAIN_ID, hash: networkId, timeoutMs: 1 }), {
    name: "TimeoutError",
  });
});

test("a wait for many outcomes subscribes to one message at a time", async (context) => {
  const { network } = await startEndpoints(context, [failRequest, failRequest]);
  const args = { messageId: zeroHash, destination: BigInt(CHAIN_ID) };
  const topics = encodeEventTopics({ abi: gatewayAbi, eventName: "MessageQueued", args });
  const logs = Array(300).fill({ address: gatewayAddress, topics, data: zeroHash });
  context.mock.method(PaymentResolver.prototype, "waitForReceipt", async () => ({ isSuccess: true, logs }));
  context.mock.method(InterlaneClient.prototype, "getOutcome", async () => "executed");
  let [openCount, maxOpenCount] = [0, 0];
  context.mock.method(Endpoint.prototype, "watchMessage", () => {
    maxOpenCount = Math.max(maxOpenCount, ++openCount);
    return () => openCount--;
  });
  const outcomes = await new InterlaneClient(network).waitForOutcomes({ chain: CHAIN_ID, hash: zeroHash });
  assert.deepEqual([outcomes.length, maxOpenCount, openCount], [300, 4, 0]);
});

test("timeouts survive a garbage collection", { timeout: 60_000 }, async (context) => {
  setFlagsFromString("--expose-gc");
  const timer = setInterval(runInNewContext("gc"), 100);
  const controller = new AbortController();
  context.after(() => (clearInterval(timer), controller.abort()));
  let requestCount = 0;
  const hangOnce: Answer = (method, params) => (requestCount++ === 0 ? neverAnswer(method, params) : { proofs: [1] });
  const endpoints = await startEndpoints(context, [hangOnce], 1000);
  const call = { method: "wait", params: [], holdMs: 1000 };
  const heldCall = endpoints.waitForVerified(call, ({ proofs }) => proofs, controller.signal);
  const { network } = await startEndpoints(context, [neverAnswer, neverAnswer]);
  const client = new InterlaneClient(network, { requestTimeoutMs: ENDLESS_TIMEOUT_MS });
  const outcomes = client.waitForOutcomes({ chain: CHAIN_ID, hash: networkId, signal: AbortSignal.timeout(1000) });
  await Promise.all([
    assert.rejects(outcomes, (error) => error instanceof DOMException && error.name === "TimeoutError"),
    heldCall.then((proofs) => assert.deepEqual(proofs, [1])),
  ]);
});

test("a receipt that a node holds for seconds does not time out", async (context) => {
  const endpoints = await startEndpoints(context, [() => setTimeout(2500, null)], 1000);
  assert.equal(await fetchAgreedResult(endpoints, "eth_getTransactionReceipt"), null);
});
