# SEC-38: one peer's requests took all of a replica's fetches

**Found by** a model, in the search of `search-peer-methods.md`, and reproduced on real processes.

**Symptom.** One unregistered peer kept 2,000 requests open at a replica. A new replica behind that one was ready after 15 s instead of 1.2 s if they asked for missing batches, and after 6.7 s if for missing headers. Each is one run on a loaded machine.

**Cause.** All callers shared one queue for each kind of fetch, or were refused once 256 calls were open.

**Fix.** Fetches of batches, of pages of blocks and of other answers now use the turns of [SEC-36](SEC-36-shared-threads.md). A cached answer needs none.

**Test.** `one_peers_backlog_of_requests_for_batches_does_not_precede_anothers` fails without the fix. Its first version passed without the fix, probably because the second request overtook the backlog on its way; it now waits until that has arrived. The other two kinds have no test. The new replica is now ready after 1.7 and 2.3 s.

**Cost.** A call beyond the 256 waits instead of being refused. A peer with many keys still gets a turn for each of its connections.
