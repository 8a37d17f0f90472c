/** What this process has signed for one chain, and the submission of it. */

import type { Address, Hash, Hex, RpcRequestError } from "viem";
import { fetchAnswer } from "./agreement.js";
import { BoundedMap } from "./bounded-map.js";
import type { Endpoints } from "./endpoints.js";
import type { EndpointError } from "./errors.js";
import { getRetryIntervalMs, type ChainEntry } from "./network.js";
import type { Payment, SignedTransaction } from "./payment.js";

const MAX_RESERVATIONS = 65_536;
const MAX_PAYMENTS = 10_000;

/** No refusal is final, because any endpoint that saw the bytes can still have them executed. */
export type Submission = { isAdmitted: true } | { isAdmitted: false; cause: RpcRequestError | EndpointError };

/** Shared by all transports and clients of a chain, so that they never pick the same nonce. */
const statesByChain = new WeakMap<ChainEntry, ReturnType<typeof createState>>();

function createState() {
  return {
    /** When each sender's nonce was last used. */
    reservations: new BoundedMap<string, number>(MAX_RESERVATIONS),
    payments: new BoundedMap<Hash, Payment>(MAX_PAYMENTS),
    /** The last of each sender's waiting signers. */
    signers: new Map<string, Promise<unknown>>(),
  };
}

const formatKey = (sender: Address, nonce: number) => `${sender.toLowerCase()} ${nonce}`;

export class TransactionOutbox {
  readonly #state: ReturnType<typeof createState>;

  constructor(readonly endpoints: Endpoints) {
    this.#state = statesByChain.get(endpoints.entry) ?? createState();
    statesByChain.set(endpoints.entry, this.#state);
  }

  getPayment(hash: Hash): Payment | undefined {
    return this.#state.payments.get(hash);
  }

  addPayment(payment: Payment): void {
    this.#reserveNonce(payment);
    if (payment.hash) this.#state.payments.set(payment.hash, payment);
  }

  /** Returns the first nonce from `nonce`, which nodes reported at `readMs`, that they cannot have overlooked. */
  skipReservedNonces(sender: Address, nonce: number, readMs: number): number {
    const oldestMs = readMs - getRetryIntervalMs(this.endpoints.network.genesis);
    while ((this.#state.reservations.get(formatKey(sender, nonce)) ?? -Infinity) > oldestMs) nonce++;
    return nonce;
  }

  /** Runs `sign` after the earlier calls for `sender`, so that one that fails leaves no gap in the nonces. */
  runInOrder<T>(sender: Address, sign: () => Promise<T>): Promise<T> {
    const [{ signers }, key] = [this.#state, sender.toLowerCase()];
    const result = (signers.get(key) ?? Promise.resolve()).then(sign);
    const settled: Promise<unknown> = result
      .catch(() => {})
      .then(() => signers.get(key) === settled && signers.delete(key));
    signers.set(key, settled);
    return result;
  }

  /** Hands `transaction` to `count` endpoints. Two by default, because one can accept it and drop it. */
  async submitTransaction(
    transaction: Pick<SignedTransaction, "sender" | "nonce"> & { raw: Hex },
    count: number = 2,
  ): Promise<Submission> {
    this.#reserveNonce(transaction);
    const method = "eth_sendRawTransaction";
    try {
      const answers = await this.endpoints.query({
        subject: method,
        fetchReply: (connection) => fetchAnswer(connection, method, [transaction.raw]),
        countMissing: (answers) => {
          const refusalCount = answers.filter(({ error }) => error).length;
          return count - Math.max(refusalCount, answers.length - refusalCount);
        },
        minReplies: 1,
      });
      const refusals = answers.flatMap(({ error }) => error ?? []);
      const isAdmitted = refusals.length === 0 || answers.length - refusals.length >= 2;
      return isAdmitted ? { isAdmitted } : { isAdmitted, cause: refusals[0] };
    } catch (cause) {
      return { isAdmitted: false, cause: cause as EndpointError };
    }
  }

  releaseNonce({ sender, nonce }: Pick<Payment, "sender" | "nonce">): void {
    this.#state.reservations.delete(formatKey(sender, nonce));
  }

  #reserveNonce({ sender, nonce }: Pick<Payment, "sender" | "nonce">): void {
    this.#state.reservations.set(formatKey(sender, nonce), performance.now());
  }
}
