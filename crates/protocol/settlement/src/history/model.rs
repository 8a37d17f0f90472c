//! An exhaustive search of one chain's history on three correct nodes, which prune and are rebuilt in any order.
//!
//! The fourth node signs everything and stores nothing. The table is the real one. Time counts snapshot heights, and an
//! input stands for its batch and its headers too. Each [`Defect`] removes one rule, and must lead to a loss.

use std::collections::{HashSet, VecDeque};

use interlane_primitives::{ChainIndex, Hash, HistoryTable, SnapshotId};

use super::{append_snapshot, remove_passed_snapshots};

const CHAIN: ChainIndex = ChainIndex::LEDGER;
const INPUT_COUNT: usize = 2;
const LAST_HEIGHT: u8 = 2;
/// Bounds the memory of a search, to about 1 GB.
const MAX_STATE_COUNT: usize = 3_000_000;

/// A set of inputs and snapshots, as bits.
type Items = u8;

fn select_input(number: u8) -> Items {
    1 << (number - 1)
}

fn select_snapshot(height: u8) -> Items {
    1 << (INPUT_COUNT as u8 + height - 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// Pruning deletes every input up to the floor.
    NoPins,
    /// Pruning keeps only the inputs after the newest snapshot.
    PinsFromNewestSnapshot,
    /// A rebuilt node is ready without the pinned inputs.
    ReadyWithoutPins,
    /// A rebuilt node is ready with only the newest snapshot.
    ReadyWithoutOlderSnapshots,
    /// A rebuilt node is ready while its earlier signals can still certify a snapshot.
    ReadyBeforeSignalsExpire,
    /// The first floor does not wait for a chain whose first input an earlier release has pruned.
    FloorIgnoresUncertifiedStart,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
struct Node {
    items: Items,
    /// The snapshots that it has signalled before the loss of its disk.
    forgotten_signals: Items,
    is_rebuilding: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, std::hash::Hash)]
struct State {
    height: u8,
    /// The first height at which each input is ordered.
    input_heights: Vec<u8>,
    committed_number: u8,
    /// The committed block at each height from 1.
    committed_numbers: Vec<u8>,
    floor_height: u8,
    snapshot_heights: Vec<u8>,
    /// Whether input 1 was pruned before the floor's rules, in favour of a snapshot that nodes keep until the first floor.
    has_uncertified_start: bool,
    nodes: [Node; 3],
}

impl State {
    fn create_snapshot(&self, height: u8) -> SnapshotId {
        let block_number = self.committed_numbers[usize::from(height) - 1].into();
        SnapshotId { chain: CHAIN, base_height: height.into(), block_number, manifest_hash: Hash::ZERO }
    }

    fn to_table(&self) -> HistoryTable {
        let snapshots = self.snapshot_heights.iter().map(|&height| self.create_snapshot(height)).collect();
        let chain = interlane_primitives::ChainHistory {
            has_uncertified_start: self.has_uncertified_start,
            snapshots,
            abandoned_number: 0,
        };
        HistoryTable { floor_height: self.floor_height.into(), chains: vec![chain.into()], ..HistoryTable::default() }
    }

    fn with_table(&self, table: &HistoryTable) -> Self {
        let snapshot_heights = table.get_snapshots(CHAIN).iter().map(|id| id.base_height as u8).collect();
        Self { floor_height: table.floor_height as u8, snapshot_heights, ..self.clone() }
    }

    fn with_node(&self, index: usize, node: Node) -> Self {
        let mut state = self.clone();
        state.nodes[index] = node;
        state
    }

    /// Returns the inputs after block `number`, and those above `height`.
    fn list_inputs(&self, number: u64, height: u8) -> Items {
        let inputs = (1..).zip(&self.input_heights);
        let inputs = inputs.filter(|&(other, &other_height)| u64::from(other) > number || other_height > height);
        inputs.fold(0, |items, (number, _)| items | select_input(number))
    }

    /// Returns what rebuilds the chain and replays its history from the floor.
    fn list_required_items(&self) -> Items {
        let has_earlier_snapshot = self.has_uncertified_start && self.floor_height == 0;
        let origin_number = self.to_table().get_origin_number(CHAIN).max(has_earlier_snapshot.into());
        self.list_snapshots() | self.list_inputs(origin_number, u8::MAX)
    }

    fn list_snapshots(&self) -> Items {
        self.snapshot_heights.iter().fold(0, |items, &height| items | select_snapshot(height))
    }

    fn list_held_items(&self) -> Items {
        self.nodes.iter().fold(0, |items, node| items | node.items)
    }

    /// Returns the heights of the snapshots that a block could record.
    fn list_unrecorded_heights(&self) -> std::ops::RangeInclusive<u8> {
        self.snapshot_heights.last().map_or(1, |last| last + 1)..=self.height
    }

    fn list_network_steps(&self, defect: Option<Defect>) -> Vec<Self> {
        let mut steps = Vec::new();
        if self.height < LAST_HEIGHT {
            let committed_numbers = [&self.committed_numbers[..], &[self.committed_number]].concat();
            steps.push(Self { height: self.height + 1, committed_numbers, ..self.clone() });
        }
        if usize::from(self.committed_number) < self.input_heights.len() {
            steps.push(Self { committed_number: self.committed_number + 1, ..self.clone() });
        }
        for absent_index in (0..self.nodes.len()).filter(|_| self.input_heights.len() < INPUT_COUNT) {
            let mut state = self.clone();
            state.input_heights.push(self.height + 1);
            for index in (0..self.nodes.len()).filter(|&index| index != absent_index) {
                state.nodes[index].items |= select_input(state.input_heights.len() as u8);
            }
            steps.push(state);
        }
        for height in self.list_unrecorded_heights() {
            let has_signalled = |node: &&Node| (node.items | node.forgotten_signals) & select_snapshot(height) != 0;
            // Governors can change the step at any time, or remove the retention.
            for floor_step in [None, Some(1), Some(2)] {
                if self.nodes.iter().filter(has_signalled).count() >= 2 {
                    let mut table = self.to_table();
                    append_snapshot(&mut table, self.create_snapshot(height), floor_step);
                    steps.push(self.with_table(&table));
                }
            }
        }
        // A retention or an archive only delays the floor.
        for floor_height in self.floor_height + 1..=self.height {
            let mut table = HistoryTable { floor_height: floor_height.into(), ..self.to_table() };
            remove_passed_snapshots(&mut table.chains[0], floor_height.into());
            let waits = self.has_uncertified_start && defect != Some(Defect::FloorIgnoresUncertifiedStart);
            if !waits || table.find_origin(CHAIN).is_some() {
                steps.push(self.with_table(&table));
            }
        }
        steps
    }

    fn list_unrecorded_snapshots(&self) -> Items {
        self.list_unrecorded_heights().fold(0, |items, height| items | select_snapshot(height))
    }

    /// Makes every node delete all that it may. Holding more can only prevent a loss.
    fn prune_items(&mut self, defect: Option<Defect>) {
        let (table, unrecorded) = (self.to_table(), self.list_unrecorded_snapshots());
        let pinned_number = match defect {
            Some(Defect::NoPins) => u64::MAX,
            Some(Defect::PinsFromNewestSnapshot) => table.get_snapshots(CHAIN).last().map_or(0, |id| id.block_number),
            _ => table.get_origin_number(CHAIN),
        };
        let kept = self.list_snapshots() | unrecorded | self.list_inputs(pinned_number, self.floor_height);
        for node in &mut self.nodes {
            (node.items, node.forgotten_signals) = (node.items & kept, node.forgotten_signals & unrecorded);
        }
    }

    fn list_node_steps(&self, index: usize, defect: Option<Defect>) -> Vec<Self> {
        let (node, unrecorded) = (self.nodes[index], self.list_unrecorded_snapshots());
        let mut nodes = vec![Node { forgotten_signals: 0, ..node }];
        // The rollup's nodes supply a new snapshot.
        nodes.extend(
            self.list_unrecorded_heights().map(|height| Node { items: node.items | select_snapshot(height), ..node }),
        );
        if self.nodes.iter().all(|node| !node.is_rebuilding) {
            let forgotten_signals = (node.forgotten_signals | node.items) & unrecorded;
            nodes.push(Node { items: 0, forgotten_signals, is_rebuilding: true });
        }
        let optional = match defect {
            Some(Defect::ReadyWithoutPins) => !self.list_snapshots() & !self.list_inputs(u64::MAX, self.floor_height),
            Some(Defect::ReadyWithoutOlderSnapshots) => {
                self.list_snapshots() & !self.snapshot_heights.last().map_or(0, |&height| select_snapshot(height))
            }
            _ => 0,
        };
        let has_expired = node.forgotten_signals == 0 || defect == Some(Defect::ReadyBeforeSignalsExpire);
        // It copies nothing before it must, and correct peers hold whatever is required, or the search has ended.
        if node.is_rebuilding && has_expired {
            let items = node.items | (self.list_required_items() & !optional);
            nodes.push(Node { items, is_rebuilding: false, ..node });
        }
        nodes.into_iter().filter(|other| *other != node).map(|node| self.with_node(index, node)).collect()
    }
}

/// Returns the number of reachable states, or the first one in which no correct node holds something required.
fn search_states(defect: Option<Defect>) -> Result<usize, State> {
    let upgraded =
        State { input_heights: vec![0], committed_number: 1, has_uncertified_start: true, ..State::default() };
    let mut queue = VecDeque::from([State::default(), upgraded]);
    let mut visited = HashSet::<State>::from_iter(queue.iter().cloned());
    while let Some(state) = queue.pop_front() {
        assert!(visited.len() < MAX_STATE_COUNT, "the model has more than {MAX_STATE_COUNT} states");
        if state.list_required_items() & !state.list_held_items() != 0 {
            return Err(state);
        }
        let node_steps = (0..state.nodes.len()).flat_map(|index| state.list_node_steps(index, defect));
        for mut next in state.list_network_steps(defect).into_iter().chain(node_steps) {
            next.prune_items(defect);
            next.nodes.sort_unstable();
            if !visited.contains(&next) {
                visited.insert(next.clone());
                queue.push_back(next);
            }
        }
    }
    Ok(visited.len())
}

#[test]
fn no_order_of_snapshots_pruning_and_rebuilds_loses_history_above_the_floor() {
    println!("{} states", search_states(None).unwrap());
}

#[test]
fn each_rule_is_needed() {
    use Defect::*;
    for defect in [
        NoPins,
        PinsFromNewestSnapshot,
        ReadyWithoutPins,
        ReadyWithoutOlderSnapshots,
        ReadyBeforeSignalsExpire,
        FloorIgnoresUncertifiedStart,
    ] {
        println!("{defect:?}: {:?}", search_states(Some(defect)).expect_err(&format!("{defect:?} loses nothing")));
    }
}
