# PAY-42: a batch that was acknowledged as ordered was not stored

A lead of a model tester of large networks. A reorg can drop an ordered input, and if its sequencer fails too, only the node's pool submits it again. A crash at that time would lose acknowledged payments.
A model developer confirmed on real processes that the bytes were on no file of the node. The three faults together were not staged.

**Cause.** The log of KNOWN-3 left out the transactions of a batch that were ordered within 250 ms.

**Fix.** It takes all that are not finalized. Ordering still stands in for a write that fails or takes over 100 ms.

**Test.** "A transaction of a batch is stored although it is ordered at once" in `rpc-restarts.test.ts`, seen to fail without the fix.

**Cost.** A batch waits for one sync more, and its transactions are written once more. The workloads were not measured.
