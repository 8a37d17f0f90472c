/** Text, signatures and transactions that the Rust client must read alike. A null result means a refusal. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { concatHex, hexToBytes, zeroHash } from "viem";
import { verifySignature } from "../src/ed25519.js";
import { Endpoint } from "../src/endpoint.js";
import { decodeTransaction } from "../src/payment.js";
import { escapeText, isReservedAddress, parseAddress, parseBytes, parseHash } from "../src/text.js";
import { repositoryRoot } from "./support/devnet.js";

const readers: Record<string, (input: any) => unknown> = {
  address: (text) => parseAddress("address", text),
  bytes: (text) => parseBytes("bytes", text),
  hash: parseHash,
  isEscaped: (text) => escapeText(text) !== text,
  isReserved: isReservedAddress,
  signature: ({ signer, signature, networkId, hash }) =>
    verifySignature(hexToBytes(signature), hexToBytes(concatHex(["0x20", networkId, hash])), hexToBytes(signer)),
  transaction: async (raw) => {
    const { sender, nonce, hash } = await decodeTransaction(raw);
    return [sender.toLowerCase(), nonce, hash];
  },
  url: (text) => new Endpoint(text, 7, zeroHash).name,
};

const vectors = JSON.parse(
  readFileSync(join(repositoryRoot, "crates/clients/client/tests/value-vectors.json"), "utf8"),
);
for (const [index, [kind, input, expected]] of vectors.entries()) {
  test(`vector ${index}, of kind ${kind}`, async () => {
    const readInput = async () => readers[kind](input);
    assert.deepEqual(await readInput().catch(() => null), expected);
  });
}
