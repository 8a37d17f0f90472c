/** Verifiers for the index tree, the mountain range and the state trie. */

import { blake3 } from "@noble/hashes/blake3";
import { bytesToHex, concat, hexToBigInt, hexToBytes, numberToHex, sha256, zeroHash, type Hash } from "viem";
import { INDEX_TREE_DEPTH, type IndexProof, type QueueHead, type StateProof } from "./encoding.js";
import { checkCondition, checkEqual } from "./errors.js";

const NODE_TAGS = {
  indexBranch: "0x80",
  rangeBranch: "0x81",
  rangeRoot: "0x82",
} as const;
const STATE_LEAF_KEY = new Uint8Array(32).fill(0x83);
const STATE_BRANCH_KEY = new Uint8Array(32).fill(0x84);
const KEY_BITS = 256;

function hashNode(tag: keyof typeof NODE_TAGS, left: Hash, right: Hash): Hash {
  return sha256(concat([NODE_TAGS[tag], left, right]));
}

function hashStateNode(key: Uint8Array, left: Hash, right: Hash): Hash {
  return bytesToHex(blake3(hexToBytes(concat([left, right])), { key }));
}

/** Checks that `leaf`, which is not zero, is at `index` under `root`. */
export function verifyIndexProof(root: Hash, leaf: Hash, { index, siblings }: IndexProof): void {
  checkCondition(index < 2 ** INDEX_TREE_DEPTH, `index ${index} is outside the tree`);
  const hashParent = (node: Hash, sibling: Hash, level: number) =>
    (index >> level) & 1 ? hashNode("indexBranch", sibling, node) : hashNode("indexBranch", node, sibling);
  checkEqual("index tree root", root, siblings.reduce(hashParent, leaf));
}

/** Checks that `leaves` are the leaves from index `start` under `head`. */
export function verifyRange(head: QueueHead, start: bigint, leaves: Hash[], nodes: Hash[]): void {
  const end = start + BigInt(leaves.length);
  checkCondition(start < end && end <= head.leafCount, `range ${start}..${end} is not within ${head.leafCount} leaves`);
  let usedCount = 0;
  function hashSpan(spanStart: bigint, spanEnd: bigint): Hash {
    if (spanEnd <= start || end <= spanStart) {
      checkCondition(usedCount < nodes.length, "the range proof has too few nodes");
      return nodes[usedCount++];
    }
    if (spanEnd - spanStart === 1n) return leaves[Number(spanStart - start)];
    // A span splits after the largest power of two below its length.
    const middle = spanStart + (1n << BigInt((spanEnd - spanStart - 1n).toString(2).length - 1));
    return hashNode("rangeBranch", hashSpan(spanStart, middle), hashSpan(middle, spanEnd));
  }
  const top = hashSpan(0n, head.leafCount);
  checkEqual("range proof length", usedCount, nodes.length);
  checkEqual("range root", head.root, hashNode("rangeRoot", numberToHex(head.leafCount, { size: 32 }), top));
}

/** Returns the value of `key` under `root`. Zero means that the key is absent. */
export function verifyStateProof(root: Hash, key: Hash, { leaf, siblings }: StateProof): Hash {
  checkCondition(siblings.length <= KEY_BITS, "the state proof is longer than its key");
  const keyBits = hexToBigInt(key).toString(2).padStart(KEY_BITS, "0");
  const hashParent = (node: Hash, sibling: Hash, depth: number) =>
    keyBits[depth] === "1"
      ? hashStateNode(STATE_BRANCH_KEY, sibling, node)
      : hashStateNode(STATE_BRANCH_KEY, node, sibling);
  const bottom: Hash = leaf ? hashStateNode(STATE_LEAF_KEY, leaf.key, leaf.value) : zeroHash;
  checkEqual("state root", root, siblings.reduceRight(hashParent, bottom));
  return leaf?.key === key ? leaf.value : zeroHash;
}
