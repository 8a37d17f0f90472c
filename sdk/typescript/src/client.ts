/** Verified reads, waits and relaying. None of them needs a key. */

import { bytesToHex, zeroAddress, type Address, type Hash, type Hex, type RpcTransactionRequest } from "viem";
import { BoundedMap } from "./bounded-map.js";
import { deliveryCoder } from "./encoding.js";
import { Endpoints } from "./endpoints.js";
import { checkCondition, checkEqual, TransactionRevertedError } from "./errors.js";
import { LightClient, type Outcome, type SentMessage } from "./light-client.js";
import {
  findChainEntry,
  getFinalityWaitMs,
  getRetryIntervalMs,
  type ChainSelector,
  type Genesis,
  type NetworkFile,
} from "./network.js";
import { checkPayment, type Payment } from "./payment.js";
import { getTimeoutMs, pollUntilFound, runWithSignal, sleep, type WaitOptions } from "./polling.js";
import { listSentMessages, PaymentResolver, type Receipt } from "./resolver.js";
import type { Route } from "./routes.js";
import {
  fetchDescription,
  isFinal,
  selectLaterStatus,
  type FinalStatus,
  type MessageStatus,
  type Status,
} from "./status.js";
import { escapeText, parseAddress, parseHash } from "./text.js";
import { getValidatorEpochs } from "./validator-epochs.js";

const MAX_REMEMBERED_STATUSES = 10_000;
const OUTCOME_HOLD_MS = 8000;

export type MessageOutcome = SentMessage & { status: FinalStatus };

/** The `proofs` of `interlane_waitForOutcome`. */
interface OutcomeProofs {
  transaction: Hex;
  messages: { outcome: Hex | null; return: Hex | null }[];
}

type AssetList = Genesis["registry"]["assets"];

export interface ClientOptions {
  /** When a request to one endpoint fails. The next endpoint is asked much sooner. Default: 5 seconds. */
  requestTimeoutMs?: number;
  /** How old, by the local clock, the header of a balance proof may be. Default: 1 minute plus 8 finality waits. */
  maxProofAgeMs?: number;
}

/** The queue entries `start..end` that were submitted. */
export interface RelayResult {
  kind: "messages" | "returns";
  start: number;
  end: number;
}

function requireSentMessages(source: number, receipt: Receipt): SentMessage[] {
  if (receipt.isSuccess) return listSentMessages(source, receipt);
  throw new TransactionRevertedError(`transaction ${receipt.hash} reverted on chain ${source}, so nothing was sent`);
}

/** Returns the status of a message with `outcome`, if its source has paid at least `consumedReturnCount` returns. */
function deriveStatus(outcome: Outcome, consumedReturnCount: number): Status {
  if (outcome.status === "executed" || consumedReturnCount <= outcome.returnIndex) return outcome.status;
  return outcome.status === "expired" ? "refunded" : "returned";
}

/** A client of a whole network. It trusts the genesis and no endpoint. */
export class InterlaneClient {
  readonly lightClient: LightClient;
  readonly #provedStatuses = new BoundedMap<Hash, Status>(MAX_REMEMBERED_STATUSES);
  readonly #finalityWaitMs: number;
  #assets: AssetList;

  constructor(
    readonly network: NetworkFile,
    readonly options: ClientOptions = {},
  ) {
    this.lightClient = new LightClient(network.genesis, getValidatorEpochs(network));
    this.#finalityWaitMs = getFinalityWaitMs(network.genesis);
    this.#assets = network.genesis.registry.assets;
  }

  /** Returns the index and address of the asset with the address or symbol `asset`. Case matters if it decides. */
  async resolveAsset(asset: string): Promise<{ index: number; address: Address }> {
    const text = asset.trim();
    const address = /^(0x)?[\da-f]{40}$/i.test(text) ? parseAddress("asset", text).toLowerCase() : null;
    const isExact = (spec: AssetList[number]) =>
      address ? spec.address.toLowerCase() === address : spec.symbol === text;
    // An asset that was added later may be the exact match.
    if (!this.#assets.some(isExact)) await this.#refreshAssets();
    const isSimilar = (spec: AssetList[number]) => !address && spec.symbol.toLowerCase() === text.toLowerCase();
    const isMatch = this.#assets.some(isExact) ? isExact : isSimilar;
    const matches = this.#assets.filter((spec, index) => isMatch(spec) || (index === 0 && /^native$/i.test(text)));
    if (matches.length === 0) throw new RangeError(`unknown asset ${escapeText(asset)}`);
    if (matches.length > 1) {
      const addresses = matches.map((spec) => spec.address).join(" or ");
      throw new RangeError(`several assets have the symbol ${escapeText(asset)}; use ${addresses}`);
    }
    return { index: this.#assets.indexOf(matches[0]), address: matches[0].address };
  }

  /** Returns the later of the local Unix time and that of the newest header that `chain` proves. Either can jump. */
  async fetchTimeMs(chain: ChainSelector): Promise<number> {
    const endpoints = this.#getEndpoints(chain);
    const verify = (proof: Hex) => this.lightClient.verifyAccount(proof, endpoints.entry.chainId, zeroAddress);
    await endpoints.fetchVerified("interlane_getBalanceProof", [zeroAddress, zeroAddress], verify, 2);
    return Math.max(Date.now(), this.lightClient.getNetworkTimeMs());
  }

  /** Returns what an unsigned transaction on `chain` and all its messages would do, from up to `count` nodes, unproved. */
  simulateRoutes(chain: ChainSelector, transaction: RpcTransactionRequest, count: number = 1): Promise<Route[]> {
    const checkRoute = (route: Route) => {
      checkCondition(Array.isArray(route.hops), "the route has no hops");
      return route;
    };
    return this.#getEndpoints(chain).fetchVerified("interlane_simulateRoute", [transaction], checkRoute, count);
  }

  /** Returns the proved finalized balance of `address`, which reflects every outcome that this client has proved. */
  async getBalance(parameters: { chain: ChainSelector; address: Address; asset?: string }): Promise<bigint> {
    const endpoints = this.#getEndpoints(parameters.chain);
    const holder = parseAddress("address", parameters.address);
    const asset = await this.resolveAsset(parameters.asset ?? zeroAddress);
    const minBlockNumber = this.lightClient.getNewestBlockNumber(endpoints.entry.chainId);
    const maxAgeMs = this.options.maxProofAgeMs ?? 60_000 + 8 * this.#finalityWaitMs;
    const verify = (proof: Hex) => {
      const { balance, blockNumber, header } = this.lightClient.verifyBalance(
        proof,
        endpoints.entry.chainId,
        asset.index,
        holder,
      );
      const ageMs = Date.now() - Number(header.timestampMs);
      checkCondition(ageMs <= maxAgeMs, `the proof is ${ageMs} ms old by the local clock, maximum ${maxAgeMs}`);
      checkCondition(blockNumber >= minBlockNumber, `the proof is of block ${blockNumber}, minimum ${minBlockNumber}`);
      return { balance, blockNumber };
    };
    // One endpoint can prove an old balance.
    const answers = await endpoints.fetchVerified("interlane_getBalanceProof", [holder, asset.address], verify, 2);
    return answers.sort((left, right) => Number(right.blockNumber - left.blockNumber))[0].balance;
  }

  /**
   * Waits until the transaction with `hash` is proved final on `chain`, and returns the messages that it sent. A
   * payment that `sendMessage` made in this process is resumed meanwhile.
   */
  async waitForMessages({
    chain,
    hash,
    ...options
  }: { chain: ChainSelector; hash: Hash } & WaitOptions): Promise<SentMessage[]> {
    const resolver = this.#getResolver(chain);
    return requireSentMessages(resolver.chainId, await resolver.waitForReceipt(parseHash(hash), options));
  }

  /**
   * Waits for the proved final status of each message that the transaction with `hash` sent from `chain`.
   *
   * One held call to the source chain usually gives all the proofs. If that is overdue, this also does what
   * `waitForMessages` and `waitForOutcome` do, and fails as they fail.
   */
  async waitForOutcomes({
    chain,
    hash: hashText,
    ...options
  }: { chain: ChainSelector; hash: Hash } & WaitOptions): Promise<MessageOutcome[]> {
    const [resolver, hash] = [this.#getResolver(chain), parseHash(hashText)];
    const timeoutMs = getTimeoutMs(options, this.#finalityWaitMs);
    const waitForEachStep = async (signal: AbortSignal) => {
      const delayMs = Math.min(getRetryIntervalMs(this.network.genesis), timeoutMs / 2);
      await sleep(delayMs, signal);
      signal.throwIfAborted();
      const receipt = await resolver.waitForReceipt(hash, { timeoutMs: timeoutMs - delayMs, signal }, false);
      const [outcomes, deadlineMs] = [[] as MessageOutcome[], performance.now() + timeoutMs];
      // One at a time, because each wait opens four WebSockets.
      for (const message of listSentMessages(resolver.chainId, receipt)) {
        const remainingMs = Math.max(0, Math.ceil(deadlineMs - performance.now()));
        outcomes.push({ ...message, status: await this.waitForOutcome(message, { timeoutMs: remainingMs, signal }) });
      }
      return { receipt, outcomes };
    };
    const params = [hash, { timeoutMs: OUTCOME_HOLD_MS, includeProofs: true }];
    return runWithSignal(options.signal, async (signal) => {
      const heldCall = resolver.endpoints.waitForVerified(
        { method: "interlane_waitForOutcome", params, holdMs: OUTCOME_HOLD_MS },
        ({ proofs }) => proofs && this.#verifyOutcomes(resolver.chainId, hash, proofs),
        signal,
      );
      const steps = waitForEachStep(signal);
      const { receipt, outcomes } = await Promise.race([heldCall.catch(() => steps), steps]);
      requireSentMessages(resolver.chainId, receipt);
      return outcomes;
    });
  }

  /** Returns the payment with `hash`, if this process signed it or a node has its transaction. */
  async findPayment({ chain, hash }: { chain: ChainSelector; hash: Hash }): Promise<Payment | null> {
    return this.#getResolver(chain).findPayment(parseHash(hash));
  }

  /**
   * Submits the bytes of `payment` again until it is final, and returns the messages that it sent. It signs nothing, so
   * it never pays twice. Throws `PaymentReplacedError`, `TransactionRevertedError` or `PaymentUnresolvedError`.
   */
  async resumePayment(payment: Payment, options: WaitOptions = {}): Promise<SentMessage[]> {
    await checkPayment(payment, this.lightClient.networkId);
    return requireSentMessages(
      payment.chainId,
      await this.#getResolver(payment.chainId).resumePayment(payment, options),
    );
  }

  /** Returns the latest stage of `message` that has been proved to this client. `message` comes from `waitForMessages`. */
  async getOutcome(message: SentMessage): Promise<Status> {
    const getKnownStatus = () => this.#provedStatuses.get(message.id) ?? "sent";
    const status = isFinal(getKnownStatus()) ? getKnownStatus() : await this.#fetchOutcome(message);
    this.#provedStatuses.set(message.id, selectLaterStatus(status, getKnownStatus()));
    return getKnownStatus();
  }

  /** Waits, by subscription, until `message` is proved to have executed or its value is proved to be back. */
  async waitForOutcome(message: SentMessage, options: WaitOptions = {}): Promise<FinalStatus> {
    const readFinalStatus = async () => {
      const status = await this.getOutcome(message);
      return isFinal(status) ? status : null;
    };
    return pollUntilFound(readFinalStatus, {
      subject: `final outcome of message ${message.id}, which has been sent,`,
      intervalMs: Math.max(1000, this.#finalityWaitMs / 2),
      subscribe: (onUpdate) =>
        [message.source, message.destination].flatMap((chain) =>
          this.#getEndpoints(chain).watchMessage(message.id, onUpdate),
        ),
      timeoutMs: getTimeoutMs(options, this.#finalityWaitMs),
      signal: options.signal,
    });
  }

  /**
   * Returns the proved status and content of `message`, with what it waits for, and the steps, revert reason and
   * follow-on messages that two endpoints report. Returns null if no node reports it.
   */
  async describeMessage({ id, source, destination, nonce }: SentMessage): Promise<MessageStatus | null> {
    const message = { id, source, destination, nonce };
    const endpoints = [source, destination].map((chain) => this.#getEndpoints(chain));
    return fetchDescription(this.lightClient.networkId, message, await this.getOutcome(message), endpoints);
  }

  /**
   * Relays the next step of `message`, with everything ahead of it in its queue. Returns null if no step remains.
   *
   * With `force`, the delivery is posted on the base layer, so it needs no sequencer.
   */
  async relayMessage(message: SentMessage, { force = false } = {}): Promise<RelayResult | null> {
    // A false denial of the outcome costs only a repeated delivery.
    const outcome = await this.#getDestinationOutcome(message, 1);
    if (outcome?.status === "executed") return null;
    const [kind, producer, consumer, end] = outcome
      ? (["returns", message.destination, message.source, outcome.returnIndex + 1] as const)
      : (["messages", message.source, message.destination, message.nonce + 1] as const);
    const start = await this.#getConsumedCount(consumer, producer, kind);
    const [receiver, method] = force
      ? [this.network.base.chainId, "interlane_forceDelivery"]
      : [consumer, "interlane_submitDelivery"];
    for (let next = start; next < end;) {
      const deliveries = await this.#getEndpoints(producer).fetchVerified(
        "interlane_getDeliveryProof",
        [consumer, kind, next, end - next],
        (proof: Hex) => {
          const verified = this.lightClient.verifyDelivery(proof, producer, consumer);
          checkEqual("first entry", `${kind} ${next}`, `${verified.entries.TAG} ${verified.start}`);
          return verified;
        },
        2,
      );
      // The consumer refuses a proof whose header is too old or whose releases are unproved, so each one is submitted.
      // One endpoint can also accept a delivery and drop it.
      const submissions = [
        ...new Map(deliveries.map((delivery) => [bytesToHex(deliveryCoder.encode(delivery)), delivery])),
      ].map(async ([encoding, { entries }]) => {
        await this.#getEndpoints(receiver).fetchVerified(method, [encoding], () => true, 2);
        return entries.data.length;
      });
      await Promise.any(submissions).catch(() => submissions[0]);
      next += Math.min(...(await Promise.all(submissions.map((submission) => submission.catch(() => Infinity)))));
    }
    return start < end ? { kind, start, end } : null;
  }

  #getEndpoints(chain: ChainSelector): Endpoints {
    return new Endpoints(this.network, findChainEntry(this.network, chain), this.options.requestTimeoutMs);
  }

  #getResolver(chain: ChainSelector): PaymentResolver {
    return new PaymentResolver(this.#getEndpoints(chain), this.lightClient);
  }

  /** Asks two endpoints, because one can prove an old registry. Assets are only ever appended. */
  async #refreshAssets(): Promise<void> {
    const verify = (proof: Hex) => this.lightClient.verifyRegistry(proof).assets;
    const endpoints = this.#getEndpoints(this.network.base.chainId);
    for (const assets of await endpoints.fetchVerified("interlane_getRegistryProof", [], verify, 2)) {
      if (assets.length > this.#assets.length) this.#assets = assets;
    }
  }

  /** Returns null unless `proofs` show the receipt of `hash`, and the final status of every message in it. */
  #verifyOutcomes(source: number, hash: Hash, proofs: OutcomeProofs) {
    const receipt = this.lightClient.verifyTransaction(proofs.transaction, source, hash);
    const outcomes: MessageOutcome[] = [];
    for (const [index, message] of listSentMessages(source, receipt).entries()) {
      const { outcome: outcomeProof, return: returnProof } = proofs.messages[index] ?? {};
      if (!outcomeProof) return null;
      const outcome = this.lightClient.verifyOutcome(outcomeProof, message);
      const record = returnProof && this.lightClient.verifyChannel(returnProof, source, message.destination);
      const status = deriveStatus(outcome, Number(record?.consumedReturns ?? 0));
      if (!isFinal(status)) return null;
      this.#provedStatuses.set(message.id, status);
      outcomes.push({ ...message, status });
    }
    return { receipt, outcomes };
  }

  async #fetchOutcome(message: SentMessage): Promise<Status> {
    const outcome = await this.#getDestinationOutcome(message);
    if (!outcome || outcome.status === "executed") return outcome?.status ?? "sent";
    return deriveStatus(outcome, await this.#getConsumedCount(message.source, message.destination, "returns"));
  }

  #getDestinationOutcome(message: SentMessage, minDenials?: number) {
    const verify = (proof: Hex) => this.lightClient.verifyOutcome(proof, message);
    const params = [message.source, message.nonce];
    return this.#getEndpoints(message.destination).findVerified(
      "interlane_getOutcomeProof",
      params,
      verify,
      minDenials,
    );
  }

  /** Asks a majority of the endpoints, because a lying one can prove an old count. */
  async #getConsumedCount(consumer: number, producer: number, kind: RelayResult["kind"]): Promise<number> {
    const verify = (proof: Hex | null) => {
      const record = proof && this.lightClient.verifyChannel(proof, consumer, producer);
      return Number((kind === "messages" ? record?.consumedMessages : record?.consumedReturns) ?? 0);
    };
    const endpoints = this.#getEndpoints(consumer);
    return Math.max(
      ...(await endpoints.fetchVerified("interlane_getChannelProof", [producer], verify, endpoints.majority)),
    );
  }
}
