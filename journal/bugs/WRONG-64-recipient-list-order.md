# WRONG-64: the explorer's list for a recipient could omit a newer payment

**Found by** a model tester of [WRONG-61's fix](WRONG-61-explorer-list-displaced.md). The program before that fix has it too.

**Symptom.** One block had 60 payments to a recipient on two rollups. Its 25 newest omitted the 41st to 47th, and had the 28th to 35th. In a second case, the newest payment left the list once 30 older,
delayed ones were delivered. Each showed in 2 of 2 runs. The page said that there were more, and every listed payment was true.

**Cause.** Nodes index a recipient only on delivery, so a destination's page has the latest deliveries. The explorer ranks by the time of sending, and has no order within a source block across destinations.

**Fix.** A step names its transaction's index in the block, and a destination's pages are read back to the oldest listed sending. [Wallet lists](../decisions/wallet-lists.md) has the options.
The command line had both faults too.

**Tests.** "Of payments to one recipient on two chains, the last ones are listed", and "older payments that are delivered late do not displace a recipient's newest".
