# SIMD signatures that libraries check

## Problem

Signatures are the largest CPU cost of a transaction. Our AVX-512 IFMA recovery was five to ten times as fast as libsecp256k1, but
off, because its arithmetic is unaudited and a wrong sender moves funds ([sender-recovery.md](sender-recovery.md)). Every verifier runs the same
code, so a quorum gives no protection against a bug in it.

## Options

| Option | Verdict |
|---|---|
| Cross-check a sample with libsecp256k1 | Not built. One forgery is enough |
| Unchecked SIMD on one verifier of three | Not built. It uses up the one tolerated liar |
| SIMD sums the terms of the hint equation, and never sees the hashes | Prototyped: about 3 µs a hint. **Unsafe**, see below |
| **The same, on points that libraries have blinded** | Built |

## The design

A hint claims a signature's key `Q` and its nonce point `R`. It is true exactly if `R - (r/s) Q = (z/s) G`. For secret random 64-bit `a`, one equation covers a batch:

    sum(a R) - sum((a r/s) Q) = sum(a z/s) G

Write the left side as `sum(k_j P_j)`. The process holds a secret uniform `t_j` and `t_j G` for each index `j`.

| Step | Computed by |
|---|---|
| Ranges of `r` and `s`, low `s`, the parity of `R`, both points on the curve, all scalars | `ark-ff`, `ark-ec` |
| `P'_j = P_j + t_j G` | The affine formula on `ark-ff`, [with one inversion for all](transaction-cost.md#signatures); `t_j G` by libsecp256k1 |
| `X = sum(k_j P'_j)` | **The kernel**: Pippenger's method |
| `Y = (sum(a z/s) + sum(k_j t_j)) G` | libsecp256k1 |
| `X == Y` | `ark-ec` |

A node that admits a transaction, or has no hint for it, lets the kernel recover one, and checks it like anybody's hint. That holds in every role, and in replay and audits,
so there is no unchecked sender that could be reused. libsecp256k1 decides each signature for which the kernel has no answer, and all of them if a check fails. So the kernel can never
declare a signature invalid either.

## Safety argument

Let `D` be the kernel's error, `X - sum(k_j P'_j)`, and `E_i = R - (r/s) Q - (z/s) G` the error of claim `i`. The check passes exactly if `D + sum(a_i E_i) = 0`.

1. **A right kernel** has `D = 0`. With any `E_i` nonzero, at most one of the 2^64 values of `a_i` passes.
2. **A wrong recovery** is just a false hint.
3. **A wrong sum** passes only if `D` is exactly `-sum(a_i E_i)`. The `t_j` are independent and uniform, so the `P'_j` are too, whatever the `P_j` are. The kernel's input therefore tells it nothing of
   the points or the hashes, only the ratios `r/s`. A forger chooses the `E_i` without knowing `a` or `t`.
   - If the kernel drops, repeats, negates or confuses terms, or misreads a scalar, `D` is a nonzero combination of the `P'_j`, and so uniformly random.
   - A fault in the field arithmetic depends on uniformly random coordinates, so a forger cannot aim at it. It gives a point that is unrelated to the `E_i`, and usually off the curve.
   - A constant or degenerate result is not `Y`, which is uniformly random and never the point at infinity.

What would pass is a kernel that computes the right sum and then adds `k_j` times a point that the forger knows. That is a back door, and no check of this kind can exclude one. The rest of step 3
is an argument about accidental faults, not a proof. It also relies on these:

- The kernel keeps no state and is safe Rust, so it cannot read `t` or change the libraries' data.
- The `t_j` are reused between checks. They never leave the process, and with a right kernel no result depends on them. Their use is not constant-time, but knowing them helps only together with a faulty kernel.
- A panic in the kernel is caught, and counts as a failed check. An endless loop in it would hang the node, and accept nothing.
- Our own code around the libraries, about 100 lines in `hints.rs`, `blinded_check.rs` and `residues.rs`, is trusted, as the library check already was.

## Review

A model that had not written the code reviewed this argument independently, and found that it holds. Two changes followed from that review:

| Finding | Change |
|---|---|
| A panic in the kernel aborted the process. Every verifier runs the same kernel, so one input could have stopped them all | Both kernel calls catch a panic and fall back. `panic_in_the_kernel_causes_only_a_fallback` plants one in each |
| Nothing alerted on `interlane_simd_faults_total`, so a faulty kernel could have run unnoticed | The alert `InterlaneSimdFault` |

## The prototype's argument was wrong

It held that a faulty kernel would have to hit an unpredictable point, because it never sees `z`. But the forger knows `z`, and can put it into the kernel's input. If a bug loses the term of `Q`,
then `R = kG` and `s = z/k` pass with **any** victim's key. Honest batches that meet the bug merely fall back, so nobody would notice it. A bug that takes another term's point works likewise.
`forgery_for_a_kernel_that_loses_or_confuses_a_term_is_refused` makes both forgeries, and shows that they pass without blinding and fail with it. One `t` for all points would stop only the first.

## Machine checks

A first proof worked on a Python transcription of the field code, which could drift from it. `build.rs` now copies the kernel's source without its CPU attributes, and the tests compile that twice:

- **On symbolic instructions**, which carry bounds and a polynomial. For all inputs, each field operation is congruent modulo `p`, a reduction restores the limb bounds, and no point formula overflows a limb.
  It detects a planted lost carry and a planted overflow. It does not cover the scalars, the tables or the extraction of a lane, which only the check above and the differential tests do.
- **On emulated instructions**, so the differential tests and four planted arithmetic bugs run on any CPU.

The AVX2 kernel is the same source with other limb products ([throughput.md](throughput.md)). Those have differential tests, and no symbolic proof.

## Cost

µs for each signature with distinct keys, on an idle 8-core virtual machine (AMD EPYC); three runs of `cargo bench -p interlane-recovery`. The machine's speed varied by half between them.
Plain recovery took 47 to 67, and 51 to 73 with a hint for others.

| Batch | Admission | No hints | True hints | One false hint | True hints without SIMD (one run) |
|---|---|---|---|---|---|
| 4 | 67, 49, 69 | 67, 47, 62 | 46, 32, 41 | 108, 78, 105 | Not used |
| 8 | 38, 27, 37 | 38, 26, 40 | 28, 20, 30 | 66, 55, 71 | Not used |
| 32 | 22, 16, 25 | 22, 16, 22 | 13, 9.0, 13 | 35, 26, 38 | 48 |
| 128 | 18, 14, 21 | 19, 13, 21 | 8.9, 6.3, 8.8 | 28, 19, 27 | 33 |
| 400 | 18, 12, 15 | 18, 12, 17 | 7.4, 4.8, 8.4 | 25, 16, 26 | |

A check has a fixed cost of about two plain recoveries, so hints are checked from 4, and the kernel recovers from 5. A false hint costs one failed check: 1.4 to 1.5 times the cost
without hints at 400, and about twice at worst. We estimated 1 µs a signature for the blinding, and did not measure it alone; the prototype's 2.7 to 3.3 µs are from another machine.
