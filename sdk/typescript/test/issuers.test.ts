/** An issuer mints and burns with the command line, cast and viem. */

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { erc20Abi, type Address, type Hex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { interlaneActions } from "../src/index.js";
import { interlaneBinary, readArtifact, repositoryRoot, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { createWallet, waitForSuccess, type Wallet } from "./support/wallet.js";

const { directory, network, networkPath } = await startDevnet("--rollups", "1");
const [rollup] = network.rollups;
const keys = network.accounts.map(({ address }) => address);
const ledger = createWallet(network, network.base);
const { abi } = readArtifact("IIssuer");
let token: Address;

/** Runs `interlane` with `commandLine`, whose arguments contain no spaces. */
async function runCommand(commandLine: string) {
  const env = { ...process.env, INTERLANE_NETWORK: networkPath, XDG_STATE_HOME: join(directory, "state") };
  return (await runProgram(interlaneBinary, commandLine.split(" "), { cwd: directory, env })).stdout;
}

/** Waits until `read` returns `expected` on every endpoint of `chain`, because the next command can ask any of them. */
function waitForEndpoints(chain: typeof rollup, read: (client: Wallet) => Promise<bigint>, expected: bigint) {
  const clients = chain.rpcUrls.map((url) => createWallet(network, { ...chain, rpcUrls: [url] }));
  const readAll = () => Promise.all(clients.map((client) => read(client).catch(() => undefined)));
  return waitUntil(`${expected}`, async () => (await readAll()).every((actual) => actual === expected));
}

function waitForNonce(nonce: bigint) {
  const readNonce = async (client: Wallet) =>
    ((await client.readContract({ address: token, abi, functionName: "getIssuer" })) as bigint[])[2];
  return waitForEndpoints(network.base, readNonce, nonce);
}

function waitForSupply(chain: typeof rollup, supply: bigint) {
  const call = { address: token, abi: erc20Abi, functionName: "totalSupply" } as const;
  return waitForEndpoints(chain, (client) => client.readContract(call), supply);
}

async function signAndSubmit(file: string, signerIndexes: number[], submitterIndex = 0) {
  for (const index of signerIndexes) await runCommand(`issuer sign --file ${file} --account ${index}`);
  const { nonce } = JSON.parse(await runCommand(`issuer submit --file ${file} --account ${submitterIndex} --json`));
  await waitForNonce(BigInt(nonce + 1));
}

test("governors add an asset with issuer keys, and other assets keep their fixed supply", async () => {
  await runCommand(`change add-asset --symbol EURX --name Euro --decimals 2 --issuer-keys ${keys.slice(1, 4)}`);
  await runCommand("change sign --key keys/governor.key");
  await runCommand("change submit");
  const expected = `${network.assets.length + 1} assets`;
  await waitUntil("the asset", async () => (await runCommand("registry --update")).includes(expected));
  token = JSON.parse(readFileSync(networkPath, "utf8")).assets.at(-1).address;
  await waitForNonce(0n);
  const { threshold, nonce } = JSON.parse(await runCommand("issuer show --asset eurx --json"));
  assert.deepEqual([threshold, nonce], [2, 0]);
  await assert.rejects(runCommand(`issuer mint --amount 1${network.assets[1].symbol} --to 0`), /has a fixed supply/);
});

test("a mint takes one signature from the command line and one from cast, and executes once", async () => {
  assert.match(await runCommand("issuer mint --amount 1,000.50EURX --recipient 0"), /mint 1000.5 EURX to 0x/);
  await assert.rejects(runCommand("issuer mint --amount 1EURX --recipient 0"), /order.json exists/);
  await runCommand("issuer sign --account 1");
  await runCommand("issuer sign --account 4");
  await assert.rejects(runCommand("issuer submit"), /has 1 signatures of issuer keys, expected 2; .* not issuer keys/);
  const [cast, path] = [join(repositoryRoot, "sdk/typescript/node_modules/.bin/cast"), join(directory, "order.json")];
  const signing = ["--private-key", network.accounts[3].privateKey];
  const { stdout } = await runProgram(cast, ["wallet", "sign", "--data", "--from-file", path, ...signing]);
  assert.match(await runCommand(`issuer sign --signature ${stdout.trim()}`), new RegExp(`Signed by ${keys[3]}`, "i"));

  writeFileSync(join(directory, "edited.json"), readFileSync(path, "utf8").replace("100050", "900050"));
  await assert.rejects(runCommand("issuer submit --file edited.json"), /has changed since/);
  await signAndSubmit("order.json", []);
  await assert.rejects(runCommand("issuer submit"), /nonce 0 is used/);
  const args = [keys[0]] as const;
  assert.equal(await ledger.readContract({ address: token, abi: erc20Abi, functionName: "balanceOf", args }), 100_050n);
});

test("the asset is deposited, withdrawn and burned by its holder, and the light client proves its balance", async () => {
  await runCommand(`deposit --to ${rollup.chainId} --amount 600EURX --recipient 5`);
  await waitForSupply(rollup, 60_000n);
  await runCommand(`withdraw --from ${rollup.chainId} --amount 100EURX --account 5`);
  await Promise.all([waitForSupply(rollup, 50_000n), waitForSupply(network.base, 50_050n)]);
  await runCommand("issuer burn --file burn.json --amount 100EURX --holder 5");
  await assert.rejects(signAndSubmit("burn.json", [2, 3]), /must submit its burn/);
  await signAndSubmit("burn.json", [], 5);
  const { interlane } = createWallet(network, rollup).extend(interlaneActions(network));
  assert.equal(await interlane.getBalance({ chain: rollup.chainId, asset: token, address: keys[5] }), 50_000n);
});

test("new keys replace the old ones, and sign a mint with viem alone", async () => {
  await runCommand("issuer set-keys --file keys.json --asset EURX --keys 3 6 --threshold 2");
  await assert.rejects(signAndSubmit("keys.json", [1, 2]), /added keys must sign too/);
  await signAndSubmit("keys.json", [6]);

  const state = await ledger.readContract({ address: token, abi, functionName: "getIssuer" });
  const [, , nonce, networkId] = state as [Address[], number, bigint, Hex];
  const { name, version, chainId } = (await ledger.getEip712Domain({ address: token })).domain;
  const message = { to: keys[7], amount: 25n, nonce, deadline: 2n ** 64n, networkId };
  const fields = { to: "address", amount: "uint256", nonce: "uint256", deadline: "uint256", networkId: "bytes32" };
  const types = { Mint: Object.entries(fields).map(([field, type]) => ({ name: field, type })) };
  const order = {
    domain: { name, version, chainId, verifyingContract: token },
    types,
    primaryType: "Mint",
    message,
  } as const;
  const submitMint = async (indexes: number[]) => {
    const accounts = indexes.map((index) => privateKeyToAccount(network.accounts[index].privateKey));
    const args = [message, await Promise.all(accounts.map((account) => account.signTypedData(order)))];
    return ledger.writeContract({ address: token, abi, functionName: "mint", args });
  };
  await assert.rejects(submitMint([1, 3]), /InvalidOrderSignature/);
  await waitForSuccess(ledger, await submitMint([6, 3]));
  await waitForNonce(4n);
});

test("the supply and the audit count the mints and the burn", async () => {
  const { minted, burned, rollups, chains } = JSON.parse(await runCommand("supply --json")).at(-1);
  assert.deepEqual([minted, burned, rollups, chains[0].amount], ["100075", "10000", "50000", "40075"]);
  assert.equal(await ledger.readContract({ address: token, abi: erc20Abi, functionName: "totalSupply" }), 40_075n);
  assert.match(await runCommand("audit"), /90075 in total = 0 issued \+ 100075 minted - 10000 burned/);
});
