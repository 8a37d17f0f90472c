# KNOWN-11: 17 addresses could take every RPC connection

Admitted in `rpc-isolation.md`. One address may fill a limit, and 16 more filled its reserve, which the test of `Quota` showed.

**Fix.** At the limit, an address within its share closes the newest connection of the address that has the most, if that has at least two more. So a new address is
refused only once every address has a single connection, which takes 40,960 of them by default. A limit for each address would instead have capped an unlisted proxy.

**Elsewhere.** Subscriptions, filters, waiting calls and queued queries have the same reserve, and cannot be evicted without a wrong answer or a lost cursor. They got a second
reserve with shares of at most four, so filling them takes 273 addresses or more. Each connection already has its own allowance of buffered bytes.

**Tests.** `a_new_client_is_refused_only_once_no_client_has_two_connections`, `filling_the_subscriptions_takes_hundreds_of_clients`, and on real processes "a new address takes
a connection from the address that has the most" in `rpc-connections.test.ts`. All were seen to fail without the fix.

**Cost.** An evicted connection loses its calls and subscriptions. Up to 256 descriptors beyond the limit are open while they close.
