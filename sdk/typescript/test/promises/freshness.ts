/** Derives from the record which blocks an answer must reflect, and which it may. */

import type { Exchange, RunEvent } from "./record.js";

/** How far a node that was not restarted may lag behind another endpoint and still answer. */
const MAX_LAG_MS = 5_000;

type Point = { timeMs: number; number: number };

/** Returns the number of the block that a reply shows to be final. */
export function getReportedNumber({ method, result }: Exchange): number | undefined {
  if (!result) return;
  if (method === "eth_blockNumber") return Number(result);
  if (method === "eth_getBlockByNumber") return Number(result.number);
  if (method === "eth_getTransactionReceipt") return Number(result.blockNumber);
  if (method === "interlane_subscribeOutcomes") return result.at(-1)?.number;
}

function countPointsBefore(points: Point[], timeMs: number): number {
  let [low, high] = [0, points.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (points[middle].timeMs < timeMs) low = middle + 1;
    else high = middle;
  }
  return low;
}

export class Freshness {
  private readonly series = new Map<string, Point[]>();

  constructor(exchanges: Exchange[], events: RunEvent[]) {
    for (const { action, subject, timeMs } of events) {
      if (action === "start") this.getPoints(`starts/${subject}`).push({ timeMs, number: 0 });
    }
    for (const exchange of exchanges) {
      const { chainId, node, method, startMs, endMs } = exchange;
      const number = getReportedNumber(exchange);
      if (number === undefined) continue;
      for (const points of [this.getPoints(`${chainId}`), this.getPoints(`${chainId}/${node}`)]) {
        if (number > (points.at(-1)?.number ?? 0)) points.push({ timeMs: endMs, number });
      }
      const isLatestBlock = method === "eth_getBlockByNumber" && exchange.params[0] === "latest";
      if (method === "eth_blockNumber" || isLatestBlock)
        this.getPoints(`polls/${chainId}/${node}`).push({ timeMs: startMs, number });
    }
  }

  /**
   * Returns the highest block that this endpoint reported before the request, or that any endpoint reported before
   * the node's start or `MAX_LAG_MS` before the request.
   */
  getMinimumNumber({ chainId, node, startMs }: Exchange): number {
    const nodeStartMs = this.findPointBefore(`starts/${node}`, startMs).timeMs;
    return Math.max(
      this.findPointBefore(`${chainId}/${node}`, startMs).number,
      this.findPointBefore(`${chainId}`, Math.max(nodeStartMs, startMs - MAX_LAG_MS)).number,
    );
  }

  /** Returns the endpoint's next poll of its latest block. An answer from a later block was speculative. */
  getMaximumNumber({ chainId, node, endMs }: Exchange): number {
    const points = this.getPoints(`polls/${chainId}/${node}`);
    return points[countPointsBefore(points, endMs)]?.number ?? Infinity;
  }

  private getPoints(key: string): Point[] {
    if (!this.series.has(key)) this.series.set(key, []);
    return this.series.get(key)!;
  }

  private findPointBefore(key: string, timeMs: number): Point {
    const points = this.getPoints(key);
    return points[countPointsBefore(points, timeMs) - 1] ?? { timeMs: 0, number: 0 };
  }
}
