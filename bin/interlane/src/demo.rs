//! `interlane demo`: the life of several messages on a temporary network.

use std::path::Path;
use std::pin::pin;
use std::time::{Duration, Instant};

use alloy_primitives::U256;
use alloy_sol_types::{SolConstructor, SolValue};
use anyhow::{Context, Result, ensure};
use interlane_client::parse::parse_amount;
use interlane_client::{Client, ClientError, Deadline, MessageStatus, SendRequest, Status, Wallet};
use interlane_contracts::{Artifact, Rewards, Shop};
use interlane_launcher::local::{Devnet, LocalSpec, PortReservation};
use interlane_launcher::{LogTarget, NodeProcess, listen_for_termination};
use interlane_primitives::{Address, AssetSpec, ChainId, MessageId};
use interlane_rpc_types::{ErrorCode, Role};

use crate::audit;
use crate::wallet::{format_quantity, get_chain_name};

const PRICE: &str = "40";

pub async fn run() -> Result<()> {
    let (executable, mut termination) = (std::env::current_exe()?, pin!(listen_for_termination()?));
    let (directory, ports) = (tempfile::TempDir::with_prefix("interlane-demo-")?, PortReservation::new()?);
    let spec = LocalSpec { base_port: ports.base_port(), ..LocalSpec::default() };
    println!("Starting a base layer and {} rollups on this machine.", spec.rollup_loads.len());
    let start = Instant::now();
    let mut devnet = tokio::select! {
        devnet = Devnet::start(&executable, directory.path(), &spec, None) => devnet?,
        () = &mut termination => anyhow::bail!("interrupted"),
    };
    println!("{} processes are ready after {:.1?}.", devnet.processes.len(), start.elapsed());
    let floor = devnet.network_file.genesis.parameters.finality_wait() * 2;
    println!(
        "A message waits for finality twice, about {floor:?}. Each stage and balance below is checked against a proof."
    );
    let result = tokio::select! {
        result = run_scenarios(&executable, &mut devnet) => result,
        () = termination => Err(anyhow::anyhow!("interrupted")),
    };
    devnet.stop().await;
    result?;
    println!("\nThe network has stopped. `interlane devnet --data-dir DIR` starts one that stays up.");
    Ok(())
}

async fn run_scenarios(executable: &Path, devnet: &mut Devnet) -> Result<()> {
    let network = devnet.network_file.clone();
    let (ledger, [home, shop_chain, rewards_chain]) =
        (network.base.chain_id, [0, 1, 2].map(|index| network.rollups[index].chain_id));
    let demo = Demo {
        buyer: Wallet::from_private_key(network.accounts[0].private_key)?,
        merchant: Wallet::from_private_key(network.accounts[1].private_key)?,
        asset: network.genesis.registry.assets[1].clone(),
        client: Client::new(network)?,
    };

    println!("\n1. Deposit");
    demo.move_funds(ledger, home, "250").await?;

    println!("\n2. Purchase on another rollup, with cashback on a third");
    demo.buy_order(home, shop_chain, rewards_chain).await?;

    println!("\n3. Expiry and refund");
    let mut relayers: Vec<_> =
        devnet.processes.iter_mut().filter(|process| process.node.role == Role::Relayer).collect();
    for relayer in &mut relayers {
        relayer.kill().await;
    }
    println!("   Every relayer is killed.");
    demo.refund_payment(home, shop_chain).await?;
    for relayer in relayers {
        *relayer = NodeProcess::start(executable, &relayer.node, LogTarget::File)?;
    }
    println!("   The relayers start again.");

    println!("\n4. Withdrawal");
    demo.move_funds(home, ledger, "100").await?;

    println!("\n5. Audit, by replaying the base layer");
    audit::run(audit::Args::new(&devnet.get_network_path())).await
}

struct Demo {
    client: Client,
    buyer: Wallet,
    merchant: Wallet,
    asset: AssetSpec,
}

impl Demo {
    async fn move_funds(&self, source: ChainId, destination: ChainId, amount: &str) -> Result<()> {
        self.execute_request(&self.create_payment(source, destination, amount)?, "the buyer").await?;
        self.print_balance("The buyer", destination, self.buyer.address()).await
    }

    async fn buy_order(&self, home: ChainId, shop_chain: ChainId, rewards_chain: ChainId) -> Result<()> {
        let (payment, buyer, asset) =
            (self.create_payment(home, shop_chain, PRICE)?, self.buyer.address(), self.asset.address);
        let rewards =
            self.client.deploy_contract(&self.merchant, rewards_chain, Artifact::REWARDS.build_init_code(&[])).await?;
        let arguments =
            Shop::constructorCall { asset, price: U256::from(payment.amount), rewardsChain: rewards_chain.0, rewards };
        let shop = self
            .client
            .deploy_contract(&self.merchant, shop_chain, Artifact::SHOP.build_init_code(&arguments.abi_encode()))
            .await?;

        let order_id = U256::from(1001);
        let request = SendRequest { recipient: shop, payload: order_id.abi_encode().into(), ..payment };
        let start = Instant::now();
        let purchase = self.execute_request(&request, "the Shop contract").await?;
        let cashback_id = purchase
            .delivered
            .and_then(|mut step| step.follow_on_messages.pop())
            .context("the shop sent no cashback")?;
        println!(
            "   The Shop records order {order_id} and calls the Rewards contract on {}.",
            self.get_name(rewards_chain)
        );
        self.follow_message(shop_chain, cashback_id, start, Status::Executed).await?;
        let cashback =
            self.client.query_contract(rewards_chain, rewards, Rewards::balancesCall { buyer, asset }).await?;
        ensure!(
            cashback == U256::from(request.amount / 100),
            "the buyer's cashback is {cashback}, expected 1% of the price"
        );
        self.print_balance("The Rewards contract", rewards_chain, rewards).await
    }

    async fn refund_payment(&self, source: ChainId, destination: ChainId) -> Result<()> {
        let payment =
            SendRequest { recipient: self.merchant.address(), ..self.create_payment(source, destination, "15")? };
        self.print_request(&payment, "the merchant");
        let mut lifetime = Duration::from_secs(1);
        let (start, id) = loop {
            let (start, request) =
                (Instant::now(), SendRequest { deadline: Deadline::After(lifetime), ..payment.clone() });
            match self.client.send_message(&self.buyer, &request).await {
                Ok(id) => break (start, id),
                // On a busy machine the deadline can pass before the source runs the transaction, which then reverts.
                Err(error) if is_revert(&error) && lifetime < Duration::from_secs(30) => lifetime *= 2,
                Err(error) => return Err(error.into()),
            }
        };
        let relay_late = async {
            tokio::time::sleep(lifetime).await;
            self.print_balance("Meanwhile the buyer", source, self.buyer.address()).await?;
            println!("   The deadline of {lifetime:?} has passed. The buyer relays the proofs, as anyone can.");
            anyhow::Ok(self.client.relay_message(source, id).await?)
        };
        tokio::try_join!(self.follow_message(source, id, start, Status::Refunded), relay_late)?;
        self.print_balance("The buyer", source, self.buyer.address()).await
    }

    fn create_payment(&self, source: ChainId, destination: ChainId, amount: &str) -> Result<SendRequest> {
        let (recipient, amount) = (self.buyer.address(), parse_amount(amount, self.asset.decimals)?);
        Ok(SendRequest { source, destination, recipient, asset: self.asset.address, amount, ..SendRequest::default() })
    }

    async fn execute_request(&self, request: &SendRequest, recipient_name: &str) -> Result<MessageStatus> {
        self.print_request(request, recipient_name);
        let start = Instant::now();
        let id = self.client.send_message(&self.buyer, request).await?;
        self.follow_message(request.source, id, start, Status::Executed).await
    }

    async fn follow_message(
        &self,
        source: ChainId,
        id: MessageId,
        start: Instant,
        expected: Status,
    ) -> Result<MessageStatus> {
        let mut status = Status::Pending;
        loop {
            let message = self.client.wait_for_progress(source, id, status).await?;
            status = message.status;
            let is_on_destination = matches!(status, Status::Executed | Status::Reverted | Status::Expired);
            let chain = self.get_name(if is_on_destination { message.destination } else { source });
            println!(
                "   {:>7} ms  {:<8}  on {chain:<8}  message {id:#}",
                start.elapsed().as_millis(),
                status.to_string()
            );
            if status.is_terminal() {
                ensure!(status == expected, "message {id} was {status}, expected {expected}");
                return Ok(message);
            }
        }
    }

    fn print_request(&self, request: &SendRequest, recipient_name: &str) {
        let (source, destination) = (self.get_name(request.source), self.get_name(request.destination));
        println!(
            "   {} from the buyer on {source} to {recipient_name} on {destination}.",
            format_quantity(request.amount, &self.asset)
        );
    }

    async fn print_balance(&self, holder_name: &str, chain: ChainId, holder: Address) -> Result<()> {
        let balance = self.client.get_balance(chain, self.asset.address, holder).await?;
        println!("   {holder_name} holds {} on {}.", format_quantity(balance, &self.asset), self.get_name(chain));
        Ok(())
    }

    fn get_name(&self, chain: ChainId) -> String {
        get_chain_name(self.client.network(), chain)
    }
}

fn is_revert(error: &ClientError) -> bool {
    matches!(error, ClientError::TransactionReverted(_)) || error.has_code(ErrorCode::ExecutionReverted)
}
