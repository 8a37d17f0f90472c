/** Waits that repeat a read. */

import { EndpointError, TimeoutError } from "./errors.js";

/** The node that sent an update may be ahead of those that are read, so the next reads follow soon. */
const UPDATE_RETRY_MS = 100;
/** How long a read may continue after the timeout of its wait. */
const GRACE_PERIOD_MS = 1000;
/** A longer `setTimeout` fires at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;

export interface WaitOptions {
  /** Default: 3 minutes plus 20 finality waits. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

/** When an operation ends, by `performance.now()`, unless `signal` ends it sooner. */
export interface TimeLimit {
  deadlineMs: number;
  signal?: AbortSignal;
}

export function getTimeoutMs({ timeoutMs }: WaitOptions, finalityWaitMs: number): number {
  return timeoutMs ?? 180_000 + 20 * finalityWaitMs;
}

/** Resolves after `delayMs`, or as soon as `signal` is aborted. */
export function sleep(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finishSleep = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finishSleep);
      resolve();
    };
    const timer = setTimeout(finishSleep, signal?.aborted ? 0 : Math.max(0, delayMs));
    signal?.addEventListener("abort", finishSleep);
  });
}

/**
 * Calls `run` with a signal that is aborted with `signal`, after `timeoutMs`, or once `run` has ended. In Node.js 20,
 * `AbortSignal.any` lets the garbage collector remove a timeout signal, which then never fires.
 */
export async function runWithSignal<T>(
  signal: AbortSignal | undefined,
  run: (childSignal: AbortSignal) => Promise<T>,
  timeoutMs?: number,
): Promise<T> {
  const controller = new AbortController();
  const abortChild = () => controller.abort(signal?.reason);
  const timer = timeoutMs === undefined ? undefined : setTimeout(abortChild, Math.min(timeoutMs, MAX_TIMER_MS));
  signal?.addEventListener("abort", abortChild);
  if (signal?.aborted) abortChild();
  try {
    return await run(controller.signal);
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", abortChild);
    abortChild();
  }
}

/** Returns the result of `promise`, or null after `timeoutMs` plus the grace period, or once `signal` is aborted. */
export async function limitTime<T>(
  promise: Promise<T>,
  timeoutMs: number = 0,
  signal?: AbortSignal,
): Promise<T | null> {
  const delayMs = Math.min(Math.max(0, timeoutMs) + GRACE_PERIOD_MS, MAX_TIMER_MS);
  return runWithSignal(signal, (childSignal) => Promise.race([promise, sleep(delayMs, childSignal).then(() => null)]));
}

/** Returns the result of `promise`, or throws the signal's reason or a `TimeoutError` with `message` at `limit`. */
export async function enforceLimit<T>(promise: Promise<T>, limit: TimeLimit, message: string): Promise<T> {
  const wrapped = promise.then((value) => ({ value }));
  const result = await limitTime(wrapped, limit.deadlineMs - performance.now(), limit.signal);
  if (result) return result.value;
  limit.signal?.throwIfAborted();
  throw new TimeoutError(message);
}

/** Returns the result of `promise`, or throws the reason of `signal` once it is aborted. */
export function rejectOnAbort<T>(promise: Promise<T>, signal?: AbortSignal): Promise<T> {
  return enforceLimit(promise, { deadlineMs: Infinity, signal }, "the operation has not ended");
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
  let delayMs = intervalMs;
  const onUpdate = () => {
    delayMs = Math.min(intervalMs, UPDATE_RETRY_MS);
    endInterval();
  };
  const unsubscribers = subscribe?.(onUpdate) ?? [];
  signal?.addEventListener("abort", onUpdate);
  try {
    for (let cause: unknown; ; clearTimeout(timer)) {
      signal?.throwIfAborted();
      // The interval starts before the read, so an update that arrives during the read is not lost.
      const interval = new Promise<void>((resolve) => {
        endInterval = resolve;
        timer = setTimeout(resolve, Math.max(0, Math.min(delayMs, deadline - performance.now())));
      });
      delayMs = Math.min(intervalMs, 2 * delayMs);
      try {
        const value = await limitTime(read(), deadline - performance.now(), signal);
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
