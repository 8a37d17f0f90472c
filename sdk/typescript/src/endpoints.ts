/** Endpoint selection. Every request that a node answers at once goes through `Endpoints.query`. */

import { RpcRequestError, type Hash } from "viem";
import { Endpoint } from "./endpoint.js";
import { EndpointError, UnknownEpochError } from "./errors.js";
import { computeNetworkId } from "./genesis.js";
import type { ChainEntry, NetworkFile } from "./network.js";
import { runWithSignal, sleep } from "./polling.js";
import { escapeText } from "./text.js";
import { getValidatorEpochs } from "./validator-epochs.js";

const DEFAULT_REQUEST_TIMEOUT_MS = 5000;
/** Latencies are also ranked in steps of this, so that equally fast endpoints keep the order of `network.json`. */
const MIN_HEDGE_DELAY_MS = 25;
const MAX_HEDGE_DELAY_MS = 500;
/** A failure counts as at least this latency. A dead endpoint is cheaper to try than a hung one. */
const FAILURE_LATENCY_MS = 100;
/** How long a request outlives its query, which keeps the connection of a healthy endpoint open. */
const ABORT_DELAY_MS = 250;
/** The first delay before a held call is repeated on an endpoint that did not hold it. */
const MIN_REPEAT_DELAY_MS = 100;

/** One query's access to one endpoint. */
export interface Connection {
  request(method: string, params?: unknown): Promise<any>;
  checkIdentity(): Promise<void>;
}

export interface Query<T> {
  /** Names the query in its error. */
  subject: string;
  /** Returns one endpoint's reply, or throws if it has no usable one. */
  fetchReply(connection: Connection): Promise<T>;
  /** Returns how many more replies are needed, at the least. */
  countMissing(replies: T[]): number;
  /** With this many replies, fewer than enough are safe too, so endpoints known to be slow are not waited for. */
  minReplies?: number;
  /** Returns how many of `replies` count towards `minReplies`. Default: all. */
  countReplies?(replies: T[]): number;
  /** Returns whether `replies` need a tie-breaker, so that an endpoint that has timed out before is waited for too. */
  isDisputed?(replies: T[]): boolean;
  /** How long a healthy node may hold the request. Its duration then says nothing about the node. */
  holdMs?: number;
  /** How long a node usually holds it, after which another endpoint is asked. */
  expectedHoldMs?: number;
  /** Whether to keep the order of `network.json`, whatever the latencies, so that processes ask the same ones. */
  isOrdered?: boolean;
}

/** All transports and clients of one `NetworkFile` share what they learn about its endpoints. */
const endpointsByNetwork = new WeakMap<NetworkFile, Map<ChainEntry, Endpoint[]>>();

/** The endpoints of one chain. */
export class Endpoints {
  readonly #endpoints: Endpoint[];

  constructor(
    readonly network: NetworkFile,
    readonly entry: ChainEntry,
    readonly requestTimeoutMs: number = DEFAULT_REQUEST_TIMEOUT_MS,
  ) {
    const chains = endpointsByNetwork.get(network) ?? new Map<ChainEntry, Endpoint[]>();
    // A repeated URL counts once, so that no node agrees with itself.
    const createEndpoints = (networkId: Hash) =>
      entry.rpcUrls
        .map((url) => new Endpoint(url, entry.chainId, networkId))
        .filter((endpoint, index, all) => all.findIndex((other) => other.hasSameUrl(endpoint)) === index);
    this.#endpoints = chains.get(entry) ?? createEndpoints(computeNetworkId(network.genesis));
    endpointsByNetwork.set(network, chains.set(entry, this.#endpoints));
  }

  get count(): number {
    return this.#endpoints.length;
  }

  get majority(): number {
    return Math.floor(this.count / 2) + 1;
  }

  /**
   * Returns enough replies, or else all that there are. Throws an `EndpointError` if there is none.
   *
   * It asks as many of the fastest endpoints as replies are missing, and one more after each hedge delay.
   */
  query<T>({
    subject,
    fetchReply,
    countMissing,
    minReplies = Infinity,
    countReplies,
    isDisputed,
    holdMs = 0,
    expectedHoldMs = 0,
    isOrdered = false,
  }: Query<T>): Promise<T[]> {
    const unasked = isOrdered ? [...this.#endpoints] : this.#rankEndpoints();
    const fastestMs = this.#rankEndpoints()[0]?.latencyMs ?? 0;
    const hedgeDelayMs = Math.min(Math.max(2 * fastestMs, MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS);
    const running = new Map<Endpoint, { startMs: number; controller: AbortController }>();
    const [replies, errors]: [T[], Error[]] = [[], []];
    let hedgeTimer: ReturnType<typeof setTimeout> | undefined;
    let isFinished = false;

    return new Promise((resolve, reject) => {
      const finishQuery = () => {
        isFinished = true;
        for (const [endpoint, { startMs, controller }] of running) {
          const overdueMs = 2 * (performance.now() - startMs - expectedHoldMs);
          endpoint.recordLatency(Math.max(endpoint.latencyMs, overdueMs), endpoint.isHung);
          setTimeout(() => controller.abort(), ABORT_DELAY_MS);
        }
        if (replies.length > 0) return resolve([...replies]);
        const reasons = errors.map(({ message }) => message).join("; ");
        reject(
          new EndpointError(
            errors,
            `${subject} failed on every endpoint of ${escapeText(this.entry.name)}: ${reasons}`,
          ),
        );
      };

      const startRequest = (endpoint: Endpoint) => {
        const controller = new AbortController();
        running.set(endpoint, { startMs: performance.now(), controller });
        void this.#measureRequest(endpoint, fetchReply, controller, holdMs)
          .then(
            (reply) => replies.push(reply),
            (error) => errors.push(error),
          )
          .then(() => running.delete(endpoint) && advanceQuery(false))
          .catch(reject);
      };

      const advanceQuery = (isOverdue: boolean) => {
        if (isFinished) return;
        clearTimeout(hedgeTimer);
        const missingCount = countMissing(replies);
        const remaining = [...running.keys(), ...unasked];
        // One fast liar must not end the wait for several slow endpoints.
        const isSkippable = ({ isHung, latencyMs }: Endpoint) =>
          (isHung && replies.length >= Math.min(2, remaining.length)) ||
          (latencyMs >= ABORT_DELAY_MS && (countReplies?.(replies) ?? replies.length) >= minReplies);
        const isOnlySlowLeft = !isDisputed?.(replies) && remaining.every(isSkippable);
        const isExhausted = unasked.length === 0 && (running.size === 0 || (isOverdue && isOnlySlowLeft));
        if (missingCount <= 0 || isExhausted) return finishQuery();
        const isPrompt = ({ startMs }: { startMs: number }) =>
          performance.now() - startMs < expectedHoldMs + hedgeDelayMs;
        const promptCount = isOverdue ? 0 : [...running.values()].filter(isPrompt).length;
        unasked.splice(0, Math.max(0, missingCount - promptCount)).forEach(startRequest);
        if (isOnlySlowLeft) hedgeTimer = setTimeout(advanceQuery, hedgeDelayMs, true);
        else if (unasked.length > 0) hedgeTimer = setTimeout(advanceQuery, expectedHoldMs + hedgeDelayMs, true);
      };

      advanceQuery(false);
    });
  }

  /** Returns what `verify` makes of `count` answers that it accepts, or of as many as there are. */
  fetchVerified<T>(method: string, params: unknown[], verify: (result: any) => T, count: number = 1): Promise<T[]> {
    return this.query({
      subject: method,
      fetchReply: async ({ request }) => verify(await request(method, params)),
      countMissing: (replies) => count - replies.length,
      minReplies: 2,
    });
  }

  /**
   * Returns what `verify` makes of the first answer that is not null. An endpoint can withhold an answer, so the
   * result is null only if a majority says so, or `minDenials` do and the others fail.
   */
  async findVerified<T>(
    method: string,
    params: unknown[],
    verify: (result: any) => T | Promise<T>,
    minDenials: number = Math.min(2, this.count),
  ): Promise<T | null> {
    const replies = await this.query<T | null>({
      subject: method,
      fetchReply: ({ request }) => request(method, params).then((result) => (result === null ? null : verify(result))),
      countMissing: (replies) => {
        if (replies.some((reply) => reply !== null)) return 0;
        return replies.length === 0 ? 1 : this.majority - replies.length;
      },
      minReplies: 2,
    });
    const found = replies.find((reply) => reply !== null) ?? null;
    if (found !== null || replies.length >= minDenials) return found;
    const chainName = escapeText(this.entry.name);
    throw new EndpointError([], `only one endpoint of ${chainName} answered ${method}, so its null is not believed`);
  }

  /**
   * Repeats a call that a node holds for up to `holdMs` on the two fastest endpoints, until `verify` makes a value of an
   * answer. No endpoint delays the other. It ends only with a value or with `signal`.
   */
  waitForVerified<T extends object>(
    { method, params, holdMs }: { method: string; params: unknown[]; holdMs: number },
    verify: (result: any) => T | null,
    signal: AbortSignal,
  ): Promise<T> {
    const repeatCall = async (endpoint: Endpoint) => {
      for (let delayMs = MIN_REPEAT_DELAY_MS; !signal.aborted; delayMs = Math.min(2 * delayMs, holdMs)) {
        const startMs = performance.now();
        const sendCall = (callSignal: AbortSignal) => {
          const request = (name: string, parameters?: unknown) => endpoint.request(name, parameters, callSignal);
          return this.#followHandovers(request, () => request(method, params).then(verify));
        };
        const value = await runWithSignal(signal, sendCall, holdMs + this.requestTimeoutMs).catch(() => null);
        if (value) return value;
        await sleep(startMs + delayMs - performance.now(), signal);
      }
      throw signal.reason;
    };
    return Promise.any(this.#rankEndpoints().slice(0, 2).map(repeatCall));
  }

  /** Subscribes to the message with `id` on the two fastest endpoints. Returns the functions that unsubscribe. */
  watchMessage(id: Hash, onUpdate: () => void): (() => void)[] {
    return this.#rankEndpoints()
      .slice(0, 2)
      .map((endpoint) => endpoint.watchMessage(id, onUpdate));
  }

  /** Runs `fetchReply`. If a proof needs later handovers, it fetches those with `request`, and runs it again. */
  async #followHandovers<T>(request: Connection["request"], fetchReply: () => Promise<T>): Promise<T> {
    try {
      return await fetchReply();
    } catch (error) {
      if (!(error instanceof UnknownEpochError)) throw error;
      const epochs = getValidatorEpochs(this.network);
      for (let knownCount = 0; knownCount < epochs.count && epochs.count <= error.epoch;) {
        knownCount = epochs.count;
        for (const handover of await request("interlane_getHandovers", [knownCount])) epochs.addHandover(handover);
      }
      return fetchReply();
    }
  }

  #rankEndpoints(): Endpoint[] {
    const getRank = ({ latencyMs }: Endpoint) => Math.floor(latencyMs / MIN_HEDGE_DELAY_MS);
    return [...this.#endpoints].sort((left, right) => getRank(left) - getRank(right));
  }

  /** Runs `fetchReply` with a timeout for each of its requests, and records how `endpoint` did. */
  async #measureRequest<T>(
    endpoint: Endpoint,
    fetchReply: Query<T>["fetchReply"],
    controller: AbortController,
    holdMs: number,
  ): Promise<T> {
    let [latencyMs, hasTimedOut] = [0, false];
    const runTimed = async <R>(send: (signal: AbortSignal) => Promise<R>) => {
      const startMs = performance.now();
      const timer = setTimeout(() => {
        hasTimedOut = true;
        controller.abort();
      }, this.requestTimeoutMs + holdMs);
      return send(controller.signal).finally(() => {
        clearTimeout(timer);
        latencyMs = Math.max(latencyMs, performance.now() - startMs);
      });
    };
    try {
      const connection: Connection = {
        request: (method, params = []) => runTimed((signal) => endpoint.request(method, params, signal)),
        checkIdentity: () => runTimed((signal) => endpoint.checkIdentity(signal)),
      };
      const reply = await this.#followHandovers(connection.request, () => fetchReply(connection));
      if (holdMs === 0) endpoint.recordLatency(latencyMs);
      return reply;
    } catch (cause) {
      const isAbandoned = controller.signal.aborted && !hasTimedOut;
      if (!isAbandoned) endpoint.recordLatency(Math.max(latencyMs, FAILURE_LATENCY_MS), hasTimedOut);
      else endpoint.recordLatency(Math.max(endpoint.latencyMs, 2 * (latencyMs - holdMs)), endpoint.isHung);
      const reason = cause instanceof RpcRequestError ? cause.details : String((cause as Error).message);
      const text = hasTimedOut ? `no answer within ${this.requestTimeoutMs} ms` : escapeText(reason);
      throw new Error(`${endpoint.name}: ${text}`, { cause });
    }
  }
}
