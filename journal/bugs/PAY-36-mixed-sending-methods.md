# PAY-36: equal payments through the two sending methods both succeeded

A lead of a model tester of the fix of PAY-34, which a model developer reproduced on real processes.

**Cause.** Each method had its own records, so that a client could wait with `eth_sendRawTransactionSync` for bytes that it had sent. That was before a repeat
needed a sign of a second signature (PAY-25).

**Fix.** Both methods share one record (PAY-35).

**Test.** "eth_sendRawTransaction is refused while an older synchronous send of its bytes waits" in `rpc-sending.test.ts`, seen to fail without the fix.

**Cost.** A client that waits in that way within a second of its send, and shows one of those signs, gets "repeated send" with the hash. The project's clients do not.
