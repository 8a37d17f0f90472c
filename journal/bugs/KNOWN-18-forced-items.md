# KNOWN-18: a faulty validator's forced items, and their cost to a rollup

**Found** in the journal's own admissions (`003-base-ledger-as-a-chain.md`, `004-forced-items.md`), which a model tester of 8b6a3d3 collected.

## A faulty validator includes unpaid items: narrowed, and the rest follows from the design

A proposer could put any transactions, with 1,000,000,000 gas, into a rollup's batch. Validators now vote against a batch that has a
transaction without a forcing call in the same block, or more than 462,028,800 gas. Test: `a_proposal_neither_voids_a_batch_nor_forces_a_transaction_without_a_call`.

It can still sign those calls with an empty account. Voters have no ledger state, and a vote that waited for their ledger nodes would halt the log
whenever two of those lag. The gain is small: paying for the largest batch takes about 15,000,000 gas on the ledger, and a real base layer's producer
pays such a fee to itself. The items still need signatures or proofs, pay for their gas on the rollup, and fill only that validator's own blocks.

## One forced item in each block doubles a rollup's work: a matter of speed

A forced block displaces the previews that nodes have executed, so they execute those again. On a devnet with 80,000,000 gas a second of computation, and
up to 27 forced transfers a second, the verifiers used 4.6 s of CPU in 10 s instead of 3.7 s. A transfer's median stayed at 310 ms, and its maximum rose from 451 to
1,050 ms. That is one run, on an overloaded machine. A node that is behind executes ordered input first, so the repeated work takes only idle time.
