# The docs compared with the promises of 8b6a3d3

A model that wrote none of the changes made this by reading the docs of a5bfd54 against a list of the promises of 8b6a3d3. It ran nothing.
A model developer added the changes from f18c758 to 613073f, also by reading; it had written those to the clients.
The table has each promise that is now weaker or replaced. The others are unchanged or stronger. An id in the first column names a promise; one in the last, a journal file.

| Promise | What the docs say now | The fix that required it |
|---|---|---|
| CORE-2: any later finalized header within `proof_window` proves a message | Unchanged in blocks. Validators admit a forced delivery only under a header in the newest three quarters, which also narrows RPC-22 | SEC-46 |
| CORE-13: a forward step reaches block time only after 20 s | Unchanged for a step. After a start, the offset minus 5 s is enough if that is shorter | WRONG-10. Not weaker: P4 had no bound at a start |
| CORE-8, and `docs/reference/fees.md`: nobody raises a price without paying it | Only a fee raises a price, and a forwarded fee counts again on the next chain. `docs/reference/promises.md` keeps the property, and names the known issue's two cases | **None.** KNOWN-10 and SEC-48 are open; their fix caused STUCK-75 and was undone |
| CORE-29: `ERC20Crosschain` works unmodified | Without a callback, a contract's send reverts if it has a deadline or transfers to address zero | LOSS-13 |
| RPC-2: unmodified Foundry works | A script needs `--skip-simulation` at raised prices or gas costs, and an emulated send returns the id 0 | STUCK-16 and STUCK-48: limits of the emulations that made scripts work |
| RPC-2, likewise | A salted creation needs rules version 3. A deadline needs `vm.unixTime()` if the script selects a fork or another deployer | **None.** That part of STUCK-56 is open |
| RPC-6: an admitted transaction gets its hash, its receipt or error 4, and the same bytes the same hash | It can also get -32003, "repeated send", with its hash, also for a late retry if each send follows a read of the `latest` nonce | PAY-1, PAY-25, PAY-32, PAY-34, PAY-36 and PAY-49 |
| RPC-12: a batch is answered once ordered and stored, or after 250 ms | It also waits for the node's disk. A single send waits for that too, and up to 500 ms for ordering | KNOWN-3, PAY-42 and PAY-25 |
| RPC-14: a submitted transaction's receipt is held up to 8 s | The wait ends after a second without a block, and there is none behind a nonce gap | STUCK-29 |
| RPC-15: a block's state is readable, and a call sees its time | The gateway and the tokens show their current emulations at every block. A call at an old `latest` can wait for an empty block | STUCK-16; KNOWN-16 |
| RPC-19: the first million unresolved messages are found by id | A million, the unresolved and the newest first | WRONG-42 |
| RPC-20: `interlane_waitForOutcome` returns at its timeout, and with 0 at once | It waits up to 1.5 s for the destination's first answer, and gives -32002 while that is silent | WRONG-3 |
| RPC-23: a message's subscription gives its status, then each step | The first item can be `unknown`, and a step in a missing block is not reported. A subscription that cannot continue closes its connection | STUCK-45; STUCK-4 |
| RPC-24: a filter expires after 5 idle minutes, and one with refused changes is uninstalled | The time starts at the first block that it misses. It is not uninstalled: the next poll returns a refused page, so still no poll skips it. While an answer is unwritten, another poll is empty. A filter outlives a restart, and a crash can repeat one answer | WRONG-24; WRONG-44 and WRONG-50; WRONG-49; WRONG-29 and WRONG-41 |
| CLI-3: a command whose nonce goes to another transaction signs again | Only if that is proved, and is no cancellation. Otherwise it exits 1 | PAY-4 |
| CLI-3, CLI-7: success means that the message executed | With `--no-wait`, that it is sent | STUCK-19: the docs contradicted themselves |
| CLI-5: `--force` takes the first nonce that is not final | A recorded payment keeps its nonce, and the stuck ones below it are cancelled | STUCK-8 |
| CLI-8: a repeated command is a new payment once the old one is final and an hour old | It resumes the record at any age | PAY-9 |
| CLI-9: `cancel` exits 0 or 1, also on another machine | It exits 3 while a waiting command may sign again, and reports `pruned` if nobody can tell | PAY-27; STUCK-10 |
| CLI-13: one endpoint changes no result; three are needed for estimates and counters | Three are also needed for a claim of missing blocks, and a disputed revert reason is omitted. If two answers keep differing, other than as rising counters or estimates within 1/16, a hung third endpoint delays the query by up to 6.5 s. While the third is slow, one endpoint can raise a gas limit or fee cap by 1/16 | WRONG-62, STUCK-92, WRONG-39 and KNOWN-16 |
| CLI-16: credentials in URLs are sent as HTTP Basic | Only over `https`, or to a loopback host | KNOWN-18 |
| SDK-2, and its introduction: no node is trusted | None is trusted with proved answers, and the others are compared | KNOWN-2 and KNOWN-16. The old sentence contradicted the list of unproved answers |
| SDK-4: each `sendMessage` is one new payment | With `onSigned`, it does not sign again after losing its nonce | PAY-27 |
| SDK-5: an unresolved payment can still execute | It may also have executed | KNOWN-2 |
| SDK-6: `cancelPayment` gives `cancelled` or `tooLate`, and fills unused lower nonces | It also cancels lower stuck payments. A wallet's transaction that nobody shows is unresolved until its deadline | PAY-6 and STUCK-8; KNOWN-2 |
| SDK-10: a hung endpoint delays no request | A transaction of `createTransport` gives each of the first two endpoints 250 ms more. If two unproved answers differ in three attempts, other than as rising counters or estimates within 1/16, a hung third endpoint delays the request by its timeout | PAY-43, WRONG-62, STUCK-92 and STUCK-93 |
| SDK-12: viem's actions survive one faulty endpoint | Unchanged, but equal transfers of two processes can share a receipt, as a known issue. The bytes of a transaction that was prepared twice succeed only once | PAY-43. Not weaker: 8b6a3d3 gave them one nonce too; PAY-46 |
| EXP-3: an outage is named with its duration | The duration can be a lower bound | WRONG-17 |
| OPS-1, OPS-7: the first block needs all validators, and nodes resume after a stop | After a stop of over 5 s, and at the first start, a validator waits up to 20 s before it votes | WRONG-10 and LOSS-27 |
| OPS-4: allocations' formats | Amounts that may be rounded, and an unmatched quote, are refused | LOSS-20 and LOSS-14 |
| OPS-6: only keys and the genesis need a backup | A validator's data is needed if the same data is damaged on every validator | STUCK-19: the docs contradicted themselves |
| OPS-8, OPS-32: a node is ready once it has caught up | It must also have read its data, and copied its peers' older batches, blocks and proofs. A stopped peer can keep it unready | KNOWN-1, LOSS-4, LOSS-6 and LOSS-7 |
| OPS-9: a validator restored from a copy catches up | It votes only once 2f+1 others have answered, or with `force-rejoin` | LOSS-10 |
| OPS-10: with f+1 intact validators, `force-rejoin` resumes the log | All must start within 10 s, and it is refused if a record or another node proves their data too old. The file stays until the log resumes, and with fewer than f+1 survivors within the retention, their snapshot is trusted after 30 s | HALT-14; KNOWN-15; HALT-22 and HALT-20 |
| OPS-12: a damaged log is rebuilt, and a node exits after three rebuilds without becoming ready | Only lost entries are fetched, and one that no peer has needs a backup. The count ends after an hour without damage | LOSS-9; HALT-16 |
| OPS-13: a validator gives up its log while another has an intact one | Without retention it never does | LOSS-9 and LOSS-19 |
| OPS-16: with `retention_ms`, nodes keep unresolved messages and what a rebuild needs | Validators and storage nodes also keep a margin and older snapshots, which need more disk | LOSS-4. Not weaker |
| OPS-19: without governors, validators change only the rules | They can also revoke, freeze and resume | KNOWN-4 |
| OPS-20, OPS-21: new verifiers apply after `verifier_change_delay` | The delay pauses while the rollup does not commit. If a verifier is lost meanwhile, only a freeze installs them | KNOWN-4. STUCK-46 is its cost |
| OPS-26: with one wire version, hosts upgrade one at a time | From 8b6a3d3, a storage node is ready only after about 45 s, and no node may be rebuilt meanwhile | STUCK-37 |
| OPS-28: any newer rules version can be activated | A network on version 1 must skip version 2 | LOSS-12 |
| LIM-2: a chain's forced items in a block have 10^9 gas | Validators give a rollup at most 462,028,800 | SEC-11 |
| LIM-6: a request has at most 16 MiB | Its parameters also have at most 32,768 JSON values, or 128 KiB for a subscription or filter | SEC-2 |
| LIM-16: an idle rollup makes no blocks | It makes one for a client that waits, at most every 2 s | WRONG-27, KNOWN-17, KNOWN-16 and STUCK-56 |
