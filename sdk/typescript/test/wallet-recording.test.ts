/** With `INTERLANE_UPDATE_RECORDING=1` this replaces the stored recording, as a new version of viem may require. */

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { startDevnet } from "./support/devnet.js";
import { recordingPath, recordWallet, type Exchange } from "./support/wallet-recording.js";

const { network } = await startDevnet();

/** Leaves out hashes and signed bytes, which depend on the network, and the order of concurrent requests. */
function describeRequests(exchanges: Exchange[]) {
  const describe = ({ rollup, method, params }: Exchange) => `${rollup} ${method} ${JSON.stringify(params)}`;
  return exchanges.map((exchange) => describe(exchange).replace(/\["0x[0-9a-f]{64,}"/, "[bytes")).sort();
}

test("viem makes the requests that the benchmark's wallets imitate", async () => {
  const actual = await recordWallet(network);
  if (process.env.INTERLANE_UPDATE_RECORDING) writeFileSync(recordingPath, JSON.stringify(actual, null, 1) + "\n");
  const expected = JSON.parse(readFileSync(recordingPath, "utf8"));
  assert.deepEqual(actual.headerNames, expected.headerNames);
  for (const [name, exchanges] of Object.entries(actual.payments)) {
    assert.deepEqual(describeRequests(exchanges), describeRequests(expected.payments[name]), name);
  }
});
