/** The line charts and the channel heat map. */

import { createElement, formatCount, formatDuration, setChildren } from "./elements.js";

const WIDTH = 640;
const PLOT = { left: 52, right: WIDTH - 6, top: 8, bottom: 158 };
const MAX_HEAT_MAP_CHAINS = 48;
const LABEL_WIDTH = 76;
const MAX_CELL_SIZE = 72;

/** The lowest value of each colour level from 1 on, with its label. */
const HEAT_LEVELS = {
  backlog: [
    [1, "1+"],
    [10, "10+"],
    [100, "100+"],
    [1000, "1,000+"],
    [10_000, "10,000+"],
  ],
  age: [
    [1, "new"],
    [2000, "2 s+"],
    [5000, "5 s+"],
    [30_000, "30 s+"],
    [300_000, "5 min+"],
  ],
};

/** Draws two series of `[timestamp, value]` points over the `windowMs` before `endMs`. */
export function drawLines(id, seriesPair, endMs, windowMs) {
  const visible = seriesPair.map((points = []) => points.filter(([time]) => time >= endMs - windowMs));
  const highest = Math.max(2, ...visible.flat().map(([, value]) => value));
  const unit = 2 * 10 ** Math.floor(Math.log10(highest / 2));
  const maximum = Math.ceil(highest / unit) * unit;
  const toX = (time) => PLOT.right - ((endMs - time) / windowMs) * (PLOT.right - PLOT.left);
  const toY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const drawGridLine = (value) => [
    createElement("line", { x1: PLOT.left, x2: PLOT.right, y1: toY(value), y2: toY(value) }),
    createElement("text", { x: PLOT.left - 6, y: toY(value) + 4, "text-anchor": "end" }, formatCount(value)),
  ];
  const drawSeries = (points, seriesIndex) => {
    const isAfterGap = (index) => index === 0 || points[index][0] - points[index - 1][0] > windowMs / 10;
    const commands = points.map(([time, value], index) => `${isAfterGap(index) ? "M" : "L"}${toX(time)} ${toY(value)}`);
    const colour = ["primary", "secondary"][seriesIndex];
    const drawMarker = ([time, value]) =>
      createElement("circle", { class: colour, cx: toX(time), cy: toY(value), r: 2 });
    return [createElement("path", { class: colour, d: commands.join("") }), ...points.map(drawMarker)];
  };
  document.getElementById(id).setAttribute("viewBox", `0 0 ${WIDTH} ${PLOT.bottom + 20}`);
  setChildren(
    id,
    ...[0, maximum / 2, maximum].flatMap(drawGridLine),
    createElement("text", { x: PLOT.left, y: PLOT.bottom + 16 }, `${formatCount(windowMs / 1000)} s ago`),
    createElement("text", { x: PLOT.right, y: PLOT.bottom + 16, "text-anchor": "end" }, "now"),
    ...visible.flatMap(drawSeries),
  );
}

/** Returns the age of a channel's oldest message, or null if it has not been looked up. */
export function getOldestAgeMs({ oldestTimestampMs }, base) {
  return oldestTimestampMs == null || base == null ? null : base.headTimestampMs - oldestTimestampMs;
}

function selectChains({ chains, channels }) {
  const byPriority = new Set([
    ...channels.flatMap(({ source, destination }) => [source, destination]),
    ...chains.map(([id]) => id),
  ]);
  const selected = new Set([...byPriority].slice(0, MAX_HEAT_MAP_CHAINS));
  return chains.filter(([id]) => selected.has(id));
}

function buildGrid(svg, chains) {
  const size = Math.min(MAX_CELL_SIZE, (WIDTH - LABEL_WIDTH) / chains.length);
  const cellWidth = (WIDTH - LABEL_WIDTH) / chains.length;
  const isRotated = cellWidth < LABEL_WIDTH;
  const top = isRotated ? LABEL_WIDTH - 16 : 20;
  svg.setAttribute("viewBox", `0 0 ${WIDTH} ${top + size * chains.length}`);
  const buildRow = ([source, name], row) => [
    createElement("text", { x: LABEL_WIDTH - 6, y: top + (row + 0.5) * size + 3, "text-anchor": "end" }, name),
    createElement(
      "text",
      {
        transform: `translate(${LABEL_WIDTH + (row + 0.5) * cellWidth + 3} ${top - 6}) rotate(${isRotated ? -90 : 0})`,
        "text-anchor": isRotated ? "start" : "middle",
      },
      name,
    ),
    ...chains.map(([destination], column) =>
      createElement("rect", {
        x: LABEL_WIDTH + column * cellWidth,
        y: top + row * size,
        width: cellWidth - 1.5,
        height: size - 1.5,
        rx: 2,
        "data-channel": `${source}-${destination}`,
      }),
    ),
  ];
  svg.replaceChildren(...chains.flatMap(buildRow));
}

/** Colours the cells by the selected metric, and describes the cell that has the pointer or the focus. */
export function drawHeatMap(overview, getChainName) {
  const [svg, chains] = [document.getElementById("heat-map"), selectChains(overview)];
  if (svg.dataset.chains !== String(chains)) buildGrid(svg, chains);
  svg.dataset.chains = chains;

  const metric = document.querySelector("[name=metric]:checked").value;
  const channels = new Map(overview.channels.map((channel) => [`${channel.source}-${channel.destination}`, channel]));
  const getLevel = (channel) => {
    const openCount = channel.backlog + channel.returnBacklog;
    const value =
      metric === "backlog" ? openCount : Math.max(getOldestAgeMs(channel, overview.base), Math.sign(openCount));
    return HEAT_LEVELS[metric].filter(([lowest]) => value >= lowest).length;
  };
  for (const cell of svg.querySelectorAll("rect")) {
    const channel = channels.get(cell.dataset.channel);
    cell.setAttribute("class", channel ? `level-${getLevel(channel)}` : "unused");
    if (channel) cell.setAttribute("tabindex", 0);
  }
  const labels = ["empty", ...HEAT_LEVELS[metric].map(([, label]) => label)];
  setChildren(
    "heat-legend",
    ...labels.flatMap((label, level) => [createElement("i", { class: `level-${level}` }), label]),
  );

  svg.onpointerover = () => {
    const channel = channels.get((svg.querySelector("rect:hover") ?? svg.querySelector("rect:focus"))?.dataset.channel);
    if (!channel)
      return setChildren(
        "heat-detail",
        `Sources are rows and destinations are columns, for ${chains.length} of ${overview.chains.length} chains. Point at a cell for its counters.`,
      );
    const ageMs = getOldestAgeMs(channel, overview.base);
    const counters = [
      `${formatCount(channel.sent)} sent`,
      `${formatCount(channel.backlog)} undelivered`,
      `${formatCount(channel.returnBacklog)} returns unpaid`,
    ];
    if (ageMs != null) counters.push(`oldest ${formatDuration(ageMs)}`);
    setChildren(
      "heat-detail",
      `${getChainName(channel.source)} → ${getChainName(channel.destination)}: ${counters.join(", ")}`,
    );
  };
  svg.onkeyup = svg.onpointerover;
  svg.onpointerover();
}
