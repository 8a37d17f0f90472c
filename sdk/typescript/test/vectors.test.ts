/** The proofs and forgeries that the Rust client checks too. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Hex } from "viem";
import { computeMessageId, LightClient, VerificationError, type Message } from "../src/index.js";
import { repositoryRoot } from "./support/devnet.js";

const { genesis, networkId, cases, proofs } = JSON.parse(
  readFileSync(join(repositoryRoot, "crates/client/tests/proof-vectors.json"), "utf8"),
);
const client = new LightClient(genesis);
const verifiers: Record<string, (proof: Hex, query: any) => unknown> = {
  balance: (proof, { chain, asset, holder }) => String(client.verifyBalance(proof, chain, asset, holder).balance),
  message: (proof, { chain, peer }) =>
    computeMessageId(networkId, client.verifyDelivery(proof, chain, peer).entries.data[0] as Message),
  outcome: (proof, { chain, peer, nonce }) =>
    client.verifyOutcome(proof, { source: peer, destination: chain, nonce }).status,
  registry: (proof) => client.verifyRegistry(proof).assets.length,
  transaction: (proof, { chain, hash }) => client.verifyTransaction(proof, chain, hash).isSuccess,
};

test("network id", () => assert.equal(client.networkId, networkId));

for (const { name, kind, proof, expected, ...query } of cases) {
  const verifyProof = () => verifiers[kind](proofs[proof], query);
  if (expected === null) test(`refuses: ${name}`, () => assert.throws(verifyProof, VerificationError));
  else test(`accepts: ${name}`, () => assert.equal(verifyProof(), expected));
}
