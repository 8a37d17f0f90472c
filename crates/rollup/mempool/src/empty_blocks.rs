//! Makes an idle chain produce one empty block, for a client that waits for a further block.
//!
//! The node submits a *filler*: a transaction that every block skips. That needs no rule or message of its own
//! (`journal/bugs/WRONG-27-last-event.md`).

use std::sync::OnceLock;
use std::time::Duration;

use interlane_execution::{UnsignedTransaction, Wallet};
use interlane_primitives::{Bytes, ChainId, ChainIndex, Hash};
use interlane_runtime::Instant;
use interlane_wire::base::PostLedgerTransactions;
use interlane_wire::sequencer::{AdmittedTransaction, SubmitTransactions};
use parking_lot::Mutex;

use crate::ChainPool;

/// The least time between a node's fillers for one chain.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// One chain's fillers on this node.
#[derive(Default)]
pub(crate) struct EmptyBlockTransactions {
    transaction: OnceLock<Bytes>,
    /// How many have been sent, and when the last one was.
    sends: Mutex<(usize, Option<Instant>)>,
}

impl EmptyBlockTransactions {
    /// Returns the filler of `chain`, which is the same on every node. No account can reach its nonce.
    pub fn get_transaction(&self, chain: ChainId) -> &Bytes {
        self.transaction.get_or_init(|| {
            let wallet = Wallet::from_private_key(Hash::with_last_byte(1)).expect("1 is a private key");
            let (nonce, to) = (1 << 62, Some(wallet.address()));
            wallet.sign_transaction(UnsignedTransaction { chain, nonce, gas_limit: 21_000, to, ..Default::default() })
        })
    }

    /// Returns the number of earlier sends, unless the last one is too recent.
    fn record_send(&self, now: Instant) -> Option<usize> {
        let mut sends = self.sends.lock();
        let (count, sent_at) = *sends;
        sent_at.is_none_or(|time| now >= time + MIN_INTERVAL).then(|| *sends = (count + 1, Some(now)))?;
        Some(count)
    }
}

impl ChainPool {
    /// Asks for a block without transactions, unless the chain has one on its way or has just been asked.
    pub fn request_empty_block(&self) {
        let is_frozen = self.context.source.get_registry().rules.find_freeze(self.id).is_some();
        if self.source.has_unfinalized_input() || is_frozen || self.source.check_ready().is_err() || self.has_released()
        {
            return;
        }
        let Some(send_count) = self.fillers.record_send(self.context.runtime.now()) else { return };
        let (raw, network) = (self.fillers.get_transaction(self.id).clone(), self.context.network.clone());
        if self.index == ChainIndex::LEDGER {
            return network.broadcast(&self.context.source.list_validators(), &PostLedgerTransactions(vec![raw]));
        }
        let request = SubmitTransactions(vec![(self.id, vec![AdmittedTransaction { raw, signer_hint: None }])]);
        let targets = self.list_submission_targets();
        self.context.runtime.spawn(async move {
            // The first target changes with each send, because one can accept a filler and drop it.
            for index in send_count..send_count + targets.len() {
                let response = network.call(targets[index % targets.len()], &request, CALL_TIMEOUT).await;
                if response.is_ok_and(|refusals| refusals.is_empty()) {
                    return;
                }
            }
        });
    }
}
