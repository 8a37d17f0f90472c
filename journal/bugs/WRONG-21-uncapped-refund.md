# WRONG-21: a delivered call's `gasUsed` subtracted its whole storage refund

**Found by** a model tester of the core of `8b6a3d3`, by reading revm's source. It breaks CORE-22.

**Symptom.** A call that set and cleared 20 slots spent 461,176 gas, and its receipt said 85,723. A message with twice that limit ran out of gas.

**Cause.** revm's `run_system_call` skips the step that caps the refund at a fifth. Callbacks take the same path.

**Fix.** The handler applies the cap to the gateway's calls. The receipt's leaf holds `gasUsed`, so this is in rules version 3.

**Test.** `storage_refund_of_a_call_is_at_most_a_fifth_of_its_gas` gave 2,330 instead of 17,784 without the fix, and pins version 2. The tester's script now reports 391,179, and passes.

**Cost.** None: a message's fee does not depend on `gasUsed`.
