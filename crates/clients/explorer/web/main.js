/** Routes between the front page and search results, and keeps the visible one current. */

import { createElement, formatDuration, setChildren, shortenHash } from "./elements.js";
import { renderOldSections, renderStalls } from "./outages.js";
import { renderOverview } from "./overview.js";
import { EMPTY_RESULT, isResultFinal, mergeResults, renderResult } from "./results.js";
import { createTraceLink, isTraceFinal, renderTrace } from "./trace.js";

const REFRESH_INTERVAL_MS = 1000;
/** The first request starts the server's samplers, so the second follows soon. */
const FIRST_REFRESH_MS = 200;
const SEARCH_REFRESH_MS = 2000;
const OVERVIEW_TIMEOUT_MS = 3000;
/** Each of a search's stages can wait once for the request timeout of a hung chain. */
const SEARCH_TIMEOUT_MS = 90_000;
/** A search result that can change counts as old after this long, plus two refresh intervals. */
const MAX_RESULT_AGE_MS = 6000;

/** The server's last overview, its time of arrival, and whether the request after it failed. */
const server = { overview: null, receivedMs: Date.now(), hasFailed: false };
/** The current search. `result` is absent until the first answer. */
let search = { query: "" };
let navigation = new AbortController();

const getChainName = (chainId) =>
  server.overview?.chains.find(([id]) => id === chainId)?.[1] ??
  (server.overview ? `chain ${chainId} (not in the explorer's network file)` : `chain ${chainId}`);
/** A search asks every chain, so it is repeated less often on a large network. */
const getSearchIntervalMs = () => Math.max(SEARCH_REFRESH_MS, 2 * (server.overview?.intervalMs ?? 0));
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

async function fetchJson(path, signal) {
  const response = await fetch(path, { signal });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response.json();
}

function renderSearch(overview) {
  const { query, result, trace, inputError } = search;
  if (inputError) return [createElement("p", { class: "problem", role: "alert" }, inputError)];
  if (trace) return renderTrace(trace, getChainName);
  if (!result || (!overview && !server.hasFailed)) return ["Searching…"];
  const hasRoute = !result.wallet && (result.transaction || result.messages.some(({ status }) => status !== "pending"));
  const sections = renderResult(result, { query, getChainName, baseTimeMs: overview?.base?.headTimestampMs });
  return [...sections, hasRoute ? createTraceLink(query) : null];
}

/** Draws the page from the last answers. It also runs without new ones, so that their age shows. */
function renderPage() {
  const silenceMs = Date.now() - server.receivedMs;
  const overview = server.overview && { ...server.overview, nowMs: server.overview.nowMs + silenceMs };
  const problems = overview ? renderStalls(overview, getChainName) : [];
  if (server.hasFailed) {
    const text = `The explorer has not answered for ${formatDuration(silenceMs)}, so this page is that old. Retrying.`;
    problems.unshift(createElement("p", {}, text));
  }
  if (search.query) {
    const ageMs = Date.now() - search.updatedMs;
    if (search.result && !isResultFinal(search.result) && ageMs > MAX_RESULT_AGE_MS + 2 * getSearchIntervalMs()) {
      problems.push(createElement("p", {}, `This result is from ${formatDuration(ageMs)} ago. Retrying.`));
    }
    setChildren("result", ...renderSearch(overview));
  } else if (overview) {
    problems.push(...renderOldSections(overview, getChainName));
    renderOverview(overview, getChainName);
  }
  if (overview)
    setChildren("network", `Network ${shortenHash(overview.networkId)}, ${overview.chains.length - 1} rollups`);
  setChildren("errors", ...problems);
}

async function pollOverview() {
  for (let isFirst = true; ; isFirst = false) {
    if (isFirst || !document.hidden) {
      const overview = await fetchJson("api/overview", AbortSignal.timeout(OVERVIEW_TIMEOUT_MS)).catch(() => null);
      const isOtherNetwork = overview && server.overview && overview.networkId !== server.overview.networkId;
      Object.assign(server, { hasFailed: !overview }, overview && { overview, receivedMs: Date.now() });
      // What was proved on a devnet that has been wiped says nothing about its successor.
      if (isOtherNetwork) search = { query: "" };
      (isOtherNetwork ? showPage : renderPage)();
    }
    await sleep(isFirst ? FIRST_REFRESH_MS : REFRESH_INTERVAL_MS);
  }
}

/** Repeats a search until its result is final. After a failure, the last result stays. */
async function pollSearch(state, parameters, signal) {
  for (let isFirst = true; !signal.aborted; isFirst = false) {
    try {
      if (isFirst || !document.hidden) {
        const requestSignal = AbortSignal.any([signal, AbortSignal.timeout(SEARCH_TIMEOUT_MS)]);
        const result = await fetchJson(`api/search?${parameters}`, requestSignal).catch((error) =>
          error.status === 404 ? EMPTY_RESULT : Promise.reject(error),
        );
        Object.assign(state, { result: mergeResults(state.result ?? EMPTY_RESULT, result), updatedMs: Date.now() });
      }
    } catch (error) {
      if (error.status === 400) state.inputError = error.message;
    }
    renderPage();
    if (state.inputError || (state.result && isResultFinal(state.result))) return;
    await sleep(getSearchIntervalMs());
  }
}

/** Repeats a trace until each hop has a status. */
async function pollTrace(state, parameters, signal) {
  while (!signal.aborted) {
    try {
      const requestSignal = AbortSignal.any([signal, AbortSignal.timeout(SEARCH_TIMEOUT_MS)]);
      Object.assign(state, { trace: await fetchJson(`api/trace?${parameters}`, requestSignal), inputError: null });
    } catch (error) {
      if (!state.trace && error.status) state.inputError = error.message;
    }
    renderPage();
    if (state.trace && isTraceFinal(state.trace)) return;
    do await sleep(getSearchIntervalMs());
    while (document.hidden && !signal.aborted);
  }
}

function showPage() {
  navigation.abort();
  navigation = new AbortController();
  const parameters = new URLSearchParams(location.hash.slice(1));
  const [query, cursor, view] = [parameters.get("query") ?? "", parameters.get("cursor"), parameters.get("view")];
  search =
    query === search.query && cursor === search.cursor && view === search.view ? search : { query, cursor, view };
  document.title = query ? `${shortenHash(query)} · Interlane explorer` : "Interlane explorer";
  document.getElementById("query").value = query;
  document.getElementById("overview").hidden = query !== "";
  document.getElementById("result").hidden = query === "";
  renderPage();
  if (query) (view === "trace" ? pollTrace : pollSearch)(search, parameters, navigation.signal);
}

document.getElementById("search").onsubmit = (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${new URLSearchParams({ query: document.getElementById("query").value.trim() })}`);
  showPage();
};
document.getElementById("heat-metric").onchange = renderPage;
window.onhashchange = showPage;
showPage();
pollOverview();
setInterval(
  () => !document.hidden && Date.now() - server.receivedMs > 2 * REFRESH_INTERVAL_MS && renderPage(),
  REFRESH_INTERVAL_MS,
);
