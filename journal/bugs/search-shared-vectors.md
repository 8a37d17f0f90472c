# What both clients decode or verify

A model developer listed it, and added the shared vectors that were missing. Files are in `crates/client/tests` unless a path is given. Each is read by a Rust
test and by a test in `sdk/typescript/test`.

| Subject | File | Valid | Invalid |
|---|---|---|---|
| Genesis and network id | `proof-vectors*.json`, for rules versions 1, 2 and now 3 | Yes | None: a genesis is trusted |
| Finality and certificates | The same | Yes | Too few, repeated, unordered (new) and unknown (new) signers; altered, unfinalized and missing headers |
| Balances | The same | Token, absent | Another chain or holder |
| Nonces (new) | The same | Yes | A removed leaf |
| Channel counters (new) | The same | Yes | Another peer, an altered count, a trailing or missing byte |
| Messages and their ids | The same | Yes | Altered entry, range, records and header height (new) |
| Outcomes and returns | The same | Executed, reverted | Unconsumed nonce, another channel, ranges that miss the nonce, hidden returns |
| Receipts | The same | Yes | Another hash or chain (new), a removed log, another result (new) |
| The registry | The same, and `registry-vector.hex` | Every operation | A removed asset (new) |
| Rules versions | `crates/follower/tests/rules-vectors.json` | Known ones | A newer one, also with an undecodable rest (new) |
| Ed25519 signatures (new) | `value-vectors.json` | Canonical, non-canonical and small-order `R` | Another message, a false or non-canonical scalar, no point |
| Signed transactions (new) | The same | Three types | Truncated, extended, unsigned, high `s` |
| Addresses, hashes, bytes, reserved recipients, escaping, URLs (new) | The same | Yes | Yes |

## Disagreements

| Found | Result |
|---|---|
| The SDK and the explorer's page did not escape invisible characters such as U+200B | Fixed; four vectors failed before |
| The SDK did not check that a message's source, destination and nonce match its position | Fixed. There is no vector, since that needs a commitment signed by lying verifiers |
| The Rust client accepted a delivery with a false header height, which its consumer refuses | Fixed, with a vector (SEC-33) |
| The SDK refused the recipient `0x…a55e700000`, which is no token's address | Fixed |
| Neither checked a delivery's release proof before relaying it | SEC-33 |
| The Rust client accepts the genesis header as its own proof, and a delivery with a payee; the SDK refuses both | Kept. The SDK cannot compute that header, and a refusal is retried. Nodes serve no payee |
| The Rust client refuses a URL of another scheme at once, and the SDK at each request | Kept |
| The command line accepts more spellings of a chain, and refuses symbols that differ only in case, of which the SDK takes the exact one | Kept; both are documented. No vector |

The false height came from a comparison that was run once: the lowest and the highest bit of each of the 25,530 bytes of six proofs were flipped in turn, and
both clients judged each result. They differed in 32 of 51,060, all in that height. Both accept changes in the release proof, which no reader uses, and no
accepted change altered a result.
