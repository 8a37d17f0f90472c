/** Keeps a rollup busy with transactions that each use one resource. */

import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import type { Hex } from "viem";
import type { DevnetFile } from "./devnet.js";
import { PAIR, PAIRING_ADDRESS } from "./pairing.js";
import { getResult } from "./rpc.js";
import { createWallet, waitForSuccess } from "./wallet.js";

type Rollup = DevnetFile["base"];
export type FloodCall = { to?: Hex; data: Hex; gas: bigint };

const FEE_CAP = 10n ** 9n;
const GAS = 16_000_000n;
const FLOOD_ACCOUNT_INDEX = 9;
const LOOP_BODIES: Record<string, string> = {
  arithmetic: "5a5a0150".repeat(32),
  // Hashes the remaining gas, so that no cache helps.
  keccak: "5a5f5260405f2050".repeat(8),
  // 10,000 rounds.
  blake2: "61271060e01b5f525f5f60d55f60095afa50",
  // Counts in slot 0, and writes the slot of that number.
  keys: "5f54600101805f558055",
  // Logs 64 words that differ from those of every other log.
  logs: Array.from({ length: 64 }, (_, index) => `5f515a430201805f5261${(32 * index).toString(16).padStart(4, "0")}52`)
    .join("")
    .concat("6108005fa0"),
};
export const FLOOD_KINDS = [...Object.keys(LOOP_BODIES), "pairing"];

/** Deploys a contract that repeats `body` while more than 500,000 gas remains. */
async function deployLoop(network: DevnetFile, rollup: Rollup, body: string): Promise<Hex> {
  const wallet = createWallet(network, rollup, FLOOD_ACCOUNT_INDEX);
  const code = `5b${body}6207a1205a115f57`;
  const receipt = await waitForSuccess(
    wallet,
    await wallet.sendTransaction({ data: `0x600b380380600b5f395ff3${code}` }),
  );
  return receipt.contractAddress!;
}

/** Returns the call that floods `target` with `kind`. */
export async function prepareFlood(network: DevnetFile, target: Rollup, kind: string): Promise<FloodCall> {
  if (kind === "pairing") return { to: PAIRING_ADDRESS, data: `0x${PAIR.join("").repeat(40)}`, gas: GAS };
  return { to: await deployLoop(network, target, LOOP_BODIES[kind]), data: "0x", gas: GAS };
}

/** Sends `call` at up to `rate` a second, with at most `windowSize` unexecuted, until the returned function is called. */
export function startFlood(network: DevnetFile, rollup: Rollup, call: FloodCall, rate: number, windowSize: number) {
  const wallet = createWallet(network, rollup, FLOOD_ACCOUNT_INDEX);
  const [url, { account }] = [rollup.rpcUrls[0], wallet];
  let isRunning = true;
  const sendAll = async () => {
    const firstNonce = await wallet.getTransactionCount({ address: account.address, blockTag: "pending" });
    const [startMs, admissions] = [performance.now(), [] as Promise<unknown>[]];
    let nonce = firstNonce;
    for (; isRunning; await sleep(20)) {
      const dueNonce = firstNonce + ((performance.now() - startMs) * rate) / 1000;
      const endNonce = Math.min(dueNonce, (await wallet.getTransactionCount(account)) + windowSize);
      while (nonce < endNonce) {
        const raw = await account.signTransaction({
          ...call,
          chainId: rollup.chainId,
          nonce: nonce++,
          maxFeePerGas: FEE_CAP,
        });
        admissions.push(getResult(url, "eth_sendRawTransaction", raw));
        await setImmediate();
      }
      // A node holds an answer for up to 250 ms, so only the older ones are awaited.
      await Promise.all(admissions.splice(0, admissions.length - Math.min(windowSize, 512)));
    }
    await Promise.all(admissions);
    while ((await wallet.getTransactionCount(account)) < nonce) await sleep(50);
  };
  const sending = sendAll();
  return async () => {
    isRunning = false;
    await sending;
  };
}
