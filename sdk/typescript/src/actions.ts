/** The actions that extend a viem wallet client. */

import {
  encodeFunctionData,
  numberToHex,
  zeroAddress,
  type Account,
  type Address,
  type Chain,
  type Client,
  type Hash,
  type Hex,
  type Transport,
} from "viem";
import { gatewayAbi, gatewayAddress } from "./abi.js";
import { InterlaneClient, type ClientOptions } from "./client.js";
import type { SentMessage } from "./light-client.js";
import { findChainEntry, getFinalityWaitMs, type ChainSelector, type NetworkFile } from "./network.js";
import { checkPayment, type Payment } from "./payment.js";
import { PayoutRun, type PayoutParameters, type PayoutResult } from "./payouts.js";
import { rejectOnAbort, type WaitOptions } from "./polling.js";
import { listSentMessages } from "./resolver.js";
import { chooseGasLimit, type Route } from "./routes.js";
import { PaymentSender, type GatewayCall, type SendOptions } from "./sender.js";
import { isReservedAddress, parseAddress, parseBytes } from "./text.js";

export type { SendOptions };

export interface SendParameters {
  /** The base ledger makes a withdrawal. A send from the base ledger is a deposit. */
  destination: ChainSelector;
  recipient: Address;
  /** A symbol or an address. Default: the native asset. */
  asset?: string;
  amount?: bigint;
  /** Passed to the recipient's `receiveMessage`. */
  payload?: Hex;
  /**
   * Gas of the recipient's call. Default: without a payload 0, which is a plain payment. With one, what a simulation needs,
   * with a margin, or 500,000 if there is no simulation.
   */
  gasLimit?: bigint;
  /** Sends a call even if its simulation fails. Otherwise that throws a `WouldFailError`. */
  allowFailure?: boolean;
  /** Unix time after which the message is refunded; 0 means never. Default: in 1 hour plus 100 finality waits. */
  deadlineMs?: number | bigint;
  /** Paid for each unit of gas on top of the base fee, to be served first or to reach a costly destination. */
  priorityFee?: bigint;
}

export interface MessageQuote {
  /** Gas of the sending transaction, which also pays the destination's fee, with headroom for twice its price. */
  gas: bigint;
  /** The whole cost besides the amount, in the native asset. */
  fee: bigint;
  deadlineMs: bigint;
  /** The lowest possible time until the outcome is final. */
  minLatencyMs: number;
}

/** `tooLate` means that the payment was finalized first. It sent `messages`, or none if it reverted. */
export type CancelResult = { status: "cancelled" } | { status: "tooLate"; hash: Hash; messages: SentMessage[] };

type SendCall = Extract<GatewayCall, { functionName: "send" }>;

const DEFAULT_CALL_GAS = 500_000n;
const HOUR_MS = 3_600_000;

/** Returns the argument of `walletClient.extend`. The client needs an account and a chain. */
export function interlaneActions(network: NetworkFile, options?: ClientOptions) {
  const interlane = new InterlaneClient(network, options);
  const finalityWaitMs = getFinalityWaitMs(network.genesis);

  async function buildSendCall(
    source: number,
    { destination, amount = 0n, ...optional }: SendParameters,
  ): Promise<SendCall> {
    const destinationId = BigInt(findChainEntry(network, destination).chainId);
    const asset = (await interlane.resolveAsset(optional.asset ?? zeroAddress)).address;
    const recipient = parseAddress("recipient", optional.recipient);
    const payload = parseBytes("payload", optional.payload ?? "0x");
    if (isReservedAddress(recipient)) {
      throw new RangeError(
        `invalid recipient ${recipient}: nobody can spend from zero, a precompile, the gateway or an asset's address`,
      );
    }
    const deadlineMs = BigInt(
      optional.deadlineMs ?? (await interlane.fetchTimeMs(source)) + HOUR_MS + 100 * finalityWaitMs,
    );
    const gasLimit = optional.gasLimit ?? (payload === "0x" ? 0n : DEFAULT_CALL_GAS);
    const args = [destinationId, recipient, asset, amount, deadlineMs, gasLimit, payload] as const;
    return {
      functionName: "send",
      args,
      value: asset === zeroAddress ? amount : 0n,
      priorityFee: optional.priorityFee,
    };
  }

  return (client: Client<Transport, Chain, Account>) => {
    const createSender = (chainId: number) => new PaymentSender(client, interlane, chainId);
    const simulateCall = ({ args, value }: SendCall, count: number) => {
      const data = encodeFunctionData({ abi: gatewayAbi, functionName: "send", args });
      const transaction = {
        from: client.account.address,
        to: gatewayAddress,
        data,
        value: numberToHex(value),
      } as const;
      return interlane.simulateRoutes(client.chain.id, transaction, count);
    };

    /** Gives a call the gas that it needs. Without a simulation, as in an outage of the destination, it stays as it is. */
    async function planSendCall(parameters: SendParameters): Promise<SendCall> {
      const call = await buildSendCall(client.chain.id, parameters);
      const [destination, recipient, asset, amount, deadlineMs, defaultGas, payload] = call.args;
      if (defaultGas === 0n || (parameters.gasLimit !== undefined && parameters.allowFailure)) return call;
      const routes = await simulateCall(call, 2).catch(() => []);
      const gasLimit = chooseGasLimit(routes, parameters.gasLimit, parameters.allowFailure) ?? defaultGas;
      return { ...call, args: [destination, recipient, asset, amount, deadlineMs, gasLimit, payload] };
    }

    return {
      /** Verified reads and relaying, on every chain of the network. */
      interlane,

      /** Returns the gas, fee, balance changes and revert reason of each hop of a send, as one node reports them. */
      async simulateMessage(parameters: SendParameters): Promise<Route> {
        return (await simulateCall(await planSendCall({ ...parameters, allowFailure: true }), 1))[0];
      },

      /** Simulates a send, and throws the gateway's error or a `WouldFailError` if it would be refused. */
      async quoteMessage(parameters: SendParameters): Promise<MessageQuote> {
        const call = await planSendCall(parameters);
        const { gas, maxFeePerGas } = await createSender(client.chain.id).prepareCall(call);
        return { gas, fee: gas * maxFeePerGas, deadlineMs: call.args[4]!, minLatencyMs: 2 * finalityWaitMs };
      },

      /**
       * Sends a payment or call from the client's chain, and returns the transaction's hash once nodes have admitted
       * it. After any error but `PaymentUnresolvedError`, nothing was sent and nothing can execute later.
       */
      async sendMessage(parameters: SendParameters & SendOptions): Promise<Hash> {
        const call = await rejectOnAbort(planSendCall(parameters), parameters.signal);
        return createSender(client.chain.id).sendCall(call, parameters);
      },

      /**
       * Pays each of `payouts` from the client's chain, unless its account has used that reference there, and proves the
       * outcomes. After an error or a crash, call it again with the same list.
       */
      async sendPayouts(parameters: PayoutParameters): Promise<PayoutResult[]> {
        return new PayoutRun(createSender(client.chain.id), parameters).payRows();
      },

      /** Waits for the proved outcome of the one message that the transaction with `hash` sent. */
      async waitForMessageOutcome({ hash, ...waitOptions }: { hash: Hash } & WaitOptions) {
        const messages = await interlane.waitForOutcomes({ chain: client.chain.id, hash, ...waitOptions });
        if (messages.length !== 1) {
          throw new RangeError(`transaction ${hash} sent ${messages.length} messages, expected 1; use waitForOutcomes`);
        }
        return messages[0];
      },

      /** Spends the nonce of `payment` on an empty transaction, and waits until one of the two is final. */
      async cancelPayment(payment: Payment, options: WaitOptions = {}): Promise<CancelResult> {
        await checkPayment(payment, interlane.lightClient.networkId);
        const receipt = await createSender(payment.chainId).cancelPayment(payment, options);
        if (!receipt) return { status: "cancelled" };
        return { status: "tooLate", hash: receipt.hash, messages: listSentMessages(payment.chainId, receipt) };
      },

      /**
       * Forces a signed transaction into the client's chain, bypassing its operator and the sequencers. The client's
       * account pays on the base ledger. Returns the hash of the ledger transaction.
       */
      async forceTransaction({
        serializedTransaction,
        ...options
      }: { serializedTransaction: Hex } & WaitOptions): Promise<Hash> {
        return createSender(client.chain.id).forceTransaction(serializedTransaction, options);
      },
    };
  };
}
