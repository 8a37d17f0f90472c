//! One validator's updates, until a certificate authenticates them through their hash links.
//!
//! Anyone can invent updates without a certificate, so the queue holds few. Of a longer run it keeps only hashes, with
//! which the feed then accepts those blocks from any validator.

use std::collections::{BTreeMap, VecDeque};

use interlane_primitives::{BlockRef, Hash, codec};
use interlane_wire::base::CompressedBaseUpdate;

use crate::{LightClient, VerificationError};

const MAX_QUEUED_UPDATES: usize = 1024;
/// The encoded size of the queued updates without a certificate.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// A longer run without a certificate is read once more for each part of this length.
const MAX_HASH_COUNT: usize = 65_536;

/// The hashes of committed entries, by log index.
pub(crate) type ProvedHashes = BTreeMap<u64, Hash>;

/// Every block in it is an ancestor of `last_block`, and they are ordered by both height and log index.
#[derive(Default)]
pub(crate) struct UpdateQueue {
    /// The log indexes and blocks at the start of the run.
    blocks: VecDeque<(u64, BlockRef)>,
    last_block: Option<(u64, BlockRef)>,
    /// The whole run with the size of each update, or nothing after an overflow.
    updates: VecDeque<(CompressedBaseUpdate, usize)>,
    has_overflowed: bool,
    is_authentic: bool,
}

impl UpdateQueue {
    /// Returns whether the queue has discarded the updates of its run.
    pub fn has_overflowed(&self) -> bool {
        self.has_overflowed
    }

    /// Returns the hashes of the discarded updates, once a certificate has authenticated them.
    pub fn get_proved_hashes(&self) -> Option<ProvedHashes> {
        let hashes = self.blocks.iter().map(|&(log_index, block)| (log_index, block.hash));
        (self.has_overflowed && self.is_authentic).then(|| hashes.collect())
    }

    /// Forgets the updates up to `log_index`.
    pub fn remove_updates_through(&mut self, log_index: u64) {
        if self.last_block.is_none_or(|(last_index, _)| last_index <= log_index) {
            *self = Self::default();
        }
        self.blocks.drain(..self.blocks.partition_point(|&(index, _)| index <= log_index));
        self.updates.retain(|(update, _)| update.header.log_index > log_index);
    }

    pub fn push_update(
        &mut self,
        update: CompressedBaseUpdate,
        light_client: &LightClient,
        proved_hashes: &ProvedHashes,
    ) -> Result<(), VerificationError> {
        let (log_index, block) = (update.header.log_index, update.header.compute_ref());
        if self.last_block.is_some_and(|(_, last)| last.height >= block.height) {
            self.blocks.truncate(self.blocks.partition_point(|(_, earlier)| earlier.height < block.height));
            self.updates.truncate(self.blocks.len());
            self.last_block = self.blocks.back().copied();
        }
        if self.last_block.is_some_and(|(index, last)| last.hash != update.header.parent_hash || index >= log_index) {
            return Err(VerificationError::BrokenLink { height: block.height });
        }
        if let Some(certificate) = &update.certificate {
            light_client.verify_header(&update.header, certificate)?;
            // No ancestor has a later version, so this also covers the updates that the certificate authenticates.
            update.header.rules.version.check_supported()?;
        }
        self.is_authentic = update.certificate.is_some() || proved_hashes.get(&log_index) == Some(&block.hash);
        self.last_block = Some((log_index, block));
        if self.blocks.len() < MAX_HASH_COUNT {
            self.blocks.push_back((log_index, block));
        }
        if !self.has_overflowed {
            let get_length = || codec::get_encoded_length(&(&update.header, &update.chains, &update.registry));
            let byte_count = if self.is_authentic { 0 } else { get_length() };
            self.updates.push_back((update, byte_count));
            let total_bytes: usize = self.updates.iter().map(|(_, byte_count)| byte_count).sum();
            if !self.is_authentic && (self.updates.len() > MAX_QUEUED_UPDATES || total_bytes > MAX_QUEUED_BYTES) {
                (self.updates, self.has_overflowed) = (VecDeque::new(), true);
            }
        }
        Ok(())
    }

    pub fn pop_authentic_update(&mut self) -> Option<CompressedBaseUpdate> {
        self.is_authentic.then(|| self.updates.pop_front())?.map(|(update, _)| update)
    }
}

#[cfg(test)]
mod tests {
    use interlane_primitives::{CertificateVerifier, Hashable, Header};
    use interlane_settlement::testing::TestNetwork;
    use interlane_wire::compression::CompressedField;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn create_child(parent: &Header, log_index: u64) -> Header {
        Header { parent_hash: parent.compute_hash(), height: parent.height + 1, log_index, ..parent.clone() }
    }

    #[test]
    fn no_sequence_of_updates_authenticates_an_invented_header() {
        let network = TestNetwork::new(1);
        let client = LightClient::new(&network.genesis).unwrap();
        let certificates = CertificateVerifier::new(network.id(), &network.genesis.validators);
        let create_update = |header, certificate| CompressedBaseUpdate {
            header,
            certificate,
            chains: CompressedField(Vec::new()),
            registry: None,
            is_head: false,
        };
        let mut log = vec![create_update(client.genesis_header().clone(), None)];
        for log_index in 1..32 {
            let header = create_child(&log[log.len() - 1].header, log_index);
            let certificate = certificates.sign_certificate(&network.validators[..3], 1, header.compute_hash());
            log.push(create_update(header, (log_index % 3 > 0).then_some(certificate)));
        }
        let (mut rng, mut accepted_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..500 {
            let (mut queue, mut head_index, mut last) = (UpdateQueue::default(), 0, log[0].header.clone());
            while head_index < 24 {
                let near_index = head_index + rng.random_range(1..4);
                let mut update = match rng.random_range(0..4) {
                    0 => log[near_index as usize].clone(),
                    1 => create_update(create_child(&last, last.log_index.max(1 << 40) + 1), None),
                    _ => create_update(create_child(&last, near_index), None),
                };
                if update.header != log[near_index as usize].header || rng.random_bool(0.1) {
                    (update.header.timestamp_ms, update.certificate) = (rng.random(), None);
                }
                last = update.header.clone();
                queue.remove_updates_through(head_index);
                if queue.push_update(update, &client, &ProvedHashes::new()).is_err() {
                    queue = UpdateQueue::default();
                }
                while let Some(CompressedBaseUpdate { header, .. }) = queue.pop_authentic_update() {
                    assert!(log.iter().any(|update| update.header == header), "an invented header is authentic");
                    (head_index, accepted_count) = (head_index.max(header.log_index), accepted_count + 1);
                }
                // Another source delivers a block.
                head_index += u64::from(rng.random_bool(0.5));
            }
        }
        assert!(accepted_count > 100);
    }

    #[test]
    fn large_updates_without_a_certificate_are_not_kept() {
        let network = TestNetwork::new(1);
        let client = LightClient::new(&network.genesis).unwrap();
        let (mut queue, mut header) = (UpdateQueue::default(), client.genesis_header().clone());
        for log_index in 1..=8 {
            header = create_child(&header, log_index);
            let chains = CompressedField(vec![0; 8 << 20]);
            let update = CompressedBaseUpdate {
                header: header.clone(),
                certificate: None,
                chains,
                registry: None,
                is_head: false,
            };
            queue.push_update(update, &client, &ProvedHashes::new()).unwrap();
            assert!(queue.pop_authentic_update().is_none());
        }
        assert!(queue.updates.is_empty(), "the queue holds {} updates of 8 MiB", queue.updates.len());
    }
}
