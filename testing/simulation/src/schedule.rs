//! Derives a network's parameters and its faults from a seed, within the trust model.

use std::ops::Range;

use interlane_faults::Lie;
use interlane_primitives::{Fault as BaseFault, HistoryPolicy, Parameters, RulesVersion};
use rand::prelude::*;

use crate::cluster::{
    Cluster, Host, OPERATOR, RELAYERS, ROLLUPS, SEQUENCERS, SUCCESSORS, VALIDATORS, VERIFIERS, list_hosts,
};
use crate::scenario::Scenario;

/// Faults start, and clients create transactions, for this long.
pub const LOAD_DURATION_MS: u64 = 5_000;

/// What the disk of a crashed node holds when it restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOutcome {
    Intact,
    UnsyncedWritesLost,
    OldBackup,
    Empty,
}

/// A failure that lasts for a time.
#[derive(Clone, Debug)]
pub enum Fault {
    Crash {
        hosts: Vec<Host>,
        disk: DiskOutcome,
    },
    /// Blocks what `hosts` send to all others and, unless `is_one_way`, the reverse.
    Partition {
        hosts: Vec<Host>,
        is_one_way: bool,
    },
    DegradeLinks {
        host: Host,
        jitter_ms: u64,
        loss_ratio: f64,
        reset_ratio: f64,
    },
    SkewClock {
        host: Host,
        offset_ms: i64,
    },
    StepClocks {
        hosts: Vec<Host>,
        offset_ms: i64,
    },
    /// Limits what each of `hosts` sends and receives per second. The lowest limit applies.
    LimitBandwidth {
        hosts: Vec<Host>,
        megabits: u64,
    },
    /// Each job of `hosts` waits for a thread.
    DelayJobs {
        hosts: Vec<Host>,
        delay_ms: u64,
    },
    FillDisk {
        host: Host,
    },
    /// Unlike [`Self::FillDisk`], it lets a crashed node start on the full disk.
    FillDisks {
        hosts: Vec<Host>,
    },
    Lie {
        hosts: Vec<Host>,
        lie: Lie,
    },
    Base(BaseFault),
    /// Adds a rollup and an asset, and makes `verifier` and the operator swap roles on the first rollup.
    ChangeRegistry {
        verifier: Host,
    },
}

impl Fault {
    /// Returns a fragment of each error that a correct node may log under this fault, whatever the nodes' keys are.
    pub fn list_expected_errors(&self) -> &'static [&'static str] {
        match self {
            Self::FillDisk { .. } | Self::FillDisks { .. } => &["no storage space"],
            _ => &[],
        }
    }
}

/// Everything that a seed decides, apart from the clients' operations and the order of tasks.
#[derive(Clone, Debug)]
pub struct Schedule {
    pub scenario: Option<Scenario>,
    pub genesis_rules: RulesVersion,
    pub parameters: Parameters,
    pub link_latency_us: u64,
    /// That of the network, and of every node.
    pub retention_ms: Option<u64>,
    /// A low value makes restarted rollup nodes load snapshots.
    pub max_replay_ms: Option<u64>,
    /// Zero makes rollup nodes read their states from the disk.
    pub state_memory_bytes: usize,
    /// Each fault with its active period, in milliseconds from the start of the load.
    pub faults: Vec<(Range<u64>, Fault)>,
    /// Killed when the last fault ends, and never restarted. The network must resolve everything without them.
    pub lost_hosts: Vec<Host>,
    /// The one validator that the random faults let lose data or lie.
    pub faulty_validator: Host,
}

/// The trusted quorums each tolerate one member that loses data or lies.
struct FaultyMembers {
    validator: Host,
    verifier: Host,
}

impl Schedule {
    pub fn generate(seed: u64, rng: &mut StdRng) -> Self {
        let mut parameters = Parameters::new(choose(rng, &[50, 100, 100, 250]), rng.random_range(1..=4));
        parameters.verifier_change_delay = 4 * (parameters.finality_depth + 1);
        let members = FaultyMembers { validator: choose(rng, &VALIDATORS), verifier: choose(rng, &VERIFIERS) };
        let mut faults = Vec::new();
        for _ in 0..rng.random_range(2..=9) {
            let start_ms = rng.random_range(0..LOAD_DURATION_MS);
            let max_duration_ms = choose(rng, &[200, 1_000, 3_000]);
            let period = start_ms..start_ms + rng.random_range(20..max_duration_ms);
            faults.push((period.clone(), generate_fault(rng, &parameters, &members, period.end - start_ms)));
        }
        if parameters.block_time_ms >= 250 && rng.random_ratio(1, 5) {
            // An outage that can outlast availability certificates and the proof window.
            let (start_ms, mut hosts) = (rng.random_range(0..LOAD_DURATION_MS), generate_hosts(rng));
            hosts.retain(|host| !VALIDATORS.contains(host) || *host == members.validator);
            let outage = match rng.random() {
                true => Fault::Crash { hosts, disk: DiskOutcome::UnsyncedWritesLost },
                false => Fault::Partition { hosts, is_one_way: false },
            };
            faults.push((start_ms..start_ms + rng.random_range(10_000..50_000), outage));
        }
        if rng.random_ratio(1, 4) {
            let start_ms = rng.random_range(0..LOAD_DURATION_MS / 2);
            faults.push((start_ms..LOAD_DURATION_MS, Fault::ChangeRegistry { verifier: members.verifier }));
        }
        faults.sort_by_key(|(period, _)| period.start);
        let lost_hosts = match rng.random_range(0..8) {
            0 => SEQUENCERS.to_vec(),
            1 => vec![members.validator, members.verifier, OPERATOR, choose(rng, &SEQUENCERS), choose(rng, &RELAYERS)],
            _ => Vec::new(),
        };
        // Drawing from a copy keeps the client traffic of the regression seeds.
        faults.extend(generate_job_delay(&mut StdRng::from_rng(&mut rng.clone())));
        let mut schedule = Self {
            scenario: Scenario::select(seed),
            genesis_rules: RulesVersion::NEWEST,
            faulty_validator: members.validator,
            parameters,
            link_latency_us: choose(rng, &[100, 1_000, 10_000]),
            retention_ms: rng.random_ratio(1, 4).then_some(3_000),
            max_replay_ms: rng.random_ratio(1, 3).then_some(3),
            // A draw of its own would change the client traffic of the regression seeds.
            state_memory_bytes: if faults[0].0.start.is_multiple_of(2) { 0 } else { usize::MAX },
            faults,
            lost_hosts,
        };
        if let Some(scenario) = schedule.scenario {
            scenario.adjust_schedule(&mut schedule);
        }
        schedule
    }

    /// Returns a fragment of each error that a correct node may log under these faults.
    pub fn list_expected_errors(&self, cluster: &Cluster) -> Vec<String> {
        let liars = self.faults.iter().flat_map(|(_, fault)| match fault {
            Fault::Lie { hosts, lie: Lie::CorruptMessages } => &hosts[..],
            _ => &[],
        });
        let conflicts = liars
            .filter(|host| VALIDATORS.contains(host) || SUCCESSORS.contains(host))
            .map(|host| format!("conflicting votes validator={}", cluster.get_node_id(host)));
        let fixed_errors = self.faults.iter().flat_map(|(_, fault)| fault.list_expected_errors());
        conflicts.chain(fixed_errors.map(|&error| error.into())).collect()
    }

    /// Returns the policy of the network. With a retention, its snapshots are as frequent as the rules allow.
    pub fn get_history_policy(&self) -> HistoryPolicy {
        match self.retention_ms {
            Some(_) => {
                HistoryPolicy { retention_ms: self.retention_ms, snapshot_interval_ms: 1, ..HistoryPolicy::default() }
            }
            None => HistoryPolicy::default(),
        }
    }

    /// Returns the time at which the load and every fault have ended.
    pub fn get_end_ms(&self) -> u64 {
        self.faults.iter().map(|(period, _)| period.end).fold(LOAD_DURATION_MS, u64::max)
    }
}

fn generate_fault(rng: &mut StdRng, parameters: &Parameters, members: &FaultyMembers, duration_ms: u64) -> Fault {
    let (host, mut hosts) = (choose(rng, &list_hosts()), generate_hosts(rng));
    match rng.random_range(0..22) {
        0..4 => Fault::Crash { hosts, disk: choose(rng, &[DiskOutcome::Intact, DiskOutcome::UnsyncedWritesLost]) },
        4..6 => {
            hosts.iter_mut().filter(|host| VALIDATORS.contains(host)).for_each(|host| *host = members.validator);
            Fault::Crash { hosts, disk: choose(rng, &[DiskOutcome::OldBackup, DiskOutcome::Empty]) }
        }
        6..8 => Fault::Partition { hosts, is_one_way: rng.random() },
        8 => {
            let (loss_ratio, reset_ratio) = (choose(rng, &[0.0, 0.05]), choose(rng, &[0.0, 0.02]));
            Fault::DegradeLinks { host, jitter_ms: choose(rng, &[5, 50, 400]), loss_ratio, reset_ratio }
        }
        9 => {
            let is_trusted = VALIDATORS.contains(&host) && host != members.validator;
            let bound_ms =
                if is_trusted { parameters.max_clock_skew_ms as i64 / 2 } else { choose(rng, &[1_000, 3_600_000]) };
            Fault::SkewClock { host, offset_ms: rng.random_range(-bound_ms..bound_ms) }
        }
        10 => Fault::FillDisk { host: choose(rng, &[&VALIDATORS[..], &VERIFIERS, &[OPERATOR]].concat()) },
        11..13 => Fault::Base(BaseFault::Reorg { depth: rng.random_range(1..=parameters.finality_depth) }),
        13 => Fault::Base(BaseFault::StallFinality { duration_ms }),
        _ => generate_lie(rng, members),
    }
}

fn generate_job_delay(rng: &mut StdRng) -> Option<(Range<u64>, Fault)> {
    let period = rng.random_range(0..LOAD_DURATION_MS)..LOAD_DURATION_MS;
    let fault = Fault::DelayJobs { hosts: generate_hosts(rng), delay_ms: choose(rng, &[20, 200, 1_000]) };
    rng.random_ratio(1, 3).then_some((period, fault))
}

fn generate_lie(rng: &mut StdRng, members: &FaultyMembers) -> Fault {
    let [source, destination] = ROLLUPS.choose_multiple_array(rng).expect("there are at least two rollups");
    let sequencer_count = rng.random_range(1..=SEQUENCERS.len());
    let sequencers = SEQUENCERS[..sequencer_count].to_vec();
    match rng.random_range(0..10) {
        0 => Fault::Lie { hosts: vec![OPERATOR, members.verifier, members.validator], lie: Lie::CorruptMessages },
        1 => Fault::Lie { hosts: [&sequencers[..], &RELAYERS].concat(), lie: Lie::CorruptMessages },
        2..4 => Fault::Lie { hosts: sequencers, lie: Lie::Equivocate },
        4 => Fault::Lie { hosts: sequencers, lie: Lie::Censor { chain: source } },
        5 => {
            Fault::Lie { hosts: vec![OPERATOR, members.verifier, members.validator], lie: Lie::BadRoot { chain: None } }
        }
        _ => {
            let lies = [
                Lie::BadProof,
                Lie::Replay,
                Lie::Withhold { source, destination },
                Lie::UnfinalizedRoot,
                Lie::FalseRefund,
            ];
            Fault::Lie { hosts: choose(rng, &[&SEQUENCERS[..], &RELAYERS]).to_vec(), lie: choose(rng, &lies) }
        }
    }
}

/// Returns one host, one role, a random subset or every host.
pub fn generate_hosts(rng: &mut StdRng) -> Vec<Host> {
    match rng.random_range(0..10) {
        0..4 => vec![choose(rng, &list_hosts())],
        4..7 => {
            choose(rng, &[&VALIDATORS[..], &SEQUENCERS, &RELAYERS, &[&VERIFIERS[..], &[OPERATOR]].concat()]).to_vec()
        }
        7..9 => list_hosts().into_iter().filter(|_| rng.random_ratio(1, 3)).collect(),
        _ => list_hosts(),
    }
}

/// Returns a random element of `options`.
pub fn choose<T: Copy>(rng: &mut StdRng, options: &[T]) -> T {
    options[rng.random_range(0..options.len())]
}
