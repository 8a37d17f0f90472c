# PAY-10: an endpoint of another network got the transaction

A model tester of 8b6a3d3 (clients) found it, with the case `clients/cli-payment-replayed-on-other-network.mjs`. With one wrong
URL and equal chain ids, both networks paid.

## Cause

Reads were tied to the network by their proofs, but a submission has no proof and had no check.

## Fix

Every submission, forcing fees and cancellations included, first asks the endpoint for its network and chain. The answer is not
cached, since a URL can change its node. The SDK already checked. A signature covers only the chain id, so a hostile node can
still copy bytes to such a network.

## Test

`bin/interlane/tests/cli/payments.rs`: `an_endpoint_of_another_network_gets_no_transaction`. It fails without the fix. The case
passes.

## Cost

One more round trip for each submission.
