/** The stages of a message, and a node's account of them. */

import { RpcRequestError, type Address, type Hash, type Hex } from "viem";
import { findAgreedValue } from "./agreement.js";
import { computeMessageId, type Message } from "./encoding.js";
import type { Connection, Endpoints } from "./endpoints.js";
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
  transactionIndex: number;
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

/** Returns one endpoint's report of the message with `id`. A node that may lack a step puts the others in its error. */
async function fetchReport(
  { request }: Connection,
  id: Hash,
): Promise<{ report: MessageStatus | null; error?: unknown }> {
  try {
    const report = await request("interlane_getMessageStatus", [id]);
    return { report: report?.id === id ? report : null };
  } catch (error) {
    const report = error instanceof RpcRequestError ? (error.data as MessageStatus | undefined) : undefined;
    if (report?.id !== id) throw error;
    return { report, error };
  }
}

/** Returns the `step` of the message with `id` and its `details`, if two of `endpoints` agree on all of them. */
function findAgreedStep(
  endpoints: Endpoints,
  id: Hash,
  step: "queued" | "delivered" | "returned",
  ...details: (keyof MessageStatus)[]
): Promise<Partial<MessageStatus> | null> {
  return findAgreedValue(endpoints, async (connection) => {
    const { report, error } = await fetchReport(connection, id);
    if (report?.[step] && report.status !== "pending") {
      return Object.fromEntries([step, ...details].map((key) => [key, report[key] ?? null]));
    }
    return error ? Promise.reject(error) : null;
  });
}

/** Returns the proved `status` of `message` with what the endpoints of its two chains report, or null if none does. */
export async function fetchDescription(
  networkId: Hash,
  message: SentMessage,
  status: Status,
  [source, destination]: Endpoints[],
): Promise<MessageStatus | null> {
  const requests = [source, destination].map((endpoints) =>
    endpoints.query({
      subject: "interlane_getMessageStatus",
      fetchReply: async (connection) => (await fetchReport(connection, message.id)).report,
      countMissing: (replies) => 3 - replies.length,
      minReplies: 2,
    }),
  );
  // A node with pruned history refuses an id that it does not know, as the destination does until the delivery.
  await Promise.any(requests).catch(() => requests[0]);
  const answers = await Promise.all(requests.map((request) => request.catch(() => [])));
  const reports = answers.flat().filter((report) => report !== null);
  if (reports.length === 0) return null;
  const isPaidBack = status === "returned" || status === "refunded";
  // The source's endpoints may not follow the destination, and then name a relayer.
  const findDelivery = () => destination.findVerified("interlane_getMessagesByTransaction", [message.id], () => true);
  const [isDelivered, sending, delivery, payback] = await Promise.all([
    status === "sent" && findDelivery().catch(() => false),
    findAgreedStep(source, message.id, "queued", "parentMessage"),
    status === "sent" ? null : findAgreedStep(destination, message.id, "delivered", "revertData", "revertReason"),
    isPaidBack ? findAgreedStep(source, message.id, "returned") : null,
  ]);
  const escapeField = (text: unknown) => (text == null ? null : escapeText(String(text)));
  const waitingFor = isDelivered
    ? `the base layer to finalize its delivery on chain ${message.destination}`
    : escapeField(reports.find((report) => report.status === status)?.waitingFor);
  const nextStep = status === "sent" ? "a finalized delivery on the destination" : "a finalized delivery of the return";
  const revert = status === "reverted" || status === "returned" ? delivery : null;
  return {
    ...message,
    status,
    waitingFor: isFinal(status) ? null : (waitingFor ?? nextStep),
    content: reports.map(({ content }) => verifyContent(networkId, message, content)).find(Boolean) ?? null,
    parentMessage: sending?.parentMessage ?? null,
    queued: sending?.queued ?? null,
    delivered: delivery?.delivered ?? null,
    returned: payback?.returned ?? null,
    revertData: revert?.revertData ?? null,
    revertReason: escapeField(revert?.revertReason),
  };
}
