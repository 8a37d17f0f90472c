/** One message's timeline with its proofs, and lists of messages. */

import {
  createDefinition,
  createElement,
  createSection,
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

export const createCode = (text) => createElement("code", {}, text);
export const createLink = (query, text = query) =>
  createElement("a", { href: `#${new URLSearchParams({ query })}` }, createCode(text));

export const isFinal = ({ status }) => ["executed", "returned", "refunded"].includes(status);

function createBadge({ status, unavailableChain }) {
  // A message whose destination does not answer may have executed, so `sent` would be a denial.
  const text = status === "sent" && unavailableChain != null ? "outcome unknown" : status;
  return createElement("span", { class: `status ${status}` }, text);
}

/** Lists the fields that have a value. */
export function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value != null);
  return createElement("dl", { class: "fields" }, ...entries.flatMap((entry) => createDefinition(...entry)));
}

export function formatAmount({ asset, amount }, assets) {
  const { symbol, decimals } = assets[asset] ?? { symbol: `units of asset ${asset}`, decimals: 0 };
  const digits = amount.padStart(decimals + 1, "0");
  const pointIndex = digits.length - decimals;
  return `${formatDecimal(digits.slice(0, pointIndex))}${`.${digits.slice(pointIndex)}`.replace(/\.?0*$/, "")} ${symbol}`;
}

function renderProof(proof, { id }) {
  const download = { href: `data:text/plain,${proof.encoding}`, download: `${id.slice(0, 18)}-${proof.method}.hex` };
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
  return createElement(
    "li",
    {},
    createElement("strong", {}, title + delay),
    fields,
    proof && renderProof(proof, message),
  );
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

/** Returns the recipient's revert reason, or the selector and argument words of an error that the nodes cannot decode. */
export function describeRevert({ revertReason, revertData }) {
  if (revertReason != null || revertData == null) return revertReason;
  if (revertData.length < 10) return "The call failed without an error, as when it runs out of gas.";
  const words = revertData.slice(10).match(/.{1,64}/g) ?? [];
  const formatWord = (word) => (/^0{32}.{32}$/.test(word) ? BigInt(`0x${word}`) : `0x${word.replace(/^0{24}/, "")}`);
  return createElement(
    "span",
    {},
    "Contract error ",
    createCode(`${revertData.slice(0, 10)}(${words.map(formatWord).join(", ")})`),
  );
}

/** Returns what happens next to a message that is not final, and what its sender can do. */
function describeNextStep({ id, source, status, content, waitingFor, unavailableChain }, { getChainName, baseTimeMs }) {
  if (status === "pending") {
    const reporter = unavailableChain == null ? "Nodes report" : "No node answers now. Nodes reported";
    return [
      `Waiting for ${getChainName(source)} to finalize it. ${reporter} this message, but it has no proof and can still be revoked.`,
    ];
  }
  if (unavailableChain != null) {
    return [
      `No node of ${getChainName(unavailableChain)} answers, so a later step may have happened. The steps above are final. Do not pay again. Retrying.`,
    ];
  }
  const isLate = status === "sent" && content.deadlineMs !== "0" && Number(content.deadlineMs) < baseTimeMs;
  return [
    `Waiting for ${waitingFor.replace(/\bchain (\d+)/g, (_, chainId) => getChainName(Number(chainId)))}.`,
    isLate ? " Its deadline has passed, but a delivery from before then still executes it. Do not pay again." : null,
    " The value is safe in escrow. If no relayer acts, anyone can finish it with ",
    createCode(`interlane status ${id} --relay`),
  ];
}

export function renderMessage(message, { assets, proofs }, context) {
  const { getChainName } = context;
  const [source, destination] = [message.source, message.destination].map(getChainName);
  const fields = createFields({
    Id: createCode(message.id),
    Nonce: formatCount(message.nonce),
    ...(message.content && describeContent(message.content, assets)),
    "Sent by message": message.parentMessage && createLink(message.parentMessage),
  });
  const timeline = createElement(
    "ol",
    { class: "timeline" },
    renderStep(`Queued on ${source}`, message.queued, proofs[0], message),
    renderStep(`${DELIVERY_TITLES[message.status]} on ${destination}`, message.delivered, proofs[1], message, {
      Reason: describeRevert(message),
    }),
    renderStep(`Paid back on ${source}`, message.returned, proofs[2], message),
    isFinal(message)
      ? createElement("li", {}, "This outcome is final.")
      : createElement("li", { class: "waiting" }, createElement("span", {}, ...describeNextStep(message, context))),
  );
  const note =
    "The explorer checks each status but pending against the genesis. Blocks, times and reasons are as two nodes report them, or the only one that has them.";
  return [
    createSection(`Message from ${source} to ${destination}`, createBadge(message), fields),
    createSection("Timeline", timeline, createElement("small", {}, note)),
  ];
}

/** Returns a table of `messages`. Directions are relative to `wallet`, if there is one. */
export function renderMessageList({ messages, assets, wallet }, { getChainName }) {
  const describeCounterparty = ({ sender, recipient }) => {
    if (sender === recipient && wallet) return "to itself";
    const isIncoming = recipient.toLowerCase() === wallet?.address.toLowerCase();
    const address = isIncoming ? sender : recipient;
    return createElement("span", {}, isIncoming ? "from " : "to ", createLink(address, shortenHash(address)));
  };
  const rows = messages.map((message) => [
    createLink(message.id, shortenHash(message.id)),
    `${getChainName(message.source)} → ${getChainName(message.destination)}`,
    message.content && describeCounterparty(message.content),
    message.content && formatAmount(message.content, assets),
    message.queued ? formatTime(message.queued.timestampMs) : "unknown",
    createBadge(message),
  ]);
  const keys = messages.map(({ id }) => id);
  const table = createTable(["Message", "Channel", "Counterparty", "Amount", "Queued", "Status"], rows, "", keys);
  return createElement("div", { class: "scroll messages" }, table);
}
