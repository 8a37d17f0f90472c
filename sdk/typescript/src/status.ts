/** The stages of a message, and a node's account of them. */

import type { Address, Hash, Hex } from "viem";
import { computeMessageId, type Message } from "./encoding.js";
import type { SentMessage } from "./light-client.js";
import { escapeText } from "./text.js";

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

/** The result of `interlane_getMessageStatus`. */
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

/** Returns the later of two stages of one message. */
export function selectLaterStatus(first: Status, second: Status): Status {
  return STAGES.indexOf(first) > STAGES.indexOf(second) ? first : second;
}

/** Returns `content` if it is that of `message`, whose id is its hash. */
function verifyContent(networkId: Hash, message: SentMessage, content: MessageStatus["content"]) {
  try {
    const { amount, deadlineMs, gasLimit, callbackGasLimit } = content!;
    const numbers = Object.entries({ ...message, amount, deadlineMs, gasLimit, callbackGasLimit });
    const fields = Object.fromEntries(numbers.map(([name, value]) => [name, BigInt(value)]));
    return computeMessageId(networkId, { ...content, ...fields } as unknown as Message) === message.id ? content : null;
  } catch {
    return null;
  }
}

/** Joins the nodes' `reports` of `message`, and drops every claim that goes beyond its proved `status`. */
export function mergeReports(
  networkId: Hash,
  message: SentMessage,
  status: Status,
  reports: MessageStatus[],
): MessageStatus {
  const current = reports.filter((report) => report.status === status);
  /** Returns the value that the most reports have. */
  const selectField = <K extends keyof MessageStatus>(key: K, isPossible = true, candidates = reports) => {
    const values = isPossible ? candidates.map((report) => report[key]).filter((value) => value != null) : [];
    const countEqual = (value: unknown) =>
      values.filter((other) => JSON.stringify(other) === JSON.stringify(value)).length;
    return [...values].sort((left, right) => countEqual(right) - countEqual(left))[0] ?? null;
  };
  const escapeField = (text: unknown) => (text === null ? null : escapeText(String(text)));
  const isReverted = status === "reverted" || status === "returned";
  const nextStep = status === "sent" ? "a finalized delivery on the destination" : "a finalized delivery of the return";
  return {
    ...message,
    status,
    waitingFor: isFinal(status) ? null : (escapeField(selectField("waitingFor", true, current)) ?? nextStep),
    content: reports.map(({ content }) => verifyContent(networkId, message, content)).find(Boolean) ?? null,
    parentMessage: selectField("parentMessage"),
    queued: selectField("queued"),
    delivered: selectField("delivered", status !== "sent"),
    returned: selectField("returned", status === "returned" || status === "refunded"),
    revertData: selectField("revertData", isReverted),
    revertReason: escapeField(selectField("revertReason", isReverted)),
  };
}
