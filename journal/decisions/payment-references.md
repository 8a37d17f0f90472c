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
