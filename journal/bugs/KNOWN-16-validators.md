# KNOWN-16: a verifier without a chain, and newer rules

**Found by** the project's own notes on [replicas](../decisions/read-replicas.md) and [rules versions](../decisions/rules-versions.md).

**A program that meets newer rules may report a decoding error.** Reproduced in simulation, and fixed. If a later version encodes the registry or a chain record differently, a checkpoint or an update
failed to decode before its header was checked, and a node retried for ever. After such an answer, a follower now asks that validator for a checkpoint without either, verifies its headers, and stops with their version.
A liar cannot cause that, since it takes a certificate. `a_client_and_a_feed_name_the_version_that_they_cannot_decode` fails without the fix. It cannot help programs that are already released.

**A verifier with no chain is ready.** Unchanged, by design. The documented replacement of a key starts the new verifier first and waits for `/ready`, and scripts that follow it would
hang. Readiness says that another node may now be stopped or rebuilt without this one lacking anything that is assigned to it, which is true of a verifier that has no assignment. The data directory refuses a wrong key,
and a rollup that lacks verifiers raises `InterlaneCommitmentsStalled`.
