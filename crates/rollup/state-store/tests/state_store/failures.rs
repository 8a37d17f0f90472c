//! A power loss or a full disk at every step of every write.

use interlane_state_store::Records;

use crate::model::{draw_changes, draw_key};
use crate::*;

const ROUND_COUNT: u64 = 12;
/// The round in which a new load replaces state 1.
const REPLACEMENT_ROUND: u64 = 7;

type Expected = BTreeMap<StateId, (Entries, Records)>;

/// The same commits in every run. They split shards, trim the log and replace a state.
struct Script {
    rng: StdRng,
    tries: BTreeMap<StateId, StateTrie>,
    /// After the last commit that has succeeded.
    confirmed: Expected,
    /// After the last commit that has started.
    attempted: Expected,
}

impl Script {
    fn new() -> Self {
        let (tries, confirmed, attempted) = Default::default();
        Self { rng: StdRng::seed_from_u64(5), tries, confirmed, attempted }
    }

    /// Calls `recover` after each error, and repeats the operation if that returns `true`. Returns `None` otherwise.
    fn run_round(&mut self, store: &StateStore, round: u64, recover: &mut dyn FnMut(io::Error) -> bool) -> Option<()> {
        let (mut checkpoints, mut expected) = (Vec::new(), self.confirmed.clone());
        for id in [0, 1] {
            if !self.tries.contains_key(&id) || (id, round) == (1, REPLACEMENT_ROUND) {
                let entries = create_entries(round..150, round + 1);
                self.tries.insert(id, retry(|| load_entries(store, &entries), recover)?);
                expected.insert(id, (entries, Records::new()));
            }
            let (entries, records) = expected.get_mut(&id).unwrap();
            let (changes, record) = (draw_changes(&mut self.rng, entries), create_record(round as u8 % 5, round));
            apply_changes(entries, &changes);
            records.extend([record.clone()]);
            self.tries.insert(id, self.tries[&id].update(changes));
            checkpoints.push(Checkpoint::new(id, self.tries[&id].clone(), vec![record]));
        }
        self.attempted = expected.clone();
        retry(|| store.commit(checkpoints.clone()), recover)?;
        self.confirmed = expected;
        match store.sweep() {
            // The next commit must cope with what the sweep has left.
            Err(error) => recover(error).then_some(()),
            Ok(()) => Some(()),
        }
    }

    /// Cuts the power, and continues from what has survived.
    fn reopen_store(&mut self, simulation: &Simulation) -> StateStore {
        simulation.cut_power(HOST);
        simulation.set_write_limit(HOST, None);
        let (store, states) = open_store(simulation, &create_small_config(0)).unwrap();
        let read_entries = |trie: &StateTrie| trie.iter_from(Hash::ZERO).map(Result::unwrap).collect();
        let actual: Expected =
            states.iter().map(|(id, state)| (*id, (read_entries(&state.trie), state.records.clone()))).collect();
        // A replacement takes effect after the other checkpoints of its commit.
        let mut without_replacement = self.attempted.clone();
        let is_replacement =
            self.attempted.get(&1).is_some_and(|state| state.1 == [create_record(2, REPLACEMENT_ROUND)].into());
        without_replacement.extend(self.confirmed.get(&1).filter(|_| is_replacement).map(|state| (1, state.clone())));
        assert!([&self.confirmed, &self.attempted, &without_replacement].contains(&&actual));
        for (id, state) in &states {
            assert_entries(&state.trie, &actual[id].0, &[draw_key(&mut self.rng)]);
        }
        self.tries = states.into_iter().map(|(id, state)| (id, state.trie)).collect();
        (self.confirmed, self.attempted) = (actual.clone(), actual);
        store
    }
}

fn retry<T>(operation: impl Fn() -> io::Result<T>, recover: &mut dyn FnMut(io::Error) -> bool) -> Option<T> {
    loop {
        match operation() {
            Ok(result) => return Some(result),
            Err(error) => recover(error).then_some(())?,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Failure {
    /// No later step succeeds.
    PowerLoss,
    /// Steps fail until the operation returns, and it is then repeated.
    FullDisk,
    /// One step fails, and the power is lost when the operation returns.
    ErrorAndPowerLoss,
}

/// Runs the script with `failure` at each step in turn. The script then goes on, and ends with a power loss.
fn fail_every_step(failure: Failure) {
    for step_count in 0.. {
        let has_failed = Simulation::run(step_count, |simulation| async move {
            let (mut script, mut has_failed) = (Script::new(), false);
            let mut store = script.reopen_store(&simulation);
            match failure {
                Failure::ErrorAndPowerLoss => simulation.fail_write_step(HOST, step_count),
                _ => simulation.set_write_limit(HOST, Some(step_count)),
            }
            for round in 0..ROUND_COUNT {
                let mut recover = |error: io::Error| {
                    assert_eq!((error.kind(), has_failed), (io::ErrorKind::StorageFull, false), "{error}");
                    simulation.set_write_limit(HOST, None);
                    has_failed = true;
                    failure == Failure::FullDisk
                };
                if script.run_round(&store, round, &mut recover).is_none() {
                    store = script.reopen_store(&simulation);
                }
            }
            let has_first_segment =
                simulation.list_files(HOST).iter().any(|name| name.ends_with("0000000000000000.log"));
            assert!(has_failed || !has_first_segment, "the script does not trim the log");
            script.reopen_store(&simulation);
            // A failure of a write that is not required returns no error.
            has_failed
        });
        if !has_failed && step_count >= count_script_steps() {
            return;
        }
    }
}

/// Returns a write limit that the whole script stays within.
fn count_script_steps() -> u64 {
    static COUNT: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
        let is_sufficient = |step_count: &u64| {
            Simulation::run(0, |simulation| async move {
                let mut script = Script::new();
                let store = script.reopen_store(&simulation);
                simulation.set_write_limit(HOST, Some(*step_count));
                (0..ROUND_COUNT).all(|round| script.run_round(&store, round, &mut |_| false).is_some())
            })
        };
        (1..).map(|hundreds| 100 * hundreds).find(is_sufficient).unwrap()
    });
    *COUNT
}

#[test]
fn power_loss_at_any_step_leaves_the_confirmed_or_the_attempted_checkpoints() {
    fail_every_step(Failure::PowerLoss);
}

#[test]
fn full_disk_at_any_step_loses_nothing() {
    fail_every_step(Failure::FullDisk);
}

#[test]
fn cleanup_after_an_error_at_any_step_deletes_nothing_that_a_start_needs() {
    fail_every_step(Failure::ErrorAndPowerLoss);
}

#[test]
fn replacement_that_a_crash_has_left_in_the_log_does_not_affect_the_next() {
    Simulation::run(0, |simulation| async move {
        let (config, entries) = (create_small_config(0), create_entries(0..300, 1));
        let (store, _) = open_store(&simulation, &config).unwrap();
        let lost = load_entries(&store, &entries).unwrap().update(Vec::from_iter(create_entries(0..50, 2)));
        // The log's write and its sync succeed, and the manifest's write fails.
        simulation.set_write_limit(HOST, Some(3));
        store.commit(vec![Checkpoint::new(0, lost, vec![create_record(1, 1)])]).unwrap_err();
        simulation.cut_power(HOST);
        simulation.set_write_limit(HOST, None);
        let (store, states) = open_store(&simulation, &config).unwrap();
        assert!(states.is_empty() && store.get_statistics().log_bytes > 0);
        // A sweep would trim the lost record.
        store.commit(vec![Checkpoint::new(0, load_entries(&store, &entries).unwrap(), Vec::new())]).unwrap();
        let state = &open_store(&simulation, &config).unwrap().1[&0];
        assert!(state.records.is_empty());
        assert_entries(&state.trie, &entries, &[]);
    });
}

#[test]
fn failed_commit_stays_undone_when_another_follows() {
    for step_count in 0..8 {
        Simulation::run(step_count, |simulation| async move {
            let (config, entries) = (create_small_config(0), create_entries(0..300, 1));
            let (store, _) = open_store(&simulation, &config).unwrap();
            let (old, new) = (load_entries(&store, &entries).unwrap(), load_entries(&store, &Entries::new()).unwrap());
            let other = load_entries(&store, &entries).unwrap();
            commit_and_sweep(&store, 0, &old);
            commit_and_sweep(&store, 1, &other);
            simulation.set_write_limit(HOST, Some(step_count));
            let checkpoints =
                [(0, new), (1, other)].map(|(id, trie)| Checkpoint::new(id, trie, vec![create_record(1, 1)]));
            let has_failed = store.commit(checkpoints.into()).is_err();
            assert_eq!(has_failed, step_count < 5);
            simulation.set_write_limit(HOST, None);
            store.sweep().unwrap();
            simulation.cut_power(HOST);
            let (_, states) = open_store(&simulation, &config).unwrap();
            assert!(states.values().all(|state| state.records.is_empty() == has_failed));
            assert_entries(&states[&0].trie, &if has_failed { entries } else { Entries::new() }, &[]);
        });
    }
}

#[test]
fn store_opens_and_serves_on_a_full_disk() {
    Simulation::run(0, |simulation| async move {
        let (config, mut entries) = (create_small_config(0), create_entries(0..2_000, 1));
        let (store, _) = open_store(&simulation, &config).unwrap();
        commit_and_sweep(&store, 0, &load_entries(&store, &entries).unwrap());
        simulation.set_disk_full(HOST, true);
        let (store, mut states) = open_store(&simulation, &config).unwrap();
        let (mut trie, file_count) = (states.remove(&0).unwrap().trie, simulation.list_files(HOST).len());
        for value in 2..6 {
            let changes = Vec::from_iter(create_entries(value * 400..value * 500, value));
            apply_changes(&mut entries, &changes);
            trie = trie.update(changes);
            let error = store.commit(vec![Checkpoint::new(0, trie.clone(), Vec::new())]).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::StorageFull);
            assert!(load_entries(&store, &entries).is_err());
            store.sweep().unwrap();
            assert_entries(&trie, &entries, &[]);
        }
        // A new segment of the log may exist, but no file of the failed loads.
        assert!(simulation.list_files(HOST).len() <= file_count + 1);
        simulation.set_disk_full(HOST, false);
        commit_and_sweep(&store, 0, &trie);
        simulation.cut_power(HOST);
        assert_entries(&open_store(&simulation, &config).unwrap().1[&0].trie, &entries, &[]);
    });
}
