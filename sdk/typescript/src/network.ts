/** `network.json`, and the viem chains and transports that it describes. */

import { defineChain, fallback, http, type Address, type Chain, type Hash, type Hex, type Transport } from "viem";

export interface ChainEntry {
  name: string;
  chainId: number;
  rpcUrls: string[];
}

/** The fields of the genesis that callers may need. The light client hashes all of them. */
export interface Genesis {
  protocolVersion: number;
  parameters: { blockTimeMs: number; finalityDepth: number; proofWindow: number };
  validators: Hash[];
  registry: { assets: { symbol: string; address: Address }[] };
}

export interface NetworkFile {
  gateway: Address;
  base: ChainEntry;
  rollups: ChainEntry[];
  assets: { symbol: string; decimals: number; address: Address }[];
  /** Only on a devnet. */
  accounts?: { address: Address; privateKey: Hex }[];
  genesis: Genesis;
}

/** A chain's id or name. */
export type ChainSelector = number | string;

export function findChainEntry(network: NetworkFile, selector: ChainSelector): ChainEntry {
  const entries = [network.base, ...network.rollups];
  const text = String(selector).trim().toLowerCase();
  const entry = entries.find(({ chainId, name }) => String(chainId) === text || name.toLowerCase() === text);
  if (!entry)
    throw new RangeError(`unknown chain ${selector}; expected one of ${entries.map(({ name }) => name).join(", ")}`);
  return entry;
}

export function toWebSocketUrl(rpcUrl: string): string {
  return rpcUrl.replace(/^http/, "ws");
}

/** Returns the time in milliseconds from an operation's arrival until its finality, without faults. */
export function getFinalityWaitMs({ parameters }: Genesis): number {
  return parameters.blockTimeMs * (parameters.finalityDepth + 1);
}

/** Returns the viem definition of a rollup or of the base ledger. */
export function getChain(network: NetworkFile, selector: ChainSelector): Chain {
  const { chainId, name, rpcUrls } = findChainEntry(network, selector);
  const { symbol, decimals } = network.assets[0];
  return defineChain({
    id: chainId,
    name,
    nativeCurrency: { name: symbol, symbol, decimals },
    rpcUrls: { default: { http: rpcUrls, webSocket: rpcUrls.map(toWebSocketUrl) } },
    blockTime: getFinalityWaitMs(network.genesis),
  });
}

/** Returns a viem transport that fails over between all endpoints of a chain. */
export function createTransport(network: NetworkFile, selector: ChainSelector): Transport {
  return fallback(findChainEntry(network, selector).rpcUrls.map((url) => http(url)));
}
