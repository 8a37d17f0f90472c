/** The line charts and the channel heat map. */

import { createElement, formatCount, formatDuration, setChildren } from "./elements.js";

const WIDTH = 640;
const PLOT = { left: 52, right: WIDTH - 6, top: 8, bottom: 158 };
const MAX_HEAT_MAP_CHAINS = 48;
const MAX_LABEL_CHARACTERS = 16;
/** An upper estimate, as a share of the font size. */
const CHARACTER_WIDTH = 0.62;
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
    [300_000, "5\u00a0min+"],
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

/** Returns the age of a channel's oldest open message, which is infinite if its block is pruned, or null if unknown. */
export function getOldestAgeMs({ queuingTime }, base) {
  if (typeof queuingTime === "string") return { new: 1, pruned: Infinity, unknown: null }[queuingTime];
  return base && Math.max(1, base.headTimestampMs - queuingTime.timestampMs);
}

export function describeOldestAge(channel, base) {
  const ageMs = getOldestAgeMs(channel, base);
  if (ageMs === Infinity) return "beyond the retention";
  return channel.queuingTime === "new" ? "new" : ageMs == null ? "unknown" : formatDuration(ageMs);
}

function selectChains({ chains, channels }) {
  const byPriority = new Set([
    ...channels.flatMap(({ source, destination }) => [source, destination]),
    ...chains.map(([id]) => id),
  ]);
  const selected = new Set([...byPriority].slice(0, MAX_HEAT_MAP_CHAINS));
  return chains.filter(([id]) => selected.has(id));
}

/** Keeps the end of a long `name`, in which numbered chains differ. */
function shortenName(name) {
  const half = MAX_LABEL_CHARACTERS / 2;
  return name.length > MAX_LABEL_CHARACTERS ? `${name.slice(0, half - 1)}…${name.slice(-half)}` : name;
}

function buildGrid(svg, chains, maxFontSize) {
  const labels = chains.map(([, name]) => shortenName(name));
  const labelLength = Math.max(...labels.map(({ length }) => length)) * CHARACTER_WIDTH;
  // A label is no higher than its row.
  const fontSize = Math.min(maxFontSize, WIDTH / (chains.length + labelLength));
  const labelWidth = labelLength * fontSize + 6;
  const cellWidth = (WIDTH - labelWidth) / chains.length;
  const [size, isRotated] = [Math.min(MAX_CELL_SIZE, cellWidth), cellWidth < labelWidth];
  const top = isRotated ? labelWidth : fontSize + 9;
  svg.setAttribute("viewBox", `0 0 ${WIDTH} ${top + size * chains.length}`);
  const createLabel = (index, x, y, angle, anchor) =>
    createElement(
      "text",
      { transform: `translate(${x} ${y}) rotate(${angle})`, "text-anchor": anchor, "font-size": fontSize },
      labels[index],
    );
  const buildRow = ([source], row) => [
    createLabel(row, labelWidth - 6, top + (row + 0.5) * size + 3, 0, "end"),
    createLabel(
      row,
      labelWidth + (row + 0.5) * cellWidth + 3,
      top - 6,
      ...(isRotated ? [-90, "start"] : [0, "middle"]),
    ),
    ...chains.map(([destination], column) =>
      createElement("rect", {
        x: labelWidth + column * cellWidth,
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
  const fontSize = parseFloat(getComputedStyle(svg).fontSize);
  const layout = String([fontSize, chains]);
  if (svg.dataset.layout !== layout) buildGrid(svg, chains, fontSize);
  svg.dataset.layout = layout;

  const metric = document.querySelector("[name=metric]:checked").value;
  const channels = new Map(overview.channels.map((channel) => [`${channel.source}-${channel.destination}`, channel]));
  const getLevel = (channel) => {
    const openCount = channel.backlog + channel.returnBacklog;
    const value = metric === "backlog" || openCount === 0 ? openCount : getOldestAgeMs(channel, overview.base);
    return value == null ? "unknown" : HEAT_LEVELS[metric].filter(([lowest]) => value >= lowest).length;
  };
  for (const cell of svg.querySelectorAll("rect")) {
    const channel = channels.get(cell.dataset.channel);
    cell.setAttribute("class", channel ? `level-${getLevel(channel)}` : "unused");
    if (channel) cell.setAttribute("tabindex", 0);
  }
  const legend = [...["empty", ...HEAT_LEVELS[metric].map(([, label]) => label)].entries()];
  if (metric === "age") legend.push(["unknown", "unknown"]);
  setChildren(
    "heat-legend",
    ...legend.flatMap(([level, label]) => [createElement("i", { class: `level-${level}` }), label]),
  );

  svg.onpointerover = () => {
    const channel = channels.get((svg.querySelector("rect:hover") ?? svg.querySelector("rect:focus"))?.dataset.channel);
    if (!channel)
      return setChildren(
        "heat-detail",
        `Sources are rows and destinations are columns, for ${chains.length} of ${overview.chains.length} chains. Point at a cell for its counters.`,
      );
    const counters = [
      `${formatCount(channel.sent)} sent`,
      `${formatCount(channel.backlog)} undelivered`,
      `${formatCount(channel.returnBacklog)} returns unpaid`,
    ];
    if (channel.backlog + channel.returnBacklog > 0)
      counters.push(`oldest ${describeOldestAge(channel, overview.base)}`);
    setChildren(
      "heat-detail",
      `${getChainName(channel.source)} → ${getChainName(channel.destination)}: ${counters.join(", ")}`,
    );
  };
  svg.onkeyup = svg.onpointerover;
  svg.onpointerover();
}
