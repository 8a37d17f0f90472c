//! Old values against a model, through merges, restarts, power losses, gaps and damage.

use std::collections::BTreeMap;
use std::time::Duration;

use interlane_execution::{BlockHeader, PastValues};
use interlane_history::{HistoryError, MAX_PAST_READS, StateHistory};
use interlane_primitives::{ChainId, Hash};
use interlane_runtime::simulation::Simulation;
use interlane_runtime::{Directory, Runtime};
use rand::{Rng, SeedableRng, rngs::StdRng};

const CHAINS: [ChainId; 2] = [ChainId(1), ChainId(2)];
const KEY_COUNT: u64 = 2_000;
const RETENTION: Duration = Duration::from_secs(100_000);

fn to_hash(number: u64) -> Hash {
    Hash::left_padding_from(&number.to_be_bytes())
}

fn open_directory(runtime: &Runtime) -> Directory {
    runtime.open_directory("past-state").unwrap()
}

fn open_history(runtime: &Runtime) -> StateHistory {
    StateHistory::open(runtime, open_directory(runtime), RETENTION).unwrap()
}

/// Every state of one chain. Block N has the timestamp of second N.
struct Model {
    chain: ChainId,
    states: Vec<BTreeMap<Hash, Hash>>,
}

impl Model {
    fn new(chain: ChainId) -> Self {
        Self { chain, states: vec![BTreeMap::new()] }
    }

    fn get_newest_number(&self) -> u64 {
        self.states.len() as u64 - 1
    }

    fn get_value(&self, number: u64, key: &Hash) -> Hash {
        self.states[number as usize].get(key).copied().unwrap_or_default()
    }

    fn create_block(&mut self, rng: &mut StdRng) -> u64 {
        let mut state = self.states.last().unwrap().clone();
        for _ in 0..rng.random_range(0..100) {
            let values = [Hash::ZERO, to_hash(rng.random()), Hash::new(rng.random())];
            let key_limit = if rng.random() { 5 } else { KEY_COUNT };
            state.insert(to_hash(rng.random_range(0..key_limit)), values[rng.random_range(0..3)]);
        }
        self.states.push(state);
        self.get_newest_number()
    }

    fn append_block(&self, history: &StateHistory, number: u64) {
        let keys = self.states[number as usize].keys();
        let changed = keys.filter(|key| self.get_value(number - 1, key) != self.get_value(number, key));
        let values = Vec::from_iter(changed.map(|&key| (key, self.get_value(number - 1, &key))));
        let header = BlockHeader { chain: self.chain, number, timestamp_ms: number * 1_000, ..BlockHeader::default() };
        history.append_block(&header, values.into());
    }

    /// Compares `keys` in the state after block `number`, as seen from `newest_number`.
    fn check_state(
        &self,
        history: &StateHistory,
        (number, newest_number): (u64, u64),
        keys: impl Iterator<Item = u64>,
    ) -> Result<(), HistoryError> {
        let reader = history.open_reader(self.chain, number, newest_number).expect("the state is covered");
        for key in keys.map(to_hash) {
            let actual = reader.find_value(&key).unwrap_or_else(|| self.get_value(newest_number, &key));
            reader.check_lookups()?;
            assert_eq!(actual, self.get_value(number, &key), "{key} after block {number} of {newest_number}");
        }
        Ok(())
    }
}

/// Returns a model of `block_count` blocks, each of which is synced unless `is_skipped` accepts its number.
fn write_blocks(history: &StateHistory, block_count: u64, is_skipped: impl Fn(u64) -> bool) -> Model {
    let (mut model, mut rng) = (Model::new(CHAINS[0]), StdRng::seed_from_u64(1));
    for _ in 0..block_count {
        let number = model.create_block(&mut rng);
        if !is_skipped(number) {
            model.append_block(history, number);
            history.sync().unwrap();
        }
    }
    model
}

#[test]
fn every_state_equals_the_model_through_merges_and_power_losses() {
    Simulation::run(1, |simulation| async move {
        let (mut rng, mut models) = (StdRng::seed_from_u64(2), CHAINS.map(Model::new));
        let (mut history, mut synced_numbers) = (open_history(&simulation.start_process("node")), [0; 2]);
        for _ in 0..900 {
            let model = &mut models[rng.random_range(0..2)];
            let number = model.create_block(&mut rng);
            model.append_block(&history, number);
            if rng.random_bool(0.5) {
                history.sync().unwrap();
                synced_numbers = models.each_ref().map(Model::get_newest_number);
            }
            if rng.random_bool(0.7) {
                simulation.sleep(Duration::from_micros(rng.random_range(0..2_000))).await;
            }
            if rng.random_bool(0.03) {
                simulation.cut_power("node");
                history = open_history(&simulation.start_process("node"));
                // The node's own checkpoint can be older than the last sync.
                for (model, synced_number) in models.iter().zip(synced_numbers) {
                    let first_number = 1 + synced_number.saturating_sub(rng.random_range(0..5));
                    (first_number..=model.get_newest_number()).for_each(|number| model.append_block(&history, number));
                }
            }
            for model in &models {
                let newest_number = rng.random_range(0..=model.get_newest_number());
                let keys = (0..3).chain(Vec::from_iter((0..10).map(|_| rng.random_range(0..KEY_COUNT))));
                model.check_state(&history, (rng.random_range(0..=newest_number), newest_number), keys).unwrap();
            }
        }
        simulation.sleep(Duration::from_secs(1)).await;
        let file_count = open_directory(&simulation.start_process("node")).list_files().unwrap().len();
        assert!(file_count < 3 * 8, "{file_count} runs remain of about 450 syncs");
        models
            .iter()
            .for_each(|model| assert_eq!(history.get_oldest_number(model.chain, model.get_newest_number()), 0));
    });
}

#[test]
fn a_run_of_three_levels_finds_each_of_its_values() {
    Simulation::run(1, |simulation| async move {
        let (history, value_count) = (open_history(&simulation.start_process("node")), 50_000);
        let get_value = |index| alloy_primitives::keccak256(to_hash(index));
        let values = Vec::from_iter((0..value_count).map(|index| (to_hash(index), get_value(index))));
        history.append_block(&BlockHeader { chain: CHAINS[0], number: 1, ..BlockHeader::default() }, values.into());
        history.sync().unwrap();
        for index in 0..value_count + 100 {
            let actual = history.open_reader(CHAINS[0], 0, 1).unwrap().find_value(&to_hash(index));
            assert_eq!(actual, (index < value_count).then(|| get_value(index)));
        }
        let reader = history.open_reader(CHAINS[0], 0, 1).unwrap();
        for index in 0..=MAX_PAST_READS as u64 {
            reader.check_lookups().unwrap();
            reader.find_value(&to_hash(index));
        }
        assert!(matches!(reader.check_lookups(), Err(HistoryError::TooManyPastReads)));
    });
}

#[test]
fn a_gap_or_an_expiry_makes_earlier_states_unavailable() {
    Simulation::run(1, |simulation| async move {
        let history = open_history(&simulation.start_process("node"));
        let model = write_blocks(&history, 20, |number| number == 5);
        let assert_oldest = |expected| {
            assert_eq!(history.get_oldest_number(model.chain, 20), expected);
            assert!((0..expected).all(|number| history.open_reader(model.chain, number, 20).is_none()));
            (expected..=20).for_each(|number| model.check_state(&history, (number, 20), 0..KEY_COUNT).unwrap());
        };
        assert_oldest(5);
        history.remove_before(12_000).unwrap();
        assert_oldest(11);
        assert!(history.open_reader(model.chain, 19, 21).is_none());
        assert!(history.open_reader(CHAINS[1], 19, 20).is_none());
    });
}

#[test]
fn an_unrelated_file_in_the_directory_is_not_damage() {
    Simulation::run(1, |simulation| async move {
        let runtime = simulation.start_process("node");
        let model = write_blocks(&open_history(&runtime), 3, |_| false);
        open_directory(&runtime).write_file(".DS_Store", b"metadata").unwrap();
        model.check_state(&open_history(&runtime), (0, 3), 0..KEY_COUNT).unwrap();
        assert_eq!(runtime.disk_health().get_damage(), None);
    });
}

#[test]
fn a_damaged_or_missing_file_gives_an_error_and_never_another_value() {
    let mut rng = StdRng::seed_from_u64(3);
    for damage_index in 0..60 {
        let (file_index, position) = (rng.random_range(0..3), rng.random::<f64>());
        Simulation::run(1, move |simulation| async move {
            let runtime = simulation.start_process("node");
            let (model, directory) = (write_blocks(&open_history(&runtime), 3, |_| false), open_directory(&runtime));
            let name = &directory.list_files().unwrap()[file_index];
            let file = directory.open_file(name).unwrap();
            let offset = (file.get_length().unwrap() as f64 * position) as u64;
            match damage_index % 6 {
                0 => directory.remove_file(name).unwrap(),
                1 => file.set_length(offset).unwrap(),
                _ => file.write_at(offset, &[!file.read_at(offset, 1).unwrap()[0]]).unwrap(),
            }
            let result = StateHistory::open(&runtime, directory, RETENTION).and_then(|history| {
                let is_covered = history.open_reader(model.chain, 0, 3).is_some();
                is_covered.then(|| model.check_state(&history, (0, 3), 0..KEY_COUNT)).transpose()
            });
            match damage_index % 6 {
                0 => assert!(matches!(result, Ok(None))),
                _ => assert!(result.is_err() && runtime.disk_health().get_damage().is_some(), "{name} at {offset}"),
            }
        });
    }
}
