# STUCK-100: four faults of hosts and files

Found by a model reviewer of 639ee01, on real processes except the third.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No node became ready, and nothing was logged, if a host's name had an IPv6 address that dropped packets | The addresses were tried in turn, under one timeout of 3 s | Attempts overlap after 250 ms, and alternate between the families. A dial that fails for 5 s is logged once, and named by `/ready` | `an_address_that_drops_packets_does_not_hide_the_next`, `a_node_names_the_peers_that_it_cannot_connect_to` |
| A validator applied no more blocks once its standard error was a full pipe | Logging wrote synchronously, in the commit path | One thread writes a queue of 4,096 lines, and further lines are counted. An exit, a restart and a panic wait a second for it | `validators_finalize_blocks_and_terminate_while_their_standard_error_is_a_full_pipe` |
| Under `MemoryHigh=1G` the states' limit was 31 GiB | `sysinfo` reads only `memory.max` | The lowest `memory.high` of the group and its ancestors counts too | `the_lowest_memory_high_of_a_group_and_its_ancestors_applies`, on mocked files |
| `genesis` refused Windows-1252 text in an ignored column, a comma in a semicolon file's header, and `5000000.0` | Rows were decoded strictly, the first separator won, and any point counted as ambiguous | One decoding call that follows a byte order mark. The header selects the separator. A fraction of zeros is accepted unless it has three digits, or the amount is 2^53 or more | `balances_from_a_spreadsheet_equal_clean_ones_and_bad_rows_are_named` |

**The same kinds elsewhere.** The HTTP clients of the command line, the explorer and the SDK use hyper's and Node's connectors, which already overlap attempts.
The panic hook also wrote to standard error before it aborted, so a node with a full pipe would have survived a panic without that task. A timer now aborts it.

**Cost.** SIGKILL loses the lines that are still queued, normally none.
