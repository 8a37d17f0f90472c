//! Four validators with a short retention, of which one is the storage group, and a client that acts as the sequencer.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::U256;
use anyhow::{Context, Result, ensure};
use interlane_availability::certify_batches;
use interlane_execution::{AccountGroup, Allocation, UnsignedTransaction, Wallet};
use interlane_follower::{BaseClient, ViewWatch};
use interlane_network::Network;
use interlane_primitives::*;
use interlane_rollup::RollupHandle;
use interlane_runtime::{Runtime, RuntimeConfig};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{ChainFilter, GetBaseStatus, PostAttestation, PostSlots};
use interlane_wire::storage::{GetBatches, UploadBatches};

use crate::synthetic::INDEX;

pub const CHAIN: ChainId = ChainId(TestNetwork::LEDGER.0 + 1);
pub const RECIPIENT: Address = Address::repeat_byte(0x77);
const RETENTION_MS: u64 = 1_000;
const TIMEOUT: Duration = Duration::from_secs(1_200);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct Base {
    pub keys: TestNetwork,
    pub allocation: Allocation,
    directory: PathBuf,
    wallet: Wallet,
    sequencer: Network,
    client: BaseClient,
    view: ViewWatch,
    /// A batch and a base block from the end of the last call of [`Self::order_empty_blocks`].
    prunable_digest: Hash,
    prunable_height: Height,
}

pub async fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> Result<()> {
    let deadline = Instant::now() + timeout;
    while !condition() {
        ensure!(Instant::now() < deadline, "a condition is false after {timeout:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn start_network(genesis: &Genesis, key: &NodeKey, directory: PathBuf) -> Result<Network> {
    let runtime = Runtime::new(RuntimeConfig { key_directory: directory.join("keys"), data_directory: directory })?;
    let network = Network::from_genesis(&runtime, genesis, Some(key.clone()));
    network.listen(&genesis.registry.addresses[&key.id()])?;
    Ok(network)
}

impl Base {
    /// Starts the network in `directory`, which it creates if `is_new`.
    pub async fn start(directory: &Path, is_new: bool) -> Result<Self> {
        let (mut keys, wallet) =
            (TestNetwork::new(1), Wallet::from_private_key(Hash::repeat_byte(1)).expect("the key is valid"));
        let mut allocation = Allocation::default();
        allocation.groups.push(AccountGroup::new(vec![wallet.address()], vec![(AssetIndex::NATIVE, 1 << 60)]));
        let Genesis { registry, parameters, validators, timestamp_ms, .. } = &mut keys.genesis;
        *timestamp_ms = Runtime::without_storage().get_unix_time_ms();
        parameters.leader_timeout = u64::MAX;
        let listeners =
            registry.addresses.values().map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
        for (address, listener) in registry.addresses.values_mut().zip(listeners) {
            *address = listener.local_addr()?.to_string();
        }
        registry
            .chains
            .iter_mut()
            .for_each(|spec| spec.genesis = allocation.compute_genesis().expect("the allocation is valid"));
        registry.chains[1].verifiers.truncate(2);
        registry.chains[1].threshold = 1;
        // Each further member would store an equal copy.
        registry.storage_groups = vec![validators[..1].to_vec()];
        registry.rules.history =
            HistoryPolicy { retention_ms: Some(RETENTION_MS), snapshot_interval_ms: 1, ..Default::default() };

        let genesis_path = directory.join("genesis");
        if is_new {
            ensure!(!genesis_path.exists(), "{} already has a network", directory.display());
            std::fs::create_dir_all(directory)?;
            std::fs::write(&genesis_path, codec::encode(&keys.genesis))?;
        }
        keys.genesis =
            codec::decode(&std::fs::read(genesis_path).context("the step `grow` has not run in this directory")?)?;
        let (genesis, retention_ms) = (Arc::new(keys.genesis.clone()), Some(RETENTION_MS));
        for (index, key) in keys.validators.iter().enumerate() {
            let network = start_network(&genesis, key, directory.join(format!("base-{index}")))?;
            interlane_validator::start(
                &network,
                genesis.clone(),
                interlane_validator::Config { retention_ms, ..Default::default() },
            )
            .await?;
            let config = interlane_availability::Config { retention_ms, segment_size_bytes: 1, ..Default::default() };
            interlane_availability::start(&network, genesis.clone(), config)?;
        }
        let sequencer = Network::from_genesis(&Runtime::without_storage(), &genesis, Some(keys.sequencers[0].clone()));
        let client = BaseClient::new(&sequencer, &genesis)?;
        let view = client.watch_latest(ChainFilter::All).await;
        let height = view.get_view().head().header.height + 20;
        view.wait_until(|view| view.finalized().header.height >= height).await;
        Ok(Self {
            keys,
            allocation,
            directory: directory.into(),
            wallet,
            sequencer,
            client,
            view,
            prunable_digest: Hash::ZERO,
            prunable_height: 0,
        })
    }

    pub fn start_network(&self, key: &NodeKey, name: &str) -> Result<Network> {
        start_network(&self.keys.genesis, key, self.directory.join(name))
    }

    /// Starts the second verifier, with an empty directory and the default settings.
    pub fn start_verifier(&self, state_memory_bytes: usize) -> Result<RollupHandle> {
        let (network, allocation) = (self.start_network(&self.keys.verifiers[1], "verifier")?, self.allocation.clone());
        let config = interlane_rollup::Config::new(
            Arc::new(self.keys.genesis.clone()),
            Arc::new(move |_| Ok(allocation.clone())),
        );
        let config = interlane_rollup::Config {
            state_memory_bytes,
            retention: Some(Duration::from_millis(RETENTION_MS)),
            ..config
        };
        Ok(interlane_rollup::start(&network, BaseClient::new(&network, &self.keys.genesis)?, config)?)
    }

    pub fn get_record(&self) -> ChainRecord {
        *self.view.get_view().get_record(INDEX).expect("the view has all chains")
    }

    async fn upload_batches(&self, batches: Vec<Batch>) -> Result<AvailabilityCertificate> {
        let head = self.view.get_view().head().header.clone();
        let describe = |batch: &Batch| {
            let usage = Usage { bytes: batch.0.len() as u64, gas: 200_000 };
            BatchInfo { chain: CHAIN, digest: batch.compute_hash(), usage, min_anchor: 0 }
        };
        let expiry_height = head.height + self.keys.genesis.parameters.certificate_lifetime;
        let manifest = Manifest { storage_group: 0, expiry_height, batches: batches.iter().map(describe).collect() };
        let members = &self.keys.genesis.registry.storage_groups[0];
        Ok(certify_batches(&self.sequencer, members, &UploadBatches { manifest, batches }).await?)
    }

    /// Makes each of `batches` one block of the rollup, and waits until they are finalized.
    async fn order_batches(&self, batches: Vec<Batch>) -> Result<()> {
        let (batch_count, certificate) = (batches.len() as u16, Arc::new(self.upload_batches(batches).await?));
        for batch_index in 0..batch_count {
            let head = self.view.get_view().head().header.clone();
            let (key, entries) = (
                self.sequencer.key(),
                vec![SlotEntry { certificate: certificate.clone(), batch_indexes: vec![batch_index] }],
            );
            let slot = Slot::sign(
                key,
                self.keys.id(),
                head.epoch.id,
                &head.slot_tip,
                head.timestamp_ms,
                head.get_finalized(),
                entries,
            );
            self.sequencer.broadcast(&self.keys.genesis.validators, &PostSlots(vec![Arc::new(slot)]));
            let inclusion = self.view.wait_until(|view| view.head().header.slot_tip.number > head.slot_tip.number);
            tokio::time::timeout(Duration::from_secs(30), inclusion).await?;
        }
        let height = self.view.get_view().head().header.height;
        self.view.wait_until(|view| view.finalized().header.height >= height).await;
        Ok(())
    }

    /// Orders blocks without a valid item, and returns their inputs.
    pub async fn order_empty_blocks(&mut self, count: u64) -> Result<Vec<BlockInput>> {
        let first_number = self.get_record().input.number;
        let batches =
            Vec::from_iter((first_number..first_number + count).map(|number| Batch(codec::encode(&number).into())));
        self.prunable_digest = batches[batches.len() - 1].compute_hash();
        self.order_batches(batches).await?;
        self.prunable_height = self.view.get_view().finalized().header.height;
        let (mut reader, mut inputs) =
            (self.client.open_inputs(INDEX, first_number, self.get_record().input).await?, Vec::new());
        while inputs.len() < count as usize {
            inputs.extend(reader.next_page().await?);
        }
        Ok(inputs)
    }

    pub async fn order_payment(&self, nonce: u64) -> Result<()> {
        let payment = UnsignedTransaction {
            chain: CHAIN,
            nonce,
            gas_limit: 200_000,
            to: Some(RECIPIENT),
            value: U256::ONE,
            ..Default::default()
        };
        self.order_batches(vec![Batch::from_items(&[Item::Transaction(self.wallet.sign_transaction(payment))])]).await
    }

    pub fn attest(&self, key: &NodeKey, report: CommitmentReport) {
        let attestation =
            key.sign(self.keys.id(), Attestation { commitment_hashes: vec![report.commitment.compute_hash()] });
        let verifier = Network::from_genesis(self.sequencer.runtime(), &self.keys.genesis, Some(key.clone()));
        let (request, validators) = (
            PostAttestation { attestation: attestation.into(), reports: vec![report] },
            self.keys.genesis.validators.clone(),
        );
        // The endpoint must outlive the delivery.
        tokio::spawn(async move {
            verifier.broadcast(&validators, &request);
            tokio::time::sleep(Duration::from_secs(10)).await;
        });
    }

    pub async fn wait_for_table(&self, condition: impl Fn(&HistoryTable) -> bool) -> Result<Arc<HistoryTable>> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.client.fetch_history(0).await {
                Ok((_, table)) if condition(&table) => return Ok(table),
                _ => ensure!(Instant::now() < deadline, "the history table has not changed within {TIMEOUT:?}"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until the storage node and its validator have deleted the last empty blocks. Returns that validator's first block.
    pub async fn wait_for_pruning(&self) -> Result<Height> {
        let (deadline, member) = (Instant::now() + TIMEOUT, self.keys.genesis.validators[0]);
        loop {
            let first_height = self.sequencer.call(member, &GetBaseStatus, TIMEOUT).await?.earliest_height;
            if first_height >= self.prunable_height
                && self.sequencer.call(member, &GetBatches(vec![self.prunable_digest]), TIMEOUT).await? == [None]
            {
                return Ok(first_height);
            }
            ensure!(Instant::now() < deadline, "nothing was pruned within {TIMEOUT:?}");
            // A storage node never deletes its newest segment, so this starts another.
            self.upload_batches(vec![Batch(format!("{:?}", Instant::now()).into())]).await?;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}
