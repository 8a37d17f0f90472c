//! A sequencer that looks healthy and omits one rollup.

use std::sync::Arc;

use interlane_network::{Direction, Network};
use interlane_wire::sequencer::{ShareCertificates, SubmitTransactions};

use crate::{ByzantineNode, Lie};

pub(crate) fn install(liar: &Arc<ByzantineNode>, network: &Network) {
    let batcher = liar.clone();
    network.intercept_requests(Direction::Incoming, move |_, mut request: SubmitTransactions| {
        let censored = request.0.extract_if(.., |(chain, _)| batcher.is_active(Lie::Censor { chain: *chain }));
        batcher.record_effect("censored_transactions", censored.map(|(_, transactions)| transactions.len()).sum());
        Some(request)
    });
    let leader = liar.clone();
    network.intercept_requests(Direction::Incoming, move |_, mut request: ShareCertificates| {
        let censored = request.certificates.extract_if(.., |certificate| {
            certificate.manifest.batches.iter().any(|batch| leader.is_active(Lie::Censor { chain: batch.chain }))
        });
        leader.record_effect("censored_certificates", censored.count());
        Some(request)
    });
}
