//! Lets the leader assemble another batcher's certificates from the storage nodes' signatures.
//!
//! Across regions that saves the way back to the batcher. The batcher still shares its own certificate, so a lost
//! message costs only that gain. See `journal/decisions/region-latency.md`. Nothing here performs I/O.

use std::collections::{BTreeMap, VecDeque};

use interlane_primitives::{
    AvailabilityCertificate, Hash, Hashable, Height, Manifest, NetworkId, NodeId, NodeSignature, get_quorum,
};
use interlane_wire::sequencer::AnnounceUpload;

/// One batcher's newest uploads without a certificate.
const MAX_ANNOUNCED_UPLOADS: usize = 64;
/// One storage node's newest unused signatures. They can arrive before their announcement.
const MAX_UNUSED_SIGNATURES: usize = 256;

struct Upload {
    manifest: Manifest,
    hash: Hash,
    predecessor: Option<(Height, Hash)>,
    /// Valid, and by distinct members.
    signatures: Vec<NodeSignature>,
}

#[derive(Default)]
pub(crate) struct CertificateAssembly {
    /// By uploader, in the order of their cutting.
    uploads: BTreeMap<NodeId, VecDeque<Upload>>,
    /// By signer, with the hash of the manifest. They are unchecked.
    signatures: BTreeMap<NodeId, VecDeque<(Hash, NodeSignature)>>,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, element: T, capacity: usize) {
    queue.drain(..(queue.len() + 1).saturating_sub(capacity));
    queue.push_back(element);
}

impl CertificateAssembly {
    pub fn insert_upload(&mut self, uploader: NodeId, AnnounceUpload { manifest, predecessor }: AnnounceUpload) {
        let upload = Upload { hash: manifest.compute_hash(), manifest, predecessor, signatures: Vec::new() };
        push_bounded(self.uploads.entry(uploader).or_default(), upload, MAX_ANNOUNCED_UPLOADS);
    }

    /// Adds a `signature` that comes from its signer.
    pub fn insert_signature(&mut self, manifest_hash: Hash, signature: NodeSignature) {
        let signatures = self.signatures.entry(signature.signer).or_default();
        push_bounded(signatures, (manifest_hash, signature), MAX_UNUSED_SIGNATURES);
    }

    /// Removes an upload of `uploader` that has a quorum of `list_members`, and returns its certificate.
    ///
    /// `is_certified` takes the expiry height and hash of a manifest. An upload waits until its predecessor passes it,
    /// because its transactions can have the later nonces.
    pub fn take_certificate(
        &mut self,
        uploader: NodeId,
        network_id: NetworkId,
        list_members: impl Fn(&Manifest) -> Vec<NodeId>,
        is_certified: impl Fn((Height, Hash)) -> bool,
    ) -> Option<AvailabilityCertificate> {
        let uploads = self.uploads.get_mut(&uploader)?;
        uploads.retain(|upload| !is_certified((upload.manifest.expiry_height, upload.hash)));
        let mut collect_quorum = |upload: &mut Upload| {
            let members = list_members(&upload.manifest);
            let quorum = get_quorum(members.len()).max(1);
            upload.signatures.retain(|signature| members.contains(&signature.signer));
            for member in members {
                let Some(unused) = self.signatures.get_mut(&member) else { continue };
                let is_needed =
                    upload.signatures.len() < quorum && upload.signatures.iter().all(|known| known.signer != member);
                let position = is_needed.then(|| unused.iter().rposition(|(hash, _)| *hash == upload.hash)).flatten();
                let signature = position.and_then(|position| unused.remove(position)).map(|(_, signature)| signature);
                upload.signatures.extend(signature.filter(|value| value.verify(network_id, upload.hash).is_ok()));
            }
            upload.signatures.len() >= quorum
        };
        let index = (uploads.iter_mut())
            .position(|upload| upload.predecessor.is_none_or(&is_certified) && collect_quorum(upload))?;
        uploads
            .remove(index)
            .map(|Upload { manifest, signatures, .. }| AvailabilityCertificate { manifest, signatures })
    }
}

#[cfg(test)]
mod tests {
    use interlane_primitives::{NodeKey, SignatureVerifier};

    use super::*;

    const UPLOADER: NodeId = NodeId(Hash::ZERO);

    fn create_key(index: u8) -> NodeKey {
        NodeKey::from_secret([index; 32])
    }

    fn create_manifest(expiry_height: Height) -> Manifest {
        Manifest { storage_group: 0, expiry_height, batches: Vec::new() }
    }

    impl CertificateAssembly {
        fn announce_upload(&mut self, expiry_height: Height, predecessor: Option<Height>) {
            let predecessor = predecessor.map(|height| (height, create_manifest(height).compute_hash()));
            self.insert_upload(UPLOADER, AnnounceUpload { manifest: create_manifest(expiry_height), predecessor });
        }

        fn sign_upload(&mut self, expiry_height: Height, signers: &[u8]) {
            let hash = create_manifest(expiry_height).compute_hash();
            for &index in signers {
                self.insert_signature(hash, create_key(index).sign_hash(NetworkId::default(), hash));
            }
        }

        /// Keys 0 to 3 are the group, and the manifests that expire at `certified` have certificates.
        fn take_expiry_height(&mut self, certified: &[Height]) -> Option<Height> {
            let (members, id) = (Vec::from_iter((0..4).map(|index| create_key(index).id())), NetworkId::default());
            let AvailabilityCertificate { manifest, signatures } =
                self.take_certificate(UPLOADER, id, |_| members.clone(), |(height, _)| certified.contains(&height))?;
            id.verify_quorum(manifest.compute_hash(), &signatures, &members, 3).unwrap();
            Some(manifest.expiry_height)
        }
    }

    #[test]
    fn only_valid_signatures_of_distinct_members_count_whenever_they_arrive() {
        let (mut assembly, hash) = (CertificateAssembly::default(), create_manifest(1).compute_hash());
        assembly.sign_upload(1, &[0, 0, 9]);
        assembly.announce_upload(1, None);
        assembly.insert_signature(hash, create_key(1).sign_hash(NetworkId::default(), Hash::ZERO));
        assembly.sign_upload(2, &[3]);
        assembly.sign_upload(1, &[2]);
        assert_eq!([assembly.take_expiry_height(&[]), assembly.take_expiry_height(&[])], [None, None]);
        assembly.sign_upload(1, &[3]);
        assert_eq!([assembly.take_expiry_height(&[]), assembly.take_expiry_height(&[])], [Some(1), None]);
    }

    #[test]
    fn an_upload_waits_for_its_predecessor_and_is_dropped_once_its_batcher_has_certified_it() {
        let mut assembly = CertificateAssembly::default();
        for expiry_height in [2, 3, 4] {
            assembly.announce_upload(expiry_height, Some(expiry_height - 1));
            assembly.sign_upload(expiry_height, &[0, 1, 2]);
        }
        assert_eq!(assembly.take_expiry_height(&[]), None);
        assert_eq!([assembly.take_expiry_height(&[1]), assembly.take_expiry_height(&[1])], [Some(2), None]);
        assert_eq!(assembly.take_expiry_height(&[1, 2, 3]), Some(4));
        assert!(assembly.uploads[&UPLOADER].is_empty());
    }

    #[test]
    fn a_flood_displaces_only_its_senders_entries() {
        let mut assembly = CertificateAssembly::default();
        assembly.sign_upload(1_000, &[0, 1, 2]);
        for expiry_height in 0..=1_000 {
            assembly.announce_upload(expiry_height, None);
            assembly.insert_signature(Hash::ZERO, NodeSignature { signer: UPLOADER, bytes: Default::default() });
        }
        let lengths = (assembly.uploads[&UPLOADER].len(), assembly.signatures[&UPLOADER].len());
        assert_eq!(lengths, (MAX_ANNOUNCED_UPLOADS, MAX_UNUSED_SIGNATURES));
        assert_eq!(assembly.take_expiry_height(&[]), Some(1_000));
    }
}
