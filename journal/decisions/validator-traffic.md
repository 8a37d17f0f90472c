# What each of forty validators sends

## The question for separate machines

The simulator charges nothing for CPU, and one machine cannot run 40 validators with 50 ms blocks beside the reference load.
Do they keep that block time across three regions, healthy and with 13 dead, and what does each send and compute for a block?
The smallest cluster that answers it gives each validator two cores of its own: 59 servers and three clients, with 178 cores.
