# Search: what a node answers when it does not know

By a model developer, by reading each method of `crates/rpc`. An answer must never be null, empty, `pending`, `sent` or `dropped` where the truth is unknown.
`crates/rpc/tests/missing_blocks.rs` runs the lookups by hash, the wallet page and the subscriptions on a node in these states; the other rows were only read.

A pruned block, one that a snapshot has skipped, and one that a backfill has not reached are one state: it is below `earliestBlock`. That falls only when the
backfill is complete, and a query uses the highest value that it has seen. "Silent" is the other chain of a channel, if it is hosted and unready, or not hosted
and without an answering node. While the node's own chain is unready, every row but the first two gives -32002.

| Methods | Block below `earliestBlock` | Other chain silent |
|---|---|---|
| `eth_chainId`, `net_*`, `web3_*`, `eth_accounts`, `eth_coinbase`, `interlane_encodeForcedTransaction` | Need no block | |
| `eth_syncing`, `interlane_getNodeStatus` | Report `earliestBlock` and readiness | |
| `eth_blockNumber`, `eth_gasPrice`, `eth_baseFee`, `eth_maxPriorityFeePerGas`, `eth_fillTransaction`, `interlane_getChannels`, `interlane_getSupply` | Read only the newest state | |
| `eth_getBalance`, `eth_getTransactionCount`, `eth_getCode`, `eth_getStorageAt`, `eth_getStorageValues`, `eth_call`, `eth_estimateGas` | 4444 for a state that is gone, by number or hash | |
| `eth_getBlockBy*`, `eth_getHeaderBy*`, `eth_getBlockTransactionCountBy*`, `eth_getUncleCountBy*`, `eth_getBlockReceipts`, `eth_getTransactionByBlock*` | 4444, also for an unknown hash. The latest block's header and hashes are always served | |
| `eth_feeHistory` | A shorter range, which `oldestBlock` states | |
| `eth_getTransactionByHash`, `eth_getTransactionReceipt`, `interlane_getTransactionProof` | 4444 for an unknown hash. Null or pending only if the nonce is unused, or the receipt is speculative | |
| `interlane_getTransactionStatus` | The same. `nonceUsed` needs every block since the admission | |
| `eth_sendRawTransaction`, `eth_sendRawTransactionSync` | Error 4 for a used nonce, unless a retained state shows that it was used in a retained block | |
| `eth_getLogs`, `interlane_getLogPage`, `eth_getFilterLogs` | 4444, checked before and after the scan | |
| `eth_newFilter`, `eth_getFilterChanges` | 4444; the cursor stays | |
| `interlane_getMessageStatus`, `interlane_getMessageByNonce`, `interlane_getMessagesByTransaction` | 4444, with the known steps | Hosted: -32002, with the known steps. Not hosted: see below |
| `interlane_getMessagesByWallet` | The page states `earliestBlock` | Hosted: -32002 |
| `interlane_waitForOutcome` | 4444 | -32002, with the known steps |
| `interlane_getDeliveryProof`, `interlane_getOutcomeProof` | 4444 for a pruned entry. Null only if the state's counter has not reached the nonce | |
| `interlane_getBalanceProof`, `interlane_getBalancesProof`, `interlane_getChannelProof`, `interlane_getChainProof`, `interlane_getRegistryProof` | Read only the newest state; -32002 without a validator's proof | |
| `interlane_submitDelivery`, `interlane_forceDelivery` | | -32002 if no batcher or validator answers |
| `newHeads`, `logs`, `transactionReceipts`, `interlane_subscribeOutcomes` | 4444 at the start; later, the connection closes | |
| `interlane_subscribeMessage` | The same, also for an unknown id | Hosted: -32002 at the start. Later items are this chain's steps |

## Found

| Answer | Fix |
|---|---|
| `interlane_waitForOutcome` said `sent` without an answer of the destination, with an old or truncated one, or after the destination had left the node | `WRONG-3-first-fetch.md` |
| A pending message was null while its block was finalized | `WRONG-31-message-finalized-during-query.md` |
| An acknowledged transaction was null after a restart | `KNOWN-3-lost-transactions.md` |

## Kept

- A node that does not host a message's other chain reports its own chain's last step, such as `sent`, and `waitingFor` says that it does not follow the other. The
  method is defined by chain, and the clients merge both ends. `interlane_waitForOutcome` is the method for the whole outcome.
- A node says null for a transaction that is only in another node's pool, as on Ethereum.
- One lying node of a destination can make `interlane_waitForOutcome` say `sent` with an old, genuine proof, until another node answers. `isFinal` is then false.
