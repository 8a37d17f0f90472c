/** Requests and subscriptions that survive dead, slow and lying endpoints. */

import { WebSocket } from "isows";
import { BaseError, http, type Hash } from "viem";
import { EndpointError, TimeoutError } from "./errors.js";
import { toWebSocketUrl, type ChainEntry } from "./network.js";

/** The endpoints of one chain. */
export class Endpoints {
  /** The endpoint that last gave a useful answer comes first. */
  #urls: string[];

  constructor(
    readonly entry: ChainEntry,
    readonly requestTimeoutMs: number,
  ) {
    this.#urls = entry.rpcUrls;
  }

  /**
   * Returns what `verify` makes of the first answer that it accepts.
   *
   * An endpoint can withhold a proof, so a null result is passed over too, and is returned only if there is no other.
   */
  async request<T, R = T>(method: string, params: unknown[], verify: (result: R) => T): Promise<T> {
    const errors: Error[] = [];
    const urls = this.#urls;
    for (const url of urls) {
      try {
        const transport = http(url, { retryCount: 0, timeout: this.requestTimeoutMs })({});
        const value = verify((await transport.request({ method, params })) as R);
        if (value === null) continue;
        this.#urls = [url, ...this.#urls.filter((other) => other !== url)];
        return value;
      } catch (cause) {
        const reason = cause instanceof BaseError ? cause.details : (cause as Error).message;
        errors.push(new Error(`${url}: ${reason}`, { cause }));
        this.#urls = [...this.#urls.filter((other) => other !== url), url];
      }
    }
    if (errors.length < urls.length) return null as T;
    const reasons = errors.map(({ message }) => message).join("; ");
    throw new EndpointError(errors, `${method} failed on every endpoint of ${this.entry.name}: ${reasons}`);
  }

  /** Calls `onUpdate` whenever the message with `id` takes a step on this chain. Returns a function that unsubscribes. */
  watchMessage(id: Hash, onUpdate: () => void): () => void {
    const socket = new WebSocket(toWebSocketUrl(this.#urls[0]));
    socket.onopen = () =>
      socket.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "interlane_subscribeMessage", params: [id] }));
    socket.onmessage = onUpdate;
    // The caller also polls, so a failed subscription costs only time.
    socket.onerror = () => {};
    return () => socket.close();
  }
}

export interface PollOptions {
  /** Names the awaited result in the timeout error. */
  subject: string;
  intervalMs: number;
  timeoutMs: number;
  signal?: AbortSignal;
  /** Starts subscriptions whose updates cut an interval short. */
  subscribe?: (onUpdate: () => void) => (() => void)[];
}

/** Calls `read` until it returns a value. A failure of every endpoint is retried until the timeout. */
export async function pollUntilFound<T>(read: () => Promise<T | null>, options: PollOptions): Promise<T> {
  const { subject, intervalMs, timeoutMs, signal, subscribe } = options;
  const deadline = performance.now() + timeoutMs;
  let endInterval = () => {};
  let timer: ReturnType<typeof setTimeout> | undefined;
  const onUpdate = () => endInterval();
  const unsubscribers = subscribe?.(onUpdate) ?? [];
  signal?.addEventListener("abort", onUpdate);
  try {
    for (let cause: unknown; ; clearTimeout(timer)) {
      signal?.throwIfAborted();
      // The interval starts before the read, so an update that arrives during the read is not lost.
      const interval = new Promise<void>((resolve) => {
        endInterval = resolve;
        timer = setTimeout(resolve, Math.max(0, Math.min(intervalMs, deadline - performance.now())));
      });
      try {
        const value = await read();
        if (value !== null) return value;
      } catch (error) {
        if (!(error instanceof EndpointError)) throw error;
        cause = error;
      }
      if (performance.now() >= deadline) throw new TimeoutError(`no ${subject} after ${timeoutMs} ms`, { cause });
      await interval;
    }
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", onUpdate);
    unsubscribers.forEach((unsubscribe) => unsubscribe());
  }
}
