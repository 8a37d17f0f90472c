//! The newest votes of each other validator, from which it learns whether all of its own files are an old copy.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use interlane_network::Network;
use interlane_primitives::{NodeId, ValidatorEpoch, codec};
use interlane_runtime::File;
use interlane_wire::log::{GetReceivedVotes, MAX_RECEIVED_VOTES};
use parking_lot::Mutex;

use crate::adapter::Context;
use crate::rejoin::check_epoch;
use crate::view_timeouts::ViewTimeouts;
use crate::vote_mark::{VoteId, VoteKind};

const VOTE_KINDS: [VoteKind; 3] = [VoteKind::Notarize, VoteKind::Nullify, VoteKind::Finalize];

/// A sender's vote of one kind with the highest view.
struct HighestVote {
    /// It is part of the journal, so it is durable before this validator sends another vote of its own.
    file: Arc<dyn File>,
    vote: Option<(u64, Bytes)>,
}

#[derive(Default)]
struct SenderVotes {
    highest: BTreeMap<VoteKind, HighestVote>,
    /// Newest first.
    recent: VecDeque<Bytes>,
}

/// Encoded votes by sender. They are unverified, since only their sender reads them.
pub(crate) struct ReceivedVotes(Mutex<BTreeMap<NodeId, SenderVotes>>);

impl ReceivedVotes {
    /// Opens the record of the votes in `epoch`, and answers [`GetReceivedVotes`] from it. A peer asks only at its
    /// start, which `view_timeouts` records.
    pub fn serve_peers(
        network: &Network,
        context: &Context,
        epoch: &ValidatorEpoch,
        view_timeouts: Arc<Mutex<ViewTimeouts>>,
    ) -> io::Result<Arc<Self>> {
        let ValidatorEpoch { number, ref validators, .. } = *epoch;
        let open_file = |name: &[u8]| context.blobs().open_journal_file(number, "received-votes", name);
        let mut senders = BTreeMap::<NodeId, SenderVotes>::new();
        for (&validator, kind) in validators.iter().flat_map(|validator| VOTE_KINDS.map(|kind| (validator, kind))) {
            let file = open_file(&codec::encode(&(validator, kind)))?;
            let bytes = file.read_at(0, file.get_length()? as usize)?;
            let vote = BorshDeserialize::deserialize(&mut &bytes[..]).ok();
            senders.entry(validator).or_default().highest.insert(kind, HighestVote { file, vote });
        }
        let votes = Arc::new(Self(Mutex::new(senders)));
        let shared = votes.clone();
        network.serve_calls(move |peer, GetReceivedVotes(requested)| {
            std::future::ready(check_epoch(number, requested).map(|()| {
                view_timeouts.lock().record_peer_start(peer);
                shared.list_votes(peer)
            }))
        });
        Ok(votes)
    }

    fn list_votes(&self, validator: NodeId) -> Vec<Bytes> {
        let senders = self.0.lock();
        let Some(SenderVotes { highest, recent }) = senders.get(&validator) else { return Vec::new() };
        let highest = Vec::from_iter(highest.values().filter_map(|highest| Some(&highest.vote.as_ref()?.1)));
        let recent = recent.iter().filter(|vote| !highest.contains(vote));
        highest.iter().copied().chain(recent).take(MAX_RECEIVED_VOTES).cloned().collect()
    }

    pub fn insert_vote(&self, validator: NodeId, id: VoteId, vote: &Bytes) {
        let mut senders = self.0.lock();
        let Some(SenderVotes { highest, recent }) = senders.get_mut(&validator) else { return };
        if !recent.contains(vote) {
            recent.push_front(vote.clone());
            recent.truncate(MAX_RECEIVED_VOTES);
        }
        if let Some(highest) = highest.get_mut(&id.kind)
            && highest.vote.as_ref().is_none_or(|&(view, _)| view < id.view)
        {
            let bytes = codec::encode(highest.vote.insert((id.view, vote.clone())));
            // The file is in memory, so this fails only once its epoch has ended.
            highest.file.write_at(0, &bytes).ok();
        }
    }
}
