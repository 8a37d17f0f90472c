# WRONG-120: epoch 0 had two encodings

**Found by** libFuzzer, in the target of peer messages, after about two million inputs. The seeded mutations in `cargo test` had never reached it.

**Symptom.** A validator's message decoded both without an epoch number and with eight zero bytes, although what decodes must have one encoding.
No harm is known: nothing hashes or signs those bytes, and both forms meant epoch 0.

**Cause.** The encoder omits epoch 0, so that the message equals that of earlier releases. The decoder accepted any eight bytes.

**Fix.** The decoder refuses a written 0. No program sends one.

**Test.** `each_epoch_number_has_one_encoding`.
