# PAY-25: viem read a repeat as a low nonce

Found by a model tester of the fixes after `8b6a3d3`.

After a failover, 5 of 5 calls advised a higher nonce, and all paid. viem maps the words "already known", from the fix of PAY-1, to that error. The
message is now "repeated send", which `rpc-sending.test.ts` asserts. Still open: the call gets error 4 and not the hash. Returning the hash would
bring PAY-1 back behind a load balancer.
