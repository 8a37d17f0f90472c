/** Answers that have no proof. They are believed when two endpoints agree, or from the only working one of two. */

import { RpcRequestError, toFunctionSelector } from "viem";
import type { Connection, Endpoints } from "./endpoints.js";
import { EndpointError } from "./errors.js";
import { sleep } from "./polling.js";
import { escapeText } from "./text.js";

export const PRUNED_HISTORY_CODE = 4444;
export const UNCONFIRMED_CODE = 4;
/** viem neither takes this for a timeout, nor passes the request to a fallback transport. */
export const REPEATED_SEND_CODE = -32003;
/** These describe the node and not the request: also not ready, overloaded and internal error. */
const NODE_FAILURE_CODES = [UNCONFIRMED_CODE, PRUNED_HISTORY_CODE, -32002, -32005, -32603];
/** Honest nodes can differ in these numbers. Without agreement, this median is the harmless one. */
const MEDIANS: Record<string, "lower" | "upper"> = {
  eth_blockNumber: "lower",
  eth_getTransactionCount: "lower",
  eth_baseFee: "lower",
  eth_gasPrice: "lower",
  eth_maxPriorityFeePerGas: "lower",
  eth_estimateGas: "upper",
};
/** A node holds `eth_getTransactionReceipt` for up to 8 s if the transaction was submitted to it, and otherwise for 1 s. */
const RECEIPT_HOLD = { holdMs: 8000, expectedHoldMs: 1000 };
const RETRY_DELAYS_MS = [0, 50, 150];
/** An endpoint can lag behind the one that proved a fact. */
const LAG_RETRY_DELAYS_MS = [...RETRY_DELAYS_MS, 400, 1000];
/** One endpoint may give these alone: a false one can only get a transaction refused or reverted, which is reported. */
const ESTIMATE_METHODS = ["eth_estimateGas", "eth_gasPrice"];
/** After a revert with this EIP-3668 error, viem requests a URL in it, and returns another call's result. */
const OFFCHAIN_LOOKUP_SELECTOR = toFunctionSelector("OffchainLookup(address,string[],bytes,bytes4,bytes)");

/** A result, or a refusal that every honest node would give. */
export interface Answer {
  result?: any;
  error?: RpcRequestError;
}

/** A nonce that another pooled transaction has taken is a refusal, although its code is that of an overload. */
function isRefusal({ code, details }: RpcRequestError): boolean {
  return !NODE_FAILURE_CODES.includes(code) || details.startsWith("replacement transaction underpriced");
}

export async function fetchAnswer(connection: Connection, method: string, params: unknown): Promise<Answer> {
  await connection.checkIdentity();
  try {
    const result = await connection.request(method, params);
    if (method in MEDIANS && !/^0x[\da-f]{1,32}$/i.test(result)) throw new Error("the result is not a quantity");
    return { result };
  } catch (error) {
    if (!(error instanceof RpcRequestError)) throw error;
    // The node has admitted these bytes a moment ago.
    const isRepeat = error.code === REPEATED_SEND_CODE && error.details.startsWith("repeated send");
    if (method === "eth_sendRawTransaction" && isRepeat) return { result: error.data };
    if (isRefusal(error)) return { error };
    throw error;
  }
}

const formatAnswer = ({ result, error }: Answer): string =>
  error ? `error ${JSON.stringify([error.code, error.data, error.details])}` : JSON.stringify(result);

/** Returns `answers` in groups with an equal `getKey`, the largest first. */
function groupAnswers(answers: Answer[], getKey: (answer: Answer) => string = formatAnswer): Answer[][] {
  const groups = new Map<string, Answer[]>();
  for (const answer of answers) {
    const key = getKey(answer);
    groups.set(key, [...(groups.get(key) ?? []), answer]);
  }
  return [...groups.values()].sort((left, right) => right.length - left.length);
}

/**
 * Returns the largest group of refusals with one code and one revert selector, sorted. Their details can differ, as
 * they can hold the node's time or price. Among three, a false one is the median only between two correct ones.
 */
function listSimilarRefusals(answers: Answer[]): Answer[] {
  const getSelector = ({ error }: Answer) =>
    JSON.stringify(error!.data ?? null)
      .slice(1, 11)
      .toLowerCase();
  const refusals = answers.filter((answer) => answer.error && getSelector(answer) !== OFFCHAIN_LOOKUP_SELECTOR);
  const [largest = []] = groupAnswers(refusals, (answer) => JSON.stringify([answer.error!.code, getSelector(answer)]));
  return largest.sort((left, right) => (formatAnswer(left) < formatAnswer(right) ? -1 : 1));
}

/** Returns `params` with `blockNumber` in place of the latest block, on which nodes differ for a moment. */
export function pinLatestBlock(method: string, params: any[], blockNumber: string): unknown[] {
  const isOpenRange =
    method === "eth_getLogs" && !params[0]?.blockHash && (params[0]?.toBlock ?? "latest") === "latest";
  if (!isOpenRange) return params.map((parameter) => (parameter === "latest" ? blockNumber : parameter));
  const { fromBlock = "latest", ...filter } = params[0] ?? {};
  return [{ ...filter, fromBlock: fromBlock === "latest" ? blockNumber : fromBlock, toBlock: blockNumber }];
}

function selectMedian(method: string, answers: Answer[]): Answer | undefined {
  const results = answers.filter(({ error }) => !error);
  results.sort((left, right) => Number(BigInt(left.result) - BigInt(right.result)));
  // The lower of two close prices could be below the base fee.
  const isLower = MEDIANS[method] === "lower" && !isMedianBounded(method, answers, []);
  return results[(results.length - (isLower ? 1 : 0)) >> 1];
}

/**
 * Returns whether a false one among `answers` would be a harmless median: estimates differ by at most 1/16, or no
 * counter is below any of `earlierAnswers`, so that the lowest is between two correct ones.
 */
function isMedianBounded(method: string, answers: Answer[], earlierAnswers: Answer[]): boolean {
  const isEstimate = ESTIMATE_METHODS.includes(method);
  const references = isEstimate ? answers : earlierAnswers;
  if ([answers, references].some((list) => list.length < 2 || list.some(({ error }) => error))) return false;
  const limits = answers.map(({ result }) => BigInt(result) + (isEstimate ? BigInt(result) / 16n : 0n));
  return references.every(({ result }) => limits.every((limit) => BigInt(result) <= limit));
}

/**
 * Returns the value of `fetchValue` on which two endpoints agree, or that of the only one that does not fail, or else
 * null. An endpoint whose value is null lags, and is asked again. In the last attempt it counts as failed.
 */
export async function findAgreedValue<T>(
  endpoints: Endpoints,
  fetchValue: (connection: Connection) => Promise<T | null>,
): Promise<T | null> {
  const findLargestGroup = (answers: Answer[]) =>
    groupAnswers(answers.filter(({ result }) => result !== null))[0] ?? [];
  for (const delayMs of LAG_RETRY_DELAYS_MS) {
    if (delayMs > 0) await sleep(delayMs);
    const isLast = delayMs === LAG_RETRY_DELAYS_MS.at(-1);
    const answers = await endpoints
      .query<Answer>({
        subject: "an unproved value",
        fetchReply: async (connection) => ({ result: await fetchValue(connection) }),
        countMissing: (answers) => 2 - findLargestGroup(answers).length,
        isDisputed: (answers) => isLast && answers.filter(({ result }) => result !== null).length >= 2,
      })
      .catch(() => []);
    const group = findLargestGroup(answers);
    const answerCount = answers.filter(({ result }) => result !== null || !isLast).length;
    if (group.length >= Math.min(2, answerCount)) return group[0]?.result ?? null;
  }
  return null;
}

/**
 * Returns the result of `method` on which two endpoints agree, or throws the refusal on which they do. If only one
 * endpoint answers, `checkLoneResult` must accept its result. Without that function, the chain must have at most two
 * endpoints, of which the other has failed for another reason than pruning. A lone null among pruned endpoints
 * needs `isNullProved`.
 */
export async function fetchAgreedResult(
  endpoints: Endpoints,
  method: string,
  params: any[] = [],
  checkLoneResult?: (result: any) => Promise<void>,
  isNullProved?: () => Promise<boolean>,
): Promise<any> {
  const isNull = ({ result }: Answer) => result === null;
  // A node that is behind says null too, so a majority must, and no other may have a result.
  const countMissing = (answers: Answer[]) => {
    const [largest = []] = groupAnswers(answers.filter((answer) => !isNull(answer)));
    if (answers.length > 0 && answers.every(isNull)) return endpoints.majority - answers.length;
    if (method in MEDIANS && answers.filter(({ error }) => !error).length >= 3) return 0;
    if (listSimilarRefusals(answers).length >= 3) return 0;
    return 2 - largest.length;
  };
  let [answers, pinnedParams]: [Answer[], unknown[]] = [[], params];
  // Fills differ while the price moves. After the error, the transport repeats the request with median limits.
  const { gas, maxFeePerGas, gasPrice } = params[0] ?? {};
  const hasFallback = method === "eth_fillTransaction" && !(gas && (maxFeePerGas || gasPrice));
  const earlierAttempts: Answer[][] = [[]];
  const isBounded = (answers: Answer[]) =>
    method in MEDIANS && earlierAttempts.some((earlierAnswers) => isMedianBounded(method, answers, earlierAnswers));
  for (const delayMs of RETRY_DELAYS_MS) {
    if (delayMs > 0) await sleep(delayMs);
    if (delayMs > 0 && (method === "eth_getLogs" || params.includes("latest"))) {
      pinnedParams = pinLatestBlock(method, params, await fetchAgreedResult(endpoints, "eth_blockNumber"));
    }
    let pruningError: RpcRequestError | undefined;
    let failureCount = 0;
    const recordPruning = (error: unknown): never => {
      failureCount++;
      if (error instanceof RpcRequestError && error.code === PRUNED_HISTORY_CODE) pruningError = error;
      throw error;
    };
    answers = await endpoints.query({
      subject: method,
      fetchReply: (connection) => fetchAnswer(connection, method, pinnedParams).catch(recordPruning),
      countMissing,
      // Correct endpoints differ for a moment after each block, so only the last attempt waits for a hung one.
      isDisputed: (answers) =>
        delayMs === RETRY_DELAYS_MS.at(-1) && answers.length >= 2 && !hasFallback && !isBounded(answers),
      ...(method === "eth_getTransactionReceipt" && RECEIPT_HOLD),
    });
    const isCheckable = ESTIMATE_METHODS.includes(method) || (checkLoneResult && !answers[0].error);
    if (answers.length === 1 && !isCheckable) {
      if (pruningError) throw pruningError;
      if (endpoints.count > 2) break;
    }
    if (answers.length === 1 && isNull(answers[0]) && pruningError && !(await isNullProved?.())) {
      if (delayMs === RETRY_DELAYS_MS.at(-1)) throw pruningError;
      continue;
    }
    const [groups, refusals] = [groupAnswers(answers), listSimilarRefusals(answers)];
    const agreed = groups.length === 1 ? answers : groups.find((group) => group.length >= 2 && !isNull(group[0]));
    const refusal = refusals.length >= 2 ? refusals[refusals.length >> 1] : undefined;
    // One endpoint can choose the median of two, so that must be bounded, or every other endpoint must have failed.
    const hasMedian =
      method in MEDIANS &&
      (countMissing(answers) <= 0 || isBounded(answers) || answers.length + failureCount === endpoints.count);
    const answer = agreed?.[0] ?? refusal ?? (hasMedian ? selectMedian(method, answers) : undefined);
    if (answer?.error) throw answer.error;
    if (answer && answers.length === 1) await checkLoneResult?.(answer.result);
    if (answer) return answer.result;
    earlierAttempts.push(answers);
  }
  if (answers.filter(isNull).length >= 2) return null;
  throw new EndpointError([], `no two endpoints of ${escapeText(endpoints.entry.name)} agree on ${method}`);
}
