# WRONG-64: the explorer's list for a recipient can omit a newer payment (open)

**Found by** a model tester of [WRONG-61's fix](WRONG-61-explorer-list-displaced.md). The program before that fix has it too.

**Symptom.** One block had 60 payments to a recipient on two rollups. Its 25 newest omitted the 41st to 47th, and had the 28th to 35th. In a second case, the newest payment left the list once 30 older,
delayed ones were delivered. Each showed in 2 of 2 runs. The page said that there were more, and every listed payment was true.

**Cause.** Nodes index a recipient only on delivery, so a destination's page has the latest deliveries. The explorer ranks by the time of sending, and has no order within a source block across destinations.

**Options.** They were judged by reading; none was built.

| Option | Objection |
|---|---|
| Rank received payments by their delivery | It lists the same payments in both cases |
| Read a destination's pages until their deliveries are older than the list's oldest send | It ends the second case only, and after a relayer outage it reads the whole backlog |
| Index recipients on the source too | A write for every payment, and existing history would lack it |

**Test.** "Of payments to one recipient on two chains, the last ones are listed" is expected to fail. It covers the first case.
