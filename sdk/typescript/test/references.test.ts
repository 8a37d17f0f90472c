/** An exchange credits deposits from the logs of one chain, and a reference pays once. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { keccak256, toHex, zeroAddress, zeroHash, type Hash } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { gatewayAbi, gatewayAddress, interlaneActions } from "../src/index.js";
import { startDevnet, waitUntil } from "./support/devnet.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

const { network, signalRole } = await startDevnet();
const [source, destination] = network.rollups;
const wallet = createWallet(network, source).extend(interlaneActions(network));
const gateway = { address: gatewayAddress, abi: gatewayAbi } as const;
const recipient = privateKeyToAddress(generatePrivateKey());
const expiryMs = BigInt(Date.now() + 86_400_000);

function sendReference(chainId: number, referenceId: Hash, gasLimit = 0n) {
  const args = [BigInt(chainId), recipient, zeroAddress, 7n, 0n, gasLimit, "0x", 0n, referenceId, expiryMs] as const;
  return wallet.writeContract({ ...gateway, functionName: "sendWithReference", args, value: 7n });
}

function waitForEvent(chain: typeof source, eventName: "PaymentDelivered" | "PaymentReturned", args: object) {
  const readEvents = () =>
    createWallet(network, chain).getContractEvents({ ...gateway, eventName, args, fromBlock: 0n });
  return waitUntil(eventName, async () => (await readEvents())[0]?.args);
}

test("a payment within one chain is found by its reference and by the id zero", async () => {
  const referenceId = keccak256(toHex("local"));
  await waitForSuccess(wallet, await sendReference(source.chainId, referenceId));
  const event = await waitForEvent(source, "PaymentDelivered", { referenceId });
  assert.deepEqual(await waitForEvent(source, "PaymentDelivered", { messageId: zeroHash }), event);
  await assert.rejects(sendReference(destination.chainId, referenceId), /ReferenceUsed/);
});

test("a returned message and a self-relayed one carry their references through their proofs", async () => {
  const [failing, paid] = ["failing", "paid"].map((name) => keccak256(toHex(name)));
  const common = { sender: wallet.account.address, recipient, asset: zeroAddress, amount: 7n };
  const outcome = await wallet.waitForMessageOutcome({
    hash: await sendReference(destination.chainId, failing, 30_000n),
  });
  assert.equal(outcome.status, "returned");
  assert.deepEqual(await waitForEvent(source, "PaymentReturned", { sender: common.sender }), {
    ...common,
    messageId: outcome.id,
    referenceId: failing,
    destination: BigInt(destination.chainId),
  });

  signalRole("relayer", "SIGKILL");
  const hash = await sendReference(destination.chainId, paid);
  const [message] = await wallet.interlane.waitForMessages({ chain: source.chainId, hash });
  await wallet.interlane.relayMessage(message);
  assert.deepEqual(await waitForEvent(destination, "PaymentDelivered", { recipient }), {
    ...common,
    messageId: message.id,
    referenceId: paid,
    source: BigInt(source.chainId),
  });
});
