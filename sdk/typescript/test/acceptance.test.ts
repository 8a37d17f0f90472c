/** Drives a devnet with unmodified viem and the gateway's ABI alone. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { erc20Abi, numberToHex, parseAbi, parseEventLogs, zeroAddress, type Address, type Hash, type Hex } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { interlaneBinary, runProgram, sendWithShortDeadline, startDevnet, waitUntil } from "./support/devnet.js";
import { createWallet, deployContract, waitForSuccess, type Wallet } from "./support/wallet.js";

const { network, networkPath, signalRole } = await startDevnet();
const [ledger, rollupA, rollupB, rollupC] = [network.base, ...network.rollups].map((chain) =>
  createWallet(network, chain),
);
const owner = rollupA.account.address;
const token = network.assets[1].address;
const gateway = {
  address: network.gateway,
  abi: parseAbi([
    "function send(uint64 destination, address recipient, address asset, uint256 amount, uint64 deadlineMs, uint64 gasLimit, bytes payload) payable returns (bytes32)",
    "event MessageQueued(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce)",
    "event MessageExecuted(bytes32 indexed messageId, uint64 indexed source, uint64 nonce, bool success)",
    "event MessageExpired(bytes32 indexed messageId, uint64 indexed source, uint64 nonce)",
    "event MessageRefunded(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce)",
    "event ValueReturned(bytes32 indexed messageId, uint64 indexed destination, uint64 nonce)",
  ]),
} as const;

interface Payment {
  recipient: Address;
  asset: Address;
  amount: bigint;
  deadlineMs?: number;
  payload?: Hex;
}

async function sendMessage(
  source: Wallet,
  destination: Wallet,
  { recipient, asset, amount, deadlineMs = 0, payload }: Payment,
) {
  const hash = await source.writeContract({
    ...gateway,
    functionName: "send",
    args: [
      BigInt(destination.chain.id),
      recipient,
      asset,
      amount,
      BigInt(deadlineMs),
      payload ? 500_000n : 0n,
      payload ?? "0x",
    ],
    value: asset === zeroAddress ? amount : 0n,
  });
  return getQueuedMessageId(source, hash);
}

async function getQueuedMessageId(wallet: Wallet, hash: Hash) {
  const { logs } = await waitForSuccess(wallet, hash);
  return parseEventLogs({ abi: gateway.abi, eventName: "MessageQueued", logs })[0].args.messageId;
}

async function waitForEvent(
  wallet: Wallet,
  eventName: "MessageExecuted" | "MessageExpired" | "MessageRefunded" | "ValueReturned",
  messageId: Hash,
) {
  const readEvent = async () =>
    (await wallet.getContractEvents({ ...gateway, eventName, args: { messageId }, fromBlock: 0n }))[0];
  const { args, transactionHash } = await waitUntil(`${eventName} of ${messageId}`, readEvent);
  return { isSuccess: "success" in args && args.success, transactionHash };
}

function getTokenBalance(wallet: Wallet, holder: Address) {
  return wallet.readContract({ abi: erc20Abi, address: token, functionName: "balanceOf", args: [holder] });
}

test("a deposit credits the recipient on a rollup", async () => {
  const recipient = privateKeyToAddress(generatePrivateKey());
  const id = await sendMessage(ledger, rollupA, { recipient, asset: zeroAddress, amount: 1234n });
  assert.ok((await waitForEvent(rollupA, "MessageExecuted", id)).isSuccess);
  assert.equal(await rollupA.getBalance({ address: recipient }), 1234n);
});

test("a payment on A settles a purchase on B that calls C, and a second payment of the order comes back", async () => {
  const price = 5000n;
  const rewards = await deployContract(rollupC, "Rewards");
  const shop = await deployContract(rollupB, "Shop", [token, price, rollupC.chain.id, rewards.address]);
  const initialBalance = await getTokenBalance(rollupA, owner);
  const purchase = { recipient: shop.address, asset: token, amount: price, payload: numberToHex(7, { size: 32 }) };

  const executed = await waitForEvent(rollupB, "MessageExecuted", await sendMessage(rollupA, rollupB, purchase));
  assert.ok(executed.isSuccess);
  assert.equal(await rollupB.readContract({ ...shop, functionName: "buyers", args: [7n] }), owner);
  await waitForEvent(rollupC, "MessageExecuted", await getQueuedMessageId(rollupB, executed.transactionHash));
  assert.equal(await rollupC.readContract({ ...rewards, functionName: "balances", args: [owner, token] }), 50n);

  const repeatedId = await sendMessage(rollupA, rollupB, purchase);
  assert.equal((await waitForEvent(rollupB, "MessageExecuted", repeatedId)).isSuccess, false);
  await waitForEvent(rollupA, "ValueReturned", repeatedId);
  assert.equal(await getTokenBalance(rollupA, owner), initialBalance - price);
  assert.equal(await getTokenBalance(rollupB, shop.address), price - 50n);
});

test("a message that no relayer delivers before its deadline is refunded", async () => {
  const recipient = privateKeyToAddress(generatePrivateKey());
  const initialBalance = await getTokenBalance(rollupA, owner);
  let id: Hash;
  signalRole("relayer", "SIGSTOP");
  try {
    const { result, deadlineMs } = await sendWithShortDeadline((deadlineMs) =>
      sendMessage(rollupA, rollupB, { recipient, asset: token, amount: 99n, deadlineMs }),
    );
    id = result;
    assert.equal(await getTokenBalance(rollupA, owner), initialBalance - 99n);
    // The destination judges by its own block timestamp, so make blocks there until that has passed the deadline.
    await sleep(deadlineMs - Date.now());
    await waitUntil("the deadline", async () => {
      await waitForSuccess(rollupB, await rollupB.sendTransaction({ to: owner }));
      return Number((await rollupB.getBlock()).timestamp) * 1000 >= deadlineMs;
    });
  } finally {
    signalRole("relayer", "SIGCONT");
  }
  await waitForEvent(rollupB, "MessageExpired", id);
  await waitForEvent(rollupA, "MessageRefunded", id);
  assert.equal(await getTokenBalance(rollupA, owner), initialBalance);
  assert.equal(await getTokenBalance(rollupB, recipient), 0n);
});

test("a withdrawal credits the recipient on the base ledger", async () => {
  const recipient = privateKeyToAddress(generatePrivateKey());
  const id = await sendMessage(rollupB, ledger, { recipient, asset: token, amount: 42n });
  assert.ok((await waitForEvent(ledger, "MessageExecuted", id)).isSuccess);
  assert.equal(await getTokenBalance(ledger, recipient), 42n);
});

test("the audit finds no violation", async () => {
  await assert.doesNotReject(runProgram(interlaneBinary, ["audit", "--network", networkPath]));
});
