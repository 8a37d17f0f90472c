/** The proofs and forgeries that the Rust client checks too. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Hex } from "viem";
import { computeMessageId, gatewayAbi, LightClient, VerificationError, type Message } from "../src/index.js";
import { readArtifact, repositoryRoot } from "./support/devnet.js";

test("the gateway's ABI is a subset of the Solidity interface", () => {
  const describeMember = (member: object) =>
    JSON.stringify(member, ["type", "name", "inputs", "outputs", "stateMutability"]);
  const expected = readArtifact("IGateway").abi.map(describeMember);
  assert.deepEqual(
    gatewayAbi.map(describeMember).filter((member) => !expected.includes(member)),
    [],
  );
});

for (const fileName of ["proof-vectors.json", "proof-vectors-v2.json", "proof-vectors-v1.json"]) {
  const { genesis, networkId, cases, proofs } = JSON.parse(
    readFileSync(join(repositoryRoot, "crates/clients/client/tests", fileName), "utf8"),
  );
  const client = new LightClient(genesis);
  const verifiers: Record<string, (proof: Hex, query: any) => unknown> = {
    account: (proof, { chain, holder }) => client.verifyAccount(proof, chain, holder).nonce,
    channel: (proof, { chain, peer }) => Number(client.verifyChannel(proof, chain, peer).consumedReturns),
    balance: (proof, { chain, asset, holder }) => String(client.verifyBalance(proof, chain, asset, holder).balance),
    message: (proof, { chain, peer }) =>
      computeMessageId(networkId, client.verifyDelivery(proof, chain, peer).entries.data[0] as Message),
    outcome: (proof, { chain, peer, nonce }) =>
      client.verifyOutcome(proof, { source: peer, destination: chain, nonce }).status,
    registry: (proof) => client.verifyRegistry(proof).assets.length,
    transaction: (proof, { chain, hash }) => client.verifyTransaction(proof, chain, hash).isSuccess,
  };

  test(`${fileName}: network id`, () => assert.equal(client.networkId, networkId));

  for (const { name, kind, proof, expected, ...query } of cases) {
    const verifyProof = () => verifiers[kind](proofs[proof], query);
    if (expected === null) test(`${fileName} refuses: ${name}`, () => assert.throws(verifyProof, VerificationError));
    else test(`${fileName} accepts: ${name}`, () => assert.equal(verifyProof(), expected));
  }
}
