//! The planner's input: tables of hosts, of rollups and of round trips.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{Address, ChainId, parse_checked_address};
use interlane_settlement::is_reachable_host;

use crate::NodeError;
use crate::table::{Column, normalize_name, read_table};

const MAX_HOST_COUNT: usize = 1000;
const MAX_LOAD: f64 = 1e7;
const MAX_ROUND_TRIP_MS: f64 = 10_000.0;

const HOST_COLUMNS: [Column; 5] = [
    Column { names: &["member", "member name", "organization", "organisation", "owner"], is_required: true },
    Column { names: &["address", "ip", "ip address", "dns name"], is_required: true },
    Column { names: &["region", "zone", "location"], is_required: true },
    Column { names: &["cores", "cpu", "cpus", "vcpu", "vcpus", "cpu cores"], is_required: true },
    Column { names: &["host", "host name"], is_required: false },
];
const ROLLUP_COLUMNS: [Column; 5] = [
    Column { names: &["rollup", "name", "rollup name"], is_required: true },
    Column { names: &["chain id"], is_required: true },
    Column { names: &["load", "tps", "tx/s", "peak load", "peak tps", "peak tx/s"], is_required: true },
    Column { names: &["member", "operator", "owner"], is_required: false },
    Column { names: &["fee account"], is_required: false },
];
const ROUND_TRIP_COLUMNS: [Column; 3] = [
    Column { names: &["from"], is_required: true },
    Column { names: &["to"], is_required: true },
    Column { names: &["round trip ms", "round trip", "rtt", "rtt ms", "ms"], is_required: true },
];

/// A machine that a member offers.
#[derive(Clone, Debug)]
pub struct OfferedHost {
    pub name: String,
    pub address: String,
    /// An index into [`Inventory::members`].
    pub member: usize,
    /// An index into [`Inventory::regions`].
    pub region: usize,
    pub core_count: f64,
}

/// A rollup that the network must carry.
#[derive(Clone, Debug)]
pub struct PlannedRollup {
    pub name: String,
    pub chain_id: ChainId,
    /// Its peak, in transactions per second.
    pub load: f64,
    /// The member that runs its operators, if the table names one.
    pub member: Option<usize>,
    pub fee_account: Option<Address>,
}

/// What the members have, and what they need to run.
#[derive(Clone, Debug, Default)]
pub struct Inventory {
    /// Each name has the spelling of its first row.
    pub members: Vec<String>,
    pub regions: Vec<String>,
    pub hosts: Vec<OfferedHost>,
    pub rollups: Vec<PlannedRollup>,
    /// By the indexes of two regions, the lower one first.
    pub round_trips_ms: BTreeMap<(usize, usize), f64>,
}

fn find_name(names: &[String], name: &str) -> Option<usize> {
    let normalized = normalize_name(name);
    names.iter().position(|known| normalize_name(known) == normalized)
}

fn find_or_add_name(names: &mut Vec<String>, name: &str) -> usize {
    find_name(names, name).unwrap_or_else(|| {
        names.push(name.into());
        names.len() - 1
    })
}

impl Inventory {
    /// Reads the three tables. One region needs no round trips.
    pub fn read(hosts_path: &Path, rollups_path: &Path, round_trips_path: Option<&Path>) -> Result<Self, NodeError> {
        let mut inventory = Self::default();
        inventory.read_hosts(hosts_path)?;
        require!(!inventory.hosts.is_empty(), "{} lists no host", hosts_path.display());
        inventory.read_rollups(rollups_path)?;
        require!(!inventory.rollups.is_empty(), "{} lists no rollup", rollups_path.display());
        round_trips_path.map_or(Ok(()), |path| inventory.read_round_trips(path))?;
        for (second, second_name) in inventory.regions.iter().enumerate() {
            for (first, first_name) in inventory.regions[..second].iter().enumerate() {
                require!(
                    inventory.round_trips_ms.contains_key(&(first, second)),
                    "--round-trips has no row for the regions {first_name:?} and {second_name:?}"
                );
            }
        }
        Ok(inventory)
    }

    /// Returns the round trip between two regions. That within a region counts as 0.
    pub fn get_round_trip_ms(&self, first: usize, second: usize) -> f64 {
        if first == second { 0.0 } else { self.round_trips_ms[&(first.min(second), first.max(second))] }
    }

    fn read_hosts(&mut self, path: &Path) -> Result<(), NodeError> {
        let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        read_table(path, &HOST_COLUMNS, |[member, address, region, cores, host]| {
            let name = if host.text.is_empty() { address } else { host };
            let plain_address = address.text.trim_end_matches('.').to_lowercase();
            if self.hosts.len() == MAX_HOST_COUNT {
                return Err(format!("the table has more than {MAX_HOST_COUNT} hosts"));
            } else if !is_reachable_host(&plain_address) {
                return Err(address.describe_error("expected an IP address or a DNS name without a port"));
            } else if name.text.contains('/') {
                return Err(name.describe_error("which cannot be part of a file name"));
            } else if !addresses.insert(plain_address.clone()) {
                return Err(address.describe_error("like that of an earlier row"));
            } else if !names.insert(name.text.to_lowercase()) {
                return Err(name.describe_error("like that of an earlier row"));
            }
            let core_count = cores.parse_number(&["cores", "vcpus", "vcpu"])?;
            if core_count == 0.0 {
                return Err(cores.describe_error("expected a positive number"));
            }
            self.hosts.push(OfferedHost {
                name: name.text.into(),
                address: plain_address,
                member: find_or_add_name(&mut self.members, member.text),
                region: find_or_add_name(&mut self.regions, region.text),
                core_count,
            });
            Ok(())
        })
    }

    fn read_rollups(&mut self, path: &Path) -> Result<(), NodeError> {
        read_table(path, &ROLLUP_COLUMNS, |[name, chain_id, load, member, fee_account]| {
            let (id, rate) = (chain_id.parse_number(&[])?, load.parse_number(&["tx/s", "tps"])?);
            if self.rollups.len() + 1 == MAX_CHAINS {
                return Err(format!("the table has more than {} rollups", MAX_CHAINS - 1));
            } else if id.fract() != 0.0 || chain_id.text.contains(['e', 'E']) {
                return Err(chain_id.describe_error("expected a whole number with all its digits"));
            } else if rate > MAX_LOAD {
                return Err(load.describe_error(format!("expected at most {MAX_LOAD} transactions per second")));
            }
            let find_member =
                || find_name(&self.members, member.text).ok_or_else(|| member.describe_error("which has no host"));
            let parse_account =
                || parse_checked_address(fee_account.text).map_err(|error| fee_account.describe_error(error));
            let member = (!member.text.is_empty()).then(find_member).transpose()?;
            let fee_account = (!fee_account.text.is_empty()).then(parse_account).transpose()?;
            let (name, chain_id) = (name.text.into(), ChainId(id as u64));
            self.rollups.push(PlannedRollup { name, chain_id, load: rate.max(1.0), member, fee_account });
            Ok(())
        })
    }

    /// A pair with several rows gets the longest time. Rows of regions without a host are ignored.
    fn read_round_trips(&mut self, path: &Path) -> Result<(), NodeError> {
        let indexes = BTreeMap::from_iter(self.regions.iter().map(|name| normalize_name(name)).zip(0..));
        read_table(path, &ROUND_TRIP_COLUMNS, |[from, to, time]| {
            let time_ms = time.parse_number(&["ms"])?;
            if time_ms > MAX_ROUND_TRIP_MS {
                return Err(time.describe_error(format!("expected at most {MAX_ROUND_TRIP_MS}")));
            }
            if let [Some(&from), Some(&to)] = [from, to].map(|cell| indexes.get(&normalize_name(cell.text))) {
                let longest_ms = self.round_trips_ms.entry((usize::min(from, to), from.max(to))).or_default();
                *longest_ms = time_ms.max(*longest_ms);
            }
            Ok(())
        })
    }
}
