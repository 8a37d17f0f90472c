/** The command line and the SDK pay a list exactly once, through kills, concurrent runs and wrong rows. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { formatUnits, toHex, zeroAddress, type Address } from "viem";
import {
  deriveReference,
  gatewayAbi,
  gatewayAddress,
  interlaneActions,
  type Payout,
  type PayoutResult,
} from "../src/index.js";
import { interlaneBinary, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { createWallet } from "./support/wallet.js";

const { directory, network, networkPath, signalRole } = await startDevnet();
const [source] = network.rollups;
const wallet = createWallet(network, source).extend(interlaneActions(network));
const expiryMs = Date.now() + 86_400_000;
const commandArguments = ["pay", "payouts.csv", "--from", source.name, "--network", networkPath, "--json"];

/** Returns payouts to `recipient` on all rollups, in both assets. */
function createPayouts(recipient: Address, count: number): Payout[] {
  return Array.from({ length: count }, (_, index) => ({
    destination: network.rollups[index % 3].name,
    recipient,
    asset: network.assets[index % 2].symbol,
    amount: BigInt(index + 1),
    reference: `${recipient}-${index}`,
    expiryMs,
  }));
}

function formatCsv(payouts: Payout[]): string {
  const formatRow = ({ reference, destination, recipient, asset, amount, expiryMs }: Payout) => {
    const { decimals } = network.assets.find(({ symbol }) => symbol === asset)!;
    return [
      reference,
      destination,
      recipient,
      asset,
      formatUnits(amount, decimals),
      new Date(Number(expiryMs)).toISOString(),
    ];
  };
  return ["Reference,Destination,Recipient,Asset,Amount,Expiry", ...payouts.map(formatRow)].join("\r\n");
}

/** Returns the options of a command on a machine that has only the file with `text`. */
function prepareMachine(text: string) {
  const cwd = mkdtempSync(join(directory, "machine-"));
  writeFileSync(join(cwd, "payouts.csv"), text);
  return { cwd, env: { ...process.env, XDG_STATE_HOME: cwd }, maxBuffer: 1 << 26 };
}

async function runCommand(text: string, ...options: string[]) {
  const run = runProgram(interlaneBinary, [...commandArguments, ...options], prepareMachine(text));
  const { code = 0, stdout, stderr } = await run.catch((error) => error);
  return { code, stderr, results: JSON.parse(stdout || "[]") as PayoutResult[] };
}

const listStatuses = (results: PayoutResult[]) => results.map(({ status }) => status);

async function checkPaidOnce(payouts: Payout[]) {
  const readAmounts = async (chain: typeof source) => {
    const args = { recipient: payouts[0].recipient };
    const filter = {
      address: gatewayAddress,
      abi: gatewayAbi,
      eventName: "PaymentDelivered",
      args,
      fromBlock: 0n,
    } as const;
    return (await createWallet(network, chain).getContractEvents(filter)).map(({ args }) => Number(args.amount));
  };
  const amounts = await waitUntil("the logs", async () => {
    const amounts = (await Promise.all(network.rollups.map(readAmounts)).catch(() => [])).flat();
    return amounts.length >= payouts.length ? amounts : null;
  });
  assert.deepEqual(
    amounts.sort((left, right) => left - right),
    payouts.map(({ amount }) => Number(amount)),
  );
}

test("an expired list is reported as such on a chain without a block", async () => {
  const payouts = [{ ...createPayouts(toHex(0x9001, { size: 20 }), 1)[0], expiryMs: 1_000 }];
  assert.deepEqual(listStatuses(await wallet.sendPayouts({ payouts })), ["expired"]);
  assert.deepEqual(listStatuses((await runCommand(formatCsv(payouts))).results), ["expired"]);
});

test("a killed command, a rerun and the SDK together pay each row once", async () => {
  const payouts = createPayouts(toHex(0xa001, { size: 20 }), 3000);
  const child = spawn(interlaneBinary, commandArguments, prepareMachine(formatCsv(payouts)));
  assert.match(String((await once(child.stderr, "data"))[0]), /of 3000 sent/);
  child.kill("SIGKILL");
  const [command, results] = await Promise.all([runCommand(formatCsv(payouts)), wallet.sendPayouts({ payouts })]);
  assert.equal(command.code, 0, command.stderr);
  for (const list of [command.results, results]) {
    assert.deepEqual(new Set(listStatuses(list)), new Set(["paid"]));
    assert.ok(list.some(({ isEarlier }) => isEarlier));
  }
  await checkPaidOnce(payouts);
});

test("a changed, an expired and an unpayable row do not stop the others", async () => {
  for (const [index, pay] of [
    (payouts: Payout[]) => wallet.sendPayouts({ payouts }),
    async (payouts: Payout[]) => (await runCommand(formatCsv(payouts))).results,
  ].entries()) {
    const payouts = createPayouts(toHex(0xb001 + index, { size: 20 }), 5);
    await pay(payouts.slice(0, 1));
    payouts[0].amount++;
    payouts[1].expiryMs = Date.now() - 1;
    payouts[2] = { ...payouts[2], destination: payouts[3].destination, reference: toHex(0, { size: 32 }) };
    assert.deepEqual(listStatuses(await pay(payouts)), ["conflict", "expired", "refused", "paid", "paid"]);
  }
});

test("a wrong list is refused with its cause before anything is sent", async () => {
  const [first, second] = createPayouts(toHex(0xc001, { size: 20 }), 2);
  const nonce = await wallet.getTransactionCount({ ...wallet.account, blockTag: "pending" });
  for (const [change, expected] of [
    [{ reference: first.reference }, /payout 2: payout 1 has the same reference/],
    [{ expiryMs: expiryMs + 30 * 86_400_000 }, /payout 2: its expiry is more than 30 days ahead/],
    [{ recipient: gatewayAddress }, /payout 2: nobody can spend/],
    [{ amount: 1n << 119n }, /the payouts need/],
  ] as const) {
    const payouts = [first, { ...second, ...change }];
    await assert.rejects(wallet.sendPayouts({ payouts }), expected);
    assert.match((await runCommand(formatCsv(payouts))).stderr, expected);
  }
  const row = formatCsv([{ ...second, amount: 1_500_000n }]);
  for (const [text, expected] of [
    [row.replace(second.reference, "007"), /a spreadsheet may rewrite/],
    [row.replace(second.reference, "1.2E+11"), /a spreadsheet may rewrite/],
    [row.replace(/[^,]*$/, "7d"), /expected a date/],
    [row.replaceAll(",", ";").replace("1.5", "1.500"), /thousands or decimals/],
    [row.replace("Expiry", "Note"), /has the columns/],
  ] as const) {
    assert.match((await runCommand(text)).stderr, expected);
  }
  assert.equal(await wallet.getTransactionCount({ ...wallet.account, blockTag: "pending" }), nonce);
});

test("without a relayer, rows stay sent, and a rerun proves their outcome", async (context) => {
  const payouts = createPayouts(toHex(0xd001, { size: 20 }), 2);
  signalRole("relayer", "SIGSTOP");
  context.after(() => signalRole("relayer", "SIGCONT"));
  const isSent = async () => {
    const { code, results } = await runCommand(formatCsv(payouts), "--timeout", "2s");
    assert.notEqual(code, 0);
    return code === 3 && listStatuses(results).join() === "paid,sent";
  };
  await waitUntil("the sends", isSent);
  signalRole("relayer", "SIGCONT");
  assert.deepEqual(listStatuses(await wallet.sendPayouts({ payouts })), ["paid", "paid"]);
  await checkPaidOnce(payouts);
});

test("a row is not called expired while a block that is not final has paid it", async (context) => {
  const [payout] = createPayouts(toHex(0xe001, { size: 20 }), 1);
  const verifiers = network.nodes.filter(({ role }) => role === "verifier").slice(1);
  const signalVerifiers = (signal: string) => verifiers.forEach(({ pid }) => process.kill(pid, signal));
  signalVerifiers("SIGSTOP");
  context.after(() => signalVerifiers("SIGCONT"));
  const { recipient, amount, reference } = payout;
  const row = { destination: BigInt(source.chainId), recipient, asset: zeroAddress, amount };
  await wallet.writeContract({
    address: gatewayAddress,
    abi: gatewayAbi,
    functionName: "sendPayouts",
    args: [[{ ...row, referenceId: deriveReference(reference), expiryMs: BigInt(expiryMs) }]],
    value: amount,
  });
  // For the clients, this equals an expiry that has passed since the send.
  const payouts = [{ ...payout, expiryMs: Date.now() }];
  const [command] = await Promise.all([
    runCommand(formatCsv(payouts), "--timeout", "2s"),
    assert.rejects(wallet.sendPayouts({ payouts, timeoutMs: 2_000 })),
  ]);
  assert.deepEqual(command.results, []);
  assert.notEqual(command.code, 0);
  signalVerifiers("SIGCONT");
  assert.deepEqual(listStatuses(await wallet.sendPayouts({ payouts })), ["paid"]);
  await checkPaidOnce(payouts);
});
