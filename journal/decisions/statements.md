# Statements at one base height

## Problem

An auditor or a lender wants one proof of a wallet's funds, or of an asset's supply. `interlane balance` proves each chain under the header that its node has just seen, so a payment between rollups
can count twice or not at all. `interlane supply` has no proofs, and the audit's report must be believed.

## Getting all chains at one height

A node keeps the trie of its newest finalized state only. Old state is a log of overwritten values, which has no hashes.

| Option | Verdict |
|---|---|
| Ask all nodes for their newest proof, until the heights agree | A busy chain's record changes with nearly every block, and one request can take longer than a block |
| Keep the trie of each 256th height, whose records validators can prove | Every node would hold 13 s of replaced trie nodes, also if nobody asks |
| Let an auditor prove its own states | It needs the whole state, which no wallet has |
| Name a height that is still to come. Each node waits, and proves its state as that height is finalized | Chosen. It costs nothing unless it is asked. The lead starts at 200 ms, and doubles after a miss |

Validators prove a record only at the height that changed it. So the client takes every chain's whole record, and rebuilds the header's `chains_root`. A mismatch then names no culprit, and one lying endpoint
could block every statement. The client therefore asks all endpoints of a chain, and takes a record on which two agree. Likewise all channel records of a chain rebuild its outbox root, which shows that none is omitted.

## Value in flight

No tree is indexed by wallet, so only all unconsumed entries prove that none of the wallet's is missing. Each queue's range follows from two chains' records, and so needs a second round of requests.
A proof of a delivery for each queue would repeat a certificate and two paths, and be under a later head. Instead one request for each chain proves all its ranges under the heads at the statement's height,
which a mountain range's stored nodes allow for any earlier length.

A message to another wallet may execute or expire, so neither party's total includes it. Two parties' statements then never count one payment twice.

The supply needs no entries: the escrow is the sum of all chains' sent totals, less the received and the returned ones.

## Measured

`lanvale.toml` at half its rate (15,000 tx/s, 40 rollups, 16 assets, 400,000 wallets), on 12 cores of a shared machine. Eight statements of each kind ran in succession, each timed as a whole command.

| Statement | Creation | Verification | File |
|---|---|---|---|
| A wallet, which held nothing | 290 to 366 ms | 19 to 50 ms | 503 to 556 kB |
| The supply | 315 to 440 ms | 24 to 49 ms | 1.1 to 1.2 MB |

The lead of five blocks is 250 ms of the creation. Every asset's total was equal in all eight statements of the supply, while the escrow varied. The run's cross-rollup p99 was 605 ms; there was no run without statements to compare.
The supply's file is the larger one, because each chain proves three keys for each asset with paths that share nothing. The full reference load was not measured.
