/** The validator sets that an unbroken chain of handovers proves. Nothing here performs I/O. */

import { hexToBytes, stringToBytes, type Hash, type Hex } from "viem";
import { verifySignature } from "./ed25519.js";
import {
  addedFieldsCoder,
  certificateCoder,
  decodeProof,
  handoverCoder,
  hashInDomain,
  headerCoder,
} from "./encoding.js";
import type { Header } from "./encoding.js";
import { checkCondition, checkEqual, UnknownEpochError } from "./errors.js";
import { computeNetworkId } from "./genesis.js";
import type { Genesis, NetworkFile } from "./network.js";

interface ValidatorEpoch {
  firstLogIndex: bigint;
  /** Sorted, as the signer indexes of a certificate are. */
  validators: Hash[];
  /** The header that ends the epoch, once it is known. */
  lastHeader?: Header;
}

const epochsByNetwork = new WeakMap<NetworkFile, ValidatorEpochs>();

function encodeLeb128(value: bigint): number[] {
  return value < 0x80n ? [Number(value)] : [Number(value & 0x7fn) | 0x80, ...encodeLeb128(value >> 7n)];
}

function sortValidators(validators: Hash[]): Hash[] {
  return [...new Set(validators.map((id) => id.toLowerCase() as Hash))].sort();
}

function computeHeaderHash(header: Header): Hash {
  return hashInDomain("header", headerCoder.encode(header));
}

/** Returns the epoch that starts after `header`, if that is the last of its own. */
function decodeNextEpoch({ rules }: Header) {
  try {
    return addedFieldsCoder.decode(hexToBytes(rules?.addedFields ?? "0x")).nextEpoch;
  } catch {
    return undefined;
  }
}

/** Returns the epochs that all clients and transports of `network` share. They start with the file's handovers. */
export function getValidatorEpochs(network: NetworkFile): ValidatorEpochs {
  let epochs = epochsByNetwork.get(network);
  if (!epochs) {
    epochs = new ValidatorEpochs(network.genesis);
    for (const handover of network.handovers ?? []) epochs.addHandover(handover);
    epochsByNetwork.set(network, epochs);
  }
  return epochs;
}

/** It only grows. Each method throws a `VerificationError` if its input is false. */
export class ValidatorEpochs {
  readonly networkId: Hash;
  /** By number. */
  readonly #epochs: ValidatorEpoch[];

  constructor(genesis: Genesis) {
    this.networkId = computeNetworkId(genesis);
    this.#epochs = [{ firstLogIndex: 0n, validators: sortValidators(genesis.validators) }];
  }

  /** The number of the first unknown epoch, which is the parameter of `interlane_getHandovers`. */
  get count(): number {
    return this.#epochs.length;
  }

  /** Adds the epoch that one result of `interlane_getHandovers` starts, unless it is known. Its predecessor must be. */
  addHandover(handover: Hex): void {
    const { header, certificate } = decodeProof(handoverCoder, handover);
    checkCondition(decodeNextEpoch(header), `log entry ${header.logIndex} does not end a validator epoch`);
    this.verifyHeader(header, certificate);
  }

  /**
   * Checks that the validators of the epoch of `header` have certified it. If it ends that epoch, the next is added.
   * Returns the last header of that epoch, if it is known.
   */
  verifyHeader(header: Header, certificate: Hex): Header | undefined {
    const hash = computeHeaderHash(header);
    const number = this.#verifyCertificate(hash, certificate);
    const expectedNumber = this.#epochs.filter(({ firstLogIndex }) => firstLogIndex <= header.logIndex).length - 1;
    checkEqual("validator epoch", expectedNumber, number);
    const [epoch, next] = [this.#epochs[number], decodeNextEpoch(header)];
    if (next && epoch.lastHeader) {
      checkEqual("handover", computeHeaderHash(epoch.lastHeader), hash);
    } else if (next) {
      checkEqual("next validator epoch", BigInt(number + 1), next.number);
      checkEqual("first log index", header.logIndex + 1n, next.firstLogIndex);
      this.#epochs.push({ firstLogIndex: next.firstLogIndex, validators: sortValidators(next.validators) });
      epoch.lastHeader = header;
    }
    return epoch.lastHeader;
  }

  /** Returns the number of the epoch whose quorum has signed `headerHash`. */
  #verifyCertificate(headerHash: Hash, certificate: Hex): number {
    const { view, parentView, signatures, epoch: encodedEpoch } = decodeProof(certificateCoder, certificate);
    checkCondition(encodedEpoch !== 0n, "the certificate's epoch is flagged but empty");
    const epoch = encodedEpoch ?? 0n;
    if (epoch >= this.#epochs.length) throw new UnknownEpochError(epoch);
    const { validators } = this.#epochs[Number(epoch)];
    const quorum = Math.max(1, validators.length - Math.floor((validators.length - 1) / 3));
    checkCondition(
      signatures.length >= quorum,
      `the certificate has ${signatures.length} signatures, expected ${quorum}`,
    );
    const namespace = [...hexToBytes(this.networkId), ...stringToBytes("_FINALIZE")];
    const round = [epoch, view, parentView].flatMap(encodeLeb128);
    const vote = Uint8Array.of(namespace.length, ...namespace, ...round, ...hexToBytes(headerHash));
    let previousIndex = -1;
    for (const { index, signature } of signatures) {
      checkCondition(previousIndex < index && index < validators.length, `invalid signer index ${index}`);
      const isValid = verifySignature(hexToBytes(signature), vote, hexToBytes(validators[index]));
      checkCondition(isValid, `invalid signature of validator ${validators[index]}`);
      previousIndex = index;
    }
    return Number(epoch);
  }
}
