/** Clients that read new and old blocks, receipts, logs, statuses and balances from every endpoint. They judge nothing. */

import { setTimeout as sleep } from "node:timers/promises";
import { encodeFunctionData, erc20Abi, toHex, zeroAddress, zeroHash, type Hex } from "viem";
import WebSocket from "ws";
import type { Cluster } from "./cluster.js";
import type { Load } from "./load.js";
import { Random } from "./random.js";
import {
  ERROR_CODES,
  FILLED_SLOT_COUNT,
  GATEWAY,
  getTimeMs,
  PAYEE,
  type Endpoint,
  type Exchange,
  type Setup,
} from "./record.js";
import type { Recorder, Request } from "./recorder.js";

const BATCH_SIZE = 100;
const RETRYABLE_CODES = [ERROR_CODES.transport, ERROR_CODES.notReady, ERROR_CODES.overloaded];

const createBlockRequests = (number: number): Request[] => [
  ["eth_getBlockByNumber", toHex(number), false],
  ["eth_getBlockReceipts", toHex(number)],
];

const createLogRequest = (first: number, last: number): Request => [
  "eth_getLogs",
  { address: GATEWAY, fromBlock: toHex(first), toBlock: toHex(last) },
];

function createBalanceRequest(holder: Hex, asset: Hex, block: string): Request {
  if (asset === zeroAddress) return ["eth_getBalance", holder, block];
  return [
    "eth_call",
    { to: asset, data: encodeFunctionData({ abi: erc20Abi, functionName: "balanceOf", args: [holder] }) },
    block,
  ];
}

/** The readers of one chain. */
export class ChainReader {
  isStopping = false;
  /** Set once the load has ended, and the run waits for idle chains. */
  isDraining = false;
  /** The record has every block up to this number, with its receipts. */
  recordedNumber = 0;
  /** The messages with an event on this chain. */
  readonly messageIds: Hex[] = [];
  readonly gatewayLogs: any[] = [];
  private readonly blockHashes: Hex[] = [];
  /** The highest block that a subscription has announced. */
  private announcedNumber = 0;
  private isRecordingSubscriptions = true;

  constructor(
    readonly chainId: number,
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    private readonly setup: Setup,
    private readonly load: Load,
  ) {}

  private get endpoints(): Endpoint[] {
    return this.cluster.getEndpoints(this.chainId);
  }

  startReaders(endpoint: Endpoint) {
    void this.followBlocks(endpoint);
    void this.followOutcomes(endpoint);
    void this.followReceipts(endpoint);
    void this.sampleAnswers(endpoint);
  }

  async readBalances() {
    const requests = this.createStateRequests("latest", [...this.setup.assets, ...this.load.addedAssets]);
    await Promise.all(this.endpoints.map((endpoint) => this.readWithRetries(endpoint, requests)));
  }

  /** Reads every block, receipt, log and status again, from every endpoint. */
  async readHistory() {
    const requests: Request[] = [["interlane_getSupply"], ["eth_blockNumber"]];
    const lastNumber = this.recordedNumber;
    for (let number = 1; number <= lastNumber; number++) {
      requests.push(...createBlockRequests(number));
      if (number % 20 === 1) requests.push(createLogRequest(number, Math.min(number + 19, lastNumber)));
    }
    for (const { hash } of this.load.confirmed.get(this.chainId)!) requests.push(["eth_getTransactionReceipt", hash]);
    for (const hash of this.load.displacedHashes.get(this.chainId)!)
      requests.push(["interlane_getTransactionStatus", hash], ["interlane_getMessagesByTransaction", hash]);
    for (const id of new Set(this.messageIds)) requests.push(["interlane_getMessageStatus", id]);
    for (const wallet of this.load.wallets) requests.push(["interlane_getMessagesByWallet", wallet, { limit: 100 }]);
    await Promise.all(this.endpoints.map((endpoint) => this.readWithRetries(endpoint, requests)));
    this.isRecordingSubscriptions = false;
    await Promise.all(this.endpoints.map((endpoint) => this.readLateBlocks(endpoint, lastNumber + 1)));
  }

  /** Reads the blocks from `firstNumber` on, which were made during the final read. */
  private async readLateBlocks(endpoint: Endpoint, firstNumber: number) {
    for (let number = firstNumber; number <= Math.max(this.announcedNumber, this.recordedNumber); number++) {
      await this.recorder.waitUntil(
        `block ${number} of chain ${this.chainId} on ${endpoint.node}`,
        async () => (await this.fetchLatestNumber(endpoint)) >= number,
      );
      await this.readWithRetries(endpoint, createBlockRequests(number));
    }
  }

  /** Polling `eth_blockNumber` after a receipt asks for empty blocks, so the chain would never become idle. */
  private async fetchLatestNumber(endpoint: Endpoint): Promise<number> {
    if (!this.isDraining) return Number((await this.recorder.sendRequest(endpoint, "eth_blockNumber")).result ?? 0);
    return Number(
      (await this.recorder.sendRequest(endpoint, "eth_getBlockByNumber", "latest", false)).result?.number ?? 0,
    );
  }

  private createStateRequests(block: string, assets = this.setup.assets): Request[] {
    return [
      ...this.setup.holders.flatMap((holder) => assets.map((asset) => createBalanceRequest(holder, asset, block))),
      ...this.load.contracts.map((contract): Request => ["eth_getStorageAt", contract, "0x0", block]),
    ];
  }

  /** Without retention, a node may call history pruned only until it has backfilled it. */
  private isRetryable({ error }: Exchange): boolean {
    if (error?.code === ERROR_CODES.pruned) return !this.setup.hasRetention;
    return error !== undefined && RETRYABLE_CODES.includes(error.code);
  }

  private async readWithRetries(endpoint: Endpoint, requests: Request[]) {
    for (let offset = 0; offset < requests.length; offset += BATCH_SIZE) {
      let remaining = requests.slice(offset, offset + BATCH_SIZE);
      const isAnswered = await this.recorder.waitUntil(
        `answers of ${endpoint.node} for chain ${this.chainId}`,
        async () => {
          const exchanges = await this.recorder.sendBatch(endpoint, remaining);
          remaining = remaining.filter((_, index) => this.isRetryable(exchanges[index]));
          return remaining.length === 0;
        },
      );
      if (!isAnswered) return;
    }
  }

  /** Polls often, to get the first answers of a restarted node. */
  private async followBlocks(endpoint: Endpoint) {
    for (; !this.isStopping && this.endpoints.includes(endpoint); await sleep(80)) {
      const latestNumber = await this.fetchLatestNumber(endpoint);
      const length = Math.min(latestNumber - this.recordedNumber, BATCH_SIZE / 2);
      if (length <= 0) continue;
      const numbers = Array.from({ length }, (_, index) => this.recordedNumber + 1 + index);
      const exchanges = await this.recorder.sendBatch(endpoint, [
        ...numbers.flatMap(createBlockRequests),
        createBalanceRequest(PAYEE, zeroAddress, toHex(latestNumber)),
      ]);
      for (const [index, number] of numbers.entries()) {
        const receipts = exchanges[2 * index + 1].result;
        if (number !== this.recordedNumber + 1 || !exchanges[2 * index].result || !receipts) continue;
        this.recordedNumber = number;
        this.blockHashes.push(exchanges[2 * index].result.hash);
        for (const { transactionHash } of receipts) this.load.finalizedHashes.add(transactionHash);
        const logs = receipts.flatMap((receipt: any) => receipt.logs).filter((log: any) => log.address === GATEWAY);
        this.gatewayLogs.push(...logs);
        this.messageIds.push(...logs.map((log: any) => log.topics[1]).filter((id: Hex) => id !== zeroHash));
      }
    }
  }

  /** Records each item and error under `cursor` and then passes it to `updateCursor`, until the connection closes. */
  private async recordSubscription(
    { node, chainId, url }: Endpoint,
    [method, ...params]: Request,
    cursor: object,
    updateCursor: (item: Exchange) => void,
  ) {
    const socket = new WebSocket(url.replace("http", "ws"));
    socket.on("open", () => socket.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method, params })));
    socket.on("error", () => socket.terminate());
    socket.on("message", (data) => {
      const reply = JSON.parse(String(data));
      const [result, error, timeMs] = [reply.params?.result, reply.error ?? reply.params?.error, getTimeMs()];
      if ((!result && !error) || !this.isRecordingSubscriptions) return;
      const item: Exchange = {
        type: "exchange",
        node,
        chainId,
        method,
        params: [cursor],
        startMs: timeMs,
        endMs: timeMs,
        result,
        error,
      };
      this.recorder.addEntry(item);
      updateCursor(item);
      if (error) socket.terminate();
    });
    await new Promise((resolve) => socket.on("close", resolve));
  }

  /** Records each item with the block number that it must start at. */
  private async followOutcomes(endpoint: Endpoint) {
    for (const cursor = { fromBlock: 1 }; this.endpoints.includes(endpoint); await sleep(300)) {
      await this.recordSubscription(endpoint, ["interlane_subscribeOutcomes", cursor], cursor, ({ result, error }) => {
        if (result?.length) cursor.fromBlock = result.at(-1).number + 1;
        this.announcedNumber = Math.max(this.announcedNumber, result?.at(-1)?.number ?? 0);
        if (error?.code === ERROR_CODES.pruned) cursor.fromBlock = Math.max(cursor.fromBlock, this.recordedNumber);
      });
    }
  }

  /** Records each item with the block number that follows the previous item of its connection. */
  private async followReceipts(endpoint: Endpoint) {
    for (; this.endpoints.includes(endpoint); await sleep(300)) {
      const cursor: { fromBlock?: number } = {};
      await this.recordSubscription(endpoint, ["eth_subscribe", "transactionReceipts"], cursor, ({ result }) => {
        if (result?.length) cursor.fromBlock = Number(result.at(-1).blockNumber) + 1;
      });
    }
  }

  private async sampleAnswers(endpoint: Endpoint) {
    const random = new Random(`${this.setup.seed}/reader/${this.chainId}/${endpoint.node}`);
    const pickOldOrRecent = <T>(items: T[]) => random.pickItem(random.drawBoolean(50) ? items : items.slice(-10));
    const confirmed = this.load.confirmed.get(this.chainId)!;
    const displacedHashes = this.load.displacedHashes.get(this.chainId)!;
    for (; !this.isStopping && this.endpoints.includes(endpoint); await sleep(300)) {
      if (confirmed.length === 0 || this.messageIds.length === 0) continue;
      const number = random.drawInteger(1, this.recordedNumber + 1);
      const wallet = random.pickItem(this.load.wallets);
      const slot = toHex(random.drawInteger(1, FILLED_SLOT_COUNT + 50), { size: 32 });
      const { hash } = pickOldOrRecent(confirmed);
      const id = pickOldOrRecent(this.messageIds);
      const [{ result: latestBlock }] = await this.recorder.sendBatch(endpoint, [
        ["eth_getBlockByNumber", random.pickItem(["latest", "safe", "finalized"]), false],
        ...createBlockRequests(number),
        createLogRequest(Math.max(1, number - 3), number),
        [
          "eth_getLogs",
          { address: GATEWAY, topics: [null, id], fromBlock: random.pickItem(["0x0", "0x1"]), toBlock: "latest" },
        ],
        createBalanceRequest(wallet, random.pickItem(this.setup.assets), "latest"),
        createBalanceRequest(wallet, random.pickItem(this.setup.assets), toHex(number)),
        createBalanceRequest(wallet, zeroAddress, toHex(Math.max(1, this.recordedNumber - random.drawInteger(0, 200)))),
        ["eth_getTransactionCount", wallet, "latest"],
        ["eth_getTransactionReceipt", hash],
        ["eth_getTransactionByHash", hash],
        ["interlane_getTransactionStatus", hash],
        ["interlane_getTransactionStatus", displacedHashes.length > 0 ? pickOldOrRecent(displacedHashes) : hash],
        ["interlane_getMessagesByTransaction", hash],
        ["interlane_getMessageStatus", id],
        [
          "interlane_getMessageByNonce",
          random.pickItem(this.setup.chainIds.filter((peer) => peer !== this.chainId)),
          number >> 2,
        ],
        ["interlane_getMessagesByWallet", wallet, { limit: 3 }],
        ["interlane_getSupply"],
        ["eth_getHeaderByNumber", random.pickItem(["latest", toHex(number)])],
        ["eth_getHeaderByHash", pickOldOrRecent(this.blockHashes)],
        [
          "eth_getStorageValues",
          Object.fromEntries(this.load.contracts.map((contract) => [contract, [zeroHash, slot]])),
          "latest",
        ],
        [random.pickItem(["eth_coinbase", "eth_baseFee"])],
      ]);
      if (random.drawBoolean(30)) {
        const authority = this.load.authority.address.toLowerCase();
        const block = random.pickItem(["latest", toHex(number), toHex(this.recordedNumber)]);
        void this.recorder.sendBatch(endpoint, [
          ["eth_getCode", authority, block],
          ["eth_getTransactionCount", authority, block],
          ["eth_getStorageAt", authority, "0x0", block],
        ]);
      }
      if (random.drawBoolean(20)) {
        void this.recorder.sendRequest(endpoint, "interlane_waitForOutcome", hash, { timeoutMs: 0 });
        void this.recorder.sendRequest(endpoint, "debug_traceTransaction", hash, { tracer: "callTracer" });
      }
      if (latestBlock && random.drawBoolean(10))
        await this.recorder.sendBatch(endpoint, this.createStateRequests(latestBlock.number));
    }
  }
}
