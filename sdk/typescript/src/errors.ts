/** The errors that this package throws, besides viem's own. */

import type { Payment } from "./payment.js";

/** An answer does not prove what it claims. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** A proof is signed by validators whose handover the light client lacks. */
export class UnknownEpochError extends VerificationError {
  override name = "UnknownEpochError";

  constructor(readonly epoch: bigint) {
    super(
      `the proof is of validator epoch ${epoch}; pass the results of interlane_getHandovers to epochs.addHandover first`,
    );
  }
}

/** A chain's endpoints failed or disagree. `errors` has the cause for each. */
export class EndpointError extends AggregateError {
  override name = "EndpointError";
}

/** A wait ended without a result. The operation itself can still complete. */
export class TimeoutError extends Error {
  override name = "TimeoutError";
}

/** The endpoints agree on a base fee above a transaction's fee cap. It can fall again. */
export class UnderpricedError extends Error {
  override name = "UnderpricedError";

  constructor(feeCap: bigint, baseFee: bigint) {
    super(`max fee per gas less than block base fee: max fee ${feeCap}, base fee ${baseFee}`);
  }
}

function describePayment({ hash, nonce, chainId }: Payment): string {
  return `transaction ${hash ?? "of unknown hash"} with nonce ${nonce} on chain ${chainId}`;
}

/** A signed payment has no proved result yet, and can still execute. Resume or cancel it; do not send it again. */
export class PaymentUnresolvedError extends TimeoutError {
  override name = "PaymentUnresolvedError";

  constructor(
    readonly payment: Payment,
    cause?: unknown,
  ) {
    const reason = cause instanceof Error ? ` (${"details" in cause ? cause.details : cause.message})` : "";
    const advice =
      cause instanceof UnderpricedError
        ? "its fee cap is below the base fee, so pass error.payment to cancelPayment, and send it again only if that returns cancelled"
        : "pass error.payment to resumePayment or cancelPayment, and do not send it again";
    super(`${describePayment(payment)} may have executed, or can still execute${reason}; ${advice}`, { cause });
  }
}

/** Another transaction has used a payment's nonce, so it did not execute and never can. It is safe to send it again. */
export class PaymentReplacedError extends Error {
  override name = "PaymentReplacedError";

  /** @param isRivalPayment Whether that transaction is proved to be a payment. Otherwise it may be a cancellation. */
  constructor(
    readonly payment: Payment,
    readonly isRivalPayment: boolean = false,
  ) {
    super(`${describePayment(payment)} did not execute and never can: another transaction has used its nonce`);
  }
}

/** A transaction was finalized as reverted, so it sent no message. */
export class TransactionRevertedError extends Error {
  override name = "TransactionRevertedError";
}

export function checkCondition(condition: unknown, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}

export function checkEqual<T extends string | bigint | number>(subject: string, expected: T, actual: T): void {
  checkCondition(expected === actual, `wrong ${subject}: expected ${expected}, actual ${actual}`);
}
