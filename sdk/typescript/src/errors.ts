/** The errors that this package throws, besides viem's own. */

/** An answer does not prove what it claims. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** Every endpoint of a chain failed. `errors` has the cause for each. */
export class EndpointError extends AggregateError {
  override name = "EndpointError";
}

/** A wait ended without a result. The operation itself can still complete. */
export class TimeoutError extends Error {
  override name = "TimeoutError";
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
