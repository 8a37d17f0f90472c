# STUCK-35: a storage node waits for a dead peer

Found by a model tester of the fixes after `8b6a3d3`.

One without retention stayed unready after a long outage. Since the fix of LOSS-7 it needs every answer before it skips a batch, and repairs no later
one meanwhile. It could record the gap and go on. Open, and without a test.
