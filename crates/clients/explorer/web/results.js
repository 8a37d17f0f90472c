/** Search results, with what they may lack and why. */

import { createElement, createSection } from "./elements.js";
import { isFinal, renderMessage, renderMessageList } from "./messages.js";
import { formatChains } from "./outages.js";

const STAGES = ["pending", "sent", "executed", "reverted", "returned", "expired", "refunded"];
const UNSEEN_TRANSACTION_NOTE =
  "A transaction that was submitted can still execute, so do not pay again. This page keeps searching.";

export const EMPTY_RESULT = { messages: [], unavailableChains: [], prunedChains: [], assets: [], proofs: [] };

/** Returns `next`, with everything proved that `previous` has and it lacks, as after an outage or a restart. */
export function mergeResults(previous, next) {
  const proved = new Map(
    previous.messages.filter(({ status }) => status !== "pending").map((entry) => [entry.id, entry]),
  );
  const selectLater = (message) => {
    const known = proved.get(message.id);
    proved.delete(message.id);
    return known && STAGES.indexOf(known.status) > STAGES.indexOf(message.status) ? known : message;
  };
  const messages = next.messages.map(selectLater);
  // A complete list of a wallet's newest messages has dropped only older ones.
  if (!next.wallet || next.unavailableChains.length > 0) {
    const markUnconfirmed = (entry) =>
      isFinal(entry) ? entry : { ...entry, unavailableChain: entry.unavailableChain ?? entry.source };
    messages.push(...[...proved.values()].map(markUnconfirmed));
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
  const isComplete = transaction ? messages.length === transaction.messageCount : messages.length > 0;
  const proofCount = messages.length !== 1 ? 0 : messages[0].status === "executed" ? 2 : 3;
  return !wallet && isComplete && messages.every(isFinal) && proofs.filter(Boolean).length >= proofCount;
}

function listGaps({ unavailableChains, prunedChains }, getChainName) {
  return [
    unavailableChains.length > 0 &&
      `No node of ${formatChains(unavailableChains, getChainName)} answers, so its part is unknown. Retrying.`,
    prunedChains.length > 0 &&
      `The nodes of ${formatChains(prunedChains, getChainName)} have pruned old blocks, whose payments cannot be found.`,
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
    !wallet.isBacklogScanned && "Not every undelivered message was examined, so an incoming payment may be missing.",
    wallet.hasOlderMessages && "This address has older messages.",
    "A payment is listed once its source has finalized it. Until then, search for its transaction hash.",
  ];
}

function listHashNotes(
  { messages, transaction, unresolvedChain, dropReason, unavailableChains, prunedChains },
  getChainName,
) {
  if (transaction) {
    const chain = getChainName(transaction.chain);
    if (transaction.messageCount > 0)
      return [
        `This transaction is final on ${chain}, and holds steps of ${transaction.messageCount} cross-chain message${transaction.messageCount === 1 ? "" : "s"}.`,
      ];
    return [
      transaction.isSuccess
        ? `This transaction succeeded on ${chain}, and sent no cross-chain message. This is final.`
        : `This transaction failed on ${chain}, so nothing was sent. This is final.`,
    ];
  }
  if (messages.length > 0) return [];
  if (unresolvedChain != null) {
    return [
      `This transaction was submitted to ${getChainName(unresolvedChain)}, and has no final result yet.`,
      UNSEEN_TRANSACTION_NOTE,
    ];
  }
  const dropNotes = dropReason != null && [
    `A node reports that it dropped this transaction: ${dropReason}.`,
    "That is not proved. Before paying again, cancel it with the wallet that signed it.",
  ];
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
  if (messages.length === 1 && !wallet && (transaction?.messageCount ?? 1) === 1)
    return renderMessage(messages[0], result, context);
  const notes = [
    ...(wallet ? listWalletNotes : listHashNotes)(result, context.getChainName),
    ...listGaps(result, context.getChainName),
  ];
  const nextPage = wallet?.nextLimit && {
    href: `#${new URLSearchParams({ query: context.query, limit: wallet.nextLimit })}`,
  };
  return [
    createSection(
      "Messages",
      messages.length > 0 ? renderMessageList(result, context) : null,
      nextPage && createElement("a", nextPage, "Show older messages"),
      ...notes.filter(Boolean).map((note) => createElement("p", {}, note)),
    ),
  ];
}
