/** Follows a signed payment until it is proved final, or can never execute. It needs no key. */

import {
  isAddressEqual,
  numberToHex,
  parseEventLogs,
  parseTransaction,
  RpcRequestError,
  type Address,
  type Hash,
  type Hex,
  type Log,
} from "viem";
import { gatewayAbi, gatewayAddress } from "./abi.js";
import { fetchAgreedResult, PRUNED_HISTORY_CODE } from "./agreement.js";
import type { Connection, Endpoints } from "./endpoints.js";
import { PaymentReplacedError, PaymentUnresolvedError, TimeoutError, UnderpricedError } from "./errors.js";
import type { LightClient, SentMessage } from "./light-client.js";
import { getFinalityWaitMs, getRetryIntervalMs } from "./network.js";
import { TransactionOutbox, type Submission } from "./outbox.js";
import { getDeadlineMs, hasSameCall, isNonceUnknown, type Payment } from "./payment.js";
import { getTimeoutMs, limitTime, pollUntilFound, type WaitOptions } from "./polling.js";
import type { MessageStatus } from "./status.js";

/** A search for the transaction that used a nonce reads at most this many pages of the sender's messages. */
const MAX_WALLET_PAGES = 16;
/** With the largest payloads, a page stays below the 10 MiB that viem accepts. */
const WALLET_PAGE_SIZE = 25;
/** A search of the blocks for that transaction reads this many in each poll. */
const BLOCKS_PER_POLL = 256;

export type Receipt = ReturnType<LightClient["verifyTransaction"]>;

/**
 * What one endpoint says of a payment. `absent` is only that node's word. With `replaced` it proves that another payment
 * has used the nonce, and with `displaced` that some other transaction has.
 */
type Verdict = Receipt | "replaced" | "displaced" | "absent" | "undecided";
type Decision = Exclude<Verdict, "undecided">;

/** The progress of a search of the blocks, which alternates between the two ends of their range. */
interface BlockSearch {
  lastBlock?: number;
  searchedCount: number;
}

/** Returns the messages that the transaction with `receipt` sent from `source`. */
export function listSentMessages(source: number, receipt: Receipt): SentMessage[] {
  const logs = receipt.logs.filter(({ address }) => address === gatewayAddress) as Log[];
  return parseEventLogs({ abi: gatewayAbi, eventName: "MessageQueued", logs }).map(({ args }) => ({
    id: args.messageId,
    source,
    destination: Number(args.destination),
    nonce: Number(args.nonce),
  }));
}

function isPruningError(error: unknown): boolean {
  return error instanceof RpcRequestError && error.code === PRUNED_HISTORY_CODE;
}

function describeUnknownNonce(payment: Payment): Error {
  const deadlineMs = getDeadlineMs(payment);
  const end = deadlineMs < Infinity ? `; cancelPayment can rule it out after its deadline, ${deadlineMs} ms` : "";
  return new Error(`no node has the wallet's transaction, which may have another nonce${end}`);
}

export interface ResolveOptions extends WaitOptions {
  /** Runs once in each retry interval, without being awaited. */
  submit(): Promise<Submission | undefined>;
  /** Whether `submit` has just run, and was admitted. */
  isSubmitted?: boolean;
  /** The hashes of the sender's own cancellations. */
  cancellationHashes?: Hash[];
}

export class PaymentResolver {
  readonly chainId: number;
  readonly outbox: TransactionOutbox;
  readonly #finalityWaitMs: number;

  constructor(
    readonly endpoints: Endpoints,
    readonly lightClient: LightClient,
  ) {
    this.chainId = endpoints.entry.chainId;
    this.outbox = new TransactionOutbox(endpoints);
    this.#finalityWaitMs = getFinalityWaitMs(endpoints.network.genesis);
  }

  async findPayment(hash: Hash): Promise<Payment | null> {
    const known = this.outbox.getPayment(hash);
    const transaction = known?.raw ? null : await this.outbox.findTransaction(hash);
    if (!transaction) return known ?? null;
    return { networkId: this.lightClient.networkId, isWalletManaged: true, firstBlock: 0, ...known, ...transaction };
  }

  /** Waits for the proved receipt of the transaction with `hash`, whoever signed it. */
  async waitForReceipt(hash: Hash, options: WaitOptions, isRecentlySubmitted: boolean = true): Promise<Receipt> {
    const known = this.outbox.getPayment(hash);
    if (known) return this.resumePayment(known, options, isRecentlySubmitted);
    try {
      return await this.#pollUntilFound(`receipt of transaction ${hash}`, () => this.#findReceipt(hash), options);
    } catch (error) {
      if (!(error instanceof TimeoutError)) throw error;
      const search = limitTime(this.findPayment(hash).catch(() => null));
      const [payment, drop] = await Promise.all([search, this.#findDrop(hash)]);
      if (payment) throw new PaymentUnresolvedError(payment, (await this.#findUnderpricing(payment)) ?? drop ?? error);
      const reason = drop ? ` (${drop.message})` : "";
      throw new TimeoutError(
        `${error.message}${reason}; it may have executed, or can execute until its nonce is used`,
        {
          cause: error.cause,
        },
      );
    }
  }

  /** Submits `payment` to every endpoint until it has a receipt. */
  async resumePayment(original: Payment, options: WaitOptions, isSubmitted: boolean = false): Promise<Receipt> {
    const payment = { ...original };
    const submit = async () =>
      payment.raw ? this.outbox.submitTransaction({ ...payment, raw: payment.raw }, this.endpoints.count) : undefined;
    const receipt = await this.resolvePayment(payment, { ...options, submit, isSubmitted });
    if (typeof receipt === "string") throw new PaymentReplacedError(payment, receipt === "replaced");
    return receipt;
  }

  /**
   * Returns the receipt of `payment`, or the verdict by which it can never execute. No refusal or failure of a node
   * ends the wait. It fills in the fields of `payment` that a wallet kept to itself.
   */
  async resolvePayment(payment: Payment, options: ResolveOptions): Promise<Decision> {
    const retryIntervalMs = getRetryIntervalMs(this.endpoints.network.genesis);
    let nextSubmissionMs = performance.now() + (options.isSubmitted ? retryIntervalMs : 0);
    let nextVerdictMs = nextSubmissionMs;
    let submission: Submission | undefined;
    const blockSearch: BlockSearch = { searchedCount: 0 };
    const readResult = async () => {
      if (performance.now() >= nextSubmissionMs) {
        nextSubmissionMs = performance.now() + retryIntervalMs;
        void options.submit().then((result) => (submission = result));
      }
      if (payment.hash && !payment.raw)
        Object.assign(payment, await this.outbox.findTransaction(payment.hash).catch(() => null));
      if (performance.now() < nextVerdictMs) return payment.hash && this.#findReceipt(payment.hash);
      nextVerdictMs = performance.now() + retryIntervalMs / 4;
      return this.#decidePayment(payment, options.cancellationHashes ?? [], blockSearch);
    };
    try {
      return await this.#pollUntilFound("receipt", readResult, options);
    } catch (error) {
      if (!(error instanceof TimeoutError)) throw error;
      const refusal = submission?.isAdmitted === false ? submission.cause : null;
      const [underpricing, drop] = await Promise.all([
        this.#findUnderpricing(payment),
        refusal ? null : this.#findDrop(payment.hash),
      ]);
      const cause = underpricing ?? refusal ?? drop ?? error.cause;
      throw new PaymentUnresolvedError(
        payment,
        cause ?? (isNonceUnknown(payment) ? describeUnknownNonce(payment) : error),
      );
    }
  }

  /** Returns the nonce and native balance of `sender` that one endpoint proves. */
  async fetchAccount({ request }: Connection, sender: Address): Promise<ReturnType<LightClient["verifyAccount"]>> {
    const proof = await request("interlane_getBalanceProof", [sender, this.endpoints.network.assets[0].address]);
    return this.lightClient.verifyAccount(proof, this.chainId, sender);
  }

  #pollUntilFound<T>(subject: string, read: () => Promise<T | null>, options: WaitOptions): Promise<T> {
    const timeoutMs = getTimeoutMs(options, this.#finalityWaitMs);
    const intervalMs = Math.max(100, this.#finalityWaitMs / 10);
    return pollUntilFound(read, { subject, intervalMs, timeoutMs, signal: options.signal });
  }

  #findReceipt(hash: Hash): Promise<Receipt | null> {
    const verify = (proof: Hex) => this.lightClient.verifyTransaction(proof, this.chainId, hash);
    return this.endpoints.findVerified("interlane_getTransactionProof", [hash], verify);
  }

  async #findUnderpricing({ raw }: Payment): Promise<UnderpricedError | null> {
    if (!raw) return null;
    const { gasPrice = 0n, maxFeePerGas = gasPrice } = parseTransaction(raw);
    const baseFee = await limitTime(fetchAgreedResult(this.endpoints, "eth_baseFee").then(BigInt, () => null));
    return baseFee !== null && baseFee > maxFeePerGas ? new UnderpricedError(maxFeePerGas, baseFee) : null;
  }

  /** Returns a node's reason for dropping the transaction with `hash`. It explains a timeout, and decides nothing. */
  async #findDrop(hash: Hash | null): Promise<Error | null> {
    const describeDrop = ({ status, reason }: { status: string; reason: string }) =>
      status === "dropped" && /^\w{1,32}$/.test(reason) ? new Error(`a node dropped it: ${reason}`) : null;
    return (
      hash &&
      limitTime(this.endpoints.findVerified("interlane_getTransactionStatus", [hash], describeDrop).catch(() => null))
    );
  }

  /** Returns a proved verdict, or `absent` if a majority of at least two endpoints says so. */
  async #decidePayment(
    payment: Payment,
    cancellationHashes: Hash[],
    blockSearch: BlockSearch,
  ): Promise<Decision | null> {
    const quorum = Math.max(2, this.endpoints.majority);
    const isProved = (verdict: Verdict): verdict is Exclude<Decision, "absent"> =>
      verdict !== "absent" && verdict !== "undecided";
    const countAbsent = (verdicts: Verdict[]) => verdicts.filter((verdict) => verdict === "absent").length;
    const verdicts = await this.endpoints.query({
      subject: `the status of nonce ${payment.nonce}`,
      fetchReply: (connection) => this.#fetchVerdict(connection, payment, cancellationHashes),
      countMissing: (verdicts) => {
        const absentCount = countAbsent(verdicts);
        return verdicts.some(isProved) ? 0 : quorum - Math.max(absentCount, verdicts.length - absentCount);
      },
    });
    const decision = verdicts.find(isProved) ?? (countAbsent(verdicts) >= quorum ? "absent" : null);
    return decision ?? (countAbsent(verdicts) > 0 && payment.raw ? this.#searchBlocks(payment, blockSearch) : null);
  }

  /** Without a quorum, as with one URL, only the proof of the transaction that used the nonce decides. */
  async #searchBlocks(payment: Payment, search: BlockSearch): Promise<Decision | null> {
    const [firstBlock, start] = [Math.max(1, payment.firstBlock), search.searchedCount];
    const fetchReply = async (connection: Connection) => {
      const account = await this.fetchAccount(connection, payment.sender);
      if (account.nonce <= payment.nonce) return null;
      const lastBlock = (search.lastBlock ??= Number(account.blockNumber));
      const end = Math.min(start + BLOCKS_PER_POLL, lastBlock - firstBlock + 1);
      for (let index = start; index < end; index++) {
        const blockNumber = index % 2 ? firstBlock + (index >> 1) : lastBlock - (index >> 1);
        const decision = await this.#searchBlock(connection, payment, blockNumber);
        if (decision) return decision;
      }
      // An endpoint can hide the transaction, so a search that ends starts again.
      search.searchedCount = end < start + BLOCKS_PER_POLL ? 0 : end;
      return null;
    };
    const decisions = await this.endpoints.query<Decision | null>({
      subject: `the transaction with nonce ${payment.nonce}`,
      fetchReply,
      countMissing: (replies) => (replies.some(Boolean) ? 0 : this.endpoints.count - replies.length),
    });
    return decisions.find(Boolean) ?? null;
  }

  async #searchBlock(connection: Connection, payment: Payment, blockNumber: number): Promise<Decision | null> {
    const hasNonce = (sender: Address, nonce: number) =>
      nonce === payment.nonce && isAddressEqual(sender, payment.sender);
    const block = await connection.request("eth_getBlockByNumber", [numberToHex(blockNumber), true]);
    const reported = block.transactions.find(({ from, nonce }: any) => hasNonce(from, Number(nonce)));
    const transaction = reported && (await this.outbox.fetchTransaction(connection, reported.hash));
    if (!transaction || !hasNonce(transaction.sender, transaction.nonce)) return null;
    const receipt = await this.#fetchReceipt(connection, transaction.hash);
    return hasSameCall(payment, transaction) ? receipt : "displaced";
  }

  /** The nonce is read first: a node that has finalized its use has also finalized the transaction that used it. */
  async #fetchVerdict(connection: Connection, payment: Payment, cancellationHashes: Hash[]): Promise<Verdict> {
    if ((await this.fetchAccount(connection, payment.sender)).nonce <= payment.nonce) return "undecided";
    // A node that lacks the payment's blocks cannot deny its receipt, but can still prove another use of its nonce.
    const lookup = payment.hash && this.#hasReceipt(connection, payment.hash, payment.firstBlock);
    const hasReceipt = await lookup?.catch((error) => (isPruningError(error) ? false : Promise.reject(error)));
    if (hasReceipt) return this.#fetchReceipt(connection, payment.hash!);

    // This comes before the search, which then covers every block in which the payment can have been sent.
    const isExpired = isNonceUnknown(payment) && (await this.#hasExpired(connection, payment, cancellationHashes));
    const search = await this.#listSendingHashes(connection, payment).catch(() => ({ hashes: [], isComplete: false }));
    for (const hash of new Set([...cancellationHashes, ...search.hashes])) {
      const isCancellation = cancellationHashes.includes(hash);
      if (isCancellation && !(await this.#hasReceipt(connection, hash, Infinity))) continue;
      const transaction = await this.outbox.fetchTransaction(connection, hash);
      if (!transaction || !isAddressEqual(transaction.sender, payment.sender)) continue;
      const isSameCall = !isCancellation && hasSameCall(payment, transaction);
      const hasSameNonce = transaction.nonce === payment.nonce;
      if (isSameCall && (hasSameNonce || !payment.raw)) return this.#fetchReceipt(connection, hash);
      if (!hasSameNonce || hash === payment.hash) continue;
      // The list of messages is not proved, so only the receipt shows that the transaction is a payment.
      const isPayment = listSentMessages(this.chainId, await this.#fetchReceipt(connection, hash)).length > 0;
      // Without the signed bytes, the wallet may have chosen another nonce, so the search goes on.
      if (payment.raw) return isPayment ? "replaced" : "displaced";
    }
    // This rethrows a pruning error, so that other endpoints are asked.
    await lookup;
    const isRuledOut = !payment.isWalletManaged || (search.isComplete && (payment.raw !== null || isExpired));
    return isRuledOut ? "absent" : "undecided";
  }

  /** Returns whether one of `hashes` is proved to be in a block from after the deadline of `payment`. */
  async #hasExpired(connection: Connection, payment: Payment, hashes: Hash[]): Promise<boolean> {
    for (const hash of hashes) {
      const receipt =
        (await this.#hasReceipt(connection, hash, Infinity)) && (await this.#fetchReceipt(connection, hash));
      if (receipt && receipt.timestampMs > getDeadlineMs(payment)) return true;
    }
    return false;
  }

  /** Unlike its proof, the receipt itself is "pruned" only if its block may be, which `firstBlock` can rule out. */
  async #hasReceipt({ request }: Connection, hash: Hash, firstBlock: number): Promise<boolean> {
    // A backfill lowers `earliestBlock` and pruning raises it, so it must cover `firstBlock` before and after a lookup.
    for (let attempt = 0; attempt < 2; attempt++) {
      try {
        return (await request("eth_getTransactionReceipt", [hash])) !== null;
      } catch (error) {
        if (!(isPruningError(error) && (await request("interlane_getNodeStatus")).earliestBlock <= firstBlock))
          throw error;
      }
    }
    return false;
  }

  async #fetchReceipt({ request }: Connection, hash: Hash): Promise<Receipt> {
    return this.lightClient.verifyTransaction(
      await request("interlane_getTransactionProof", [hash]),
      this.chainId,
      hash,
    );
  }

  /** Returns the transactions in which the payment's sender has sent a message since its first block, oldest first. */
  async #listSendingHashes({ request }: Connection, { sender, firstBlock }: Payment) {
    const hashes: Hash[] = [];
    for (let pageIndex = 0, cursor = null; pageIndex < MAX_WALLET_PAGES; pageIndex++) {
      const page: any = await request("interlane_getMessagesByWallet", [sender, { cursor, limit: WALLET_PAGE_SIZE }]);
      for (const { source, queued, parentMessage } of page.messages.slice(0, WALLET_PAGE_SIZE) as MessageStatus[]) {
        const isCandidate = source === this.chainId && !parentMessage && queued && queued.blockNumber >= firstBlock;
        if (isCandidate) hashes.unshift(queued.transactionHash);
      }
      cursor = page.nextCursor;
      if (!cursor || cursor.blockNumber < firstBlock) {
        return { hashes, isComplete: page.earliestBlock <= Math.max(1, firstBlock) };
      }
    }
    return { hashes, isComplete: false };
  }
}
