# PAY-17: an ambiguous symbol pays another asset or amount

**Found** by a model tester of governance at 8b6a3d3, with the case `governance/ambiguous-symbols.mjs`. With assets named `NATIVE`
and `100USD`, `5 NATIVE` paid 5 ETH, and `5 100USD` paid 5,100 USD.

**Cause.** The registry's check knew only some of the words that the parser reserves. The parser took `native`, and every digit
before the first letter, without a look at the registry.

**Fix.** Rules version 3 refuses a symbol that is `native` or continues a number. Validators and `interlane change` refuse it
under any version. Networks can already have one, so the parser no longer relies on that: `native` is ambiguous if a token has
that symbol, and an amount is refused if any other way to split it ends in a registered symbol.

**Also looked at.** A token named `wei`, `gwei` or `ether` was looked up only in `network.json`, and now in the registry.
Chain names were already refused when ambiguous.

**Tests.** `an_ambiguous_symbol_is_refused_from_version_3_and_by_every_preview`,
`an_amount_is_refused_if_a_symbol_of_version_2_makes_it_ambiguous`, and two of the parser.

**Cost.** `--asset native`, and amounts such as `10gwei` or `1 000`, need an answer of the ledger's nodes. A symbol such as
`1INCH` cannot be added.
