/** The explorer in headless Chromium. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { numberToHex, parseEther } from "viem";
import { interlaneActions } from "../src/index.js";
import { launchBrowser } from "./support/browser.js";
import { startDevnet, waitUntil } from "./support/devnet.js";
import { createWallet, deployContract } from "./support/wallet.js";

const { network, signalRole } = await startDevnet();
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

async function submitSearch(query: string) {
  await page.fill("#query", query);
  await page.press("#query", "Enter");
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
    await waitForText("#supply tr:nth-child(2) td:nth-child(3)", /^1\.5$/);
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
    const hash = await wallet.sendMessage({ ...payment, recipient, payload: numberToHex(1, { size: 32 }) });
    const { id, status } = await wallet.waitForMessageOutcome({ hash });
    await submitSearch(id);
    await waitForText(".status", status);
    if (recipient === shop.address) break;
    await waitForText(".timeline li", /Reverted on rollup-1.*RecipientHasNoCode/);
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

test("a change of the leading sequencer shows as a new epoch", async () => {
  await page.goto(network.explorerUrl);
  await waitForText("#leader", "Leader");
  const sequencers = network.nodes.filter(({ role }) => role === "sequencer");
  let index = 0;
  await waitUntil("a new epoch", async () => {
    const { pid } = sequencers[index++ % sequencers.length];
    process.kill(pid, "SIGSTOP");
    try {
      await wallet.waitForMessageOutcome({ hash: await wallet.sendMessage(payment) });
    } finally {
      process.kill(pid, "SIGCONT");
    }
    return page.locator("#events tr", { hasText: /Epoch \d+ followed epoch/ }).count();
  });
});

test("the page fits a phone, and no script has failed", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(network.explorerUrl);
  await waitForText("#supply tr", "ETH");
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 390);
  assert.deepEqual(pageErrors, []);
});
