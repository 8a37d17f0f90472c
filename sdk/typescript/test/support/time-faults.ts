/** Times cross-rollup payments through this package while one node is paused, and then while it is dead. */

import { test } from "node:test";
import { createWalletClient } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { createTransport, getChain, interlaneActions } from "../../src/index.js";
import { startDevnet } from "./devnet.js";

const PAYMENT_COUNT = Number(process.env.PAYMENT_COUNT ?? 10);

for (const name of ["operator-0", "operator-1", "verifier-0"]) {
  test(name, async () => {
    const { network } = await startDevnet();
    const { pid } = network.nodes.find((node) => node.name === name)!;
    for (const [state, signal] of [
      ["running", "SIGCONT"],
      ["paused", "SIGSTOP"],
      ["dead", "SIGKILL"],
    ]) {
      process.kill(pid, signal);
      const copy = structuredClone(network);
      const wallet = createWalletClient({
        account: privateKeyToAccount(network.accounts[0].privateKey),
        chain: getChain(copy, "rollup-0"),
        transport: createTransport(copy, "rollup-0"),
      }).extend(interlaneActions(copy));
      const durationsMs = [];
      while (durationsMs.length < PAYMENT_COUNT) {
        const startMs = performance.now();
        const hash = await wallet.sendMessage({
          destination: "rollup-1",
          recipient: network.accounts[1].address,
          amount: 1n,
        });
        await wallet.waitForMessageOutcome({ hash });
        durationsMs.push(Math.round(performance.now() - startMs));
      }
      const later = durationsMs.slice(1).sort((left, right) => left - right);
      console.log(
        `${name} ${state}: first ${durationsMs[0]} ms, then median ${later[later.length >> 1]} ms, maximum ${later.at(-1)} ms`,
      );
    }
  });
}
