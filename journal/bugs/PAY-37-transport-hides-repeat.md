# PAY-37: `createTransport` hid the nodes' "repeated send"

Found by a model tester of the clients, with `2-transport-hides-repeated-send.mjs`. It is the rest of PAY-26.

**Symptom.** Two processes with one key made equal transfers at the same time. All 20 got successful receipts, and 10 paid.

**Cause.** Both signed the same bytes, and the transport counted every "repeated send" as an admission.

**Failed attempts.** The first fix failed a submission that two endpoints, asked in turn, called a repeat. The case still failed (120 successes, 61 paid), because one slow answer had changed
one process's ranking. With a nearly fixed order and a second nonce read it passed, but one lying endpoint could then fake the repeat.

**Fix, tests and cost.** See `PAY-43-faked-repeat.md`: the two processes now sign different bytes. The case passes.
