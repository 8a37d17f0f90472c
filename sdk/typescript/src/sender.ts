/** Signs, submits, forces and cancels the transactions of one account on one chain. */

import {
  assertCurrentChain,
  BaseError,
  bytesToHex,
  concat,
  createClient,
  encodeFunctionData,
  formatTransactionRequest,
  isAddressEqual,
  keccak256,
  numberToHex,
  type Account,
  type Address,
  type Chain,
  type Client,
  type Hash,
  type Hex,
  type Transport,
} from "viem";
import { estimateContractGas, estimateFeesPerGas, getBalance, getChainId, getGasPrice } from "viem/actions";
import { getTransactionError } from "viem/utils";
import { gatewayAbi, gatewayAddress } from "./abi.js";
import type { InterlaneClient } from "./client.js";
import { Endpoints } from "./endpoints.js";
import { EndpointError, PaymentReplacedError, PaymentUnresolvedError, TimeoutError } from "./errors.js";
import { findChainEntry, getChain, getFinalityWaitMs, getRetryIntervalMs } from "./network.js";
import type { Submission } from "./outbox.js";
import { decodeTransaction, getDeadlineMs, isNonceUnknown, type Payment, type SignedTransaction } from "./payment.js";
import type { GatewayPayout } from "./payouts.js";
import {
  enforceLimit,
  getTimeoutMs,
  limitTime,
  pollUntilFound,
  rejectOnAbort,
  sleep,
  type TimeLimit,
  type WaitOptions,
} from "./polling.js";
import { PaymentResolver, type Receipt } from "./resolver.js";
import { createChainTransport } from "./transport.js";

const SALT_BYTES = 16;
const TRANSFER_GAS = 21_000n;
/** A cancellation also fills at most this many unused nonces below its own. No node pools a transaction past more. */
const MAX_FILLED_NONCES = 65_536;
/** The EIP-1193 and CAIP-25 errors after which a wallet has signed nothing: rejected, unauthorized and unsupported. */
const WALLET_REFUSAL_CODES = [4001, 4100, 4200, 5000];
const UNKNOWN_METHOD_CODES = [-32601, -32004];
const WALLET_TIMEOUT_MESSAGE = "the wallet has not answered";

export interface SendOptions extends WaitOptions {
  /**
   * Gets the payment before any node does, so that it can be stored. If it throws, nothing is sent. It is called again
   * when a wallet returns the hash. With it, a payment that loses its nonce is not signed anew.
   */
  onSigned?(payment: Payment): void | Promise<void>;
  /**
   * Posts the transaction on the base ledger, which needs no operator or sequencer. Only for a local account.
   * The call returns once the transaction is final.
   */
  force?: boolean;
}

export type GatewayCall = { priorityFee?: bigint } & (
  | { functionName: "send"; args: readonly [bigint, Address, Address, bigint, bigint, bigint, Hex]; value: bigint }
  | { functionName: "sendPayouts"; args: readonly [GatewayPayout[], ...undefined[]]; value: bigint }
  | { functionName: "forceTransaction"; args: readonly [bigint, Hex, ...undefined[]]; value: bigint }
);

/** A transaction without its nonce. */
interface PreparedCall {
  to: Address;
  data: Hex;
  value: bigint;
  gas: bigint;
  maxFeePerGas: bigint;
  maxPriorityFeePerGas: bigint;
}

function computeCost({ value, gas, maxFeePerGas }: PreparedCall): bigint {
  return value + gas * maxFeePerGas;
}

/** Returns bytes that the gateway ignores, and that make a call unique. None is zero, so they always cost the same gas. */
function createSalt(): Hex {
  return bytesToHex(crypto.getRandomValues(new Uint8Array(SALT_BYTES)).map((byte) => byte || 1));
}

function isWalletRefusal(error: unknown): boolean {
  const hasRefusalCode = (cause: any) =>
    WALLET_REFUSAL_CODES.includes(cause?.code) || cause?.name === "ChainMismatchError";
  return error instanceof BaseError && error.walk(hasRefusalCode) !== null;
}

export class PaymentSender {
  readonly #resolver: PaymentResolver;
  readonly #chain: Chain;
  /** Reads what two endpoints agree on, whichever transport `client` has. */
  readonly #reader: Client;
  readonly #address: Address;

  constructor(
    readonly client: Client<Transport, Chain, Account>,
    readonly interlane: InterlaneClient,
    chainId: number,
  ) {
    const { network, options, lightClient } = interlane;
    const endpoints = new Endpoints(network, findChainEntry(network, chainId), options.requestTimeoutMs);
    this.#resolver = new PaymentResolver(endpoints, lightClient);
    this.#chain = chainId === client.chain.id ? client.chain : getChain(network, chainId);
    this.#reader = createClient({ chain: this.#chain, transport: createChainTransport(endpoints) });
    this.#address = client.account.address;
  }

  /** Adds the salt, the gas and the fees to `call`, and throws the gateway's error if it would revert. */
  async prepareCall({ priorityFee, ...call }: GatewayCall): Promise<PreparedCall> {
    const [salt, contractCall] = [createSalt(), { ...call, abi: gatewayAbi, address: gatewayAddress } as any];
    // The gas of a message's fee depends on the gas price. Without the fees, a node assumes the base fee.
    const customFees = priorityFee || this.#chain.fees ? await this.#fetchFees(priorityFee) : undefined;
    const [gas, fees] = await Promise.all([
      estimateContractGas(this.#reader, { ...contractCall, ...customFees, account: this.#address, dataSuffix: salt }),
      customFees ?? this.#fetchFees(),
    ]);
    return {
      to: gatewayAddress,
      data: concat([encodeFunctionData(contractCall), salt]),
      value: call.value,
      gas,
      ...fees,
    };
  }

  /** Returns the hash of a transaction with `call` that is admitted or final. It signs again only after a replacement. */
  async sendCall(call: GatewayCall, options: SendOptions): Promise<Hash> {
    const isLocal = this.client.account.type === "local";
    if (options.force && (!isLocal || this.#chain.id === this.interlane.network.base.chainId)) {
      throw new RangeError("force needs a local account on a rollup");
    }
    const limit = this.#createTimeLimit(options);
    const sendPayment = () => this.#signAndSubmit(call, options, limit);
    // A forced transaction takes the first nonce that is not finalized, so only one can be in flight.
    return options.force
      ? this.#resolver.outbox.runInOrder(`${this.#address} forced`, limit, sendPayment)
      : sendPayment();
  }

  #createTimeLimit(options: WaitOptions): TimeLimit {
    const timeoutMs = getTimeoutMs(options, getFinalityWaitMs(this.interlane.network.genesis));
    return { deadlineMs: performance.now() + timeoutMs, signal: options.signal };
  }

  async #prepareAffordableCall(call: GatewayCall, { force }: SendOptions) {
    const [prepared, account] = await Promise.all([this.prepareCall(call), this.#fetchAccount()]);
    await this.#checkBalance(computeCost(prepared), account.balance);
    if (force) await this.#createLedgerSender().#checkForcingBalance();
    return { prepared, account };
  }

  async #signAndSubmit(call: GatewayCall, options: SendOptions, limit: TimeLimit): Promise<Hash> {
    const { deadlineMs } = limit;
    for (let minNonce = 0; ;) {
      const readMs = performance.now();
      const { prepared, account } = await rejectOnAbort(this.#prepareAffordableCall(call, options), limit.signal);
      const payment = await this.#resolver.outbox.runInOrder(this.#address, limit, async () => {
        // A forced transaction cannot wait for the pooled ones, so it takes the nonce of the first of them.
        const nonce = options.force
          ? account.nonce
          : await this.#resolver.outbox.findUnusedNonce(
              this.#address,
              Math.max(minNonce, account.pendingNonce),
              readMs,
            );
        await rejectOnAbort(this.#checkRemainingBalance(computeCost(prepared), nonce, account, limit), limit.signal);
        options.signal?.throwIfAborted();
        return this.#signPayment(prepared, nonce, Number(account.blockNumber) + 1, options, limit);
      });
      if (payment.isWalletManaged) return payment.hash!;
      try {
        return await this.#submitPayment(payment, {
          ...options,
          timeoutMs: Math.max(0, deadlineMs - performance.now()),
        });
      } catch (error) {
        // An error can also be of the ledger transaction that forces `payment`.
        if (!(error instanceof PaymentReplacedError && error.payment.hash === payment.hash)) {
          const isWrapped = error instanceof PaymentUnresolvedError && error.payment.hash === payment.hash;
          throw isWrapped ? error : new PaymentUnresolvedError(payment, error);
        }
        // A payment that was cancelled must not come back. Nor may one that `onSigned` has disclosed, because any process
        // can have been told that it never executes. Forcing one transaction twice only costs a fee.
        const isRepeatable = (error.isRivalPayment && !options.onSigned) || call.functionName === "forceTransaction";
        if (!isRepeatable || performance.now() >= deadlineMs) throw error;
        minNonce = payment.nonce + 1;
      }
    }
  }

  /** Forces the signed transaction `raw` into this chain, and returns the hash of the ledger transaction. */
  async forceTransaction(raw: Hex, options: WaitOptions): Promise<Hash> {
    const transaction = await decodeTransaction(raw);
    if (transaction.chainId !== this.#chain.id) {
      throw new RangeError(`the transaction is signed for chain ${transaction.chainId}, expected ${this.#chain.id}`);
    }
    await this.#waitForNonce(transaction, options.signal);
    await rejectOnAbort(this.#createLedgerSender().#checkForcingBalance(), options.signal);
    return this.#postOnLedger(raw, options).catch((error) => {
      // The gas estimate has shown the signed bytes to nodes.
      const { networkId } = this.interlane.lightClient;
      throw new PaymentUnresolvedError({ ...transaction, networkId, isWalletManaged: false, firstBlock: 0 }, error);
    });
  }

  /** Returns null once `original` can never execute, or its receipt if it was finalized first. */
  async cancelPayment(original: Payment, options: WaitOptions): Promise<Receipt | null> {
    if (!isAddressEqual(original.sender, this.#address)) {
      throw new RangeError(`the payment's sender is ${original.sender}, but the client's account is ${this.#address}`);
    }
    const limit = this.#createTimeLimit(options);
    // After an abort, the next step throws `PaymentUnresolvedError`.
    const found = await limitTime(this.#findWalletTransaction(original), Infinity, limit.signal);
    const payment = { ...original, ...found };
    const { hash, transactions, firstUnusedNonce } = await this.#signCancellations(payment, limit).catch((error) => {
      throw new PaymentUnresolvedError(payment, error);
    });
    const controller = new AbortController();
    let [isFirstAttempt, isForcing, lastSubmission] = [true, false, Promise.resolve<Submission | undefined>(undefined)];
    const submit = () => {
      // Lower nonces that are in the pools get one retry interval to execute.
      const selected = transactions.filter(({ nonce }) => !isFirstAttempt || nonce >= firstUnusedNonce);
      // A pool never replaces a transaction that it has passed on, but a forced one can overtake it.
      if (!isFirstAttempt && !isForcing && this.#chain.id !== this.interlane.network.base.chainId) {
        isForcing = true;
        const forcing = lastSubmission.then(() => this.#forceCancellations(transactions, controller.signal));
        forcing.catch(() => (isForcing = false));
      }
      isFirstAttempt = false;
      return (lastSubmission = lastSubmission.then(() => this.#submitCancellations(selected, controller.signal)));
    };
    try {
      const cancellationHashes = hash ? [hash] : [];
      const timeoutMs = Math.max(0, limit.deadlineMs - performance.now());
      const decision = await this.#resolver.resolvePayment(payment, {
        ...options,
        timeoutMs,
        submit,
        cancellationHashes,
      });
      return typeof decision === "string" ? null : decision;
    } finally {
      controller.abort();
    }
  }

  /** Returns the signed bytes that `payment` lacks, from a node or else from the client's wallet. */
  async #findWalletTransaction({ hash, raw }: Payment): Promise<SignedTransaction | null> {
    if (raw || !hash) return null;
    const { outbox } = this.#resolver;
    const request = (method: string, params: unknown) =>
      this.client.request<any>({ method, params }, { retryCount: 0 });
    const found = await outbox.findTransaction(hash).catch(() => null);
    return found ?? limitTime(outbox.fetchTransaction({ request }, hash).catch(() => null));
  }

  /**
   * Puts `transactions`, which have ascending nonces, into every pool, and returns the submission of the last.
   *
   * A pool replaces a transaction only while it waits behind a nonce gap, and any of these may fill a gap. So the
   * highest goes first. Unavailable endpoints are tried again for one retry interval.
   */
  async #submitCancellations(transactions: SignedTransaction[], signal: AbortSignal): Promise<Submission | undefined> {
    const { outbox, endpoints } = this.#resolver;
    const retryIntervalMs = getRetryIntervalMs(this.interlane.network.genesis);
    const retryDeadlineMs = performance.now() + retryIntervalMs;
    const submissions: Submission[] = [];
    for (let index = transactions.length - 1; index >= 0 && !signal.aborted;) {
      const submission = (submissions[index] = await outbox.submitTransaction(transactions[index], endpoints.count));
      const isComplete = submission.isAdmitted && submission.answerCount === endpoints.count;
      if (index === 0 || isComplete || performance.now() >= retryDeadlineMs) index--;
      else await sleep(retryIntervalMs / 10, signal);
    }
    return submissions.at(-1);
  }

  /** Forces each of `transactions` once the nonce before it is finalized, because a rollup skips one behind a gap. */
  async #forceCancellations(transactions: SignedTransaction[], signal: AbortSignal): Promise<void> {
    const intervalMs = getRetryIntervalMs(this.interlane.network.genesis) / 10;
    for (const { nonce, raw } of transactions) {
      const readAccount = () => this.#fetchAccount().then((account) => (account.nonce >= nonce ? account : null));
      const account = await pollUntilFound(readAccount, { subject: "nonce", intervalMs, timeoutMs: Infinity, signal });
      if (account.nonce > nonce) continue;
      const hash = await this.#postOnLedger(raw, { signal });
      await this.interlane.waitForMessages({ chain: this.interlane.network.base.chainId, hash, signal });
    }
  }

  #createLedgerSender(): PaymentSender {
    return new PaymentSender(this.client, this.interlane, this.interlane.network.base.chainId);
  }

  #postOnLedger(raw: Hex, { timeoutMs, signal }: WaitOptions): Promise<Hash> {
    const call = { functionName: "forceTransaction", args: [BigInt(this.#chain.id), raw], value: 0n } as const;
    return this.#createLedgerSender().sendCall(call, { timeoutMs, signal });
  }

  async #fetchFees(priorityFee = 0n): Promise<Pick<PreparedCall, "maxFeePerGas" | "maxPriorityFeePerGas">> {
    if (this.#chain.fees && !priorityFee) return estimateFeesPerGas(this.#reader, { chain: this.#chain });
    // The cap outlasts half a minute of a flood. The transaction pays only its block's base fee and `priorityFee`.
    return {
      maxFeePerGas: ((await getGasPrice(this.#reader)) * 3n) / 2n + priorityFee,
      maxPriorityFeePerGas: priorityFee,
    };
  }

  /**
   * Returns the newest proved state of `address`, and a pending nonce that two endpoints have reached. One that is too
   * low costs only time, whereas one that is too high would leave a payment that executes at some later date.
   */
  async #fetchAccount(address: Address = this.#address) {
    const replies = await this.#resolver.endpoints.query<
      Awaited<ReturnType<PaymentResolver["fetchAccount"]>> & { pendingNonce: number }
    >({
      subject: `the nonce of ${address}`,
      fetchReply: async (connection) => {
        const [account, pendingNonce] = await Promise.all([
          this.#resolver.fetchAccount(connection, address),
          connection.request("eth_getTransactionCount", [address, "pending"]),
        ]);
        return { ...account, pendingNonce: Number(pendingNonce) || 0 };
      },
      countMissing: (replies) =>
        (replies.length === 2 && replies[0].pendingNonce !== replies[1].pendingNonce ? 3 : 2) - replies.length,
      minReplies: 2,
    });
    const [newest] = [...replies].sort((left, right) => Number(right.blockNumber - left.blockNumber));
    const [, secondHighest = 0] = replies.map(({ pendingNonce }) => pendingNonce).sort((left, right) => right - left);
    return { ...newest, pendingNonce: Math.max(newest.nonce, secondHighest) };
  }

  /** A refusal after the submission would prove nothing, so the usual cause of one is ruled out before. */
  async #checkBalance(cost: bigint, provedBalance: bigint): Promise<void> {
    if (cost <= provedBalance) return;
    const balance = await getBalance(this.#reader, { address: this.#address, blockTag: "pending" });
    if (cost <= balance) return;
    throw new RangeError(
      `insufficient funds: ${this.#address} has ${balance} wei on chain ${this.#chain.id}, and needs ${cost}`,
    );
  }

  /**
   * Checks that `cost` is left after this process's payments below `nonce`. They usually cost less than their limits,
   * so they get two retry intervals to become final.
   */
  async #checkRemainingBalance(
    cost: bigint,
    nonce: number,
    account: { nonce: number; balance: bigint },
    limit: TimeLimit,
  ): Promise<void> {
    const sumEarlierCosts = () => this.#resolver.outbox.sumCosts(this.#address, account.nonce, nonce);
    if (sumEarlierCosts() === 0n) return;
    const retryIntervalMs = getRetryIntervalMs(this.interlane.network.genesis);
    const deadlineMs = Math.min(limit.deadlineMs, performance.now() + 2 * retryIntervalMs);
    while (cost + sumEarlierCosts() > account.balance && account.nonce < nonce && performance.now() < deadlineMs) {
      await sleep(retryIntervalMs / 10, limit.signal);
      limit.signal?.throwIfAborted();
      account = await this.#fetchAccount();
    }
    await this.#checkBalance(cost + sumEarlierCosts(), account.balance);
  }

  /** Checks that the account can pay any fee on this chain, which is the ledger. */
  async #checkForcingBalance(): Promise<void> {
    await this.#checkBalance(TRANSFER_GAS, (await this.#fetchAccount()).balance);
  }

  /** A forced transaction with a nonce gap is skipped. Without any endpoint, that cannot be checked. */
  async #waitForNonce({ sender, nonce }: SignedTransaction, signal?: AbortSignal): Promise<void> {
    let nextNonce = nonce;
    const readNonce = async () => {
      nextNonce = (await this.#fetchAccount(sender).catch(() => ({ nonce }))).nonce;
      return nextNonce >= nonce || null;
    };
    const timeoutMs = 2 * getRetryIntervalMs(this.interlane.network.genesis);
    await pollUntilFound(readNonce, { subject: "nonce", intervalMs: timeoutMs / 20, timeoutMs, signal }).catch(
      (error) => {
        if (!(error instanceof TimeoutError)) throw error;
        // No read has ended.
        if (nextNonce >= nonce) return;
        throw new RangeError(
          `the transaction has nonce ${nonce}, expected the finalized nonce ${nextNonce}; nothing was forced`,
        );
      },
    );
  }

  /** Signs with a local account, or has a JSON-RPC account's wallet sign and submit. */
  async #signPayment(
    prepared: PreparedCall,
    nonce: number,
    firstBlock: number,
    { onSigned }: SendOptions,
    limit: TimeLimit,
  ): Promise<Payment> {
    const [{ networkId }, isWalletManaged] = [this.interlane.lightClient, this.client.account.type !== "local"];
    const identity = { networkId, chainId: this.#chain.id, sender: this.#address, nonce, data: prepared.data };
    let payment: Payment = { ...identity, hash: null, raw: null, isWalletManaged, firstBlock };
    if (isWalletManaged) await this.#checkWalletChain(limit);
    else payment = { ...payment, ...(await this.#signTransaction(prepared, nonce, limit)) };
    await onSigned?.({ ...payment });
    // The wallet can still answer after `limit`, and `onSigned` then gets the hash.
    const recordPayment = async () => {
      if (isWalletManaged) payment.hash = await this.#sendThroughWallet(prepared, nonce);
      this.#resolver.outbox.addPayment(payment, computeCost(prepared));
      if (isWalletManaged) await onSigned?.({ ...payment });
    };
    try {
      await enforceLimit(recordPayment(), limit, WALLET_TIMEOUT_MESSAGE);
      return payment;
    } catch (error) {
      throw payment.hash === null && isWalletRefusal(error) ? error : new PaymentUnresolvedError(payment, error);
    }
  }

  /** A signature that comes after `limit` is discarded. */
  async #signTransaction(prepared: PreparedCall, nonce: number, limit: TimeLimit): Promise<{ raw: Hex; hash: Hash }> {
    const signing = this.client.account.signTransaction!({
      ...prepared,
      type: "eip1559",
      chainId: this.#chain.id,
      nonce,
    });
    const raw = await enforceLimit(Promise.resolve(signing), limit, WALLET_TIMEOUT_MESSAGE);
    return { raw, hash: keccak256(raw) };
  }

  async #checkWalletChain(limit: TimeLimit): Promise<void> {
    const currentChainId = await enforceLimit(getChainId(this.client), limit, WALLET_TIMEOUT_MESSAGE);
    assertCurrentChain({ chain: this.#chain, currentChainId });
  }

  /** viem's `sendTransaction` asks again after errors that can follow a submission, and throws only the second error. */
  async #sendThroughWallet(prepared: PreparedCall, nonce: number): Promise<Hash> {
    const fields = formatTransactionRequest({ ...prepared, from: this.#address, nonce });
    const params = [{ ...fields, chainId: numberToHex(this.#chain.id) }];
    const sendRequest = (method: string) =>
      this.client.request<any>({ method, params }, { retryCount: 0 }) as Promise<Hash>;
    try {
      return await sendRequest("eth_sendTransaction").catch((error) =>
        UNKNOWN_METHOD_CODES.includes(error?.code) ? sendRequest("wallet_sendTransaction") : Promise.reject(error),
      );
    } catch (error) {
      throw getTransactionError(error as BaseError, {
        ...prepared,
        nonce,
        account: this.client.account,
        chain: this.#chain,
      });
    }
  }

  /** Returns null if the wallet fails and `nonce` is taken, as by the payment itself while the prompt was open. */
  #cancelThroughWallet(prepared: PreparedCall, nonce: number): Promise<Hash | null> {
    return this.#sendThroughWallet(prepared, nonce).catch(async (error) => {
      const account = isWalletRefusal(error) ? null : await this.#fetchAccount().catch(() => null);
      if (account && account.pendingNonce > nonce) return null;
      throw error;
    });
  }

  async #submitPayment(payment: Payment, options: SendOptions): Promise<Hash> {
    const [hash, raw] = [payment.hash!, payment.raw!];
    if (options.force) {
      await this.#postOnLedger(raw, options);
      const decision = await this.#resolver.resolvePayment(payment, {
        ...options,
        submit: async () => undefined,
        isSubmitted: true,
      });
      if (typeof decision === "string") throw new PaymentReplacedError(payment, decision === "replaced");
    } else {
      const submission = this.#resolver.outbox.submitTransaction({ ...payment, raw });
      if (!(await rejectOnAbort(submission, options.signal)).isAdmitted)
        await this.#resolver.resumePayment(payment, options);
    }
    return hash;
  }

  /** Returns what a cancellation needs, and repeats the reads during an outage. */
  #fetchCancellationInputs({ deadlineMs, signal }: TimeLimit) {
    const readInputs = () =>
      Promise.all([this.#fetchAccount(), this.#fetchFees(), performance.now()]).catch((cause) => {
        throw new EndpointError([cause], cause.details ?? cause.message);
      });
    const intervalMs = getRetryIntervalMs(this.interlane.network.genesis) / 4;
    const timeoutMs = Math.ceil(Math.max(0, deadlineMs - performance.now()));
    return pollUntilFound(readInputs, { subject: "nonce and gas price", intervalMs, timeoutMs, signal });
  }

  /**
   * Signs an empty transaction for the nonce of `payment`, whose `hash` it returns, and for the unfinalized ones below.
   * A wallet submits its own, from the nonce of `payment` down to `firstUnusedNonce`.
   */
  async #signCancellations(
    payment: Payment,
    limit: TimeLimit,
  ): Promise<{ hash?: Hash; transactions: SignedTransaction[]; firstUnusedNonce: number }> {
    const [account, fees, readMs] = await this.#fetchCancellationInputs(limit);
    const prepared = { to: this.#address, data: "0x", value: 0n, gas: TRANSFER_GAS, ...fees } as const;
    const nextNonce = this.#resolver.outbox.skipReservedNonces(this.#address, account.pendingNonce, readMs);
    // Only a receipt from after its deadline rules out a payment of unknown nonce, and a used nonce cannot give one.
    const isExpired = isNonceUnknown(payment) && this.interlane.lightClient.getNetworkTimeMs() > getDeadlineMs(payment);
    const needsNewNonce = isExpired && account.nonce > payment.nonce;
    const lastNonce = needsNewNonce ? nextNonce : payment.nonce;
    const firstUnusedNonce = Math.min(nextNonce, lastNonce);
    if (lastNonce - firstUnusedNonce > MAX_FILLED_NONCES) {
      throw new RangeError(`nonce ${lastNonce} is over ${MAX_FILLED_NONCES} above the next nonce, ${firstUnusedNonce}`);
    }
    const minNonce = needsNewNonce ? lastNonce : account.nonce;
    const [hashes, transactions]: [Hash[], SignedTransaction[]] = [[], []];
    const isLocal = this.client.account.type === "local";
    for (let nonce = lastNonce; nonce >= minNonce; nonce--) {
      if (isLocal) {
        transactions.unshift(await decodeTransaction((await this.#signTransaction(prepared, nonce, limit)).raw));
        hashes.push(transactions[0].hash);
      } else if (nonce >= firstUnusedNonce) {
        await this.#checkWalletChain(limit);
        const hash = await enforceLimit(this.#cancelThroughWallet(prepared, nonce), limit, WALLET_TIMEOUT_MESSAGE);
        if (!hash) break;
        hashes.push(hash);
      }
    }
    // The bytes are the same each time, so this finds an earlier cancellation.
    if (isLocal && hashes.length === 0) hashes.push((await this.#signTransaction(prepared, payment.nonce, limit)).hash);
    return { hash: hashes[0], transactions, firstUnusedNonce };
  }
}
