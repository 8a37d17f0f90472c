# SEC-33: one endpoint could block a client's relaying

A model developer found it while comparing what the two clients verify. There is no case. An endpoint served a genuine delivery without its
release proof. The client preferred it to a correct endpoint's, and the consumer refused it.

## Cause

A reader needs only the proof of the entries, and relaying used the reader's check.

## Fix

The Rust client checks the releases before it chooses a delivery, and the header's height, which it had also overlooked. The SDK has no verifier of releases, so it submits each distinct delivery of its
two endpoints, and one that is accepted suffices.

## Test

`cli/status.rs`: `a_delivery_without_its_release_proof_is_not_submitted`. The Rust test fails without the fix. `actions.test.ts`: "an endpoint that removes the release proof of a
delivery does not block relaying", which fails without the fix. Its first version passed there, because the correct answer arrived first and had an equal header.

## Cost

The SDK submits two deliveries where the endpoints' headers differ.
