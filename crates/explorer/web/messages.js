/** Search results: a list of messages, or one message's timeline with its proofs. */

import {
  createDefinition,
  createElement,
  createTable,
  formatCount,
  formatDecimal,
  formatDuration,
  formatTime,
  shortenHash,
} from "./elements.js";

const MAX_SHOWN_PAYLOAD_CHARACTERS = 514;
const DELIVERY_TITLES = {
  executed: "Executed",
  reverted: "Reverted",
  returned: "Reverted",
  expired: "Expired",
  refunded: "Expired",
};

const createCode = (text) => createElement("code", {}, text);
const createLink = (query, text = query) =>
  createElement("a", { href: `#${new URLSearchParams({ query })}` }, createCode(text));
const createBadge = (status) => createElement("span", { class: `status ${status}` }, status);

/** Lists the fields that have a value. */
function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value != null);
  return createElement("dl", { class: "fields" }, ...entries.flatMap((entry) => createDefinition(...entry)));
}

function formatAmount({ asset, amount }, assets) {
  const { symbol, decimals } = assets[asset] ?? { symbol: `units of asset ${asset}`, decimals: 0 };
  const digits = amount.padStart(decimals + 1, "0");
  const pointIndex = digits.length - decimals;
  return `${formatDecimal(digits.slice(0, pointIndex))}${`.${digits.slice(pointIndex)}`.replace(/\.?0*$/, "")} ${symbol}`;
}

function renderProof(proof) {
  const download = { href: `data:text/plain,${proof.encoding}`, download: `${proof.method}.hex` };
  const fields = createFields({
    "Outbox root": createCode(proof.outboxRoot),
    Commitment: createCode(`block ${proof.blockNumber}, ${proof.blockHash}`),
    "Chains root": createCode(proof.chainsRoot),
    "Base header": createCode(`height ${proof.baseBlock.height}, ${proof.baseBlock.hash}`),
    Finality: `${proof.signatureCount} validators of the genesis certified a later header that makes it final.`,
    Encoding: createElement(
      "a",
      download,
      `Result of ${proof.method} (${formatCount(proof.encoding.length / 2 - 1)} bytes)`,
    ),
  });
  return createElement("details", {}, createElement("summary", {}, `Proof checked. ${proof.statement}`), fields);
}

function renderStep(title, step, proof, message, extraFields = {}) {
  if (!step && !proof) return null;
  const delay =
    step && message.queued && step !== message.queued
      ? `, after ${formatDuration(step.timestampMs - message.queued.timestampMs)}`
      : "";
  const followOnLinks = step?.followOnMessages?.map((id) => createElement("div", {}, createLink(id)));
  const fields = createFields({
    Block: step && `${formatCount(step.blockNumber)} at ${formatTime(step.timestampMs)}`,
    Transaction: step && createCode(step.transactionHash),
    ...extraFields,
    "Sent onward": followOnLinks && createElement("div", {}, ...followOnLinks),
  });
  return createElement("li", {}, createElement("strong", {}, title + delay), fields, proof && renderProof(proof));
}

function describeContent(content, assets) {
  const { payload, deadlineMs, gasLimit } = content;
  const shownPayload = payload.slice(0, MAX_SHOWN_PAYLOAD_CHARACTERS);
  return {
    Sender: createLink(content.sender),
    Recipient: createLink(content.recipient),
    Amount: formatAmount(content, assets),
    Deadline: deadlineMs === "0" ? "none" : formatTime(deadlineMs),
    "Gas limit": gasLimit ? formatCount(gasLimit) : "0 (a plain payment)",
    Payload: payload === "0x" ? null : createCode(shownPayload === payload ? payload : `${shownPayload}…`),
  };
}

function renderMessage(message, { assets, proofs }, getChainName) {
  const [source, destination] = [message.source, message.destination].map(getChainName);
  const fields = createFields({
    Id: createCode(message.id),
    Nonce: formatCount(message.nonce),
    ...(message.content && describeContent(message.content, assets)),
    "Sent by message": message.parentMessage && createLink(message.parentMessage),
  });
  const revertReason = message.revertReason ?? (message.revertData && createCode(message.revertData));
  const timeline = createElement(
    "ol",
    { class: "timeline" },
    renderStep(`Queued on ${source}`, message.queued, proofs[0], message),
    renderStep(`${DELIVERY_TITLES[message.status]} on ${destination}`, message.delivered, proofs[1], message, {
      Reason: revertReason,
    }),
    renderStep(`Paid back on ${source}`, message.returned, proofs[2], message),
    message.waitingFor && createElement("li", { class: "waiting" }, `Waiting for ${message.waitingFor}.`),
  );
  const note =
    "The explorer checks each status but pending against the genesis. Blocks, times and reasons are as nodes report them.";
  return [
    createElement(
      "section",
      {},
      createElement("h2", {}, `Message from ${source} to ${destination}`),
      createBadge(message.status),
      fields,
    ),
    createElement("section", {}, createElement("h2", {}, "Timeline"), timeline, createElement("small", {}, note)),
  ];
}

export function renderResult(result, getChainName) {
  if (result.messages.length === 1) return renderMessage(result.messages[0], result, getChainName);
  const rows = result.messages.map(({ id, source, destination, content, queued, status }) => [
    createLink(id, shortenHash(id)),
    `${getChainName(source)} → ${getChainName(destination)}`,
    content && formatAmount(content, result.assets),
    queued && formatTime(queued.timestampMs),
    createBadge(status),
  ]);
  const table = createTable(
    ["Message", "Channel", "Amount", "Queued", "Status"],
    rows,
    "This transaction or address has no cross-chain messages.",
  );
  return [
    createElement("section", {}, createElement("h2", {}, "Messages"), createElement("div", { class: "scroll" }, table)),
  ];
}
