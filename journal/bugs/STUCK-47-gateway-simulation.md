# STUCK-47: a simulation of the gateway kept reverting on an idle rollup

Found by a model tester of the fix of KNOWN-16. `simulateContract` reported `ChannelRateExceeded` 29 s after the channel's bucket had refilled.

**Cause.** A call at an old `latest` block gets a new block if its result depends on the time. Calls that run no contract code were spared that check, but the gateway reads the time too.

**Fix.** The gateway is checked. Two successes count as equal, because a message's id changes with its default deadline, and every simulation would otherwise make a block.

**Test.** "A call of the gateway notices that its deadline has passed" in `rpc-idle-chain.test.ts`, seen to fail without the fix.

**Case.** The tester's `2-gateway-simulation-stuck-on-idle-chain.mjs` exits 0. **Cost.** Such a call runs twice.
