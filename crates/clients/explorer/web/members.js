/** The members' failing nodes, and the groups that tolerate no further failure. */

import { createElement, createTable, formatDuration, setChildren, shortenHash } from "./elements.js";
import { formatChains } from "./outages.js";

const ROLE_NAMES = { base: "validator", storage: "storage node" };
const STATE_NAMES = { unready: "not ready", unreachable: "no answer" };

/** Returns one paragraph for all groups with the same problem and the same failing members. */
function renderGroups(groups) {
  const namesByProblem = new Map();
  for (const { name, spareCount, failingMembers } of groups.filter((group) => group.spareCount <= 0)) {
    const cause = failingMembers.length > 0 ? ` Failing: ${failingMembers.join(", ")}.` : "";
    const key = JSON.stringify([spareCount < 0 ? "No quorum" : "No spare node", cause]);
    namesByProblem.set(key, [...(namesByProblem.get(key) ?? []), name]);
  }
  return [...namesByProblem].map(([key, names]) => {
    const [problem, cause] = JSON.parse(key);
    return createElement("p", { class: "failing" }, `${problem} in ${formatChains(names, String)}.${cause}`);
  });
}

export function renderMembers({ members: { nodes, groups }, membersProbedMs, nowMs }) {
  const failing = nodes.filter(({ state }) => state !== "ready");
  const countMembers = (list) => new Set(list.map(({ member }) => member)).size;
  const summary = `${countMembers(nodes) - countMembers(failing)} of ${countMembers(nodes)} without a failing node`;
  setChildren("member-count", nodes.length > 0 ? `${summary}, ${formatDuration(nowMs - membersProbedMs)} ago` : "");
  if (nodes.length > 0 && nodes.every(({ state }) => state === "unreachable")) {
    const text = "No node answers on its peer port. The network is down, or the explorer's host cannot reach it.";
    return setChildren("members", createElement("p", { class: "failing" }, text));
  }
  const rows = failing.map(({ member, role, address, nodeId, state }) => [
    member,
    ROLE_NAMES[role] ?? role,
    address,
    shortenHash(nodeId),
    STATE_NAMES[state],
  ]);
  const emptyText = nodes.length > 0 ? `All ${nodes.length} nodes of the registry are ready.` : "Loading…";
  const table = createTable(["Member", "Role", "Address", "Key", "Problem"], rows, emptyText);
  setChildren("members", ...renderGroups(groups), table);
}
