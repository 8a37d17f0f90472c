/**
 * Replays the first recorded version of each block, and checks P1 to P4 on the way.
 * Amounts, recipients and deadlines come from the bytes that the wallets signed, never from a node.
 */

import {
  decodeFunctionData,
  erc20Abi,
  keccak256,
  parseEventLogs,
  parseTransaction,
  size,
  toFunctionSelector,
  zeroAddress,
  zeroHash,
  type Hex,
  type SignedAuthorizationList,
} from "viem";
import { computeFeeGas } from "./fees.js";
import {
  FILLED_SLOT_COUNT,
  GATEWAY,
  GATEWAY_ABI,
  isSend,
  ISSUER_ABI,
  ISSUER_THRESHOLD,
  LASTING_STEP_SECONDS,
  type Exchange,
  type RunEvent,
  type Setup,
} from "./record.js";

const MAX_CLOCK_SKEW_MS = 500;
/** From a `clock-lead` event: the rest of the step, and block time's return at half the speed of the clocks. */
const CLOCK_LEAD_DURATION_MS = 6_000 + 3 * LASTING_STEP_SECONDS * 1000;
const GATEWAY_SELECTORS = GATEWAY_ABI.filter((item) => item.type === "function").map(toFunctionSelector);
const ISSUER_SELECTORS = ISSUER_ABI.map(toFunctionSelector);
/** The use of a reference, and its new key. */
const REFERENCE_GAS = 44_000n;

export const CHECKS = {
  resolution: "P1: every transaction and message resolves, and every node recovers",
  origin: "P2: only signed transactions and sent messages execute",
  once: "P2: nothing executes or is paid back twice",
  order: "P3: channel and account nonces are consecutive",
  outcome: "P4: a message executes or is refunded, never both",
  deadline: "P4: a message executes before its deadline, and expires only after it",
  supply: "P5: real balances add up to the initial supply",
  balance: "P5: each balance, nonce, code and storage value equals the replay",
  finality: "P6: a final answer never changes",
  omission: "P6: a final item is never answered with null or left out",
  durability: "P6: in the end every endpoint serves every final block",
  freshness: "P6: no answer is stale",
  refusal: "an error is documented, and a permanent one is true",
  admission: "a refused transaction never executes, and an admitted one is never refused",
  status: "a transaction's status is true, and a node that admitted it has one",
  damage: "a node sets data aside only if it was damaged",
  priority: "a nearly full pool prefers higher priority fees, and admits no nonce above a refused one",
  price: "a base fee follows from its chain's load, and a message pays its destination's",
  fee: "a sender pays the effective gas price within its cap, and a message's fee as gas",
  reward: "a relayer earns a message's share exactly or not at all, and at most once",
  reference: "a reference pays at most once and only before its expiry, and payment logs equal what was signed",
  delegation: "a call runs the delegate of the last authorization with the wallet's nonce",
  issuer: "an order executes once, in the order of nonces, and only with a threshold of distinct keys",
  notice: "a change of members is due after its notice, or at most two certificate lifetimes after the last handover",
  trace: "a trace has its receipt's gas and result",
  audit: "the audits of the network and of the archive pass, and the archive has every outcome",
  coverage: "the run exercised every outcome and endpoint",
};
export type Report = (check: keyof typeof CHECKS, detail: string, exchange?: Exchange) => void;

type Step = { status: string; blockNumber: number; transactionHash: Hex };
type Content = { sender: Hex; recipient: Hex; asset: Hex; amount: bigint; deadlineMs: number; isCall: boolean };
export type Message = Content & {
  id: Hex;
  source: number;
  destination: number;
  nonce: number;
  /** Zero without a reference. */
  referenceId: Hex;
  gasLimit: bigint;
  /** The gas for which the message pays its destination. */
  gas: bigint;
  /** The gas of the sending transaction that paid `fee`. */
  feeGas: bigint;
  fee: bigint;
  queued: Step;
  delivered?: Step;
  returned?: Step;
};
type Block = { header?: any; receipts?: any[]; outcomes?: any; firstSeenMs: number };

/** Returns the state key and the block parameter of a read of one value. */
export function parseStateRead({ method, params }: Exchange): { key: string; block: string } | undefined {
  const block = params.at(-1);
  if (method === "eth_getBalance") return { key: `${params[0]}/${zeroAddress}`, block };
  if (method === "eth_call") return { key: `0x${params[0].data.slice(-40)}/${params[0].to}`, block };
  if (method === "eth_getTransactionCount") return { key: `${params[0]}/nonce`, block };
  if (method === "eth_getCode") return { key: `${params[0]}/code`, block };
  if (method === "eth_getStorageAt") return { key: `${params[0]}/slot-0`, block };
}

function decodeGatewayCall(data?: Hex) {
  const isKnown = GATEWAY_SELECTORS.some((selector) => data?.startsWith(selector));
  return isKnown ? decodeFunctionData({ abi: GATEWAY_ABI, data: data! }) : undefined;
}

/** Returns the payments with a reference that a transaction's `data` asks for. */
export function decodePayments(data?: Hex) {
  const call = decodeGatewayCall(data);
  if (!call || call.functionName === "send") return [];
  const [destination, recipient, asset, amount, , , , , referenceId, expiryMs] = call.args as readonly any[];
  const payouts =
    call.functionName === "sendPayouts"
      ? call.args[0]
      : [{ destination, recipient, asset, amount, referenceId, expiryMs }];
  return payouts.map((payout) => ({
    destination: Number(payout.destination),
    recipient: payout.recipient.toLowerCase() as Hex,
    asset: payout.asset.toLowerCase() as Hex,
    amount: payout.amount as bigint,
    referenceId: payout.referenceId as Hex,
    expiryMs: Number(payout.expiryMs),
  }));
}

export const parseGatewayEvents = (logs: any[]) =>
  parseEventLogs({ abi: GATEWAY_ABI, logs: logs.filter(({ address }) => address === GATEWAY) });
type GatewayEvent = ReturnType<typeof parseGatewayEvents>[number];

export function getEventStatus(event: GatewayEvent): string {
  if (event.eventName === "MessageExecuted") return event.args.success ? "executed" : "reverted";
  return { MessageQueued: "sent", MessageExpired: "expired", MessageRefunded: "refunded", ValueReturned: "returned" }[
    event.eventName
  ];
}

export const RETURN_STATUSES: Record<string, string | undefined> = { expired: "refunded", reverted: "returned" };

export class ChainModel {
  readonly blocks: Block[] = [];
  readonly receipts = new Map<Hex, any>();
  readonly events: GatewayEvent[] = [];
  acceptingContract?: Hex;
  private readonly eventIndex = new Map<string, GatewayEvent[]>();
  private readonly versions = new Map<string, { blockNumber: number; value: bigint }[]>();

  constructor(readonly chainId: number) {}

  addEvent(event: GatewayEvent) {
    const { args, transactionHash } = event;
    this.events.push(event);
    for (const key of [`id/${args.id}`, `hash/${transactionHash}`, `nonce/${args.peer}/${args.nonce}`])
      this.eventIndex.set(key, [...this.findEvents(key), event]);
  }

  findEvents(key: string): GatewayEvent[] {
    return this.eventIndex.get(key) ?? [];
  }

  /** Adds `amount` to the value of `key`, and returns the previous value. */
  addValue(key: string, blockNumber: number, amount: bigint): bigint {
    const versions = this.versions.get(key) ?? [{ blockNumber: 0, value: 0n }];
    const previous = versions.at(-1)!;
    if (previous.blockNumber === blockNumber) versions.pop();
    versions.push({ blockNumber, value: previous.value + amount });
    this.versions.set(key, versions);
    return previous.value;
  }

  /** Adds `amount` to the value of `key` from `blockNumber` on, also if later blocks are replayed already. */
  insertChange(key: string, blockNumber: number, amount: bigint) {
    const versions = this.versions.get(key) ?? [{ blockNumber: 0, value: 0n }];
    let index = versions.filter((version) => version.blockNumber <= blockNumber).length - 1;
    if (versions[index].blockNumber < blockNumber)
      versions.splice(++index, 0, { blockNumber, value: versions[index - 1].value });
    for (const version of versions.slice(index)) version.value += amount;
    this.versions.set(key, versions);
  }

  /** A header has seconds. The subscription adds the milliseconds. */
  getTimeRange(number: number): [earliestMs: number, latestMs: number] {
    const { header, outcomes } = this.blocks[number];
    const headerMs = Number(header.timestamp) * 1000;
    return [outcomes?.timestampMs ?? headerMs, outcomes?.timestampMs ?? headerMs + 999];
  }

  addBalance(holder: string, asset: string, blockNumber: number, amount: bigint) {
    for (const owner of [holder, "supply"]) this.addValue(`${owner}/${asset}`.toLowerCase(), blockNumber, amount);
  }

  /** Returns each value that `key` has at the end of a block from `first` to `last`. */
  getValues(key: string, first: number, last: number): bigint[] {
    const versions = this.versions.get(key) ?? [{ blockNumber: 0, value: 0n }];
    return versions
      .filter(({ blockNumber }, index) => blockNumber <= last && (versions[index + 1]?.blockNumber ?? Infinity) > first)
      .map(({ value }) => value);
  }
}

export class Model {
  readonly chains: Map<number, ChainModel>;
  readonly messages = new Map<Hex, Message>();
  /** The same messages, by the hash of the sending transaction. */
  readonly sentMessages = new Map<Hex, Message>();
  readonly transactions = new Map<Hex, ReturnType<typeof parseTransaction> & { raw: Hex }>();

  constructor(
    setup: Setup,
    exchanges: Exchange[],
    readonly isUpgraded: boolean,
    readonly finalReadMs: number,
    private readonly events: RunEvent[],
    private readonly report: Report,
  ) {
    this.chains = new Map(setup.chainIds.map((chainId) => [chainId, new ChainModel(chainId)]));
    this.collectInputs(exchanges);
    for (const chain of this.chains.values()) this.indexBlocks(chain);
    if (isUpgraded) for (const chainId of this.chains.keys()) this.removeOldFees(chainId, exchanges);
    for (const chain of this.chains.values()) {
      chain.blocks.forEach(({ header, receipts }, number) => {
        for (const receipt of header ? (receipts ?? []) : []) {
          if (receipt.from !== GATEWAY) this.applyTransaction(chain, number, receipt);
          for (const event of parseGatewayEvents(receipt.logs)) this.applyEvent(chain, number, event);
        }
      });
    }
    for (const { id, delivered, returned } of this.messages.values()) {
      const expected = delivered && RETURN_STATUSES[delivered.status];
      const status = delivered?.status ?? "sent";
      if (returned && returned.status !== expected)
        report("outcome", `message ${id} is ${status} and ${returned.status}`);
      if (!delivered || (expected && !returned)) report("resolution", `message ${id} stays ${status}`);
    }
  }

  /** Returns the highest block time that P4 allows at the true time `timeMs`. */
  getLatestBlockTime(timeMs: number): number {
    const hasLead = this.events.some(
      (event) =>
        event.action === "clock-lead" && timeMs >= event.timeMs && timeMs < event.timeMs + CLOCK_LEAD_DURATION_MS,
    );
    return timeMs + MAX_CLOCK_SKEW_MS + (hasLead ? LASTING_STEP_SECONDS * 1000 : 0);
  }

  private collectInputs(exchanges: Exchange[]) {
    for (const exchange of exchanges) {
      const { chainId, method, params, result, endMs } = exchange;
      const chain = this.chains.get(chainId)!;
      const getBlock = (number: unknown) => (chain.blocks[Number(number)] ??= { firstSeenMs: endMs });
      if (isSend(exchange))
        this.transactions.set(keccak256(params[0]), { ...parseTransaction(params[0]), raw: params[0] });
      if (!result) continue;
      if (method === "eth_getBlockByNumber") getBlock(result.number).header ??= result;
      if (method === "eth_getBlockReceipts") getBlock(params[0]).receipts ??= result;
      if (method === "interlane_subscribeOutcomes") for (const item of result) getBlock(item.number).outcomes ??= item;
      const key = this.transactions.size === 0 && parseStateRead(exchange)?.key;
      if (key && chain.getValues(key, 0, 0)[0] === 0n)
        chain.addBalance(key.split("/")[0], key.split("/")[1], 0, BigInt(result));
    }
  }

  private indexBlocks(chain: ChainModel) {
    for (let number = 1; number < chain.blocks.length; number++) {
      const { header, receipts } = chain.blocks[number] ?? {};
      const subject = `block ${number} of chain ${chain.chainId}`;
      if (!header || !receipts) {
        this.report("durability", `no endpoint served ${subject}`);
        continue;
      }
      const parent = chain.blocks[number - 1]?.header;
      if (parent && parent.hash !== header.parentHash)
        this.report("finality", `${subject} does not extend ${parent.hash}`);
      if (Number(parent?.timestamp) > Number(header.timestamp))
        this.report("deadline", `${subject} is older than its parent`);
      if (String(receipts.map((receipt) => receipt.transactionHash)) !== String(header.transactions)) {
        this.report("finality", `the receipts and the transactions of ${subject} differ`);
      }
      for (const receipt of receipts) {
        const hash = receipt.transactionHash;
        if (chain.receipts.has(hash)) this.report("once", `transaction ${hash} executes again in ${subject}`);
        chain.receipts.set(hash, receipt);
        const events = parseGatewayEvents(receipt.logs);
        events.forEach((event) => chain.addEvent(event));
        this.indexMessage(
          chain.chainId,
          receipt,
          events.filter(({ eventName }) => eventName === "MessageQueued"),
        );
      }
    }
  }

  private indexMessage(source: number, receipt: any, events: GatewayEvent[]) {
    const { transactionHash, from: sender } = receipt;
    const data = this.transactions.get(transactionHash)?.data;
    const call = decodeGatewayCall(data);
    // The wallets' lists of payouts stay on their chain.
    const args = call?.functionName !== "sendPayouts" && Number(call?.args[0]) !== source ? call?.args : undefined;
    const expectedCount = args && receipt.status === "0x1" ? 1 : 0;
    if (events.length !== expectedCount) {
      return this.report(
        "origin",
        `transaction ${transactionHash} queued ${events.length} messages, expected ${expectedCount}`,
      );
    }
    if (!args || expectedCount === 0) return;
    const [destination, recipient, asset, amount, deadlineMs, gasLimit, payload, , referenceId] = args;
    const { id, nonce } = events[0].args;
    if (this.messages.has(id)) this.report("once", `two messages have the id ${id}`);
    const gas = 21_000n + gasLimit + 16n * BigInt(size(payload));
    const feeGas = computeFeeGas(data!, receipt.gasUsed) - (referenceId ? REFERENCE_GAS : 0n);
    const message: Message = {
      id,
      source,
      destination: Number(destination),
      nonce: Number(nonce),
      referenceId: referenceId ?? zeroHash,
      sender,
      recipient: recipient.toLowerCase() as Hex,
      asset: asset.toLowerCase() as Hex,
      amount,
      deadlineMs: Number(deadlineMs),
      isCall: gasLimit > 0n,
      gasLimit,
      gas,
      feeGas,
      // Every gas price of a run is below `gas`, so at most one multiple of `gas` rounds up to `feeGas`.
      fee: gas * ((feeGas * BigInt(receipt.effectiveGasPrice)) / gas),
      queued: { status: "sent", blockNumber: Number(receipt.blockNumber), transactionHash },
    };
    this.messages.set(id, message);
    this.sentMessages.set(transactionHash, message);
  }

  /** A message from before the activation has no fee. Only the chain's final total shows where that ends. */
  private removeOldFees(chainId: number, exchanges: Exchange[]) {
    const messages = [...this.messages.values()].filter(({ source }) => source === chainId);
    const supplies = exchanges.filter(
      (exchange) => exchange.chainId === chainId && exchange.method === "interlane_getSupply" && exchange.result,
    );
    const sent = supplies.reduce(
      (sent, { result }) => (BigInt(result[0].sent) > sent ? BigInt(result[0].sent) : sent),
      0n,
    );
    let feeTotal = messages.reduce((total, { asset, amount }) => total - (asset === zeroAddress ? amount : 0n), sent);
    for (const message of messages.reverse()) {
      if (feeTotal <= 0n) message.fee = 0n;
      feeTotal -= message.fee;
    }
  }

  private applyTransaction(chain: ChainModel, number: number, receipt: any) {
    const { transactionHash: hash, from } = receipt;
    const transaction = this.transactions.get(hash);
    if (transaction?.chainId !== chain.chainId)
      return this.report("origin", `no wallet signed ${hash} for chain ${chain.chainId}`);
    const { nonce = 0, to, value = 0n, data, gas, gasPrice, maxFeePerGas, maxPriorityFeePerGas = 0n } = transaction;
    const expectedNonce = Number(chain.addValue(`${from}/nonce`, number, 1n));
    if (nonce !== expectedNonce)
      this.report("order", `transaction ${hash} has nonce ${nonce}, expected ${expectedNonce}`);
    const transferValue = (recipient: Hex, asset: Hex, amount: bigint) => {
      chain.addBalance(from, asset, number, -amount);
      chain.addBalance(recipient, asset, number, amount);
    };
    const { miner, baseFeePerGas } = chain.blocks[number].header;
    const [baseFee, feeCap, gasUsed] = [BigInt(baseFeePerGas), (gasPrice ?? maxFeePerGas)!, BigInt(receipt.gasUsed)];
    const price = gasPrice || baseFee + maxPriorityFeePerGas > feeCap ? feeCap : baseFee + maxPriorityFeePerGas;
    if (feeCap < baseFee) this.report("fee", `transaction ${hash} has fee cap ${feeCap}, below base fee ${baseFee}`);
    if (BigInt(receipt.effectiveGasPrice) !== price)
      this.report("fee", `transaction ${hash} has gas price ${BigInt(receipt.effectiveGasPrice)}, expected ${price}`);
    if (gasUsed > gas! || (!data && gasUsed !== 21_000n))
      this.report("fee", `transaction ${hash} used ${gasUsed} gas, expected ${data ? `at most ${gas}` : 21_000}`);
    transferValue(miner, zeroAddress, gasUsed * price);
    if (transaction.authorizationList)
      return this.applyAuthorizations(chain, number, receipt, transaction.authorizationList);
    if (ISSUER_SELECTORS.some((selector) => data?.startsWith(selector)))
      return this.applyOrder(chain, number, receipt, data!);
    if (receipt.status !== "0x1") return;
    if (to === GATEWAY) {
      for (const { destination, recipient, asset, amount } of decodePayments(data))
        if (destination === chain.chainId) transferValue(recipient, asset, amount);
    } else if (!to) {
      chain.acceptingContract ??= receipt.contractAddress;
      for (let slot = 1n; slot <= FILLED_SLOT_COUNT; slot++)
        chain.addValue(`${receipt.contractAddress}/slot-${slot}`, number, slot);
    } else if (!data) transferValue(to, zeroAddress, value);
    else {
      const [recipient, amount] = decodeFunctionData({ abi: erc20Abi, data }).args as [Hex, bigint];
      transferValue(recipient, to, amount);
    }
  }

  /** Only issuer keys sign orders, each key has one signature for an order, and the holder can pay each burn. */
  private applyOrder(chain: ChainModel, number: number, { to: token, transactionHash, status }: any, data: Hex) {
    const [order, signatures] = decodeFunctionData({ abi: ISSUER_ABI, data }).args;
    const nonceKey = `${token}/order-nonce`;
    const isValid =
      order.nonce === chain.getValues(nonceKey, number, number)[0] && new Set(signatures).size >= ISSUER_THRESHOLD;
    const expected = isValid ? "0x1" : "0x0";
    if (status !== expected)
      this.report("issuer", `order ${transactionHash} has status ${status}, expected ${expected}`);
    if (!isValid) return;
    chain.addValue(nonceKey, number, 1n);
    if ("to" in order) chain.addBalance(order.to, token, number, order.amount);
    else chain.addBalance(order.from, token, number, -order.amount);
  }

  /** The transaction calls the signer of its authorizations, which stay in effect even if that call reverts. */
  private applyAuthorizations(
    chain: ChainModel,
    number: number,
    receipt: any,
    authorizations: SignedAuthorizationList,
  ) {
    const { to: authority, transactionHash, status } = receipt;
    const readValue = (name: string) => chain.getValues(`${authority}/${name}`, number, number)[0];
    const encodeCode = (delegate: Hex) => (delegate === zeroAddress ? 0n : BigInt(`0xef0100${delegate.slice(2)}`));
    for (const { address, nonce } of authorizations) {
      if (BigInt(nonce) !== readValue("nonce")) continue;
      chain.addValue(`${authority}/nonce`, number, 1n);
      chain.addValue(`${authority}/code`, number, encodeCode(address) - readValue("code"));
    }
    const isAccepted = readValue("code") === encodeCode(chain.acceptingContract!);
    if (isAccepted) chain.addValue(`${authority}/slot-0`, number, 1n);
    const expected = isAccepted || readValue("code") === 0n ? "0x1" : "0x0";
    if (status !== expected)
      this.report("delegation", `transaction ${transactionHash} has status ${status}, expected ${expected}`);
  }

  private applyEvent(chain: ChainModel, blockNumber: number, event: GatewayEvent) {
    const { id, peer, nonce } = event.args;
    const status = getEventStatus(event);
    const isDelivery = ["executed", "reverted", "expired"].includes(status);
    const [source, destination] = isDelivery ? [Number(peer), chain.chainId] : [chain.chainId, Number(peer)];
    const subject = `message ${id} (${source} to ${destination}, nonce ${nonce})`;
    if (isDelivery || status === "sent") {
      const expectedNonce = chain.addValue(`channel/${source}/${destination}`, blockNumber, 1n);
      if (nonce !== expectedNonce) this.report("order", `${subject} is ${status}, expected nonce ${expectedNonce}`);
    }
    const message = this.messages.get(id);
    if (message?.source !== source || message.destination !== destination || message.nonce !== Number(nonce)) {
      return this.report("origin", `${subject} is ${status}, but no final transaction sent it`);
    }
    const { sender, recipient, asset, amount, fee, isCall } = message;
    const feeAccount = chain.blocks[blockNumber].header.miner;
    if (status === "sent" || isDelivery)
      chain.addBalance(feeAccount, zeroAddress, blockNumber, isDelivery ? fee : -fee);
    if (status === "sent") return chain.addBalance(sender, asset, blockNumber, -amount);
    const stepName = isDelivery ? "delivered" : "returned";
    if (message[stepName]) this.report("once", `${subject} is ${message[stepName].status} and again ${status}`);
    message[stepName] = { status, blockNumber, transactionHash: event.transactionHash };
    if (!isDelivery) return chain.addBalance(sender, asset, blockNumber, amount);
    this.checkDeadline(message, chain, blockNumber, status);
    const expectedStatus = isCall && recipient !== chain.acceptingContract ? "reverted" : "executed";
    if (status !== "expired" && status !== expectedStatus)
      this.report("outcome", `${subject} is ${status}, expected ${expectedStatus}`);
    if (status !== "executed") return;
    chain.addBalance(recipient, asset, blockNumber, amount);
    if (isCall) chain.addValue(`${recipient}/slot-0`, blockNumber, 1n);
  }

  private checkDeadline(
    { id, deadlineMs, source, queued }: Message,
    chain: ChainModel,
    number: number,
    status: string,
  ) {
    const [earliestMs, latestMs] = chain.getTimeRange(number);
    const [sentMs] = this.chains.get(source)!.getTimeRange(queued.blockNumber);
    const isAllowed =
      status === "expired"
        ? deadlineMs !== 0 &&
          Math.min(latestMs, this.getLatestBlockTime(chain.blocks[number].firstSeenMs)) >= deadlineMs
        : deadlineMs === 0 || earliestMs < deadlineMs;
    if (!isAllowed || latestMs < sentMs) {
      this.report(
        "deadline",
        `message ${id}, sent at ${sentMs} with deadline ${deadlineMs}, is ${status} at ${earliestMs}`,
      );
    }
  }
}
