/** A chain of unmodified anvil becomes a rollup, with its nonces, code, storage and block numbers. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { toHex } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { interlaneActions } from "../src/index.js";
import { findBasePort, interlaneBinary, repositoryRoot, runProgram, waitUntil } from "./support/devnet.js";
import { createRequest, getResult, postJson } from "./support/rpc.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

const OLD_CHAIN_ID = 777;
/** Deploys a contract that reverts if `block.number` is below its slot 0, and else stores it there. */
const CHECKPOINT_CREATION_CODE = "0x600f8060095f395ff35f544310600b57435f55005b5f5ffd";

const directory = mkdtempSync(join(tmpdir(), "interlane-"));
const basePort = await findBasePort();
const exits: Promise<unknown>[] = [];
const controller = new AbortController();
after(async () => {
  controller.abort();
  await Promise.all(exits);
  rmSync(directory, { recursive: true, force: true });
});

function startProgram(program: string, command: string) {
  const child = spawn(program, command.split(" "), { cwd: directory, stdio: "ignore" });
  controller.signal.addEventListener("abort", () => child.kill());
  exits.push(once(child, "exit"));
  return child;
}

const runCommand = (command: string) => runProgram(interlaneBinary, command.split(" "), { cwd: directory });

function writeTopology(chainId: number, allocation: string, oldChain: string) {
  const names = ["base", "verifier"].flatMap((role) => [0, 1, 2, 3].map((index) => `${role}-${index}`));
  const nodes = [...names, "sequencer-0", "operator-0", "relayer-0"];
  const feeAccount = `fee_account = "0x${"11".repeat(20)}"`;
  writeFileSync(
    join(directory, "topology.toml"),
    `test_network = true
    assets = [{ symbol = "ETH", name = "Ether", decimals = 18 }]
    ledger = { name = "base", chain_id = 52000, ${feeAccount} }
    rollups = [{ name = "old", chain_id = ${chainId}, ${feeAccount}, allocation = "${allocation}", old_chain = { ${oldChain} } }]
    [[hosts]]
    name = "local"
    address = "127.0.0.1"
    nodes = { ${nodes.map((name, index) => `${name} = ${basePort + 3 * (index + 1)}`).join(", ")} }`,
  );
}

test("a stopped chain keeps its id, and its old transactions do not pay again", async () => {
  const [privateKey, recipient] = [generatePrivateKey(), privateKeyToAddress(generatePrivateKey())];
  const accounts = { accounts: [{ privateKey }] } as any;
  const anvilUrl = `http://127.0.0.1:${basePort}`;
  const anvilProgram = join(repositoryRoot, "sdk/typescript/node_modules/.bin/anvil");
  const anvil = startProgram(anvilProgram, `--port ${basePort} --chain-id ${OLD_CHAIN_ID} --dump-state state.json`);
  await waitUntil("anvil", () => getResult(anvilUrl, "eth_chainId").catch(() => null));
  await getResult(anvilUrl, "anvil_setBalance", privateKeyToAccount(privateKey).address, toHex(10n ** 19n));
  await getResult(anvilUrl, "anvil_mine", toHex(20));
  const oldWallet = createWallet(accounts, { chainId: OLD_CHAIN_ID, name: "old", rpcUrls: [anvilUrl] } as any);
  const oldPayment = await oldWallet.signTransaction(
    await oldWallet.prepareTransactionRequest({ to: recipient, value: 10n ** 18n }),
  );
  await waitForSuccess(oldWallet, await oldWallet.sendRawTransaction({ serializedTransaction: oldPayment }));
  const creation = await waitForSuccess(oldWallet, await oldWallet.sendTransaction({ data: CHECKPOINT_CREATION_CODE }));
  const checkpoint = { address: creation.contractAddress!, slot: "0x0" } as const;
  const lastBlock = await waitForSuccess(oldWallet, await oldWallet.sendTransaction({ to: checkpoint.address }));
  const { stateRoot } = await oldWallet.getBlock();
  anvil.kill();
  // The program from npm is a wrapper, which exits before anvil has written the file.
  const readState = async () => JSON.parse(readFileSync(join(directory, "state.json"), "utf8"));
  const state = await waitUntil("the state", () => readState().catch(() => null));

  writeTopology(OLD_CHAIN_ID, "state.json", `chain_id = ${OLD_CHAIN_ID}`);
  const keys = await runCommand("keygen --topology topology.toml --host local --data-dir data");
  writeFileSync(join(directory, "keys.json"), keys.stdout);
  const createGenesis = (output: string) =>
    runCommand(`genesis --topology topology.toml --public-keys keys.json --output-dir ${output}`);
  await assert.rejects(createGenesis("."), /a transaction could pay on both/);

  // The lines of `geth dump`, with the root that anvil has computed.
  const entries = Object.entries<object>(state.accounts).map(([address, account]) => ({ address, ...account }));
  const lines = [{ root: stateRoot }, ...entries].map((entry) => JSON.stringify(entry));
  writeFileSync(join(directory, "dump.jsonl"), lines.join("\n"));
  writeTopology(778, "dump.jsonl", `chain_id = ${OLD_CHAIN_ID}, block_number = ${lastBlock.blockNumber}`);
  const [importLine] = (await createGenesis("other")).stdout.match(/Imported old .*/)!;

  writeTopology(OLD_CHAIN_ID, "state.json", `chain_id = ${OLD_CHAIN_ID}, is_stopped = true`);
  assert.ok((await createGenesis(".")).stdout.includes(importLine));
  startProgram(interlaneBinary, "host --topology topology.toml --host local --data-dir data --network network.json");
  const network = { ...JSON.parse(readFileSync(join(directory, "network.json"), "utf8")), ...accounts };
  const [rollup] = network.rollups;
  const isReady = async (url: string) => (await getResult(url, "interlane_getNodeStatus").catch(() => null))?.isReady;
  for (const url of [...rollup.rpcUrls, ...network.base.rpcUrls]) await waitUntil("readiness", () => isReady(url));

  const wallet = createWallet(network, rollup).extend(interlaneActions(network));
  const { error } = await postJson(rollup.rpcUrls[0], createRequest("eth_sendRawTransaction", [oldPayment]));
  assert.match(error.message, /nonce too low/);
  assert.equal(BigInt((await wallet.getStorageAt(checkpoint))!), lastBlock.blockNumber);
  const { blockNumber } = await waitForSuccess(wallet, await wallet.sendTransaction({ to: checkpoint.address }));
  assert.equal(BigInt((await wallet.getStorageAt(checkpoint))!), lastBlock.blockNumber + blockNumber);
  const hash = await wallet.sendMessage({ destination: "base", recipient, amount: 5n });
  assert.equal((await wallet.waitForMessageOutcome({ hash })).status, "executed");
  assert.equal(await wallet.getBalance({ address: recipient }), 10n ** 18n);
  await runCommand("audit --network network.json");
});
