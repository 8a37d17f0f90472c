/** Builds elements and formats values. Strings become text nodes, so no input is ever parsed as markup. */

const SVG_TAGS = new Set(["circle", "line", "path", "rect", "text"]);

export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  const toNode = (child) => (typeof child === "string" ? escapeText(child) : child);
  element.append(...children.filter((child) => child != null).map(toNode));
  return element;
}

/** Gives `element` the children of `updated`. Nodes that did not change stay, which keeps the selection and the focus. */
function patchChildren(element, updated) {
  const [oldNodes, newNodes] = [[...element.childNodes], [...updated.childNodes]];
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) return element.append(node);
    if (node.nodeName === "DETAILS") node.open = oldNode.open;
    if (oldNode.cloneNode(false).isEqualNode(node.cloneNode(false))) patchChildren(oldNode, node);
    else oldNode.replaceWith(node);
  });
}

/** Replaces the contents of the element with `id`. */
export function setChildren(id, ...children) {
  patchChildren(document.getElementById(id), createElement("div", {}, ...children));
}

/** Replaces the control and formatting characters of a node's or a contract's `text`, which could reorder the page. */
function escapeText(text) {
  const escapeCharacter = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  return text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, escapeCharacter);
}

export function createTable(headings, rows, emptyText) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  if (rows.length === 0) return createElement("small", {}, emptyText);
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

export function createSection(heading, ...children) {
  return createElement("section", {}, createElement("h2", {}, heading), ...children);
}

export function createDefinition(term, value) {
  return [createElement("dt", {}, term), createElement("dd", {}, value)];
}

export function formatCount(value) {
  return value == null ? "–" : Math.round(value).toLocaleString("en-US");
}

export function formatDuration(milliseconds) {
  if (milliseconds < 1000) return `${Math.max(0, Math.round(milliseconds))} ms`;
  return milliseconds < 120_000 ? `${(milliseconds / 1000).toFixed(1)} s` : `${formatCount(milliseconds / 60_000)} min`;
}

export function formatTime(timestampMs) {
  const date = new Date(Number(timestampMs));
  return Number.isNaN(date.getTime()) ? `${timestampMs} ms` : date.toISOString().replace("T", " ").replace("Z", " UTC");
}

/** Groups the digits of a decimal string, without rounding. */
export function formatDecimal(text) {
  return text.replace(/^\d+/, (whole) => BigInt(whole).toLocaleString("en-US"));
}

export function shortenHash(hash) {
  return `${hash.slice(0, 10)}…${hash.slice(-6)}`;
}
