# Payment logs and references

## Problem

A trial as an exchange found that a delivery of the native asset had no log with its amount, and that no deposit named its sender. A trial of bulk
payouts found that paying each row once needed a journal of signed bytes, and that a lost journal meant paying twice or not at all.

## Logs

| Option | Verdict |
|---|---|
| Add fields to `MessageExecuted` | It changes the signature that every existing listener filters on |
| A `Transfer` log for the native asset | It has no room for the source chain, and an exchange needs that to screen a sender |
| New events | Chosen. They come just before the receipt's last log, which clients use to recognize a delivery |

The first topic stays the message id, as in every other event of the gateway, because clients and the history's index assume it. That leaves two
topics, for the party on this chain and the reference. A failed delivery emits nothing new, so no listener can credit it by overlooking a flag.

## References

| Question | Options | Choice |
|---|---|---|
| How it reaches the destination | In the payload, which a call needs for itself; in the message's terms | The terms. A message without one keeps its bytes, and ids are unchanged |
| After a refund | Free it; keep it used | Keep it. A corrupt destination can invent a return for a payment that it also delivers, and a rerun would then pay that row again |
| Within one chain | No support; a message to itself; a direct payment | Direct. A list of payouts mixes both kinds |
| Deletion | A function that anyone may call, which nobody would pay for; lists by day of expiry, whose empty days a quiet chain never catches up with; one list in order of use | One list. Each use deletes up to two expired entries at its start. An entry with a late expiry holds back the others for at most 30 days, which bounds the state as tightly as the expiry itself does |
| Gas | By the work done; fixed | Fixed, so that an estimate does not depend on other senders |

An entry is one storage slot of the gateway: 64 bits of expiry, and the 192-bit id of the next entry. Taking another sender's reference needs a second preimage of 192 bits.

Contracts can read the gateway's emulated code, so version 3 keeps its released bytecode, and version 4 has the new functions.

## Lists of payouts

A trial with the SDK's single sends took 130 ms of CPU for each payout, so 10,000 needed 22 minutes. `sendPayouts` therefore puts up to 128 rows into one
transaction. It fails as a whole, so the rows of a failed one are sent again in batches of 12 and then alone, which isolates a bad row.

10,000 payouts in two assets to three rollups, from the start until every outcome is known. Three runs on a devnet, on a busy machine:

| Client | Seconds | A rerun with no local state |
|---|---|---|
| `interlane pay`, on the Rust SDK | 2.4, 2.4, 2.5 | Not timed |
| TypeScript SDK, at 0.8 to 1.0 ms of CPU for each payout | 8.1, 8.8, 9.1 | 3.5 to 3.7 s |

The command's first build could not parse its arguments: its file had the same field name as a flattened option, which the parser checks only in debug builds.
