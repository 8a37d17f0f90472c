//! Fuzz targets. The first byte of an input selects one. Each asserts a property beyond the absence of panics.
//!
//! `scripts/fuzz.sh` runs them under libFuzzer. Without the `libfuzzer` feature this program writes the seed corpus.

#![cfg_attr(feature = "libfuzzer", no_main)]

mod archive;
mod decoders;
mod files;
mod proofs;
mod snapshots;
mod tracing;
mod transitions;

/// A check of arbitrary bytes, and valid inputs from which mutation starts.
struct Target {
    /// Returns whether the input was accepted.
    check: fn(&[u8]) -> bool,
    #[cfg_attr(feature = "libfuzzer", expect(dead_code))]
    list_seeds: fn() -> Vec<Vec<u8>>,
}

const TARGETS: [Target; 23] = [
    decoders::WIRE_MESSAGES,
    decoders::TRANSACTIONS,
    decoders::ALLOCATIONS,
    proofs::DELIVERIES,
    proofs::STATE_PROOFS,
    proofs::LIST_PROOFS,
    transitions::BASE_BLOCKS,
    transitions::GATEWAY_CALLS,
    transitions::CHECKPOINTS,
    snapshots::MANIFESTS,
    snapshots::STATE_CHUNKS,
    snapshots::QUEUE_CHUNKS,
    snapshots::CODE_PAGES,
    archive::SEGMENTS,
    archive::BASE_FRAMES,
    archive::ORIGINS,
    archive::MANIFESTS_AND_LOCATIONS,
    files::STATE_DUMPS,
    files::BALANCE_FILES,
    files::TABLES,
    transitions::SIMULATED_ROUTES,
    tracing::TRACED_CALLS,
    tracing::SIMULATED_BLOCKS,
];

#[cfg(feature = "libfuzzer")]
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let [selector, bytes @ ..] = input {
        (TARGETS[usize::from(*selector) % TARGETS.len()].check)(bytes);
    }
});

#[cfg(not(feature = "libfuzzer"))]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    let corpus_directory = std::path::PathBuf::from(std::env::args().nth(1).ok_or("usage: fuzz CORPUS_DIRECTORY")?);
    std::fs::create_dir_all(&corpus_directory)?;
    for (selector, target) in (0u8..).zip(TARGETS) {
        for (index, seed) in (target.list_seeds)().iter().enumerate() {
            assert!((target.check)(seed), "seed {index} of target {selector} is refused");
            std::fs::write(
                corpus_directory.join(format!("seed-{selector}-{index}")),
                [&[selector], &seed[..]].concat(),
            )?;
        }
    }
    Ok(())
}

#[test]
fn seeds_are_accepted_and_their_mutations_break_no_property() {
    use rand::prelude::*;
    let mut rng = StdRng::seed_from_u64(1);
    for (selector, target) in TARGETS.iter().enumerate() {
        let mut refusal_count = 0;
        for seed in (target.list_seeds)() {
            assert!((target.check)(&seed), "a seed of target {selector} is refused");
            for _ in 0..2_000 {
                let mut input = seed.clone();
                for _ in 0..rng.random_range(1..4) {
                    input[rng.random_range(0..seed.len())] = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
                }
                refusal_count += usize::from(!(target.check)(&input));
            }
        }
        assert!(refusal_count > 0, "target {selector} accepts everything");
    }
}
