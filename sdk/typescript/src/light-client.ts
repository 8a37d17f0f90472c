/** Checks nodes' answers against the genesis. Nothing here performs I/O. */

import type { CoderType } from "micro-packed";
import { concat, hexToBigInt, numberToHex, sha256, slice, type Address, type Hash, type Hex } from "viem";
import * as encoding from "./encoding.js";
import { decodeProof, hashInDomain } from "./encoding.js";
import { checkCondition, checkEqual } from "./errors.js";
import { registryCoder, registryProofCoder } from "./genesis.js";
import { verifyIndexProof, verifyRange, verifyStateProof } from "./merkle.js";
import type { Genesis } from "./network.js";
import { ValidatorEpochs } from "./validator-epochs.js";

/** Identifies a message that its source has finalized. */
export interface SentMessage {
  id: Hash;
  source: number;
  destination: number;
  nonce: number;
}

/** What a destination did with a message. `returnIndex` is the position of its return in the return queue. */
export type Outcome = { status: "executed" } | { status: "reverted" | "expired"; returnIndex: number };

const ACCOUNT_KEY_KIND = "0x01";
const TOKEN_BALANCE_KEY_KIND = "0x04";

function deriveBalanceKey(assetIndex: number, holder: Address): Hash {
  if (assetIndex === 0) return concat([slice(sha256(concat([ACCOUNT_KEY_KIND, holder])), 0, 31), ACCOUNT_KEY_KIND]);
  const asset = numberToHex(assetIndex, { size: 2 });
  return concat([slice(sha256(concat([TOKEN_BALANCE_KEY_KIND, asset, holder])), 0, 29), asset, TOKEN_BALANCE_KEY_KIND]);
}

/** A header that names no `version` follows version 1. */
function checkRulesVersion(version = 1): void {
  checkCondition(
    version <= encoding.NEWEST_RULES_VERSION,
    `the network has activated rules version ${version}, but this package supports versions up to ` +
      `${encoding.NEWEST_RULES_VERSION}; install a newer release`,
  );
}

/** Each public method takes the result of one `interlane_` proof method, and throws a `VerificationError` if it is false. */
export class LightClient {
  readonly networkId: Hash;
  /** The known validator sets. A proof of a later one throws an `UnknownEpochError`. */
  readonly epochs: ValidatorEpochs;
  readonly #newestBlockNumbers = new Map<number, bigint>();
  /** The highest difference between a verified header's timestamp and `performance.now()`. */
  #clockOffsetMs = -Infinity;

  constructor(genesis: Genesis, epochs?: ValidatorEpochs) {
    checkEqual("protocol version", encoding.PROTOCOL_VERSION, genesis.protocolVersion);
    this.epochs = epochs ?? new ValidatorEpochs(genesis);
    this.networkId = this.epochs.networkId;
  }

  /** Returns the highest block of `chainId` that any proof so far has shown to be final. */
  getNewestBlockNumber(chainId: number): bigint {
    return this.#newestBlockNumbers.get(chainId) ?? 0n;
  }

  /** Returns a lower bound of the network's Unix time that needs no wall clock, or -Infinity before the first proof. */
  getNetworkTimeMs(): number {
    return Math.floor(this.#clockOffsetMs + performance.now());
  }

  /** Returns the balance of `holder` on `chainId`, and the block and finalized base header at which it held. */
  verifyBalance(proof: Hex, chainId: number, assetIndex: number, holder: Address) {
    const { value, ...location } = this.#verifyState(proof, chainId, deriveBalanceKey(assetIndex, holder));
    return { balance: hexToBigInt(slice(value, 16)), ...location };
  }

  /** Returns the nonce and native balance of `holder`, from the proof of that balance. */
  verifyAccount(proof: Hex, chainId: number, holder: Address) {
    const { value, blockNumber } = this.#verifyState(proof, chainId, deriveBalanceKey(0, holder));
    return { nonce: Number(slice(value, 8, 16)), balance: hexToBigInt(slice(value, 16)), blockNumber };
  }

  /** Returns the finalized receipt of the transaction with `hash` on `chainId`. */
  verifyTransaction(proof: Hex, chainId: number, hash: Hash) {
    const { chain, receiptProof } = this.#decodeProof(encoding.transactionProofCoder, proof);
    const { receipt, listProof, header, descendants } = receiptProof;
    let blockHash = this.#verifyChain(chain, chainId).commitment.blockHash;
    for (const block of [header, ...descendants].reverse()) {
      checkEqual("block hash", blockHash, hashInDomain("chain-block", encoding.blockHeaderCoder.encode(block)));
      blockHash = block.parentHash;
    }
    const leaf = hashInDomain("receipt", encoding.receiptCoder.encode(receipt));
    verifyRange(
      { leafCount: listProof.leafCount, root: header.receiptsRoot },
      listProof.index,
      [leaf],
      listProof.nodes,
    );
    checkEqual("transaction hash", hash.toLowerCase(), receipt.hash);
    return { ...receipt, blockNumber: header.number, timestampMs: Number(header.timestampMs) };
  }

  /** Returns the counters of `chainId` towards `peer`. They only grow, so an old proof gives lower bounds. */
  verifyChannel(proof: Hex, chainId: number, peer: number) {
    return this.#verifyChannel(this.#decodeProof(encoding.channelProofCoder, proof), chainId, peer);
  }

  /** Returns a range of a queue from `producer` to `consumer`. */
  verifyDelivery(proof: Hex, producer: number, consumer: number) {
    return this.#verifyDelivery(this.#decodeProof(encoding.deliveryProofCoder, proof), producer, consumer);
  }

  /** Returns what the destination did with the message at the nonce of `message`. */
  verifyOutcome(proof: Hex, { source, destination, nonce }: Omit<SentMessage, "id">): Outcome {
    return this.#verifyReturns(proof, source, destination)(nonce);
  }

  /** Like `verifyOutcome`, for many nonces. The returned function gives null for one that `proof` does not decide. */
  verifyOutcomes(proof: Hex, source: number, destination: number): (nonce: number) => Outcome | null {
    const decideOutcome = this.#verifyReturns(proof, source, destination);
    return (nonce) => {
      try {
        return decideOutcome(nonce);
      } catch {
        return null;
      }
    };
  }

  /** Returns a finalized registry. */
  verifyRegistry(proof: Hex) {
    const { finality, registry } = this.#decodeProof(registryProofCoder, proof);
    const { header } = this.#verifyFinality(finality);
    checkEqual("registry hash", header.registryHash, hashInDomain("registry", registryCoder.encode(registry)));
    return registry;
  }

  /** Returns a function that gives the outcome of a nonce, and throws if `proof` does not decide it. */
  #verifyReturns(proof: Hex, source: number, destination: number): (nonce: number) => Outcome {
    const decoded = this.#decodeProof(encoding.outcomeProofCoder, proof, 1);
    if (decoded.TAG === "noReturns") {
      const record = this.#verifyChannel(decoded.data, destination, source);
      return (nonce) => {
        checkCondition(nonce < record.consumedMessages, `nonce ${nonce} has not been consumed`);
        checkEqual("return count", 0n, record.returns.leafCount);
        return { status: "executed" };
      };
    }
    const { channel, start, entries } = this.#verifyDelivery(decoded.data, destination, source);
    return (nonce) => {
      checkCondition(nonce < channel.record.consumedMessages, `nonce ${nonce} has not been consumed`);
      checkCondition(entries.TAG === "returns", "the proof holds messages, expected returns");
      const returns = entries.data;
      const offset = returns.findIndex((entry) => entry.nonce === BigInt(nonce));
      if (offset >= 0) return { status: returns[offset].reason, returnIndex: Number(start) + offset };
      // Returns are queued by increasing nonce, so none outside a range that encloses the nonce can have it.
      const isEnclosed =
        (start === 0n || returns[0].nonce < nonce) &&
        (start + BigInt(returns.length) === channel.record.returns.leafCount ||
          returns[returns.length - 1].nonce > nonce);
      checkCondition(isEnclosed, `the returns in the proof do not enclose nonce ${nonce}`);
      return { status: "executed" };
    };
  }

  /** Later rules may change what follows the finality proof at `finalityOffset`. The error then names their version. */
  #decodeProof<T>(coder: CoderType<T>, proof: Hex, finalityOffset: number = 0): T {
    try {
      return decodeProof(coder, proof);
    } catch (error) {
      const suffix: Hex = `0x${String(proof).slice(2 + 2 * finalityOffset)}`;
      this.#verifyFinality(decodeProof(encoding.finalityPrefixCoder, suffix).finality);
      throw error;
    }
  }

  /** A certificate alone is not enough, because a header that a reorg dropped has one too. */
  #verifyFinality({ headers, certificate }: encoding.FinalityProof) {
    const hashes = headers.map((header) => hashInDomain("header", encoding.headerCoder.encode(header)));
    let isFinalized = false;
    for (const [index, header] of headers.slice(1).entries()) {
      const links: Hash[] = [header.finalized.hash, header.parentHash, ...(isFinalized ? [header.logParentHash] : [])];
      checkCondition(links.includes(hashes[index]), `header ${header.height} does not name the header before it`);
      isFinalized ||= header.finalized.hash === hashes[index];
    }
    checkCondition(isFinalized, "no header of the proof names the block as finalized");
    const handover = this.epochs.verifyHeader(headers[headers.length - 1], certificate);
    checkCondition(
      !handover || (headers[0].height <= handover.logIndex && headers[0].timestampMs <= handover.timestampMs),
      `header ${headers[0].height} is later than the end of the validator epoch that certified it`,
    );
    checkRulesVersion(headers[0].rules?.version);
    this.#clockOffsetMs = Math.max(this.#clockOffsetMs, Number(headers[0].timestampMs) - performance.now());
    return { header: headers[0], hash: hashes[0] };
  }

  #verifyChain({ finality, chain: { record, proof } }: encoding.ChainProof, chainId: number) {
    const { header, hash } = this.#verifyFinality(finality);
    verifyIndexProof(header.chainsRoot, hashInDomain("chain", encoding.chainRecordCoder.encode(record)), proof);
    checkEqual("chain", BigInt(chainId), record.commitment.chain);
    const { blockNumber } = record.commitment;
    if (blockNumber > this.getNewestBlockNumber(chainId)) this.#newestBlockNumbers.set(chainId, blockNumber);
    return { header, hash, commitment: record.commitment };
  }

  #verifyState(proof: Hex, chainId: number, key: Hash) {
    const { chain, stateProof } = this.#decodeProof(encoding.balanceProofCoder, proof);
    const { header, commitment } = this.#verifyChain(chain, chainId);
    return {
      value: verifyStateProof(commitment.stateRoot, key, stateProof),
      blockNumber: commitment.blockNumber,
      header,
    };
  }

  #verifyChannel({ chain, channel: { record, proof } }: encoding.ChannelProof, chainId: number, peer: number) {
    const { commitment, header, hash } = this.#verifyChain(chain, chainId);
    verifyIndexProof(commitment.outboxRoot, hashInDomain("channel", encoding.channelRecordCoder.encode(record)), proof);
    checkEqual("peer", BigInt(peer), record.peer);
    return { ...record, baseBlock: { height: header.height, hash } };
  }

  #verifyDelivery({ finality, delivery }: encoding.DeliveryProof, producer: number, consumer: number) {
    const { chain, channel, entries, start, rangeProof } = delivery;
    const record = this.#verifyChannel({ chain: { finality, chain }, channel }, producer, consumer);
    checkEqual("header hash", record.baseBlock.hash, delivery.header.hash);
    checkEqual("header height", record.baseBlock.height, delivery.header.height);
    const leaves =
      entries.TAG === "messages"
        ? entries.data.map((message) => encoding.computeMessageLeaf(this.networkId, message))
        : entries.data.map((entry) => encoding.computeReturnLeaf(this.networkId, entry));
    verifyRange(record[entries.TAG], start, leaves, rangeProof);
    // A chain whose verifiers all lie cannot name another chain as the source.
    for (const [offset, { source, destination, nonce }] of entries.TAG === "messages" ? entries.data.entries() : []) {
      checkEqual(
        "message position",
        [producer, consumer, start + BigInt(offset)].join(),
        [source, destination, nonce].join(),
      );
    }
    return delivery;
  }
}
