/** Checks the answers to sent transactions, and their statuses, against what each node has admitted. */

import { keccak256, type Hex } from "viem";
import type { Freshness } from "./freshness.js";
import type { Model, Report } from "./model.js";
import { ERROR_CODES, isSend, type Exchange, type RunEvent } from "./record.js";

/** A node logs a restart of its own at most this long before or after it loses its pool. */
const RESTART_TOLERANCE_MS = 2_000;

const isAdmission = ({ error }: Exchange) =>
  !error || [ERROR_CODES.unconfirmed, ERROR_CODES.repeated].includes(error.code);
export const isPossibleAdmission = (exchange: Exchange) =>
  isAdmission(exchange) || exchange.error!.code === ERROR_CODES.transport;

function appendItem<K, V>(map: Map<K, V[]>, key: K, item: V) {
  if (!map.get(key)?.push(item)) map.set(key, [item]);
}

export class AdmissionCheck {
  private readonly sends = new Map<Hex, Exchange[]>();
  private readonly sendsByNonce = new Map<string, Hex[]>();
  private readonly forcedHashes = new Set<Hex>();
  private readonly poolLossTimes = new Map<string, number[]>();
  /** The times at which an endpoint reported missing history. */
  private readonly prunedTimes = new Map<string, number[]>();

  constructor(
    private readonly model: Model,
    private readonly exchanges: Exchange[],
    events: RunEvent[],
    private readonly freshness: Freshness,
    private readonly report: Report,
  ) {
    for (const { action, subject, timeMs } of events) {
      if (["start", "restart", "rebuild", "unassign"].includes(action)) appendItem(this.poolLossTimes, subject, timeMs);
    }
    for (const exchange of exchanges) {
      const { node, chainId, method, params, result, error, endMs } = exchange;
      if (error?.code === ERROR_CODES.pruned) appendItem(this.prunedTimes, `${node}/${chainId}`, endMs);
      if (method === "interlane_encodeForcedTransaction" && result) this.forcedHashes.add(keccak256(params[0]));
      if (isSend(exchange)) appendItem(this.sends, keccak256(params[0]), exchange);
    }
  }

  /** Judges only the requests from `startMs` on. */
  checkAnswers(startMs: number) {
    for (const [hash, sends] of this.sends) {
      if (sends[0].startMs < startMs) continue;
      const isExecuted = this.model.chains.get(sends[0].chainId)!.receipts.has(hash);
      if (isExecuted && !this.forcedHashes.has(hash) && !sends.some(isPossibleAdmission))
        this.report("admission", `transaction ${hash} executed, although every call was refused`, sends[0]);
      for (const send of sends) this.checkSend(hash, send, isExecuted);
    }
    for (const exchange of this.exchanges) {
      if (exchange.method === "interlane_getTransactionStatus" && !exchange.error && exchange.startMs >= startMs)
        this.checkStatus(exchange);
    }
  }

  /** Returns whether the node of `exchange` admitted `hash` before that request, and has kept its pool since. */
  private isHeld(hash: Hex, { node, startMs, endMs }: Exchange): boolean {
    const hasLostPool = (send: Exchange) =>
      this.poolLossTimes
        .get(node)
        ?.some((timeMs) => timeMs > send.startMs - RESTART_TOLERANCE_MS && timeMs < endMs + RESTART_TOLERANCE_MS);
    return (this.sends.get(hash) ?? []).some(
      (send) => send.node === node && send.endMs < startMs && !send.error && !hasLostPool(send),
    );
  }

  /** The readers ask each endpoint for its oldest logs several times a second while it answers. */
  private lacksHistory({ node, chainId, endMs }: Exchange): boolean {
    return this.prunedTimes.get(`${node}/${chainId}`)?.some((timeMs) => Math.abs(timeMs - endMs) < 10_000) ?? false;
  }

  private checkSend(hash: Hex, send: Exchange, isExecuted: boolean) {
    const { method, result, error } = send;
    if (!error && (method === "eth_sendRawTransactionSync" ? result.transactionHash : result) !== hash)
      this.report("admission", `the answer does not name transaction ${hash}`, send);
    if (!error || isPossibleAdmission(send) || !isExecuted) return;
    if (error.code === ERROR_CODES.nonceTooLow)
      return this.report("admission", `transaction ${hash} got "nonce too low" for its own nonce`, send);
    if (this.lacksHistory(send)) return;
    // A node that is not ready need not recognize executed bytes, and it drops a queued transaction that is replaced.
    const isExcused = [ERROR_CODES.notReady, ERROR_CODES.notAdmitted].includes(error.code) || this.hasRival(hash);
    if (!isExcused && this.isHeld(hash, send))
      this.report("admission", `transaction ${hash} was admitted, and then got error ${error.code}`, send);
  }

  /** Returns whether another transaction with the chain and nonce of `hash` was sent within a second of it. */
  private hasRival(hash: Hex): boolean {
    const getKey = (key: Hex) => `${this.sends.get(key)![0].chainId}/${this.model.transactions.get(key)!.nonce ?? 0}`;
    if (this.sendsByNonce.size === 0)
      for (const key of this.sends.keys()) appendItem(this.sendsByNonce, getKey(key), key);
    const getStartMs = (key: Hex) => Math.min(...this.sends.get(key)!.map(({ startMs }) => startMs));
    return this.sendsByNonce
      .get(getKey(hash))!
      .some((rival) => rival !== hash && Math.abs(getStartMs(rival) - getStartMs(hash)) < 1_000);
  }

  private checkStatus(exchange: Exchange) {
    const { chainId, params, result } = exchange;
    const hash: Hex = params[0];
    const chain = this.model.chains.get(chainId)!;
    const receipt = chain.receipts.get(hash);
    const minimumNumber = this.freshness.getMinimumNumber(exchange);
    const reportStatus = (expected: string) =>
      this.report("status", `the status is ${JSON.stringify(result)}, expected ${expected}`, exchange);
    if (receipt && (result?.blockNumber || Number(receipt.blockNumber) <= minimumNumber)) {
      const status = receipt.status === "0x1" ? "executed" : "reverted";
      if (result?.status !== status || result.blockNumber !== Number(receipt.blockNumber))
        reportStatus(`${status} in block ${Number(receipt.blockNumber)}`);
      else if (result.blockNumber > Math.max(minimumNumber, this.freshness.getMaximumNumber(exchange)))
        reportStatus("pending, because the block is not final");
      return;
    }
    if (!result) return this.isHeld(hash, exchange) ? reportStatus("one, because this node admitted it") : undefined;
    if (["executed", "reverted"].includes(result.status)) return reportStatus("no outcome, because it has no receipt");
    const nonce = BigInt(this.model.transactions.get(hash)?.nonce ?? 0);
    const isNonceUsed = (number: number) =>
      chain.getValues(`${result.sender.toLowerCase()}/nonce`, number, number)[0] > nonce;
    if (result.reason === "nonceUsed") {
      const number = Math.min(Math.max(minimumNumber, this.freshness.getMaximumNumber(exchange)), chain.blocks.length);
      if (receipt || !isNonceUsed(number)) reportStatus("a reason that is not permanent");
    } else if (isNonceUsed(minimumNumber) && !this.lacksHistory(exchange)) reportStatus("dropped with nonceUsed");
  }
}
