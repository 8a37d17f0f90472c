# STUCK-19: the table of formats, and pages that contradict each other

**Found** by a model tester who read the documents of 8b6a3d3. The table of formats was that of 0.4.0, and so implied a rolling
upgrade that fails. Twelve more statements contradicted another page.

**Cause.** A change rewrote the page that it was about, and not the other pages that repeated the fact. No test read the table.

**Fix.** The table names the current versions, and `documented_format_versions_equal_the_constants` compares it with the
source. The index of the log's archive has no constant: its version is the name of its files.

| Contradiction | Now |
|---|---|
| A full disk ends a validator, or makes it unready | Unready, and it resumes |
| Damaged data must be deleted, or repairs itself | "Delete nothing". The old text told operators to delete good data |
| Data needs no backup, yet one is to be restored | A copy is needed only if the same data is damaged on every validator |
| No supervisor is needed, yet nodes exit | A repair needs none; an exit does |
| When containment holds after an upgrade | Both conditions, in both places |
| Validators refuse all that `genesis` would | The checks of a registry. Members and the minimum of 100 belong to `genesis` |
| Exit 0 means executed, apart from `--no-wait` | The sentence names the option |
| One lying endpoint changes nothing, yet some answers rest on one | See KNOWN-2 and KNOWN-16 |
| When a pool refuses; which entries of an oversized batch fail | The changelog follows `docs/reference/rpc.md`, which matched the code |
| The example topology can be neither audited nor governed | Its validators keep everything. For governors, see KNOWN-4 |
| The quick start needs only Rust | It names the README's prerequisites |

**Cost.** None.
