/** Times unmodified viem's cross-rollup payments on a running devnet, alone and beside other addresses' load. */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { createWalletClient, http, numberToHex, parseEventLogs, publicActions, zeroAddress } from "viem";
import WebSocket from "ws";
import { gatewayAbi } from "../../src/index.js";
import type { DevnetFile } from "./devnet.js";
import { PAIR, PAIRING_ADDRESS } from "./pairing.js";
import { createRequest, postFrom } from "./rpc.js";
import { createWallet } from "./wallet.js";

const PAYMENT_COUNT = Number(process.argv[3] ?? 30);

const network: DevnetFile = JSON.parse(readFileSync(process.argv[2], "utf8"));
const [source, destination] = network.rollups;
const [url] = source.rpcUrls;

async function timePayments(subject: string) {
  let requestCount = 0;
  const fetchFn: typeof fetch = (...parameters) => (requestCount++, fetch(...parameters));
  const [sourceClient, destinationClient] = [source, destination].map((rollup) => {
    const { account, chain } = createWallet(network, rollup);
    return createWalletClient({ account, chain, transport: http(undefined, { fetchFn }) }).extend(publicActions);
  });
  const args = [BigInt(destination.chainId), network.accounts[1].address, zeroAddress, 5n, 0n, 0n, "0x"] as const;
  const request = { abi: gatewayAbi, address: network.gateway, functionName: "send", args, value: 5n } as const;
  const durations = [];
  for (let index = 0; index < PAYMENT_COUNT; index++) {
    // Otherwise every payment would start at the same point of a base block.
    await sleep(Math.random() * 100);
    const start = performance.now();
    const { logs } = await sourceClient.waitForTransactionReceipt({ hash: await sourceClient.writeContract(request) });
    const [event] = parseEventLogs({ abi: gatewayAbi, eventName: "MessageQueued", logs });
    await destinationClient.waitForTransactionReceipt({ hash: event.args.messageId });
    durations.push(Math.round(performance.now() - start));
  }
  durations.sort((left, right) => left - right);
  const [median, maximum] = [durations[PAYMENT_COUNT >> 1], durations.at(-1)];
  console.log(`${subject}: median ${median} ms, maximum ${maximum} ms, ${requestCount / PAYMENT_COUNT} requests`);
}

/** Each function starts a load, and returns the function that stops it and describes its replies. */
type Load = () => Promise<() => unknown>;

const startPairings =
  (addressCount: number): Load =>
  async () => {
    const request = createRequest("eth_call", [{ to: PAIRING_ADDRESS, data: `0x${PAIR.join("").repeat(140)}` }]);
    const [controller, counts] = [new AbortController(), { answered: 0, refused: 0 }];
    const loops = Array.from({ length: 50 }, async (_, index) => {
      while (!controller.signal.aborted) {
        const { error } = await postFrom(`127.0.1.${1 + (index % addressCount)}`, url, request);
        counts[error ? "refused" : "answered"]++;
      }
    });
    await sleep(1000);
    return () => (controller.abort(), Promise.all(loops).then(() => counts));
  };

const openConnections: Load = async () => {
  const { hostname: host, port } = new URL(url);
  const sockets: ReturnType<typeof connect>[] = [];
  while (sockets.length < 18_000) {
    sockets.push(connect({ host, port: Number(port), localAddress: "127.0.2.1" }).on("error", () => {}));
    await once(sockets.at(-1)!.resume(), "connect");
  }
  return () => ({ open: sockets.filter((socket) => !socket.destroyed).map((socket) => socket.destroy()).length });
};

const startWaitingCalls: Load = async () => {
  const [sockets, counts] = [[] as WebSocket[], { answered: 0, refused: 0 }];
  for (let socketIndex = 0; socketIndex < 100; socketIndex++) {
    const socket = new WebSocket(url.replace(/^http/, "ws"), { localAddress: `127.0.3.${1 + socketIndex}` });
    await once(socket, "open");
    for (let index = 0; index < 2000; index++) {
      const hash = numberToHex(socketIndex * 2000 + index, { size: 32 });
      socket.send(JSON.stringify(createRequest("interlane_waitForOutcome", [hash, { timeoutMs: 60_000 }], index)));
    }
    // Its answer shows that the node has read the calls.
    socket.send(JSON.stringify(createRequest("eth_chainId")));
    await once(socket, "message");
    sockets.push(socket.on("message", (reply) => counts[String(reply).includes("error") ? "refused" : "answered"]++));
  }
  return async () => {
    const waiting = 200_000 - counts.answered - counts.refused;
    while (counts.answered + counts.refused < 200_000) await sleep(100);
    sockets.forEach((socket) => socket.terminate());
    return { waiting, ...counts };
  };
};

await timePayments("idle");
for (const [subject, startLoad] of Object.entries({
  "50 pairing calls from one address": startPairings(1),
  "50 pairing calls from ten addresses": startPairings(10),
  "18,000 connections from one address": openConnections,
  "200,000 waiting calls": startWaitingCalls,
})) {
  const stopLoad = await startLoad();
  await timePayments(subject).catch((error) => console.log(`${subject}: ${error.shortMessage ?? error}`));
  console.log(await stopLoad());
}
