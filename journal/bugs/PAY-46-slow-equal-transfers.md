# PAY-46: one process's equal transfers shared a receipt if their sends were a second apart

Found by a model tester of the clients, with `1-slow-equal-transfers-share-receipt.mjs`. It is the rest of PAY-26.

**Symptom.** Over `createTransport`, with a signer that takes 2 s, five concurrent equal transfers all got a successful receipt, and one paid. So did some of 1,000 with a plain key.

**Cause.** They have one nonce and one salt, so equal bytes. The transport refused a repeat for only a second, and then took it for a retry.

**Fix.** The transport counts how often it has chosen one nonce for one recipient, value and data. If it has done so twice, those bytes succeed only once.

**Rejected.** A new salt for each fill does not cover a caller that sets gas and fees. A count by nonce alone would refuse the retry of any transaction that follows an abandoned fill.

**Test.** "of equal transfers with one nonce only the first succeeds, however late the other is signed" in `transport.test.ts`, seen to fail without the fix. The case passes, also with `--batch`.

**Cost.** A program that prepares one transaction twice, and sends its bytes again after they were admitted, gets "repeated send" with the hash. The transport remembers 65,536 fills and 10,000 sends.
