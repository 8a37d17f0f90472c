/** An issuer that mints, deposits and burns a new asset during faults, among orders that must revert. */

import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, maxUint256, type Hex } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { computeNetworkId } from "../../src/genesis.js";
import { addIssuedAsset } from "./changes.js";
import type { Cluster } from "./cluster.js";
import { TREASURY_INDEX, type Call, type Load } from "./load.js";
import type { Random } from "./random.js";
import { GATEWAY, GATEWAY_ABI, ISSUER_ABI, ISSUER_THRESHOLD } from "./record.js";

const ISSUER_KEYS = ["71", "72", "73"].map((byte) => privateKeyToAccount(`0x${byte.repeat(32)}`));
const ROUND_COUNT = 8;

/** Each round mints, sends one invalid order, deposits and burns. `injectFault` runs meanwhile. */
export async function runIssuer(cluster: Cluster, load: Load, random: Random, injectFault: () => Promise<unknown>) {
  const [ledgerId, ...rollupIds] = cluster.chainIds;
  const signers = ISSUER_KEYS.map(({ address }) => address);
  const { address: token, name } = await addIssuedAsset(cluster, signers, ISSUER_THRESHOLD);
  load.addedAssets.push(token);
  const networkId = computeNetworkId(cluster.network.genesis);
  const domain = { name, version: "1", chainId: ledgerId, verifyingContract: token };
  const treasury = load.wallets[TREASURY_INDEX];

  const signOrder = async (functionName: "mint" | "burn", nonce: number, keyIndexes: number[]): Promise<Call> => {
    const amount = BigInt(functionName === "mint" ? random.drawInteger(1_000, 2_000) : random.drawInteger(1, 500));
    const message = { to: treasury, from: treasury, amount, nonce: BigInt(nonce), deadline: maxUint256, networkId };
    const primaryType = functionName === "mint" ? "Mint" : "Burn";
    const types = { [primaryType]: ISSUER_ABI.find(({ name }) => name === functionName)!.inputs[0].components };
    const signatures = await Promise.all(
      keyIndexes.map((index): Promise<Hex> =>
        ISSUER_KEYS[index].signTypedData({ domain, types, primaryType, message }),
      ),
    );
    return { to: token, data: encodeFunctionData({ abi: ISSUER_ABI, functionName, args: [message, signatures] }) };
  };
  const createDeposit = (): Call => {
    const [destination, recipient] = [BigInt(random.pickItem(rollupIds)), random.pickItem(load.wallets)];
    const args = [destination, recipient, token, BigInt(random.drawInteger(1, 500)), 0n, 0n, "0x"] as const;
    return { to: GATEWAY, data: encodeFunctionData({ abi: GATEWAY_ABI, functionName: "send", args }) };
  };
  const sendOrders = async () => {
    for (let roundIndex = 0; roundIndex < ROUND_COUNT; roundIndex++, await sleep(500)) {
      const nonce = 2 * roundIndex;
      const mint = await signOrder("mint", nonce, [2, 0]);
      // A repeated order, one key, one key twice, and a future nonce.
      const invalidOrders = [
        mint,
        await signOrder("mint", nonce + 1, [1]),
        await signOrder("mint", nonce + 1, [1, 1]),
        await signOrder("mint", nonce + 2, [0, 1]),
      ];
      const calls = [mint, invalidOrders[roundIndex % 4], createDeposit(), await signOrder("burn", nonce + 1, [0, 1])];
      if (!(await load.sendCalls(ledgerId, TREASURY_INDEX, calls, random))) return;
    }
  };
  await Promise.all([sendOrders(), sleep(1_000).then(injectFault)]);
}
