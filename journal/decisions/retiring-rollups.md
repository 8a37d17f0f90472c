# A rollup that retires

This is a design. Nothing of it is built.

## Problem

In a trial, governors could only freeze a departing member's rollup. Messages to it then wait for ever, and its holders cannot withdraw, even by force.
Until this exists, the rollup must keep running, with other members' verifiers if need be, until its holders have withdrawn. An idle rollup makes no blocks, so that costs only its state.

## Design

| Phase | Starts | Rule |
|---|---|---|
| Closed | At once, by governors | Headers list the rollup, and sends to it revert, as for a freeze. It keeps executing and committing, so its users can still leave by themselves |
| Draining | After `verifier_change_delay` | It refuses its own sends too, and consumes only deliveries. Each message in flight gets its one outcome by the present rules |
| Retired | By a block that proves, from all chains' channel records, that every queue to and from it is consumed, and that every chain has committed a block whose anchor shows the closure | Its last commitment is final. Settlement moves its balance of each asset to the ledger |

A holder then calls the ledger's gateway with a state proof under that commitment. The ledger marks the key as claimed and pays, from a pool that starts at the moved balance.
The pool keeps a corrupt rollup within its own funds, although its holders would then be paid in order of arrival.

| Rejected | Why |
|---|---|
| Let the sources refund what the rollup has not consumed | It would serve a rollup whose nodes are gone, but a source cannot tell which returns the rollup has paid, and both chains need a new kind of entry |
| Let the rollup send every balance to the ledger | The trie has only hashes of the addresses. 300,000 wallets would also take ten full reports |

## What stands in the way

| Obstacle | Size |
|---|---|
| A contract's address has no key, and the ledger has no contracts. So the funds of every Safe, pool and vault are lost at the last step, which governors cannot undo | The reason that it is not built. It needs either a ledger that runs the rollup's code, or a rule that keeps the rollup alive while contracts hold anything |
| Nobody serves proofs once the rollup's nodes are gone | The last snapshot must stay certified for ever, and a tool must build a proof from its parts |
| One frozen or stopped rollup keeps any other from retiring, because it cannot show that it has seen the closure | As for the old escrow. It needs a waiver like `AbandonHistory` |
| The ledger's execution reads only headers and the registry | The registry must record the last state root and the moved balances |
| The supply promise, the audit, `interlane supply` and statements count each chain's own balances | Each needs a term for the unclaimed pool, and must stop asking the retired chain |

The proof of the drained queues is small: a [statement](statements.md) already checks all chains' channels at one height.
