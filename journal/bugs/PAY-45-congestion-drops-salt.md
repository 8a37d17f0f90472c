# PAY-45: while the price moved, transfers had no salt

Found by a model tester of PAY-43's fix, with `5-congestion-drops-salt.mjs`.

**Symptom.** With a raised base fee and endpoints at different distances, each send took 9 s, and two processes' equal transfers shared a receipt: of 9 successes, 5 paid.

**Cause.** No two endpoints quoted the same fee cap, so the fill failed. viem then chose the limits itself.

**Fix.** Such a fill is repeated with the median estimate and price. The salted fill names all limits, so endpoints agree on it.

**Test.** "equal transfers of two processes have different hashes while the endpoints quote different fees" in `transport.test.ts`, which failed before the fix. The case passes.

**Cost.** Three more requests after a disagreement. In the case a send takes 2.5 to 3.2 s, against the tester's 0.8 s without a backlog.
