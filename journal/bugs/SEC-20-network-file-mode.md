# SEC-20: `registry --update` made a private `network.json` readable

A model tester of 8b6a3d3 saw a file with credentials in its URLs go from mode 600 to 644. There is no case.

## Cause

`NetworkFile::write` replaces the file with a new one, whose mode depended only on whether it holds devnet keys.

## Fix

The new file takes the old one's mode before anything is written to it. A file with keys is still always private.

## Test

The end of `commands_cope_with_missing_chains_and_print_no_secrets_or_controls` in `bin/interlane/tests/cli/network_file.rs`. It
fails without the fix.

## Cost

None.
