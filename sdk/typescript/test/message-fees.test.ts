/** Unmodified wallets, this package and the command line send to a rollup whose price exceeds their own rollup's. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { Contract, JsonRpcProvider, Wallet } from "ethers";
import { type Hash, concat, encodeFunctionData, numberToHex, parseEventLogs, zeroAddress } from "viem";
import { gatewayAbi, interlaneActions } from "../src/index.js";
import { interlaneBinary, readArtifact, repositoryRoot, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { createWallet, deployContract, waitForSuccess } from "./support/wallet.js";

const DESTINATION_PRICE = 100_000n;
const PAYEE = "0x00000000000000000000000000000000000a11ce";
const packageRoot = join(repositoryRoot, "sdk/typescript");
const { directory, network, networkPath } = await startDevnet(
  "--min-base-fee",
  String(DESTINATION_PRICE),
  "--target-gas-per-second",
  "1000000",
  "--settings",
  join(packageRoot, "test/support/relayer-payee.toml"),
);
const [source, destination, cheapSource] = network.rollups;
const [sourceWallet, destinationWallet, cheapWallet] = network.rollups.map((rollup) => createWallet(network, rollup));
const recipient = network.accounts[4].address;
const payment = [BigInt(destination.chainId), recipient, zeroAddress, 9n, 0n, 0n, "0x"] as const;
const paymentCall = {
  address: network.gateway,
  abi: gatewayAbi,
  functionName: "send",
  args: payment,
  value: 9n,
} as const;

const runInterlane = (command: string, ...commandArguments: string[]) =>
  runProgram(interlaneBinary, [command, "--network", networkPath, ...commandArguments], {
    cwd: directory,
    env: { ...process.env, XDG_STATE_HOME: directory },
  });

for (const [{ name }, minimum] of [[source, "10000"] as const, [cheapSource, "100"] as const]) {
  await runInterlane(
    "change",
    "set-fees",
    "--chain",
    name,
    "--min-base-fee",
    minimum,
    "--target-gas-per-second",
    "1e9",
  );
}
await runInterlane("change", "sign", "--key", join(directory, "keys/governor.key"));
await runInterlane("change", "submit");
await waitUntil("the lower prices", async () => (await cheapWallet.getGasPrice()) < 1_000n);
// Wallets take their fee cap from the newest block.
await waitForSuccess(sourceWallet, await sourceWallet.sendTransaction({ to: recipient }));

/** Waits until the message of a transaction of `source` has executed, and returns what that paid to the relayer. */
async function waitForReward(hash: Hash) {
  const { logs } = await waitForSuccess(sourceWallet, hash);
  const [{ args }] = parseEventLogs({ abi: gatewayAbi, eventName: "MessageQueued", logs });
  const { blockNumber } = await waitForSuccess(destinationWallet, args.messageId);
  const getBalance = (blockNumber: bigint) => destinationWallet.getBalance({ address: PAYEE, blockNumber });
  return (await getBalance(blockNumber)) - (blockNumber > 1n ? await getBalance(blockNumber - 1n) : 0n);
}

test("viem, ethers and cast pay ten times their own price, and the relayer earns a tenth", async (context) => {
  const provider = new JsonRpcProvider(source.rpcUrls[0]);
  context.after(() => provider.destroy());
  const abi = JSON.stringify(readArtifact("IGateway").abi);
  const gateway = new Contract(network.gateway, abi, new Wallet(network.accounts[1].privateKey, provider));
  const castArguments = [
    "send",
    network.gateway,
    "--value",
    "9",
    "--json",
    "--private-key",
    network.accounts[2].privateKey,
    "--rpc-url",
    source.rpcUrls[0],
    encodeFunctionData(paymentCall),
  ];
  const runCast = () => runProgram(join(packageRoot, "node_modules/.bin/cast"), castArguments);
  for (const send of [
    () => sourceWallet.writeContract(paymentCall),
    async () => (await gateway.send(...payment, { value: 9 })).hash,
    async () => JSON.parse((await runCast()).stdout).transactionHash,
  ]) {
    assert.equal(await waitForReward(await send()), 2_100n * DESTINATION_PRICE);
  }
});

test("a fee above the gas cap is refused with advice, and fits with a priority fee", async () => {
  const wallet = cheapWallet.extend(interlaneActions(network));
  const parameters = { destination: destination.name, recipient, amount: 1n };
  await assert.rejects(wallet.sendMessage(parameters), /InsufficientGasForFee/);
  const hash = await wallet.sendMessage({ ...parameters, priorityFee: 9_900n });
  assert.equal((await wallet.waitForMessageOutcome({ hash })).status, "executed");

  const send = ["--from", cheapSource.name, "--to", destination.name, "--amount", "1wei", "--account", "3"];
  await assert.rejects(runInterlane("send", ...send), /raise the gas limit or the priority fee/);
  await runInterlane("send", ...send, "--priority-fee", "9900");
});

test("OpenZeppelin's bridge pays the destination's price", async () => {
  const tokens = [
    await deployContract(sourceWallet, "CrosschainToken", [100n]),
    await deployContract(destinationWallet, "CrosschainToken", [0n]),
  ];
  for (const [index, wallet] of [sourceWallet, destinationWallet].entries()) {
    const args = [network.rollups[1 - index].chainId, tokens[1 - index].address];
    await waitForSuccess(wallet, await wallet.writeContract({ ...tokens[index], functionName: "linkToken", args }));
  }
  const chainId = numberToHex(destination.chainId, { size: 2 });
  const args = [concat(["0x0001000002", chainId, "0x14", recipient]), 40n];
  await waitForReward(await sourceWallet.writeContract({ ...tokens[0], functionName: "crosschainTransfer", args }));
  assert.equal(
    await destinationWallet.readContract({ ...tokens[1], functionName: "balanceOf", args: [recipient] }),
    40n,
  );
});

test("a filled transaction pays the new price after its destination's price has risen by half", async () => {
  const request = await sourceWallet.prepareTransactionRequest({
    to: network.gateway,
    data: encodeFunctionData(paymentCall),
    value: 9n,
  });
  const initialPrice = (await destinationWallet.getBlock()).baseFeePerGas!;
  const minimumReward = (2_100n * initialPrice * 3n) / 2n;
  let [reward, priceRatio] = [0n, 1];
  // The backlog drains in wall time, so the same filled request is sent again if the price fell back before its send.
  for (let attempt = 0; attempt < 5 && reward <= minimumReward && priceRatio < 1.51; attempt++) {
    // The price doubles with each 60 s of backlog. An invalid instruction consumes the whole gas limit.
    const gas = BigInt(Math.round(((45 - 60 * Math.log2(priceRatio)) * 1_000_000) / 3));
    const serializedTransaction = await sourceWallet.signTransaction({ ...request, nonce: request.nonce + attempt });
    const nonce = await destinationWallet.getTransactionCount({ address: destinationWallet.account.address });
    await Promise.all(
      [0, 1, 2].map(async (index) => {
        const transaction = { data: "0xfe", gas, maxFeePerGas: 4n * initialPrice, nonce: nonce + index } as const;
        const hash = await destinationWallet.sendTransaction(transaction);
        await destinationWallet.waitForTransactionReceipt({ hash });
      }),
    );
    reward = await waitForReward(await sourceWallet.sendRawTransaction({ serializedTransaction }));
    priceRatio = Number((await destinationWallet.getBlock()).baseFeePerGas) / Number(initialPrice);
  }
  assert.ok(reward > minimumReward, `reward ${reward}, initial price ${initialPrice}, price ratio ${priceRatio}`);
});
