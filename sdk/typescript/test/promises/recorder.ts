/** A JSON-RPC client that never retries, and records every request and reply. */

import { once } from "node:events";
import { createWriteStream, type WriteStream } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { getHttpRpcClient } from "viem/utils";
import { ERROR_CODES, getTimeMs, type Action, type Endpoint, type Entry, type Exchange } from "./record.js";

const REQUEST_TIMEOUT_MS = 4_000;
const PROGRESS_TIMEOUT_MS = 90_000;

export type Request = [method: string, ...params: unknown[]];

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

  private async postRequests({ node, chainId, url }: Endpoint, requests: Request[], isBatch: boolean) {
    const body = requests.map(([method, ...params], id) => ({ id, method, params }));
    const startMs = getTimeMs();
    const replies: any = await getHttpRpcClient(url)
      .request({ body: isBatch ? body : body[0], timeout: REQUEST_TIMEOUT_MS })
      .catch(({ details }) => ({ error: { code: ERROR_CODES.transport, message: details } }));
    const endMs = getTimeMs();
    return body.map(({ id, method, params }) => {
      const { result, error } = Array.isArray(replies) ? replies.find((reply) => reply.id === id) : replies;
      const exchange: Exchange = { type: "exchange", node, chainId, method, params, startMs, endMs, result, error };
      this.addEntry(exchange);
      return exchange;
    });
  }

  sendBatch(endpoint: Endpoint, requests: Request[]): Promise<Exchange[]> {
    return this.postRequests(endpoint, requests, true);
  }

  async sendRequest(endpoint: Endpoint, ...request: Request): Promise<Exchange> {
    return (await this.postRequests(endpoint, [request], false))[0];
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
