/** Reads logs on which two endpoints agree, also if they exceed one answer. */

import type { RpcLog } from "viem";
import { fetchAgreedResult, pinLatestBlock } from "./agreement.js";
import { OVERSIZED_ANSWER_ERROR } from "./endpoint.js";
import type { Endpoints } from "./endpoints.js";

/** A page has at most 8 MiB. */
const MAX_PAGES = 64;

/** Returns whether `error` is a refusal of a large answer or a long range, or a disagreement that may hide one. */
function isSizeError({ code, message }: Error & { code?: number }): boolean {
  return code === OVERSIZED_ANSWER_ERROR.code || /query returned more than|no two endpoints/.test(message);
}

/** Answers `eth_getLogs`. viem's watchers repeat a range that has failed, and cannot divide it. */
export async function fetchLogs(endpoints: Endpoints, params: unknown[]): Promise<RpcLog[]> {
  try {
    return await fetchAgreedResult(endpoints, "eth_getLogs", params);
  } catch (error) {
    if (!isSizeError(error as Error)) throw error;
    const [filter] = pinLatestBlock("eth_getLogs", params, await fetchAgreedResult(endpoints, "eth_blockNumber"));
    const pages: RpcLog[][] = [];
    for (let cursor = null; pages.length < MAX_PAGES;) {
      const page = await fetchAgreedResult(endpoints, "interlane_getLogPage", [filter, cursor]);
      pages.push(page.logs);
      cursor = page.nextCursor;
      if (!cursor) return pages.flat();
    }
    throw error;
  }
}
