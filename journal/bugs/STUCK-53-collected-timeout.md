# STUCK-53: garbage collection disables the timeout of the SDK's held call

**Found** by a model developer that compared the docs with the promises of 8b6a3d3. SDK-1 promised Node.js 20, and the README had been
narrowed to 20.3 for `AbortSignal.any`.

**How it showed.** On Node.js 20.20.2, an `interlane_waitForOutcome` call that an endpoint never answered was never repeated once the
garbage collector had run. `waitForOutcomes` then depended on its slower path, which reads each step.

**Cause.** `AbortSignal.any` holds its sources weakly there, and nothing else held the signal of `AbortSignal.timeout`.

**Fix.** `runWithSignal` in `polling.ts` uses a listener and a timer. It replaces both uses of `AbortSignal.any`, and the same logic in
`limitTime`. The SDK is documented for Node.js 20 again, and the packed example ran on 20.1.0. The explorer's one use runs in browsers, and is unchanged.

**Test.** `endpoints.test.ts`: "timeouts survive a garbage collection". Without the fix it ends at its 60 s timeout.

**A wrong guess.** A caller's own timeout signal was expected to be lost too. It was not, and the test now guards that.

**Cost.** None.
