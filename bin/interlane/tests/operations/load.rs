//! Continuous payments on every channel, each with its outcome verified.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use interlane_client::{Client, NetworkFile, SendRequest, Status, Wallet};
use interlane_launcher::local::list_devnet_accounts;
use interlane_primitives::Address;
use tokio::task::JoinHandle;

use crate::program::wait_until;

/// The load leaves wallet 0 to the test.
pub fn get_wallet(index: usize) -> Wallet {
    Wallet::from_private_key(list_devnet_accounts()[index].private_key).unwrap()
}

pub async fn execute_payment(client: &Client, wallet: &Wallet, request: &SendRequest) {
    let id = client.send_message(wallet, request).await.unwrap();
    assert_eq!(client.wait_for_outcome(request.source, id).await.unwrap().status, Status::Executed);
}

pub struct Load {
    is_stopped: Arc<AtomicBool>,
    /// Each channel's task, and its count of executed payments.
    senders: Vec<(JoinHandle<()>, Arc<AtomicU64>)>,
}

impl Load {
    pub fn start(network: &NetworkFile) -> Self {
        let (client, is_stopped) = (Arc::new(Client::new(network.clone()).unwrap()), Arc::<AtomicBool>::default());
        let channels = network
            .iter_chains()
            .flat_map(|source| network.iter_chains().map(|destination| (source.chain_id, destination.chain_id)));
        let senders = channels.filter(|(source, destination)| source != destination).zip(1..).map(
            |((source, destination), index)| {
                let (client, is_stopped, executed_count) =
                    (client.clone(), is_stopped.clone(), Arc::<AtomicU64>::default());
                let (wallet, recipient, count) =
                    (get_wallet(index), Address::repeat_byte(index as u8), executed_count.clone());
                let task = tokio::spawn(async move {
                    let get_balance = async || client.get_balance(destination, Address::ZERO, recipient).await.unwrap();
                    let initial_balance = get_balance().await;
                    while !is_stopped.load(SeqCst) {
                        execute_payment(
                            &client,
                            &wallet,
                            &SendRequest { source, destination, recipient, amount: 1, ..Default::default() },
                        )
                        .await;
                        count.fetch_add(1, SeqCst);
                    }
                    assert_eq!(get_balance().await - initial_balance, u128::from(count.load(SeqCst)));
                });
                (task, executed_count)
            },
        );
        Self { senders: senders.collect(), is_stopped }
    }

    /// Waits until every channel has executed a payment that was sent after this call.
    pub async fn wait_for_progress(&self) {
        let start_counts: Vec<_> = self.senders.iter().map(|(_, count)| count.load(SeqCst)).collect();
        for ((task, count), start_count) in self.senders.iter().zip(start_counts) {
            wait_until(async || {
                assert!(!task.is_finished(), "a payment failed");
                (count.load(SeqCst) >= start_count + 2).then_some(()).ok_or("a channel makes no progress")
            })
            .await;
        }
    }

    /// Checks that every recipient was credited exactly once per payment.
    pub async fn finish(self) {
        self.is_stopped.store(true, SeqCst);
        for (task, _) in self.senders {
            task.await.unwrap();
        }
    }
}
