/** Plain viem clients, built without this package. */

import assert from "node:assert/strict";
import { createWalletClient, defineChain, http, publicActions, type Address, type Hash } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { readArtifact, type DevnetFile } from "./devnet.js";

export function createWallet(network: DevnetFile, { chainId, name, rpcUrls }: DevnetFile["base"], accountIndex = 0) {
  const nativeCurrency = { name: "Ether", symbol: "ETH", decimals: 18 };
  return createWalletClient({
    account: privateKeyToAccount(network.accounts[accountIndex].privateKey),
    chain: defineChain({ id: chainId, name, nativeCurrency, rpcUrls: { default: { http: rpcUrls } } }),
    transport: http(),
    pollingInterval: 50,
    cacheTime: 0,
  }).extend(publicActions);
}

export type Wallet = ReturnType<typeof createWallet>;

export async function waitForSuccess(wallet: Wallet, hash: Hash) {
  const receipt = await wallet.waitForTransactionReceipt({ hash });
  assert.equal(receipt.status, "success");
  return receipt;
}

export async function deployContract(wallet: Wallet, name: string, args: unknown[] = []) {
  const { abi, bytecode } = readArtifact(name);
  const receipt = await waitForSuccess(wallet, await wallet.deployContract({ abi, bytecode, args }));
  return { abi, address: receipt.contractAddress as Address };
}

/** Deploys a contract that emits 2,500 logs of 512 bytes in each call. */
export const EMITTER_CREATION_CODE = "0x60128060095f395ff36109c45b6102005fa0600190038060035700";
