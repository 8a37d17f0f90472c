# WRONG-14: no alert fires for a halt after a restart

**Found** by a model tester of governance at 8b6a3d3, with the case `governance/silent-finality-alert.mjs`. All validators
stopped, two started again, and no critical alert fired.

**Cause.** A validator exports its finalized height from its first live block on, so that a replay does not look like
progress. The rule compared changes of that series, and had no result without it.

**Fix.** The alert also fires if the series has been absent for a minute, which covers all validators being down too.

**Also looked at.** The alert for stalled channels already has a companion for absent relayers.

**Test.** `sdk/typescript/test/support/alert-tests.yml`, which `monitoring.test.ts` runs with `promtool`. It fails on the old rule.

**Cost.** The tests need Prometheus. Operators must load the rules again.
