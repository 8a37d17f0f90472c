/** Describes outages, and the age of the data that the page shows meanwhile. */

import { createElement, formatDuration } from "./elements.js";

/** A sample may take this long on top of two intervals before its data counts as old. */
const SAMPLE_ALLOWANCE_MS = 4000;
const SECTION_NAMES = { nodes: "node health", channels: "channel", supply: "supply" };
const MAX_NAMED_CHAINS = 8;

export function formatChains(chainIds, getChainName) {
  const remainder = chainIds.length > MAX_NAMED_CHAINS ? ` and ${chainIds.length - MAX_NAMED_CHAINS} more` : "";
  return chainIds.slice(0, MAX_NAMED_CHAINS).map(getChainName).join(", ") + remainder;
}

/** Returns a suffix with the age of the data of `section`, which is empty while that is current. */
export function describeAge({ sampledMs, nowMs, intervalMs, errors }, section) {
  const ageMs = nowMs - (sampledMs[section] ?? nowMs);
  const maxAgeMs = SAMPLE_ALLOWANCE_MS + (section === "supply" ? 4 : 2) * intervalMs;
  return ageMs > maxAgeMs || (ageMs > 0 && section in errors) ? ` ${formatDuration(ageMs)} ago` : "";
}

/** Returns a paragraph for each stalled part of the network. */
export function renderStalls({ stalls, nowMs }, getChainName) {
  const descriptions = {
    baseHalted: (_, duration) =>
      `The base layer has finalized nothing for ${duration}. No payment completes until it does.`,
    unavailable: (chains, duration) => `No node of ${chains} has been ready for at least ${duration}. Retrying.`,
    unfinalized: (chains, duration) =>
      `Blocks of ${chains} have waited ${duration} for finality. Their payments stay pending.`,
    unordered: (chains, duration) =>
      `No sequencer has ordered the waiting transactions of ${chains} for at least ${duration}. They can still execute.`,
  };
  return Object.entries(descriptions).flatMap(([kind, describeStall]) => {
    const matches = stalls.filter((stall) => stall.kind === kind);
    if (matches.length === 0) return [];
    const chains = formatChains(
      matches.map(({ chain }) => chain),
      getChainName,
    );
    const duration = formatDuration(nowMs - Math.max(...matches.map(({ sinceMs }) => sinceMs)));
    return [createElement("p", {}, describeStall(chains, duration))];
  });
}

/** Returns a paragraph for each section of the front page whose data is old or missing. */
export function renderOldSections(overview, getChainName) {
  const omitted = formatChains(overview.omittedChains, getChainName);
  const paragraphs = Object.entries(SECTION_NAMES).flatMap(([section, name]) => {
    const [age, cause] = [describeAge(overview, section), overview.errors[section]];
    if (!age && !cause) return [];
    const text = age ? `The ${name} data is from${age}. Retrying.` : `There is no ${name} data yet. Retrying.`;
    return [createElement("p", { title: cause ?? "" }, text)];
  });
  return omitted ? [...paragraphs, createElement("p", {}, `The channels of ${omitted} are not counted.`)] : paragraphs;
}
