# HALT-17: a brief shortage of file descriptors halted a chain until a restart

**Found by** a model tester of the operator's tools, with its case `2-refused-descriptor-halts-chain.mjs`.

**Symptom.** An operator was given a rollup while it had no free descriptor. Long after that, it reported the chain as halted, with "Too many open files".

**Cause.** Every error of reading an allocation file halted the chain, and that file is outside the directories whose refused operations are retried.

**Fix.** The read is repeated once a second while the operating system refuses a descriptor or memory. A missing, unreadable or malformed file still halts the chain, with its cause.

**Elsewhere.** A node reads its other files outside those directories only at its start, where an error ends the process.

**Test.** `only_a_read_that_lacks_a_resource_is_repeated` covers the retry, and fails without it. The case failed before the fix, and passes.

**Cost.** Each waiting chain holds one of the node's job threads during the shortage.
