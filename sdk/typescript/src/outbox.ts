/** What this process has signed for one chain, and the submission of it. */

import { keccak256, parseTransaction, RpcRequestError, stringToBytes, type Address, type Hash, type Hex } from "viem";
import { fetchAnswer, UNCONFIRMED_CODE, type Answer } from "./agreement.js";
import { BoundedMap } from "./bounded-map.js";
import type { Connection, Endpoints } from "./endpoints.js";
import { checkCondition, EndpointError } from "./errors.js";
import { getRetryIntervalMs, type ChainEntry } from "./network.js";
import { verifyTransactionBody, type Payment, type SignedTransaction } from "./payment.js";
import { enforceLimit, sleep, type TimeLimit } from "./polling.js";
import { escapeText } from "./text.js";

const MAX_RESERVATIONS = 65_536;
const MAX_PAYMENTS = 10_000;
const REPEAT_WINDOW_MS = 1_000;
/** How much later than usual a sequential submission is hedged. */
const SEQUENTIAL_HOLD_MS = 250;
/** The time that a process which has taken a nonce on one endpoint gets to reach the next, in a stall by hedging. */
const RIVAL_DELAY_MS = 2 * SEQUENTIAL_HOLD_MS;
const TAKEN_NONCE_PATTERN = /^(replacement transaction underpriced|nonce too low)/;
const MAX_SALT = 4096;

/** No refusal is final, because any endpoint that saw the bytes can still have them executed. */
export type Submission =
  { isAdmitted: true; answerCount: number } | { isAdmitted: false; cause: RpcRequestError | EndpointError };

/** Shared by all transports and clients of a chain, so that they never pick the same nonce. */
const statesByChain = new WeakMap<ChainEntry, ReturnType<typeof createState>>();

function createState() {
  return {
    salt: BigInt(1 + (crypto.getRandomValues(new Uint32Array(1))[0] % MAX_SALT)),
    /** When each sender's nonce was last used, and by which transaction. */
    reservations: new BoundedMap<string, { timeMs: number; hash: Hash | null }>(MAX_RESERVATIONS),
    /** The most that each payment or transport transaction can take from the native balance, by sender and nonce. */
    costs: new BoundedMap<string, bigint>(MAX_RESERVATIONS),
    payments: new BoundedMap<Hash, Payment>(MAX_PAYMENTS),
    /** The transactions for which a transport has returned a hash, or a synchronous send's error 4, by sender and nonce. */
    acknowledged: new BoundedMap<string, SignedTransaction>(MAX_PAYMENTS),
    /** Until when a transport takes the same bytes for an equal transaction, and not for a retry. */
    repeatDeadlines: new BoundedMap<Hash, number>(MAX_PAYMENTS),
    /** How often a transport has chosen one nonce for equal transactions, by `computeFillKey`. */
    fillCounts: new BoundedMap<Hash, number>(MAX_RESERVATIONS),
    /** The last of each sender's waiting signers. */
    signers: new Map<string, Promise<unknown>>(),
  };
}

const formatKey = (sender: Address, nonce: number) => `${sender.toLowerCase()} ${nonce}`;

/** The fields of a transaction that only its caller chooses. */
interface Call {
  to?: Address | null;
  value?: bigint | Hex;
  data?: Hex;
}

function computeFillKey(sender: Address, nonce: number, { to, value, data }: Call): Hash {
  const text = `${formatKey(sender, nonce)} ${to ?? ""} ${BigInt(value ?? 0)} ${data ?? "0x"}`;
  return keccak256(stringToBytes(text.toLowerCase()));
}

export class TransactionOutbox {
  readonly #state: ReturnType<typeof createState>;

  constructor(readonly endpoints: Endpoints) {
    this.#state = statesByChain.get(endpoints.entry) ?? createState();
    statesByChain.set(endpoints.entry, this.#state);
  }

  /** A small number that differs between processes. Added to a limit, it gives their equal transactions other hashes. */
  get salt(): bigint {
    return this.#state.salt;
  }

  getPayment(hash: Hash): Payment | undefined {
    return this.#state.payments.get(hash);
  }

  /** Returns the most that this process's payments of `sender` with the nonces `startNonce..endNonce` can cost. */
  sumCosts(sender: Address, startNonce: number, endNonce: number): bigint {
    let sum = 0n;
    for (let nonce = Math.max(startNonce, endNonce - MAX_RESERVATIONS); nonce < endNonce; nonce++) {
      sum += this.#state.costs.get(formatKey(sender, nonce)) ?? 0n;
    }
    return sum;
  }

  addPayment(payment: Payment, cost: bigint): void {
    this.#reserveNonce(payment);
    this.#state.costs.set(formatKey(payment.sender, payment.nonce), cost);
    if (payment.hash) this.#state.payments.set(payment.hash, payment);
  }

  /** Records that a transport has chosen `nonce` for `call`. */
  addFill(sender: Address, nonce: number, call: Call): void {
    const key = computeFillKey(sender, nonce, call);
    this.#state.fillCounts.set(key, (this.#state.fillCounts.get(key) ?? 0) + 1);
  }

  /**
   * Submits `transaction`, or returns null if this process is sending the same bytes or has just sent them. Bytes that
   * were filled twice may be signed again after any delay, so they succeed only once.
   */
  async submitOnce(transaction: SignedTransaction): Promise<Submission | null> {
    const { repeatDeadlines, costs, fillCounts } = this.#state;
    if (performance.now() < (repeatDeadlines.get(transaction.hash) ?? 0)) return null;
    repeatDeadlines.set(transaction.hash, Infinity);
    const fields = parseTransaction(transaction.raw);
    const { value = 0n, gas = 0n, gasPrice = 0n, maxFeePerGas = gasPrice } = fields;
    const key = formatKey(transaction.sender, transaction.nonce);
    const [previousCost, cost] = [costs.get(key) ?? 0n, value + gas * maxFeePerGas];
    costs.set(key, cost);
    const submission = await this.submitTransaction(transaction, 2, true);
    // A refused replacement leaves the earlier transaction in the pools.
    costs.set(key, submission.isAdmitted ? cost : previousCost);
    const fillCount = fillCounts.get(computeFillKey(transaction.sender, transaction.nonce, fields)) ?? 0;
    const windowMs = fillCount > 1 ? Infinity : REPEAT_WINDOW_MS;
    repeatDeadlines.set(transaction.hash, submission.isAdmitted ? performance.now() + windowMs : 0);
    return submission;
  }

  /** Keeps `transaction` even if all nodes lose it, because an equal one with its nonce would get its receipt. */
  addAcknowledged(transaction: SignedTransaction): void {
    this.#state.acknowledged.set(formatKey(transaction.sender, transaction.nonce), transaction);
  }

  /** Returns the first nonce from `nonce`, which nodes reported at `readMs`, that they cannot have overlooked. */
  skipReservedNonces(sender: Address, nonce: number, readMs: number): number {
    const oldestMs = readMs - getRetryIntervalMs(this.endpoints.network.genesis);
    while ((this.#state.reservations.get(formatKey(sender, nonce))?.timeMs ?? -Infinity) > oldestMs) nonce++;
    return nonce;
  }

  /**
   * Like `skipReservedNonces`, but also skips an older transaction of this process that was acknowledged or that some
   * node has. That one is submitted again, so that it leaves no gap, and its nonce is free only if nodes refuse it.
   */
  async findUnusedNonce(sender: Address, nonce: number, readMs: number): Promise<number> {
    for (; ; nonce++) {
      nonce = this.skipReservedNonces(sender, nonce, readMs);
      const key = formatKey(sender, nonce);
      const hash = this.#state.reservations.get(key)?.hash;
      const transaction =
        this.#state.acknowledged.get(key) ?? (hash && (await this.findTransaction(hash).catch(() => null)));
      if (!transaction) return nonce;
      const submission = await this.submitTransaction(transaction, this.endpoints.count);
      if (submission.isAdmitted) continue;
      this.releaseNonce(transaction);
      if (submission.cause instanceof EndpointError) throw submission.cause;
      this.#state.acknowledged.delete(key);
      return nonce;
    }
  }

  /** A transaction that has not executed may be in only one pool, so every endpoint is asked. */
  async findTransaction(hash: Hash): Promise<SignedTransaction | null> {
    const transactions = await this.endpoints.query({
      subject: "eth_getTransactionByHash",
      fetchReply: (connection) => this.fetchTransaction(connection, hash),
      countMissing: (replies) => (replies.some(Boolean) ? 0 : this.endpoints.count - replies.length),
    });
    const transaction = transactions.find(Boolean) ?? null;
    if (transaction || transactions.length >= Math.min(2, this.endpoints.count)) return transaction;
    throw new EndpointError([], `only one endpoint could search for transaction ${hash}, so its null is not believed`);
  }

  async fetchTransaction({ request }: Pick<Connection, "request">, hash: Hash): Promise<SignedTransaction | null> {
    const result = await request("eth_getTransactionByHash", [hash]);
    const transaction = result === null ? null : await verifyTransactionBody(result, hash);
    return transaction?.chainId === this.endpoints.entry.chainId ? transaction : null;
  }

  /**
   * Runs `sign` after the earlier calls for `sender`, so that one that fails leaves no gap in the nonces. If those
   * last until `limit`, it throws, and `sign` never runs.
   */
  async runInOrder<T>(sender: Address | `${Address} forced`, limit: TimeLimit, sign: () => Promise<T>): Promise<T> {
    const [{ signers }, key] = [this.#state, sender.toLowerCase()];
    const previous = signers.get(key) ?? Promise.resolve();
    const message = "an earlier payment of the account is still in progress, so nothing was signed";
    const result = enforceLimit(previous, limit, message).then(sign);
    const settled: Promise<unknown> = Promise.allSettled([previous, result]).then(
      () => signers.get(key) === settled && signers.delete(key),
    );
    signers.set(key, settled);
    return result;
  }

  /**
   * Hands `transaction` to `count` endpoints. Two by default, because one can accept it and drop it. With
   * `isSequential`, of several processes that use one nonce, all but one are refused by each endpoint. Without
   * it, a saturated endpoint may queue the bytes unchecked, which does not count as an admission.
   */
  async submitTransaction(
    transaction: Pick<SignedTransaction, "sender" | "nonce"> & { raw: Hex },
    count: number = 2,
    isSequential: boolean = false,
  ): Promise<Submission> {
    this.#reserveNonce({ ...transaction, hash: keccak256(transaction.raw) });
    const method = "eth_sendRawTransaction";
    const countAgreeing = (answers: Answer[]) => {
      const refusalCount = answers.filter(({ error }) => error).length;
      return Math.max(refusalCount, answers.length - refusalCount);
    };
    let hasRival = false;
    const checkError = (error?: { details?: string }) => {
      hasRival ||= isSequential && TAKEN_NONCE_PATTERN.test(error?.details ?? "");
    };
    const fetchReply = async (connection: Connection) => {
      // A transport's caller is plain viem, which would throw on the error of a queued transaction, and sign again.
      const request = () => this.#sendQueueable(connection, transaction);
      const reply = fetchAnswer(isSequential ? connection : { ...connection, request }, method, [transaction.raw]);
      await reply.then(({ error }) => checkError(error), checkError);
      return reply;
    };
    const queryEndpoints = (stopsAtRival: boolean) =>
      this.endpoints.query({
        subject: method,
        fetchReply,
        countMissing: (answers) => {
          if (stopsAtRival && hasRival) return 0;
          return isSequential && answers.length === 0 ? 1 : count - countAgreeing(answers);
        },
        ...(isSequential && { isOrdered: true, expectedHoldMs: SEQUENTIAL_HOLD_MS }),
        minReplies: 2,
        countReplies: countAgreeing,
      });
    try {
      // The delay is outside a query, whose hedges would otherwise reach all endpoints together.
      let answers = await queryEndpoints(true).catch((error) => (hasRival ? [] : Promise.reject(error)));
      if (hasRival && answers.filter(({ error }) => !error).length < count) {
        await sleep(RIVAL_DELAY_MS);
        answers = await queryEndpoints(false);
      }
      const refusals = answers.flatMap(({ error }) => error ?? []);
      const isAdmitted = refusals.length === 0 || answers.length - refusals.length >= 2;
      if (!isAdmitted && refusals.length < Math.min(2, this.endpoints.count)) {
        // viem would turn the refusal's text into a definite error.
        throw new EndpointError(refusals, "one endpoint refused the transaction, and no second one agrees");
      }
      return isAdmitted ? { isAdmitted, answerCount: answers.length } : { isAdmitted, cause: refusals[0] };
    } catch (cause) {
      return { isAdmitted: false, cause: cause as EndpointError };
    }
  }

  /** Acts like `eth_sendRawTransaction`, through the method that lets a node queue `transaction` unchecked. */
  async #sendQueueable({ request }: Connection, transaction: Pick<SignedTransaction, "sender" | "nonce" | "raw">) {
    const method = "interlane_sendRawTransactions";
    const results = await request(method, [[transaction.raw]]);
    checkCondition(Array.isArray(results) && results.length === 1 && results[0], "expected a list of one result");
    if (typeof results[0] === "string") return results[0];
    const { code, message, data } = results[0];
    // No lookup finds a queued transaction, so its nonce is reserved past the next submission.
    if (code === UNCONFIRMED_CODE) {
      const delayMs = 2 * getRetryIntervalMs(this.endpoints.network.genesis);
      this.#reserveNonce({ ...transaction, hash: keccak256(transaction.raw) }, delayMs);
    }
    const [error, url] = [
      { code, message: escapeText(String(message)), data },
      `chain ${this.endpoints.entry.chainId}`,
    ];
    throw new RpcRequestError({ body: { method }, error, url });
  }

  releaseNonce({ sender, nonce }: Pick<Payment, "sender" | "nonce">): void {
    this.#state.reservations.delete(formatKey(sender, nonce));
  }

  #reserveNonce({ sender, nonce, hash }: Pick<Payment, "sender" | "nonce" | "hash">, delayMs: number = 0): void {
    this.#state.reservations.set(formatKey(sender, nonce), { timeMs: performance.now() + delayMs, hash });
  }
}
