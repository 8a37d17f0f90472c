# The duration of CI

`.ci/run` ran its stages in sequence, and `cargo test` ran one test program at a time. Most tests on real processes
wait for blocks and timeouts, so most of 32 cores were idle. The aim was at most 60% of the duration at commit 639ee01,
and 10 minutes if possible, without removing or retrying a test.

## Where the time went

At 639ee01, from an empty `target/`, with other work on the machine for part of the run:

| Stage | Seconds |
|---|---|
| Tools and build | 235 |
| Rust tests, one program at a time | 679 |
| TypeScript tests and promise check | 469 |
| Linters | 142 |
| Total | 1,525; an earlier run took 1,445 |

## Decision

- The build runs once. The Rust tests, the TypeScript tests, the promise check and the doctests then run concurrently,
  and the linters run beside all of them, with their own target directory and the lowest priority.
- cargo-nextest schedules single tests across all programs, the longest first, and names a test that hangs.
- Tests on real processes have one slot for every four cores. Tests in virtual time have a lower priority, because a
  delay cannot change their result.
- Each released archive has its ports in its genesis, which serialized the upgrade tests. Each now gets a network namespace.

## Runs

| Run | Seconds | Longest stage |
|---|---|---|
| Concurrent stages, at a load average of 100 to 250 from other work | 1,005 | Tests in virtual time, 749 s. One test took 709 s, because it ran seven simulation seeds in sequence |
| Each seed on its own thread, in a fresh clone on an idle machine | 768, or 50% of 1,525 and 53% of 1,445 | Tools 34 s and the build 276 s, then tests in virtual time 458 s, on real processes 365 s, and TypeScript 315 s |

Ten minutes would need 170 s less. No test starts during the first 310 s, and the cores are saturated for most of the rest. Three tests in virtual
time take 240 to 275 s each at their low priority: the membership simulation, and two cases of `rebuilds::` with a silent peer, which loop
over their variants. Splitting those two, and a build with less optimization for test programs, were not tried.

## What the loaded run found

The load exposed two defects of the benchmark's wallet mode, which
`wallets_abandon_payments_whose_deadline_passes_before_they_sign` now reproduces on an idle machine. Both need a
deadline that passes before `eth_fillTransaction` is answered, so that the wallet never signs.

- The runner still sent that payment's duplicate, whose bytes were signed before the run. It executed, no wallet read
  its receipt, and `runner:unreported-results` failed. Only an admitted transaction is now duplicated.
- The wallet repeated the reverting call for a minute, and its later nonces waited. It now abandons the payment at once.

The four wallet tests then passed 23 of 24 runs at a load average of 200 to 280. In the other, higher-priority work left the nodes
0.5 of the 3 cores that they need, and a request timed out.

## Two tests that passed three runs and failed the fourth

Neither was a defect of the product. Each was reproduced before it was changed.

| Test | Failures | Cause | Change |
|---|---|---|---|
| A lying endpoint cannot forge a balance | 6 of 60, on idle cores | It forged the balance 10 by replacing the first 31 zero bytes and `0a` in the proof. Other fields can match first, and the client then refused the proof as malformed, not for its root | It decodes the proof and sets the leaf. It now accepts only the error about the state root. 80 of 80 pass |
| Payments after pruning | 2 of 9, on a busy machine | It fills a segment with one block of 34 MB of logs, and polled one operator for the nonce. An operator that is slower than the verifiers answers -32002 until it has executed the block, as documented | It repeats a request that gets -32002 |

The output of a failed stage had scrolled away behind 1,100 lines of passes, so the script now repeats its end last.

## Reliability over duration

The test of payments after pruning then failed once more, on another machine, after passing a fresh clone here. That run's error was lost: the last 60 lines of the
stage held only the errors of tests that are expected to fail. The reporter now omits those.

| Attempt to reproduce it | Failures |
|---|---|
| At a load average of 190 on 16 cores | 1 of 14. A send with a deadline in 3 s executed after that deadline, and so reverted |
| At a higher priority than the other work, 16 times with a deadline of 6 s | 0 of 38 |
| With pauses of 8 or 70 s between its steps, and a deadline of 8 s | 0 of 5 |
| While rollup nodes are paused at random, for up to 1.2 s, and with a longer deadline | 0 of 15 |

So one cause is proven, but not that it was the cause of that run. The two tests with such a deadline now send again if it has passed. Reading showed two more assumptions, which
are also gone: that a submission never gets -32005, and that every node has the newest message once one has.

The concurrent stages had also traded the wrong thing. CI may take 90 minutes and took 11, while tests on real processes shared their cores with the simulations, and their disk with the
writeback of the build. The tests in virtual time now run first, and those on real processes follow a `sync`.

Restoring the signing window's test, so that it times every read again, exposed a race that it had always had: a window that is only just full has room again when a read without a payment expires.
It now overfills the window before it expects a held call.

The promise check later waited 90 s for the exit of a node whose ports were closed. Process ids end at 32,768 here and threads take them too, so the id had probably been reused.
Three TypeScript tests, among them the one of payments after pruning, waited for an exit in the same way. Its failed stage had taken 25 s longer than usual, which fits such a timeout. They now compare the process's command line.

A renaming of identifiers also changed two keys of the upgrade tests' recordings, which CI caught. A comparison of all serialized names and string literals found no other.

With the two phases, a fresh clone takes 849 s beside another build, and no sync of the disk took over 0.4 s in three runs.
