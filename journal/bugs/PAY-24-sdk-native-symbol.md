# PAY-24: the SDK resolved `native` to a token

A model developer found it by reading the SDK beside the command line, in work that did not land. There is no case. With a token
whose symbol is `NATIVE`, the two clients paid different assets for one name.

## Cause

Only the command line knew the name `native`. PAY-17 is its side of the ambiguity.

## Fix

`native` names asset 0 in the SDK too, and is refused as ambiguous if a token has that symbol.

## Test

`sdk/typescript/test/endpoints.test.ts`: "`native` never selects a token with that symbol". It fails without the fix.

## Cost

Such a token needs its address.
