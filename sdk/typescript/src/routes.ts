/** Simulated routes, and the gas limit that follows from them. Nothing here is proved. */

import type { Address, Hash, Hex } from "viem";
import { escapeText } from "./text.js";

const MAX_MESSAGE_GAS = 8_000_000;
/** What a chosen gas limit adds to a quarter of the simulated need: one storage slot that others have cleared meanwhile. */
const MARGIN_GAS = 20_000;

export interface HopMessage {
  id: Hash;
  source: number;
  destination: number;
  sender: Address;
  recipient: Address;
  /** The index in the registry. */
  asset: number;
  amount: string;
}

/** What one transaction, message or return does on one chain. Amounts are decimal strings. */
export interface Hop {
  /** The index of the hop that has caused this one. */
  parent: number | null;
  chainId: number;
  kind: "transaction" | "delivery" | "return";
  /** For `unknown`, `error` has the cause. */
  status: "succeeded" | "reverted" | "expired" | "unknown";
  message: HopMessage | null;
  gasLimit: number;
  gasUsed: number;
  /** A gas limit with which the transaction or the recipient's call succeeds, if there is one. */
  requiredGas: number | null;
  /** In the native asset. That of a delivery is part of its parent's. */
  fee: string;
  revertData: Hex | null;
  revertReason: string | null;
  balanceChanges: { account: Address; asset: Address; amount: string }[];
  calls: {
    depth: number;
    kind: string;
    from: Address;
    to: Address;
    value: string;
    gasUsed: number;
    input: Hex;
    output: Hex;
    error: string | null;
  }[];
  sentMessages: HopMessage[];
  error: string | null;
}

/** The transaction is first, and each other hop follows its parent. */
export interface Route {
  hops: Hop[];
}

/** A simulation says that the recipient's call would fail, so nothing was signed. */
export class WouldFailError extends Error {
  override name = "WouldFailError";

  constructor(readonly hop: Hop) {
    const reason =
      hop.status === "expired" ? "its deadline is too near" : (hop.revertReason ?? hop.revertData ?? "no reason");
    const need = hop.requiredGas ? `; it needs ${hop.requiredGas} gas` : "";
    super(escapeText(`the recipient's call would fail: ${reason}${need}; pass allowFailure to send it anyway`));
  }
}

/**
 * Returns `gasLimit`, or else what the send's own message needs in the more favorable of `routes`, if any has a result.
 * Throws a `WouldFailError` unless `allowFailure` is set.
 */
export function chooseGasLimit(
  routes: Route[],
  gasLimit: bigint | undefined,
  allowFailure = false,
): bigint | undefined {
  const deliveries = routes.map(({ hops }) => hops[1]).filter((hop) => hop && hop.status !== "unknown");
  const requiredGas = Math.max(0, ...deliveries.map((hop) => hop.requiredGas!).filter(Number.isSafeInteger));
  if (gasLimit === undefined && requiredGas > 0) {
    return BigInt(Math.min(MAX_MESSAGE_GAS, requiredGas + Math.floor(requiredGas / 4) + MARGIN_GAS));
  }
  if (deliveries.length > 0 && !allowFailure && deliveries.every((hop) => hop.status !== "succeeded")) {
    throw new WouldFailError(deliveries[0]);
  }
  return gasLimit;
}
