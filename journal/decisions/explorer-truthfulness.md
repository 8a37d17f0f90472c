# What the explorer may claim

## Problem

In Chromium, a hash that was searched before it executed stayed "not found", an executed payment went back to `sent` when its destination
stopped, and a halted network showed a finality lag of 200 ms. Each is the same mistake: the page showed the absence of an answer as an
answer. Nine new browser tests of these and related cases all fail against 0.4.0.

## Statuses

| Option | Verdict |
|---|---|
| Fail the search if any chain fails | One stopped rollup hides every other payment |
| Remember statuses in the page | A reload loses them |
| Remember them in the server | A restart or an eviction loses them |
| Both, and name the chain that did not answer | Chosen. A message that neither remembers is `outcome unknown`, never `sent` |

A pending message has no proof, so one endpoint could invent a payment of any amount. It now needs two equal reports.

An address's list cannot be proved complete. Endpoints only nominate messages, and each is proved and must involve the address. A plain
union is not enough, because a liar could fill the page with invented newer entries, or backdate a real one. Ranking by the second latest
report was not enough either ([WRONG-61](../bugs/WRONG-61-explorer-list-displaced.md)), so only proved messages count towards the limit.

Nodes index a recipient only on delivery. Indexing it on the source too would add a write to every payment, so the explorer reads the
backlogs instead, which are short unless relayers are down. It says so when it has not read them all.

## Outages

The finality lag was the difference of two timestamps in one stale report. Comparing the header's time with the explorer's clock instead
would raise a permanent alarm under a skewed clock. So a stall is a finalized height that stands still between samples, and the clock
dates only the first sample after an idle period. An idle chain makes no blocks, so a chain stalls only while it has unfinalized ones.

The page ages its data by its own clock, which covers a frozen server.

## Sibling search

We read every request and every sentence of the page for claims that rest on one endpoint or on silence. Also found and fixed: the
transaction rate was the last endpoint's; another network's node counted as healthy; one report from the future could freeze the base
figures for good; a URL's password was published as a node's name; pruned history and a rollup missing from `network.json` read as "no such
payment"; and a contract's revert reason could reorder the page with bidirectional characters.

Block numbers, times and revert reasons are still one node's report, as the page says. Pruned history, reorgs and more than 48 chains have no browser test.
