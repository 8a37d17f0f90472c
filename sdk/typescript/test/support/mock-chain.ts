/** A chain whose endpoints are all mocks. */

import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { Endpoints } from "../../src/endpoints.js";
import { LightClient, type NetworkFile } from "../../src/index.js";
import { repositoryRoot } from "./devnet.js";
import { startLyingEndpoint, type Answer } from "./lying-endpoint.js";

export const { genesis } = JSON.parse(
  readFileSync(join(repositoryRoot, "crates/clients/client/tests/proof-vectors.json"), "utf8"),
);
export const { networkId } = new LightClient(genesis);
export const CHAIN_ID = 7;
/** Longer than any test runs, so a query that waits for a hung endpoint never ends. */
export const ENDLESS_TIMEOUT_MS = 3_600_000;

export function createNetwork(rpcUrls: string[]): NetworkFile {
  const base = { name: "base", chainId: CHAIN_ID, rpcUrls };
  return { gateway: "0x", base, rollups: [], assets: genesis.registry.assets, genesis };
}

export async function startEndpoints(context: TestContext, answers: Answer[], timeoutMs = ENDLESS_TIMEOUT_MS) {
  const addIdentity =
    (answer: Answer): Answer =>
    (method, params, request) =>
      method === "interlane_getNodeStatus" ? { networkId, chainId: CHAIN_ID } : answer(method, params, request);
  const network = createNetwork(
    await Promise.all(answers.map((answer) => startLyingEndpoint(context, addIdentity(answer)))),
  );
  return new Endpoints(network, network.base, timeoutMs);
}
