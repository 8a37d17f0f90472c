/** Routes between the front page and search results, and keeps the visible one current. */

import { createElement, setChildren, shortenHash } from "./elements.js";
import { renderResult } from "./messages.js";
import { renderOverview } from "./overview.js";

const REFRESH_INTERVAL_MS = 1000;
/** The first request starts the server's samplers, so the second follows soon. */
const FIRST_REFRESH_MS = 200;
const SEARCH_REFRESH_MS = 2000;

let overview;
let navigation = new AbortController();

const getChainName = (chainId) => overview?.chains.find(([id]) => id === chainId)?.[1] ?? `chain ${chainId}`;

async function fetchJson(path, signal) {
  const response = await fetch(path, { signal });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response.json();
}

/** Returns the delay until the next refresh. */
async function refreshOverview(signal, isFirst) {
  try {
    overview = await fetchJson("api/overview", signal);
    renderOverview(overview, getChainName);
    setChildren("network", `Network ${shortenHash(overview.networkId)}, ${overview.chains.length - 1} rollups`);
    setChildren(
      "errors",
      ...Object.entries(overview.errors).map(([section, cause]) => `Cannot refresh ${section}: ${cause}\n`),
    );
  } catch (error) {
    if (!signal.aborted) setChildren("errors", `Cannot refresh the page: ${error.message}`);
  }
  return isFirst ? FIRST_REFRESH_MS : REFRESH_INTERVAL_MS;
}

/** Returns the delay until the next refresh, or null if the result cannot change. */
async function refreshResult(signal, query) {
  try {
    overview ??= await fetchJson("api/overview", signal);
    const result = await fetchJson(`api/search?${new URLSearchParams({ query })}`, signal);
    const openStates = [...document.querySelectorAll("details")].map(({ open }) => open);
    setChildren("result", ...renderResult(result, getChainName));
    document.querySelectorAll("details").forEach((details, index) => (details.open = openStates[index]));
    return result.messages.length === 1 && result.messages[0].waitingFor ? SEARCH_REFRESH_MS : null;
  } catch (error) {
    if (!signal.aborted) setChildren("result", createElement("p", { class: "problem", role: "alert" }, error.message));
    return [400, 404].includes(error.status) ? null : SEARCH_REFRESH_MS;
  }
}

async function showPage() {
  navigation.abort();
  navigation = new AbortController();
  const { signal } = navigation;
  const query = new URLSearchParams(location.hash.slice(1)).get("query") ?? "";
  document.getElementById("query").value = query;
  document.getElementById("overview").hidden = query !== "";
  document.getElementById("result").hidden = query === "";
  setChildren("errors");
  setChildren("result", "Searching…");
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    let delayMs = REFRESH_INTERVAL_MS;
    if (isFirst || !document.hidden)
      delayMs = await (query ? refreshResult(signal, query) : refreshOverview(signal, isFirst));
    if (delayMs === null) return;
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
}

document.getElementById("search").onsubmit = (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams({ query: document.getElementById("query").value.trim() })}`);
  showPage();
};
document.getElementById("heat-metric").onchange = () => overview && renderOverview(overview, getChainName);
window.onhashchange = showPage;
showPage();
