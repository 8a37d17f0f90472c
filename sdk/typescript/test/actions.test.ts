/** This package against a devnet: sends, proved outcomes, lying endpoints, self-relay and forced inclusion. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  bytesToHex,
  createWalletClient,
  encodeFunctionData,
  keccak256,
  publicActions,
  toHex,
  zeroAddress,
  type Hash,
  type Hex,
} from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { balanceProofCoder, decodeProof, deliveryProofCoder } from "../src/encoding.js";
import {
  createTransport,
  gatewayAbi,
  getChain,
  interlaneActions,
  InterlaneClient,
  type NetworkFile,
  type SendParameters,
} from "../src/index.js";
import { startDevnet, waitUntil } from "./support/devnet.js";
import { createProxy, neverAnswer, startLyingEndpoint, type Answer } from "./support/lying-endpoint.js";
import { getResult } from "./support/rpc.js";

const { network, signalRole } = await startDevnet();
const [source, destination] = network.rollups;
const token = network.assets[1].symbol;
const account = privateKeyToAccount(network.accounts[0].privateKey);
const wallet = createWalletClient({
  account,
  chain: getChain(network, source.name),
  transport: createTransport(network, source.name),
})
  .extend(publicActions)
  .extend(interlaneActions(network));
const { interlane } = wallet;
const createAddress = () => privateKeyToAddress(generatePrivateKey());

async function sendPayment(parameters: Partial<SendParameters> = {}) {
  const recipient = createAddress();
  const hash = await wallet.sendMessage({ destination: destination.name, recipient, amount: 10n, ...parameters });
  const [message] = await interlane.waitForMessages({ chain: source.name, hash });
  return { recipient, hash, message };
}

function replaceUrls(chain: NetworkFile["base"], rpcUrls: string[]): NetworkFile {
  return { ...network, rollups: network.rollups.map((entry) => (entry === chain ? { ...entry, rpcUrls } : entry)) };
}

test("a payment costs at most its quote, and its outcome and balances are proved", async () => {
  const payment = {
    destination: ` ${destination.name.toUpperCase()} `,
    recipient: createAddress(),
    asset: token.toLowerCase(),
    amount: 25n,
  };
  const getGasBalance = () => interlane.getBalance({ chain: source.chainId, address: account.address });
  const [quote, initialBalance] = [await wallet.quoteMessage(payment), await getGasBalance()];
  assert.ok(quote.deadlineMs > Date.now() + 3_000_000);
  const outcome = await wallet.waitForMessageOutcome({ hash: await wallet.sendMessage(payment) });
  assert.equal(outcome.status, "executed");
  assert.equal(await interlane.getBalance({ chain: destination.name, address: payment.recipient, asset: token }), 25n);
  assert.equal(await interlane.getBalance({ chain: destination.name, address: payment.recipient }), 0n);
  const fee = initialBalance - (await getGasBalance());
  assert.ok(fee > 0n && fee <= quote.fee, `fee ${fee}, quote ${quote.fee}`);
});

test("a send that can never be delivered is refused with its cause", async () => {
  const payment = { destination: destination.name, recipient: createAddress() };
  await assert.rejects(wallet.quoteMessage({ ...payment, deadlineMs: 1 }), /DeadlinePassed/);
  await assert.rejects(wallet.sendMessage({ ...payment, destination: source.name }), /SendToOwnChain/);
  await assert.rejects(wallet.sendMessage({ ...payment, destination: "nowhere" }), /unknown chain nowhere/);
  await assert.rejects(wallet.sendMessage({ ...payment, asset: "NONE" }), /unknown asset NONE/);
});

test("one request to the source proves an outcome, and a false answer proves none", async (context) => {
  const method = "interlane_waitForOutcome";
  const methods: string[] = [];
  let answer = createProxy(source.rpcUrls[0]);
  const url = await startLyingEndpoint(context, (name, params) => (methods.push(name), answer(name, params)));
  const sourceOnly = {
    ...network,
    rollups: network.rollups.map((chain) => ({ ...chain, rpcUrls: chain === source ? [url] : [] })),
  };
  const waitForStatus = async (file: NetworkFile, hash: Hash, timeoutMs?: number) =>
    (await new InterlaneClient(file).waitForOutcomes({ chain: source.name, hash, timeoutMs }))[0].status;
  const [executed, returned] = [await sendPayment(), await sendPayment({ payload: "0x01", allowFailure: true })];
  assert.equal(await waitForStatus(sourceOnly, returned.hash), "returned");
  methods.length = 0;
  assert.equal(await waitForStatus(sourceOnly, executed.hash), "executed");
  assert.deepEqual(methods, [method]);

  const fetchAnswer = (hash: Hash) => getResult(source.rpcUrls[0], method, hash, { includeProofs: true });
  const [other, own] = [await fetchAnswer(executed.hash), await fetchAnswer(returned.hash)];
  const falseClaim = { ...own, messages: [{ ...own.messages[0], status: "executed" }] };
  const channelOnly = { outcome: `0x00${own.proofs.messages[0].return.slice(2)}` };
  for (answer of [
    neverAnswer,
    () => other,
    () => ({ ...falseClaim, proofs: null }),
    () => ({ ...falseClaim, proofs: { ...own.proofs, messages: [] } }),
    () => ({ ...falseClaim, proofs: { ...own.proofs, messages: [channelOnly] } }),
  ]) {
    await assert.rejects(waitForStatus(sourceOnly, returned.hash, 300));
    assert.equal(await waitForStatus(replaceUrls(source, [url, ...source.rpcUrls]), returned.hash), "returned");
  }
});

test("a lying endpoint cannot forge, swap, replay or withhold an answer", async (context) => {
  const staleProof = await getResult(destination.rpcUrls[0], "interlane_getBalanceProof", account.address, zeroAddress);
  const [executed, reverted] = [await sendPayment(), await sendPayment({ payload: "0x01", allowFailure: true })];
  assert.equal(await interlane.waitForOutcome(reverted.message), "returned");
  assert.match((await interlane.describeMessage(reverted.message))?.revertReason ?? "", /RecipientHasNoCode/);

  const forward = (method: string, params: unknown[]) => getResult(destination.rpcUrls[0], method, ...params);
  // Other nodes may have proved the outcome, and the lies are made from this one's answers.
  await new InterlaneClient(replaceUrls(destination, [destination.rpcUrls[0]])).waitForOutcome(executed.message);
  const readBalance = (client: InterlaneClient) =>
    client.getBalance({ chain: destination.name, address: executed.recipient });
  const readOutcome = (client: InterlaneClient) => client.getOutcome(reverted.message);
  const raiseBalance = (encoding: Hex) => {
    const proof = decodeProof(balanceProofCoder, encoding);
    proof.stateProof.leaf!.value = toHex(255, { size: 32 });
    return bytesToHex(balanceProofCoder.encode(proof));
  };
  const lies: [typeof forward, (client: InterlaneClient) => Promise<unknown>, RegExp, unknown][] = [
    [async (method, params) => raiseBalance(await forward(method, params)), readBalance, /wrong state root/, 10n],
    [(method, [, asset]) => forward(method, [account.address, asset]), readBalance, /wrong state root/, 10n],
    [(method, params) => getResult(source.rpcUrls[0], method, ...params), readBalance, /wrong chain/, 10n],
    [async () => "0x00", readOutcome, /malformed proof/, "returned"],
  ];
  for (const [answer, read, pattern, expected] of lies) {
    const url = await startLyingEndpoint(context, answer);
    await assert.rejects(read(new InterlaneClient(replaceUrls(destination, [url]))), pattern);
    assert.equal(await read(new InterlaneClient(replaceUrls(destination, [url, ...destination.rpcUrls]))), expected);
  }

  const withholdingUrl = await startLyingEndpoint(context, () => null);
  const client = new InterlaneClient(replaceUrls(destination, [withholdingUrl, ...destination.rpcUrls]));
  assert.equal(await client.waitForOutcome(executed.message), "executed");
  const staleNetwork = replaceUrls(destination, [await startLyingEndpoint(context, () => staleProof)]);
  const staleBalance = new InterlaneClient(staleNetwork, { maxProofAgeMs: 500 }).getBalance({
    chain: destination.name,
    address: account.address,
  });
  await assert.rejects(staleBalance, /ms old/);
  const replayingUrl = await startLyingEndpoint(context, (method, params) =>
    method === "interlane_getBalanceProof" ? staleProof : forward(method, params),
  );
  const informedClient = new InterlaneClient(replaceUrls(destination, [replayingUrl]));
  await readOutcome(informedClient);
  await assert.rejects(
    informedClient.getBalance({ chain: destination.name, address: account.address }),
    /the proof is of block/,
  );
});

test("with every relayer dead, the sender relays a message and its return", async () => {
  signalRole("relayer", "SIGKILL");
  const [earlier, { message }] = [await sendPayment(), await sendPayment({ payload: "0x01", allowFailure: true })];
  await assert.rejects(interlane.waitForOutcome(message, { timeoutMs: 300 }), { name: "TimeoutError" });
  assert.match((await interlane.describeMessage(message))?.waitingFor ?? "", /a relayer/);
  assert.deepEqual(await interlane.relayMessage(message), {
    kind: "messages",
    start: earlier.message.nonce,
    end: message.nonce + 1,
  });
  await waitUntil("the revert", async () => (await interlane.getOutcome(message)) === "reverted");
  assert.equal((await interlane.relayMessage(message))?.kind, "returns");
  assert.equal(await interlane.waitForOutcome(message), "returned");
  assert.equal(await interlane.getOutcome(earlier.message), "executed");
  assert.equal(await interlane.relayMessage(message), null);
});

// The relayers are still dead.
test("an endpoint that removes the release proof of a delivery does not block relaying", async (context) => {
  const { message } = await sendPayment();
  const [url] = source.rpcUrls;
  const correct = await getResult(url, "interlane_getDeliveryProof", message.destination, "messages", message.nonce, 1);
  const proof = decodeProof(deliveryProofCoder, correct);
  proof.delivery.releaseProof = undefined;
  const answers: Answer[] = [() => bytesToHex(deliveryProofCoder.encode(proof)), () => setTimeout(200, correct)];
  const startNode = (answer: Answer) =>
    startLyingEndpoint(context, createProxy(url, { interlane_getDeliveryProof: answer }));
  await new InterlaneClient(replaceUrls(source, await Promise.all(answers.map(startNode)))).relayMessage(message);
  assert.equal(await interlane.waitForOutcome(message), "executed");
});

test("with the operators and sequencers dead too, a withdrawal is forced through the base layer", async () => {
  signalRole("operator", "SIGKILL");
  signalRole("sequencer", "SIGKILL");
  const recipient = createAddress();
  const args = [BigInt(network.base.chainId), recipient, zeroAddress, 7n, 0n, 0n, "0x"] as const;
  const data = encodeFunctionData({ abi: gatewayAbi, functionName: "send", args });
  const serializedTransaction = await wallet.signTransaction(
    await wallet.prepareTransactionRequest({ to: network.gateway, data, value: 7n }),
  );
  await wallet.forceTransaction({ serializedTransaction });
  const [message] = await interlane.waitForMessages({ chain: source.name, hash: keccak256(serializedTransaction) });
  await interlane.relayMessage(message, { force: true });
  assert.equal(await interlane.waitForOutcome(message), "executed");
  assert.equal(await interlane.getBalance({ chain: network.base.name, address: recipient }), 7n);
});

test("a symbol that two assets share, or that is an address, selects no other asset", async () => {
  const altered = structuredClone(network);
  const { assets } = altered.genesis.registry;
  const [first, second] = [`0x${"11".repeat(20)}`, `0x${"22".repeat(20)}`] as const;
  assets.push({ ...assets[1], symbol: second, address: first }, { ...assets[1], address: second });
  const client = new InterlaneClient(altered);
  await assert.rejects(client.resolveAsset(token), /several assets have the symbol/);
  assert.deepEqual(await client.resolveAsset(second), { index: 3, address: second });
});
