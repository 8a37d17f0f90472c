# Naming another member's failing node

## Problem

In a model's trial as an operator, one member's verifier was paused while payments continued. No metric or log of any other member named it, although its rollups had no spare verifier left.
Each member scrapes only its own hosts, and metrics listen on loopback. The next failure, or a routine restart by another member, would have stopped those rollups.

## Options

| Option | Verdict |
|---|---|
| Members scrape each other | Every member would open a further port to 39 others, and keep a list of targets in step with the registry |
| Derive it from the work: votes, attestations and storage signatures | It cannot be faked, but an idle rollup has no attestations, a spare sequencer does nothing, and a certificate holds only the fastest quorum. Only validators and batchers would see it, each a part |
| Heartbeats in the log | One agreed view, but new rules, and silence exactly when the log halts |
| Every node probes every other, always | 200 nodes would hold 40,000 connections, also on devnets and in benchmarks |
| **A round of probes after each scrape, on new connections** | Chosen. It costs nothing where nobody reads it, and needs no setting |

A probe asks for the node's readiness on its peer port. The answer is one bit, because the port is public and the reason can name local paths. A new connection also tests the listener, and does not disturb the
node's own connections, which its readiness counts. Probes start 25 ms apart, so that a round is no burst of handshakes. The scrape does not wait for them: a silent node takes 3 s.

The registry of a round comes from one random validator, with a proof, and the prober keeps the newest. So it works while the log is halted. Most nodes then report that they are not ready, which is why
"unreachable" is a separate series and alert. The series are rendered by a fresh recorder for each round, since the process's recorder cannot forget a removed node.

## Evidence

`member-health.test.ts` pauses a validator, a storage node, a verifier and a sequencer of two members. It scrapes a third member's node of each of the six roles, evaluates `deploy/alerts.yml` on those series with `promtool`,
and reads the explorer in a browser.

In one run with a real Prometheus that scraped three nodes every 5 s, a verifier and a validator were paused. After 71 s, of which 60 are the rules' `for`, exactly six alerts fired: the two nodes, the validators, and the verifiers of the three rollups.
The CPU of a round was not measured.

## What remains

A node that lies about its readiness is not found, nor one that is ready but slow; `interlane_log_slow_leader_skips_total` covers slow validators. Relayers have no listener.
