/** The front page. */

import { describeOldestAge, drawHeatMap, drawLines, getOldestAgeMs } from "./charts.js";
import {
  createDefinition,
  createElement,
  createTable,
  formatCount,
  formatDecimal,
  formatDuration,
  formatTime,
  setChildren,
  shortenHash,
} from "./elements.js";
import { renderMembers } from "./members.js";
import { describeAge } from "./outages.js";

const WINDOW_SAMPLES = 60;
const AVERAGED_SAMPLES = 5;
const MAX_LISTED_WAITS = 5;
/** The elements that show each sampler's data. */
const SECTION_ELEMENTS = { nodes: ["figures", "nodes"], channels: ["heat-map", "waits"], supply: ["supply"] };

function renderFigures({ base, series, backlog, intervalMs, nowMs, sampledMs, stalls }) {
  const haltMs = nowMs - (stalls.find(({ kind }) => kind === "baseHalted")?.sinceMs ?? nowMs);
  const computeMean = (points = []) => {
    const recent = points.filter(([time]) => time > nowMs - AVERAGED_SAMPLES * intervalMs);
    return recent.length ? recent.reduce((sum, [, value]) => sum + value, 0) / recent.length : null;
  };
  const figures = {
    "Transactions/s": formatCount(computeMean(series.transactionRate)),
    "Messages/s": formatCount(computeMean(series.messageRate)),
    "Open messages": formatCount(sampledMs.channels && backlog),
    "Finalized height": formatCount(base?.finalizedHeight),
    "Finality lag": base ? formatDuration(base.headTimestampMs - base.finalizedTimestampMs + haltMs) : "–",
    Epoch: formatCount(base?.epoch),
    "Reorged blocks": formatCount(base?.droppedBlockCount),
  };
  setChildren(
    "figures",
    ...Object.entries(figures).map((entry) => createElement("div", {}, ...createDefinition(...entry))),
  );
}

function renderNodes(overview) {
  const { nodes } = overview;
  const [unready, ready] = [nodes.filter(({ problem }) => problem), nodes.filter(({ problem }) => !problem)];
  setChildren("node-count", `${ready.length} of ${nodes.length} ready${describeAge(overview, "nodes")}`);
  setChildren(
    "nodes",
    ...unready.map(({ name, problem }) =>
      createElement("li", { class: "unready" }, `${name}: ${problem.replace(/(\.\d)\d+(?=m?s\b)/g, "$1")}`),
    ),
    ...ready.map(({ name }) => createElement("li", {}, name)),
  );
}

/** Returns the text for an empty backlog, which is good news only if the data is current and complete. */
function describeEmptyBacklog(overview) {
  if (!overview.sampledMs.channels) return "Loading…";
  const age = describeAge(overview, "channels");
  if (age) return `No message was waiting${age}.`;
  if (overview.omittedChains.length > 0) return "No message is waiting between the chains that answer.";
  const areNodesCurrent = overview.sampledMs.nodes && !describeAge(overview, "nodes");
  if (areNodesCurrent && overview.stalls.length + overview.unfinalizedChainCount === 0)
    return "Every sent message has its final outcome.";
  return "No finalized message is waiting. Messages that are not final yet are not counted.";
}

function renderWaits(overview, getChainName) {
  const { channels, base } = overview;
  const waiting = channels.filter((channel) => channel.backlog + channel.returnBacklog > 0);
  waiting.sort((left, right) => getOldestAgeMs(right, base) - getOldestAgeMs(left, base) || 0);
  const rows = waiting
    .slice(0, MAX_LISTED_WAITS)
    .map((channel) => [
      `${getChainName(channel.source)} → ${getChainName(channel.destination)}`,
      formatCount(channel.backlog),
      formatCount(channel.returnBacklog),
      describeOldestAge(channel, base),
    ]);
  setChildren(
    "waits",
    createTable(["Channel", "Undelivered", "Returns unpaid", "Oldest"], rows, describeEmptyBacklog(overview)),
  );
}

export function renderOverview(overview, getChainName) {
  const { base, series, supply, events } = overview;
  for (const [section, ids] of Object.entries(SECTION_ELEMENTS)) {
    const isOld = describeAge(overview, section) !== "";
    for (const id of ids) document.getElementById(id).classList.toggle("old", isOld);
  }
  renderFigures(overview);
  renderNodes(overview);
  renderMembers(overview);
  renderWaits(overview, getChainName);
  drawHeatMap(overview, getChainName);
  const period = [overview.nowMs, WINDOW_SAMPLES * overview.intervalMs];
  drawLines("throughput", [series.transactionRate, series.messageRate], ...period);
  drawLines("latency", [series.medianLatencyMs, series.highestLatencyMs], ...period);

  const supplyRows = supply.map((row) => [
    row.symbol,
    ...[row.rollups, row.escrow, row.deposits, row.withdrawals].map(formatDecimal),
  ]);
  setChildren(
    "supply",
    createTable(["Asset", "On rollups", "In escrow", "Deposits", "Withdrawals"], supplyRows, "Loading…"),
  );
  const eventRows = events.map(({ timestampMs, height, text }) => [formatTime(timestampMs), formatCount(height), text]);
  setChildren(
    "events",
    createTable(["Seen at", "Height", "Event"], eventRows, "None since the explorer was first opened."),
  );
  setChildren(
    "leader",
    base?.leader ? `Leader ${overview.sequencerNames[base.leader] ?? shortenHash(base.leader)}` : "",
  );
}
