/**
 * Times each command and explorer page against a running test network, and prints the median and maximum in ms.
 * Arguments: the path of `network.json` and the explorer's URL. Payments use the command line's default key.
 */

import { readFileSync } from "node:fs";
import { launchBrowser } from "./browser.js";
import { interlaneBinary, runProgram } from "./devnet.js";

const REPETITIONS = 3;
const [networkPath, explorerUrl] = process.argv.slice(2);
const [{ name: source }, { name: destination }] = JSON.parse(readFileSync(networkPath, "utf8")).rollups;
const runCommand = (command: string) =>
  runProgram(interlaneBinary, [...command.split(" "), "--network", networkPath], { maxBuffer: 1 << 26 });

async function timeAction(name: string, action: () => Promise<unknown>) {
  const times = [];
  for (let repetition = 0; repetition < REPETITIONS; repetition++) {
    const start = performance.now();
    await action().catch((error) => {
      console.error(error.message);
      process.exitCode = 1;
    });
    times.push(Math.round(performance.now() - start));
  }
  times.sort((left, right) => left - right);
  console.log(`| ${name} | ${times[REPETITIONS >> 1]} | ${times.at(-1)} |`);
}

const payment = `send --from ${source} --to ${destination} --amount 1e-15`;
const message = JSON.parse((await runCommand(`${payment} --json`)).stdout);
const queries = { ID: message.id, HASH: message.queued.transactionHash, WALLET: message.content.sender };
const commands = {
  send: payment,
  "send --quote": `${payment} --quote`,
  withdraw: `withdraw --from ${source} --amount 1e-12`,
  deposit: `deposit --to ${source} --amount 1e-15`,
  balance: "balance",
  "balance --chain --asset": `balance --chain ${source} --asset native`,
  ...Object.fromEntries(Object.entries(queries).map(([name, query]) => [`status ${name}`, `status ${query}`])),
  channels: "channels",
  supply: "supply",
  "relay --channel": `relay --channel ${source} ${destination}`,
};
for (const [name, command] of Object.entries(commands)) await timeAction(name, () => runCommand(command));

const browser = await launchBrowser();
const page = await browser.newPage();
await timeAction("front page", async () => {
  await page.goto(explorerUrl);
  await page.locator("#supply td").first().waitFor();
});
for (const [name, query] of Object.entries(queries)) {
  await timeAction(`search for ${name}`, async () => {
    await page.goto("about:blank");
    await page.goto(`${explorerUrl}/#query=${query}`);
    await page.getByText("executed").locator("visible=true").first().waitFor();
  });
}
await browser.close();
