/** Checks a record against every promise. A pure function of the record. */

import { keccak256 } from "viem";
import { AdmissionCheck, isPossibleAdmission } from "./admissions.js";
import { AnswerCheck } from "./answers.js";
import { FeeCheck } from "./fees.js";
import { Freshness } from "./freshness.js";
import { checkAudits, checkOldState, checkRetention } from "./history.js";
import { Model, parseStateRead, type CHECKS, type Report } from "./model.js";
import {
  ERROR_CODES,
  getMaxDueHeight,
  HIGHEST_PRIORITY_FEE,
  isSend,
  PRIORITY_REFUSAL,
  type Action,
  type Entry,
  type Exchange,
  type Notice,
  type RunEvent,
  type Setup,
} from "./record.js";
import { ReferenceCheck } from "./references.js";

const EMPTY_TRIE_ROOT = keccak256("0x80");

export type Violation = { check: keyof typeof CHECKS; detail: string; exchange?: Exchange };

/** Adds up the first answer for each holder's balance of `asset` on each chain. */
function sumBalances(exchanges: Exchange[], asset: string) {
  const balances = new Map<string, bigint>();
  for (const exchange of exchanges) {
    const key = `${exchange.chainId}/${parseStateRead(exchange)?.key}`;
    if (exchange.result && key.endsWith(asset) && !balances.has(key)) balances.set(key, BigInt(exchange.result));
  }
  return { balanceCount: balances.size, total: [...balances.values()].reduce((sum, balance) => sum + balance, 0n) };
}

/** Nothing is in escrow at the final read, so the balances alone must add up. This does not use the replay. */
function checkSupply(setup: Setup, exchanges: Exchange[], finalExchanges: Exchange[], report: Report) {
  const expectedCount = setup.holders.length * setup.chainIds.length;
  for (const asset of setup.assets) {
    const expected = sumBalances(exchanges, asset).total;
    const { balanceCount, total } = sumBalances(finalExchanges, asset);
    if (balanceCount !== expectedCount)
      report("coverage", `${balanceCount} final balances of ${asset}, expected ${expectedCount}`);
    else if (total !== expected) report("supply", `the balances of ${asset} add up to ${total}, expected ${expected}`);
  }
}

function checkDurability({ hasRetention }: Setup, model: Model, finalExchanges: Exchange[], report: Report) {
  // `checkRetention` has checked the age.
  const isPruned = ({ chainId, params, error }: Exchange) =>
    hasRetention && error?.code === ERROR_CODES.pruned && model.chains.get(chainId)!.blocks[Number(params[0])]?.header;
  const answers = finalExchanges.filter(
    (exchange) => exchange.method === "eth_getBlockReceipts" && (exchange.result || isPruned(exchange)),
  );
  const served = new Set(answers.map(({ node, chainId, params }) => `${node}/${chainId}/${Number(params[0])}`));
  for (const exchange of finalExchanges.filter(({ result }) => !hasRetention && result?.earliestBlock > 1)) {
    report("durability", `the earliest block is ${exchange.result.earliestBlock}, expected 1`, exchange);
  }
  const chainIds = new Map(finalExchanges.map(({ node, chainId }) => [`${node}/${chainId}`, chainId]));
  for (const [endpoint, chainId] of chainIds) {
    for (let number = 1; number < model.chains.get(chainId)!.blocks.length; number++) {
      if (!served.has(`${endpoint}/${number}`))
        report("durability", `${endpoint} lacks the receipts of block ${number}`);
    }
  }
}

/** A message's status on one endpoint never returns to an earlier stage. */
function checkStatusOrder(exchanges: Exchange[], report: Report) {
  const stages = [["pending"], ["sent"], ["executed", "reverted", "expired"], ["returned", "refunded"]];
  const getStage = ({ result }: Exchange) => stages.findIndex((statuses) => statuses.includes(result.status));
  const furthestAnswers = new Map<string, Exchange>();
  for (const exchange of exchanges.filter(({ result }) => result?.id && result.status)) {
    const { node, chainId, result, startMs } = exchange;
    const key = `${node}/${chainId}/${result.id}`;
    const previous = furthestAnswers.get(key);
    if (!previous || getStage(exchange) > getStage(previous)) furthestAnswers.set(key, exchange);
    else if (getStage(exchange) < getStage(previous) && startMs > previous.endMs) {
      report("finality", `message ${result.id} was ${previous.result.status} and is now ${result.status}`, exchange);
    }
  }
}

/**
 * Within one batch, a transaction passes after a refusal for priority only if it outranks the refused one. Returns the
 * number of batches with both results.
 */
function checkPriorities(model: Model, exchanges: Exchange[], report: Report): number {
  const batches = new Map<string, { refusedRank: number; hasPassed: boolean }>();
  const sends = exchanges.filter(({ method }) => method === "eth_sendRawTransaction");
  // A node returns the hash of a transaction that it already holds, whatever its priority.
  // It can have got it from another node's block.
  const firstAdmissionTimes = new Map<string, number>();
  for (const { params, startMs } of exchanges.filter((exchange) => isSend(exchange) && isPossibleAdmission(exchange)))
    firstAdmissionTimes.set(params[0], Math.min(startMs, firstAdmissionTimes.get(params[0]) ?? Infinity));
  for (const exchange of sends) {
    const { node, chainId, startMs, params, error } = exchange;
    if (!error && firstAdmissionTimes.get(params[0])! < startMs) continue;
    const key = `${node}/${chainId}/${startMs}`;
    if (!batches.has(key)) batches.set(key, { refusedRank: -Infinity, hasPassed: false });
    const batch = batches.get(key)!;
    const { maxPriorityFeePerGas = 0n, nonce = 0 } = model.transactions.get(keccak256(params[0]))!;
    const rank = Number(maxPriorityFeePerGas) * 1_000_000 - nonce;
    if (!error) {
      batch.hasPassed = true;
      if (batch.refusedRank > rank)
        report("priority", `rank ${batch.refusedRank} was refused, and rank ${rank} passed`, exchange);
    } else if (error.message?.includes(PRIORITY_REFUSAL)) {
      batch.refusedRank = Math.max(batch.refusedRank, rank);
      if (maxPriorityFeePerGas === HIGHEST_PRIORITY_FEE) report("priority", "the highest fee was refused", exchange);
    }
  }
  return [...batches.values()].filter(({ refusedRank, hasPassed }) => hasPassed && refusedRank > -Infinity).length;
}

/** A kill, an old disk or a refused resource must not count as damage. */
function checkRebuilds(events: RunEvent[], report: Report) {
  const damagedNodes = new Set<string>();
  for (const { action, subject } of events) {
    if (action === "damage") damagedNodes.add(subject);
    if (action === "rebuild" && !damagedNodes.has(subject)) report("damage", `${subject} set intact data aside`);
  }
}

function checkNotices(notices: Notice[], report: Report) {
  for (const notice of notices) {
    const { subject, heightBefore, delay, dueHeight } = notice;
    const [minimum, maximum] = [heightBefore + 1 + delay, getMaxDueHeight(notice)];
    if (!(dueHeight >= minimum && dueHeight <= maximum))
      report("notice", `the change of ${subject} is due at height ${dueHeight}, expected ${minimum} to ${maximum}`);
  }
}

/** Drops the requests that an earlier release does not know, and gives its empty blocks, outcomes and codes today's form. */
function convertOldAnswers(exchanges: Exchange[], upgradeMs: number): Exchange[] {
  const emptyRoot = exchanges.find(({ result }) => result?.transactions?.length === 0)?.result.transactionsRoot;
  return exchanges.flatMap((exchange) => {
    const { method, startMs, result, error } = exchange;
    if (startMs >= upgradeMs) return exchange;
    if (error?.code === ERROR_CODES.methodNotFound) return [];
    // Up to 8b6a3d3, this refusal had the code of a permanent one, although another node could execute the transaction.
    if (error?.code === ERROR_CODES.invalid && error.message.startsWith("replacement transaction underpriced"))
      return { ...exchange, error: { ...error, code: ERROR_CODES.overloaded } };
    if (method === "interlane_subscribeOutcomes" && result)
      return { ...exchange, result: result.map((item: any) => ({ baseFee: 1, ...item })) };
    if (!emptyRoot || result?.transactionsRoot !== emptyRoot) return exchange;
    return { ...exchange, result: { ...result, transactionsRoot: EMPTY_TRIE_ROOT, receiptsRoot: EMPTY_TRIE_ROOT } };
  });
}

function countOutcomes({ chainIds: [baseChainId] }: Setup, model: Model): Record<string, number> {
  const messages = [...model.messages.values()];
  const executed = messages.filter(({ delivered }) => delivered?.status === "executed");
  return {
    transactions: model.transactions.size,
    messages: messages.length,
    delegations: [...model.transactions.values()].filter(({ authorizationList }) => authorizationList).length,
    deposits: executed.filter(({ source }) => source === baseChainId).length,
    withdrawals: executed.filter(({ destination }) => destination === baseChainId).length,
    calls: executed.filter(({ isCall }) => isCall).length,
    metDeadlines: executed.filter(({ deadlineMs }) => deadlineMs > 0).length,
    returned: messages.filter(({ returned }) => returned?.status === "returned").length,
    refunded: messages.filter(({ returned }) => returned?.status === "refunded").length,
  };
}

export function checkRecord(entries: Entry[]) {
  const violations: Violation[] = [];
  const report: Report = (check, detail, exchange) => void violations.push({ check, detail, exchange });
  const setup = entries.find((entry) => entry.type === "setup")!;
  const events = entries.filter((entry) => entry.type === "event");
  const upgradeMs = events.find(({ action }) => action === "upgrade")?.timeMs ?? 0;
  const exchanges = convertOldAnswers(
    entries.filter((entry) => entry.type === "exchange"),
    upgradeMs,
  );
  const finalReadMs = events.find(({ action }) => action === "final-read")?.timeMs ?? Infinity;
  const finalExchanges = exchanges.filter(({ startMs }) => startMs >= finalReadMs);

  for (const { action, subject } of events) {
    if (action === "timeout") report("resolution", `timed out waiting for ${subject}`);
    if (action === "exit") report("resolution", `${subject} exited by itself`);
  }
  const model = new Model(setup, exchanges, !setup.hasPayee, finalReadMs, events, report);
  const fees = new FeeCheck(setup, model, exchanges, report);
  const freshness = new Freshness(exchanges, events);
  // The refusals of 0.4.0 have known faults, which the upgrade fixes.
  const firstRefusalMs = setup.hasPayee ? 0 : upgradeMs;
  for (const exchange of exchanges.filter(({ error, startMs }) => !error || startMs >= firstRefusalMs)) {
    new AnswerCheck(exchange, model, setup.assets, freshness, fees, (check, detail) =>
      report(check, detail, exchange),
    ).checkReply();
  }
  checkSupply(setup, exchanges, finalExchanges, report);
  checkStatusOrder(exchanges, report);
  checkRetention(setup, model, events, exchanges, report);
  checkDurability(setup, model, finalExchanges, report);
  const oldStateReads = checkOldState(setup, model, events, exchanges, report);
  const references = new ReferenceCheck(setup, model, report);
  const audits = entries.filter((entry) => entry.type === "audit");
  checkAudits(setup, model, audits, report);
  new AdmissionCheck(model, exchanges, events, freshness, report).checkAnswers(firstRefusalMs);
  checkRebuilds(events, report);
  const notices = entries.filter((entry) => entry.type === "notice");
  checkNotices(notices, report);
  const splitBatches = checkPriorities(model, exchanges, report);
  if (splitBatches === 0 && events.some(({ action }) => action === "pool-full"))
    report("coverage", "no batch for a nearly full pool had both an admission and a refusal for priority");
  if (setup.hasPayee && fees.counts.paidRewards === 0) report("coverage", "the payee earned no reward");
  const hasPriceRise = setup.minBaseFee > 1 && events.some(({ action }) => action === "price-rise");
  if (hasPriceRise && fees.counts.raisedMessageFees === 0) report("coverage", "no message paid a raised price");

  const droppedStatuses = exchanges.filter(({ result }) => result?.status === "dropped").length;
  const counts = { exchanges: exchanges.length, ...countOutcomes(setup, model), ...references.counts, droppedStatuses };
  for (const [name, count] of Object.entries(counts)) if (count === 0) report("coverage", `the count of ${name} is 0`);
  const listSubjects = ({ method, node, chainId }: Exchange) => [method, `chain ${chainId} on ${node}`];
  const answered = new Set(exchanges.filter(({ error }) => !error).flatMap(listSubjects));
  for (const subject of new Set(exchanges.flatMap(listSubjects))) {
    if (!answered.has(subject)) report("coverage", `every request for ${subject} failed`);
  }
  const statistics = entries.filter((entry) => entry.type === "statistics");
  for (const { node, stateMemoryLimitBytes, stateReadCount } of statistics) {
    if (stateMemoryLimitBytes === 0 && stateReadCount === 0) report("coverage", `${node} never read its state files`);
  }
  const countEvents = (expected: Action) => events.filter(({ action }) => action === expected).length;
  const faultCounts = {
    restarts: countEvents("start"),
    terminations: countEvents("terminate"),
    registryChanges: countEvents("change"),
    snapshotImports: statistics.reduce((sum, { snapshotImportCount }) => sum + snapshotImportCount, 0),
    stateReads: statistics.reduce((sum, { stateReadCount }) => sum + stateReadCount, 0),
    oldStateReads,
    audits: audits.length,
    notices: notices.length,
    uncheckedAdmissions: exchanges.filter(({ error }) => error?.code === ERROR_CODES.unconfirmed && !error.data).length,
    damagedFiles: countEvents("damage"),
    rebuilds: countEvents("rebuild"),
    clockSteps: countEvents("clock-step"),
    splitBatches,
    orderedBatches: countEvents("ordered"),
    underpricedRefusals: exchanges.filter(({ error }) => error?.message?.includes("less than block base fee")).length,
    underpricedDrops: exchanges.filter(({ result }) => result?.reason === "underpriced").length,
    overloadRefusals: exchanges.filter(
      ({ method, error }) => method === "eth_sendRawTransaction" && error?.code === ERROR_CODES.overloaded,
    ).length,
  };
  return { violations, counts: { ...counts, ...fees.counts, ...faultCounts } };
}
