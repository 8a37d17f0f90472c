# SEC-21: requests for a large receipt delayed all clients

Found by a model tester of 8b6a3d3 (stress). 3,000 requests for one receipt delayed others by seconds.

**Cause.** A receipt was formatted and serialized on a connection thread, before any reservation of memory.

**Fix.** One of over 32 KiB is built on a query thread, which counts for the client's address, after its memory is reserved.

**Test.** `only_a_large_receipt_needs_a_query_thread`. The tester's case `stress/large-receipt-blocks-node.mjs` passes.

**Cost.** Such a receipt can get -32005, or error 4 in a synchronous send.
