# STUCK-75: a flood of forwarding calls made payments expire at the minimum price

Found by a model tester of KNOWN-10's fix, `38acfaf`, with `2-forwarding-flood-at-minimum-price.mjs`. No release has it.

**Symptom.** One wallet on each of several rollups sent calls that forwarded their fees, at 85% of the destination's target on each channel. Another user's payments had deadlines of 20 s.

| Program, one run each | Expired payments | Slowest delivery | Highest base fee, from a minimum of 1,000 |
|---|---|---|---|
| Before that fix | 0 of 8 | 5.3 s | 1,275 |
| With it | 5 of 8 | 30.5 s | 1,014 |

**Cause.** The destination counted only the gas whose fee it kept, and no single channel exceeded the target, so no price rose. The delivery window still counted whole gas limits.

**Fix.** That commit is reverted. Any fraction of the forwarded gas has both faults in part, and a second price for messages needs a new field in commitments and headers.
The old bug is the lesser one: it makes a chain dearer while a flood lasts, at a cost that rises too, and stops no delivery.

**Test.** `a_call_that_forwards_its_fee_counts_in_the_load_with_its_whole_gas_limit`, which failed before the revert.

**Cost.** [KNOWN-10](KNOWN-10-cheap-floods.md) is open again, as in `8b6a3d3`.
