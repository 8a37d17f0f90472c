/** The identity of a payment, from its signature to its receipt. */

import {
  decodeFunctionData,
  formatTransaction,
  isAddressEqual,
  keccak256,
  parseTransaction,
  recoverTransactionAddress,
  serializeTransaction,
  type Address,
  type Hash,
  type Hex,
  type RpcTransaction,
  type TransactionSerializable,
  type TransactionSerialized,
} from "viem";
import { gatewayAbi } from "./abi.js";
import { checkEqual } from "./errors.js";

/** One transaction, which executes at most once. It is plain JSON, so it can be stored and resumed elsewhere. */
export interface Payment {
  networkId: Hash;
  chainId: number;
  sender: Address;
  nonce: number;
  /** The call data. That of `sendMessage` ends in random bytes, so no other payment has the same. */
  data: Hex;
  /** Null until a JSON-RPC account's wallet has returned it. */
  hash: Hash | null;
  /** The signed bytes. A JSON-RPC account's wallet keeps them, so they are null until a node shows them. */
  raw: Hex | null;
  /** Whether a wallet holds the key. A wallet can choose another nonce, and sign the same call again unasked. */
  isWalletManaged: boolean;
  /** No earlier block can hold the transaction. */
  firstBlock: number;
}

/** The fields of a payment that its signed bytes determine. */
export type SignedTransaction = Pick<Payment, "chainId" | "sender" | "nonce" | "data"> & { hash: Hash; raw: Hex };

/** A wallet can ignore the requested nonce, so only the signed bytes show which one it has taken. */
export function isNonceUnknown({ isWalletManaged, raw }: Payment): boolean {
  return isWalletManaged && !raw;
}

/** Returns whether `transaction` makes the call of `payment`, as after its wallet has signed it again. */
export function hasSameCall(payment: Payment, transaction: SignedTransaction): boolean {
  // A wallet may append to the data, after the random bytes that identify it.
  if (!payment.raw) return transaction.data.startsWith(payment.data.toLowerCase());
  const [expected, actual] = [payment.raw, transaction.raw].map((raw) => parseTransaction(raw.toLowerCase() as Hex));
  return expected.to === actual.to && expected.value === actual.value && expected.data === actual.data;
}

/** Returns the block time after which the gateway refuses `payment`, or Infinity if it has no deadline. */
export function getDeadlineMs({ data }: Payment): number {
  try {
    const call = decodeFunctionData({ abi: gatewayAbi, data });
    return (call.functionName === "send" && Number(call.args[4])) || Infinity;
  } catch {
    return Infinity;
  }
}

export async function decodeTransaction(raw: Hex): Promise<SignedTransaction> {
  const { chainId = 0, nonce = 0, data = "0x" } = parseTransaction(raw);
  const sender = await recoverTransactionAddress({ serializedTransaction: raw as TransactionSerialized });
  return { chainId, sender, nonce, data, hash: keccak256(raw), raw };
}

/** Returns the transaction with `hash`, from a node's result of `eth_getTransactionByHash`. */
export function verifyTransactionBody(result: RpcTransaction, hash: Hash): Promise<SignedTransaction> {
  const { input, r, s, v, yParity, gasPrice, ...fields } = formatTransaction(result);
  const transaction = { ...fields, data: input, ...(fields.type === "eip1559" ? {} : { gasPrice }) };
  const raw = serializeTransaction(transaction as TransactionSerializable, { r, s, v, yParity: yParity! });
  checkEqual("transaction hash", hash, keccak256(raw));
  return decodeTransaction(raw);
}

/** Checks a `payment` that the caller has stored. One with an altered field could be reported falsely. */
export async function checkPayment(payment: Payment, networkId: Hash): Promise<void> {
  if (payment?.networkId !== networkId) {
    throw new RangeError(`wrong payment.networkId: expected ${networkId}, actual ${payment?.networkId}`);
  }
  if (!payment.raw) return;
  const { sender, ...fields } = await decodeTransaction(payment.raw);
  const isConsistent = Object.entries(fields).every(([name, value]) => {
    const stored = payment[name as keyof Payment];
    return stored === value || (name === "data" && String(stored).toLowerCase() === value);
  });
  if (!isConsistent || !isAddressEqual(sender, payment.sender)) {
    throw new RangeError(`the fields of payment ${fields.hash} differ from its signed bytes`);
  }
}
