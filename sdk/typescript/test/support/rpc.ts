/** JSON-RPC without a library, so that tests see the exact replies. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { request } from "node:http";
import { json } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { WebSocket } from "isows";
import { waitUntil } from "./devnet.js";

export function createRequest(method: string, params: unknown[] = [], id = 1) {
  return { jsonrpc: "2.0", id, method, params };
}

export async function postJson(url: string, body: unknown): Promise<any> {
  const text = typeof body === "string" ? body : JSON.stringify(body);
  return (await fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body: text })).json();
}

/** Posts `body` on a new connection from `localAddress`. */
export async function postFrom(localAddress: string, url: string, body: unknown, extraHeaders = {}): Promise<any> {
  const headers = { "content-type": "application/json", ...extraHeaders };
  const outgoing = request(url, { method: "POST", headers, localAddress, agent: false }).end(JSON.stringify(body));
  return json((await once(outgoing, "response"))[0]);
}

export async function getResult(url: string, method: string, ...params: unknown[]) {
  const { result, error } = await postJson(url, createRequest(method, params));
  assert.equal(error, undefined, `${method}: ${JSON.stringify(error)}`);
  return result;
}

export async function assertError(url: string, code: number, pattern: RegExp, method: string, ...params: unknown[]) {
  const { result, error } = await postJson(url, createRequest(method, params));
  assert.ok(error, `${method} returned ${JSON.stringify(result)}, expected ${pattern}`);
  assert.match(error.message, pattern);
  assert.equal(error.code, code, error.message);
  return error;
}

/** Subscribes on a new connection, which closes after the test. `items` fills with the notifications. */
export async function openSubscription(context: TestContext, url: string, method: string, ...params: unknown[]) {
  const socket = new WebSocket(url.replace(/^http/, "ws"));
  context.after(() => socket.close());
  const [items, replies]: any[][] = [[], []];
  socket.onmessage = ({ data }) => {
    const message = JSON.parse(data);
    if (message.params) items.push(message.params.result);
    else replies.push(message);
  };
  await waitUntil("the connection", () => socket.readyState === socket.OPEN);
  const sendRequest = (name: string, values: unknown[]) => {
    socket.send(JSON.stringify(createRequest(name, values)));
    return waitUntil(`the reply to ${name}`, () => replies.shift());
  };
  return { items, sendRequest, reply: await sendRequest(method, params) };
}
