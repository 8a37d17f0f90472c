# KNOWN-18: credentials in an http URL went out in plaintext

A model tester of 8b6a3d3 took it from the journal. There is no case. Both clients and the explorer sent a URL's user name and password as HTTP Basic
credentials, whatever the scheme and host.

**Fix.** Such a URL is refused unless its host is `localhost` or a loopback address. `getChain` refuses it too, since viem's `http()` would send it.

**Test.** The `url` entries of `crates/client/tests/value-vectors.json`, in both languages. The Rust test fails without the fix.

**Cost.** A private network with such URLs needs TLS or a local tunnel. A token in a URL's path cannot be recognized, and is sent as before.
