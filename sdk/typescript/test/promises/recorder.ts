/** A JSON-RPC client that never retries, and records every request and reply. */

import { once } from "node:events";
import { createWriteStream, type WriteStream } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { getHttpRpcClient } from "viem/utils";
import {
  ERROR_CODES,
  getTimeMs,
  LIST_METHOD,
  type Action,
  type Endpoint,
  type Entry,
  type Exchange,
} from "./record.js";

const REQUEST_TIMEOUT_MS = 4_000;
const PROGRESS_TIMEOUT_MS = 90_000;

export type Request = [method: string, ...params: unknown[]];

const createCall = ([method, ...params]: Request, id: number) => ({ id, method, params });

export class Recorder {
  private readonly file: WriteStream;

  constructor(path: string) {
    this.file = createWriteStream(path);
  }

  addEntry(entry: Entry) {
    if (!this.file.writableEnded) this.file.write(`${JSON.stringify(entry)}\n`);
  }

  addEvent(action: Action, subject: string) {
    this.addEntry({ type: "event", action, subject, timeMs: getTimeMs() });
  }

  async closeFile() {
    await once(this.file.end(), "close");
  }

  /** Posts `body`, and records each of `requests` with the answer that `selectReply` finds for its index. */
  private async postRequests(
    { node, chainId, url }: Endpoint,
    body: any,
    requests: Request[],
    selectReply: (reply: any, index: number) => any,
  ) {
    const startMs = getTimeMs();
    const reply: any = await getHttpRpcClient(url)
      .request({ body, timeout: REQUEST_TIMEOUT_MS })
      .catch(({ details }) => ({ error: { code: ERROR_CODES.transport, message: details } }));
    const endMs = getTimeMs();
    return requests.map(([method, ...params], index) => {
      const { result, error } = reply.error ? reply : selectReply(reply, index);
      const exchange: Exchange = { type: "exchange", node, chainId, method, params, startMs, endMs, result, error };
      this.addEntry(exchange);
      return exchange;
    });
  }

  sendBatch(endpoint: Endpoint, requests: Request[]): Promise<Exchange[]> {
    return this.postRequests(endpoint, requests.map(createCall), requests, (replies, index) =>
      replies.find(({ id }: any) => id === index),
    );
  }

  sendTransactionList(endpoint: Endpoint, transactions: string[]): Promise<Exchange[]> {
    const requests = transactions.map((raw): Request => [LIST_METHOD, raw]);
    return this.postRequests(endpoint, createCall([LIST_METHOD, transactions], 0), requests, ({ result }, index) =>
      typeof result[index] === "string" ? { result: result[index] } : { error: result[index] },
    );
  }

  async sendRequest(endpoint: Endpoint, ...request: Request): Promise<Exchange> {
    return (await this.postRequests(endpoint, createCall(request, 0), [request], (reply) => reply))[0];
  }

  waitForTask(subject: string, task: Promise<void>): Promise<boolean> {
    let isDone = false;
    void task.then(() => (isDone = true));
    return this.waitUntil(subject, () => isDone);
  }

  /** Polls `isDone`. After `PROGRESS_TIMEOUT_MS` it records a timeout, which is a violation, and returns false. */
  async waitUntil(subject: string, isDone: () => boolean | Promise<boolean>, intervalMs = 100): Promise<boolean> {
    for (const deadlineMs = getTimeMs() + PROGRESS_TIMEOUT_MS; getTimeMs() < deadlineMs; await sleep(intervalMs)) {
      if (await isDone()) return true;
    }
    console.log(`timed out waiting for ${subject}`);
    this.addEvent("timeout", subject);
    return false;
  }
}
