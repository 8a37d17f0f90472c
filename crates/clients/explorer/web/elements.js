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

/**
 * Gives `element` the children of `updated`. Nodes that did not change stay, which keeps the selection and the focus.
 * A node with `data-key` is matched by that, and any other by its index.
 */
function patchChildren(element, updated) {
  const [newNodes, getKey] = [[...updated.childNodes], (node) => node?.dataset?.key];
  const newKeys = new Set(newNodes.map(getKey));
  const keyedNodes = new Map([...element.childNodes].filter(getKey).map((node) => [getKey(node), node]));
  keyedNodes.forEach((node, key) => newKeys.has(key) || node.remove());
  newNodes.forEach((node, index) => {
    const nextNode = element.childNodes[index] ?? null;
    const oldNode = getKey(node) === getKey(nextNode) ? nextNode : keyedNodes.get(getKey(node));
    if (!oldNode) return element.insertBefore(node, nextNode);
    if (oldNode !== nextNode) element.insertBefore(oldNode, nextNode);
    if (node.nodeName === "DETAILS") node.open = oldNode.open;
    if (oldNode.cloneNode(false).isEqualNode(node.cloneNode(false))) patchChildren(oldNode, node);
    else oldNode.replaceWith(node);
  });
  [...element.childNodes].slice(newNodes.length).forEach((node) => node.remove());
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

/** With `keys`, a row keeps its element while rows are added before it. */
export function createTable(headings, rows, emptyText, keys = []) {
  const createRow = (tag, cells, key) =>
    createElement("tr", key ? { "data-key": key } : {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  if (rows.length === 0) return createElement("small", {}, emptyText);
  const body = rows.map((cells, index) => createRow("td", cells, keys[index]));
  return createElement("table", {}, createRow("th", headings), ...body);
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
