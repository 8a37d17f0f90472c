# KNOWN-16: what the clients believed of one endpoint

A model tester of 8b6a3d3 collected these from the journal. There is no case. Each was reproduced by its test, and fixed.

| Admitted | Fix | Test |
|---|---|---|
| One endpoint's revert reasons, times and follow-on ids are believed | After the status is proved, each step is read from its own chain until two endpoints agree. If only one has the block, its report counts. A step without agreement is omitted | `one_endpoint_chooses_no_revert_reason`; "a description has the proved status and content, whatever one endpoint reports" |
| False times can hide a message from a wallet's list | A reported time is only an upper bound. Messages are proved in that order until `limit` of them have agreed times above every remaining bound | `a_false_time_hides_no_newer_message` |
| A client that meets newer rules reports a decoding error | Every proof starts with a finality proof, whose layout later rules keep. After a decoding error both clients verify that part, and name the version. The Rust client asks the endpoint for its registry proof to do so | `crates/client/tests/newer_rules.rs`; "an undecodable proof of newer rules names their version" |

The tests fail without the fixes.

The SDK already took the most frequent report, but skipped nulls, so a liar's parent message or reason won where the truth was "none". It also
counted a node twice that hosts both chains. The explorer uses the Rust client. `waitingFor` stays one node's text, since correct nodes differ in it.

The first version also waited for an endpoint that never reported the step, and so lost it when one of two URLs served another chain. The existing test
`one_false_endpoint_changes_no_result` caught that. Such an endpoint now counts as failed after 1.5 s.

**Cost.** Four to six more small requests for each status, in one round trip. If two endpoints disagree and no third answers, a step is proved after 3 s (WRONG-39).
