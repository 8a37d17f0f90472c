/** One node's RPC URL for one chain, and what is remembered about it. */

import { WebSocket } from "isows";
import { BaseError, RpcRequestError, type Hash } from "viem";
import { getHttpRpcClient } from "viem/utils";
import { checkCondition, checkEqual } from "./errors.js";
import { checkCredentials, toWebSocketUrl } from "./network.js";
import { escapeText } from "./text.js";

/** The assumed latency of an endpoint that has not been measured within `MEMORY_MS`. */
const DEFAULT_LATENCY_MS = 50;
const MEMORY_MS = 600_000;
/** No correct answer is nested nearly as deeply, and a few thousand levels overflow the stack of `JSON.stringify`. */
const MAX_NESTING_DEPTH = 64;
/** It has the code with which a node refuses an answer that exceeds its own limit. */
export const OVERSIZED_ANSWER_ERROR = {
  code: -32008,
  message: "the answer exceeds viem's size limit",
  data: undefined,
};

function exceedsDepth(value: unknown, maxDepth: number): boolean {
  if (typeof value !== "object" || value === null) return false;
  return maxDepth === 0 || Object.values(value).some((child) => exceedsDepth(child, maxDepth - 1));
}

export class Endpoint {
  /** The URL's origin, which has no credentials. */
  readonly name: string;
  readonly #url: URL;
  readonly #headers: Record<string, string> = {};
  #sample = { latencyMs: DEFAULT_LATENCY_MS, isHung: false, timeMs: 0 };
  #isIdentified = false;

  constructor(
    url: string,
    readonly chainId: number,
    readonly networkId: Hash,
  ) {
    try {
      this.#url = new URL(url);
      const { username, password, pathname, search, hash } = this.#url;
      // What was parsed as the host is then likely a user name and the start of a password.
      if ((pathname + search + hash).includes("@")) throw new RangeError();
      // `btoa` takes one character for each byte, so an escape is not decoded as UTF-8.
      const decodeByte = (_: string, digits: string) => String.fromCharCode(parseInt(digits, 16));
      const credentials = `${username}:${password}`.replace(/%([\da-f]{2})/gi, decodeByte);
      if (username || password) this.#headers.Authorization = `Basic ${btoa(credentials)}`;
    } catch {
      throw new RangeError(`an RPC URL of chain ${chainId} is malformed; percent-encode /, ?, # and @ in a password`);
    }
    checkCredentials(url, chainId);
    this.name = this.#url.origin;
  }

  get latencyMs(): number {
    return this.#isRemembered() ? this.#sample.latencyMs : DEFAULT_LATENCY_MS;
  }

  /** Whether a request has timed out, and none has been answered since. */
  get isHung(): boolean {
    return this.#isRemembered() && this.#sample.isHung;
  }

  hasSameUrl(other: Endpoint): boolean {
    return this.#getPlainUrl() === other.#getPlainUrl();
  }

  recordLatency(latencyMs: number, isHung = false): void {
    this.#sample = { latencyMs, isHung, timeMs: performance.now() };
  }

  /** Returns the result of `method`. A JSON-RPC error is thrown as an `RpcRequestError`. */
  async request(method: string, params: unknown, signal: AbortSignal): Promise<any> {
    const { result, error } = await getHttpRpcClient(this.#getPlainUrl())
      .request({ body: { method, params }, fetchOptions: { headers: this.#headers, signal }, timeout: 0 })
      .catch((cause) => {
        // A refusal, which other correct nodes repeat. As a failure, it would leave a liar's short answer unopposed.
        if (cause.name === "ResponseBodyTooLargeError") return { result: null, error: OVERSIZED_ANSWER_ERROR };
        // Another node may be behind the URL by the next connection.
        this.#isIdentified &&= signal.aborted;
        // viem's error has the whole URL, whose path can hold an access token.
        throw new Error(
          escapeText(String(cause instanceof BaseError ? (cause.details ?? cause.shortMessage) : cause.message)),
        );
      });
    checkCondition(error || result !== undefined, "the answer has neither a result nor an error");
    checkCondition(
      !exceedsDepth(error || result, MAX_NESTING_DEPTH),
      `the answer has over ${MAX_NESTING_DEPTH} levels`,
    );
    if (!error) return result;
    const escapedError = { code: error.code, message: escapeText(String(error.message)), data: error.data };
    throw new RpcRequestError({ body: { method }, error: escapedError, url: this.name });
  }

  /** Fails unless the node says that it serves this chain of this network. Answers with a proof need no such check. */
  async checkIdentity(signal: AbortSignal): Promise<void> {
    if (this.#isIdentified) return;
    const status = await this.request("interlane_getNodeStatus", [], signal);
    checkEqual("network", this.networkId, status?.networkId);
    checkEqual("chain", this.chainId, status.chainId);
    this.#isIdentified = true;
  }

  /** Calls `onUpdate` whenever the message with `id` takes a step on this chain. Returns a function that unsubscribes. */
  watchMessage(id: Hash, onUpdate: () => void): () => void {
    // Only `ws` takes the third argument. It would send the URL's credentials undecoded.
    const socket: WebSocket = Reflect.construct(WebSocket, [
      toWebSocketUrl(this.#url.href),
      [],
      { headers: this.#headers },
    ]);
    socket.onopen = () =>
      socket.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "interlane_subscribeMessage", params: [id] }));
    socket.onmessage = onUpdate;
    // The caller also polls, so a failed subscription costs only time.
    socket.onerror = () => {};
    // A closing handshake with a hung node would keep a Node.js process alive.
    return () => ("terminate" in socket ? (socket.terminate as () => void)() : socket.close());
  }

  #getPlainUrl(): string {
    return this.name + this.#url.pathname + this.#url.search;
  }

  #isRemembered(): boolean {
    return performance.now() - this.#sample.timeMs < MEMORY_MS;
  }
}
