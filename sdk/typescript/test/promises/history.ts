/** Checks how long nodes keep blocks and old state, and that the archive and the audits cover the whole run. */

import { isHex } from "viem";
import { parseStateRead, type Model, type Report } from "./model.js";
import {
  ARCHIVE_REPLICA,
  ERROR_CODES,
  LASTING_STEP_SECONDS,
  type Action,
  type Audit,
  type Exchange,
  type RunEvent,
  type Setup,
} from "./record.js";

const OLD_STATE_RETENTION_MS = 3_600_000;
/** After one of these, a node's old state starts again. */
const OLD_STATE_LOSSES: Action[] = ["wipe", "restore", "damage", "rebuild", "unassign", "assign", "snapshot"];
/** How far an event that is read from a node's log, or a block's time, can be from the true time. */
const TIME_TOLERANCE_MS = 2_000 + LASTING_STEP_SECONDS * 1000;

/** The archive of a network that an earlier release has pruned starts at the first certified snapshots. */
const hasWholeArchive = ({ hasOldStart, hasRetention }: Setup) => !(hasOldStart && hasRetention);

/** After its backfill, a node has every block within its retention, whichever disks were lost. */
export function checkRetention(setup: Setup, model: Model, events: RunEvent[], exchanges: Exchange[], report: Report) {
  for (const exchange of exchanges) {
    const { method, node, chainId, params, error, startMs, endMs } = exchange;
    const [chain, number] = [model.chains.get(chainId), Number(params[0])];
    if (method !== "eth_getBlockReceipts" || error?.code !== ERROR_CODES.pruned || !chain?.blocks[number]?.header)
      continue;
    const lastEvent = events.filter(({ subject, timeMs }) => subject === node && timeMs <= endMs).at(-1);
    const isBackfilled = lastEvent?.action === "backfilled" && lastEvent.timeMs <= startMs;
    const ageMs = endMs - chain.getTimeRange(number)[0];
    if (
      (node === ARCHIVE_REPLICA && hasWholeArchive(setup)) ||
      (isBackfilled && (!setup.hasRetention || ageMs < setup.retentionMs))
    )
      report("durability", `block ${number} is called pruned at the age of ${ageMs} ms`, exchange);
  }
}

/** A node reads the state of each recent block that it has executed itself, also after a kill. Returns the count of such reads. */
export function checkOldState(setup: Setup, model: Model, events: RunEvent[], exchanges: Exchange[], report: Report) {
  const losses = events.filter(({ action }) => OLD_STATE_LOSSES.includes(action));
  const starts = events.filter(({ action }) => action === "start");
  let readCount = 0;
  // The configuration of an earlier release keeps 10 s.
  for (const exchange of setup.hasOldStart ? [] : exchanges) {
    const { node, chainId, error, endMs } = exchange;
    const [chain, block] = [model.chains.get(chainId)!, parseStateRead(exchange)?.block];
    if (!isHex(block) || !chain.blocks[Number(block)]?.header) continue;
    const [blockMs] = chain.getTimeRange(Number(block));
    const followsBlock = ({ subject, timeMs }: RunEvent) =>
      subject === node && timeMs > blockMs - TIME_TOLERANCE_MS && timeMs < endMs + TIME_TOLERANCE_MS;
    const isRetained = endMs - blockMs < (setup.retentionMs || OLD_STATE_RETENTION_MS) - TIME_TOLERANCE_MS;
    if (!isRetained || losses.some(followsBlock)) continue;
    if (error?.code === ERROR_CODES.pruned)
      report(
        "durability",
        `the state of block ${Number(block)} is missing at the age of ${endMs - blockMs} ms`,
        exchange,
      );
    if (!error && starts.some(({ subject, timeMs }) => subject === node && timeMs > blockMs && timeMs < endMs))
      readCount++;
  }
  return readCount;
}

/** Each audit passes, and the one of the archive counts the outcomes that the clients have seen. */
export function checkAudits(setup: Setup, model: Model, audits: Audit[], report: Report) {
  const statuses = [...model.messages.values()].map(({ delivered, returned }) => (returned ?? delivered)?.status);
  for (const { source, report: result, error } of audits) {
    if (!result) report("audit", `the audit of the ${source} failed: ${error}`);
    for (const status of source === "archive" && result && hasWholeArchive(setup)
      ? ["executed", "returned", "refunded"]
      : []) {
      const [actual, expected] = [result.messages[status], statuses.filter((other) => other === status).length];
      if (actual !== expected) report("audit", `the archive has ${actual} ${status} messages, expected ${expected}`);
    }
  }
}
