/** Balances, storage, code and calls at earlier blocks, on default nodes. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, erc20Abi, getContractAddress, zeroAddress, type Address } from "viem";
import { gatewayAbi, gatewayAddress } from "../src/index.js";
import { startDevnet, waitForExit, waitUntil } from "./support/devnet.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

/** Every call adds 1 to storage slot 0. */
const COUNTER_CREATION_CODE = "0x6c5f546001015f5560015f5fa1005f52600d6013f3";
const RECIPIENT: Address = "0x00000000000000000000000000000000000b0b00";

const { network } = await startDevnet("--rollups", "2");
const wallet = createWallet(network, network.rollups[0]);
const { address } = wallet.account;
const token = { address: network.assets[1].address, abi: erc20Abi };
const counter = getContractAddress({ from: address, nonce: 0n });
const destination = BigInt(network.rollups[1].chainId);
const send = (asset: Address, amount: bigint) =>
  ({
    to: gatewayAddress,
    data: encodeFunctionData({
      abi: gatewayAbi,
      functionName: "send",
      args: [destination, RECIPIENT, asset, amount, 0n, 0n, "0x"],
    }),
    value: asset === zeroAddress ? amount : 0n,
  }) as const;

async function readState(blockNumber: bigint) {
  return {
    balance: await wallet.getBalance({ address, blockNumber }),
    nonce: await wallet.getTransactionCount({ address, blockNumber }),
    code: await wallet.getCode({ address: counter, blockNumber }),
    count: await wallet.getStorageAt({ address: counter, slot: "0x0", blockNumber }),
    tokens: await wallet.readContract({ ...token, functionName: "balanceOf", args: [address], blockNumber }),
    supply: await wallet.readContract({ ...token, functionName: "totalSupply", blockNumber }),
    // The id covers the channel's next nonce and the block's time.
    messageId: (await wallet.call({ ...send(zeroAddress, 1n), blockNumber })).data,
  };
}

test("every block's state reads as it did when it was the latest, also after a restart", async () => {
  const expected = new Map([[0n, await readState(0n)]]);
  const requests = [send(token.address, 7n), { to: counter }, send(zeroAddress, 5n)];
  for (const request of [{ data: COUNTER_CREATION_CODE } as const, ...requests, ...requests]) {
    const { blockNumber } = await waitForSuccess(wallet, await wallet.sendTransaction(request));
    expected.set(blockNumber, await readState(blockNumber));
    // Some blocks reach the disk in separate checkpoints.
    await sleep(700);
  }
  const states = [...expected.values()];
  assert.deepEqual(
    states.map(({ nonce, count, supply }) => [nonce, Number(count), Number(states[0].supply - supply)].join()),
    ["0,0,0", "1,0,0", "2,0,7", "3,1,7", "4,1,7", "5,1,14", "6,2,14", "7,2,14"],
  );
  const checkStates = async () => {
    for (const [blockNumber, state] of expected) assert.deepEqual(await readState(blockNumber), state);
  };
  await checkStates();

  const operator = network.nodes.find(({ name }) => name === "operator-0")!;
  process.kill(operator.pid, "SIGKILL");
  await waitForExit(operator);
  // The devnet stops the new process too.
  spawn(operator.command[0], operator.command.slice(1), { stdio: "ignore" }).unref();
  await waitUntil("readiness", async () => (await fetch(`${operator.metricsUrl}/ready`).catch(() => null))?.ok);
  await checkStates();
});
