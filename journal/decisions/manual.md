# A manual arranged by the reader's task

## The problem

The docs had grown by one sentence for each fix. A model's design review found that known issues took 60% of the README, that the pages on RPC and operations read as lists of
repairs, and that the architecture had no diagram and omitted five crates. Terms such as floor, anchor and notice were used on every page and defined on none. Earlier
rounds had kept the size down by packing more conditions into each sentence, which made the text shorter and harder to follow.

## Options

| Option | Verdict |
|---|---|
| Keep the 21 flat pages, and trim each | Rejected. A task such as replacing a validator stood between sizing tables and format versions in one page of 6,300 words |
| Generate the settings and metrics from the code | Not built. A default such as "a quarter of the memory" is a rule and not a value, and about 130 metrics have no descriptions in the code. Tests compare the pages with the code instead |
| Guides for tasks, and a reference for look-up | Built. A guide starts with commands that work, and links to the reference for the rules |

## Where the text went

Each sentence had one question to answer: would a user act differently for knowing it?

| Answer | Destination |
|---|---|
| Yes, in a common task | A guide |
| Yes, in a rare case | The reference |
| No, it is a threshold or a heuristic | [The mechanisms](mechanisms.md), unchanged |
| No, it is a fixed bug | It was deleted, because `bugs/` has it |
| It is a measurement | The page on performance, or the entry that made it |

| Words, by `wc -w`, without the pages of figures | Before | After the rewrite |
|---|---|---|
| The README and the guides | 46,000, with the reference | 10,500, and 11,700 after the corrections below |
| The reference | | 26,300 |
| The changelog | 9,900 | 2,000 |

## Known issues

The list had mixed bugs that nobody has fixed yet with cases that no protocol can fix. An issue now counts as impossible only if its entry shows two situations that look the same to a node, and need different
results. KNOWN-13 has such an argument for the existing reports, but its entry also names a sound fix with new formats, so it is listed as open. So are PAY-47, STUCK-80 and WRONG-56, which each have a part that a costlier design would fix.

## What the check against the code found

- The example systemd unit made the whole file system read-only, apart from the nodes' directory. The example topology's archiver could then not write its archive.
- The example topology said that no node can be added or moved without governors. Since rules version 4, 2f+1 validators can do both for the base layer.
- The table of formats gave the batch store's index a version 2, which the code does not have. It has a marker key in format 1.
- A link in the changelog and one in the journal named headings that no longer existed. A test now checks the manual's links, and another compares the table of settings with the fields.
- The test of the format versions found a row by a substring, so two of its checks depended on the order of a list inside one row. Each format now has its own row.

## What the first version got wrong

A second model followed the manual as a newcomer, with the programs of this release and of 639ee01.

- **Four upgrade steps failed as written.** One ran before the activation had taken effect, one lacked the validators' signatures, and two lacked arguments. They had been checked only on a new devnet, where the newest rules are already active.
- **Shortening had dropped six warnings,** among them that `abandon-history` deletes data, and a condition for erasing a validator's key. The question "would a user act differently?" had been asked of the common case, and these matter in the rare one. They are restored.
- The page on recovery named 2 of the 31 alerts that point to it. It now names all.
