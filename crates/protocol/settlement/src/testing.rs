//! A small network with known keys, for the tests of this and other crates.

use std::sync::Arc;

use interlane_primitives::codec::PROTOCOL_VERSION;
use interlane_primitives::{
    Address, AssetSpec, AvailabilityCertificate, BatchInfo, ChainGenesis, ChainId, ChainSpec, Genesis, Hashable,
    Height, Manifest, NetworkId, NodeId, NodeKey, Parameters, Registry, RulesSchedule, RulesVersion, SlotEntry,
};

/// A genesis and all of its keys. Validators are also the storage group. A node's address is `<role>-<index>:1`.
pub struct TestNetwork {
    pub genesis: Genesis,
    pub validators: Vec<NodeKey>,
    pub sequencers: Vec<NodeKey>,
    pub verifiers: Vec<NodeKey>,
    pub operator: NodeKey,
    pub governors: Vec<NodeKey>,
    pub fault_key: NodeKey,
}

impl TestNetwork {
    /// The ledger's id. Rollup `n`, from 1, has this id plus `n`.
    pub const LEDGER: ChainId = ChainId(42_000);
    /// Each chain's genesis supply of the only asset.
    pub const CHAIN_SUPPLY: u128 = 1_000;

    /// Creates a network of `rollup_count` rollups with the default parameters and the newest rules.
    pub fn new(rollup_count: u64) -> Self {
        let mut registry = Registry { leader_count: 3, governor_threshold: 2, ..Registry::default() };
        let mut create_keys = |role: &str, count: usize| -> Vec<NodeKey> {
            let create_key = |index| {
                let key = NodeKey::from_secret([registry.addresses.len() as u8 + 1; 32]);
                registry.addresses.insert(key.id(), format!("{role}-{index}:1"));
                key
            };
            (0..count).map(create_key).collect()
        };
        let validators = create_keys("base", 4);
        let sequencers = create_keys("sequencer", 3);
        let verifiers = create_keys("verifier", 3);
        let operator = create_keys("operator", 1).remove(0);
        let governors = create_keys("governor", 3);
        let fault_key = create_keys("fault", 1).remove(0);

        let list_ids = |keys: &[NodeKey]| keys.iter().map(NodeKey::id).collect::<Vec<NodeId>>();
        let ledger = ChainSpec {
            id: Self::LEDGER,
            name: "base".into(),
            genesis: ChainGenesis { supplies: vec![Self::CHAIN_SUPPLY], ..ChainGenesis::default() },
            fee_account: Address::repeat_byte(0xfe),
            verifiers: list_ids(&validators),
            threshold: 2,
            ..ChainSpec::default()
        };
        registry.chains.push(ledger.clone());
        registry.chains.extend((1..=rollup_count).map(|number| ChainSpec {
            id: ChainId(Self::LEDGER.0 + number),
            name: format!("rollup-{}", number - 1),
            operators: vec![operator.id()],
            verifiers: list_ids(&verifiers),
            batchers: vec![0, 1, 2],
            ..ledger.clone()
        }));
        registry.assets.push(AssetSpec { symbol: "ETH".into(), decimals: 18, ..AssetSpec::default() });
        registry.sequencers = list_ids(&sequencers);
        registry.rules = RulesSchedule::from_genesis_version(RulesVersion::NEWEST);
        registry.governors = list_ids(&governors);
        registry.storage_groups.push(list_ids(&validators));
        let genesis = Genesis {
            protocol_version: PROTOCOL_VERSION,
            timestamp_ms: 0,
            parameters: Parameters::default(),
            validators: list_ids(&validators),
            fault_key: Some(fault_key.id()),
            registry,
        };
        Self { genesis, validators, sequencers, verifiers, operator, governors, fault_key }
    }

    /// Returns the id of the network with the current `genesis`.
    pub fn id(&self) -> NetworkId {
        self.genesis.compute_network_id()
    }

    /// Returns a slot entry for `batches`, certified by three storage nodes.
    pub fn certify_batches(&self, batches: Vec<BatchInfo>, expiry_height: Height) -> SlotEntry {
        let batch_indexes = (0..batches.len() as u16).collect();
        let manifest = Manifest { storage_group: 0, expiry_height, batches };
        let signatures =
            self.validators[..3].iter().map(|key| key.sign_hash(self.id(), manifest.compute_hash())).collect();
        SlotEntry { certificate: Arc::new(AvailabilityCertificate { manifest, signatures }), batch_indexes }
    }
}
