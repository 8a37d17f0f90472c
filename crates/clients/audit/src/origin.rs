//! Starts an audit at certified snapshots, and checks that the supply adds up there.
//!
//! Nothing shows that the funds have reached their owners correctly before that height.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use interlane_archive::{Origin, PinnedInput};
use interlane_follower::LightClient;
use interlane_primitives::{Amount, AssetIndex, ChainId, ChainIndex, QueueEntries, QueueId, QueueKind};
use interlane_runtime::Runtime;
use interlane_snapshot::{Import, SnapshotError};

use crate::chain::{ChainReplay, scan_balances};
use crate::checkpoint::{AuditStore, read_chain};
use crate::error::ensure_promise;
use crate::headers::FinalizedBase;
use crate::replay::StateSource;
use crate::{AuditError, PromiseChecker, Replayer, Violation};

/// An audit whose chains are being brought to the origin.
struct Start {
    origin: Origin,
    store: Arc<AuditStore>,
    base: FinalizedBase,
    chains: Vec<ChainReplay>,
    /// The newest entries of each queue, after the index of the first.
    queues: BTreeMap<QueueId, (u64, QueueEntries)>,
}

/// Returns the audit at the height of `origin`. Its states are in `store`, which has no checkpoint of them yet.
pub(crate) async fn load_origin(
    runtime: &Runtime,
    light_client: &LightClient,
    store: Arc<AuditStore>,
    origin: Origin,
) -> Result<Replayer, AuditError> {
    let headers = origin.headers().iter().cloned().map(Arc::new).collect();
    let base = FinalizedBase::new(*light_client.parameters(), origin.to_base_state(), headers);
    let mut start = Start { origin, store, base, chains: Vec::new(), queues: BTreeMap::new() };
    for index in (0..start.base.state.header.chain_count).map(ChainIndex) {
        start.load_snapshot(runtime, index).await?;
        let (mut inputs, mut result) = (start.origin.open_inputs(index), Ok(()));
        // A failure is the chain's only once the last page has authenticated the inputs.
        while let page = inputs.read_page().await?
            && !page.is_empty()
        {
            if result.is_ok() {
                (result, start) = runtime.run_blocking(move || (start.execute_page(index, page), start)).await;
            }
        }
        result?;
    }
    let light_client = light_client.clone();
    Ok(runtime.run_blocking(move || start.finish(&light_client)).await?)
}

impl Start {
    async fn load_snapshot(&mut self, runtime: &Runtime, index: ChainIndex) -> Result<(), AuditError> {
        let (store, registry) = (self.store.clone(), self.base.state.registry.clone());
        let Some(manifest) = self.origin.find_snapshot(index) else {
            self.chains.push(runtime.run_blocking(move || store.create_chain(&registry, index)).await?);
            return Ok(());
        };
        let (chain_store, mut download_error) = (Arc::new(store.create_chain_store(&registry, index)), None);
        let items = self.origin.download_snapshot(index).map_err(|error| {
            download_error = Some(self.origin.convert_snapshot_error(error));
            SnapshotError::InvalidManifest("its parts could not be read")
        });
        let result = Import::new(chain_store.clone(), manifest.clone()).load_items(runtime, items, 1).await;
        let snapshot =
            result.map_err(|error| download_error.map_or(std::io::Error::other(error).into(), AuditError::from))?;
        self.queues.extend(snapshot.queues.into_iter().map(|queue| (queue.queue, (queue.start, queue.entries))));
        let store_state = move || {
            chain_store.replace_state(&snapshot.block)?;
            read_chain(&chain_store)
        };
        self.chains.push(runtime.run_blocking(store_state).await?);
        Ok(())
    }

    /// Executes those inputs of the last chain that are committed at the origin, and queues the others.
    fn execute_page(&mut self, index: ChainIndex, page: Vec<PinnedInput>) -> Result<(), AuditError> {
        let (network_id, height) = (self.origin.settlement().network_id(), self.origin.height());
        let last_number = self.base.state.records[usize::from(index.0)].commitment.block_number;
        let (chain, mut anchor_height) = (self.chains.last_mut().expect("the chain is loaded"), 0);
        for PinnedInput { input, batches, headers } in page {
            anchor_height = input.anchor.height;
            self.base.insert_headers(headers.into_iter().map(Arc::new));
            chain.queue_raw_input(network_id, &input, batches)?;
            let blocks = chain.execute_inputs(height, last_number, &self.base)?;
            for append in blocks.into_iter().flat_map(|(_, executed)| executed.outbox) {
                match (self.queues.get_mut(&append.queue), append.entries) {
                    (Some((_, QueueEntries::Messages(all))), QueueEntries::Messages(new)) => all.extend(new),
                    (Some((_, QueueEntries::Returns(all))), QueueEntries::Returns(new)) => all.extend(new),
                    (_, entries) if entries.is_empty() => {}
                    (_, entries) => drop(self.queues.insert(append.queue, (append.start, entries))),
                }
            }
        }
        self.store.write_chain(index, chain)?;
        let pending_anchors = self.chains.iter().filter_map(ChainReplay::get_pending_anchors);
        self.base.prune_headers(pending_anchors.chain([anchor_height..=anchor_height]));
        Ok(())
    }

    fn finish(mut self, light_client: &LightClient) -> Result<Replayer, Violation> {
        let (height, network_id) = (self.origin.height(), light_client.network_id());
        let abandoned_chains = self.origin.list_abandoned_chains().to_vec();
        let chains = self.chains.iter_mut().zip(&self.base.state.records);
        for (chain, record) in chains.filter(|(_, record)| !abandoned_chains.contains(&record.commitment.chain)) {
            let (expected, actual) = (chain.state.compute_report().commitment, record.commitment);
            ensure_promise!(expected == actual, CorrectCommitment, height, "expected {expected:?}, actual {actual:?}");
            (chain.start_number, chain.transaction_count) = (actual.block_number, 0);
        }
        let entries = self.take_open_entries()?;
        let sums = scan_balances(&self.chains, &abandoned_chains);
        let escrow = self.check_balances(&sums, &entries)?;

        let genesis_registry = light_client.get_genesis_state(&interlane_wire::base::ChainFilter::All).registry;
        let mut checker = PromiseChecker::new(network_id, &genesis_registry);
        checker.supply.issue_assets(&self.base.state.registry, self.chains[0].state.header().asset_count);
        let registry = &self.base.state.registry;
        for asset in (0..=u16::MAX).take(registry.assets.len()).map(AssetIndex) {
            if registry.is_mintable(asset) {
                checker.supply.record_mints(asset, self.chains[0].state.get_mint_totals(asset));
            }
        }
        checker.supply.start_at(&sums, &escrow);
        if !abandoned_chains.is_empty() {
            checker.supply.add_remainder_to_escrow();
        }
        checker.excluded_chains.extend(&abandoned_chains);
        checker.abandoned_chains = abandoned_chains;
        checker.supply.check_equations(height)?;
        let records = self.chains.iter().flat_map(|chain| {
            chain.state.channels().iter_records().map(|(_, record)| (chain.state.header().chain, record))
        });
        checker.start_at(height, records, entries);
        Ok(Replayer::from_parts(network_id, height, self.base, StateSource::Stored(self.store), self.chains, checker))
    }

    /// Returns the entries of each queue that its consumer has not consumed.
    fn take_open_entries(&mut self) -> Result<BTreeMap<QueueId, QueueEntries>, Violation> {
        let (height, mut consumed_counts) = (self.origin.height(), BTreeMap::new());
        for chain in &self.chains {
            for (_, record) in chain.state.channels().iter_records() {
                let (producer, consumer) = (record.peer, chain.state.header().chain);
                let counts =
                    [(QueueKind::Messages, record.consumed_messages), (QueueKind::Returns, record.consumed_returns)];
                consumed_counts.extend(counts.map(|(kind, count)| (QueueId { producer, consumer, kind }, count)));
            }
        }
        let abandoned_chains = self.origin.list_abandoned_chains();
        let is_audited =
            |queue: &QueueId| [queue.producer, queue.consumer].iter().all(|end| !abandoned_chains.contains(end));
        consumed_counts.retain(|queue, _| is_audited(queue));
        self.queues.retain(|queue, _| is_audited(queue));
        for (queue, &count) in &consumed_counts {
            let end = self.queues.get(queue).map_or(0, |(start, entries)| start + entries.len() as u64);
            ensure_promise!(count <= end, ProvedOnce, height, "{count} entries of the {queue} are consumed, of {end}");
        }
        let mut open_entries = BTreeMap::new();
        for (queue, (start, mut entries)) in std::mem::take(&mut self.queues) {
            let count = consumed_counts.get(&queue).copied().unwrap_or(0);
            ensure_promise!(
                start <= count,
                OneOutcome,
                height,
                "the snapshot omits the unconsumed entry {count} of the {queue}"
            );
            match &mut entries {
                QueueEntries::Messages(messages) => drop(messages.drain(..(count - start) as usize)),
                QueueEntries::Returns(returns) => drop(returns.drain(..(count - start) as usize)),
            }
            open_entries.insert(queue, entries);
        }
        Ok(open_entries)
    }

    /// Checks that each chain's balance on the base layer is the sum in its state plus the open entries that are released to
    /// it. Returns the value of all open entries.
    fn check_balances(
        &self,
        scanned_sums: &[BTreeMap<AssetIndex, Amount>],
        entries: &BTreeMap<QueueId, QueueEntries>,
    ) -> Result<BTreeMap<AssetIndex, Amount>, Violation> {
        let registry = &self.base.state.registry;
        let mut held: BTreeMap<ChainId, _> =
            registry.chains.iter().map(|spec| spec.id).zip(scanned_sums.iter().cloned()).collect();
        let mut escrow = BTreeMap::new();
        // An entry of rules version 1 has no release, and so is in no chain's balance.
        let mut add_value = |consumer: ChainId, is_released: bool, asset: AssetIndex, amount: Amount| {
            for sums in held.get_mut(&consumer).filter(|_| is_released).into_iter().chain([&mut escrow]) {
                let sum: &mut Amount = sums.entry(asset).or_default();
                *sum = sum.saturating_add(amount);
            }
        };
        for (queue, entries) in entries {
            match entries {
                QueueEntries::Messages(messages) => messages.iter().for_each(|message| {
                    add_value(queue.consumer, message.terms.is_some(), message.asset, message.amount);
                    add_value(queue.consumer, message.terms.is_some(), AssetIndex::NATIVE, message.get_fee());
                }),
                QueueEntries::Returns(returns) => returns
                    .iter()
                    .for_each(|entry| add_value(queue.consumer, entry.terms.is_some(), entry.asset, entry.amount)),
            }
        }
        // A balance also covers the open entries of abandoned chains, which are unknown.
        let has_unknown_entries = !self.origin.list_abandoned_chains().is_empty();
        for (index, spec) in registry.iter_chains() {
            for (&asset, &actual) in
                held[&spec.id].iter().filter(|(asset, _)| usize::from(asset.0) < registry.assets.len())
            {
                let mints = self.chains[usize::from(index.0)].state.get_mint_totals(asset);
                let expected = mints.adjust_supply(self.origin.settlement().get_balance(index, asset));
                ensure_promise!(
                    actual == expected || (has_unknown_entries && actual < expected),
                    Supply,
                    self.origin.height(),
                    "asset {asset}: the supply of chain {} and the open entries to it are {actual}, but its balance is {expected}",
                    spec.id
                );
            }
        }
        Ok(escrow)
    }
}
