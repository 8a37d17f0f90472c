/** The record of a run: all that the checks may read. On disk it is JSON Lines, in order of completion. */

import { createReadStream } from "node:fs";
import { createInterface } from "node:readline";
import { parseAbi, type Hex } from "viem";

export const GATEWAY = "0x0000000000000000000000000000000000007786";
export const GATEWAY_ABI = parseAbi([
  "function send(uint64 destination, address recipient, address asset, uint256 amount, uint64 deadlineMs, uint64 gasLimit, bytes payload) payable returns (bytes32)",
  "function sendWithReference(uint64 destination, address recipient, address asset, uint256 amount, uint64 deadlineMs, uint64 gasLimit, bytes payload, uint64 callbackGasLimit, bytes32 referenceId, uint64 expiryMs) payable returns (bytes32)",
  "function sendPayouts((uint64 destination, address recipient, address asset, uint256 amount, bytes32 referenceId, uint64 expiryMs)[] payouts) payable",
  "event MessageQueued(bytes32 indexed id, uint64 indexed peer, uint64 nonce)",
  "event MessageExecuted(bytes32 indexed id, uint64 indexed peer, uint64 nonce, bool success)",
  "event MessageExpired(bytes32 indexed id, uint64 indexed peer, uint64 nonce)",
  "event MessageRefunded(bytes32 indexed id, uint64 indexed peer, uint64 nonce)",
  "event ValueReturned(bytes32 indexed id, uint64 indexed peer, uint64 nonce)",
]);
export const PAYMENT_ABI = parseAbi([
  "event PaymentSent(bytes32 indexed id, address indexed sender, bytes32 indexed referenceId, uint64 peer, address recipient, address asset, uint256 amount)",
  "event PaymentDelivered(bytes32 indexed id, address indexed recipient, bytes32 indexed referenceId, uint64 peer, address sender, address asset, uint256 amount)",
  "event PaymentReturned(bytes32 indexed id, address indexed sender, bytes32 indexed referenceId, uint64 peer, address recipient, address asset, uint256 amount)",
]);
export const ISSUER_ABI = parseAbi([
  "function mint((address to, uint256 amount, uint256 nonce, uint256 deadline, bytes32 networkId) order, bytes[] signatures)",
  "function burn((address from, uint256 amount, uint256 nonce, uint256 deadline, bytes32 networkId) order, bytes[] signatures)",
]);
export const ISSUER_THRESHOLD = 2;
export const ERROR_CODES = {
  transport: 0,
  unconfirmed: 4,
  repeated: -32003,
  notAdmitted: 5,
  nonceGap: 6,
  pruned: 4444,
  invalid: -32000,
  unknown: -32001,
  notReady: -32002,
  dropped: -32003,
  overloaded: -32005,
  nonceTooLow: -32021,
  methodNotFound: -32601,
  internal: -32603,
};

export const PRIORITY_REFUSAL = "or that pay more";
/** Only the senders that try a full pool pay this priority fee, so it is above that of every waiting transaction. */
export const HIGHEST_PRIORITY_FEE = 3n;
/** The relayers of a new network name this address. */
export const PAYEE = "0x00000000000000000000000000000000000a11ce";
export const TARGET_GAS_PER_SECOND = 1_000_000_000;
/** A recipient's constructor sets the storage slots from 1 to this one to their own numbers. Slot 0 counts calls. */
export const FILLED_SLOT_COUNT = 512;
/** The key of a wallet without funds, which only signs authorizations. */
export const AUTHORITY_KEY = `0x${"77".repeat(32)}` as const;

/** The read replica that replays the archive, and so has every block. */
export const ARCHIVE_REPLICA = "archive-replica";
/** The record has one exchange for each transaction of such a call. */
export const LIST_METHOD = "interlane_sendRawTransactions";

export type Endpoint = { node: string; chainId: number; url: string };

/** One request with its reply, or one subscription item. */
export type Exchange = {
  type: "exchange";
  node: string;
  chainId: number;
  method: string;
  params: any[];
  startMs: number;
  endMs: number;
  result?: any;
  error?: { code: number; message: string; data?: any };
};

export const isSend = ({ method }: Exchange) => method.startsWith("eth_sendRawTransaction") || method === LIST_METHOD;

export type Setup = {
  type: "setup";
  seed: number;
  chainIds: number[];
  assets: Hex[];
  holders: Hex[];
  hasRetention: boolean;
  /** 0 without retention. */
  retentionMs: number;
  minBaseFee: number;
  hasPayee: boolean;
  /** Whether the network started on an earlier release. */
  hasOldStart: boolean;
};

/** The size of the steps of all validators' clocks that last long enough to reach block time. */
export const LASTING_STEP_SECONDS = 5;

/**
 * `exit` is a stop that the run did not cause. `ordered` marks a batch that is never resent. `final-read` follows the
 * last fault and the last transaction. `rebuild` and `restart` are a node's own reactions to damaged data and to a refused
 * resource. `unassign` takes a rollup from a node. `backfilled` follows the end of all of a node's backfills. `snapshot` follows a node's
 * load of one. No node runs an earlier release after `upgrade`.
 */
export type Action =
  | "kill"
  | "terminate"
  | "change"
  | "start"
  | "pause"
  | "resume"
  | "wipe"
  | "restore"
  | "damage"
  | "rebuild"
  | "restart"
  | "assign"
  | "unassign"
  | "snapshot"
  | "clock-step"
  | "clock-lead"
  | "upgrade"
  | "exit"
  | "timeout"
  | "ordered"
  | "pool-full"
  | "price-rise"
  | "backfilled"
  | "final-read";
export type RunEvent = { type: "event"; action: Action; subject: string; timeMs: number };
/** Shows which mechanisms a rollup node has used. `stateReadCount` covers only its last process. */
export type Statistics = {
  type: "statistics";
  node: string;
  stateMemoryLimitBytes: number;
  stateReadCount: number;
  snapshotImportCount: number;
};
/** The result of `interlane audit` after the run. */
export type Audit = { type: "audit"; source: "network" | "archive"; report?: any; error?: string };
/** A group's pending change of members. The change is in a block above `heightBefore`, and at most `heightAfter`. */
export type Notice = {
  type: "notice";
  subject: string;
  heightBefore: number;
  heightAfter: number;
  /** The blocks of notice, which are 0 for an immediate change. */
  delay: number;
  /** The blocks for which the group's previous handover can postpone the change. */
  maxPostponement: number;
  dueHeight: number;
};
export const getMaxDueHeight = ({ heightAfter, delay, maxPostponement }: Notice) =>
  heightAfter + Math.max(delay, maxPostponement);
export type Entry = Setup | Exchange | RunEvent | Statistics | Audit | Notice;

/** Unix time from a monotonic clock. */
export const getTimeMs = () => performance.timeOrigin + performance.now();

export async function readRecord(path: string): Promise<Entry[]> {
  const entries = [];
  for await (const line of createInterface({ input: createReadStream(path) })) entries.push(JSON.parse(line));
  return entries;
}
