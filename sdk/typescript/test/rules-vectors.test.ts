/** Proofs under several rules versions, which the Rust light client checks too. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Hex } from "viem";
import { LightClient } from "../src/index.js";
import { repositoryRoot } from "./support/devnet.js";

const { genesis, networkId, rules, cases } = JSON.parse(
  readFileSync(join(repositoryRoot, "crates/base/follower/tests/rules-vectors.json"), "utf8"),
);
const client = new LightClient(genesis);
const replaceUndefined = (value: unknown) => JSON.parse(JSON.stringify(value, (_, field) => field ?? null));

test("the network id covers the rules of the genesis", () => assert.equal(client.networkId, networkId));

for (const { name, proof, isSupported } of cases) {
  const getRules = () => replaceUndefined(client.verifyRegistry(proof).rules);
  if (isSupported) test(`accepts: ${name}`, () => assert.deepEqual(getRules(), rules));
  else test(`refuses: ${name}`, () => assert.throws(getRules, /rules version \d+.*install a newer release/));
}

test("an undecodable proof of newer rules names their version", () => {
  const { proof } = cases.find(({ isSupported }: any) => !isSupported);
  assert.throws(() => client.verifyRegistry(`${proof as Hex}ff`), /rules version \d+/);
  assert.throws(() => client.verifyRegistry(`${cases[0].proof as Hex}ff`), /malformed proof/);
});
