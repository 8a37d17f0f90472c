//! Makes the cluster match the faults that are active at a given time, however they overlap.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_faults::ByzantineNode;
use interlane_primitives::FaultRequest;
use interlane_runtime::simulation::{DiskImage, LinkConfig};
use interlane_wire::base::{PostChange, PostFault};
use tracing::info;

use crate::cluster::{Cluster, Host, SUCCESSORS, list_hosts};
use crate::schedule::{DiskOutcome, Fault, Schedule};

/// Identifies a fault that a scenario has started.
pub struct FaultId(usize);

pub struct Injector<'a> {
    schedule: &'a Schedule,
    /// The faults of the scenario, by id. An ended one is `None`.
    scripted_faults: Vec<Option<Fault>>,
    pub has_scenario_ended: bool,
    /// Indexes into the schedule's faults.
    active_indexes: Vec<usize>,
    has_ended: bool,
    /// Taken when the first fault starts.
    backups: BTreeMap<Host, DiskImage>,
    /// Those of crashed processes too.
    pub liars: Vec<Arc<ByzantineNode>>,
}

impl<'a> Injector<'a> {
    /// Starts every node of `cluster`.
    pub fn start(schedule: &'a Schedule, cluster: &mut Cluster) -> anyhow::Result<Self> {
        // A later draw of its key would change the runs of the regression seeds.
        cluster.get_network();
        let (active_indexes, has_ended, backups, liars) = Default::default();
        let mut injector = Self {
            schedule,
            scripted_faults: Vec::new(),
            has_scenario_ended: false,
            active_indexes,
            has_ended,
            backups,
            liars,
        };
        injector.configure_cluster(cluster)?;
        Ok(injector)
    }

    /// Starts and ends faults up to `elapsed_ms` after the start of the load.
    pub fn advance_to(&mut self, elapsed_ms: u64, cluster: &mut Cluster) -> anyhow::Result<()> {
        let faults = &self.schedule.faults;
        let active_indexes = Vec::from_iter((0..faults.len()).filter(|&index| faults[index].0.contains(&elapsed_ms)));
        let has_ended = self.has_scenario_ended && elapsed_ms >= self.schedule.get_end_ms();
        if (&active_indexes, has_ended) == (&self.active_indexes, self.has_ended) {
            return Ok(());
        }
        info!(?active_indexes, "changed the active faults");
        if self.backups.is_empty() {
            self.backups = list_hosts()
                .into_iter()
                .chain(SUCCESSORS)
                .map(|host| (host, cluster.simulation.copy_disk(host)))
                .collect();
        }
        for &index in active_indexes.iter().filter(|index| !self.active_indexes.contains(index)) {
            match &faults[index].1 {
                Fault::Crash { hosts, disk } => hosts.iter().for_each(|host| self.crash_node(cluster, host, *disk)),
                &Fault::Base(fault) => {
                    let request = FaultRequest { sequence: index as u64 + 1, fault };
                    cluster
                        .post_request(PostFault(cluster.fault_key.sign(cluster.get_network().network_id(), request)));
                }
                Fault::ChangeRegistry { verifier } => {
                    cluster.post_request(PostChange(cluster.approve_change(cluster.list_change_operations(verifier)?)))
                }
                _ => {}
            }
        }
        (self.active_indexes, self.has_ended) = (active_indexes, has_ended);
        self.configure_cluster(cluster)
    }

    /// Starts `fault`, which must not need a backup or a request to the base layer.
    pub fn start_fault(&mut self, fault: Fault, cluster: &mut Cluster) -> anyhow::Result<FaultId> {
        info!(?fault, "started a fault");
        if let Fault::Crash { hosts, disk } = &fault {
            hosts.iter().for_each(|host| self.crash_node(cluster, host, *disk));
        }
        self.scripted_faults.push(Some(fault));
        self.configure_cluster(cluster).map(|()| FaultId(self.scripted_faults.len() - 1))
    }

    pub fn end_fault(&mut self, id: FaultId, cluster: &mut Cluster) -> anyhow::Result<()> {
        let fault = self.scripted_faults[id.0].take();
        info!(?fault, "ended a fault");
        self.configure_cluster(cluster)
    }

    fn crash_node(&self, cluster: &mut Cluster, host: Host, disk: DiskOutcome) {
        match disk {
            DiskOutcome::Intact => cluster.simulation.kill_process(host),
            DiskOutcome::UnsyncedWritesLost => cluster.simulation.cut_power(host),
            DiskOutcome::OldBackup => cluster.simulation.restore_disk(host, &self.backups[host]),
            DiskOutcome::Empty => cluster.simulation.wipe_disk(host),
        }
        cluster.processes.remove(host);
    }

    /// Starts and stops nodes, and sets their links, disks, clocks and lies.
    pub fn configure_cluster(&mut self, cluster: &mut Cluster) -> anyhow::Result<()> {
        let random_faults = self.active_indexes.iter().map(|&index| &self.schedule.faults[index].1);
        let active: Vec<&Fault> = random_faults.chain(self.scripted_faults.iter().flatten()).collect();
        for host in cluster.hosts.clone() {
            self.configure_links(cluster, host, &active);
            let is_full = active.iter().any(|fault| matches!(fault, Fault::FillDisk { host: full } if *full == host));
            let is_filled =
                active.iter().any(|fault| matches!(fault, Fault::FillDisks { hosts } if hosts.contains(&host)));
            cluster.simulation.set_disk_full(host, is_full || is_filled);
            let is_crashed =
                active.iter().any(|fault| matches!(fault, Fault::Crash { hosts, .. } if hosts.contains(&host)));
            if self.has_ended && self.schedule.lost_hosts.contains(&host) {
                self.crash_node(cluster, host, DiskOutcome::Intact);
            } else if !is_crashed && !is_full && !cluster.processes.contains_key(host) {
                let mut faults = self.schedule.faults.iter().map(|(_, fault)| fault);
                cluster.start_node(
                    host,
                    faults.any(|fault| matches!(fault, Fault::Lie { hosts, .. } if hosts.contains(&host))),
                )?;
                self.liars.extend(cluster.processes[host].liar.clone());
            }
            let Some(process) = cluster.processes.get(host) else { continue };
            let (mut lies, mut clock_offset_ms, mut job_delay_ms) = (Vec::new(), 0, 0);
            for fault in &active {
                match fault {
                    Fault::Lie { hosts, lie } if hosts.contains(&host) => lies.push(*lie),
                    Fault::SkewClock { host: skewed, offset_ms } if *skewed == host => clock_offset_ms = *offset_ms,
                    Fault::StepClocks { hosts, offset_ms } if hosts.contains(&host) => clock_offset_ms += offset_ms,
                    Fault::DelayJobs { hosts, delay_ms } if hosts.contains(&host) => job_delay_ms = *delay_ms,
                    _ => {}
                }
            }
            cluster.simulation.set_job_delay(host, Duration::from_millis(job_delay_ms));
            process.runtime.set_clock_offset_ms(clock_offset_ms);
            if let Some(liar) = &process.liar {
                liar.set_lies(lies);
            }
        }
        Ok(())
    }

    fn configure_links(&self, cluster: &Cluster, source: Host, active: &[&Fault]) {
        let limits = active.iter().filter_map(|fault| match fault {
            Fault::LimitBandwidth { hosts, megabits } if hosts.contains(&source) => Some(megabits * 1_000_000),
            _ => None,
        });
        cluster.simulation.set_bandwidth(source, limits.min());
        let latency = Duration::from_micros(self.schedule.link_latency_us);
        for destination in cluster.hosts.iter().copied().filter(|destination| *destination != source) {
            let mut config = LinkConfig { latency, jitter: latency / 2, loss_ratio: 0.0, reset_ratio: 0.0 };
            let mut is_blocked = false;
            for fault in active {
                match **fault {
                    Fault::DegradeLinks { host, jitter_ms, loss_ratio, reset_ratio }
                        if [source, destination].contains(&host) =>
                    {
                        config =
                            LinkConfig { latency, jitter: Duration::from_millis(jitter_ms), loss_ratio, reset_ratio };
                    }
                    Fault::Partition { ref hosts, is_one_way }
                        if hosts.contains(&source) != hosts.contains(&destination) =>
                    {
                        is_blocked |= hosts.contains(&source) || !is_one_way;
                    }
                    _ => {}
                }
            }
            cluster.simulation.set_link(source, destination, config);
            cluster.simulation.set_link_blocked(source, destination, is_blocked);
        }
    }
}
