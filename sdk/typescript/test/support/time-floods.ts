/**
 * Floods the first rollup of a new devnet with `--min-base-fee 1000`, and reports its price and a wallet's latency.
 *
 * Arguments: network.json, the seconds of each flood, and optionally the kinds.
 */

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { DevnetFile } from "./devnet.js";
import { FLOOD_KINDS, prepareFlood, startFlood } from "./flood.js";
import { getResult } from "./rpc.js";
import { createWallet, waitForSuccess } from "./wallet.js";

/** Several seconds of work, so that the pool always has a backlog. */
const WINDOW_SIZE = 400;
const WARM_UP_MS = 2000;

const [path, seconds, ...kinds] = process.argv.slice(2);
const network: DevnetFile = JSON.parse(readFileSync(path, "utf8"));
const [target, other, idle] = network.rollups;
const wallet = createWallet(network, target, 1);
const fetchBaseFee = async ({ rpcUrls }: typeof target) => Number(await getResult(rpcUrls[0], "eth_baseFee"));

for (const kind of kinds.length > 0 ? kinds : FLOOD_KINDS) {
  const call = await prepareFlood(network, target, kind);
  const stopFlood = startFlood(network, target, call, 1000, WINDOW_SIZE);
  await sleep(WARM_UP_MS);
  const [startMs, firstFee, latencies] = [performance.now(), await fetchBaseFee(target), [] as number[]];
  while (performance.now() < startMs + 1000 * Number(seconds)) {
    const sentMs = performance.now();
    await waitForSuccess(
      wallet,
      await wallet.sendTransaction({ to: wallet.account.address, maxPriorityFeePerGas: 10n }),
    );
    latencies.push(Math.round(performance.now() - sentMs));
  }
  const [elapsedMs, fees] = [performance.now() - startMs, await Promise.all([target, other, idle].map(fetchBaseFee))];
  await stopFlood();
  const doublingsPerMinute = Math.log2(fees[0] / firstFee) / (elapsedMs / 60_000);
  console.log(
    `${kind}: ${doublingsPerMinute.toFixed(2)} doublings a minute, base fees ${fees.join(", ")}; ` +
      `the slowest of ${latencies.length} transfers with a priority fee took ${Math.max(...latencies)} ms`,
  );
}
