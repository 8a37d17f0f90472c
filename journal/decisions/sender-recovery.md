# Sender recovery

SIMD has since become the default, behind a check: [checked-simd.md](checked-simd.md).

## Problem

Four nodes each recover every transaction's sender, at 42 to 72 µs, against a few µs in the EVM. That is 5 to 9 cores at
30,000 tx/s and 15 to 26 at 90,000. In a profile of a verifier under the reference mix, libsecp256k1 had 42% of the
samples. Every verifier must still check every signature itself.

## Options

All three were built.

1. **Plain recovery** with libsecp256k1.
2. **Hints** (4b18a7a). The admitting node passes on the public key and the `y` of `R`. The others check a random linear
   combination of the signature equations with one `ark-ec` multi-scalar multiplication. Batches of all chains in one
   announcement are pooled, and a repeated sender is one term.
3. **Eight recoveries at once** in AVX-512 IFMA lanes (22c9bfc). It needs no hints, and gains from two signatures on. Its
   field and curve arithmetic is our own. The one crate found that does this was slower than libsecp256k1.

## One core

µs per signature with distinct keys, on an 8-core virtual machine; three alternating runs of `cargo bench -p interlane-recovery`.

| Batch | Plain | Hints | SIMD |
|---|---|---|---|
| 8 | 45 to 68 | not used | 7.6, 7.8, 8.5 |
| 32 | | 57, 62, 68 | 6.7, 6.9, 7.7 |
| 64 | | 49, 49, 58 | 6.2, 6.6, 7.5 |
| 128 | | 43, 43, 46 | 6.4, 6.5, 7.5 |
| 256 | | 32, 34, 35 | 6.3, 6.3, 7.4 |
| 1,024 | | 23, 27, 31 | 6.4, 6.5, 7.5 |

The estimate for SIMD, made before writing it, was 2,500 field multiplications of about 55 cycles for eight lanes, or 5 µs.
On a quiet core it measured 5.0 to 5.9. Hints were first used from 32 signatures; the table moved that to 48.

## Whole network

All 13 nodes on one 8-core virtual machine, one binary with the method switched, three runs each in rotation.

| Load | Method | Verifiers, cores | Operators, cores | p99, ms |
|---|---|---|---|---|
| One rollup, 12,000 tx/s | plain | 4.35, 4.37, 4.27 | 1.59, 1.67, 1.63 | 959, 1,000, 1,130 |
| | hints | 3.35, 3.31, 3.03 | 1.86, 1.81, 1.65 | 637, 586, 690 |
| | SIMD | 2.57, 2.49, 2.59 | 1.15, 1.18, 1.20 | 416, 369, 419 |
| 40 rollups, 7,500 tx/s (cross-rollup p99) | plain | 3.30, 3.20, 3.27 | 1.71, 1.70, 1.71 | 1,562, 1,535, 1,637 |
| | hints | 2.90, 2.91, 2.93 | 1.81, 1.80, 1.79 | 1,535, 1,385, 1,633 |
| | SIMD | 2.33, 2.38, 2.33 | 1.52, 1.61, 1.57 | 1,245, 1,117, 1,337 |

The machine was close to saturation, so latency follows CPU. The first plain run of the first load failed to bind a port and
was repeated last. A second machine gave the same order of CPU (verifiers 4.0, 3.1 and 2.2 cores), but no clear p99 gain
from hints (549 to 670 ms against 424 to 685).

The comparison at 30,000 tx/s on 32 cores failed: other work held more than 20 of the cores, so every method was starved.
It was not run at 90,000.

## Decision

**Hints are the default.** They save 16% of the rollup nodes' CPU on a busy rollup and 5% on the thinly spread mix, and
stand on libraries. The gain grows with the batch, so with load.

**SIMD saves 38% and 21%, and is off.** It was the default for a few commits. Then it became the `simd-recovery` feature,
because a wrong sender moves funds and nobody has audited this arithmetic. It is built to fail safely: incomplete additions
end in `z = 0`, a result counts only if it lies on the curve, and libsecp256k1 decides every lane without a result. That
does not cover a mistake in the scalars, which only the differential tests do.

## Costs, and what did not work

- Hints add 97 bytes to a transaction on its way to the batcher and from there to four nodes. The first plan put them in
  the batch. They travel beside it instead, so storage, the log and the consensus formats are unchanged. The price is that
  a batch fetched from storage has none: catching up and auditing pay for plain recovery.
- The admitting node pays about 10% more, because libsecp256k1 does not return the `R` that it decompresses.
- One false hint sends its whole task back to plain recovery, so a lying batcher can about double the cost.
- Splitting each key's scalar with the curve's endomorphism, to make all scalars 128 bits, should have helped. At 256
  signatures it gave 36 µs against 37 (one run, busy machine), and was dropped.

## A cheaper check, still on libraries

At 30,000 tx/s the check took 2.9 of the verifiers' 9.5 cores, 32 µs a transaction. The aim was 10 to 15 µs.

µs per signature for the multi-scalar multiplication alone, with distinct keys: the lowest thread CPU time of nine
alternating runs, on a busy 32-core machine. "Split" halves each key's scalar with the curve's endomorphism. The last
column and the `fiat-crypto` row come from a second series.

| Library | 32 | 80 | 330 | 1,000 | 330, split | 330, split, 64-bit coefficients |
|---|---|---|---|---|---|---|
| `ark-ec` 0.6 | 59 | 35 | 25 | 20 | 21 | 18 |
| `halo2curves` 0.10, `msm_serial` | 68 | 44 | 32 | 29 | 30 | 27 |
| `multiexp` 0.5 on `k256` | 53 | 33 | 26 | 20 | 22 | 21 |
| `ark-ec` on the field of `crypto-bigint` | 69 | 44 | 30 | 24 | 24 | 22 |
| `ark-ec` on the field of `fiat-crypto` | | 42 | 29 | | 20 | 20 |
| `ark-ec` on the field of `crrl` | 41 | 25 | 18 | 14 | 14 | 13 |
| libsecp256k1's private function, which splits by itself | 35 | 21 | 17 | 14 | | 13 |

Only the last two reach the aim, and each would save about 0.5 more cores. `crrl` calls itself a research library, to be
used at one's own risk. libsecp256k1's function is `static`, so it needs a copy of the C source and a C file of our own.
Neither was taken. Constantine's Rust bindings are not on crates.io. Batched affine additions would be curve
arithmetic of our own.

What was changed:

- **Split scalars**, with `ark-ec`'s own decomposition. The earlier trial above, one run on a busy machine, was misleading:
  half of the library's time went into summing buckets, and short scalars halve their number.
- **64-bit coefficients from the operating system**, instead of 128 bits from a hash of the inputs. Hashed coefficients
  must be long because a liar can search offline. With fresh ones, a false hint passes on one node with probability 2^-64
  for each batch that the liar sends, and a commitment needs k nodes.
  At first this gained nothing, because the library sums scalars below 2^64 in a separate pass. They are now shifted left.
- **Hints from 16 signatures**, not 48. At 8 the check took 46 to 61 µs, and plain recovery 41 to 52.
- **Jobs of up to 400 signatures** on the job threads instead of rayon, at most eight for each chain at a time. Jobs of 680
  cost hardly less. One sender's signatures already share a term within a job.

The whole check, old and new alternately, three runs on a busy machine:

| Batch | 22c56b5 | Now |
|---|---|---|
| 32 | 51, 42, 55 (plain) | 34, 37, 38 |
| 128 | 33, 34, 39 | 25, 26, 25 |
| 340 | 23, 23, 28 | 19, 21, 19 |
| 680 | 22, 25, 25 | 19, 19, 18 |

Together with the larger batches of [batch-schedule.md](batch-schedule.md), a profile at 30,000 tx/s shows 2.1 cores, or 23 µs.

**Admission did not get cheaper.** Recovery took 48 to 55 µs with `secp256k1` 0.31 and 49 to 53 with 0.33, although the
newer C library announces up to 11% less, and 51 to 52 on `crrl`. The hint's second square root is 5 µs. Leaving it out
would move it to each of three verifiers, and so would any smaller hint.

## Whole network at 30,000 tx/s

`lanvale.toml` with 1.2 million wallets for 6 s on 32 cores, not audited. One program (50827cb) with the method switched,
three seeds in rotation.

| Method | Verifiers, cores | Operators, cores | All nodes | Cross-rollup p99, ms |
|---|---|---|---|---|
| Plain | 10.3, 10.2, 10.1 | 5.7, 5.8, 5.5 | 19.1, 18.5, 18.1 | 693, 587, 588 |
| Hints | 6.2, 6.0, 6.6 | 5.8, 6.2, 6.0 | 14.6, 14.8, 15.3 | 588, 606, 579 |
| SIMD | 5.5, 4.8, 5.4 | 4.6, 4.5, 4.6 | 12.7, 11.6, 12.4 | 572, 586, 574 |

The second plain run met 15 cores of other work and served only 78% of the load. A fourth seed replaced it.
Hints save 3.7 cores, and SIMD would save 2.6 more.

## Newer instructions

Compiling for x86-64-v3 gains nothing. In three simultaneous pairs of runs, admission took 50 to 64 µs against 45 to 49 for the
default target, and a check of 340 hints 17 to 18 µs against 18 to 23.
