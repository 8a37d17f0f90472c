/** Reads logs on which two endpoints agree, also if they exceed one answer. */

import type { RpcLog } from "viem";
import { fetchAgreedResult, pinLatestBlock } from "./agreement.js";
import type { Endpoints } from "./endpoints.js";

/** A page has at most 8 MiB. */
const MAX_PAGES = 64;
/** A node's refusals of a large block and of a long range, and viem's of a large answer. */
const SIZE_ERROR_PATTERN = /use interlane_getLogPage|query returned more than|exceeded the size limit/;

/** Answers `eth_getLogs`. viem's watchers repeat a range that has failed, and cannot divide it. */
export async function fetchLogs(endpoints: Endpoints, params: unknown[]): Promise<RpcLog[]> {
  try {
    return await fetchAgreedResult(endpoints, "eth_getLogs", params);
  } catch (error) {
    if (!SIZE_ERROR_PATTERN.test((error as Error).message)) throw error;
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
