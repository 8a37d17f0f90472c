/** `network.json`, and the viem chains that it describes. */

import { defineChain, type Address, type Chain, type Hash, type Hex } from "viem";
import { escapeText } from "./text.js";

export interface ChainEntry {
  name: string;
  chainId: number;
  rpcUrls: string[];
}

/** The fields of the genesis that callers may need. The light client hashes all of them. */
export interface Genesis {
  protocolVersion: number;
  timestampMs: number;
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
  /** Every change of the validators until the file was written. Clients verify them, and fetch later ones. */
  handovers?: Hex[];
  genesis: Genesis;
}

/** A chain's id or name. */
export type ChainSelector = number | string;

/** Returns the one chain that `selector` names. A number is only ever an id. */
export function findChainEntry(network: NetworkFile, selector: ChainSelector): ChainEntry {
  const entries = [network.base, ...network.rollups];
  const text = String(selector).trim().toLowerCase();
  const matches = entries.filter(
    ({ chainId, name }) => String(chainId) === text || (typeof selector === "string" && name.toLowerCase() === text),
  );
  if (matches.length === 1) return matches[0];
  const problem =
    matches.length === 0
      ? `unknown chain ${selector}; expected one of ${entries.map(({ name }) => name).join(", ")}`
      : `several chains match ${selector}; pass the number ${matches.map(({ chainId }) => chainId).join(" or ")}`;
  throw new RangeError(escapeText(problem));
}

/** Throws if `rpcUrl` of chain `chainId` would send a user name or a password to another machine without TLS. */
export function checkCredentials(rpcUrl: string, chainId: number): void {
  if (!URL.canParse(rpcUrl)) return;
  const { protocol, hostname, username, password } = new URL(rpcUrl);
  const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname);
  if (!(username || password) || protocol === "https:" || isLoopback) return;
  throw new RangeError(
    `an RPC URL of chain ${chainId} would send its credentials in plaintext; use https, or a local tunnel`,
  );
}

export function toWebSocketUrl(rpcUrl: string): string {
  return rpcUrl.replace(/^http/, "ws");
}

/** Returns the time in milliseconds from an operation's arrival until its finality, without faults. */
export function getFinalityWaitMs({ parameters }: Genesis): number {
  return parameters.blockTimeMs * (parameters.finalityDepth + 1);
}

/** Returns how long to wait before repeating a submission that should have had an effect. */
export function getRetryIntervalMs(genesis: Genesis): number {
  return 1000 + 2 * getFinalityWaitMs(genesis);
}

/** Returns the viem definition of a rollup or of the base ledger. */
export function getChain(network: NetworkFile, selector: ChainSelector): Chain {
  const { chainId, name, rpcUrls } = findChainEntry(network, selector);
  rpcUrls.forEach((rpcUrl) => checkCredentials(rpcUrl, chainId));
  const { symbol, decimals } = network.assets[0];
  return defineChain({
    id: chainId,
    name,
    nativeCurrency: { name: symbol, symbol, decimals },
    rpcUrls: { default: { http: rpcUrls, webSocket: rpcUrls.map(toWebSocketUrl) } },
    blockTime: getFinalityWaitMs(network.genesis),
  });
}
