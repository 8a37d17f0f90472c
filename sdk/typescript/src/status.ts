/** The stages of a message, and a node's account of them. */

import type { Address, Hash, Hex } from "viem";

export type FinalStatus = "executed" | "returned" | "refunded";
export type Status = "pending" | "sent" | "reverted" | "expired" | FinalStatus;

export function isFinal(status: Status): status is FinalStatus {
  return status === "executed" || status === "returned" || status === "refunded";
}

export interface MessageStep {
  blockNumber: number;
  timestampMs: number;
  transactionHash: Hash;
  followOnMessages?: Hash[];
}

/** The result of `interlane_getMessageStatus`. It is not proved. */
export interface MessageStatus {
  id: Hash;
  source: number;
  destination: number;
  nonce: number;
  status: Status;
  waitingFor: string | null;
  content: {
    sender: Address;
    recipient: Address;
    asset: number;
    amount: string;
    deadlineMs: string;
    gasLimit: number;
    callbackGasLimit: number;
    isResendable: boolean;
    payload: Hex;
  } | null;
  parentMessage: Hash | null;
  queued: MessageStep | null;
  delivered: MessageStep | null;
  returned: MessageStep | null;
  revertData: Hex | null;
  revertReason: string | null;
}

const STAGES: Status[] = ["pending", "sent", "executed", "reverted", "returned", "expired", "refunded"];

/** Joins the accounts of a message's source and destination. The one at the later stage wins where they differ. */
export function mergeStatuses(first: MessageStatus, second: MessageStatus): MessageStatus {
  const [earlier, later] = [first, second].sort(
    (left, right) => STAGES.indexOf(left.status) - STAGES.indexOf(right.status),
  );
  const knownFields = Object.fromEntries(Object.entries(later).filter(([, value]) => value !== null));
  return { ...earlier, ...knownFields, waitingFor: later.waitingFor };
}
