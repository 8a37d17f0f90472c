/** The actions that extend a viem wallet client. */

import {
  createClient,
  zeroAddress,
  type Account,
  type Address,
  type Chain,
  type Client,
  type Hash,
  type Hex,
  type Transport,
} from "viem";
import { estimateContractGas, getGasPrice, writeContract } from "viem/actions";
import { gatewayAbi, gatewayAddress } from "./abi.js";
import { InterlaneClient, type ClientOptions, type WaitOptions } from "./client.js";
import {
  createTransport,
  findChainEntry,
  getChain,
  getFinalityWaitMs,
  type ChainSelector,
  type NetworkFile,
} from "./network.js";

export interface SendParameters {
  /** The base ledger makes a withdrawal. A send from the base ledger is a deposit. */
  destination: ChainSelector;
  recipient: Address;
  /** A symbol or an address. Default: the native asset. */
  asset?: string;
  amount?: bigint;
  /** Passed to the recipient's `receiveMessage`. */
  payload?: Hex;
  /** Gas of the recipient's call. Default: 500,000 with a payload, and otherwise 0, which is a plain payment. */
  gasLimit?: bigint;
  /** Unix time after which the message is refunded; 0 means never. Default: in 1 hour plus 100 finality waits. */
  deadlineMs?: number | bigint;
}

export interface MessageQuote {
  /** Gas of the sending transaction, which also pays for the delivery. */
  gas: bigint;
  /** The whole cost besides the amount, in the native asset. */
  fee: bigint;
  deadlineMs: bigint;
  /** The lowest possible time until the outcome is final. */
  minLatencyMs: number;
}

const DEFAULT_CALL_GAS = 500_000n;
const HOUR_MS = 3_600_000;

/** Returns the argument of `walletClient.extend`. The client needs an account and a chain. */
export function interlaneActions(network: NetworkFile, options?: ClientOptions) {
  const interlane = new InterlaneClient(network, options);
  const finalityWaitMs = getFinalityWaitMs(network.genesis);

  async function buildSendCall({ destination, recipient, amount = 0n, payload = "0x", ...optional }: SendParameters) {
    const destinationId = BigInt(findChainEntry(network, destination).chainId);
    const asset = (await interlane.resolveAsset(optional.asset ?? zeroAddress)).address;
    const deadlineMs = BigInt(optional.deadlineMs ?? Date.now() + HOUR_MS + 100 * finalityWaitMs);
    const gasLimit = optional.gasLimit ?? (payload === "0x" ? 0n : DEFAULT_CALL_GAS);
    const args = [destinationId, recipient, asset, amount, deadlineMs, gasLimit, payload] as const;
    const value = asset === zeroAddress ? amount : 0n;
    return { abi: gatewayAbi, address: gatewayAddress, functionName: "send", args, value } as const;
  }

  return (client: Client<Transport, Chain, Account>) => ({
    /** Verified reads and relaying, on every chain of the network. */
    interlane,

    /** Simulates a send, and throws the gateway's error if it would be refused. */
    async quoteMessage(parameters: SendParameters): Promise<MessageQuote> {
      const call = await buildSendCall(parameters);
      const [gas, gasPrice] = await Promise.all([
        estimateContractGas(client, { ...call, account: client.account.address }),
        getGasPrice(client),
      ]);
      return { gas, fee: gas * gasPrice, deadlineMs: call.args[4], minLatencyMs: 2 * finalityWaitMs };
    },

    /** Sends a payment or call from the client's chain, and returns the transaction's hash. */
    async sendMessage(parameters: SendParameters): Promise<Hash> {
      return writeContract(client, await buildSendCall(parameters));
    },

    /** Waits for the proved outcome of the one message that the transaction with `hash` sent. */
    async waitForMessageOutcome({ hash, ...waitOptions }: { hash: Hash } & WaitOptions) {
      const messages = await interlane.waitForMessages({ chain: client.chain.id, hash, ...waitOptions });
      if (messages.length !== 1) {
        throw new RangeError(`transaction ${hash} sent ${messages.length} messages, expected 1; use waitForMessages`);
      }
      return { ...messages[0], status: await interlane.waitForOutcome(messages[0], waitOptions) };
    },

    /**
     * Forces a signed transaction into the client's chain, bypassing its operator and the sequencers. The client's
     * account pays on the base ledger. Returns the hash of the ledger transaction.
     */
    async forceTransaction({ serializedTransaction }: { serializedTransaction: Hex }): Promise<Hash> {
      const { chainId } = network.base;
      // An injected wallet holds the key behind its own transport, and must have switched to the base ledger.
      const signer =
        client.account.type === "json-rpc" ? client : createClient({ transport: createTransport(network, chainId) });
      return writeContract(signer as Client, {
        account: client.account,
        chain: getChain(network, chainId),
        abi: gatewayAbi,
        address: gatewayAddress,
        functionName: "forceTransaction",
        args: [BigInt(client.chain.id), serializedTransaction],
      });
    },
  });
}
