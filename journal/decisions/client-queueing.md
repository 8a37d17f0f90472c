# How the clients use unchecked queueing

**Problem.** A saturated node may queue bytes unchecked and in memory, and answers with error 4. Only `interlane_sendRawTransactions` permits that. Such a transaction can execute or be lost, no lookup finds it, and no pending nonce counts it.

| Question | Options | Choice |
|---|---|---|
| Is error 4 a failure in the Rust client? | As a failure, it makes a submission ask every endpoint, again and again for 3 s, during an overload | It is an answer, so two endpoints suffice. It is no admission, so the bytes are repeated in every retry interval |
| When does the SDK's `sendMessage` return? | At once, although nothing durable holds the bytes and its caller may never wait | After an admission, or else once the transaction is final |
| What keeps the next payment off the nonce? | Nothing, so that the loser is signed again: safe, but twice the load | Each error 4 reserves the nonce for three retry intervals. A gap then ends soon after its sender stops repeating |
| Does `createTransport` opt in? | Its callers are plain viem, which throws on error 4, and applications then sign again | No |
| Is there a fallback to `eth_sendRawTransaction`? | A network upgrades all of its nodes together | No |

The options were judged by reading. `rpc-saturation.test.ts` checks the clients against an endpoint that queues and loses everything, and checks viem, its `fallback`, ethers and cast against nodes with full pools.
