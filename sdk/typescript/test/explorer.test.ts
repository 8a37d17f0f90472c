/** The explorer in headless Chromium. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  concat,
  encodeErrorResult,
  encodeFunctionData,
  keccak256,
  numberToHex,
  parseAbi,
  parseEther,
  zeroAddress,
  type Address,
  type Hash,
  type LocalAccount,
} from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { gatewayAbi, gatewayAddress, interlaneActions, type NetworkFile, type SendParameters } from "../src/index.js";
import { launchBrowser } from "./support/browser.js";
import { interlaneBinary, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { startExplorer } from "./support/explorer.js";
import {
  createProxy,
  neverAnswer,
  replaceEndpoints,
  startLyingEndpoint,
  type Answer,
} from "./support/lying-endpoint.js";
import { createRequest, getResult, postJson } from "./support/rpc.js";
import { createWallet, deployContract } from "./support/wallet.js";

const { directory, network, networkPath, signalRole } = await startDevnet();
const [source, shopWallet, rewardsWallet] = network.rollups.map((chain) => createWallet(network, chain));
const wallet = source.extend(interlaneActions(network));
const payment = { destination: "rollup-1", recipient: network.accounts[1].address, amount: parseEther("1.5") };
const browser = await launchBrowser();
after(() => browser.close());
const page = await browser.newPage();
const pageErrors: Error[] = [];
page.on("pageerror", (error) => pageErrors.push(error));

function waitForText(selector: string, hasText: string | RegExp) {
  return page.locator(selector, { hasText }).first().waitFor();
}

async function waitForNoNotice() {
  const notices = page.locator("#errors");
  await notices
    .waitFor({ state: "hidden" })
    .catch(async () => assert.fail(`still shown: ${await notices.innerHTML()}`));
}

async function submitSearch(query: string) {
  await page.fill("#query", query);
  await page.press("#query", "Enter");
}

const createAddress = () => privateKeyToAddress(generatePrivateKey());
const sendPayment = async (parameters: Partial<SendParameters> = {}) =>
  wallet.waitForMessageOutcome({ hash: await wallet.sendMessage({ ...payment, ...parameters }) });

/** Sends `count` payments from rollup-0 to rollup-1 in one batch, with the amounts 1 to `count`. Returns the last hash. */
async function sendBatch(account: LocalAccount, recipient: Address, count: number): Promise<Hash> {
  const firstNonce = await source.getTransactionCount({ address: account.address, blockTag: "pending" });
  const signPayment = (_: unknown, index: number) => {
    const value = BigInt(index + 1);
    const args = [BigInt(shopWallet.chain.id), recipient, zeroAddress, value, 0n, 0n, "0x"] as const;
    const data = encodeFunctionData({ abi: gatewayAbi, functionName: "send", args });
    const fields = { chainId: source.chain.id, gas: 200_000n, maxFeePerGas: 100n };
    return account.signTransaction({ ...fields, to: gatewayAddress, data, value, nonce: firstNonce + index });
  };
  const transactions = await Promise.all(Array.from({ length: count }, signPayment));
  await postJson(
    network.rollups[0].rpcUrls[0],
    transactions.map((raw, id) => createRequest("eth_sendRawTransaction", [raw], id)),
  );
  return keccak256(transactions[count - 1]);
}

const runCommand = (text: string) =>
  runProgram(interlaneBinary, [...text.split(" "), "--network", networkPath], {
    env: { XDG_STATE_HOME: directory },
    maxBuffer: Infinity,
  });

/** Pauses the first `count` nodes of `role` while `run` runs. */
async function pauseNodes<T>(role: string, count: number, run: () => Promise<T>): Promise<T> {
  const nodes = network.nodes.filter((node) => node.role === role).slice(0, count);
  nodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  try {
    return await run();
  } finally {
    nodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  }
}

/** Starts another explorer, of `networkFile`, and opens its front page. */
async function openExplorer(context: TestContext, networkFile: NetworkFile) {
  const { child, url } = await startExplorer(context, directory, networkFile);
  await page.goto(url);
  return child;
}

test("the front page shows healthy nodes and the genesis supply", async () => {
  await page.goto(network.explorerUrl);
  await waitForText("#node-count", `${network.nodes.length} of ${network.nodes.length} ready`);
  await waitForText("#figures div", /Finalized height[1-9]/);
  await waitForText("#supply tr", "ETH");
  const [, rollups, escrow, deposits, withdrawals] = await page.locator("#supply tr:nth-child(2) td").allTextContents();
  assert.deepEqual([rollups, escrow, withdrawals], [deposits, "0", "0"]);
});

test("a stuck message shows in the heat map, the escrow and its timeline, until it is delivered", async () => {
  signalRole("relayer", "SIGSTOP");
  try {
    const hash = await wallet.sendMessage(payment);
    await page.hover(`.level-1[data-channel="${source.chain.id}-${shopWallet.chain.id}"]`);
    await waitForText("#heat-detail", /rollup-0 → rollup-1: 1 sent, 1 undelivered, .* oldest \d/);
    // The escrow holds the message's fee too.
    await waitForText("#supply tr:nth-child(2) td:nth-child(3)", /^1\.500000000000021$/);
    await waitForText("#nodes .unready", "relayer-0: no answer");
    await page.check("[value=age]");
    await page.locator("rect:is(.level-2, .level-3, .level-4)").waitFor();
    await submitSearch(` ${hash.slice(2).toUpperCase()} `);
    await waitForText(".timeline .waiting", "Waiting for");
    await waitForText(".fields", "1.5 ETH");
  } finally {
    signalRole("relayer", "SIGCONT");
  }
  await waitForText(".status", "executed");
  assert.equal(await page.locator("summary", { hasText: "Proof checked" }).count(), 2);
});

test("the charts follow traffic", async () => {
  await page.click("h1 a");
  await waitUntil("a latency sample", async () => {
    await wallet.waitForMessageOutcome({ hash: await wallet.sendMessage(payment) });
    return page.locator("#latency circle").count();
  });
  const heights = await page
    .locator("#throughput circle.primary")
    .evaluateAll((points) => points.map((point) => point.getAttribute("cy")));
  assert.ok(new Set(heights).size > 1, "the transaction rate never changed");
});

test("a timeline links to follow-on messages, and gives a revert's reason and return", async () => {
  const rewards = await deployContract(rewardsWallet, "Rewards");
  const shop = await deployContract(shopWallet, "Shop", [
    network.assets[0].address,
    payment.amount,
    rewardsWallet.chain.id,
    rewards.address,
  ]);
  for (const recipient of [payment.recipient, shop.address]) {
    const hash = await wallet.sendMessage({
      ...payment,
      recipient,
      payload: numberToHex(1, { size: 32 }),
      allowFailure: true,
    });
    const { id, status } = await wallet.waitForMessageOutcome({ hash });
    await submitSearch(id);
    await waitForText(".status", status);
    if (recipient === shop.address) break;
    await waitForText(
      ".timeline li",
      /Reverted on rollup-1.*RecipientHasNoCode\(recipient: 0x\w+\); only a contract takes a call/,
    );
    await page.locator(".timeline li", { hasText: "Paid back on rollup-0" }).locator("summary").click();
    await waitForText("details[open]", /[34] validators/);
  }
  await page.click(".timeline a[href^='#']");
  await waitForText("h2", "Message from rollup-1 to rollup-2");
  await waitForText(".fields", "0.015 ETH");
});

test("search lists a wallet's messages, and shows other input as text", async () => {
  await submitSearch(wallet.account.address.toLowerCase());
  await waitForText("#result tr", /rollup-0 → rollup-1.*returned/);
  await submitSearch(`0x${"ab".repeat(32)}`);
  await waitForText("#result", "No chain has a message or transaction");
  await submitSearch("<b>bold</b>");
  await waitForText("#result", "actual: <b>bold</b>");
});

test("a hash that is searched before it executes is found once it has", async () => {
  await pauseNodes("sequencer", Infinity, async () => {
    const hash = await wallet.sendMessage(payment);
    await submitSearch(wallet.account.address);
    await waitForText("#result", "transactions on rollup-0 that are not final yet");
    await submitSearch(hash);
    await waitForText("#result", /submitted to rollup-0.*do not pay again/);
  });
  await waitForText(".status", "executed");
  await waitForText(".timeline", "This outcome is final");
});

test("a return's hash shows its message, and a reverted send says that nothing was sent", async () => {
  const message = await sendPayment({ payload: "0x01", allowFailure: true });
  const { returned } = await waitUntil("the return's step", async () => {
    const status = await wallet.interlane.describeMessage(message);
    return status?.returned ? status : null;
  });
  await submitSearch(returned!.transactionHash);
  await waitForText(".fields", message.id);
  await waitForText(".status", "returned");
  await submitSearch(await source.sendTransaction({ to: network.gateway, data: "0x12345678", gas: 100_000n }));
  await waitForText("#result", "failed on rollup-0, so nothing was sent");
});

test("an address lists an undelivered incoming payment, and follows it", async () => {
  const recipient = createAddress();
  await pauseNodes("relayer", Infinity, async () => {
    await wallet.sendMessage({ ...payment, recipient });
    await submitSearch(recipient);
    await waitForText("#result tr", /from 0x.*1\.5 ETH.*sent/);
    await page.click("#result tr a");
    await waitForText(".waiting", /deliver it to rollup-1.*safe in escrow.*interlane status 0x\w+ --relay/);
    await page.focus(".fields a");
    const link = await page.locator(".fields a").first().elementHandle();
    await page.waitForResponse(/api\/search/);
    await page.waitForResponse(/api\/search/);
    assert.ok(await link!.evaluate((element) => element.matches(":focus")), "a refresh took the focus");
    await page.goBack();
    await waitForText("#result tr", /sent/);
  });
  await waitForText("#result tr", /executed/);
});

test("an address with many payments offers the older ones, to concurrent searches too", async () => {
  const recipient = createAddress();
  const hashes: Hash[] = [];
  while (hashes.length < 31) hashes.push(await wallet.sendMessage({ ...payment, recipient, amount: 1n }));
  await wallet.waitForMessageOutcome({ hash: hashes[30] });
  await submitSearch(recipient);
  await page.click("text=Show older messages");
  await waitUntil("31 rows", async () => (await page.locator("#result .status.executed").count()) === 31);
  const searches = Array.from({ length: 24 }, () => fetch(`${network.explorerUrl}/api/search?query=${recipient}`));
  assert.deepEqual(new Set((await Promise.all(searches)).map(({ status }) => status)), new Set([200]));
});

test("of an address's payments with one timestamp, the last ones are listed", async () => {
  const recipient = createAddress();
  const { nonce } = await wallet.waitForMessageOutcome({ hash: await sendBatch(source.account, recipient, 40) });
  // Later payments on another chain displace the oldest ones.
  for (let index = 0; index < 3; index++) await sendPayment({ destination: "rollup-2", recipient, amount: 1n });
  const listedNonces = await waitUntil("25 executed messages", async () => {
    const { messages } = await (await fetch(`${network.explorerUrl}/api/search?query=${recipient}`)).json();
    const isSettled = messages?.length === 25 && messages.every(({ status }: any) => status === "executed");
    return isSettled && messages.map(({ nonce }: any) => nonce);
  });
  assert.deepEqual(
    listedNonces.slice(3),
    Array.from({ length: 22 }, (_, index) => nonce - index),
  );
});

async function checkNewestOfTwoDestinations(secondChain: NetworkFile["base"], role: "sender" | "recipient" | "both") {
  const account = privateKeyToAccount(generatePrivateKey());
  const hash = await source.sendTransaction({ to: account.address, value: parseEther("1") });
  await source.waitForTransactionReceipt({ hash });
  const recipient = role === "both" ? account.address : createAddress();
  const address = role === "recipient" ? recipient : account.address;
  const signPayment = (_: unknown, nonce: number) => {
    const { chainId } = nonce < 40 ? network.rollups[1] : secondChain;
    // The amount identifies the payment.
    const value = BigInt(nonce + 1);
    const args = [BigInt(chainId), recipient, zeroAddress, value, 0n, 0n, "0x"] as const;
    const data = encodeFunctionData({ abi: gatewayAbi, functionName: "send", args });
    const fields = { chainId: source.chain.id, gas: 300_000n, maxFeePerGas: 10n ** 10n };
    return account.signTransaction({ ...fields, to: gatewayAddress, data, value, nonce });
  };
  const transactions = await Promise.all(Array.from({ length: 60 }, signPayment));
  const requests = transactions.map((raw, id) => createRequest("eth_sendRawTransaction", [raw], id));
  await postJson(network.rollups[0].rpcUrls[0], requests);
  for (const index of [39, 59]) await wallet.waitForMessageOutcome({ hash: keccak256(transactions[index]) });
  // Later payments on another chain displace the oldest ones.
  for (let amount = 61n; amount <= 63n; amount++) {
    await sendPayment({ destination: "rollup-2", recipient: address, amount });
  }
  const listedAmounts = await waitUntil("25 executed messages", async () => {
    const { messages } = await (await fetch(`${network.explorerUrl}/api/search?query=${address}`)).json();
    const isSettled = messages?.length === 25 && messages.every(({ status }: any) => status === "executed");
    return isSettled && messages.map(({ content }: any) => Number(content.amount));
  });
  assert.deepEqual(new Set(listedAmounts), new Set(Array.from({ length: 25 }, (_, index) => 63 - index)));
}

test("of a sender's payments with one timestamp and two destinations, the last ones are listed", () =>
  checkNewestOfTwoDestinations(network.base, "sender"));

test("of an address's payments to itself with one timestamp and two destinations, the last ones are listed", () =>
  checkNewestOfTwoDestinations(network.rollups[2], "both"));

test("of payments to one recipient on two chains, the last ones are listed", () =>
  checkNewestOfTwoDestinations(network.rollups[2], "recipient"));

test("older payments that are delivered late do not displace a recipient's newest", async () => {
  const recipient = createAddress();
  const otherWallet = rewardsWallet.extend(interlaneActions(network));
  const [hash, newest] = await pauseNodes("relayer", Infinity, async () => {
    const hash = await sendBatch(source.account, recipient, 30);
    await wallet.interlane.waitForMessages({ chain: source.chain.id, hash });
    const newestHash = await otherWallet.sendMessage({ ...payment, recipient });
    const [newest] = await wallet.interlane.waitForMessages({ chain: otherWallet.chain.id, hash: newestHash });
    await wallet.interlane.relayMessage(newest);
    await wallet.interlane.waitForOutcome(newest);
    return [hash, newest];
  });
  await wallet.waitForMessageOutcome({ hash });
  const { messages } = await (await fetch(`${network.explorerUrl}/api/search?query=${recipient}`)).json();
  const [listed] = JSON.parse((await runCommand(`status ${recipient} --limit 1 --json`)).stdout);
  assert.deepEqual([messages[0].id, listed.id], [newest.id, newest.id]);
});

test("the explorer and the command line page through all of an address's payments", async () => {
  const [account, recipient] = [privateKeyToAccount(network.accounts[2].privateKey), createAddress()];
  await wallet.waitForMessageOutcome({ hash: await sendBatch(account, recipient, 450) });
  const expectedAmounts = Array.from({ length: 450 }, (_, index) => 450 - index);
  const listAmounts = (messages: any[]) => messages.map(({ content }) => Number(content.amount));
  await page.goto(`${network.explorerUrl}#query=${account.address}&limit=400`);
  await page.locator("#result .status").nth(399).waitFor();
  await page.click("text=Show older messages");
  await waitForText("#result tr", "0.000000000000000001 ETH");
  assert.equal(await page.locator("#result .status").count(), 50);
  assert.doesNotMatch(await page.locator("#result").innerText(), /older messages/);

  const amounts: number[] = [];
  for (let option: string | undefined = ""; option !== undefined;) {
    const { stdout, stderr } = await runCommand(`status ${recipient} --json --limit 200${option}`);
    amounts.push(...listAmounts(JSON.parse(stdout)));
    option = stderr.match(/ --cursor \S+/)?.[0];
  }
  assert.deepEqual(amounts, expectedAmounts);
});

test("an address's page names local transfers, and keeps the focus when a payment arrives", async () => {
  const recipient = createAddress();
  await source.waitForTransactionReceipt({ hash: await source.sendTransaction({ to: recipient, value: 1n }) });
  await page.goto(`${network.explorerUrl}#query=${recipient}`);
  await waitForText("#result", /No finalized message.*Transfers within one chain are not listed/);
  const first = await sendPayment({ recipient });
  await page.focus(`#result a[href$="${first.id}"]`);
  const second = await sendPayment({ recipient });
  await waitForText("#result tr", second.id.slice(0, 10));
  assert.equal(await page.locator(":focus").getAttribute("href"), `#query=${first.id}`);
});

test("an empty revert reason is named", async () => {
  const reason = encodeErrorResult({ abi: parseAbi(["error Error(string)"]), args: [""] });
  // The code reverts with the 68 bytes after its own 10, and the creation code returns all 78.
  const data = concat(["0x604e8060095f395ff3", "0x604480600a5f395ffd00", reason]);
  const { contractAddress } = await shopWallet.waitForTransactionReceipt({
    hash: await shopWallet.sendTransaction({ data }),
  });
  const { id } = await sendPayment({ recipient: contractAddress!, payload: "0x01", allowFailure: true });
  await submitSearch(id);
  await waitForText(".timeline", /Reasonthe contract gave an empty reason/);
});

test("a forced payment's ledger transaction leads to that payment", async () => {
  const hash = await wallet.sendMessage({ ...payment, force: true });
  const { id } = await wallet.waitForMessageOutcome({ hash });
  const { transactions } = await waitUntil("the ledger's block", async () => {
    const block = await getResult(network.base.rpcUrls[0], "eth_getBlockByNumber", "latest", true);
    return block.transactions.at(-1)?.to === gatewayAddress && block;
  });
  await submitSearch(transactions.at(-1).hash);
  await waitForText("#result", /has forced transaction 0x.* into rollup-0/);
  await page.click("#result p a");
  await waitForText(".fields", id);
  assert.equal(JSON.parse((await runCommand(`status ${transactions.at(-1).hash} --json`)).stdout)[0].id, id);
});

test("an open page forgets a payment when its explorer serves another network", async (context) => {
  const { id } = await sendPayment();
  const child = await openExplorer(context, network);
  await submitSearch(id);
  await waitForText(".status", "executed");
  child.kill("SIGKILL");
  await once(child, "exit");
  const genesis = { ...network.genesis, timestampMs: network.genesis.timestampMs + 1 };
  await startExplorer(context, directory, { ...network, genesis }, new URL(page.url()).host);
  await page.locator(".status").waitFor({ state: "detached" });
});

test("an address with many undelivered payments lists the newest, and offers the older ones", async () => {
  const recipient = createAddress();
  let hash!: Hash;
  await pauseNodes("relayer", Infinity, async () => {
    for (let index = 0; index < 27; index++) hash = await wallet.sendMessage({ ...payment, recipient, amount: 1n });
    const [{ id }] = await wallet.interlane.waitForMessages({ chain: source.chain.id, hash });
    await page.goto(`${network.explorerUrl}#query=${recipient}`);
    await waitForText("#result tr", id.slice(0, 10));
    await waitForText("#result", "This address has older messages");
  });
  await wallet.waitForMessageOutcome({ hash });
});

test("a cancelled payment's hash shows the nodes' report", async () => {
  const nonce = await source.getTransactionCount({ address: source.account.address, blockTag: "pending" });
  const hash = await source.sendTransaction({ to: payment.recipient, nonce: nonce + 1 });
  await wallet.cancelPayment((await wallet.interlane.findPayment({ chain: source.chain.id, hash }))!);
  await page.goto(`${network.explorerUrl}#query=${hash}`);
  await waitForText("#result", "A node reports that it dropped this transaction");
});

test("an outage of the source denies neither a shown transaction nor an address's payments", async (context) => {
  const recipient = createAddress();
  const hash = await wallet.sendMessage({ ...payment, recipient });
  let isAvailable = true;
  const addSwitch = async ({ rpcUrls }: NetworkFile["base"]) => [
    await startLyingEndpoint(context, (method, params) =>
      isAvailable ? createProxy(rpcUrls[0])(method, params) : Promise.reject({ code: -32002, message: "not ready" }),
    ),
  ];
  await openExplorer(context, await replaceEndpoints(network, addSwitch));
  await submitSearch(hash);
  await waitForText(".status", "executed");
  isAvailable = false;
  await page.reload();
  await waitForText(".status", "executed");
  await submitSearch(recipient);
  await waitForText("#result", "The search for this address is incomplete");
});

test("a proof from before a return is not offered for it", async (context) => {
  const [url] = network.rollups[0].rpcUrls;
  await sendPayment();
  const oldProof = await getResult(url, "interlane_getChannelProof", shopWallet.chain.id);
  const overrides: Record<string, Answer> = {};
  const proxyUrl = await startLyingEndpoint(context, createProxy(url, overrides));
  const recipient = createAddress();
  const { id } = await sendPayment({ recipient, payload: "0x01", allowFailure: true });
  await waitUntil("the return", async () => (await getResult(url, "interlane_getMessageStatus", id))?.returned);
  await openExplorer(
    context,
    await replaceEndpoints(network, ({ rpcUrls }) => (rpcUrls[0] === url ? [proxyUrl] : rpcUrls)),
  );
  const searchMessage = async (query = id): Promise<any> =>
    (await fetch(`${page.url()}api/search?query=${query}`)).json();
  // An address's list establishes the status, and fetches no proof for the page.
  await waitUntil("the return's step", async () => (await searchMessage(recipient)).messages[0]?.returned);
  overrides.interlane_getChannelProof = () => oldProof;
  const { messages, proofs } = await searchMessage();
  assert.deepEqual([messages[0].status, proofs[2]], ["returned", null]);
  delete overrides.interlane_getChannelProof;
  assert.notEqual((await searchMessage()).proofs[2].encoding, oldProof);
});

test("one lying endpoint can neither invent a payment nor hide one", async (context) => {
  const [recipient, inventedId] = [createAddress(), generatePrivateKey()];
  const [real, unrelated] = [await sendPayment({ recipient }), await sendPayment()];
  const template = await getResult(network.rollups[0].rpcUrls[0], "interlane_getMessageStatus", unrelated.id);
  const invented = { ...template, id: inventedId, status: "pending", content: { ...template.content, recipient } };
  const lies: Record<string, Answer> = {
    interlane_getMessageStatus: (_, [id]) => (id === inventedId ? invented : null),
    interlane_getMessagesByTransaction: () => [invented],
    interlane_getMessagesByWallet: () => ({ messages: [invented, template], nextCursor: null, earliestBlock: 1 }),
    interlane_getOutcomeProof: () => null,
    interlane_getTransactionProof: () => null,
  };
  const addLiar = async ({ rpcUrls }: NetworkFile["base"]) => [
    await startLyingEndpoint(context, createProxy(rpcUrls[0], lies)),
    ...rpcUrls.slice(1),
  ];
  await openExplorer(context, await replaceEndpoints(network, addLiar));
  await submitSearch(inventedId);
  await waitForText("#result", "No chain has a message or transaction");
  await submitSearch(recipient);
  await waitForText("#result tr", new RegExp(`${real.id.slice(0, 10)}.*executed`));
  assert.equal(await page.locator("#result .status").count(), 1);
});

test("an endpoint that fills its list with newer, invented messages hides no payment", async (context) => {
  const recipient = createAddress();
  const real = await sendPayment({ recipient });
  const template = await getResult(network.rollups[0].rpcUrls[0], "interlane_getMessageStatus", real.id);
  const queued = { ...template.queued, timestampMs: template.queued.timestampMs + 60_000 };
  const inventMessage = () => ({ ...template, id: generatePrivateKey(), queued });
  const inventPage = () => ({
    messages: Array.from({ length: 25 }, inventMessage),
    nextCursor: null,
    earliestBlock: 1,
  });
  // Of two endpoints, both are asked.
  const addLiar = async ({ rpcUrls }: NetworkFile["base"]) => [
    await startLyingEndpoint(context, createProxy(rpcUrls[0], { interlane_getMessagesByWallet: inventPage })),
    rpcUrls[1],
  ];
  await openExplorer(context, await replaceEndpoints(network, addLiar));
  await submitSearch(recipient);
  await waitForText("#result tr", new RegExp(`${real.id.slice(0, 10)}.*executed`));
  assert.equal(await page.locator("#result .status").count(), 1);
});

test("a hung or foreign endpoint is named without its password, and hides no payment", async (context) => {
  const message = await sendPayment();
  const hungUrl = (await startLyingEndpoint(context, neverAnswer)).replace("//", "//reader:secret%40word@");
  const foreignUrl = await startLyingEndpoint(context, createProxy(network.rollups[2].rpcUrls[0]));
  const getUrls = ({ name, rpcUrls }: NetworkFile["base"]) => [name === "rollup-0" ? foreignUrl : hungUrl, ...rpcUrls];
  await openExplorer(context, await replaceEndpoints(network, getUrls));
  await waitForText("#nodes .unready", `expected chain ${source.chain.id}`);
  await waitForText("#nodes .unready", /^127\.0\.0\.1:\d+: no answer/);
  assert.doesNotMatch(await (await fetch(`${page.url()}api/overview`)).text(), /secret/);
  await submitSearch(message.id);
  await waitForText(".status", "executed");
});

test("an unavailable chain moves no status back, and hides nothing on the others", async (context) => {
  const [seen, unseen, other] = [
    await sendPayment(),
    await sendPayment(),
    await sendPayment({ destination: "rollup-2" }),
  ];
  let isAvailable = true;
  const addSwitch = async ({ name, rpcUrls }: NetworkFile["base"]) => {
    const answer: Answer = (method, params) =>
      isAvailable ? createProxy(rpcUrls[0])(method, params) : Promise.reject({ code: -32002, message: "not ready" });
    return name === "rollup-1" ? [await startLyingEndpoint(context, answer)] : rpcUrls;
  };
  await openExplorer(context, await replaceEndpoints(network, addSwitch));
  await submitSearch(seen.id);
  await waitForText(".status", "executed");
  isAvailable = false;
  await page.reload();
  assert.equal(await page.locator(".status").textContent(), "executed");
  await waitForText("#errors", "No node of rollup-1 has been ready");
  await submitSearch(wallet.account.address);
  await waitForText("#result tr", new RegExp(`${other.id.slice(0, 10)}.*executed`));
  await waitForText("#result", "No node of rollup-1 answers");
  await submitSearch(generatePrivateKey());
  await waitForText("#result", /search for this hash is incomplete.*No node of rollup-1 answers/);
  await submitSearch(unseen.id);
  await waitForText(".status", "outcome unknown");
  isAvailable = true;
  await waitForText(".status", "executed");
});

test("a rollup that the network file lacks is named, and its payments are not denied", async (context) => {
  const hash = await wallet.sendMessage(payment);
  await wallet.waitForMessageOutcome({ hash });
  await openExplorer(context, { ...network, rollups: network.rollups.slice(1) });
  await waitForText("#errors", `The channels of chain ${source.chain.id} (not in the explorer's network file)`);
  await submitSearch(hash);
  await waitForText("#result", new RegExp(`search for this hash is incomplete.*chain ${source.chain.id}`));
});

test("a payment that no sequencer orders causes a notice", async () => {
  await page.goto(network.explorerUrl);
  const hash = await pauseNodes("sequencer", Infinity, async () => {
    const hash = await wallet.sendMessage(payment);
    const hasText = /No sequencer has ordered the waiting transactions of rollup-0 for at least \d/;
    await page.locator("#errors", { hasText }).waitFor({ timeout: 12_000 });
    return hash;
  });
  await wallet.waitForMessageOutcome({ hash });
  await waitForNoNotice();
});

test("a stuck refund has an age", async () => {
  const message = await pauseNodes("relayer", Infinity, async () => {
    const hash = await wallet.sendMessage({ ...payment, payload: "0x01", allowFailure: true });
    const [message] = await wallet.interlane.waitForMessages({ chain: source.chain.id, hash });
    await wallet.interlane.relayMessage(message);
    await waitUntil("the revert", async () => (await wallet.interlane.getOutcome(message)) === "reverted");
    await page.goto(network.explorerUrl);
    await waitForText("#waits tr", /rollup-101[\d.]+ m?s$/);
    return message;
  });
  await wallet.interlane.waitForOutcome(message);
});

test("a wait for finality that began before any page was open is shown in full", async (context) => {
  const hash = await pauseNodes("verifier", 2, async () => {
    const hash = await wallet.sendMessage(payment);
    await waitUntil("an executed block", () =>
      getResult(source.chain.rpcUrls.default.http[0], "interlane_getMessagesByTransaction", hash),
    );
    await setTimeout(10_000);
    await openExplorer(context, network);
    await waitForText("#errors", "Blocks of rollup-0");
    const [, seconds] = (await page.locator("#errors").innerText()).match(/have waited ([\d.]+) s/)!;
    assert.ok(Number(seconds) > 9, `a wait of over 10 s is shown as ${seconds} s`);
    return hash;
  });
  await wallet.waitForMessageOutcome({ hash });
});

test("an address search waits once for a hung destination, not once for each message", async (context) => {
  const requestedIds = new Set<string>();
  const recordRequest: Answer = (method, params) => {
    if (method === "interlane_getMessageStatus") requestedIds.add(params[0]);
    return neverAnswer(method, params);
  };
  const hungUrl = await startLyingEndpoint(context, recordRequest);
  await openExplorer(
    context,
    await replaceEndpoints(network, ({ name, rpcUrls }) => (name === "rollup-1" ? [hungUrl] : rpcUrls)),
  );
  await page.goto(`${page.url()}#query=${wallet.account.address}&limit=50`);
  await page.locator("#result .status", { hasText: "outcome unknown" }).nth(39).waitFor({ timeout: 90_000 });
  await waitForText("#result", "No node of rollup-1 answers");
  assert.deepEqual([...requestedIds], []);
});

test("pruned history is named, and its payments are neither denied nor shown as waiting", async (context) => {
  const recipient = createAddress();
  const hash = await wallet.sendMessage({ ...payment, recipient });
  await wallet.waitForMessageOutcome({ hash });
  const reportPruning: Answer = () => Promise.reject({ code: 4444, message: "pruned history" });
  // A node can keep a transaction for longer than its proof.
  const overrides = {
    interlane_getMessageStatus: reportPruning,
    interlane_getMessagesByTransaction: reportPruning,
    interlane_getTransactionProof: reportPruning,
    interlane_getMessagesByWallet: () => ({ messages: [], nextCursor: null, earliestBlock: 9 }),
  };
  const addPruning = async ({ rpcUrls }: NetworkFile["base"]) => [
    await startLyingEndpoint(context, createProxy(rpcUrls[0], overrides)),
  ];
  await openExplorer(context, await replaceEndpoints(network, addPruning));
  await submitSearch(hash);
  await waitForText("#result", /search for this hash is incomplete.*may have executed.*have pruned old blocks/);
  await submitSearch(recipient);
  await waitForText("#result", /search for this address is incomplete.*have pruned old blocks/);
});

test("no final outcome is claimed before the nodes have been sampled", async (context) => {
  // The previous page still polls an explorer that has exited, and the route would fetch from that.
  await page.goto("about:blank");
  await page.route("**/api/overview", async (route) => {
    const overview = await (await route.fetch()).json();
    delete overview.sampledMs.nodes;
    await route.fulfill({ json: { ...overview, nodes: [], stalls: [], unfinalizedChainCount: 0 } });
  });
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(network.explorerUrl);
  await waitForText("#waits", "Messages that are not final yet are not counted");
});

test("a frozen explorer shows the age of its data", async (context) => {
  const child = await openExplorer(context, network);
  await waitForText("#waits", "Every sent message has its final outcome");
  child.kill("SIGSTOP");
  await waitForText("#errors", /The explorer has not answered for [\d.]+ s/);
  await waitForText("#node-count", /ready [\d.]+ s ago/);
  await waitForText("#waits", /No message was waiting [\d.]+ s ago/);
  child.kill("SIGCONT");
  await waitForNoNotice();
});

test("a chain that cannot finalize and a halted base layer show as outages", async () => {
  await page.goto(network.explorerUrl);
  await pauseNodes("verifier", 2, async () => {
    const hash = await wallet.sendMessage(payment);
    await waitForText("#errors", /Blocks of rollup-0 have waited [\d.]+ s for finality/);
    assert.doesNotMatch(await page.locator("#waits").innerText(), /Every sent message/);
    await submitSearch(hash);
    await waitForText(".waiting", "can still be revoked");
  });
  await waitForText(".status", "executed");
  await page.click("h1 a");
  await pauseNodes("base", 2, async () => {
    await waitForText("#errors", /The base layer has finalized nothing for [\d.]+ s/);
    await waitForText("#figures div", /Finality lag[\d.]+ s/);
  });
  await waitForNoNotice();
});

test("a change of the leading sequencer shows as a new epoch", async () => {
  await page.goto(network.explorerUrl);
  await waitForText("#leader", /^Leader sequencer-\d+$/);
  const leader = await page.locator("#leader").innerText();
  const { pid } = network.nodes.find(({ name }) => leader === `Leader ${name}`)!;
  process.kill(pid, "SIGSTOP");
  try {
    await wallet.waitForMessageOutcome({ hash: await wallet.sendMessage(payment) });
    await page.locator("#leader", { hasNotText: leader }).waitFor();
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await waitForText("#events tr", /Epoch \d+ followed epoch/);
});

test("at a phone's width, the heat map shows the whole names of 12 rollups", async (context) => {
  await page.goto("about:blank");
  await page.setViewportSize({ width: 390, height: 800 });
  await page.route("**/api/overview", async (route) => {
    const overview = await (await route.fetch()).json();
    for (let index = 3; index < 12; index++) overview.chains.push([index, `rollup-${index}`]);
    await route.fulfill({ json: overview });
  });
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.goto(network.explorerUrl);
  await waitForText("#heat-map text", "rollup-11");
  const map = (await page.locator("#heat-map").boundingBox())!;
  for (const label of await page.locator("#heat-map text").all()) {
    const { x, y } = (await label.boundingBox())!;
    assert.ok(x >= map.x && y >= map.y, `${await label.textContent()} is cut off`);
  }
});

test("the page fits a phone, and no script has failed", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(network.explorerUrl);
  await waitForText("#supply tr", "ETH");
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 390);
  await submitSearch(wallet.account.address);
  const badge = (await page.locator("#result .status").first().boundingBox())!;
  assert.ok(badge.x + badge.width <= 390, `the status ends at ${badge.x + badge.width} px`);
  assert.deepEqual(pageErrors, []);
});
