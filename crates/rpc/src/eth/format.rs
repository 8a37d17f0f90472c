//! Blocks, transactions, receipts and logs in Ethereum's JSON forms.

use alloy_consensus::transaction::Recovered;
use alloy_consensus::{ReceiptEnvelope, Signed, TxEnvelope, TxLegacy};
use alloy_eips::eip2718::Decodable2718;
use alloy_primitives::{Signature, U256, logs_bloom};
use alloy_rpc_types_eth::{Block, BlockTransactions, Header, Log, Transaction, TransactionReceipt};
use interlane_execution::gas::{BASE_FEE, BLOCK_GAS_LIMIT};
use interlane_execution::{BlockHeader, ChainBlock, Origin, Receipt};
use interlane_history::BlockCommitment;
use interlane_primitives::limits::DELIVERY_ENTRY_GAS;
use interlane_primitives::{Address, AssetIndex, Bytes, GATEWAY_ADDRESS, Hash, Hashable, codec, derive_asset_address};

/// Returns the sender, the recipient and the gas price of a receipt's transaction.
pub(super) fn get_parties_and_price(receipt: &Receipt) -> (Address, Option<Address>, u128) {
    match &receipt.origin {
        Origin::Transaction(transaction) => (transaction.sender, transaction.to, transaction.compute_gas_price()),
        Origin::Message { message, .. } => (GATEWAY_ADDRESS, Some(message.recipient), 0),
        Origin::Return { entry, .. } => (GATEWAY_ADDRESS, Some(entry.sender), 0),
        Origin::Issuance(asset) => (GATEWAY_ADDRESS, Some(derive_asset_address(*asset)), 0),
    }
}

pub(super) fn format_header(block: &ChainBlock, commitment: Option<BlockCommitment>, fee_account: Address) -> Header {
    let logs = block.receipts.iter().flat_map(|receipt| &receipt.logs);
    format_header_with_logs(&block.header, logs, commitment, fee_account)
}

/// Needs only what remains of a block whose body is missing. `size` is that of the header and the logs.
pub(super) fn format_header_with_logs<'a>(
    header: &BlockHeader,
    logs: impl Iterator<Item = &'a alloy_primitives::Log> + Clone,
    commitment: Option<BlockCommitment>,
    fee_account: Address,
) -> Header {
    let log_sizes = logs.clone().map(|log| size_of::<Address>() + size_of_val(log.topics()) + log.data.data.len());
    let size = codec::get_encoded_length(header) + log_sizes.sum::<usize>();
    let inner = alloy_consensus::Header {
        parent_hash: header.parent_hash,
        beneficiary: fee_account,
        state_root: commitment.map_or(Hash::ZERO, |commitment| commitment.state_root),
        // A receipt's leaf includes its transaction's hash.
        transactions_root: header.receipts_root,
        receipts_root: header.receipts_root,
        logs_bloom: logs_bloom(logs),
        number: header.number,
        gas_limit: BLOCK_GAS_LIMIT.max(header.gas_used),
        gas_used: header.gas_used,
        timestamp: header.timestamp_ms / 1000,
        // The value of `block.prevrandao`.
        mix_hash: header.parent_hash,
        base_fee_per_gas: Some(BASE_FEE),
        // A local EVM that forks the chain refuses a header without these two.
        blob_gas_used: Some(0),
        excess_blob_gas: Some(0),
        ..Default::default()
    };
    Header { hash: header.compute_hash(), inner, total_difficulty: None, size: Some(U256::from(size)) }
}

pub(super) fn format_block(block: &ChainBlock, header: Header, has_full_transactions: bool) -> Block {
    let transactions = if has_full_transactions {
        BlockTransactions::Full((0..block.receipts.len()).map(|index| format_transaction(block, index)).collect())
    } else {
        BlockTransactions::Hashes(block.receipts.iter().map(|receipt| receipt.hash).collect())
    };
    Block { header, uncles: Vec::new(), transactions, withdrawals: None }
}

/// Formats a transaction that is in no finalized block.
pub(super) fn format_pending_transaction(transaction: &interlane_execution::Transaction) -> Transaction {
    let envelope = TxEnvelope::decode_2718_exact(&transaction.raw).expect("a `Transaction` was decoded from `raw`");
    wrap_envelope(envelope, transaction.sender, transaction.compute_gas_price())
}

fn wrap_envelope(envelope: TxEnvelope, sender: Address, gas_price: u128) -> Transaction {
    Transaction {
        inner: Recovered::new_unchecked(envelope, sender),
        block_hash: None,
        block_number: None,
        block_timestamp: None,
        transaction_index: None,
        effective_gas_price: Some(gas_price),
    }
}

/// Formats the transaction at `index`. A delivery or return appears as an unsigned one from the gateway.
pub(super) fn format_transaction(block: &ChainBlock, index: usize) -> Transaction {
    let receipt = &block.receipts[index];
    let format_unsigned = |nonce, recipient: Address, asset, amount: u128, gas_limit: u64, input: Bytes| {
        let fields = TxLegacy {
            chain_id: Some(block.header.chain.0),
            nonce,
            gas_price: 0,
            gas_limit: gas_limit.saturating_add(DELIVERY_ENTRY_GAS),
            to: recipient.into(),
            value: U256::from(if asset == AssetIndex::NATIVE { amount } else { 0 }),
            input: input.into(),
        };
        let unsigned = Signed::new_unchecked(fields, Signature::new(U256::ZERO, U256::ZERO, false), receipt.hash);
        wrap_envelope(unsigned.into(), GATEWAY_ADDRESS, 0)
    };
    let transaction = match &receipt.origin {
        Origin::Transaction(transaction) => format_pending_transaction(transaction),
        Origin::Message { message: sent, .. } => {
            format_unsigned(sent.nonce, sent.recipient, sent.asset, sent.amount, sent.gas_limit, sent.payload.clone())
        }
        Origin::Return { entry, .. } => format_unsigned(
            entry.nonce,
            entry.sender,
            entry.asset,
            entry.amount,
            entry.callback_gas_limit,
            Bytes::new(),
        ),
        &Origin::Issuance(asset) => {
            format_unsigned(asset.0.into(), derive_asset_address(asset), asset, 0, 0, Bytes::new())
        }
    };
    Transaction {
        block_hash: Some(block.hash),
        block_number: Some(block.header.number),
        block_timestamp: Some(block.header.timestamp_ms / 1000),
        transaction_index: Some(index as u64),
        ..transaction
    }
}

fn format_log(block: &ChainBlock, receipt_index: usize, log_index: usize, log: &alloy_primitives::Log) -> Log {
    Log {
        inner: log.clone(),
        block_hash: Some(block.hash),
        block_number: Some(block.header.number),
        block_timestamp: Some(block.header.timestamp_ms / 1000),
        transaction_hash: Some(block.receipts[receipt_index].hash),
        transaction_index: Some(receipt_index as u64),
        log_index: Some(log_index as u64),
        removed: false,
    }
}

/// Formats the logs of `block` that `filter` matches.
pub(super) fn format_logs(block: &ChainBlock, filter: &alloy_rpc_types_eth::Filter) -> impl Iterator<Item = Log> {
    let receipts = block.receipts.iter().enumerate();
    let logs = receipts.flat_map(|(index, receipt)| receipt.logs.iter().map(move |log| (index, log))).enumerate();
    logs.filter(|(_, (_, log))| filter.matches(log))
        .map(|(log_index, (receipt_index, log))| format_log(block, receipt_index, log_index, log))
}

/// Formats the receipts of `block` whose hash `is_selected`.
pub(super) fn format_receipts(
    block: &ChainBlock,
    is_selected: impl Fn(Hash) -> bool,
) -> impl Iterator<Item = TransactionReceipt> {
    let totals = block.receipts.iter().scan((0, 0), |(gas_used, log_count), receipt| {
        let first_log_index = *log_count;
        *gas_used += receipt.gas_used;
        *log_count += receipt.logs.len();
        Some((receipt, *gas_used, first_log_index))
    });
    let selected = totals.enumerate().filter(move |(_, (receipt, ..))| is_selected(receipt.hash));
    selected.map(|(index, (receipt, cumulative_gas_used, first_log_index))| {
        let logs = (first_log_index..).zip(&receipt.logs);
        let logs = logs.map(|(log_index, log)| format_log(block, index, log_index, log)).collect();
        let body = alloy_consensus::Receipt { status: receipt.is_success.into(), cumulative_gas_used, logs };
        let transaction_type = match &receipt.origin {
            Origin::Transaction(transaction) => transaction.transaction_type.try_into().unwrap_or_default(),
            _ => alloy_consensus::TxType::Legacy,
        };
        let body = alloy_consensus::ReceiptWithBloom::new(body, logs_bloom(&receipt.logs));
        let (from, to, effective_gas_price) = get_parties_and_price(receipt);
        TransactionReceipt {
            inner: ReceiptEnvelope::from_typed(transaction_type, body),
            transaction_hash: receipt.hash,
            transaction_index: Some(index as u64),
            block_hash: Some(block.hash),
            block_number: Some(block.header.number),
            gas_used: receipt.gas_used,
            effective_gas_price,
            blob_gas_used: None,
            blob_gas_price: None,
            from,
            to,
            contract_address: receipt.get_contract_address(),
        }
    })
}
