use std::sync::Arc;

use interlane_primitives::*;
use interlane_settlement::testing::TestNetwork;
use interlane_settlement::{BlockBuilder, Settlement, SettlementError, Transition};

pub const ROLLUP_A: ChainId = ChainId(42_001);
pub const ROLLUP_B: ChainId = ChainId(42_002);

pub struct Harness {
    pub network: TestNetwork,
    pub settlement: Settlement,
    /// That of the reports that the harness creates.
    pub drain_time_ms: u64,
}

pub fn create_batch(chain: ChainId, tag: u8) -> BatchInfo {
    BatchInfo { chain, digest: Hash::repeat_byte(tag), usage: Usage { bytes: 100, gas: 21_000 }, min_anchor: 0 }
}

pub fn create_forced(chain: ChainId) -> ForcedBatch {
    ForcedBatch { chain, gas: 21_000, items: vec![Item::Transaction(Bytes::from_static(b"transaction"))] }
}

pub fn create_release(consumer: ChainIndex, amount: Amount) -> Release {
    Release { consumer, kind: QueueKind::Messages, queue_index: 0, asset: AssetIndex::NATIVE, amount, fee: 0 }
}

impl Harness {
    pub fn new() -> Self {
        Self::with_genesis(|_| {})
    }

    pub fn with_genesis(alter: impl FnOnce(&mut Genesis)) -> Self {
        let mut network = TestNetwork::new(2);
        network.genesis.parameters.verifier_change_delay = 10;
        alter(&mut network.genesis);
        Self { settlement: Settlement::from_genesis(&network.genesis).unwrap(), network, drain_time_ms: 0 }
    }

    pub fn sign_change(&self, operations: Vec<RegistryOperation>, signers: &[NodeKey]) -> ApprovedChange {
        let change = RegistryChange { sequence: self.settlement.registry().change_count, operations };
        let signatures = signers.iter().map(|key| key.sign_hash(self.network.id(), change.compute_hash())).collect();
        ApprovedChange { change, signatures }
    }

    /// Appends a block with a change that all governors have signed.
    pub fn apply_change(&mut self, operations: Vec<RegistryOperation>) -> Result<Transition, SettlementError> {
        let approved = self.sign_change(operations, &self.network.governors);
        self.append_with_fault(None, |_, builder| builder.add_change(approved))
    }

    /// Returns an empty rollup with the nodes of [`ROLLUP_A`].
    pub fn create_rollup(&self, id: u64) -> ChainSpec {
        let (id, name, genesis) = (ChainId(id), format!("added-{id}"), ChainGenesis::default());
        ChainSpec { id, name, genesis, ..self.settlement.registry().chains[1].clone() }
    }

    /// Builds a block, and checks that a voter restored from a snapshot reaches the same state.
    pub fn append_with_fault(
        &mut self,
        fault: Option<Fault>,
        fill: impl FnOnce(&Self, &mut BlockBuilder) -> Result<(), SettlementError>,
    ) -> Result<Transition, SettlementError> {
        let id = self.network.id();
        let sequence = self.settlement.last_fault_sequence() + 1;
        let fault = fault.map(|fault| self.network.fault_key.sign(id, FaultRequest { sequence, fault }));
        let mut builder = self.settlement.begin_block(self.settlement.get_next_interval_ms(), fault, &id)?;
        fill(self, &mut builder)?;
        let transition = builder.finish();
        let voter = Settlement::decode_snapshot(&self.settlement.encode_snapshot()).unwrap();
        let replayed = voter.apply(&transition.block, &id).unwrap();
        assert_eq!(replayed.settlement.encode_snapshot(), transition.settlement.encode_snapshot());
        self.settlement = transition.settlement.clone();
        Ok(transition)
    }

    pub fn append(&mut self, fill: impl FnOnce(&Self, &mut BlockBuilder) -> Result<(), SettlementError>) -> Transition {
        self.append_with_fault(None, fill).unwrap()
    }

    pub fn append_empty(&mut self, count: u64) {
        for _ in 0..count {
            self.append(|_, _| Ok(()));
        }
    }

    /// Returns why `operation` is refused, and checks that it leaves no effect on the block.
    pub fn get_refusal(
        &self,
        operation: impl FnOnce(&mut BlockBuilder) -> Result<(), SettlementError>,
    ) -> SettlementError {
        let id = self.network.id();
        let begin_block = || self.settlement.begin_block(self.settlement.get_next_interval_ms(), None, &id).unwrap();
        let mut builder = begin_block();
        let error = operation(&mut builder).unwrap_err();
        assert_eq!(builder.finish().block, begin_block().finish().block);
        error
    }

    pub fn get_leader(&self) -> &NodeKey {
        self.network.sequencers.iter().find(|key| key.id() == self.settlement.header().epoch.leader).unwrap()
    }

    pub fn sign_entries(&self, entries: Vec<SlotEntry>, alter: impl FnOnce(&mut SlotHeader)) -> Arc<Slot> {
        let (head, id) = (self.settlement.header(), self.network.id());
        let leader = self.get_leader();
        let mut slot =
            Slot::sign(leader, id, head.epoch.id, &head.slot_tip, head.timestamp_ms, head.get_finalized(), entries);
        alter(&mut slot.header.value);
        slot.header = leader.sign(id, slot.header.value);
        Arc::new(slot)
    }

    pub fn sign_slot(&self, batches: Vec<BatchInfo>) -> Arc<Slot> {
        self.sign_entries(vec![self.network.certify_batches(batches, u64::MAX)], |_| {})
    }

    pub fn get_record(&self, chain: ChainId) -> ChainRecord {
        *self.settlement.get_record(self.settlement.find_chain(chain).unwrap()).unwrap()
    }

    /// Returns the chain's first report in the format of the current rules, in which it sends `sent` to the ledger.
    pub fn create_report(&self, chain: ChainId, sent: Amount, received: Amount) -> CommitmentReport {
        if self.settlement.header().rules.version >= RulesVersion::V2 {
            return self.create_release_report(
                chain,
                (sent > 0).then(|| create_release(ChainIndex::LEDGER, sent)).as_slice(),
                None,
            );
        }
        let totals = vec![AssetTotals { sent, received, ..AssetTotals::default() }];
        CommitmentReport { commitment: self.create_commitment(chain, hash_totals(&totals)), totals, flows: None }
    }

    /// Returns a report with the chain's whole release log.
    pub fn create_release_report(
        &self,
        chain: ChainId,
        releases: &[Release],
        old_entries: Option<(OldEntryCounts, AssetTotals)>,
    ) -> CommitmentReport {
        let mut log = interlane_merkle::MountainRange::default();
        releases.iter().for_each(|release| log.append(release.compute_hash(), &mut Vec::new()));
        let (old_entry_counts, totals) = old_entries.unzip();
        let (summary, totals) =
            (FlowSummary { old_entry_counts, drain_time_ms: self.drain_time_ms }, Vec::from_iter(totals));
        let commitment = self.create_commitment(chain, hash_flows(&log.compute_head(), summary.compute_hash(&totals)));
        let flows = Some(FlowReport { summary, first_release_index: 0, releases: releases.to_vec() });
        CommitmentReport { commitment, totals, flows }
    }

    fn create_commitment(&self, chain: ChainId, flow_hash: Hash) -> Commitment {
        let input = self.get_record(chain).input;
        Commitment { chain, block_number: input.number, input_hash: input.hash, flow_hash, ..Commitment::default() }
    }

    pub fn add_attested<'a>(
        &self,
        builder: &mut BlockBuilder,
        report: CommitmentReport,
        signers: impl IntoIterator<Item = &'a NodeKey>,
    ) -> Result<(), SettlementError> {
        for signer in signers {
            let attestation = Attestation { commitment_hashes: vec![report.commitment.compute_hash()] };
            builder.add_attestation(Arc::new(signer.sign(self.network.id(), attestation)))?;
        }
        builder.add_commitment(report)
    }

    /// Appends a block of `chain`, then a commitment to it by all verifiers.
    pub fn commit_totals(&mut self, chain: ChainId, sent: Amount, received: Amount) -> Result<(), SettlementError> {
        self.append(|harness, builder| builder.add_slot(harness.sign_slot(vec![create_batch(chain, 1)])));
        let report = self.create_report(chain, sent, received);
        self.append_with_fault(None, |harness, builder| {
            harness.add_attested(builder, report, &harness.network.verifiers)
        })
        .map(drop)
    }
}
