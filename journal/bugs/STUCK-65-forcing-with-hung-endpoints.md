# STUCK-65: `forceTransaction` forced nothing while the rollup's endpoints hung

Found by a model developer while fixing STUCK-64.

**Symptom.** "the transaction has nonce 1, expected the finalized nonce 1; nothing was forced", with proxies that never answered the read of the nonce.

**Cause.** The check for a nonce gap is skipped if no endpoint answers. But its wait ends after 4 s and a hung request only after 5 s, and every timeout counted as a gap.

**Fix.** The timeout is an error only if a read has shown a gap.

**Test.** "a transaction is forced although every endpoint of its rollup hangs" in `payments.test.ts`, seen to fail without the fix.

**Cost.** As with dead endpoints, a gapped transaction is then forced and skipped, and its ledger fee is lost.
