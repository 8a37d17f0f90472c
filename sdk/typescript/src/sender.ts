/** Signs, submits, forces and cancels the transactions of one account on one chain. */

import {
  assertCurrentChain,
  BaseError,
  bytesToHex,
  concat,
  createClient,
  encodeFunctionData,
  isAddressEqual,
  keccak256,
  type Account,
  type Address,
  type Chain,
  type Client,
  type Hash,
  type Hex,
  type Transport,
} from "viem";
import {
  estimateContractGas,
  estimateFeesPerGas,
  getBalance,
  getChainId,
  getGasPrice,
  sendTransaction,
} from "viem/actions";
import { gatewayAbi, gatewayAddress } from "./abi.js";
import type { InterlaneClient } from "./client.js";
import { Endpoints } from "./endpoints.js";
import { PaymentReplacedError, PaymentUnresolvedError, TimeoutError } from "./errors.js";
import { findChainEntry, getChain, getFinalityWaitMs, getRetryIntervalMs } from "./network.js";
import { decodeTransaction, type Payment, type SignedTransaction } from "./payment.js";
import { getTimeoutMs, pollUntilFound, type WaitOptions } from "./polling.js";
import { PaymentResolver, type Receipt } from "./resolver.js";
import { createChainTransport } from "./transport.js";

const SALT_BYTES = 16;
const TRANSFER_GAS = 21_000n;
/** A cancellation also fills at most this many unused nonces below its own. */
const MAX_FILLED_NONCES = 64;
/** The EIP-1193 and CAIP-25 errors after which a wallet has signed nothing: rejected, unauthorized and unsupported. */
const WALLET_REFUSAL_CODES = [4001, 4100, 4200, 5000];

export interface SendOptions extends WaitOptions {
  /**
   * Gets the payment before any node does, so that it can be stored. If it throws, nothing is sent. It is called again
   * if the payment is signed anew because another transaction took its nonce, and when a wallet returns the hash.
   */
  onSigned?(payment: Payment): void | Promise<void>;
  /** Posts the transaction on the base ledger, which needs no operator or sequencer. Only for a local account. */
  force?: boolean;
}

export type GatewayCall = { priorityFee?: bigint } & (
  | { functionName: "send"; args: readonly [bigint, Address, Address, bigint, bigint, bigint, Hex]; value: bigint }
  | { functionName: "forceTransaction"; args: readonly [bigint, Hex, ...undefined[]]; value: bigint }
);

/** A transaction without its nonce. */
interface PreparedCall {
  to: Address;
  data: Hex;
  value: bigint;
  gas: bigint;
  maxFeePerGas: bigint;
  maxPriorityFeePerGas: bigint;
}

/** Returns bytes that the gateway ignores, and that make a call unique. None is zero, so they always cost the same gas. */
function createSalt(): Hex {
  return bytesToHex(crypto.getRandomValues(new Uint8Array(SALT_BYTES)).map((byte) => byte || 1));
}

function isWalletRefusal(error: unknown): boolean {
  const hasRefusalCode = (cause: any) =>
    WALLET_REFUSAL_CODES.includes(cause?.code) || cause?.name === "ChainMismatchError";
  return error instanceof BaseError && error.walk(hasRefusalCode) !== null;
}

export class PaymentSender {
  readonly #resolver: PaymentResolver;
  readonly #chain: Chain;
  /** Reads what two endpoints agree on, whichever transport `client` has. */
  readonly #reader: Client;
  readonly #address: Address;

  constructor(
    readonly client: Client<Transport, Chain, Account>,
    readonly interlane: InterlaneClient,
    chainId: number,
  ) {
    const { network, options, lightClient } = interlane;
    const endpoints = new Endpoints(network, findChainEntry(network, chainId), options.requestTimeoutMs);
    this.#resolver = new PaymentResolver(endpoints, lightClient);
    this.#chain = chainId === client.chain.id ? client.chain : getChain(network, chainId);
    this.#reader = createClient({ chain: this.#chain, transport: createChainTransport(endpoints) });
    this.#address = client.account.address;
  }

  /** Adds the salt, the gas and the fees to `call`, and throws the gateway's error if it would revert. */
  async prepareCall({ priorityFee, ...call }: GatewayCall): Promise<PreparedCall> {
    const [salt, contractCall] = [createSalt(), { ...call, abi: gatewayAbi, address: gatewayAddress } as any];
    // The gas of a message's fee depends on the gas price. Without the fees, a node assumes the base fee.
    const customFees = priorityFee || this.#chain.fees ? await this.#fetchFees(priorityFee) : undefined;
    const [gas, fees] = await Promise.all([
      estimateContractGas(this.#reader, { ...contractCall, ...customFees, account: this.#address, dataSuffix: salt }),
      customFees ?? this.#fetchFees(),
    ]);
    return {
      to: gatewayAddress,
      data: concat([encodeFunctionData(contractCall), salt]),
      value: call.value,
      gas,
      ...fees,
    };
  }

  /** Returns the hash of a transaction with `call` that is admitted or final. It signs again only after a replacement. */
  async sendCall(call: GatewayCall, options: SendOptions): Promise<Hash> {
    const isLocal = this.client.account.type === "local";
    if (options.force && (!isLocal || this.#chain.id === this.interlane.network.base.chainId)) {
      throw new RangeError("force needs a local account on a rollup");
    }
    const deadlineMs = performance.now() + getTimeoutMs(options, getFinalityWaitMs(this.interlane.network.genesis));
    for (let minNonce = 0; ;) {
      const readMs = performance.now();
      const [prepared, account] = await Promise.all([this.prepareCall(call), this.#fetchAccount()]);
      await this.#checkBalance(prepared, account.balance);
      if (options.force) await this.#createLedgerSender().#checkForcingBalance();
      const payment = await this.#resolver.outbox.runInOrder(this.#address, async () => {
        // A forced transaction cannot wait for the pooled ones, so it takes the nonce of the first of them.
        const nonce = options.force
          ? account.nonce
          : this.#resolver.outbox.skipReservedNonces(this.#address, Math.max(minNonce, account.pendingNonce), readMs);
        options.signal?.throwIfAborted();
        return this.#signPayment(prepared, nonce, Number(account.blockNumber) + 1, options);
      });
      if (!isLocal) return payment.hash!;
      try {
        return await this.#submitPayment(payment, {
          ...options,
          timeoutMs: Math.max(0, deadlineMs - performance.now()),
        });
      } catch (error) {
        if (!(error instanceof PaymentReplacedError)) {
          const isWrapped = error instanceof PaymentUnresolvedError && error.payment.hash === payment.hash;
          throw isWrapped ? error : new PaymentUnresolvedError(payment, error);
        }
        if (performance.now() >= deadlineMs) throw error;
        minNonce = payment.nonce + 1;
      }
    }
  }

  /** Forces the signed transaction `raw` into this chain, and returns the hash of the ledger transaction. */
  async forceTransaction(raw: Hex, options: WaitOptions): Promise<Hash> {
    const transaction = await decodeTransaction(raw);
    if (transaction.chainId !== this.#chain.id) {
      throw new RangeError(`the transaction is signed for chain ${transaction.chainId}, expected ${this.#chain.id}`);
    }
    await this.#waitForNonce(transaction);
    await this.#createLedgerSender().#checkForcingBalance();
    return this.#postOnLedger(raw, options).catch((error) => {
      // The gas estimate has shown the signed bytes to nodes.
      const { networkId } = this.interlane.lightClient;
      throw new PaymentUnresolvedError({ ...transaction, networkId, isWalletManaged: false, firstBlock: 0 }, error);
    });
  }

  /** Returns null once `original` can never execute, or its receipt if it was finalized first. */
  async cancelPayment(original: Payment, options: WaitOptions): Promise<Receipt | null> {
    if (!isAddressEqual(original.sender, this.#address)) {
      throw new RangeError(`the payment's sender is ${original.sender}, but the client's account is ${this.#address}`);
    }
    const { outbox, endpoints } = this.#resolver;
    const found =
      original.hash && !original.raw ? await this.#resolver.findPayment(original.hash).catch(() => null) : null;
    const payment = { ...(found?.raw ? found : original), firstBlock: original.firstBlock };
    const { hashes, transactions } = await this.#signCancellations(payment).catch((error) => {
      throw new PaymentUnresolvedError(payment, error);
    });
    let submissionCount = 0;
    const forceCancellations = async () => {
      for (const { raw } of transactions) await this.#postOnLedger(raw, { ...options, timeoutMs: 0 });
    };
    const submit = async () => {
      // A pool never replaces a transaction that it has passed on, but a forced one can overtake it.
      if (++submissionCount === 2) forceCancellations().catch(() => {});
      const submissions = transactions.map((transaction) => outbox.submitTransaction(transaction, endpoints.count));
      return (await Promise.all(submissions)).at(-1);
    };
    return this.#resolver.resolvePayment(payment, { ...options, submit, cancellationHashes: hashes.slice(-1) });
  }

  #createLedgerSender(): PaymentSender {
    return new PaymentSender(this.client, this.interlane, this.interlane.network.base.chainId);
  }

  #postOnLedger(raw: Hex, { timeoutMs, signal }: WaitOptions): Promise<Hash> {
    const call = { functionName: "forceTransaction", args: [BigInt(this.#chain.id), raw], value: 0n } as const;
    return this.#createLedgerSender().sendCall(call, { timeoutMs, signal });
  }

  async #fetchFees(priorityFee = 0n): Promise<Pick<PreparedCall, "maxFeePerGas" | "maxPriorityFeePerGas">> {
    if (this.#chain.fees && !priorityFee) return estimateFeesPerGas(this.#reader, { chain: this.#chain });
    // The cap outlasts half a minute of a flood. The transaction pays only its block's base fee and `priorityFee`.
    return {
      maxFeePerGas: ((await getGasPrice(this.#reader)) * 3n) / 2n + priorityFee,
      maxPriorityFeePerGas: priorityFee,
    };
  }

  /**
   * Returns the newest proved state of `address`, and a pending nonce that two endpoints have reached. One that is too
   * low costs only time, whereas one that is too high would leave a payment that executes at some later date.
   */
  async #fetchAccount(address: Address = this.#address) {
    const replies = await this.#resolver.endpoints.query<
      Awaited<ReturnType<PaymentResolver["fetchAccount"]>> & { pendingNonce: number }
    >({
      subject: `the nonce of ${address}`,
      fetchReply: async (connection) => {
        const [account, pendingNonce] = await Promise.all([
          this.#resolver.fetchAccount(connection, address),
          connection.request("eth_getTransactionCount", [address, "pending"]),
        ]);
        return { ...account, pendingNonce: Number(pendingNonce) || 0 };
      },
      countMissing: (replies) =>
        (replies.length === 2 && replies[0].pendingNonce !== replies[1].pendingNonce ? 3 : 2) - replies.length,
      minReplies: 2,
    });
    const [newest] = [...replies].sort((left, right) => Number(right.blockNumber - left.blockNumber));
    const [, secondHighest = 0] = replies.map(({ pendingNonce }) => pendingNonce).sort((left, right) => right - left);
    return { ...newest, pendingNonce: Math.max(newest.nonce, secondHighest) };
  }

  /** A refusal after the submission would prove nothing, so the usual cause of one is ruled out before. */
  async #checkBalance(
    { value, gas, maxFeePerGas }: Pick<PreparedCall, "value" | "gas" | "maxFeePerGas">,
    provedBalance: bigint,
  ): Promise<void> {
    const cost = value + gas * maxFeePerGas;
    if (cost <= provedBalance) return;
    const balance = await getBalance(this.#reader, { address: this.#address, blockTag: "pending" });
    if (cost <= balance) return;
    throw new RangeError(
      `insufficient funds: ${this.#address} has ${balance} wei on chain ${this.#chain.id}, and needs ${cost}`,
    );
  }

  /** Checks that the account can pay any fee on this chain, which is the ledger. */
  async #checkForcingBalance(): Promise<void> {
    await this.#checkBalance({ value: 0n, gas: TRANSFER_GAS, maxFeePerGas: 1n }, (await this.#fetchAccount()).balance);
  }

  /** A forced transaction with a nonce gap is skipped. Without any endpoint, that cannot be checked. */
  async #waitForNonce({ sender, nonce }: SignedTransaction): Promise<void> {
    let nextNonce = nonce;
    const readNonce = async () => {
      nextNonce = (await this.#fetchAccount(sender).catch(() => ({ nonce }))).nonce;
      return nextNonce >= nonce || null;
    };
    const timeoutMs = 2 * getRetryIntervalMs(this.interlane.network.genesis);
    await pollUntilFound(readNonce, { subject: "nonce", intervalMs: timeoutMs / 20, timeoutMs }).catch((error) => {
      if (!(error instanceof TimeoutError)) throw error;
      throw new RangeError(
        `the transaction has nonce ${nonce}, expected the finalized nonce ${nextNonce}; nothing was forced`,
      );
    });
  }

  /** Signs with a local account, or has a JSON-RPC account's wallet sign and submit. */
  async #signPayment(
    prepared: PreparedCall,
    nonce: number,
    firstBlock: number,
    { onSigned }: SendOptions,
  ): Promise<Payment> {
    const [{ networkId }, isWalletManaged] = [this.interlane.lightClient, this.client.account.type !== "local"];
    const identity = { networkId, chainId: this.#chain.id, sender: this.#address, nonce, data: prepared.data };
    let payment: Payment = { ...identity, hash: null, raw: null, isWalletManaged, firstBlock };
    if (isWalletManaged) assertCurrentChain({ chain: this.#chain, currentChainId: await getChainId(this.client) });
    else payment = { ...payment, ...(await this.#signTransaction(prepared, nonce)) };
    await onSigned?.({ ...payment });
    try {
      if (isWalletManaged) payment.hash = await this.#sendThroughWallet(prepared, nonce);
      this.#resolver.outbox.addPayment(payment);
      if (isWalletManaged) await onSigned?.({ ...payment });
      return payment;
    } catch (error) {
      throw payment.hash === null && isWalletRefusal(error) ? error : new PaymentUnresolvedError(payment, error);
    }
  }

  async #signTransaction(prepared: PreparedCall, nonce: number): Promise<{ raw: Hex; hash: Hash }> {
    const raw = await this.client.account.signTransaction!({
      ...prepared,
      type: "eip1559",
      chainId: this.#chain.id,
      nonce,
    });
    return { raw, hash: keccak256(raw) };
  }

  #sendThroughWallet(prepared: PreparedCall, nonce: number): Promise<Hash> {
    return sendTransaction(this.client, { ...prepared, chain: this.#chain, nonce });
  }

  async #submitPayment(payment: Payment, options: SendOptions): Promise<Hash> {
    const [hash, raw] = [payment.hash!, payment.raw!];
    if (options.force) await this.#postOnLedger(raw, options);
    else if (!(await this.#resolver.outbox.submitTransaction({ ...payment, raw })).isAdmitted) {
      await this.#resolver.resumePayment(payment, options);
    }
    return hash;
  }

  /** Signs an empty transaction for the nonce of `payment`, and for the unused ones below it. A wallet submits its own. */
  async #signCancellations(payment: Payment): Promise<{ hashes: Hash[]; transactions: SignedTransaction[] }> {
    const readMs = performance.now();
    const [account, fees] = await Promise.all([this.#fetchAccount(), this.#fetchFees()]);
    const prepared = { to: this.#address, data: "0x", value: 0n, gas: TRANSFER_GAS, ...fees } as const;
    const firstUnused = this.#resolver.outbox.skipReservedNonces(this.#address, account.pendingNonce, readMs);
    const firstNonce = Math.max(Math.min(firstUnused, payment.nonce), payment.nonce - MAX_FILLED_NONCES);
    const [hashes, transactions]: [Hash[], SignedTransaction[]] = [[], []];
    for (let nonce = firstNonce; nonce <= payment.nonce; nonce++) {
      if (this.client.account.type !== "local") {
        if (nonce >= account.nonce) hashes.push(await this.#sendThroughWallet(prepared, nonce));
        continue;
      }
      const { raw, hash } = await this.#signTransaction(prepared, nonce);
      // The bytes are the same each time, so this also finds an earlier cancellation.
      hashes.push(hash);
      if (nonce >= account.nonce)
        transactions.push({ chainId: this.#chain.id, sender: this.#address, nonce, data: "0x", hash, raw });
    }
    return { hashes, transactions };
  }
}
