# Parts of the failure catalogue that have no test of their own

Each kind F01 to F32 has regression tests, listed in [docs/reference/promises.md](../../docs/reference/promises.md). A second reading of those tests
against the catalogue's scenarios found seven parts that no `fNN` test exercises.

| Kind | Part | Why it cannot occur, or what covers it |
|---|---|---|
| F01 | A default root after a restart or an added rollup | There is no table of trusted roots to initialize. A proof must end in a finalized header's `chains_root`, and a new chain's zero outbox root is built by the same function as at the genesis |
| F07 | A receive handler submits its own delivery | Deliveries are batch items. A rollup's gateway has no method that takes one, and the ledger, whose gateway does, has no contracts |
| F19 | A dropped root at the rollup level | `proves_again_what_a_reorg_dropped`, the simulation's planted bug, and `reorg.toml` |
| F21 | The poster dies between posting and recording | Sequencers record nothing. After a restart they take the slot tip from the log |
| F24 | A node lacks a scheduled upgrade | There are no scheduled upgrades. A node refuses a genesis with another protocol version |
| F28 | Restart time and memory at 10 million leaves | A benchmark, not a test: [outbox-storage.md](outbox-storage.md) |
| F32 | The relayer's backlog gauge after a restart | A relayer has no state to carry over a restart. The F16 command test checks the backlog that `interlane channels` reads from chain state with every relayer dead. No test reads the gauge itself |

## Runs on real processes

- **Every sequencer dead**, for 25 s under 3,000 tx/s on 40 rollups, and every relayer for 12 s. A forced message expired and was
  refunded, and a forced withdrawal was final after 598 ms, all before the sequencers returned. The audit was clean at that point,
  and every operation of the load was served afterwards.
- **`more-faults.toml`** at a tenth of its rate passed every check.
- **`channel-gap.toml`** at a fifth of its rate, beside several builds, was safe and resolved everything, but the other channels' p99
  was 1,164 ms against a limit of 1,000. At its full 30,000 tx/s on an idle machine it passed every check: the gap lasted 15.6 s, and the
  other channels' p99 was 646 ms.
