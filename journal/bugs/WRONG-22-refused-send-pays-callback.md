# WRONG-22: a refused send paid for its callback

**Found by** a model tester of the core of `8b6a3d3`, while checking the fee promise CORE-19.

**Symptom.** A `sendWithCallback` that reverted with `ChannelRateExceeded` or `InsufficientGasForFee` used 1,058,988 gas, against 38,952 without the callback. The manual says to send again.

**Cause.** The gateway charged the callback and its key first. An insufficient token balance had the same effect.

**Fix,** in rules version 3. Any of these refusals gives that gas back, and takes the callback out of the source's load. Charging it last would have turned
some `InsufficientGasForFee` errors into an out-of-gas halt, which consumes everything.

**Test.** `refused_send_does_not_pay_for_its_callback` covers the three refusals, failed without the fix, and pins version 2. The tester's script now reports 38,988, and passes.

**Cost.** None.
