/** An endpoint whose answers a test chooses. */

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";

/** Starts an endpoint that answers each request with the result of `answer`, and returns its URL. */
export async function startLyingEndpoint(context: TestContext, answer: (method: string, params: any[]) => unknown) {
  const server = createServer(async (request, response) => {
    if (request.method !== "POST") return void response.writeHead(400).end();
    const { id, method, params } = (await json(request)) as any;
    response.setHeader("content-type", "application/json");
    response.end(JSON.stringify({ jsonrpc: "2.0", id, result: await answer(method, params) }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}
