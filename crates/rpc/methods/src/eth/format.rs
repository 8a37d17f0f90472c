//! Blocks, transactions, receipts and logs in Ethereum's JSON forms.

use alloy_consensus::transaction::Recovered;
use alloy_consensus::{EMPTY_ROOT_HASH, ReceiptEnvelope, TxEnvelope};
use alloy_eips::eip2718::Decodable2718;
use alloy_primitives::{U64, U256, logs_bloom};
use alloy_rpc_types_eth::{BlockTransactions, Filter, Header, Log, TransactionReceipt};
use interlane_execution::gas::BLOCK_GAS_LIMIT;
use interlane_execution::{BlockHeader, ChainBlock, Origin, Receipt};
use interlane_history::BlockCommitment;
use interlane_primitives::limits::DELIVERY_ENTRY_GAS;
use interlane_primitives::{Address, AssetIndex, Bytes, GATEWAY_ADDRESS, Hash, Hashable, codec, derive_asset_address};
use serde::Serialize;

pub type Block = alloy_rpc_types_eth::Block<Transaction>;

#[derive(Clone, Serialize)]
#[serde(untagged)]
pub enum Transaction {
    Signed(Box<alloy_rpc_types_eth::Transaction>),
    Unsigned(Box<UnsignedTransaction>),
}

/// A delivery or return, as a legacy transaction from the gateway. go-ethereum checks the signature unless `v`, `r`
/// and `s` are all zero, and alloy's own type cannot have a `v` of zero.
#[derive(Clone, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct UnsignedTransaction {
    r#type: U64,
    chain_id: U64,
    nonce: U64,
    gas_price: U64,
    gas: U64,
    from: Address,
    to: Address,
    value: U256,
    input: alloy_primitives::Bytes,
    v: U64,
    r: U64,
    s: U64,
    hash: Hash,
    block_hash: Hash,
    block_number: U64,
    block_timestamp: U64,
    transaction_index: U64,
}

/// Where a receipt is in its block.
#[derive(Clone, Copy)]
pub(crate) struct ReceiptPosition {
    pub index: usize,
    cumulative_gas_used: u64,
    first_log_index: usize,
}

/// Where a log is in its block.
#[derive(Clone, Copy)]
pub(super) struct LogPosition {
    receipt_index: usize,
    pub log_index: usize,
}

/// Returns the sender, the recipient and the gas price of a receipt's transaction.
pub(super) fn get_parties_and_price(receipt: &Receipt, base_fee: u64) -> (Address, Option<Address>, u128) {
    match &receipt.origin {
        Origin::Transaction(transaction) => {
            (transaction.sender, transaction.to, transaction.compute_gas_price(base_fee))
        }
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
    // go-ethereum refuses a block without transactions unless it has the root of Ethereum's empty trie.
    let receipts_root = if header.receipt_count == 0 { EMPTY_ROOT_HASH } else { header.receipts_root };
    let inner = alloy_consensus::Header {
        parent_hash: header.parent_hash,
        beneficiary: fee_account,
        state_root: commitment.map_or(Hash::ZERO, |commitment| commitment.state_root),
        // A receipt's leaf includes its transaction's hash.
        transactions_root: receipts_root,
        receipts_root,
        logs_bloom: logs_bloom(logs),
        number: header.number,
        gas_limit: BLOCK_GAS_LIMIT.max(header.gas_used),
        gas_used: header.gas_used,
        timestamp: header.timestamp_ms / 1000,
        // The value of `block.prevrandao`.
        mix_hash: header.parent_hash,
        base_fee_per_gas: Some(header.base_fee()),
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

/// Formats `transaction`, with its block and index unless it is pending.
pub(super) fn format_signed_transaction(
    transaction: &interlane_execution::Transaction,
    location: Option<(&ChainBlock, usize)>,
) -> Transaction {
    let envelope = TxEnvelope::decode_2718_exact(&transaction.raw).expect("a `Transaction` was decoded from `raw`");
    Transaction::Signed(Box::new(alloy_rpc_types_eth::Transaction {
        inner: Recovered::new_unchecked(envelope, transaction.sender),
        block_hash: location.map(|(block, _)| block.hash),
        block_number: location.map(|(block, _)| block.header.number),
        block_timestamp: location.map(|(block, _)| block.header.timestamp_ms / 1000),
        transaction_index: location.map(|(_, index)| index as u64),
        effective_gas_price: Some(
            location.map_or(transaction.max_fee_per_gas, |(block, _)| {
                transaction.compute_gas_price(block.header.base_fee())
            }),
        ),
    }))
}

/// Formats the transaction at `index`. A delivery or return appears as an unsigned one from the gateway.
pub(super) fn format_transaction(block: &ChainBlock, index: usize) -> Transaction {
    let receipt = &block.receipts[index];
    let format_unsigned = |nonce: u64, recipient: Address, asset, amount: u128, gas_limit: u64, input: Bytes| {
        Transaction::Unsigned(Box::new(UnsignedTransaction {
            chain_id: U64::from(block.header.chain.0),
            nonce: U64::from(nonce),
            gas: U64::from(gas_limit.saturating_add(DELIVERY_ENTRY_GAS)),
            from: GATEWAY_ADDRESS,
            to: recipient,
            value: U256::from(if asset == AssetIndex::NATIVE { amount } else { 0 }),
            input: input.into(),
            hash: receipt.hash,
            block_hash: block.hash,
            block_number: U64::from(block.header.number),
            block_timestamp: U64::from(block.header.timestamp_ms / 1000),
            transaction_index: U64::from(index),
            ..UnsignedTransaction::default()
        }))
    };
    match &receipt.origin {
        Origin::Transaction(transaction) => format_signed_transaction(transaction, Some((block, index))),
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
    }
}

pub(super) fn format_log(block: &ChainBlock, position: LogPosition, log: &alloy_primitives::Log) -> Log {
    Log {
        inner: log.clone(),
        block_hash: Some(block.hash),
        block_number: Some(block.header.number),
        block_timestamp: Some(block.header.timestamp_ms / 1000),
        transaction_hash: Some(block.receipts[position.receipt_index].hash),
        transaction_index: Some(position.receipt_index as u64),
        log_index: Some(position.log_index as u64),
        removed: false,
    }
}

/// Returns the logs of `block` that `filter` matches.
pub(super) fn iter_matching_logs<'a>(
    block: &'a ChainBlock,
    filter: &Filter,
) -> impl Iterator<Item = (LogPosition, &'a alloy_primitives::Log)> {
    let receipts = block.receipts.iter().enumerate();
    let logs = receipts.flat_map(|(index, receipt)| receipt.logs.iter().map(move |log| (index, log))).enumerate();
    logs.filter(|(_, (_, log))| filter.matches(log))
        .map(|(log_index, (receipt_index, log))| (LogPosition { receipt_index, log_index }, log))
}

pub(super) fn iter_receipt_positions(block: &ChainBlock) -> impl Iterator<Item = ReceiptPosition> {
    block.receipts.iter().enumerate().scan((0, 0), |(gas_used, log_count), (index, receipt)| {
        let first_log_index = *log_count;
        *gas_used += receipt.gas_used;
        *log_count += receipt.logs.len();
        Some(ReceiptPosition { index, cumulative_gas_used: *gas_used, first_log_index })
    })
}

pub(super) fn format_receipt(block: &ChainBlock, position: ReceiptPosition) -> TransactionReceipt {
    let ReceiptPosition { index, cumulative_gas_used, first_log_index } = position;
    let receipt = &block.receipts[index];
    let logs = (first_log_index..).zip(&receipt.logs);
    let logs = logs.map(|(log_index, log)| format_log(block, LogPosition { receipt_index: index, log_index }, log));
    let body =
        alloy_consensus::Receipt { status: receipt.is_success.into(), cumulative_gas_used, logs: logs.collect() };
    let transaction_type = match &receipt.origin {
        Origin::Transaction(transaction) => transaction.transaction_type.try_into().unwrap_or_default(),
        _ => alloy_consensus::TxType::Legacy,
    };
    let body = alloy_consensus::ReceiptWithBloom::new(body, logs_bloom(&receipt.logs));
    let (from, to, effective_gas_price) = get_parties_and_price(receipt, block.header.base_fee());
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
}
