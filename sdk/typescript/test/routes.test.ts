/** One simulation and one trace of a route across three rollups, through the SDK, the command line and the explorer. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { decodeErrorResult, isHash, numberToHex, zeroAddress, type Hash } from "viem";
import { interlaneActions, WouldFailError, type Hop, type Payment, type Route } from "../src/index.js";
import { launchBrowser } from "./support/browser.js";
import { interlaneBinary, readArtifact, repositoryRoot, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { deployShop, encodeOrder, PRICE } from "./support/shop.js";
import { createWallet } from "./support/wallet.js";

const { network, networkPath } = await startDevnet();
const [source, shopChain, rewardsChain] = network.rollups.map(({ chainId }) => chainId);
const wallet = createWallet(network, network.rollups[0]).extend(interlaneActions(network));
const [buyer, token] = [wallet.account.address.toLowerCase(), network.assets[1].address.toLowerCase()];
// Its cashback comes back, so a purchase has four hops, of which the last needs the state of the second.
const shop = await deployShop(network, network.assets[1].address, false);
const abiOption = ["--abi", join(repositoryRoot, "contracts/artifacts/Shop.json")];
const createOrder = (orderId: bigint) =>
  ({ destination: shopChain, recipient: shop, asset: token, amount: PRICE, payload: encodeOrder(orderId) }) as const;

async function runCommand(...commandArguments: string[]) {
  return (await runProgram(interlaneBinary, [...commandArguments, "--network", networkPath])).stdout;
}

function sendOrder(orderId: bigint, amount: string, ...options: string[]) {
  const route = ["--from", String(source), "--to", String(shopChain), "--recipient", shop, "--asset", token];
  return runCommand("send", ...route, "--amount", amount, "--payload", encodeOrder(orderId), ...abiOption, ...options);
}

function waitForTrace(hash: Hash): Promise<Hop[]> {
  return waitUntil("the whole trace", async () => {
    const { hops } = JSON.parse(await runCommand("trace", hash, "--json"));
    return hops.every(({ error }: Hop) => error === null) && hops;
  });
}

/** Returns the first result or error that `isExpected` accepts. A simulation omits a chain whose nodes are slow. */
function retryUntil(attempt: () => Promise<unknown>, isExpected: (result: any) => boolean): Promise<any> {
  return waitUntil("the result of a complete simulation", async () => {
    const result = await attempt().catch((error) => error);
    return isExpected(result) && result;
  });
}

/** Returns what a simulation and the execution must agree on. */
function summarizeHop({ parent, chainId, kind, status, gasUsed, calls, balanceChanges }: Hop) {
  const tokenChanges = balanceChanges.filter(({ asset }) => asset !== zeroAddress);
  // The signed transaction has a salt in its input.
  return {
    parent,
    chainId,
    kind,
    status,
    gasUsed: kind === "transaction" || gasUsed,
    callCount: calls.length,
    tokenChanges,
  };
}

test("a simulation gives each hop as it then executes, with a gas limit that follows from it", async () => {
  const { hops } = (await retryUntil(
    () => wallet.simulateMessage(createOrder(1n)),
    ({ hops }) => hops?.every(({ status }: Hop) => status !== "unknown") && hops[1].gasLimit !== 500_000,
  )) as Route;
  assert.deepEqual(
    hops.map(({ chainId, kind, status }) => [chainId, kind, status]),
    [
      [source, "transaction", "succeeded"],
      [shopChain, "delivery", "succeeded"],
      [rewardsChain, "delivery", "reverted"],
      [shopChain, "return", "succeeded"],
    ],
  );
  assert.deepEqual(hops[0].balanceChanges, [{ account: buyer, asset: token, amount: "-500" }]);
  assert.match(hops[2].revertReason!, /RecipientHasNoCode/);
  assert.equal(hops[3].calls[0].to, shop);
  assert.equal(hops[1].gasLimit, Math.floor(1.25 * hops[1].requiredGas!) + 20_000);

  const onSigned = ({ data }: Payment) =>
    assert.ok(data.includes(numberToHex(hops[1].gasLimit, { size: 32 }).slice(2)));
  const hash = await retryUntil(() => wallet.sendMessage({ ...createOrder(1n), onSigned }), isHash);
  await wallet.waitForMessageOutcome({ hash });
  const traced = await waitForTrace(hash);
  assert.deepEqual(traced.map(summarizeHop), hops.map(summarizeHop));
  assert.equal(traced[1].gasLimit, hops[1].gasLimit);
  assert.deepEqual(await waitForTrace(traced[2].message!.id), traced);
});

test("the SDK signs no call that would fail, unless it is allowed to", async () => {
  const refuse = (parameters: object): Promise<WouldFailError> =>
    retryUntil(
      () => wallet.sendMessage({ ...createOrder(2n), ...parameters, onSigned: () => assert.fail("it was signed") }),
      (error) => error instanceof WouldFailError,
    );
  const wrongPrice = await refuse({ amount: 1n });
  assert.equal(
    decodeErrorResult({ abi: readArtifact("Shop").abi, data: wrongPrice.hop.revertData! }).errorName,
    "WrongPayment",
  );
  assert.match((await refuse({ gasLimit: 50_000n })).message, /it needs \d{6} gas/);
  const hash = await wallet.sendMessage({ ...createOrder(2n), amount: 1n, allowFailure: true });
  assert.equal((await wallet.waitForMessageOutcome({ hash })).status, "returned");
});

test("the command line quotes each hop, stops before a failure, and names its error", async () => {
  const expectText = (pattern: RegExp, amount: string, ...options: string[]) =>
    retryUntil(
      () => sendOrder(3n, amount, ...options),
      (result) => pattern.test(result.stderr ?? result),
    );
  await expectText(/needs \d+[^]*delivery on rollup-2: reverted[^]*return on rollup-1/, "0.0005", "--quote");
  await expectText(/would fail: WrongPayment\(0x\w+, 400, 500\); add --allow-failure/, "0.0004");
  await expectText(/it needs \d{6} gas/, "0.0005", "--gas-limit", "50000", "--quote");
  const { id } = JSON.parse(
    (await sendOrder(3n, "0.0004", "--allow-failure", "--json").catch((error) => error)).stdout,
  );
  assert.match(await runCommand("status", id, ...abiOption), /revert reason +WrongPayment\(0x\w+, 400, 500\)/);
  await waitForTrace(id);
  const text = await runCommand("trace", id, ...abiOption);
  assert.match(text, /receiveMessage .*: WrongPayment[^]*return 0x\w+ on rollup-0: succeeded[^]*\+0.0004 USDC/);
  assert.equal(JSON.parse(await sendOrder(3n, "0.0005", "--json")).status, "executed");
});

test("the explorer shows a purchase through to the return of its cashback", async (context) => {
  const hash = await wallet.sendMessage(createOrder(4n));
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`${network.explorerUrl}#query=${hash}`);
  await page.getByText("Trace the whole route").click();
  await page.locator("li li li li", { hasText: /Return on rollup-1 succeeded.*\+0.000005 USDC/ }).waitFor();
  assert.match(
    (await page.locator("li li li").first().textContent())!,
    /Delivery on rollup-2 reverted.*RecipientHasNoCode/,
  );
});
