# One table of named features instead of comparisons of rules versions

## Problem

A model's design review counted 55 comparisons of rules versions in 28 files. A line such as `version >= V3` does not say which
of that version's twelve changes it implements, so nobody could list the code of one change, and version 4 was about to add more.

## Options

| Option | Result |
|---|---|
| Support only the active version and its predecessor | Deletes about 1,200 lines (the review's estimate), but history would no longer replay from the genesis. Rejected |
| A struct of booleans for each version | Four rows of 25 values, in which a later version can switch a feature off by mistake |
| **An enum whose variants are listed under the version that introduces them** | Chosen. `version.has(Feature::X)` is one integer comparison, as before, and a feature cannot disappear |

Each comparison was replaced by a feature of the same version, and the replacement asserted that equality, so versions 1 to 3
replay exactly. What still compares versions is about versions as such: whether the program implements one, whether an activation
moves forward, and whether an item's format is newer than its block's. The SDK has only the first of these, so it needs no table.
