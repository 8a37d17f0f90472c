/** Compares one recorded reply with the replay. */

import { isDeepStrictEqual } from "node:util";
import { isHex, keccak256, parseTransaction, zeroAddress, type Hex } from "viem";
import type { FeeCheck } from "./fees.js";
import type { Freshness } from "./freshness.js";
import {
  getEventStatus,
  parseGatewayEvents,
  parseStateRead,
  type ChainModel,
  type Message,
  type Model,
  type Report,
} from "./model.js";
import { ERROR_CODES, GATEWAY, isSend, LIST_METHOD, type Exchange } from "./record.js";

const DELIVERY_METHODS = ["interlane_getDeliveryProof", "interlane_submitDelivery", "interlane_forceDelivery"];
const SUBSCRIPTION_METHODS = ["interlane_subscribeOutcomes", "eth_subscribe"];
const BODY_FIELDS = ["size", "transactions", "uncles"];

export class AnswerCheck {
  private readonly chain: ChainModel;
  private readonly minimumNumber: number;
  private readonly maximumNumber: number;

  constructor(
    private readonly exchange: Exchange,
    private readonly model: Model,
    private readonly assets: Hex[],
    freshness: Freshness,
    private readonly fees: FeeCheck,
    private readonly report: Report,
  ) {
    this.chain = model.chains.get(exchange.chainId)!;
    this.minimumNumber = freshness.getMinimumNumber(exchange);
    this.maximumNumber = Math.max(this.minimumNumber, freshness.getMaximumNumber(exchange));
  }

  checkReply() {
    const { chain, exchange } = this;
    const { method, params, result, error } = exchange;
    if (error) return this.checkError(error);
    const read = parseStateRead(exchange);
    if (read)
      return this.checkValue(read.key, read.block, BigInt(result === "0x" && method === "eth_getCode" ? 0 : result));
    const receipt = chain.receipts.get(params[0]);
    switch (method) {
      case "eth_blockNumber":
        return this.checkLatestNumber(Number(result));
      case "eth_getBlockByNumber":
        if (!result) return this.checkAbsence("the block", isHex(params[0]) ? params[0] : 0);
        if (!isHex(params[0])) this.checkLatestNumber(Number(result.number));
        return this.checkEquality(result, chain.blocks[Number(isHex(params[0]) ? params[0] : result.number)]?.header);
      case "eth_getHeaderByNumber":
        if (!isHex(params[0])) this.checkLatestNumber(Number(result?.number ?? 0));
        return this.checkHeader(result, Number(isHex(params[0]) ? params[0] : (result?.number ?? 0)));
      case "eth_getHeaderByHash":
        return this.checkHeader(
          result,
          chain.blocks.findIndex((block) => block?.header?.hash === params[0]),
        );
      case "eth_getStorageValues":
        return Object.entries<Hex[]>(params[0]).forEach(([contract, slots]) =>
          slots.forEach((slot, index) =>
            this.checkValue(`${contract}/slot-${Number(slot)}`, params[1], BigInt(result[contract][index])),
          ),
        );
      case "eth_coinbase":
        return this.checkEquality(result, chain.blocks[1].header.miner);
      case "eth_baseFee":
        return this.checkNextBaseFee(Number(result));
      case "eth_subscribe":
        return this.checkReceiptItem(result, params[0].fromBlock);
      case "eth_getBlockReceipts":
        if (!result) return this.checkAbsence("the receipt list", params[0]);
        return this.checkEquality(result, chain.blocks[Number(params[0])].receipts);
      case "eth_getTransactionReceipt":
        return result ? this.checkEquality(result, receipt) : this.checkAbsence("the receipt", receipt?.blockNumber);
      case "eth_sendRawTransactionSync":
        return this.checkEquality(result, chain.receipts.get(keccak256(params[0])));
      case "eth_getTransactionByHash":
        if (!result?.blockHash) return this.checkAbsence("the transaction", receipt?.blockNumber);
        return this.checkEquality(
          [result.blockHash, result.transactionIndex],
          [receipt?.blockHash, receipt?.transactionIndex],
        );
      case "eth_getLogs":
        return this.checkLogs(params[0], result);
      case "interlane_getSupply":
        return this.assets.forEach((asset, index) =>
          this.checkValue(`supply/${asset}`, "latest", BigInt(result[index].supply)),
        );
      case "interlane_getMessageStatus":
        return this.checkStatus(result, this.model.messages.get(params[0]));
      case "interlane_getMessageByNonce":
        return this.checkStatus(result, this.findSentMessage(`nonce/${params[0]}/${params[1]}`));
      case "interlane_getMessagesByTransaction":
        if (!result) return this.checkAbsence("the transaction", receipt?.blockNumber);
        return this.checkStatus(result[0], this.findSentMessage(`hash/${params[0]}`));
      case "interlane_getMessagesByWallet":
        return this.checkWalletPage(params[0], result);
      case "interlane_waitForOutcome":
        return this.checkOutcome(result, receipt, this.model.sentMessages.get(params[0]));
      case "debug_traceTransaction":
        return this.checkTrace(result, receipt);
      case "interlane_subscribeOutcomes":
        return result.forEach((item: any, index: number) => this.checkOutcomes(item, params[0].fromBlock + index));
    }
  }

  private findSentMessage(eventKey: string): Message | undefined {
    const event = this.chain.findEvents(eventKey).find(({ eventName }) => eventName === "MessageQueued");
    return event && this.model.messages.get(event.args.id);
  }

  private checkEquality(actual: any, expected: any) {
    if (isDeepStrictEqual(actual, expected)) return;
    let path = "result";
    while (actual && expected && typeof actual === "object" && typeof expected === "object") {
      const key = Object.keys({ ...actual, ...expected }).find(
        (key) => !isDeepStrictEqual(actual[key], expected[key]),
      )!;
      [actual, expected, path] = [actual[key], expected[key], `${path}.${key}`];
    }
    this.report("finality", `${path} is ${JSON.stringify(actual)}, expected ${JSON.stringify(expected)}`);
  }

  private checkAbsence(subject: string, blockNumber: unknown) {
    if (Number(blockNumber) <= this.minimumNumber) {
      this.report(
        "omission",
        `${subject} of block ${Number(blockNumber)} is missing, although block ${this.minimumNumber} is final`,
      );
    }
  }

  private checkOutcome({ isFinal, messages }: any, receipt: any, message?: Message) {
    if (!isFinal) return;
    if (!receipt) this.report("finality", "the outcome is final, but the transaction is in no block");
    const expected = message ? [[message.id, (message.returned ?? message.delivered)?.status]] : [];
    this.checkEquality(
      messages.map(({ id, status }: any) => [id, status]),
      expected,
    );
  }

  private checkTrace({ gasUsed, error }: any, receipt: any) {
    const [actual, expected] = [
      [gasUsed, error ? "0x0" : "0x1"],
      [receipt?.gasUsed, receipt?.status],
    ];
    if (!isDeepStrictEqual(actual, expected))
      this.report("trace", `gas and status are ${actual}, expected ${expected}`);
  }

  private checkLatestNumber(number: number) {
    if (number < this.minimumNumber)
      this.report("freshness", `the latest block is ${number}, expected at least ${this.minimumNumber}`);
  }

  private checkNextBaseFee(actual: number) {
    const [minimum, maximum] = this.fees.getNextBaseFeeRange(this.chain, this.minimumNumber);
    if (!(actual >= minimum && actual <= maximum))
      this.report("price", `the next base fee is ${actual}, expected ${minimum} to ${maximum}`);
  }

  private checkHeader(actual: any, number: number) {
    if (!actual) return this.checkAbsence("the header", number);
    const fields = Object.entries(this.chain.blocks[number]?.header ?? {});
    this.checkEquality(actual, Object.fromEntries(fields.filter(([name]) => !BODY_FIELDS.includes(name))));
  }

  private checkReceiptItem(actual: any[], fromBlock = Number(actual[0]?.blockNumber)) {
    const blocks = this.chain.blocks.slice(fromBlock, Number(actual.at(-1)?.blockNumber) + 1);
    const expected = blocks.flatMap(({ receipts }) => receipts ?? []);
    if (actual.length >= expected.length) return this.checkEquality(actual, expected);
    this.report("omission", `${actual.length} receipts from block ${fromBlock}, expected ${expected.length}`);
  }

  private checkValue(key: string, block: string, actual: bigint) {
    const [first, last] = isHex(block) ? [Number(block), Number(block)] : [this.minimumNumber, this.maximumNumber];
    const expected = this.chain.getValues(key, first, last);
    if (expected.includes(actual)) return;
    // A node can fail between its answers for the fee account and for the payee.
    if (isHex(block) && key === `${this.chain.blocks[first]?.header?.miner}/${zeroAddress}`) {
      const difference = expected[0] - actual;
      if (difference > 0n && difference <= this.fees.getUnreadRewards(this.chain, first)) return;
    }
    const isStale = !isHex(block) && this.chain.getValues(key, 0, first).includes(actual);
    this.report(
      isStale ? "freshness" : "balance",
      `${key} is ${actual}, expected ${expected.slice(0, 3)} (blocks ${first} to ${last})`,
    );
  }

  private checkLogs({ fromBlock, toBlock, topics }: any, logs: any[]) {
    const [first, last] = [Number(fromBlock), isHex(toBlock) ? Number(toBlock) : this.chain.blocks.length];
    const receipts = topics
      ? this.chain.findEvents(`id/${topics[1]}`).map((event) => this.chain.receipts.get(event.transactionHash))
      : this.chain.blocks.slice(first, last + 1).flatMap((block) => block?.receipts ?? []);
    const expected = [...new Set(receipts)].flatMap(({ logs }) => logs).filter((log) => log.address === GATEWAY);
    this.checkEquality(logs, expected.slice(0, logs.length));
    if (logs.length >= expected.length) return;
    // A range that ends at a block number must be answered in full or refused.
    if (isHex(toBlock)) this.report("omission", `${logs.length} logs, expected ${expected.length}`);
    else this.checkAbsence("a log", expected[logs.length].blockNumber);
  }

  private checkStatus(answer: any, message: Message | undefined) {
    const isFinal = answer && answer.status !== "pending";
    if (!message)
      return isFinal
        ? this.report("finality", `message ${answer.id} is ${answer.status}, but in no final block`)
        : undefined;
    const { id, source, destination, nonce, sender, recipient, amount, deadlineMs } = message;
    let expectedStatus: string | undefined = "sent";
    for (const name of ["queued", "delivered", "returned"] as const) {
      const [actual, expected] = [isFinal && answer[name], message[name]];
      if (actual) {
        this.checkEquality(
          [actual.blockNumber, actual.transactionHash],
          [expected?.blockNumber, expected?.transactionHash],
        );
        expectedStatus = expected?.status;
      } else if (this.chain.chainId === (name === "delivered" ? destination : source)) {
        this.checkAbsence(`the step "${name}" (status ${answer?.status ?? null})`, expected?.blockNumber);
      }
    }
    if (!isFinal) return;
    this.checkEquality(answer, { ...answer, id, source, destination, nonce, status: expectedStatus });
    const { content } = answer;
    if (content)
      this.checkEquality(content, { ...content, sender, recipient, amount: `${amount}`, deadlineMs: `${deadlineMs}` });
  }

  /** A last page must hold every message from the block that it names as its earliest. */
  private checkWalletPage(wallet: Hex, { messages, nextCursor, earliestBlock = 1 }: any) {
    for (const answer of messages) this.checkStatus(answer, this.model.messages.get(answer.id));
    if (nextCursor) return;
    const missing = this.chain.events.find(
      ({ eventName, args, blockNumber }) =>
        eventName === "MessageQueued" &&
        Number(blockNumber) >= earliestBlock &&
        this.model.messages.get(args.id)?.sender === wallet &&
        !messages.some(({ id }: any) => id === args.id),
    );
    this.checkAbsence("a message", missing?.blockNumber);
  }

  private checkOutcomes(item: any, expectedNumber: number) {
    if (item.number !== expectedNumber)
      this.report("omission", `the subscription gave block ${item.number}, expected ${expectedNumber}`);
    const { header, receipts, outcomes } = this.chain.blocks[item.number];
    if (item !== outcomes) return this.checkEquality(item, outcomes);
    if (!header || !receipts) return;
    this.checkEquality(item.baseFee, Number(header.baseFeePerGas));
    const events = parseGatewayEvents(receipts.flatMap(({ logs }) => logs));
    this.checkEquality(
      [item.hash, Math.floor(item.timestampMs / 1000), item.messages.map(({ id, status }: any) => [id, status])],
      [header.hash, Number(header.timestamp), events.map((event) => [event.args.id, getEventStatus(event)])],
    );
  }

  private checkError({ code, message, data }: NonNullable<Exchange["error"]>) {
    const { method, params, endMs } = this.exchange;
    const { transport, notReady, overloaded, pruned, invalid, unknown, nonceTooLow } = ERROR_CODES;
    const { unconfirmed, repeated, notAdmitted, nonceGap } = ERROR_CODES;
    if ([transport, notReady, overloaded, pruned].includes(code)) return;
    const isSynchronous = method === "eth_sendRawTransactionSync";
    const isRepeat = code === repeated && message.startsWith("repeated send");
    if (isSend(this.exchange) && (code === unconfirmed || isRepeat) && data === keccak256(params[0])) return;
    if (method === LIST_METHOD && code === unconfirmed && data === undefined) return;
    if (isSynchronous && code === notAdmitted && data === keccak256(params[0])) return;
    if (isSynchronous && code === nonceGap && Number(data) < (parseTransaction(params[0]).nonce ?? 0)) return;
    // A dropped transaction can still execute through another node, unless another one has finalized its nonce.
    if (method === "interlane_getMessagesByTransaction" && code === ERROR_CODES.dropped) {
      const receipt = this.chain.receipts.get(params[0]);
      if (!receipt || (data.reason !== "nonceUsed" && Number(receipt.blockNumber) > this.minimumNumber)) return;
    }
    // The notification that ends a subscription has a text and no code.
    if (SUBSCRIPTION_METHODS.includes(method) && code === undefined) return;
    // The load corrupts deliveries, and asks for ranges past the end of a queue.
    if (DELIVERY_METHODS.includes(method) && [invalid, unknown, -32602].includes(code)) return;
    const requestedNumber = Number(params[0]?.toBlock ?? params[0]?.fromBlock ?? parseStateRead(this.exchange)?.block);
    const isUnknownBlock = code === unknown || message.includes("beyond current head");
    if (isUnknownBlock && requestedNumber > this.minimumNumber) return;
    if (method === "debug_traceTransaction" && message.includes("not found"))
      return this.checkAbsence("the trace", this.chain.receipts.get(params[0])?.blockNumber);
    if (isSend(this.exchange) && [invalid, nonceTooLow].includes(code)) {
      const hash = keccak256(params[0]);
      const receipt = this.chain.receipts.get(hash);
      if (!receipt) return;
      const { header, outcomes } = this.chain.blocks[Number(receipt.blockNumber)];
      if (
        code === nonceTooLow &&
        Number(receipt.blockNumber) <= this.maximumNumber &&
        (outcomes?.timestampMs ?? Number(header.timestamp) * 1000) <= this.model.getLatestBlockTime(endMs)
      )
        return;
    }
    this.report("refusal", `error ${code}: ${message}`);
  }
}
