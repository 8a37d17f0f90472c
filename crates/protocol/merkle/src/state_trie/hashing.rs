//! The node hashes of the state trie, one at a time and many at once.
//!
//! A node is the keyed BLAKE3 hash of 64 bytes, which is one compression, and 16 of them run in parallel with AVX-512.

use std::num::NonZeroU64;

use blake3::IncrementCounter;
use blake3::platform::Platform;
use interlane_primitives::Hash;

use super::arena::Line;
use super::node::{Entry, split_entries};

const LEAF_KEY: [u8; 32] = [0x83; 32];
const BRANCH_KEY: [u8; 32] = [0x84; 32];

/// Hashes in one pass of the widest instruction set.
const MAX_LANES: usize = 16;
/// Lines from which [`hash_subtrees`] evaluates its graph. They fill the lanes, and fit the second-level cache.
const MIN_EVALUATED_LINES: usize = 2048;

// Flags of the BLAKE3 specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// Returns the hash of a subtree with one entry.
pub fn hash_leaf(key: &Hash, value: &Hash) -> Hash {
    Hash::new(blake3::keyed_hash(&LEAF_KEY, [key.0, value.0].as_flattened()).into())
}

/// Returns the hash of a subtree with several entries.
pub fn hash_branch(left: &Hash, right: &Hash) -> Hash {
    Hash::new(blake3::keyed_hash(&BRANCH_KEY, [left.0, right.0].as_flattened()).into())
}

/// The level of a value that needs no hashing. It is the first half of its line.
const KNOWN_LEVEL: u32 = 0;
/// The level of a leaf's hash. A branch's hash is above this level, and above those of its inputs.
const LEAF_LEVEL: u32 = 1;

/// Names a hash of a [`HashGraph`] by its level and the line that is its input. It is one word, also as an `Option`,
/// because a copy of two would stall after their separate stores.
#[derive(Clone, Copy)]
pub struct HashId(NonZeroU64);

impl HashId {
    #[inline]
    fn new(level: u32, line: usize) -> Self {
        Self(NonZeroU64::MIN | u64::from(level) << 1 | (line as u64) << 32)
    }

    #[inline]
    fn level(self) -> u32 {
        self.0.get() as u32 >> 1
    }

    #[inline]
    fn line(self) -> u32 {
        (self.0.get() >> 32) as u32
    }
}

/// Lines with deferred hashes, each of which reads one line and fills half of another.
#[derive(Default)]
pub struct HashGraph {
    pub lines: Vec<Line>,
    /// By level.
    tasks: Vec<Vec<HashTask>>,
}

struct HashTask {
    input_line: u32,
    output_half_line: u32,
}

impl HashGraph {
    pub fn add_known(&mut self, hash: Hash) -> HashId {
        self.lines.push([hash.0; 2]);
        HashId::new(KNOWN_LEVEL, self.lines.len() - 1)
    }

    /// Replaces the halves of `line` for which `inputs` has a hash, and names [`hash_branch`] of the result.
    #[inline(always)]
    pub fn add_branch(&mut self, line: usize, [left, right]: [Option<HashId>; 2]) -> HashId {
        let left_level = left.map_or(KNOWN_LEVEL, |input| self.add_input(2 * line, input));
        let right_level = right.map_or(KNOWN_LEVEL, |input| self.add_input(2 * line + 1, input));
        HashId::new(LEAF_LEVEL.max(left_level).max(right_level) + 1, line)
    }

    /// Makes `input` fill `half_line`, and returns its level.
    #[inline(always)]
    fn add_input(&mut self, half_line: usize, input: HashId) -> u32 {
        let level = input.level();
        if level == KNOWN_LEVEL {
            self.lines.as_flattened_mut()[half_line] = self.lines[input.line() as usize][0];
            return level;
        }
        if self.tasks.len() <= level as usize {
            self.tasks.resize_with(level as usize + 1, Vec::new);
        }
        self.tasks[level as usize].push(HashTask { input_line: input.line(), output_half_line: half_line as u32 });
        level
    }

    /// Appends a line for each of the sorted `entries`, which are at least one and share their first `depth` bits, and
    /// names the hash of their subtree.
    pub fn add_entries(&mut self, entries: &[Entry], depth: usize) -> HashId {
        let first_line = self.lines.len();
        self.lines.extend(entries.iter().map(|(key, value)| [key.0, value.0]));
        self.add_subtree(entries, first_line, depth).expect("there is an entry")
    }

    #[inline(always)]
    fn add_subtree(&mut self, entries: &[Entry], first_line: usize, depth: usize) -> Option<HashId> {
        match entries.len() {
            0 => None,
            1 => Some(HashId::new(LEAF_LEVEL, first_line)),
            _ => Some(self.add_halves(entries, first_line, depth)),
        }
    }

    fn add_halves(&mut self, entries: &[Entry], first_line: usize, depth: usize) -> HashId {
        let (left, right) = split_entries(entries, depth);
        let left_hash = self.add_subtree(left, first_line, depth + 1);
        let right_hash = self.add_subtree(right, first_line + left.len(), depth + 1);
        self.lines.push(Line::default());
        self.add_branch(self.lines.len() - 1, [left_hash, right_hash])
    }

    /// Computes every deferred hash, and returns the value of `root`.
    pub fn evaluate(&mut self, root: HashId) -> Hash {
        let root_line = self.add_output(Some(root));
        self.run_all_tasks();
        Hash::new(self.lines[root_line][0])
    }

    /// Returns a line whose first half becomes `hash`, or stays zero.
    fn add_output(&mut self, hash: Option<HashId>) -> usize {
        self.lines.push(Line::default());
        self.add_branch(self.lines.len() - 1, [hash, None]);
        self.lines.len() - 1
    }

    fn run_all_tasks(&mut self) {
        let platform = Platform::detect();
        for (level, tasks) in (0..).zip(&mut self.tasks) {
            let key = if level == LEAF_LEVEL { &LEAF_KEY } else { &BRANCH_KEY };
            tasks.chunks(MAX_LANES).for_each(|tasks| run_tasks(platform, key, tasks, &mut self.lines));
            tasks.clear();
        }
    }
}

/// Returns the hash of each of `subtrees`, which are given by their sorted entries and their depth.
pub fn hash_subtrees<'a>(subtrees: impl IntoIterator<Item = (&'a [Entry], usize)>) -> Vec<Hash> {
    let (mut graph, mut output_lines, mut hashes) = (HashGraph::default(), Vec::new(), Vec::new());
    let mut subtrees = subtrees.into_iter().peekable();
    while let Some((entries, depth)) = subtrees.next() {
        let hash = (!entries.is_empty()).then(|| graph.add_entries(entries, depth));
        output_lines.push(graph.add_output(hash));
        if graph.lines.len() >= MIN_EVALUATED_LINES || subtrees.peek().is_none() {
            graph.run_all_tasks();
            hashes.extend(output_lines.drain(..).map(|line| Hash::new(graph.lines[line][0])));
            graph.lines.clear();
        }
    }
    hashes
}

/// Computes `blake3::keyed_hash(key, input)` for each of `tasks`, which are at most [`MAX_LANES`].
fn run_tasks(platform: Platform, key: &[u8; 32], tasks: &[HashTask], lines: &mut [Line]) {
    let mut inputs = [&[0; 64]; MAX_LANES];
    for (input, task) in inputs.iter_mut().zip(tasks) {
        *input = &lines[task.input_line as usize].as_flattened().as_chunks().0[0];
    }
    // The library hashes 16, 8 or 4 inputs at once, and the rest one by one. Padding makes that a single pass.
    let padded_count = tasks.len().next_power_of_two().max(4);
    let input_count =
        if tasks.len() > 1 && padded_count <= platform.simd_degree() { padded_count } else { tasks.len() };
    let key_words = std::array::from_fn(|index| u32::from_le_bytes(key.as_chunks().0[index]));
    let mut hashes = [[0; 32]; MAX_LANES];
    platform.hash_many(
        &inputs[..input_count],
        &key_words,
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        hashes.as_flattened_mut(),
    );
    for (task, hash) in tasks.iter().zip(&hashes) {
        lines.as_flattened_mut()[task.output_half_line as usize] = *hash;
    }
}
