/** The example shop on a devnet's second rollup, with its rewards on the third. */

import { encodeAbiParameters, type Address } from "viem";
import { interlaneActions } from "../../src/index.js";
import { readArtifact, type DevnetFile } from "./devnet.js";
import { createWallet, waitForSuccess } from "./wallet.js";

export const PRICE = 500n;

export function encodeOrder(orderId: bigint) {
  return encodeAbiParameters([{ type: "uint256" }], [orderId]);
}

/** Without `hasRewards`, the cashback goes to an address without code, and comes back. */
export async function deployShop(network: DevnetFile, asset: Address, hasRewards = true): Promise<Address> {
  const deploy = async (rollupIndex: number, name: string, args: unknown[]) => {
    const wallet = createWallet(network, network.rollups[rollupIndex]).extend(interlaneActions(network));
    return (await waitForSuccess(wallet, await wallet.deployContract({ ...readArtifact(name), args })))
      .contractAddress!;
  };
  const rewards = hasRewards ? await deploy(2, "Rewards", []) : network.accounts[9].address;
  return deploy(1, "Shop", [asset, PRICE, network.rollups[2].chainId, rewards]);
}
