/** Encodings that the nodes accept, so that the package must accept them too. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519";
import { bytesToNumberLE, concatBytes, numberToBytesLE } from "@noble/curves/utils";
import { hexToBytes, type Hex, zeroHash } from "viem";
import { verifySignature } from "../src/ed25519.js";
import { computeMessageLeaf, messageCoder } from "../src/encoding.js";
import { registryCoder } from "../src/genesis.js";
import { repositoryRoot } from "./support/devnet.js";

test("a registry with every kind of scheduled operation is decoded", () => {
  const bytes = hexToBytes(
    readFileSync(join(repositoryRoot, "crates/clients/client/tests/registry-vector.hex"), "utf8").trim() as Hex,
  );
  assert.deepEqual(registryCoder.encode(registryCoder.decode(bytes)), bytes);
});

test("a signature may have a non-canonical point, but no such scalar", () => {
  const { scalar, pointBytes: publicKey } = ed25519.utils.getExtendedPublicKey(new Uint8Array(32));
  const [message, order] = [Uint8Array.of(1), ed25519.Point.Fn.ORDER];
  // The neutral element, with y = p + 1.
  const noncePoint = numberToBytesLE(2n ** 255n - 18n, 32);
  const challenge = bytesToNumberLE(
    createHash("sha512")
      .update(concatBytes(noncePoint, publicKey, message))
      .digest(),
  );
  const createSignature = (offset: bigint) =>
    concatBytes(noncePoint, numberToBytesLE(((challenge * scalar) % order) + offset, 32));
  assert.deepEqual(
    [0n, 1n, order].map((offset) => verifySignature(createSignature(offset), message, publicKey)),
    [true, false, false],
  );
  assert.equal(verifySignature(createSignature(0n), Uint8Array.of(2), publicKey), false);
});

// `crates/protocol/primitives/tests/encodings.rs` has the same values.
test("a message with the gas costs of its send is decoded and hashed", () => {
  const bytes = hexToBytes(`0x${"00".repeat(106)}c10000000005000000000000000000000000000000060000000000000007000000`);
  const message = messageCoder.decode(bytes);
  assert.deepEqual(messageCoder.encode(message), bytes);
  assert.equal(
    computeMessageLeaf(zeroHash, message),
    "0xc846631e73ac0e215fdee26a4644d8c2689a8050fd0c25d1a265544a2394d112",
  );
});
