# Changes get the checks and the notice of a genesis

## Problem

A model's review of 0.4.0 added a rollup with one verifier, which committed a second later, although the promises say
that governors' verifiers are public for `verifier_change_delay` first. The checks for unsafe placements lived in the
topology code, which changes never pass. `change add-asset` also finalized a mistyped issuer and a second `USD`, and an
empty `balances.csv` made a network with no supply.

## Notice

Either the rollup is registered at once and may not commit until the delay ends, or the whole operation waits. The first
lets users send funds to a chain that cannot answer. The second reuses the schedule of verifier sets, and was chosen.

## One set of checks

The checks are functions of a registry, in `settlement/src/defects.rs` and `safety.rs`. The genesis, the log under rules
version 2, and `interlane change` while drafting all call them.

- **Old registries.** Version 1 may have admitted a duplicate symbol. Refusing every registry with a problem would block
  all later changes of that network. So each problem is one stable line of text, and a change may add no line.
- **Test networks.** The genesis does not record `test_network`, and its bytes cannot change. Exempting any network whose
  registry has a risk would exempt a production network for good after one unsafe change under version 1. So only a
  fault key or unsafe validators mark a test network.
- **Members.** The registry has hosts but no members. The log counts keys by host, and the topology by member, with one
  function. A member with two hosts is caught only at the genesis.
- **Schedules.** Problems are listed at each scheduled height, not after each operation. Otherwise a key that replaces
  a verifier on several rollups, at the same address, would collide with it in a state that no block has.
- **Text** is compared in ASCII, because validators built with different Unicode tables must agree.

## Siblings

Searched: every argument of `change`, and every field of the topology, `balances.csv` and a change file.

| Input | Found, and now refused |
|---|---|
| Addresses | No checksum check of `--fee-account`, a topology's `fee_account`, or an edited change file. Zero, a precompile, the gateway or an asset as issuer, fee account or balance holder |
| Symbols | Equal ignoring case; spaces at an end; invisible characters; `gwei`; text that reads as an address; over 36 decimals; a supply of 0 |
| Chain names and ids | Equal ignoring separators; numeric; `base` or `ledger` for a rollup; an id above 2^53 − 1, which the TypeScript client would round, and then fail to hash |
| Keys | The zero key, for which anyone can sign; a governor that is no curve point; one key in two roles; `move-node` of an unknown key, which added a node instead |
| Hosts | `0.0.0.0`, `10.0.0.256`, port 0, loopback among remote hosts, one endpoint for two nodes; members `Alpha` and `alpha` counted as two |
| Allocations | A file with no rows or only zeros; no native asset on any chain |

Not refused: other keys of small order, and symbols that only look alike, such as a Cyrillic `ЕТН`.
