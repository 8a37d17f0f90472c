/** Handovers, and proofs of several validator epochs, which the Rust light client checks too. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { Hex } from "viem";
import { Endpoints } from "../src/endpoints.js";
import { InterlaneClient, LightClient, UnknownEpochError, VerificationError } from "../src/index.js";
import { repositoryRoot } from "./support/devnet.js";
import { startLyingEndpoint } from "./support/lying-endpoint.js";
import { createNetwork } from "./support/mock-chain.js";

const { genesis, networkId, membership, handovers, cases, invalidHandovers } = JSON.parse(
  readFileSync(join(repositoryRoot, "crates/base/follower/tests/handover-vectors.json"), "utf8"),
);
const replaceUndefined = (value: unknown) => JSON.parse(JSON.stringify(value, (_, field) => field ?? null));

function createLightClient(handoverCount: number): LightClient {
  const client = new LightClient(genesis);
  for (const handover of handovers.slice(0, handoverCount)) client.epochs.addHandover(handover);
  return client;
}

/** Returns a client with the handovers `inFile`. Each endpoint serves its own list, one handover in each answer. */
async function startClient(context: TestContext, inFile: Hex[], ...lists: Hex[][]) {
  const startEndpoint = (served: Hex[]) =>
    startLyingEndpoint(context, (method, params) =>
      method === "interlane_getHandovers" ? served.slice(params[0] - 1, params[0]) : cases[0].proof,
    );
  const network = { ...createNetwork(await Promise.all(lists.map(startEndpoint))), genesis, handovers: inFile };
  const { lightClient } = new InterlaneClient(network);
  const verify = (proof: Hex) => lightClient.verifyRegistry(proof).rules?.membership ?? null;
  const endpoints = new Endpoints(network, network.base);
  return { endpoints, verify, fetchEpoch: async () => (await endpoints.fetchVerified("proof", [], verify))[0]?.epoch };
}

test("the network id covers the consensus parameters", () => assert.equal(createLightClient(0).networkId, networkId));

for (const { name, handoverCount, proof, expected } of cases) {
  test(`${expected}: ${name}`, () => {
    const verify = () => createLightClient(handoverCount).verifyRegistry(proof).rules?.membership;
    if (expected === "valid") return assert.deepEqual(replaceUndefined(verify()), membership);
    assert.throws(verify, { name: expected === "invalid" ? VerificationError.name : UnknownEpochError.name });
  });
}

for (const { name, handoverCount, handover } of invalidHandovers) {
  test(`refuses ${name}`, () => {
    const { epochs } = createLightClient(handoverCount);
    assert.throws(() => epochs.addHandover(handover), VerificationError);
    assert.equal(epochs.count, handoverCount + 1);
  });
}

test("a client takes handovers from its file and its endpoints, and verifies both", async (context) => {
  const forged = [handovers[0], invalidHandovers[5].handover];
  assert.equal(await (await startClient(context, [], handovers)).fetchEpoch(), 2);
  assert.equal(await (await startClient(context, handovers, [])).fetchEpoch(), 2);
  assert.equal(await (await startClient(context, [], forged, handovers)).fetchEpoch(), 2);
  await assert.rejects((await startClient(context, [], handovers.slice(0, 1))).fetchEpoch, /validator epoch 2/);
  await assert.rejects((await startClient(context, [], forged)).fetchEpoch, /wrong validator epoch/);
  await assert.rejects(startClient(context, forged, handovers), VerificationError);
});

test("a held call follows handovers", async (context) => {
  const { endpoints, verify } = await startClient(context, [], handovers);
  const call = { method: "proof", params: [], holdMs: 1000 };
  assert.equal((await endpoints.waitForVerified(call, verify, AbortSignal.timeout(30_000))).epoch, 2);
});
