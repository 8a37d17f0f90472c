/** The borsh layouts and hashes of protocol values. Shared test vectors keep them equal to those of the Rust crates. */

import * as P from "micro-packed";
import { bytesToHex, concat, hexToBytes, sha256, stringToBytes, type Hash, type Hex } from "viem";
import { VerificationError } from "./errors.js";

export const PROTOCOL_VERSION = 1;
/** The newest rules version whose proofs this package can check. */
export const NEWEST_RULES_VERSION = 4;
export const INDEX_TREE_DEPTH = 11;

const { U16LE: u16, U32LE: u32, U64LE: u64, U128LE: u128, struct } = P;
const defineHex = (length: P.Length) =>
  P.apply(P.bytes(length), { encode: (value) => bytesToHex(value), decode: (value: Hex) => hexToBytes(value) });
export const defineList = <T>(item: P.CoderType<T>) => P.array(u32, item);
export const hash = defineHex(32);
export const address = defineHex(20);
const bytes = defineHex(u32);

const blockRef = struct({ height: u64, hash });
const indexProof = struct({ index: u16, siblings: P.array(INDEX_TREE_DEPTH, hash) });
const cursor = struct({ number: u64, hash, timestampMs: u64, anchor: blockRef });
const queueHead = struct({ leafCount: u64, root: hash });

const EXTENSION_FLAG = 0x80;

/**
 * Adds the optional trailing field `name` to a layout. The bit `flagMask` of the byte at `flagOffset` flags the field, so
 * values without it keep their encoding.
 */
export function defineExtended<T extends object, K extends string, E>(
  fields: P.CoderType<T>,
  flagOffset: number,
  name: K,
  extension: P.CoderType<E>,
  flagMask: number = EXTENSION_FLAG,
): P.CoderType<T & { [key in K]?: E }> {
  return P.wrap({
    encodeStream(writer, value) {
      const [encoding, added] = [fields.encode(value), value[name] as E | undefined];
      if (added !== undefined) encoding[flagOffset] |= flagMask;
      writer.bytes(encoding);
      if (added !== undefined) extension.encodeStream(writer, added);
    },
    decodeStream(reader) {
      // The flag is cleared in place and restored: a copy for each entry would make a delivery's cost quadratic.
      const encoding = reader.bytes(reader.leftBytes, true);
      const flag = encoding[flagOffset] & flagMask;
      let value: T;
      try {
        encoding[flagOffset] ^= flag;
        value = fields.decode(encoding, { allowUnreadBytes: true });
      } finally {
        encoding[flagOffset] ^= flag;
      }
      reader.bytes(fields.encode(value).length);
      return flag ? { ...value, [name]: extension.decodeStream(reader) } : value;
    },
  });
}

/** Adds `rules` to a layout that starts with a 64-bit integer. */
export const defineWithRules = <T extends object, R>(fields: P.CoderType<T>, rules: P.CoderType<R>) =>
  defineExtended(fields, 7, "rules", rules);

export const defineLimits = <T>(integer: P.CoderType<T>) =>
  struct({
    maxAnchorLag: integer,
    proofWindow: integer,
    leaderTimeout: integer,
    certificateLifetime: integer,
    maxUnfinalizedBlocks: integer,
    verifierChangeDelay: integer,
    maxUncommitted: struct({ bytes: integer, gas: integer }),
  });

const headerFields = struct({
  logIndex: u64,
  logParentHash: hash,
  height: u64,
  parentHash: hash,
  timestampMs: u64,
  bodyHash: hash,
  chainsRoot: hash,
  changedChains: bytes,
  finalized: blockRef,
  epoch: struct({ number: u64, id: hash, leader: hash, lastActiveHeight: u64 }),
  slotTip: cursor,
  registryHash: hash,
  chainCount: u16,
  assetCount: u16,
});
const headerRules = struct({
  version: u16,
  limits: P.optional(P.bool, defineLimits(u64)),
  hasOpenEscrow: P.bool,
  frozenChains: bytes,
  drainTimes: defineList(struct({ chain: u16, timeMs: u64 })),
  feeChangeCount: u32,
  addedFields: bytes,
});
export const headerCoder = defineWithRules(headerFields, headerRules);
export const finalityProofCoder = struct({ headers: defineList(headerCoder), certificate: bytes });
export const finalityPrefixCoder = struct({ finality: finalityProofCoder, rest: P.bytes(null) });
const certificateFields = struct({
  view: u64,
  parentView: u64,
  signatures: defineList(struct({ index: u16, signature: defineHex(64) })),
});
// The last byte of `view` flags a validator epoch other than 0.
export const certificateCoder = defineExtended(certificateFields, 7, "epoch", u64);
export const consensusParametersCoder = struct({ termLength: u32, roundTripMs: u32 });
const validatorEpoch = struct({
  number: u64,
  firstLogIndex: u64,
  validators: defineList(hash),
  parameters: consensusParametersCoder,
});
/** A header's `addedFields`, unless they are empty. The last header of a validator epoch names the next one. */
export const addedFieldsCoder = struct({ nextEpoch: P.optional(P.bool, validatorEpoch), laterFields: P.bytes(null) });
export const handoverCoder = struct({ header: headerCoder, certificate: bytes });

export const chainRecordCoder = struct({
  input: cursor,
  commitment: struct({
    chain: u64,
    blockNumber: u64,
    inputHash: hash,
    blockHash: hash,
    stateRoot: hash,
    outboxRoot: hash,
    flowHash: hash,
  }),
  uncommitted: struct({ bytes: u64, gas: u64 }),
});
export const channelRecordCoder = struct({
  peer: u64,
  messages: queueHead,
  returns: queueHead,
  consumedMessages: u64,
  consumedReturns: u64,
});
const chainInclusion = struct({ record: chainRecordCoder, proof: indexProof });
const channelInclusion = struct({ record: channelRecordCoder, proof: indexProof });

const messageFields = struct({
  source: u64,
  destination: u64,
  nonce: u64,
  sender: address,
  recipient: address,
  asset: u16,
  amount: u128,
  deadlineMs: u64,
  gasLimit: u64,
  callbackGasLimit: u64,
  isResendable: P.bool,
  payload: bytes,
});
const messageTerms = struct({ fee: u128, releaseIndex: u64 });
// In a message and in a return, the byte of `isResendable` flags the terms that rules version 2 adds.
const messageWithTerms = defineExtended(messageFields, 106, "terms", messageTerms);
// Its next two bits flag the terms that rules versions 3 and 4 add.
const messageWithCount = defineExtended(messageWithTerms, 106, "feeChangeCount", u32, 0x40);
export const messageCoder = defineExtended(messageWithCount, 106, "reference", hash, 0x20);
const returnFields = struct({
  messageId: hash,
  nonce: u64,
  reason: P.map(P.U8, { reverted: 0, expired: 1 }) as P.CoderType<"reverted" | "expired">,
  sender: address,
  asset: u16,
  amount: u128,
  callbackGasLimit: u64,
  isResendable: P.bool,
});
const returnCoder = defineExtended(returnFields, 87, "terms", struct({ message: messageCoder, releaseIndex: u64 }));
const deliveryFields = struct({
  header: blockRef,
  chain: chainInclusion,
  channel: channelInclusion,
  start: u64,
  entries: P.mappedTag(P.U8, { messages: [0, defineList(messageCoder)], returns: [1, defineList(returnCoder)] }),
  rangeProof: defineList(hash),
});
const releaseProof = P.optional(P.bool, struct({ leafCount: u64, summaryHash: hash, nodes: defineList(hash) }));
type Delivery = P.UnwrapCoder<typeof deliveryFields> & { releaseProof?: P.UnwrapCoder<typeof releaseProof> };

const hasRelease = ({ entries }: Delivery) =>
  entries.data.some(({ amount, terms }) => terms && (amount > 0n || ("fee" in terms && terms.fee > 0n)));

export const deliveryCoder = P.wrap<Delivery>({
  encodeStream(writer, delivery) {
    deliveryFields.encodeStream(writer, delivery);
    if (hasRelease(delivery)) releaseProof.encodeStream(writer, delivery.releaseProof);
  },
  decodeStream(reader) {
    const delivery = deliveryFields.decodeStream(reader);
    return hasRelease(delivery) ? { ...delivery, releaseProof: releaseProof.decodeStream(reader) } : delivery;
  },
});

const blockHeaderFields = struct({
  chain: u64,
  number: u64,
  parentHash: hash,
  timestampMs: u64,
  anchor: blockRef,
  inputHash: hash,
  assetCount: u16,
  receiptsRoot: hash,
  receiptCount: u32,
  gasUsed: u64,
});
const blockFees = P.optional(P.bool, struct({ baseFee: u64, drainTimeNs: u64 }));
// The last byte of `number` flags the fees that rules version 2 adds.
export const blockHeaderCoder = defineExtended(blockHeaderFields, 15, "fees", blockFees);
export const receiptCoder = struct({
  hash,
  isSuccess: P.bool,
  gasUsed: u64,
  logs: defineList(struct({ address, topics: defineList(hash), data: bytes })),
});
const receiptProof = struct({
  receipt: receiptCoder,
  listProof: struct({ index: u64, leafCount: u64, nodes: defineList(hash) }),
  header: blockHeaderCoder,
  descendants: defineList(blockHeaderCoder),
});
const stateProof = struct({ leaf: P.optional(P.bool, struct({ key: hash, value: hash })), siblings: defineList(hash) });

const chainProof = struct({ finality: finalityProofCoder, chain: chainInclusion });
export const channelProofCoder = struct({ chain: chainProof, channel: channelInclusion });
export const deliveryProofCoder = struct({ finality: finalityProofCoder, delivery: deliveryCoder });
export const outcomeProofCoder = P.mappedTag(P.U8, {
  noReturns: [0, channelProofCoder],
  returns: [1, deliveryProofCoder],
});
export const balanceProofCoder = struct({ chain: chainProof, stateProof: P.prefix(u32, stateProof) });
export const transactionProofCoder = struct({ chain: chainProof, receiptProof: P.prefix(u32, receiptProof) });

export type ChainProof = P.UnwrapCoder<typeof chainProof>;
export type ChannelProof = P.UnwrapCoder<typeof channelProofCoder>;
export type DeliveryProof = P.UnwrapCoder<typeof deliveryProofCoder>;
export type FinalityProof = P.UnwrapCoder<typeof finalityProofCoder>;
export type Header = P.UnwrapCoder<typeof headerCoder>;
export type IndexProof = P.UnwrapCoder<typeof indexProof>;
export type Message = P.UnwrapCoder<typeof messageCoder>;
export type QueueHead = P.UnwrapCoder<typeof queueHead>;
export type Return = P.UnwrapCoder<typeof returnCoder>;
export type StateProof = P.UnwrapCoder<typeof stateProof>;

/** Decodes a node's answer. Trailing bytes are an error. */
export function decodeProof<T>(coder: P.CoderType<T>, encoding: Hex): T {
  try {
    return coder.decode(hexToBytes(encoding));
  } catch (cause) {
    throw new VerificationError("malformed proof", { cause });
  }
}

/** Returns `SHA-256(protocol version || length of domain || domain || parts)`. */
export function hashInDomain(domain: string, ...parts: Uint8Array[]): Hash {
  return sha256(concat([Uint8Array.of(PROTOCOL_VERSION, domain.length), stringToBytes(domain), ...parts]));
}

export function computeMessageId(networkId: Hash, message: Message): Hash {
  return hashInDomain("message", hexToBytes(networkId), messageFields.encode(message));
}

export function computeMessageLeaf(networkId: Hash, message: Message): Hash {
  const id = computeMessageId(networkId, message);
  if (!message.terms) return id;
  const count = message.feeChangeCount === undefined ? [] : [u32.encode(message.feeChangeCount)];
  const reference = message.reference === undefined ? [] : [hash.encode(message.reference)];
  return hashInDomain("message-entry", hexToBytes(id), messageTerms.encode(message.terms), ...count, ...reference);
}

export function computeReturnLeaf(networkId: Hash, entry: Return): Hash {
  return hashInDomain("return", hexToBytes(networkId), returnCoder.encode(entry));
}
