/** Shows that every check can fail: each mutation alters a real record, and its check must report more violations. */

import { encodeEventTopics, pad, parseTransaction, toHex, zeroHash } from "viem";
import { checkRecord, type Violation } from "./check.js";
import {
  ERROR_CODES,
  GATEWAY,
  GATEWAY_ABI,
  getMaxDueHeight,
  PAYEE,
  PAYMENT_ABI,
  PRIORITY_REFUSAL,
  type Entry,
  type Exchange,
  type Notice,
} from "./record.js";

const ABI = [...GATEWAY_ABI, ...PAYMENT_ABI];
type EventName = Extract<(typeof ABI)[number], { type: "event" }>["name"];
const getTopic = (eventName: EventName) => encodeEventTopics({ abi: ABI, eventName })[0];

/** A copy of a record. An exchange is cloned when it is selected for a change. */
class RecordCopy {
  constructor(readonly entries: Entry[]) {}

  selectExchanges(method: string, isMatch: (exchange: Exchange) => boolean = () => true, limit = Infinity): Exchange[] {
    const selected: Exchange[] = [];
    for (const [index, entry] of this.entries.entries()) {
      if (
        selected.length < limit &&
        entry.type === "exchange" &&
        entry.method === method &&
        entry.result &&
        isMatch(entry)
      ) {
        selected.push((this.entries[index] = structuredClone(entry)));
      }
    }
    return selected;
  }

  selectLast(method: string): Exchange {
    return this.selectExchanges(method, ({ result }) => result.length !== 0).at(-1)!;
  }

  /** Selects the first recorded log of `eventName`, with the list that holds it. */
  selectLog(eventName: EventName) {
    const topic = getTopic(eventName);
    const isMatch = (log: any) => log.topics[0] === topic;
    const findReceipt = ({ result }: Exchange) => result.find(({ logs }: any) => logs.some(isMatch));
    const { logs } = findReceipt(this.selectExchanges("eth_getBlockReceipts", findReceipt, 1)[0]);
    return { log: logs.find(isMatch), logs };
  }

  repeatLog(eventName: EventName) {
    const { log, logs } = this.selectLog(eventName);
    logs.push(log);
  }

  selectFinalReads(method: string): Exchange[] {
    const event = this.entries.filter((entry) => entry.type === "event").find(({ action }) => action === "final-read")!;
    return this.selectExchanges(method, ({ startMs }) => startMs >= event.timeMs);
  }

  /** Selects every recorded receipt with a log of `eventName`. */
  selectReceipts(eventName: EventName): any[] {
    const topic = getTopic(eventName);
    const isMatch = ({ logs }: any) => logs.some((log: any) => log.address === GATEWAY && log.topics[0] === topic);
    const exchanges = this.selectExchanges("eth_getBlockReceipts", ({ result }) => result.some(isMatch));
    return exchanges.flatMap(({ result }) => result.filter(isMatch));
  }

  /** Replaces every answer for the native balance of `holder`. */
  changeBalances(holder: string, changeBalance: (balance: bigint) => bigint) {
    for (const exchange of this.selectExchanges("eth_getBalance", ({ params }) => params[0] === holder))
      exchange.result = toHex(changeBalance(BigInt(exchange.result)));
  }

  changeNotice(getDueHeight: (notice: Notice) => number) {
    const notice = this.entries.find((entry) => entry.type === "notice")!;
    this.entries.push({ ...notice, dueHeight: getDueHeight(notice) });
  }

  shiftTimestamps(offsetMs: number) {
    for (const { result } of this.selectExchanges("interlane_subscribeOutcomes"))
      for (const item of result) item.timestampMs += offsetMs;
  }
}

const incrementResult = (exchange: Exchange) => (exchange.result = toHex(BigInt(exchange.result) + 1n));
const addToField = (object: any, name: string, amount: bigint) => (object[name] = toHex(BigInt(object[name]) + amount));

const MUTATIONS: [Violation["check"], string, (record: RecordCopy) => unknown][] = [
  ["resolution", "a refund is missing", (record) => record.selectLog("MessageRefunded").logs.splice(0)],
  ["reference", "a delivery is logged twice", (record) => record.repeatLog("PaymentDelivered")],
  [
    "reference",
    "a log names another reference",
    (record) => (record.selectLog("PaymentSent").log.topics[3] = zeroHash),
  ],
  [
    "reference",
    "a used or expired reference pays",
    (record) => {
      for (const { result } of record.selectExchanges("eth_getBlockReceipts"))
        for (const receipt of result) if (receipt.to === GATEWAY) receipt.status = "0x1";
    },
  ],
  [
    "issuer",
    "every order executes",
    (record) => {
      const { assets } = record.entries.find((entry) => entry.type === "setup")!;
      for (const { result } of record.selectExchanges("eth_getBlockReceipts"))
        for (const receipt of result) if (![GATEWAY, ...assets].includes(receipt.to)) receipt.status = "0x1";
    },
  ],
  [
    "notice",
    "a change of members is due one block early",
    (record) => record.changeNotice(({ heightBefore, delay }) => heightBefore + delay),
  ],
  [
    "notice",
    "a change of members is due one block late",
    (record) => record.changeNotice((notice) => getMaxDueHeight(notice) + 1),
  ],
  [
    "trace",
    "a trace uses more gas",
    (record) => addToField(record.selectLast("debug_traceTransaction").result, "gasUsed", 1n),
  ],
  [
    "audit",
    "an audit fails",
    (record) => record.entries.push({ type: "audit", source: "network", error: "a violation" }),
  ],
  [
    "audit",
    "the archive lacks messages",
    (record) => record.entries.push({ type: "audit", source: "archive", report: { messages: { executed: 0 } } }),
  ],
  [
    "durability",
    "old state is missing",
    (record) => {
      for (const exchange of record.selectExchanges("eth_getBalance", ({ params }) => params[1] !== "latest"))
        Object.assign(exchange, { result: undefined, error: { code: ERROR_CODES.pruned, message: "pruned" } });
    },
  ],
  [
    "delegation",
    "every sponsored call succeeds",
    (record) => {
      for (const { result } of record.selectExchanges("eth_getBlockReceipts"))
        for (const receipt of result) if (receipt.type === "0x4") receipt.status = "0x1";
    },
  ],
  ["origin", "an unsent message executes", (record) => (record.selectLog("MessageExecuted").log.topics[1] = zeroHash)],
  ["once", "a message executes twice", (record) => record.repeatLog("MessageExecuted")],
  ["once", "a refund is paid twice", (record) => record.repeatLog("MessageRefunded")],
  ["order", "a nonce is skipped", (record) => (record.selectLog("MessageExpired").log.data = pad("0xffffff"))],
  [
    "outcome",
    "a call that ran is refunded",
    (record) => (record.selectLog("ValueReturned").log.topics[0] = getTopic("MessageRefunded")),
  ],
  ["deadline", "blocks are 100 ms later", (record) => record.shiftTimestamps(100)],
  ["deadline", "blocks are 100 ms earlier", (record) => record.shiftTimestamps(-100)],
  ["supply", "one unit appears", (record) => incrementResult(record.selectFinalReads("eth_getBalance")[0])],
  ["balance", "a recipient runs once more", (record) => incrementResult(record.selectLast("eth_getStorageAt"))],
  ["finality", "a block hash changes", (record) => (record.selectLast("eth_getBlockByNumber").result.hash = zeroHash)],
  [
    "finality",
    "a receipt changes",
    (record) => (record.selectLast("eth_getTransactionReceipt").result.gasUsed = "0x1"),
  ],
  [
    "finality",
    "a status changes",
    (record) =>
      (record.selectExchanges(
        "interlane_getMessageStatus",
        ({ result }) => result.status === "executed",
        1,
      )[0].result.status = "expired"),
  ],
  ["omission", "a receipt becomes null", (record) => (record.selectLast("eth_getTransactionReceipt").result = null)],
  ["finality", "a header changes", (record) => (record.selectLast("eth_getHeaderByHash").result.parentHash = zeroHash)],
  [
    "balance",
    "a storage value changes",
    (record) => Object.values<string[]>(record.selectLast("eth_getStorageValues").result)[0].fill("0xffffff"),
  ],
  [
    "omission",
    "a subscription skips a receipt",
    (record) => record.selectExchanges("eth_subscribe", ({ result }) => result.length > 1, 1)[0].result.shift(),
  ],
  ["omission", "a log is left out", (record) => record.selectLast("eth_getLogs").result.pop()],
  [
    "omission",
    "a subscription skips a block",
    (record) => record.selectLast("interlane_subscribeOutcomes").params[0].fromBlock--,
  ],
  [
    "durability",
    "every endpoint loses its receipts",
    (record) => record.selectFinalReads("eth_getBlockReceipts").forEach((exchange) => (exchange.result = null)),
  ],
  [
    "durability",
    "every block is called pruned",
    (record) =>
      record
        .selectFinalReads("eth_getBlockReceipts")
        .forEach((exchange) => Object.assign(exchange, { result: undefined, error: { code: ERROR_CODES.pruned } })),
  ],
  ["freshness", "the block number goes back", (record) => (record.selectLast("eth_blockNumber").result = "0x1")],
  [
    "refusal",
    "a read gets an internal error",
    (record) => (record.selectLast("eth_getLogs").error = { code: -32603, message: "internal error" }),
  ],
  [
    "priority",
    "the highest gas price is refused",
    (record) =>
      record
        .selectExchanges(
          "eth_sendRawTransaction",
          ({ params }) => parseTransaction(params[0]).maxPriorityFeePerGas === 2n,
        )
        .forEach((exchange) => (exchange.error = { code: ERROR_CODES.overloaded, message: PRIORITY_REFUSAL })),
  ],
  [
    "balance",
    "a value from a constructor changes",
    (record) =>
      record
        .selectExchanges("eth_getStorageValues")
        .forEach(({ result }) => (Object.values<string[]>(result)[0][1] = "0xffffff")),
  ],
  [
    "admission",
    "a transaction executes after its only call was refused",
    (record) =>
      record
        .selectExchanges("eth_sendRawTransactionSync")
        .forEach((exchange) => (exchange.error = { code: ERROR_CODES.overloaded, message: "overloaded" })),
  ],
  [
    "status",
    "a dropped transaction becomes null",
    (record) =>
      record
        .selectExchanges("interlane_getTransactionStatus", ({ result }) => result.status === "dropped")
        .forEach((exchange) => (exchange.result = null)),
  ],
  [
    "status",
    "a pending transaction is dropped for good",
    (record) =>
      record
        .selectExchanges("interlane_getTransactionStatus", ({ result }) => result.status === "pending")
        .forEach(({ result }) => Object.assign(result, { status: "dropped", reason: "nonceUsed" })),
  ],
  [
    "fee",
    "a sender pays 1 wei more for each gas",
    (record) => addToField(record.selectReceipts("MessageQueued")[0], "effectiveGasPrice", 1n),
  ],
  ["fee", "a send costs 1 gas more", (record) => addToField(record.selectReceipts("MessageQueued")[0], "gasUsed", 1n)],
  [
    "price",
    "a message pays more than its destination's price",
    (record) => addToField(record.selectReceipts("MessageQueued")[0], "gasUsed", 21_000n),
  ],
  [
    "price",
    "a message pays less than the minimum",
    (record) => addToField(record.selectReceipts("MessageQueued")[0], "gasUsed", -2_100n),
  ],
  [
    "price",
    "base fees are 1 wei higher",
    (record) =>
      record.selectExchanges("eth_getBlockByNumber").forEach(({ result }) => addToField(result, "baseFeePerGas", 1n)),
  ],
  [
    "price",
    "the next base fee is too high",
    (record) => addToField(record.selectLast("eth_baseFee"), "result", 16_000n),
  ],
  ["reward", "each reward is paid twice", (record) => record.changeBalances(PAYEE, (balance) => 2n * balance)],
  ["reward", "the share is 9%", (record) => record.changeBalances(PAYEE, (balance) => (9n * balance) / 10n)],
  ["balance", "the rewards go to nobody", (record) => record.changeBalances(PAYEE, () => 0n)],
  [
    "balance",
    "a fee account lacks 1 wei",
    (record) => record.changeBalances(record.selectLast("eth_coinbase").result, (balance) => balance && balance - 1n),
  ],
  [
    "balance",
    "a supply counts a fee in flight",
    (record) => {
      const [native] = record.selectLast("interlane_getSupply").result;
      native.supply = String(BigInt(native.supply) + 21_000_000n);
    },
  ],
  [
    "damage",
    "an intact node is rebuilt",
    (record) => record.entries.unshift({ type: "event", action: "rebuild", subject: "base-0", timeMs: 0 }),
  ],
  [
    "coverage",
    "a method is always refused",
    (record) =>
      record
        .selectExchanges("interlane_getSupply")
        .forEach((exchange) => (exchange.error = { code: -32002, message: "not ready" })),
  ],
];

/** Returns whether every mutation was detected. `violations` are those of the unaltered record. */
export function checkMutations(entries: Entry[], violations: Violation[]): boolean {
  const results = MUTATIONS.map(([check, description, mutateRecord]) => {
    const record = new RecordCopy([...entries]);
    mutateRecord(record);
    const countViolations = (list: Violation[]) => list.filter((violation) => violation.check === check).length;
    const isDetected = countViolations(checkRecord(record.entries).violations) > countViolations(violations);
    console.log(`${isDetected ? "detected" : "NOT DETECTED"} by ${check}: ${description}`);
    return isDetected;
  });
  return results.every(Boolean);
}
