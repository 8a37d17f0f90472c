# The state trie

## Problem

One machine holds four copies of 24 million keys. Nodes keep every unfinalized version, fork on a lost slot, and prove
against old versions from other threads. Prototypes had shown `jmt` at 40 µs a key, QMDB at 156 with 1,000 unfinalized
blocks, a copy-on-write trie of `Arc`s at 12 to 21 µs and 297 bytes a key, and an arena with epochs at 5 to 8 µs and 194 bytes.

## Versions

| Option | Interface | Cost |
|---|---|---|
| A reference count per node | Immutable handles | Copying a node touches each sibling's counter, a cache miss each, and again when it is freed |
| Arena with explicit rollback and finalize | One mutable object behind a lock; linear history | None per node |
| Arena, and a reference count per **version** | Immutable handles | A list of superseded nodes per version |

The third was built. When a version's last handle goes, its list is merged into its child's, and nodes created after its parent
are freed. So a snapshot export that holds one old handle for a minute retains that version only, not the thousands after it.
Execution and the rollup node never call rollback or finalize: they drop a value.

## Layout

A branch packs three binary levels and holds its children's hashes. Subtrees of up to 8 entries are sorted arrays whose inner
hashes are recomputed. That gives 102 bytes a key with glibc's allocator, of which 64 are the key and value. With mimalloc the
resident size right after loading is 175 to 230 bytes a key. Sorting the input in place was expected to cut that, and changed
nothing (174 against 175 at 6 million keys), so it was dropped.

## Speed

The first version was expected to take 3.5 µs a key and took twice that. A lookup through about 8 nodes took 0.7 to 2 µs, so
dependent cache misses were as important as hashing.

µs per key on one core of an 8-core virtual machine: 1 million keys, uniform updates, 30 retained versions, three alternating runs.

| Version | 20 keys a block | 200 | 2,000 |
|---|---|---|---|
| SHA-256, one node at a time (02f94ca) | 7.0, 6.5, 7.6 | 6.3, 5.6, 6.6 | 5.4, 5.2, 5.7 |
| Keyed BLAKE3, all nodes of a level at once | 4.4, 5.5, 5.4 | 4.5, 5.6, 5.0 | 4.0, 5.2, 4.5 |
| And all paths prefetched level by level (8d4f6ce) | 4.9, 4.5, 3.9 | 3.9, 4.5, 3.8 | 2.7, 4.1, 3.3 |

Each step gains about 20%. Prefetching 64 keys before reading them takes a lookup from 0.8 to 0.4 µs, and execution does that
for a batch's accounts. A proof takes 2 to 3 µs.

The trie therefore departs from SHA-256, which everything else uses. A tagged 64-byte node is two SHA-256 compressions, and one
of keyed BLAKE3, whose library runs 16 at once. That interface is outside the library's stability guarantee, so its version is
pinned, and the tests compare every root with `jmt` driven by the ordinary `keyed_hash`.

The trie is now 9% of a verifier's samples under the reference mix (with plain recovery), and hashing is a small part of that. The
rest is copying 500-byte branches to cold memory. Storing buckets inline would save one more miss a key; it was not built.

## An arena of cache lines (replaces the slabs above)

In a running verifier the trie cost far more than in the benchmark: 1.4 of the three verifiers' 9.5 cores, without its share of
`malloc` and `memmove`. The samples sat in `get` and in the allocation of a slot, not in hashing. Each slot had a read-write lock
and each allocation took a mutex. Such an instruction waits for earlier memory accesses, so misses that were meant to overlap ran
one after another. A changed bucket also touched five cold addresses: two slots, two boxes and the box that it freed.

| Option | Verdict |
|---|---|
| Update in place, with undo logs for old versions | Not built. It halves the cold addresses, but old versions could no longer prove without a lock |
| Hash once per commitment instead of per block | Not built. Two thirds of the blocks are committed, and a verifier cannot know which |
| Keep 8 hashes in a branch instead of 14 | Not built. Three fewer cache lines for four more hashes looked even |
| Nodes as runs of 64-byte lines of relaxed atomics | Built. No lock on a read, no allocation for a bucket, and no new `unsafe` |

A line is exactly the input of one hash: a key with its value, or two child hashes. An update builds the nodes of up to 128 keys in
a per-thread buffer, allocates them under one lock, prefetches their lines while it hashes, and copies them out. A level with
2 to 15 hashes is padded to one SIMD pass. These parts were written together and have no separate figures.

`cargo bench -p interlane-merkle -- 600000`, µs per key, three alternating runs on a busy machine:

| | 20 keys a block | 200 | 2,000 | Read | Prefetched read | Bulk load |
|---|---|---|---|---|---|---|
| Slabs | 3.53, 3.75, 3.52 | 3.37, 3.76, 3.68 | 3.13, 3.21, 2.97 | 0.77, 0.79, 0.71 | 0.28, 0.38, 0.37 | 0.47, 0.48, 0.48 |
| Arena | 1.97, 2.07, 1.75 | 1.55, 1.77, 1.54 | 1.40, 1.37, 1.19 | 0.65, 0.55, 0.44 | 0.22, 0.22, 0.25 | 0.42, 0.48, 0.78 |

Updates take half the time. The bulk load was expected to gain too, and did not. Free runs are reused only by nodes of the same
size, so a growing trie leaves some unused; that overhead was not measured.

Updates used rayon from 512 keys, then from 4,096, and now from 16,384. At 4,096 and 75,000 tx/s, an average of 13 rayon threads
were waiting for a core, to do 0.6 cores of work. At 16,384 they do not wake.

A trie can now exceed memory, and its chunks no longer waste a fifth of theirs: [state-on-disk.md](state-on-disk.md).
