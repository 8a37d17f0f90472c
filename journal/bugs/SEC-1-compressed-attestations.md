# SEC-1: anyone stalls the log with compressed attestations

**Found** by a model tester of stress at 8b6a3d3, with the case `stress/compressed-attestation-stalls-log.mjs`. With 11 MB/s
from an unregistered host, the log made 7 blocks instead of 300.

**Cause.** The transport decoded a request before its handler saw the sender. That expanded 257 KiB to 64 MiB of reports, on
the threads that consensus uses.

**Fix.** A validator receives the reports still compressed (`CompressedAttestation`, with the same bytes), and first checks
that the sender is the signer, and a verifier. Reports that expand more than 4 times, or past 64 KiB, are decoded on the
reader threads in the peer's turn. Decoding stops at 16 MiB, 256 reports or 40,000 releases, which correct verifiers keep to.

**Also looked at.** No other request has a compressed field. The other methods that anyone may call gave SEC-27.

**Test.** `an_attestation_is_authorized_before_its_reports_are_read_and_has_bounded_size`.

**Result.** Each test fails without the fix. The case passes.

**Cost.** A large report waits for one of four reader threads.
