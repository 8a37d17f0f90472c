//! A rollup node that attests to, and serves proofs for, an outbox with an unfunded payment.

use std::sync::Arc;

use interlane_follower::BaseView;
use interlane_merkle::{IndexTree, MountainRange};
use interlane_network::{Direction, Network};
use interlane_primitives::{
    Attestation, ChainId, ChainIndex, ChannelRecord, Commitment, CommitmentReport, Hashable, Message,
};
use interlane_wire::base::PostAttestation;
use interlane_wire::rollup::{GetDeliveries, SubscribeChannels};

use crate::forged_deliveries::{THIEF, alter_delivery};
use crate::{ByzantineNode, Lie};

pub(crate) fn install(liar: &Arc<ByzantineNode>, network: &Network) {
    let verifier = liar.clone();
    network.intercept_requests(Direction::Outgoing, move |_, post: PostAttestation| {
        let has_lie = post.reports.iter().any(|report| is_lying_about(&verifier, report.commitment.chain));
        Some(if has_lie { sign_false_reports(&verifier, post.reports) } else { post })
    });
    let publisher = liar.clone();
    network.intercept_responses::<SubscribeChannels>(Direction::Outgoing, move |_, mut update| {
        for channels in &mut update.chains {
            let chain = channels.chain;
            if is_lying_about(&publisher, chain) {
                channels.channels.push((ChainIndex::LEDGER, create_unfunded_channel(&publisher, chain)));
                publisher.record_effect("false_channel_updates", 1);
            }
        }
        Some(update)
    });
    let prover = liar.clone();
    network.intercept_responses::<GetDeliveries>(Direction::Outgoing, move |_, mut deliveries| {
        for delivery in deliveries.iter_mut().flatten() {
            if is_lying_about(&prover, delivery.queue().producer) {
                *delivery = Arc::new(alter_delivery(delivery));
                prover.record_effect("false_proofs_served", 1);
            }
        }
        Some(deliveries)
    });
}

/// Attests to a false result of each chain's newest input. An operator has no attestations of its own to alter.
pub(crate) fn attest_to_inputs(liar: &ByzantineNode, view: &BaseView) {
    let own_id = liar.network.node_id();
    let reports: Vec<_> = (view.registry().iter_chains())
        .filter(|(_, spec)| spec.operators.contains(&own_id) && is_lying_about(liar, spec.id))
        .filter_map(|(index, _)| view.get_record(index))
        .map(|record| {
            let (block_number, input_hash) = (record.input.number, record.input.hash);
            let commitment = Commitment { block_number, input_hash, ..record.commitment };
            CommitmentReport::without_flows(
                commitment,
                view.head().header.rules.version,
                &MountainRange::default().compute_head(),
            )
        })
        .collect();
    if !reports.is_empty() {
        liar.network.broadcast(view.registry().validators(), &sign_false_reports(liar, reports));
    }
}

fn is_lying_about(liar: &ByzantineNode, chain: ChainId) -> bool {
    [None, Some(chain)].into_iter().any(|chain| liar.is_active(Lie::BadRoot { chain }))
}

/// Each false report is attested twice, in case a validator counts signatures instead of signers.
fn sign_false_reports(liar: &ByzantineNode, honest_reports: Vec<CommitmentReport>) -> PostAttestation {
    let mut reports = Vec::new();
    for mut report in honest_reports {
        if is_lying_about(liar, report.commitment.chain) {
            let mut outbox = IndexTree::default();
            outbox.set(ChainIndex::LEDGER, create_unfunded_channel(liar, report.commitment.chain).compute_hash());
            report.commitment.outbox_root = outbox.root();
            reports.push(report.clone());
            liar.record_effect("false_roots_signed", 1);
        }
        reports.push(report);
    }
    let commitment_hashes = reports.iter().map(|report| report.commitment.compute_hash()).collect();
    let attestation = liar.network.key().sign(liar.network.network_id(), Attestation { commitment_hashes });
    PostAttestation { attestation: Arc::new(attestation), reports }
}

/// Returns a channel to the ledger whose only message withdraws funds that nobody was debited.
fn create_unfunded_channel(liar: &ByzantineNode, source: ChainId) -> ChannelRecord {
    let destination = liar.genesis.registry.chains[0].id;
    let message = Message { source, destination, recipient: THIEF, amount: 1_000_000, ..Message::default() };
    let mut queue = MountainRange::default();
    queue.append(message.compute_id(liar.network.network_id()), &mut Vec::new());
    ChannelRecord { peer: destination, messages: queue.compute_head(), ..ChannelRecord::default() }
}
