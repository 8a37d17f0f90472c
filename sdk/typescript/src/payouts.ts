/** Pays a list of payouts, each at most once however often it is run. */

import {
  decodeFunctionResult,
  encodeFunctionData,
  isHash,
  keccak256,
  numberToHex,
  pad,
  stringToBytes,
  toEventSelector,
  getAbiItem,
  zeroAddress,
  type Address,
  type Hash,
} from "viem";
import { gatewayAbi, gatewayAddress } from "./abi.js";
import { fetchAgreedResult } from "./agreement.js";
import type { InterlaneClient } from "./client.js";
import { Endpoints } from "./endpoints.js";
import { EndpointError, PaymentUnresolvedError, TimeoutError } from "./errors.js";
import { findChainEntry, getFinalityWaitMs, getRetryIntervalMs, type ChainSelector } from "./network.js";
import { getTimeoutMs, pollUntilFound, sleep, type WaitOptions } from "./polling.js";
import { PaymentResolver, type Receipt } from "./resolver.js";
import type { PaymentSender } from "./sender.js";
import { isReservedAddress, parseAddress } from "./text.js";

/** The payouts in one transaction, in each attempt. A transaction fails as a whole, so later attempts isolate the cause. */
const BATCH_LENGTHS = [128, 128, 12, 1];
const MAX_CONCURRENT_REQUESTS = 8;
const REFERENCES_PER_QUERY = 500;
const LATE_ERROR = "it has expired by the local clock, but not by the time of the source's finalized blocks";
const MAX_LIFETIME_MS = 30 * 86_400_000;
const [QUEUED_TOPIC, SENT_TOPIC] = (["MessageQueued", "PaymentSent"] as const).map((name) =>
  toEventSelector(getAbiItem({ abi: gatewayAbi, name })),
);

/** A plain payment without a deadline. Its destination may be its source. */
export interface Payout {
  destination: ChainSelector;
  recipient: Address;
  /** A symbol or an address. Default: the native asset. */
  asset?: string;
  amount: bigint;
  /** Text such as an invoice number, or 32 bytes in hexadecimal. The sender can use it once on the source. */
  reference: string;
  /** Unix time from which it is not paid, at most 30 days ahead. It must be the same in every run. */
  expiryMs: number | bigint;
}

export interface PayoutResult {
  /** `docs/reference/cli.md` describes each. Only `paid` is a proved payment. */
  status: "paid" | "sent" | "returned" | "used" | "conflict" | "expired" | "refused";
  /** Whether another run has sent it. */
  isEarlier: boolean;
  transactionHash?: Hash;
  /** Absent within one chain. */
  messageId?: Hash;
  /** Why the status is `refused` or `sent`. */
  error?: Error;
}

export interface PayoutParameters extends WaitOptions {
  payouts: readonly Payout[];
  priorityFee?: bigint;
  /** Gets the results so far. */
  onProgress?(results: readonly PayoutResult[]): void;
}

/** A payout as the gateway takes it. Addresses and hashes are in lower case. */
export interface GatewayPayout {
  destination: bigint;
  recipient: Address;
  asset: Address;
  amount: bigint;
  referenceId: Hash;
  expiryMs: bigint;
}

/** Returns the reference for `text`: its Keccak-256 hash, unless it is a hash already. */
export function deriveReference(text: string): Hash {
  return isHash(text) ? (text.toLowerCase() as Hash) : keccak256(stringToBytes(text));
}

function splitList<T>(items: T[], length: number): T[][] {
  const count = Math.ceil(items.length / length);
  return Array.from({ length: count }, (_, index) => items.slice(index * length, (index + 1) * length));
}

/** Calls `handleItem` for each of `items`, a few at a time. After a failure it starts no further call. */
async function runConcurrently<T>(items: T[], handleItem: (item: T) => Promise<void>): Promise<void> {
  const queue = [...items].reverse();
  const runWorker = async () => {
    try {
      for (let item; (item = queue.pop()) !== undefined;) await handleItem(item);
    } finally {
      queue.length = 0;
    }
  };
  const workers = Array.from({ length: MAX_CONCURRENT_REQUESTS }, runWorker);
  await Promise.allSettled(workers);
  await Promise.all(workers);
}

/** One call of `sendPayouts`. */
export class PayoutRun {
  readonly #rows: GatewayPayout[] = [];
  readonly #results: PayoutResult[] = [];
  readonly #indexes = new Map<Hash, number>();
  /** The indexes of the payouts without an outcome, by destination and nonce. */
  readonly #openMessages = new Map<number, Map<number, number>>();
  readonly #interlane: InterlaneClient;
  readonly #resolver: PaymentResolver;
  readonly #address: Address;

  constructor(
    readonly sender: PaymentSender,
    readonly parameters: PayoutParameters,
  ) {
    this.#interlane = sender.interlane;
    this.#resolver = new PaymentResolver(this.#getEndpoints(sender.client.chain.id), this.#interlane.lightClient);
    this.#address = sender.client.account.address;
  }

  async payRows(): Promise<PayoutResult[]> {
    await this.#parseRows();
    for (const [attempt, batchLength] of BATCH_LENGTHS.entries()) {
      if (this.#listUnsent().length === 0) break;
      // The transactions of an interrupted run may be about to become final.
      if (attempt > 0) await sleep(getRetryIntervalMs(this.#interlane.network.genesis), this.parameters.signal);
      this.parameters.signal?.throwIfAborted();
      await this.#findEarlierPayments();
      if (attempt === 0) await this.#checkBalances();
      await this.#sendBatches(batchLength);
    }
    await Promise.all([...this.#openMessages].map((entry) => this.#proveOutcomes(...entry)));
    return this.#results;
  }

  #getEndpoints(chain: ChainSelector): Endpoints {
    const { network, options } = this.#interlane;
    return new Endpoints(network, findChainEntry(network, chain), options.requestTimeoutMs);
  }

  #listUnsent(): number[] {
    return [...this.#results.keys()].filter((index) => this.#results[index].status === "refused");
  }

  #isLate(index: number): boolean {
    return this.#rows[index].expiryMs <= Date.now();
  }

  async #parseRows(): Promise<void> {
    const assets = new Map<string, Address>();
    for (const [index, { asset = zeroAddress, amount, ...payout }] of this.parameters.payouts.entries()) {
      const refuseRow = (cause: string) => new RangeError(`invalid payout ${index + 1}: ${cause}`);
      if (!assets.has(asset)) assets.set(asset, (await this.#interlane.resolveAsset(asset)).address);
      const [referenceId, expiryMs] = [deriveReference(payout.reference), BigInt(payout.expiryMs)];
      const recipient = parseAddress(`recipient of payout ${index + 1}`, payout.recipient).toLowerCase() as Address;
      if (isReservedAddress(recipient)) throw refuseRow(`nobody can spend from ${recipient}`);
      if (!payout.reference) throw refuseRow("it has no reference");
      if (this.#indexes.has(referenceId))
        throw refuseRow(`payout ${this.#indexes.get(referenceId)! + 1} has the same reference`);
      if (expiryMs > Date.now() + MAX_LIFETIME_MS) throw refuseRow("its expiry is more than 30 days ahead");
      const destination = BigInt(findChainEntry(this.#interlane.network, payout.destination).chainId);
      this.#indexes.set(referenceId, index);
      this.#rows.push({
        destination,
        recipient,
        asset: assets.get(asset)!.toLowerCase() as Address,
        amount,
        referenceId,
        expiryMs,
      });
      this.#results.push({ status: "refused", isEarlier: false });
    }
  }

  /** Gives a result to each unsent payout whose reference is used or has expired. */
  async #findEarlierPayments(): Promise<void> {
    const [{ endpoints, chainId }, hashes] = [this.#resolver, new Set<Hash>()];
    // Only the time of the finalized block that lacks a reference shows that no later block can use it.
    let [block, blockTimeMs] = ["latest", 0];
    if (this.#listUnsent().some((index) => this.#isLate(index))) {
      block = await fetchAgreedResult(endpoints, "eth_blockNumber");
      blockTimeMs = 1000 * (await fetchAgreedResult(endpoints, "eth_getHeaderByNumber", [block])).timestamp;
    }
    for (const indexes of splitList(this.#listUnsent(), REFERENCES_PER_QUERY)) {
      const query = { abi: gatewayAbi, functionName: "getReferenceExpiries" } as const;
      const data = encodeFunctionData({
        ...query,
        args: [this.#address, indexes.map((index) => this.#rows[index].referenceId)],
      });
      const output = await fetchAgreedResult(endpoints, "eth_call", [{ to: gatewayAddress, data }, block]);
      const references: Hash[] = [];
      for (const [offset, storedMs] of decodeFunctionResult({ ...query, data: output }).entries()) {
        const { expiryMs, referenceId } = this.#rows[indexes[offset]];
        if (storedMs === 0n && expiryMs > blockTimeMs) continue;
        this.#results[indexes[offset]] = { status: storedMs > 0n ? "used" : "expired", isEarlier: storedMs > 0n };
        references.push(referenceId);
      }
      if (references.length === 0) continue;
      const answers = await endpoints.query<{ transactionHash: Hash }[]>({
        subject: "eth_getLogs",
        fetchReply: async ({ request }) => {
          const { earliestBlock } = await request("interlane_getNodeStatus");
          // A chain without transactions has no block 1.
          const fromBlock = numberToHex(earliestBlock > 1 ? earliestBlock : 0);
          const topics = [SENT_TOPIC, null, pad(this.#address), references];
          return (await request("eth_getLogs", [{ address: gatewayAddress, fromBlock, topics }])).slice(
            0,
            references.length,
          );
        },
        countMissing: (replies) => endpoints.count - replies.length,
      });
      for (const log of answers.flat()) hashes.add(log.transactionHash);
    }
    await runConcurrently([...hashes].filter(isHash), async (hash) => {
      const verify = (proof: Hash) => this.#interlane.lightClient.verifyTransaction(proof, chainId, hash);
      const receipt = await endpoints.findVerified("interlane_getTransactionProof", [hash], verify);
      if (receipt) this.#applyReceipt(receipt, true);
    });
  }

  /** Throws unless the sender can afford the amounts of all unsent payouts. */
  async #checkBalances(): Promise<void> {
    const totals = new Map<Address, bigint>();
    for (const index of this.#listUnsent().filter((index) => !this.#isLate(index))) {
      const { asset, amount } = this.#rows[index];
      totals.set(asset, (totals.get(asset) ?? 0n) + amount);
    }
    for (const [asset, total] of totals) {
      const balance = await this.#interlane.getBalance({
        chain: this.#resolver.chainId,
        address: this.#address,
        asset,
      });
      if (balance < total)
        throw new RangeError(`the payouts need ${total} of asset ${asset}, and the balance is ${balance}`);
    }
  }

  /** Sends the unsent payouts. A batch has one destination, so that a frozen or costly one affects no other. */
  async #sendBatches(batchLength: number): Promise<void> {
    const { priorityFee, timeoutMs, signal } = this.parameters;
    const [unsent, late]: number[][] = [[], []];
    for (const index of this.#listUnsent()) (this.#isLate(index) ? late : unsent).push(index);
    for (const index of late) this.#results[index].error = new Error(LATE_ERROR);
    const selectGroup = (destination: bigint) =>
      unsent.filter((index) => this.#rows[index].destination === destination);
    const destinations = new Set(unsent.map((index) => this.#rows[index].destination));
    const batches = [...destinations].flatMap((destination) => splitList(selectGroup(destination), batchLength));
    // A block that is not final may have paid a late payout. An empty batch makes the source finalize a later one.
    if (late.length > 0) batches.push([]);
    await runConcurrently(batches, async (indexes) => {
      const rows = indexes.map((index) => this.#rows[index]);
      const value = rows.reduce((sum, { asset, amount }) => sum + (asset === zeroAddress ? amount : 0n), 0n);
      try {
        const call = { functionName: "sendPayouts", args: [rows], value, priorityFee } as const;
        const hash = await this.sender.sendCall(call, { timeoutMs, signal });
        const receipt = await this.#resolver.waitForReceipt(hash, { timeoutMs, signal });
        if (!receipt.isSuccess) throw new Error(`transaction ${hash} reverted`);
        this.#applyReceipt(receipt, false);
      } catch (error) {
        const isOutage = [PaymentUnresolvedError, TimeoutError, EndpointError].some((type) => error instanceof type);
        if (isOutage || signal?.aborted) throw error;
        for (const index of indexes) this.#results[index].error = error as Error;
      }
    });
  }

  /** Records the payments in `receipt` that have the reference of a payout without a transaction. */
  #applyReceipt({ hash: transactionHash, logs }: Receipt, isEarlier: boolean): void {
    // viem's decoding of events would take most of the time.
    const selectLogs = (topic: Hash) => logs.filter((log) => log.address === gatewayAddress && log.topics[0] === topic);
    const nonces = new Map(selectLogs(QUEUED_TOPIC).map(({ topics, data }) => [topics[1], Number(data)]));
    for (const { topics, data } of selectLogs(SENT_TOPIC)) {
      const [, messageId, sender, referenceId] = topics;
      const index = this.#indexes.get(referenceId);
      if (index === undefined || BigInt(sender) !== BigInt(this.#address) || this.#results[index].transactionHash)
        continue;
      const { destination, recipient, asset, amount } = this.#rows[index];
      const words = [destination, BigInt(recipient), BigInt(asset), amount].map((word) =>
        word.toString(16).padStart(64, "0"),
      );
      const nonce = nonces.get(messageId);
      const status = data !== `0x${words.join("")}` ? "conflict" : nonce === undefined ? "paid" : "sent";
      this.#results[index] = { status, isEarlier, transactionHash, ...(nonce !== undefined && { messageId }) };
      if (status !== "sent") continue;
      const messages = this.#openMessages.get(Number(destination)) ?? new Map<number, number>();
      this.#openMessages.set(Number(destination), messages.set(nonce!, index));
    }
    this.parameters.onProgress?.(this.#results);
  }

  /** Proves the outcome of the last of the open `messages`. That proof usually decides all the others too. */
  async #proveOutcomes(destination: number, messages: Map<number, number>): Promise<void> {
    const [{ network, lightClient }, source, { signal }] = [this.#interlane, this.#resolver.chainId, this.parameters];
    const timeoutMs = getTimeoutMs(this.parameters, getFinalityWaitMs(network.genesis));
    const polling = {
      subject: `outcome on chain ${destination}`,
      intervalMs: getRetryIntervalMs(network.genesis) / 20,
      timeoutMs,
      signal,
    };
    try {
      while (messages.size > 0) {
        const lastNonce = [...messages.keys()].reduce((left, right) => Math.max(left, right));
        const verify = (proof: Hash) => {
          lightClient.verifyOutcome(proof, { source, destination, nonce: lastNonce });
          return lightClient.verifyOutcomes(proof, source, destination);
        };
        const fetchProof = () =>
          this.#getEndpoints(destination).findVerified("interlane_getOutcomeProof", [source, lastNonce], verify);
        const findOutcome = await pollUntilFound(fetchProof, polling);
        for (const [nonce, index] of messages) {
          const outcome = findOutcome(nonce);
          if (!outcome) continue;
          this.#results[index].status = outcome.status === "executed" ? "paid" : "returned";
          messages.delete(nonce);
        }
        this.parameters.onProgress?.(this.#results);
      }
    } catch (error) {
      if (!(error instanceof TimeoutError)) throw error;
      for (const index of messages.values()) this.#results[index].error = error;
    }
  }
}
