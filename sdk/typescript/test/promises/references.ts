/** Checks that a reference pays at most once, and that the payment logs equal what the wallets signed. */

import { isDeepStrictEqual } from "node:util";
import { parseEventLogs, zeroAddress, zeroHash, type Hex } from "viem";
import { decodePayments, type ChainModel, type Message, type Model, type Report } from "./model.js";
import { GATEWAY, PAYMENT_ABI, type Setup } from "./record.js";

type PaymentLog = [event: string, id: Hex, referenceId: Hex, peer: number, ...parties: unknown[]];

function parsePaymentLogs(receipt: any): PaymentLog[] {
  const logs = receipt.logs.filter(({ address }: any) => address === GATEWAY);
  return parseEventLogs({ abi: PAYMENT_ABI, logs }).map(({ eventName, args }) => {
    const addresses = [args.sender, args.recipient, args.asset].map((address) => address.toLowerCase());
    return [eventName, args.id, args.referenceId, Number(args.peer), ...addresses, args.amount];
  });
}

const describePayment = (
  event: string,
  id: Hex,
  peer: number,
  { referenceId, sender, recipient, asset, amount }: Pick<Message, "sender" | "recipient" | "asset" | "amount"> & Terms,
): PaymentLog => [event, id, referenceId, peer, sender, recipient, asset, amount];
type Terms = { referenceId: Hex };

/** Returns the logs that the gateway's own transactions must have, by chain id and transaction hash. */
function listDeliveryLogs(model: Model): Map<string, PaymentLog[]> {
  const logs = new Map<string, PaymentLog[]>();
  for (const message of model.messages.values()) {
    const { id, source, destination, delivered, returned } = message;
    if (delivered?.status === "executed")
      logs.set(`${destination}/${delivered.transactionHash}`, [
        describePayment("PaymentDelivered", id, source, message),
      ]);
    // The return of a message of rules version 1, which has no fee, does not carry the recipient.
    const recipient = message.fee === 0n ? zeroAddress : message.recipient;
    if (returned)
      logs.set(`${source}/${returned.transactionHash}`, [
        describePayment("PaymentReturned", id, destination, { ...message, recipient }),
      ]);
  }
  return logs;
}

export class ReferenceCheck {
  readonly counts = { paidReferences: 0, repeatedReferences: 0, expiredReferences: 0 };
  /** The wallets keep each reference's expiry, so a deletion by the gateway allows no second payment. */
  private readonly usedKeys = new Set<string>();

  constructor(
    setup: Setup,
    private readonly model: Model,
    private readonly report: Report,
  ) {
    const deliveryLogs = listDeliveryLogs(model);
    for (const chain of model.chains.values()) {
      // An upgraded chain has the new rules at the latest from its first payment log.
      let hasNewRules = !setup.hasOldStart;
      for (const [hash, receipt] of chain.receipts) {
        const actual = parsePaymentLogs(receipt);
        hasNewRules ||= actual.length > 0;
        if (!hasNewRules) continue;
        const expected = deliveryLogs.get(`${chain.chainId}/${hash}`) ?? this.applyPayments(chain, receipt);
        if (!isDeepStrictEqual(actual, expected))
          report("reference", `${hash} has the payment logs [${actual.join("; ")}], expected [${expected.join("; ")}]`);
      }
    }
  }

  /** Returns the payment logs that a wallet's transaction must have. */
  private applyPayments(chain: ChainModel, { transactionHash: hash, from: sender, status, blockNumber }: any) {
    const payments = decodePayments(this.model.transactions.get(hash)?.data);
    const [earliestMs, latestMs] = chain.getTimeRange(Number(blockNumber));
    const keys = payments.map(({ referenceId }) => `${chain.chainId}/${sender}/${referenceId}`);
    const isRepeated = keys.some((key, index) => this.usedKeys.has(key) || keys.indexOf(key) < index);
    const expiryMs = Math.min(...payments.map(({ expiryMs }) => expiryMs));
    const isLocal = payments.every(({ destination }) => destination === chain.chainId);
    if (payments.length === 0) return [];
    if (status !== "0x1") {
      if (isRepeated) this.counts.repeatedReferences++;
      else if (latestMs >= expiryMs) this.counts.expiredReferences++;
      // A message can also be refused for its deadline or its destination.
      else if (isLocal) this.report("reference", `${hash} reverted, although its references are unused and valid`);
      return [];
    }
    if (isRepeated) this.report("reference", `${hash} pays a reference again`);
    if (earliestMs >= expiryMs) this.report("reference", `${hash} pays at ${earliestMs}, with the expiry ${expiryMs}`);
    keys.forEach((key) => this.usedKeys.add(key));
    this.counts.paidReferences += keys.length;
    const id = this.model.sentMessages.get(hash)?.id ?? zeroHash;
    return payments.flatMap((payment) =>
      [...(isLocal ? ["PaymentDelivered"] : []), "PaymentSent"].map((event) =>
        describePayment(event, id, payment.destination, { ...payment, sender }),
      ),
    );
  }
}
