# PAY-23: the SDK sent another payload than the one given

A model developer found it by reading the SDK beside the command line, in work that did not land. There is no case. A payload
without `0x`, or with an odd number of digits, reached the recipient changed.

## Cause

It went to viem's ABI encoder unchecked.

## Fix

It is parsed like an address or a hash, and a malformed one is refused. The other parameters were compared with the command line
too: the SDK now also refuses precompiles and future assets as recipients, which the gateway of rules version 1 accepts.

## Test

`sdk/typescript/test/payments.test.ts`: "a payload may lack 0x or be in upper case, and a malformed one is refused". It fails
without the fix.

## Cost

None.
