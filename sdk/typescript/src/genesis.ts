/** The borsh layouts of the genesis and the registry. They take values in the form that `network.json` gives them. */

import * as P from "micro-packed";
import type { Hash } from "viem";
import {
  address,
  consensusParametersCoder,
  defineExtended,
  defineLimits,
  defineList,
  defineWithRules,
  finalityProofCoder,
  hash,
  hashInDomain,
} from "./encoding.js";
import type { Genesis } from "./network.js";

const { U8: u8, U16LE: u16, struct } = P;
const text = P.string(P.U32LE);
const integer = P.apply(P.U64LE, { encode: Number, decode: (value: number) => BigInt(value) });
const amount = P.apply(P.U128LE, { encode: String, decode: (value: string) => BigInt(value) });
const nodeIds = defineList(hash);
const textByNode = P.apply(defineList(struct({ node: hash, value: text })), {
  encode: (entries) => Object.fromEntries(entries.map(({ node, value }) => [node, value])),
  decode: (map: Record<string, string>) =>
    Object.keys(map)
      .sort()
      .map((node) => ({ node: node as Hash, value: map[node] })),
});

const chainSpec = struct({
  id: integer,
  name: text,
  genesis: struct({ allocationHash: hash, stateRoot: hash, supplies: defineList(amount) }),
  feeAccount: address,
  operators: nodeIds,
  verifiers: nodeIds,
  threshold: u16,
  storageGroup: u16,
  batchers: defineList(u16),
});
const assetFields = struct({ symbol: text, name: text, decimals: u8, address, issuer: address, issuedAmount: amount });
const issuerKeys = struct({ signers: defineList(address), threshold: u16 });
// The last byte of the symbol's length flags the keys.
const assetSpec = defineExtended(assetFields, 3, "issuerKeys", P.optional(P.bool, issuerKeys));
const activation = struct({ version: u16, height: integer, limits: P.optional(P.bool, defineLimits(integer)) });
const feeParameters = struct({
  minBaseFee: integer,
  targetGasPerSecond: integer,
  newKeyGas: integer,
  codeByteGas: integer,
  logByteGas: integer,
  relayerSharePercent: integer,
});
const nodeGroup = P.apply(P.mappedTag(u8, { validators: [0, struct({})], storage: [1, u16] }), {
  encode: (group) => (group.TAG === "storage" ? { storage: group.data } : group.TAG),
  decode: (group: "validators" | { storage: number }) =>
    group === "validators" ? { TAG: group, data: {} } : { TAG: "storage" as const, data: group.storage },
});
const historyPolicy = struct({
  retentionMs: P.optional(P.bool, integer),
  snapshotIntervalMs: integer,
  archivers: nodeIds,
  archiveThreshold: u16,
});
const operation = P.mappedTag(u8, {
  setAddress: [0, struct({ node: hash, address: text })],
  addChain: [1, chainSpec],
  addAsset: [2, assetSpec],
  setOperators: [3, struct({ chain: integer, operators: nodeIds })],
  setVerifiers: [4, struct({ chain: integer, verifiers: nodeIds, threshold: u16 })],
  replaceSequencer: [5, struct({ old: hash, new: hash })],
  activateRules: [6, activation],
  revokeVerifier: [7, struct({ chain: integer, node: hash })],
  freezeChain: [8, integer],
  resumeChain: [9, integer],
  setFees: [10, struct({ chain: P.optional(P.bool, integer), parameters: feeParameters })],
  setValidators: [11, struct({ validators: nodeIds, parameters: consensusParametersCoder, isImmediate: P.bool })],
  setStorageGroup: [12, struct({ index: u16, members: nodeIds, isImmediate: P.bool })],
  cancelMembers: [13, nodeGroup],
  setGovernors: [14, struct({ governors: nodeIds, threshold: u16 })],
  setKeyHolder: [15, struct({ node: hash, member: text })],
  expireAt: [16, struct({ timestampMs: integer })],
  setHistoryPolicy: [17, historyPolicy],
  abandonHistory: [18, integer],
});

const registryFields = struct({
  changeCount: integer,
  chains: defineList(chainSpec),
  assets: defineList(assetSpec),
  sequencers: nodeIds,
  leaderCount: u16,
  storageGroups: defineList(nodeIds),
  governors: nodeIds,
  governorThreshold: u16,
  addresses: textByNode,
  // Empty in a genesis, so it is never read from JSON.
  scheduled: defineList(struct({ height: integer, operation })),
});
const rulesFields = struct({
  activations: defineList(activation),
  pending: P.optional(P.bool, struct({ sequence: integer, activation, supporters: nodeIds })),
  freezes: defineList(struct({ chain: integer, height: integer })),
  feeChanges: defineList(struct({ height: integer, chain: P.optional(P.bool, integer), parameters: feeParameters })),
});
const pendingMembers = struct({
  group: nodeGroup,
  members: nodeIds,
  parameters: P.optional(P.bool, consensusParametersCoder),
  sequence: integer,
  dueHeight: integer,
});
const membership = struct({
  epoch: integer,
  firstLogIndex: integer,
  parameters: consensusParametersCoder,
  pending: defineList(pendingMembers),
  formerStorageGroups: defineList(struct({ index: u16, members: nodeIds, maxExpiryHeight: integer })),
  keyHolders: textByNode,
});
const addedRules = struct({ membership, history: historyPolicy });
type AddedRules = P.UnwrapCoder<typeof addedRules>;
/** What JSON omits. */
const DEFAULT_ADDED_RULES: AddedRules = {
  membership: {
    epoch: 0,
    firstLogIndex: 0,
    parameters: { termLength: 1, roundTripMs: 0 },
    pending: [],
    formerStorageGroups: [],
    keyHolders: {},
  },
  history: { retentionMs: undefined, snapshotIntervalMs: 600_000, archivers: [], archiveThreshold: 0 },
};
// The last byte of the number of activations flags the fields of rules version 4, which are encoded together.
const rulesSchedule = P.apply(defineExtended(rulesFields, 3, "added", addedRules), {
  encode: ({ added, ...fields }) => ({ ...fields, ...added }),
  decode: ({ membership, history, ...fields }: P.UnwrapCoder<typeof rulesFields> & Partial<AddedRules>) => ({
    ...fields,
    added: (membership ?? history) && {
      membership: membership ?? DEFAULT_ADDED_RULES.membership,
      history: history ?? DEFAULT_ADDED_RULES.history,
    },
  }),
});
export const registryCoder = defineWithRules(registryFields, rulesSchedule);
export const registryProofCoder = struct({ finality: finalityProofCoder, registry: registryCoder });

const genesisCoder = struct({
  protocolVersion: u8,
  timestampMs: integer,
  parameters: struct({
    blockTimeMs: integer,
    finalityDepth: integer,
    maxClockSkewMs: integer,
    maxAnchorLag: integer,
    proofWindow: integer,
    leaderTimeout: integer,
    certificateLifetime: integer,
    maxUnfinalizedBlocks: integer,
    verifierChangeDelay: integer,
    maxUncommitted: struct({ bytes: integer, gas: integer }),
  }),
  validators: nodeIds,
  faultKey: P.optional(P.bool, hash),
  registry: registryCoder,
});

export function computeNetworkId(genesis: Genesis): Hash {
  return hashInDomain("genesis", genesisCoder.encode(genesis as P.UnwrapCoder<typeof genesisCoder>));
}
