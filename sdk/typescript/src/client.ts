/** Verified reads, waits and relaying. None of them needs a key. */

import {
  bytesToHex,
  getAddress,
  isAddress,
  parseEventLogs,
  zeroAddress,
  type Address,
  type Hash,
  type Hex,
  type Log,
} from "viem";
import { gatewayAbi, gatewayAddress } from "./abi.js";
import { deliveryCoder } from "./encoding.js";
import { Endpoints, pollUntilFound } from "./endpoints.js";
import { checkCondition, checkEqual, TransactionRevertedError } from "./errors.js";
import { LightClient, type SentMessage } from "./light-client.js";
import { findChainEntry, getFinalityWaitMs, type ChainSelector, type Genesis, type NetworkFile } from "./network.js";
import { isFinal, mergeStatuses, type FinalStatus, type MessageStatus, type Status } from "./status.js";

export interface ClientOptions {
  /** How long one endpoint may take before the next is asked. Default: 5 seconds. */
  requestTimeoutMs?: number;
  /** How old, by the local clock, the header of a balance proof may be. Default: 1 minute plus 8 finality waits. */
  maxProofAgeMs?: number;
}

export interface WaitOptions {
  /** Default: 3 minutes plus 20 finality waits. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

/** The queue entries `start..end` that were submitted. */
export interface RelayResult {
  kind: "messages" | "returns";
  start: number;
  end: number;
}

/** A client of a whole network. It trusts the genesis and no endpoint. */
export class InterlaneClient {
  readonly lightClient: LightClient;
  readonly #endpoints = new Map<number, Endpoints>();
  readonly #finalityWaitMs: number;
  #assets: Genesis["registry"]["assets"];

  constructor(
    readonly network: NetworkFile,
    readonly options: ClientOptions = {},
  ) {
    this.lightClient = new LightClient(network.genesis);
    this.#finalityWaitMs = getFinalityWaitMs(network.genesis);
    this.#assets = network.genesis.registry.assets;
  }

  /** Returns the index and address of the asset with the address or the unique symbol `asset`. */
  async resolveAsset(asset: string): Promise<{ index: number; address: Address }> {
    const text = asset.trim().toLowerCase();
    const findAssets = (assets: Genesis["registry"]["assets"]) => {
      const field = isAddress(text) ? "address" : "symbol";
      const matches = assets.filter((spec) => spec[field].toLowerCase() === text);
      if (matches.length === 0) return null;
      this.#assets = assets;
      return matches.map((spec) => ({ index: assets.indexOf(spec), address: spec.address }));
    };
    const found =
      findAssets(this.#assets) ??
      (await this.#requestProof(this.network.base.chainId, "getRegistryProof", [], (proof) =>
        findAssets(this.lightClient.verifyRegistry(proof).assets),
      ));
    if (!found) throw new RangeError(`unknown asset ${asset}`);
    if (found.length > 1) {
      const addresses = found.map(({ address }) => address).join(" or ");
      throw new RangeError(`several assets have the symbol ${asset}; use ${addresses}`);
    }
    return found[0];
  }

  /** Returns the proved finalized balance of `address`, which reflects every outcome that this client has proved. */
  async getBalance(parameters: { chain: ChainSelector; address: Address; asset?: string }): Promise<bigint> {
    const endpoints = this.#getEndpoints(parameters.chain);
    const holder = getAddress(parameters.address);
    const asset = await this.resolveAsset(parameters.asset ?? zeroAddress);
    const minBlockNumber = this.lightClient.getNewestBlockNumber(endpoints.entry.chainId);
    const maxAgeMs = this.options.maxProofAgeMs ?? 60_000 + 8 * this.#finalityWaitMs;
    return endpoints.request("interlane_getBalanceProof", [holder, asset.address], (proof: Hex) => {
      const { balance, blockNumber, header } = this.lightClient.verifyBalance(
        proof,
        endpoints.entry.chainId,
        asset.index,
        holder,
      );
      const ageMs = Date.now() - Number(header.timestampMs);
      checkCondition(ageMs <= maxAgeMs, `the proof is ${ageMs} ms old by the local clock, maximum ${maxAgeMs}`);
      checkCondition(blockNumber >= minBlockNumber, `the proof is of block ${blockNumber}, minimum ${minBlockNumber}`);
      return balance;
    });
  }

  /** Waits until the transaction with `hash` is proved final on `chain`, and returns the messages that it sent. */
  async waitForMessages({
    chain,
    hash,
    ...options
  }: { chain: ChainSelector; hash: Hash } & WaitOptions): Promise<SentMessage[]> {
    const source = findChainEntry(this.network, chain).chainId;
    const receipt = await pollUntilFound(
      () =>
        this.#requestProof(source, "getTransactionProof", [hash], (proof) =>
          this.lightClient.verifyTransaction(proof, source, hash),
        ),
      {
        subject: `receipt of transaction ${hash}`,
        intervalMs: Math.max(100, this.#finalityWaitMs / 10),
        ...this.#addDefaults(options),
      },
    );
    if (!receipt.isSuccess) throw new TransactionRevertedError(`transaction ${hash} reverted on chain ${source}`);
    const logs = receipt.logs.filter(({ address }) => address === gatewayAddress) as Log[];
    return parseEventLogs({ abi: gatewayAbi, eventName: "MessageQueued", logs }).map(({ args }) => ({
      id: args.messageId,
      source,
      destination: Number(args.destination),
      nonce: Number(args.nonce),
    }));
  }

  /** Returns the latest stage of `message` that an endpoint proves. `message` comes from `waitForMessages`. */
  async getOutcome(message: SentMessage): Promise<Status> {
    const outcome = await this.#getDestinationOutcome(message);
    if (!outcome || outcome.status === "executed") return outcome?.status ?? "sent";
    const consumedCount = await this.#getConsumedCount(message.source, message.destination, "returns");
    if (consumedCount <= outcome.returnIndex) return outcome.status;
    return outcome.status === "expired" ? "refunded" : "returned";
  }

  /** Waits, by subscription, until `message` is proved to have executed or its value is proved to be back. */
  async waitForOutcome(message: SentMessage, options: WaitOptions = {}): Promise<FinalStatus> {
    const readFinalStatus = async () => {
      const status = await this.getOutcome(message);
      return isFinal(status) ? status : null;
    };
    return pollUntilFound(readFinalStatus, {
      subject: `final outcome of message ${message.id}`,
      intervalMs: Math.max(1000, this.#finalityWaitMs / 2),
      subscribe: (onUpdate) =>
        [message.source, message.destination]
          .map((chain) => this.#getEndpoints(chain))
          .map((endpoints) => endpoints.watchMessage(message.id, onUpdate)),
      ...this.#addDefaults(options),
    });
  }

  /** Returns the nodes' own account of `message`: what it waits for, its revert reason and its follow-on messages. It is not proved. */
  async describeMessage({ id, source, destination }: SentMessage): Promise<MessageStatus | null> {
    const requestStatus = (chain: number) =>
      this.#getEndpoints(chain).request<MessageStatus | null>("interlane_getMessageStatus", [id], (status) => status);
    // A node with pruned history refuses an id that it does not know, as the destination does until the delivery.
    const requests = [source, destination].map(requestStatus);
    await Promise.any(requests).catch(() => requests[0]);
    const [first, second] = await Promise.all(requests.map((request) => request.catch(() => null)));
    return first && second ? mergeStatuses(first, second) : (first ?? second);
  }

  /**
   * Relays the next step of `message`, with everything ahead of it in its queue. Returns null if no step remains.
   *
   * With `force`, the delivery is posted on the base layer, so it needs no sequencer.
   */
  async relayMessage(message: SentMessage, { force = false } = {}): Promise<RelayResult | null> {
    const outcome = await this.#getDestinationOutcome(message);
    if (outcome?.status === "executed") return null;
    const [kind, producer, consumer, end] = outcome
      ? (["returns", message.destination, message.source, outcome.returnIndex + 1] as const)
      : (["messages", message.source, message.destination, message.nonce + 1] as const);
    const start = await this.#getConsumedCount(consumer, producer, kind);
    const [receiver, method] = force
      ? [this.network.base.chainId, "interlane_forceDelivery"]
      : [consumer, "interlane_submitDelivery"];
    for (let next = start; next < end;) {
      const delivery = await this.#getEndpoints(producer).request(
        "interlane_getDeliveryProof",
        [consumer, kind, next, end - next],
        (proof: Hex) => {
          const verified = this.lightClient.verifyDelivery(proof, producer, consumer);
          checkEqual("first entry", `${kind} ${next}`, `${verified.entries.TAG} ${verified.start}`);
          return verified;
        },
      );
      await this.#getEndpoints(receiver).request(method, [bytesToHex(deliveryCoder.encode(delivery))], () => true);
      next += delivery.entries.data.length;
    }
    return start < end ? { kind, start, end } : null;
  }

  #addDefaults({ timeoutMs = 180_000 + 20 * this.#finalityWaitMs, signal }: WaitOptions) {
    return { timeoutMs, signal };
  }

  #getEndpoints(chain: ChainSelector): Endpoints {
    const entry = findChainEntry(this.network, chain);
    const endpoints = this.#endpoints.get(entry.chainId) ?? new Endpoints(entry, this.options.requestTimeoutMs ?? 5000);
    this.#endpoints.set(entry.chainId, endpoints);
    return endpoints;
  }

  #requestProof<T>(chain: number, method: string, params: unknown[], verify: (proof: Hex) => T): Promise<T | null> {
    return this.#getEndpoints(chain).request(`interlane_${method}`, params, (proof: Hex | null) =>
      proof === null ? null : verify(proof),
    );
  }

  #getDestinationOutcome(message: SentMessage) {
    const verify = (proof: Hex) => this.lightClient.verifyOutcome(proof, message);
    return this.#requestProof(message.destination, "getOutcomeProof", [message.source, message.nonce], verify);
  }

  /** Asks every endpoint, because a lying one can prove an old count. */
  async #getConsumedCount(consumer: number, producer: number, kind: RelayResult["kind"]): Promise<number> {
    let highestCount = 0;
    await this.#requestProof(consumer, "getChannelProof", [producer], (proof) => {
      const record = this.lightClient.verifyChannel(proof, consumer, producer);
      highestCount = Math.max(
        highestCount,
        Number(kind === "messages" ? record.consumedMessages : record.consumedReturns),
      );
      return null;
    });
    return highestCount;
  }
}
