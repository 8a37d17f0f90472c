# The transaction pool and resubmission

## Problem

A node must resubmit what it admitted until it is finalized, because batchers may crash or acknowledge and drop. But
resubmission is positive feedback: a slow pipeline causes timeouts, and each duplicate costs every verifier a signature
recovery. The pool is also large. With 12 s of finality, the busiest reference rollup holds about 180,000 transactions,
and its busiest sender alone sends about 1,000 per second.

## Decisions

- **One timer per sender**, in a heap, instead of a periodic scan or a timer per transaction. A timer asks one question:
  is the state's nonce below what had been sent when the timer started? At default parameters most senders are finalized
  and removed before it fires, so it costs no state read.
- **Timers run on observed time.** They advance only to the arrival of the oldest unexecuted input, and to the oldest
  transaction that has not left the node. A node that lags therefore resubmits nothing, since the transaction may be in
  what it has not executed.
- **A refusal returns the refused bytes** to the front of the queue. Resending everything unexecuted would be simpler,
  but would duplicate the overloaded batcher's whole queue on each refusal. That is done only on a change of batcher,
  where it is needed to keep nonces in order.
- **Calls are pipelined.** Waiting for each answer would add half a round trip on average, 40 ms between regions.
- **No replacement of a sent transaction.** It is ordered within about 20 ms, so a replacement could only race with it.
  One that waits behind a nonce gap can be replaced.
- **Costs add up.** A sender's balance must cover all its unexecuted transactions, or one funded transfer could
  occupy any amount of declared gas for free. A transaction that fills a gap is exempt, so that higher nonces cannot lock
  their own sender out.

## A bug found by reading

A transaction whose nonce was finalized between the state read and the insertion, or skipped by a snapshot, stayed in
the pool forever, because removal was driven by finalized blocks alone. Timers now also compare with the finalized nonce.
