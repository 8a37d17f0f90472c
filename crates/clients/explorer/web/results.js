/** Search results, with what they may lack and why. */

import { createElement, createSection, shortenHash } from "./elements.js";
import { createLink, isFinal, renderMessage, renderMessageList } from "./messages.js";
import { formatChains } from "./outages.js";

const STAGES = ["pending", "sent", "executed", "reverted", "returned", "expired", "refunded"];
const UNSEEN_TRANSACTION_NOTE =
  "A transaction that was submitted can still execute, so do not pay again. This page keeps searching.";
/** What a receipt alone says about a message. */
const STEP_NOTES = {
  sent: "was sent. Its outcome is unknown, so do not pay again.",
  executed: "executed, so its recipient was paid.",
  reverted: "reverted, so its recipient was not paid. The value goes back to its sender.",
  expired: "expired, so its recipient was not paid. The value goes back to its sender.",
  returned: "reverted, so its recipient was not paid. Its sender has the value back.",
  refunded: "expired, so its recipient was not paid. Its sender has the value back.",
};

export const EMPTY_RESULT = { messages: [], unavailableChains: [], prunedChains: [], assets: [], proofs: [] };

/** Returns `next`, with everything that `previous` has and it lacks, as after an outage or a restart. */
export function mergeResults(previous, next) {
  // Only its source can revoke a pending message.
  const isKept = ({ status, source }) => status !== "pending" || next.unavailableChains.includes(source);
  const kept = new Map(previous.messages.filter(isKept).map((entry) => [entry.id, entry]));
  const selectLater = (message) => {
    const known = kept.get(message.id);
    kept.delete(message.id);
    return known && STAGES.indexOf(known.status) > STAGES.indexOf(message.status) ? known : message;
  };
  const messages = next.messages.map(selectLater);
  // A complete list of a wallet's newest messages has dropped only older ones.
  if (!next.wallet || next.unavailableChains.length > 0) {
    const markUnconfirmed = (entry) =>
      isFinal(entry) ? entry : { ...entry, unavailableChain: entry.unavailableChain ?? entry.source };
    messages.push(...[...kept.values()].map(markUnconfirmed));
  }
  return {
    ...next,
    messages,
    transaction: next.transaction ?? previous.transaction,
    assets: next.assets.length >= previous.assets.length ? next.assets : previous.assets,
    proofs: [0, 1, 2].map((index) => next.proofs[index] ?? previous.proofs[index]),
  };
}

/** Returns whether no later search can change `result`. */
export function isResultFinal({ messages, transaction, wallet, proofs }) {
  const isComplete = transaction ? messages.length === transaction.steps.length : messages.length > 0;
  const proofCount = messages.length !== 1 ? 0 : messages[0].status === "executed" ? 2 : 3;
  return !wallet && isComplete && messages.every(isFinal) && proofs.filter(Boolean).length >= proofCount;
}

function listGaps({ unavailableChains, prunedChains }, getChainName) {
  return [
    unavailableChains.length > 0 &&
      `No node of ${formatChains(unavailableChains, getChainName)} answers, so its part is unknown. Retrying.`,
    prunedChains.length > 0 &&
      `The nodes of ${formatChains(prunedChains, getChainName)} have pruned old blocks, whose finished payments cannot be found.`,
  ];
}

function listWalletNotes({ messages, wallet, unavailableChains, prunedChains }, getChainName) {
  return [
    messages.length === 0 &&
      (unavailableChains.length + prunedChains.length > 0
        ? "The search for this address is incomplete."
        : "No finalized message from or to this address was found."),
    wallet.pendingChains.length > 0 &&
      `This address has transactions on ${formatChains(wallet.pendingChains, getChainName)} that are not final yet, and may be payments.`,
    !wallet.isExhaustive && "Not every queue and index could be read to its end, so a payment may be missing.",
    wallet.nextPage && "This address has older messages.",
    "Transfers within one chain are not listed.",
    "A payment is listed once its source has finalized it. Until then, search for its transaction hash.",
  ];
}

function listTransactionNotes({ messages, transaction }, getChainName) {
  const { steps, forced, isSuccess } = transaction;
  const chain = getChainName(transaction.chain);
  if (steps.length > 0) {
    const unlisted = steps.filter((step) => !messages.some(({ id }) => id === step.id));
    return [
      ...unlisted.map(({ id, status }) => ["Message ", createLink(id, shortenHash(id)), ` ${STEP_NOTES[status]}`]),
      `This hash has a final receipt on ${chain}, with steps of ${steps.length} cross-chain message${steps.length === 1 ? "" : "s"}.`,
    ];
  }
  if (forced) {
    const [rollup, hash] = [getChainName(forced[0]), forced[1]];
    return [
      ["This transaction has forced transaction ", createLink(hash, shortenHash(hash)), ` into ${rollup}.`],
      "That one holds the payment, if any, and its page has the outcome.",
    ];
  }
  return [
    isSuccess
      ? `This transaction succeeded on ${chain}, and sent no cross-chain message. This is final.`
      : `This transaction failed on ${chain}, so nothing was sent. This is final.`,
  ];
}

function listDropNotes({ sender, reason, replacement }) {
  const report = `A node reports that it dropped this transaction: ${reason}. That is not proved.`;
  if (replacement) {
    const link = createLink(replacement, shortenHash(replacement));
    return [report, ["Its replacement, ", link, ", may be this payment at a higher fee. Open it before paying again."]];
  }
  return [
    report,
    ["Its wallet may have signed it again, so look for the payment under its sender, ", createLink(sender), "."],
    "If it is neither there nor waiting for finality, cancel it with that wallet before paying again.",
  ];
}

function listHashNotes(result, getChainName) {
  const { messages, transaction, unresolvedChain, dropReport, unavailableChains, prunedChains } = result;
  if (transaction) return listTransactionNotes(result, getChainName);
  if (messages.length > 0) return [];
  if (unresolvedChain != null) {
    return [
      `This transaction was submitted to ${getChainName(unresolvedChain)}, and has no final result yet.`,
      UNSEEN_TRANSACTION_NOTE,
    ];
  }
  const dropNotes = dropReport && listDropNotes(dropReport);
  if (unavailableChains.length + prunedChains.length === 0)
    return dropNotes || ["No chain has a message or transaction with this hash yet.", UNSEEN_TRANSACTION_NOTE];
  return [
    "The search for this hash is incomplete.",
    "Its transaction may have executed, or may still, so do not pay again. This page keeps searching.",
    ...(dropNotes || []),
  ];
}

export function renderResult(result, context) {
  const { messages, transaction, wallet } = result;
  if (messages.length === 1 && !wallet && (transaction?.steps.length ?? 1) === 1)
    return renderMessage(messages[0], result, context);
  const notes = [
    ...(wallet ? listWalletNotes : listHashNotes)(result, context.getChainName),
    ...listGaps(result, context.getChainName),
  ];
  const nextPage = wallet?.nextPage && {
    href: `#${new URLSearchParams({ query: context.query, ...wallet.nextPage })}`,
  };
  return [
    createSection(
      "Messages",
      messages.length > 0 ? renderMessageList(result, context) : null,
      nextPage && createElement("a", nextPage, "Show older messages"),
      ...notes.filter(Boolean).map((note) => createElement("p", {}, ...[note].flat())),
    ),
  ];
}
