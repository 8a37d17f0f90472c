/** The record of a run: all that the checks may read. On disk it is JSON Lines, in order of completion. */

import { createReadStream } from "node:fs";
import { createInterface } from "node:readline";
import { parseAbi, type Hex } from "viem";

export const GATEWAY = "0x0000000000000000000000000000000000007786";
export const GATEWAY_ABI = parseAbi([
  "function send(uint64 destination, address recipient, address asset, uint256 amount, uint64 deadlineMs, uint64 gasLimit, bytes payload) payable returns (bytes32)",
  "event MessageQueued(bytes32 indexed id, uint64 indexed peer, uint64 nonce)",
  "event MessageExecuted(bytes32 indexed id, uint64 indexed peer, uint64 nonce, bool success)",
  "event MessageExpired(bytes32 indexed id, uint64 indexed peer, uint64 nonce)",
  "event MessageRefunded(bytes32 indexed id, uint64 indexed peer, uint64 nonce)",
  "event ValueReturned(bytes32 indexed id, uint64 indexed peer, uint64 nonce)",
]);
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

export const isSend = ({ method }: Exchange) => method.startsWith("eth_sendRawTransaction");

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
};

/**
 * `exit` is a stop that the run did not cause. `ordered` marks a batch that is never resent. `final-read` follows the
 * last fault and the last transaction. `rebuild` and `restart` are a node's own reactions to damaged data and to a refused
 * resource. `unassign` takes a rollup from a node. `backfilled` follows the end of all of a node's backfills.
 */
/** The size of the steps of all validators' clocks that last long enough to reach block time. */
export const LASTING_STEP_SECONDS = 5;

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
  | "unassign"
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
export type Entry = Setup | Exchange | RunEvent | Statistics;

/** Unix time from a monotonic clock. */
export const getTimeMs = () => performance.timeOrigin + performance.now();

export async function readRecord(path: string): Promise<Entry[]> {
  const entries = [];
  for await (const line of createInterface({ input: createReadStream(path) })) entries.push(JSON.parse(line));
  return entries;
}
