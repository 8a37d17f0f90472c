# Simulating a route before it is signed

## Problem

A model bought from the example shop with a wrong price, and with 50,000 gas. Both quotes were ordinary, and both sends paid their fee and came back. The default of 500,000 gas was a guess that the
sender pays for in full, and the estimate of `receiveMessage` reverted with `NoCurrentMessage`.

## Who walks the route

| Option | Verdict |
|---|---|
| The client, with one call for each hop | Each SDK would repeat the logic, and other tools would get nothing |
| A node that hosts all chains | Only a full replica does |
| **The source's node, which asks a node of each other chain** | One call from any tool. It needs one new peer method, which old nodes refuse |

A trace of the past is walked by the client instead, because the command line and the explorer share that code, and each hop is a plain look-up.

## Coming back to a chain

A return needs the state that its send has left, such as the callback's key. A session on the remote node would hold memory for a stranger. So each request has all earlier entries of that chain, and runs them again:
quadratic, within 32 hops and a deadline. A message's id depends on its nonce, so all of a chain's requests name the block of the first.

That block is the newest speculative one. The first draft took the finalized one, with which a node that is a moment behind would report a contract that was just deployed as missing, and so stop a good send. A later
request waits for that block's finality.

## What clients do with it

- The gas limit is the estimate of the recipient's call, with the scenarios of [other estimates](calls-and-estimates.md), times 1.25, plus 20,000 for a slot that others clear meanwhile. The margin is a judgement, not a measurement.
- Only the send's own message stops it. The shop's cashback can fail while the purchase succeeds.
- Two nodes are asked, and the more favorable answer counts. One liar can therefore neither stop a send nor starve it of gas, while the other answers. It can raise the gas limit, up to 8,000,000, and hide a failure.
- Without a simulation the send goes on, because a message to an unavailable rollup is valid. Plain payments are not simulated, because they cannot revert.

[tracing.md](tracing.md#measurements) has the response times.
