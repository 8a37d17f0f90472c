# WRONG-69: a pending payment was denied from time to time

**Found by** a model tester of 639ee01, with two verifiers down.

**Symptom.** The explorer's page flipped between "pending" and "No chain has a message or transaction with this hash".

**Cause.** The explorer had its own vote on pending messages. It counted a failed request as an empty answer, and a missing second vote as an absence. The Rust client's vote ignored a failed lookup by id too.

**Fix.** The explorer uses the client's vote, in which a failure is no answer. The page keeps a pending message while its source is unavailable, and says so.

**Tests.** The first two of `payment-lookups.test.ts`.
