/** One route, from its transaction through each message to its return. */

import { createElement, createSection, formatCount, shortenHash } from "./elements.js";
import { createCode, createFields, createLink, describeRevert, formatAmount } from "./messages.js";

const TITLES = { transaction: "Transaction", delivery: "Delivery", return: "Return" };
/** The classes that the statuses of messages have. */
const STATUS_CLASSES = { succeeded: "executed", reverted: "reverted", expired: "expired", unknown: "pending" };

export const isTraceFinal = ({ hops }) => hops.every(({ status }) => status !== "unknown");

export function createTraceLink(query) {
  const href = `#${new URLSearchParams({ query, view: "trace" })}`;
  return createElement("p", {}, createElement("a", { href }, "Trace the whole route"));
}

function createLines(lines) {
  return lines.length === 0
    ? null
    : createElement("div", {}, ...lines.map((line) => createElement("div", {}, ...line)));
}

function describeCall({ depth, kind, to, input, gasUsed, error }) {
  const selector = input.length > 2 ? ` ${input.slice(0, 10)}` : "";
  return [
    createCode(`${"· ".repeat(Math.min(depth, 64))}${kind} ${to}${selector}`),
    ` ${formatCount(gasUsed)} gas`,
    error && `: ${error}`,
  ];
}

function describeChange({ account, asset, amount }, assets) {
  const index = assets.findIndex(({ address }) => address.toLowerCase() === asset.toLowerCase());
  const quantity = formatAmount({ asset: index < 0 ? asset : index, amount: amount.replace("-", "") }, assets);
  return [createLink(account, shortenHash(account)), ` ${amount.startsWith("-") ? "−" : "+"}${quantity}`];
}

function renderHop(index, trace, getChainName) {
  const { hops, assets } = trace;
  const hop = hops[index];
  const omitted = hop.omittedCallCount > 0 ? [[`${formatCount(hop.omittedCallCount)} more`]] : [];
  const fields = createFields({
    Hash: hop.hash && createLink(hop.hash),
    Amount: hop.message && formatAmount(hop.message, assets),
    Note: hop.error,
    Reason: describeRevert(hop),
    Gas: hop.gasLimit > 0 ? `${formatCount(hop.gasUsed)} of ${formatCount(hop.gasLimit)}` : null,
    Fee: hop.fee === "0" ? null : formatAmount({ asset: 0, amount: hop.fee }, assets),
    Calls: createLines([...hop.calls.map(describeCall), ...omitted]),
    Balances: createLines(hop.balanceChanges.map((change) => describeChange(change, assets))),
  });
  const children = hops.flatMap(({ parent }, child) =>
    parent === index ? [renderHop(child, trace, getChainName)] : [],
  );
  return createElement(
    "li",
    {},
    createElement(
      "div",
      {},
      createElement("strong", {}, `${TITLES[hop.kind]} on ${getChainName(hop.chainId)} `),
      createElement("span", { class: `status ${STATUS_CLASSES[hop.status]}` }, hop.status),
    ),
    fields,
    children.length > 0 ? createElement("ol", { class: "timeline" }, ...children) : null,
  );
}

export function renderTrace(trace, getChainName) {
  const note = createElement("small", {}, "One node of each chain reports its hops, without proofs.");
  return [createSection("Trace", createElement("ol", { class: "timeline" }, renderHop(0, trace, getChainName)), note)];
}
