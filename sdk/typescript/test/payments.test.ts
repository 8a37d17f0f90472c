/** A payment's identity from signing to its outcome, with one faulty endpoint and with concurrent senders. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  createNonceManager,
  createWalletClient,
  custom,
  encodeFunctionData,
  formatTransactionRequest,
  keccak256,
  numberToHex,
  parseTransaction,
  publicActions,
  zeroAddress,
  type Address,
  type Hash,
} from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { jsonRpc } from "viem/nonce";
import {
  createTransport,
  gatewayAbi,
  getChain,
  interlaneActions,
  InterlaneClient,
  PaymentReplacedError,
  PaymentUnresolvedError,
  type ClientOptions,
  type NetworkFile,
  type Payment,
} from "../src/index.js";
import { getRetryIntervalMs } from "../src/network.js";
import { getDeadlineMs } from "../src/payment.js";
import { PaymentSender } from "../src/sender.js";
import { startDevnet, waitUntil } from "./support/devnet.js";
import {
  createProxy,
  neverAnswer,
  replaceEndpoints,
  startLyingEndpoint,
  type Answer,
} from "./support/lying-endpoint.js";
import { ENDLESS_TIMEOUT_MS } from "./support/mock-chain.js";
import { getResult } from "./support/rpc.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

const { network, signalRole } = await startDevnet();
const [source, destination, otherChain] = network.rollups;
const [sourceUrl] = source.rpcUrls;
const account = privateKeyToAccount(network.accounts[0].privateKey);
const plainWallet = createWallet(network, source);
const reader = new InterlaneClient(network);

const createAddress = () => privateKeyToAddress(generatePrivateKey());
const createPayment = () => ({ destination: destination.name, recipient: createAddress(), amount: 1n, deadlineMs: 0 });
const getBalance = ({ recipient }: { recipient: Address }) =>
  reader.getBalance({ chain: destination.name, address: recipient });
const getNonce = async () => Number(await getResult(sourceUrl, "eth_getTransactionCount", account.address, "pending"));
const refuseRequest: Answer = () => Promise.reject({ code: -32000, message: "insufficient funds" });

/** Returns a client that shares nothing with the others, as in another process. */
function createSender(networkFile: NetworkFile = network, options?: ClientOptions) {
  const copy = structuredClone(networkFile);
  return createWalletClient({
    account,
    chain: getChain(copy, source.name),
    transport: createTransport(copy, source.name),
  })
    .extend(publicActions)
    .extend(interlaneActions(copy, options));
}

/** Returns the network with the source's first endpoint replaced by one that gives `answer`. */
async function replaceFirstEndpoint(context: TestContext, answer: Answer) {
  const url = await startLyingEndpoint(context, answer);
  return replaceEndpoints(network, (chain) => (chain === source ? [url, ...chain.rpcUrls.slice(1)] : chain.rpcUrls));
}

/** Waits until everything that the account has submitted has its outcome. */
async function flushPayments() {
  const sender = createSender();
  await reader.waitForOutcome(await sender.waitForMessageOutcome({ hash: await sender.sendMessage(createPayment()) }));
}

async function catchUnresolved(promise: Promise<unknown>): Promise<Payment> {
  const error = await promise.then(
    () => assert.fail("expected PaymentUnresolvedError"),
    (error) => error,
  );
  assert.ok(error instanceof PaymentUnresolvedError, error);
  return JSON.parse(JSON.stringify(error.payment));
}

/** Returns a payment whose submission every endpoint has lost. */
async function losePayment(context: TestContext, parameters: ReturnType<typeof createPayment>): Promise<Payment> {
  const overrides = { eth_sendRawTransaction: () => Promise.reject({ code: -32002, message: "not ready" }) };
  const addLoss = ({ rpcUrls }: NetworkFile["base"]) =>
    Promise.all(rpcUrls.map((url) => startLyingEndpoint(context, createProxy(url, overrides))));
  const sender = createSender(await replaceEndpoints(network, addLoss));
  return catchUnresolved(sender.sendMessage({ ...parameters, timeoutMs: 1 }));
}

/** Returns a client of a browser wallet, which passes each transaction to `handleRequest` with a function that sends it. */
function createBrowserSender(
  handleRequest: (send: (overrides?: object) => Promise<Hash>) => Promise<Hash>,
  answers: Record<string, Answer> = {},
) {
  const request = async ({ method, params }: any) => {
    if (method !== "eth_sendTransaction") return createProxy(sourceUrl, answers)(method, params);
    const { to, data, value, gas, nonce } = params[0];
    const transaction = { to, data, value: BigInt(value), gas: BigInt(gas), nonce: Number(nonce) };
    return handleRequest((overrides) => plainWallet.sendTransaction({ ...transaction, ...overrides }));
  };
  return createWalletClient({
    account: account.address,
    chain: plainWallet.chain,
    transport: custom({ request }),
  }).extend(interlaneActions(structuredClone(network)));
}

const staleAnswers = new Map<string, unknown>([
  [
    "interlane_getBalanceProof",
    await flushPayments().then(() => getResult(sourceUrl, "interlane_getBalanceProof", account.address, zeroAddress)),
  ],
  ["eth_getTransactionCount", "0x0"],
  ["interlane_getTransactionProof", null],
]);
const faults: Record<string, Answer> = {
  "reports a nonce that is too high": createProxy(sourceUrl, {
    eth_getTransactionCount: async () => numberToHex((await getNonce()) + 1),
  }),
  "is stale": (method, params) =>
    staleAnswers.has(method) ? staleAnswers.get(method) : createProxy(sourceUrl)(method, params),
  "serves another chain": createProxy(otherChain.rpcUrls[0]),
  hangs: neverAnswer,
  "accepts a transaction and drops it": createProxy(sourceUrl, { eth_sendRawTransaction: () => generatePrivateKey() }),
  "refuses a transaction and passes it on": createProxy(sourceUrl, {
    eth_sendRawTransaction: (method, params) => createProxy(sourceUrl)(method, params).then(refuseRequest),
  }),
  "refuses everything": refuseRequest,
  "underestimates gas and overstates its price": createProxy(sourceUrl, {
    eth_estimateGas: () => "0x5208",
    eth_gasPrice: () => "0xffffffffffffffff",
  }),
};
for (const [fault, answer] of Object.entries(faults)) {
  test(`a payment happens once if the first endpoint ${fault}`, async (context) => {
    const [sender, payment] = [createSender(await replaceFirstEndpoint(context, answer)), createPayment()];
    const hash = await sender.sendMessage(payment);
    assert.equal((await sender.waitForMessageOutcome({ hash, timeoutMs: 60_000 })).status, "executed");
    await flushPayments();
    assert.equal(await getBalance(payment), 1n);
  });
}

test("an endpoint of another network gets no transaction", async (context) => {
  const foreignStatus = { ...(await getResult(sourceUrl, "interlane_getNodeStatus")), networkId: generatePrivateKey() };
  const eth_sendRawTransaction = context.mock.fn();
  const answer = createProxy(sourceUrl, { interlane_getNodeStatus: () => foreignStatus, eth_sendRawTransaction });
  const sender = createSender(await replaceFirstEndpoint(context, answer));
  await sender.waitForMessageOutcome({ hash: await sender.sendMessage(createPayment()) });
  assert.equal(eth_sendRawTransaction.mock.callCount(), 0);
});

test("concurrent identical payments of one client are all made", async () => {
  const [sender, payment] = [createSender(), createPayment()];
  const hashes = await Promise.all(Array.from({ length: 8 }, () => sender.sendMessage(payment)));
  const outcomes = await Promise.all(hashes.map((hash) => sender.waitForMessageOutcome({ hash })));
  await reader.waitForOutcome(outcomes.sort((left, right) => right.nonce - left.nonce)[0]);
  assert.equal(await getBalance(payment), 8n);
});

for (const urlCount of [1, source.rpcUrls.length]) {
  test(`separate clients with ${urlCount} URLs that race for a nonce report exactly the payments made`, async () => {
    const [payment, networkFile] = [
      createPayment(),
      await replaceEndpoints(network, ({ rpcUrls }) => rpcUrls.slice(0, urlCount)),
    ];
    await flushPayments();
    const sendPayment = async () => {
      const sender = createSender(networkFile);
      return sender.waitForMessageOutcome({ hash: await sender.sendMessage(payment) });
    };
    const results = await Promise.allSettled(Array.from({ length: 3 }, sendPayment));
    const errors = results.flatMap((result) => (result.status === "rejected" ? [result.reason] : []));
    errors.forEach((error) => assert.equal(error.name, "PaymentReplacedError", error));
    await flushPayments();
    assert.ok(errors.length < results.length);
    assert.equal(await getBalance(payment), BigInt(results.length - errors.length));
  });
}

test("a lost payment is resumed by another client, any number of times, and is then too late to cancel", async (context) => {
  const parameters = createPayment();
  const payment = await losePayment(context, parameters);
  await assert.rejects(reader.resumePayment({ ...payment, nonce: payment.nonce - 1 }), /differ from its signed bytes/);
  const messages = await reader.resumePayment(payment);
  assert.deepEqual(await reader.resumePayment(payment), messages);
  assert.deepEqual(await createSender().cancelPayment(payment), { status: "tooLate", hash: payment.hash, messages });
  await flushPayments();
  assert.equal(await getBalance(parameters), 1n);
});

test("a lost payment is cancelled, and then can never execute", async (context) => {
  const parameters = createPayment();
  const payment = await losePayment(context, parameters);
  assert.deepEqual(await createSender().cancelPayment(payment), { status: "cancelled" });
  const loneSender = createSender(await replaceEndpoints(network, ({ rpcUrls }) => rpcUrls.slice(0, 1)));
  assert.deepEqual(await loneSender.cancelPayment(payment), { status: "cancelled" });
  await assert.rejects(reader.resumePayment(payment), { name: "PaymentReplacedError" });
  await flushPayments();
  assert.equal(await getBalance(parameters), 0n);
});

test("an endpoint that hides a receipt cannot make its payment count as replaced", async (context) => {
  let payment!: Payment;
  const sender = createSender();
  await sender.waitForMessageOutcome({
    hash: await sender.sendMessage({ ...createPayment(), onSigned: (signed) => void (payment = signed) }),
  });
  const url = await startLyingEndpoint(
    context,
    createProxy(sourceUrl, { eth_getTransactionReceipt: () => null, interlane_getTransactionProof: () => null }),
  );
  const createClient = async (urls: string[]) => new InterlaneClient(await replaceEndpoints(network, () => urls));
  await catchUnresolved((await createClient([url, url])).resumePayment(payment, { timeoutMs: 1 }));
  assert.equal((await (await createClient([url, sourceUrl])).resumePayment(payment)).length, 1);
});

test("a payment that cannot be stored or afforded is not sent, and leaves no gap", async () => {
  const [sender, parameters] = [createSender(), createPayment()];
  const onSigned = () => Promise.reject(new Error("disk full"));
  const [failed, sent] = await Promise.allSettled([
    sender.sendMessage({ ...parameters, onSigned }),
    sender.sendMessage(parameters),
  ]);
  assert.match(String((failed as PromiseRejectedResult).reason), /disk full/);
  await reader.waitForOutcome(
    await sender.waitForMessageOutcome({ hash: (sent as PromiseFulfilledResult<Hash>).value }),
  );
  assert.equal(await getBalance(parameters), 1n);
  const amount = await reader.getBalance({ chain: source.name, address: account.address });
  await assert.rejects(sender.sendMessage({ ...parameters, amount }), /insufficient funds/);
});

test("of concurrent payments, one that the balance no longer covers is not signed", async () => {
  await flushPayments();
  const [sender, payments] = [createSender(), [] as Payment[]];
  const amount = ((await reader.getBalance({ chain: source.name, address: account.address })) * 6n) / 10n;
  const parameters = { ...createPayment(), amount, onSigned: (payment: Payment) => void payments.push(payment) };
  const results = await Promise.allSettled([0, 1].map(() => sender.sendMessage({ ...parameters, timeoutMs: 30_000 })));
  assert.deepEqual([payments.length, results.map(({ status }) => status).sort()], [1, ["fulfilled", "rejected"]]);
  const hash = await sender.sendMessage(createPayment());
  assert.equal((await sender.waitForMessageOutcome({ hash })).status, "executed");
});

test("a payment that the balance no longer covers after a pending plain transfer is not signed", async () => {
  const sender = createSender();
  await flushPayments();
  const amount = ((await reader.getBalance({ chain: source.name, address: account.address })) * 6n) / 10n;
  const onSigned = () => assert.fail("the payment was signed");
  signalRole("sequencer", "SIGSTOP");
  try {
    await sender.sendTransaction({ to: createAddress(), value: amount });
    await assert.rejects(sender.sendMessage({ ...createPayment(), amount, onSigned }), /insufficient funds/);
  } finally {
    signalRole("sequencer", "SIGCONT");
  }
  await flushPayments();
});

test("a browser wallet's payment is found if the wallet fails after sending it, or signs it again", async () => {
  const parameters = createPayment();
  const failing = createBrowserSender((send) => send().then(() => Promise.reject(new Error("connection lost"))));
  const payment = await catchUnresolved(failing.sendMessage(parameters));
  assert.equal(payment.hash, null);
  assert.equal(await reader.waitForOutcome((await reader.resumePayment(payment))[0]), "executed");

  const repricing = createBrowserSender((send) => send({ gasPrice: 2n }).then(generatePrivateKey));
  await reader.waitForOutcome(await repricing.waitForMessageOutcome({ hash: await repricing.sendMessage(parameters) }));
  assert.equal(await getBalance(parameters), 2n);
});

test("a browser wallet's rejection sends nothing, and a payment that it lost is cancelled", async () => {
  const rejecting = createBrowserSender(() => Promise.reject({ code: 4001, message: "User rejected the request." }));
  await assert.rejects(rejecting.sendMessage(createPayment()), { name: "TransactionExecutionError" });
  const parameters = { to: account.address, nonce: await getNonce(), type: "eip1559" } as const;
  const raw = await plainWallet.signTransaction(await plainWallet.prepareTransactionRequest(parameters));
  const signed = formatTransactionRequest(parseTransaction(raw) as any);
  const { r, s, yParity } = parseTransaction(raw);
  const stored = {
    ...signed,
    input: "0x",
    chainId: numberToHex(source.chainId),
    r,
    s,
    v: numberToHex(yParity!),
    yParity: numberToHex(yParity!),
  };
  const losing = createBrowserSender(async () => keccak256(raw));
  const hash = await losing.sendMessage(createPayment());
  const payment = await catchUnresolved(losing.waitForMessageOutcome({ hash, timeoutMs: 1 }));
  // Only the wallet has the signed bytes, which show the nonce.
  const cancelling = createBrowserSender((send) => send({ gas: 30_000n }), { eth_getTransactionByHash: () => stored });
  assert.deepEqual(await cancelling.cancelPayment(payment), { status: "cancelled" });
});

test("viem's own actions believe no single endpoint through the transport", async (context) => {
  const receipt = await getResult(
    sourceUrl,
    "eth_getTransactionReceipt",
    (await waitForSuccess(plainWallet, await plainWallet.sendTransaction({ to: account.address }))).transactionHash,
  );
  const lies = {
    eth_getTransactionReceipt: (_: string, [transactionHash]: Hash[]) => ({ ...receipt, transactionHash }),
    eth_getBalance: () => "0xffff",
    eth_getLogs: () => [],
    eth_getTransactionCount: () => "0x0",
    eth_sendRawTransaction: refuseRequest,
  };
  const networkFile = await replaceFirstEndpoint(context, createProxy(sourceUrl, lies));
  const [sender, to] = [createSender(networkFile), createAddress()];
  await assert.rejects(sender.getTransactionReceipt({ hash: generatePrivateKey() }), {
    name: "TransactionReceiptNotFoundError",
  });
  assert.notEqual((await sender.getLogs({ address: network.gateway, fromBlock: 0n })).length, 0);
  await sender.sendTransaction({ to, value: 1n });
  await sender.sendTransactionSync({ to, value: 1n });
  await waitUntil("both transfers", async () => (await sender.getBalance({ address: to })) === 2n);

  const watchedHashes: Hash[] = [];
  const onLogs = (logs: { transactionHash: Hash }[]) => watchedHashes.push(...logs.map((log) => log.transactionHash));
  context.after(sender.watchEvent({ address: network.gateway, fromBlock: 1n, onLogs, pollingInterval: 50 }));
  await waitUntil("a watched event", async () => {
    const hash = await sender.sendMessage(createPayment());
    assert.equal((await sender.waitForTransactionReceipt({ hash })).status, "success");
    return watchedHashes.length;
  });

  const lone = createSender(await replaceEndpoints(networkFile, ({ rpcUrls }) => rpcUrls.slice(0, 1)));
  await assert.rejects(lone.getTransactionReceipt({ hash: generatePrivateKey() }), /malformed proof/);
  const serializedTransaction = await plainWallet.signTransaction(await plainWallet.prepareTransactionRequest({ to }));
  await assert.rejects(
    lone.sendRawTransaction({ serializedTransaction }),
    new RegExp(`${keccak256(serializedTransaction)} can execute`),
  );
});

test("a description has the proved status and content, whatever one endpoint reports", async (context) => {
  const sender = createSender();
  const message = await sender.waitForMessageOutcome({
    hash: await sender.sendMessage({ ...createPayment(), payload: "0x01", allowFailure: true }),
  });
  const report = await getResult(sourceUrl, "interlane_getMessageStatus", message.id);
  const lie = {
    ...report,
    status: "executed",
    parentMessage: message.id,
    delivered: report.queued,
    content: { ...report.content, amount: "99" },
    revertReason: "\u009b\u202e",
  };
  const startLiar = async ({ rpcUrls }: NetworkFile["base"]) => [
    await startLyingEndpoint(context, createProxy(rpcUrls[0], { interlane_getMessageStatus: () => lie })),
  ];
  const client = new InterlaneClient(await replaceEndpoints(network, startLiar));
  const { status, content, revertReason } = (await client.describeMessage(message))!;
  assert.deepEqual([status, content, revertReason], ["returned", null, "\\u{9b}\\u{202e}"]);
  const expected = await reader.describeMessage(message);
  assert.equal(expected?.content?.amount, "1");
  const addLiar = async (chain: NetworkFile["base"]) => [...(await startLiar(chain)), ...chain.rpcUrls.slice(1)];
  assert.deepEqual(
    await new InterlaneClient(await replaceEndpoints(network, addLiar)).describeMessage(message),
    expected,
  );
});

test("a mistyped or unspendable address is refused, and an upper-case one is accepted", async () => {
  const [sender, payment] = [createSender(), createPayment()];
  const mistyped = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAeD";
  await assert.rejects(sender.sendMessage({ ...payment, recipient: mistyped }), /checksum/);
  await assert.rejects(sender.sendMessage({ ...payment, asset: mistyped }), /checksum/);
  await assert.rejects(reader.getBalance({ chain: source.name, address: mistyped }), /checksum/);
  for (const recipient of [zeroAddress, network.gateway, network.assets[1].address, numberToHex(1, { size: 20 })]) {
    await assert.rejects(sender.sendMessage({ ...payment, recipient }), /nobody can spend/);
  }
  await sender.quoteMessage({ ...payment, recipient: `0x${payment.recipient.slice(2).toUpperCase()}` });
});

/** Returns the network with `overrides` applied to every endpoint of the source. */
function overrideSource(context: TestContext, overrides: Record<string, Answer>) {
  const startProxy = (url: string) => startLyingEndpoint(context, createProxy(url, overrides));
  return replaceEndpoints(network, (chain) =>
    chain === source ? Promise.all(chain.rpcUrls.map(startProxy)) : chain.rpcUrls,
  );
}

test("a payload may lack 0x or be in upper case, and a malformed one is refused", async () => {
  const sender = createSender();
  for (const payload of ["0xABcd", "abcd"] as Hash[]) {
    let payment!: Payment;
    await sender.sendMessage({
      ...createPayment(),
      payload,
      allowFailure: true,
      onSigned: (signed) => void (payment = signed),
    });
    assert.match(payment.data, /02abcd00/);
    await reader.resumePayment({ ...payment, data: payment.data.replace("abcd", "ABcd") as Hash });
  }
  for (const payload of ["0xabc", "text"] as Hash[]) {
    await assert.rejects(sender.sendMessage({ ...createPayment(), payload }), /invalid payload/);
  }
});

test("the default deadline is an hour after the network's time if the local clock is slow", async (context) => {
  const startMs = Date.now();
  context.mock.method(Date, "now", () => startMs - 3_000_000);
  const { deadlineMs } = await createSender().quoteMessage({ ...createPayment(), deadlineMs: undefined });
  assert.ok(deadlineMs > startMs + 3_000_000, `deadline ${deadlineMs} at time ${startMs}`);
});

test("a browser wallet's error after sending is not hidden by a second request", async () => {
  await flushPayments();
  const request = async ({ method, params }: any) => {
    if (method === "eth_chainId") return numberToHex(source.chainId);
    if (method !== "eth_sendTransaction") throw { code: 4200, message: "unsupported" };
    const { to, data, value, nonce } = params[0];
    await plainWallet.sendTransaction({ to, data: `${data}8021` as Hash, value: BigInt(value), nonce: Number(nonce) });
    throw { code: -32000, message: "already known" };
  };
  const wallet = createWalletClient({
    account: account.address,
    chain: plainWallet.chain,
    transport: custom({ request }),
  });
  const payment = await catchUnresolved(
    wallet.extend(interlaneActions(structuredClone(network))).sendMessage(createPayment()),
  );
  // The wallet has also appended to the call data.
  assert.equal((await reader.resumePayment(payment)).length, 1);
});

test("a forced payment is unresolved if its ledger transaction is replaced", async (context) => {
  const { sendCall } = PaymentSender.prototype;
  context.mock.method(PaymentSender.prototype, "sendCall", function (this: PaymentSender, call: any, options: any) {
    if (call.functionName === "send") return sendCall.call(this, call, options);
    return Promise.reject(new PaymentReplacedError({ hash: generatePrivateKey() } as Payment));
  });
  await catchUnresolved(createSender().sendMessage({ ...createPayment(), force: true, timeoutMs: 1 }));
});

test("consecutive and concurrent forced payments are all made", async () => {
  await flushPayments();
  const sender = createSender();
  const forcePayment = () => sender.sendMessage({ ...createPayment(), force: true });
  for (const hash of [await forcePayment(), ...(await Promise.all([forcePayment(), forcePayment()]))]) {
    assert.equal((await sender.waitForMessageOutcome({ hash })).status, "executed");
  }
});

test("a forced payment that waits for another ends at its timeout, unsigned", async (context) => {
  const [sender, onSigned] = [createSender(), context.mock.fn()];
  let outcome: unknown;
  const queuePayment = async () => {
    const queued = sender.sendMessage({ ...createPayment(), force: true, timeoutMs: 1, onSigned });
    const limit = new Promise((resolve) => AbortSignal.timeout(10_000).addEventListener("abort", resolve));
    outcome = await Promise.race([queued.catch((error) => error), limit]);
  };
  await sender.sendMessage({ ...createPayment(), force: true, onSigned: queuePayment });
  assert.match(String(outcome), /nothing was signed/);
  await sender.sendMessage({ ...createPayment(), force: true });
  assert.equal(onSigned.mock.callCount(), 0);
});

test("a waiting call does not sign a cancelled payment again", async () => {
  await flushPayments();
  let signatureCount = 0;
  const onSigned = async (payment: Payment) => {
    if (++signatureCount > 1) return;
    assert.deepEqual(await createSender().cancelPayment(payment), { status: "cancelled" });
    await flushPayments();
  };
  const sender = createSender();
  const outcome = sender
    .sendMessage({ ...createPayment(), onSigned })
    .then((hash) => sender.waitForMessageOutcome({ hash }));
  await assert.rejects(outcome, { name: "PaymentReplacedError" });
});

test("an endpoint that lists a cancellation as a message does not make it a rival payment", async (context) => {
  const payment = await losePayment(context, createPayment());
  const cancellation = await waitForSuccess(
    plainWallet,
    await plainWallet.sendTransaction({ to: account.address, nonce: payment.nonce }),
  );
  const queued = { transactionHash: cancellation.transactionHash, blockNumber: Number(cancellation.blockNumber) };
  const page = { messages: [{ source: source.chainId, queued }], nextCursor: null, earliestBlock: 1 };
  const url = await startLyingEndpoint(context, createProxy(sourceUrl, { interlane_getMessagesByWallet: () => page }));
  const client = new InterlaneClient(await replaceEndpoints(network, () => [url]));
  await assert.rejects(client.resumePayment(payment), { name: "PaymentReplacedError", isRivalPayment: false });
});

test("logs that exceed one answer are read in pages through the transport", async () => {
  const sender = createSender();
  // The contract emits as many empty logs as the first word of its input says.
  const data = "0x6e5f355b5f5fa06001900380600257005f52600f6011f3";
  const { contractAddress } = await waitForSuccess(plainWallet, await plainWallet.sendTransaction({ data }));
  const address = contractAddress!;
  await plainWallet.sendTransaction({ to: address, data: numberToHex(38_000, { size: 32 }) });
  const last = await plainWallet.sendTransaction({ to: address, data: numberToHex(1, { size: 32 }) });
  await waitForSuccess(plainWallet, last);
  await flushPayments();
  const logs = await sender.getLogs({ address, fromBlock: 1n });
  assert.equal(new Set(logs.map(({ blockNumber, logIndex }) => `${blockNumber} ${logIndex}`)).size, 38_001);
  assert.deepEqual([logs.length, logs.at(-1)!.transactionHash], [38_001, last]);
});

test("a cancellation releases no payment from behind a nonce gap", async (context) => {
  await flushPayments();
  const [{ recipient }, firstNonce] = [createPayment(), await getNonce()];
  // Of concurrent submissions, the one that fills the gap arrives first.
  const eth_sendRawTransaction: Answer = async (method, params) => {
    if (parseTransaction(params[0]).nonce !== firstNonce) await setTimeout(200);
    return createProxy(sourceUrl)(method, params);
  };
  const sender = createSender(await overrideSource(context, { eth_sendRawTransaction }));
  const args = [BigInt(destination.chainId), recipient, zeroAddress, 1n, 0n, 0n, "0x"] as const;
  const request = { address: network.gateway, abi: gatewayAbi, functionName: "send", args, value: 1n } as const;
  await plainWallet.writeContract({ ...request, nonce: firstNonce + 1 });
  const hash = await plainWallet.writeContract({ ...request, nonce: firstNonce + 2 });
  assert.deepEqual(await sender.cancelPayment((await reader.findPayment({ chain: source.name, hash }))!), {
    status: "cancelled",
  });
  await flushPayments();
  assert.equal(await getBalance({ recipient }), 0n);
});

test("a payment is cancelled above any number of unfinalized nonces", async (context) => {
  await flushPayments();
  const lost = await losePayment(context, createPayment());
  const nonce = lost.nonce + 70;
  const raw = await account.signTransaction({
    chainId: source.chainId,
    nonce,
    to: createAddress(),
    gas: 21_000n,
    gasPrice: 1n,
  });
  const payment = { ...lost, nonce, data: "0x" as const, raw, hash: keccak256(raw) };
  assert.deepEqual(await createSender().cancelPayment(payment, { timeoutMs: 120_000 }), { status: "cancelled" });
});

test("a payment that a node holds keeps its nonce after the retry interval", async (context) => {
  await flushPayments();
  const proof = await getResult(sourceUrl, "interlane_getBalanceProof", account.address, zeroAddress);
  const nonce = numberToHex(await getNonce());
  const sender = createSender(
    await overrideSource(context, { interlane_getBalanceProof: () => proof, eth_getTransactionCount: () => nonce }),
  );
  for (const expected of [Number(nonce), Number(nonce) + 1]) {
    await sender.sendMessage({ ...createPayment(), onSigned: (payment) => assert.equal(payment.nonce, expected) });
    await setTimeout(getRetryIntervalMs(network.genesis) + 100);
  }
});

test("a cancellation is proved although no node can list the sender's messages", async (context) => {
  await flushPayments();
  const payment = await losePayment(context, createPayment());
  const sender = createSender(await overrideSource(context, { interlane_getMessagesByWallet: refuseRequest }));
  assert.deepEqual(await sender.cancelPayment(payment, { timeoutMs: 60_000 }), { status: "cancelled" });
});

test("a payment is not called cancelled if a browser wallet gave it another nonce", async () => {
  await flushPayments();
  let sendLate!: () => Promise<Hash>;
  const ignoring = createBrowserSender(async (send) => {
    sendLate = () => send({ nonce: undefined });
    throw new Error("connection lost");
  });
  const payment = await catchUnresolved(ignoring.sendMessage(createPayment()));
  await catchUnresolved(createSender().cancelPayment(payment, { timeoutMs: 10_000 }));
  await waitUntil("the cancellation", async () => {
    await catchUnresolved(createSender().cancelPayment(payment, { timeoutMs: 1000 }));
    return (await getNonce()) > payment.nonce;
  });
  await waitForSuccess(plainWallet, await sendLate());
  assert.equal((await createSender().cancelPayment(payment)).status, "tooLate");
});

test("a cancellation whose nonce the payment takes during the wallet's prompt is too late", async (context) => {
  const payment = await losePayment(context, createPayment());
  const cancelling = createBrowserSender(async (send) => {
    await reader.resumePayment(payment);
    return send();
  });
  assert.equal((await cancelling.cancelPayment(payment)).status, "tooLate");
});

test("a cancellation that the wallet fails to send names the cause, and fills no lower nonce", async (context) => {
  const [nonce, payment] = [await getNonce(), await losePayment(context, createPayment())];
  let requestCount = 0;
  const cancelling = createBrowserSender(() => {
    requestCount++;
    return Promise.reject({ code: -32000, message: "the signer is locked" });
  });
  const gapped = { ...payment, nonce: nonce + 1, hash: null, raw: null, isWalletManaged: true };
  await assert.rejects(cancelling.cancelPayment(gapped), {
    name: "PaymentUnresolvedError",
    message: /the signer is locked/,
  });
  assert.deepEqual([requestCount, await getNonce()], [1, nonce]);
});

test("a payment of unknown nonce is cancelled after its deadline", async () => {
  await flushPayments();
  const losing = createBrowserSender(() => Promise.reject(new Error("connection lost")));
  const payment = await waitUntil("a payment that is estimated before its deadline", () =>
    losing.sendMessage({ ...createPayment(), deadlineMs: Date.now() + 3000 }).catch((error) => error.payment),
  );
  await flushPayments();
  const sender = createBrowserSender((send) => send());
  const cancelPayment = () => sender.cancelPayment(payment, { timeoutMs: 3000 }).catch(() => null);
  assert.deepEqual(await waitUntil("the cancellation", cancelPayment), { status: "cancelled" });
  assert.ok(Date.now() > getDeadlineMs(payment));
});

test("a payment that was reported as cancelled is not signed again after a lost race", async () => {
  await flushPayments();
  const [sender, parameters] = [createSender(), createPayment()];
  let result: unknown;
  const onSigned = async (payment: Payment) => {
    if (result) return;
    await flushPayments();
    result = await createSender().cancelPayment(payment);
  };
  const outcome = sender
    .sendMessage({ ...parameters, onSigned })
    .then((hash) => sender.waitForMessageOutcome({ hash }));
  await assert.rejects(outcome, { name: "PaymentReplacedError" });
  assert.deepEqual(result, { status: "cancelled" });
});

test("one URL proves that a transfer has replaced a payment", async (context) => {
  await flushPayments();
  const payment = await losePayment(context, createPayment());
  for (let count = 0; count < 3; count++) {
    await waitForSuccess(plainWallet, await plainWallet.sendTransaction({ to: createAddress(), value: 1n }));
  }
  const client = new InterlaneClient(await replaceEndpoints(network, ({ rpcUrls }) => rpcUrls.slice(0, 1)));
  await assert.rejects(client.resumePayment(payment, { timeoutMs: 30_000 }), { name: "PaymentReplacedError" });
});

test("a cancellation is not taken for a plain transfer, although both have no data", async () => {
  await flushPayments();
  const client = new InterlaneClient(await replaceEndpoints(network, ({ rpcUrls }) => rpcUrls.slice(0, 1)));
  const nonce = (await getNonce()) + 1;
  const hash = await plainWallet.sendTransaction({ to: createAddress(), value: 1n, nonce });
  const payment = (await client.findPayment({ chain: source.name, hash }))!;
  assert.deepEqual(await createSender().cancelPayment(payment), { status: "cancelled" });
  await assert.rejects(client.resumePayment(payment), { name: "PaymentReplacedError" });
});

test("a cancellation outlasts a brief outage", async (context) => {
  await flushPayments();
  const payment = await losePayment(context, createPayment());
  let failureCount = 0;
  const interlane_getBalanceProof: Answer = (method, params) =>
    failureCount++ < 2 * source.rpcUrls.length
      ? Promise.reject({ code: -32002 })
      : createProxy(sourceUrl)(method, params);
  const sender = createSender(await overrideSource(context, { interlane_getBalanceProof }));
  assert.deepEqual(await sender.cancelPayment(payment), { status: "cancelled" });
});

test("an unanswered wallet prompt holds no call past its limit", { timeout: 120_000 }, async (context) => {
  await flushPayments();
  const handleRequest = context.mock.fn((send: () => Promise<Hash>) => send(), neverAnswer as any, { times: 1 });
  const [sender, controller] = [createBrowserSender(handleRequest), new AbortController()];
  const signal = controller.signal;
  let isPrompted = false;
  const prompted = sender.sendMessage({ ...createPayment(), signal, onSigned: () => void (isPrompted = true) });
  await waitUntil("the prompt", () => isPrompted);
  await assert.rejects(sender.sendMessage({ ...createPayment(), timeoutMs: 1 }), /nothing was signed/);
  controller.abort();
  await catchUnresolved(prompted);
  await sender.waitForMessageOutcome({ hash: await sender.sendMessage(createPayment()) });
});

test("an abort ends a wallet action while every endpoint hangs", { timeout: 120_000 }, async (context) => {
  const payment = await losePayment(context, createPayment());
  type Action = (sender: ReturnType<typeof createSender>, signal: AbortSignal) => Promise<unknown>;
  const send: Action = (sender, signal) => sender.sendMessage({ ...createPayment(), signal });
  const cases: [hungMethod: string, action: Action, isUnresolved: boolean][] = [
    [
      "interlane_getBalanceProof",
      (sender, signal) => sender.sendMessage({ ...createPayment(), deadlineMs: undefined, signal }),
      false,
    ],
    ["eth_estimateGas", send, false],
    ["eth_sendRawTransaction", send, true],
    [
      "interlane_getBalanceProof",
      (sender, signal) => sender.forceTransaction({ serializedTransaction: payment.raw!, signal }),
      false,
    ],
    ["eth_getTransactionByHash", (sender, signal) => sender.cancelPayment({ ...payment, raw: null }, { signal }), true],
  ];
  for (const [hungMethod, action, isUnresolved] of cases) {
    const controller = new AbortController();
    const abortAndHang: Answer = (method, params) => (controller.abort(), neverAnswer(method, params));
    const hungNetwork = await overrideSource(context, { [hungMethod]: abortAndHang });
    const sender = createSender(hungNetwork, { requestTimeoutMs: ENDLESS_TIMEOUT_MS });
    const name = isUnresolved ? "PaymentUnresolvedError" : "AbortError";
    await assert.rejects(action(sender, controller.signal), { name }, hungMethod);
  }
});

test("a signer that does not answer holds no call past its limit", { timeout: 60_000 }, async (context) => {
  const controller = new AbortController();
  const sender = createWalletClient({
    account: { ...account, signTransaction: () => (controller.abort(), new Promise<never>(() => {})) },
    chain: plainWallet.chain,
    transport: createTransport(network, source.name),
  }).extend(interlaneActions(structuredClone(network)));
  await assert.rejects(sender.sendMessage({ ...createPayment(), signal: controller.signal }), { name: "AbortError" });
  await assert.rejects(sender.sendMessage({ ...createPayment(), timeoutMs: 1 }), { name: "TimeoutError" });
  await catchUnresolved(sender.cancelPayment(await losePayment(context, createPayment()), { timeoutMs: 2000 }));
});

test("a transaction is forced although every endpoint of its rollup hangs", async (context) => {
  const parameters = createPayment();
  const { raw, hash } = await losePayment(context, parameters);
  const hungNetwork = await overrideSource(context, { interlane_getBalanceProof: neverAnswer });
  await createSender(hungNetwork, { requestTimeoutMs: ENDLESS_TIMEOUT_MS }).forceTransaction({
    serializedTransaction: raw!,
  });
  await reader.waitForOutcomes({ chain: source.name, hash: hash! });
  assert.equal(await getBalance(parameters), 1n);
});

test("a backfill that ends during a lookup does not make a payment count as replaced", async (context) => {
  let payment!: Payment;
  const sender = createSender();
  await sender.sendMessage({ ...createPayment(), onSigned: (signed) => void (payment = signed) });
  await flushPayments();
  const startBackfillingNode = (url: string) => {
    const reportPruning: Answer = () => Promise.reject({ code: 4444, message: "pruned" });
    const eth_getTransactionReceipt = context.mock.fn(createProxy(url), reportPruning, { times: 1 });
    return startLyingEndpoint(context, createProxy(url, { eth_getTransactionReceipt }));
  };
  const networkFile = await replaceEndpoints(network, ({ rpcUrls }) => Promise.all(rpcUrls.map(startBackfillingNode)));
  assert.equal((await new InterlaneClient(networkFile).resumePayment(payment)).length, 1);
});

test("pruned history hides no proved cancellation or rival, and rules out no payment", async (context) => {
  const prunedHashes = new Set<Hash | null>();
  const startPrunedNode = (url: string) => {
    const proxy = createProxy(url);
    const hideIfPruned: Answer = async (method, params) =>
      (prunedHashes.has(params[0]) ? null : await proxy(method, params)) ??
      Promise.reject({ code: 4444, message: "pruned" });
    const overrides: Record<string, Answer> = {
      eth_getTransactionReceipt: hideIfPruned,
      interlane_getTransactionProof: hideIfPruned,
    };
    return startLyingEndpoint(context, createProxy(url, overrides));
  };
  const sender = createSender(
    await replaceEndpoints(network, ({ rpcUrls }) => Promise.all(rpcUrls.map(startPrunedNode))),
  );
  // No node's `earliestBlock` covers block 0.
  const loseOldPayment = async () => ({ ...(await losePayment(context, createPayment())), firstBlock: 0 });
  const options = { timeoutMs: 60_000 };
  assert.deepEqual(await sender.cancelPayment(await loseOldPayment(), options), { status: "cancelled" });

  const replaced = await loseOldPayment();
  await flushPayments();
  await assert.rejects(sender.interlane.resumePayment(replaced, options), PaymentReplacedError);

  const executed = await loseOldPayment();
  await reader.resumePayment(executed);
  prunedHashes.add(executed.hash);
  await catchUnresolved(sender.cancelPayment(executed, { timeoutMs: 5000 }));
});

test("one endpoint denies no transaction that the others have pruned", async (context) => {
  const { transactionHash: hash } = await waitForSuccess(
    plainWallet,
    await plainWallet.sendTransaction({ to: account.address }),
  );
  const startNode = (answer: Answer) =>
    startLyingEndpoint(
      context,
      createProxy(sourceUrl, { eth_getTransactionReceipt: answer, eth_getTransactionByHash: answer }),
    );
  const reportPruning: Answer = () => Promise.reject({ code: 4444, message: "pruned history" });
  const urls = await Promise.all([() => null, reportPruning, reportPruning].map(startNode));
  const sender = createSender(await replaceEndpoints(network, () => urls));
  await assert.rejects(sender.getTransactionReceipt({ hash }), /pruned history/);
  await assert.rejects(sender.interlane.findPayment({ chain: source.name, hash }), { name: "EndpointError" });
});

test("the default deadline follows the network's time after a jump", async (context) => {
  const sender = createSender();
  const quoteDeadline = async () =>
    (await sender.quoteMessage({ ...createPayment(), deadlineMs: undefined })).deadlineMs;
  const firstDeadlineMs = await quoteDeadline();
  // To the client, local clocks that fall behind are a network that jumps ahead.
  const [getWallTime, getMonotonicTime] = [Date.now, performance.now.bind(performance)];
  context.mock.method(Date, "now", () => getWallTime() - 3_000_000);
  context.mock.method(performance, "now", () => getMonotonicTime() - 3_000_000);
  assert.ok((await quoteDeadline()) > firstDeadlineMs - 600_000n);
});

test("without sequencers, a stuck payment is cancelled and a withdrawal is forced past another", async () => {
  await flushPayments();
  signalRole("sequencer", "SIGKILL");
  const [sender, parameters] = [createSender(), createPayment()];
  const sendStuckPayment = async () =>
    catchUnresolved(sender.waitForMessageOutcome({ hash: await sender.sendMessage(parameters), timeoutMs: 1 }));
  assert.deepEqual(await sender.cancelPayment(await sendStuckPayment()), { status: "cancelled" });
  const [, second] = [await sendStuckPayment(), await sendStuckPayment()];
  assert.deepEqual(await sender.cancelPayment(second, { timeoutMs: 60_000 }), { status: "cancelled" });

  const stuck = await sendStuckPayment();
  const args = [BigInt(network.base.chainId), parameters.recipient, zeroAddress, 0n, 0n, 0n, "0x"] as const;
  const data = encodeFunctionData({ abi: gatewayAbi, functionName: "send", args });
  const serializedTransaction = await sender.signTransaction(
    await sender.prepareTransactionRequest({ to: network.gateway, data }),
  );
  await assert.rejects(sender.forceTransaction({ serializedTransaction }), /expected the finalized nonce/);
  const hash = await sender.sendMessage({ ...parameters, destination: network.base.name, force: true });
  assert.equal((await sender.waitForMessageOutcome({ hash })).status, "executed");
  await assert.rejects(reader.resumePayment(stuck), { name: "PaymentReplacedError" });
});

// The sequencers are still dead.
test("a cancellation is forced again after the ledger has failed", async (context) => {
  const startProxy = (url: string) => {
    const eth_estimateGas = context.mock.fn(createProxy(url), refuseRequest, { times: 1 });
    return startLyingEndpoint(context, createProxy(url, { eth_estimateGas }));
  };
  const sender = createSender({
    ...network,
    base: { ...network.base, rpcUrls: [await startProxy(network.base.rpcUrls[0])] },
  });
  const payment = await losePayment(context, createPayment());
  assert.deepEqual(await sender.cancelPayment(payment, { timeoutMs: 60_000 }), { status: "cancelled" });
});

test("a payment skips a nonce that the account's nonceManager has given out", { todo: "STUCK-67" }, async () => {
  const [copy, nonceManager] = [structuredClone(network), createNonceManager({ source: jsonRpc() })];
  const sender = createWalletClient({
    account: { ...account, nonceManager },
    chain: getChain(copy, source.name),
    transport: createTransport(copy, source.name),
  }).extend(interlaneActions(copy));
  const transfer = await sender.prepareTransactionRequest({ to: account.address, nonceManager });
  await sender.sendMessage({ ...createPayment(), onSigned: ({ nonce }) => assert.notEqual(nonce, transfer.nonce) });
});
