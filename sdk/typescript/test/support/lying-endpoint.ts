/** An endpoint whose answers a test chooses. */

import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";
import type { NetworkFile } from "../../src/index.js";
import { createRequest, postJson } from "./rpc.js";

/** Returns a request's result, or throws its JSON-RPC error. */
export type Answer = (method: string, params: any[], request?: IncomingMessage) => any;

const formatError = ({ code, message, data }: any) => ({
  code: typeof code === "number" ? code : -32603,
  message,
  data,
});

/**
 * Starts an endpoint that answers each request with `answer`, and returns its URL. `answer` gets each transaction of
 * `interlane_sendRawTransactions` as a call of `eth_sendRawTransaction`.
 */
export async function startLyingEndpoint(context: TestContext, answer: Answer) {
  const server = createServer(async (request, response) => {
    if (request.method !== "POST") return void response.writeHead(400).end();
    const { id, method, params = [] } = (await json(request).catch(() => ({}))) as any;
    const callAnswer = async (method: string, params: unknown[]) => answer(method, params, request);
    const sendItem = (raw: string) => callAnswer("eth_sendRawTransaction", [raw]).catch(formatError);
    const result =
      method === "interlane_sendRawTransactions" ? Promise.all(params[0].map(sendItem)) : callAnswer(method, params);
    const reply = await result.then(
      (result) => ({ result }),
      (error) => ({ error: formatError(error) }),
    );
    response.setHeader("content-type", "application/json");
    response.end(JSON.stringify({ jsonrpc: "2.0", id, ...reply }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Returns the answers of the node at `url`, except for the methods in `overrides`. */
export function createProxy(url: string, overrides: Record<string, Answer> = {}): Answer {
  return async (method, params) => {
    if (method in overrides) return overrides[method](method, params);
    const { result, error } = await postJson(url, createRequest(method, params));
    if (error) throw error;
    return result;
  };
}

export const neverAnswer: Answer = () => new Promise(() => {});

/** Returns `network` with the URLs that `getUrls` gives for each rollup. */
export async function replaceEndpoints(
  network: NetworkFile,
  getUrls: (chain: NetworkFile["base"]) => Promise<string[]> | string[],
): Promise<NetworkFile> {
  const rollups = await Promise.all(
    network.rollups.map(async (chain) => ({ ...chain, rpcUrls: await getUrls(chain) })),
  );
  return { ...network, rollups };
}
