# WRONG-67: the explorer said that a delivered payment could only be refunded

**Found by** a model tester of 639ee01.

**Symptom.** A payment was delivered before its deadline, while two verifiers were down. After the deadline its page said that it waited for a relayer, whose delivery "can only refund it". It then executed. A sender who believed the page paid twice.

**Cause.** The page compared the deadline with the base layer's time, and ignored `waitingFor`. That field alone would not have sufficed: it came from one endpoint of the source, which need not follow the destination.

**Fix.** No client predicts a refund. The Rust client and the SDK ask the destination whether it has executed the delivery, and then say that it waits for finality. The Rust client does so for a return too. The page shows that text.

**Cost.** One more request for each open message that is shown. One endpoint can falsely claim a delivery, which changes only this text.

**Test.** "While no rollup finalizes, a delivered payment is not called refundable", in `payment-lookups.test.ts`.
