//! `eth_simulateV1`: calls in a sequence of simulated blocks.

use alloy_consensus::transaction::Recovered;
use alloy_consensus::{EMPTY_ROOT_HASH, SignableTransaction, TxEip1559, TxEip7702, TxEnvelope};
use alloy_primitives::{Address, Bloom, Log, Signature, U256};
use alloy_rpc_types_eth::simulate::{MAX_SIMULATE_BLOCKS, SimCallResult, SimulateError, SimulatedBlock};
use alloy_rpc_types_eth::{Block, BlockTransactions, Header, Transaction};
use alloy_sol_types::SolEvent;
use interlane_execution::abi::IERC20::Transfer;
use interlane_execution::gas::{BLOCK_GAS_LIMIT, MAX_CALL_GAS};
use interlane_execution::{
    AuthorizationList, CallError, CallRequest, ChainState, EvmContext, Overrides, Simulator, TransactionError,
};
use revm::Inspector;
use revm::context::JournalTr;
use revm::context::result::InvalidTransaction;
use revm::interpreter::{CallInputs, CallOutcome, CreateInputs, CreateOutcome};
use revm_inspectors::transfer::TRANSFER_LOG_EMITTER;

use crate::{Limits, Result, TraceError};

/// A call, with the nonce that its request names.
type NumberedCall = (CallRequest, Option<u64>);

/// The checked parameters.
pub struct BlockSimulation {
    pub blocks: Vec<(Overrides, Vec<NumberedCall>)>,
    pub traces_transfers: bool,
    /// Whether nonces and fees are checked.
    pub has_validation: bool,
    pub has_full_transactions: bool,
}

fn create_error(code: i32, message: impl ToString) -> TraceError {
    TraceError::Simulation { code, message: message.to_string() }
}

fn convert_call_error(error: CallError) -> TraceError {
    let code = match &error {
        CallError::Invalid(TransactionError::NonceTooLow { .. }) => -38010,
        CallError::Invalid(TransactionError::NonceTooHigh { .. }) => -38011,
        CallError::Invalid(TransactionError::FeeTooLow { .. }) => -38012,
        CallError::Invalid(TransactionError::GasLimitTooLow { .. }) => -38013,
        CallError::Invalid(TransactionError::InsufficientFunds { .. }) => -38014,
        CallError::Invalid(
            TransactionError::InitCodeTooLarge { .. }
            | TransactionError::Refused(InvalidTransaction::CreateInitCodeSizeLimit),
        ) => -38025,
        _ => return error.into(),
    };
    create_error(code, error)
}

/// Runs `simulation` on `simulator`, which is in the block after `state`. All its calls share [`MAX_CALL_GAS`].
pub fn simulate_blocks(
    state: &ChainState,
    mut simulator: Simulator,
    mut simulation: BlockSimulation,
    limits: Limits,
) -> Result<Vec<SimulatedBlock>> {
    let (mut parent_hash, mut number) = (state.block_hash(), state.header().number);
    let (mut seconds, mut results) = (state.header().timestamp_ms / 1000, Vec::new());
    let (mut fee_account, base_fee) = (simulator.get_block().beneficiary, simulator.get_base_fee());
    let mut gas_limit = BLOCK_GAS_LIMIT;
    let (blocks, mut remaining_gas) = (std::mem::take(&mut simulation.blocks), MAX_CALL_GAS);
    for (overrides, calls) in blocks {
        let last_number = overrides.block.number.unwrap_or(number + 1);
        if last_number <= number {
            return Err(create_error(-38020, format!("block numbers must be in order: {last_number} <= {number}")));
        } else if last_number - state.header().number > MAX_SIMULATE_BLOCKS {
            return Err(create_error(-38026, format!("too many blocks: maximum {MAX_SIMULATE_BLOCKS}")));
        }
        let empty_blocks = (number + 1..last_number).map(|_| Default::default());
        for (mut overrides, calls) in empty_blocks.chain([(overrides, calls)]) {
            let block = &mut overrides.block;
            let timestamp_ms =
                *block.timestamp_ms.get_or_insert(simulator.get_timestamp_ms().max((seconds + 1) * 1000));
            if timestamp_ms / 1000 <= seconds {
                let message = format!("block timestamps must be in order: {} <= {seconds}", timestamp_ms / 1000);
                return Err(create_error(-38021, message));
            }
            (number, seconds) = (number + 1, timestamp_ms / 1000);
            block.number = Some(number);
            let header = alloy_consensus::Header {
                parent_hash,
                number,
                timestamp: seconds,
                beneficiary: *block.fee_account.get_or_insert(fee_account),
                gas_limit: *block.gas_limit.get_or_insert(gas_limit),
                mix_hash: *block.prevrandao.get_or_insert(parent_hash),
                base_fee_per_gas: Some(*block.base_fee.get_or_insert(if simulation.has_validation {
                    base_fee
                } else {
                    0
                })),
                state_root: Default::default(),
                transactions_root: EMPTY_ROOT_HASH,
                ..Default::default()
            };
            (fee_account, gas_limit) = (header.beneficiary, header.gas_limit);
            simulator.apply_overrides(&overrides)?;
            let block = simulate_block(&mut simulator, &simulation, header, calls, &mut remaining_gas, limits)?;
            parent_hash = block.inner.header.hash;
            simulator.push_block_hash(parent_hash);
            results.push(block);
        }
    }
    Ok(results)
}

fn simulate_block(
    simulator: &mut Simulator,
    simulation: &BlockSimulation,
    mut header: alloy_consensus::Header,
    requests: Vec<NumberedCall>,
    remaining_gas: &mut u64,
    limits: Limits,
) -> Result<SimulatedBlock> {
    let (mut transactions, mut calls) = (Vec::new(), Vec::new());
    for (mut request, nonce) in requests {
        limits.check_deadline()?;
        let block_gas = header.gas_limit.saturating_sub(header.gas_used);
        if let Some(actual) = request.gas_limit.filter(|&actual| actual > block_gas) {
            return Err(create_error(-38015, format!("block gas limit reached: gas {actual}, remaining {block_gas}")));
        }
        let (next_nonce, balance) = simulator.get_account(request.from);
        if next_nonce == u64::MAX {
            return Err(convert_call_error(
                TransactionError::Refused(InvalidTransaction::NonceOverflowInTransaction).into(),
            ));
        } else if simulation.has_validation {
            validate_call(&request, nonce, next_nonce, simulator.get_base_fee())
                .map_err(|error| convert_call_error(error.into()))?;
        }
        let affordable_gas = balance.saturating_sub(request.value).checked_div(U256::from(request.max_fee_per_gas));
        let default_gas = block_gas.min(affordable_gas.map_or(u64::MAX, |gas| gas.saturating_to::<u64>().max(21_000)));
        let gas_limit = request.gas_limit.unwrap_or(default_gas).min(*remaining_gas);
        request.gas_limit = Some(gas_limit);
        let call = run_call(simulator, &request, simulation.traces_transfers, &mut header.logs_bloom)?;
        *remaining_gas -= call.gas_used.min(*remaining_gas);
        header.gas_used += call.gas_used;
        let transaction = TxEip1559 {
            chain_id: simulator.context().cfg.chain_id,
            nonce: nonce.unwrap_or(next_nonce),
            gas_limit,
            max_fee_per_gas: request.max_fee_per_gas,
            max_priority_fee_per_gas: request.max_priority_fee_per_gas,
            to: request.to.into(),
            value: request.value,
            access_list: request.access_list,
            input: request.input.into(),
        };
        transactions.push(create_envelope(transaction, request.authorizations.as_deref(), request.from));
        calls.push(call);
    }
    Ok(assemble_block(Header::new(header), transactions, calls, simulation.has_full_transactions))
}

fn create_envelope(
    fields: TxEip1559,
    authorizations: Option<&AuthorizationList>,
    sender: Address,
) -> Recovered<TxEnvelope> {
    // With the sender as `r`, equal calls of two senders have different hashes.
    let signature = Signature::new(sender.into_word().into(), U256::ZERO, false);
    let Some((authorizations, to)) = authorizations.zip(fields.to.into_to()) else {
        return Recovered::new_unchecked(fields.into_signed(signature).into(), sender);
    };
    let transaction = TxEip7702 {
        chain_id: fields.chain_id,
        nonce: fields.nonce,
        gas_limit: fields.gas_limit,
        max_fee_per_gas: fields.max_fee_per_gas,
        max_priority_fee_per_gas: fields.max_priority_fee_per_gas,
        to,
        value: fields.value,
        access_list: fields.access_list,
        authorization_list: authorizations.signed().to_vec(),
        input: fields.input,
    };
    Recovered::new_unchecked(transaction.into_signed(signature).into(), sender)
}

fn validate_call(
    request: &CallRequest,
    nonce: Option<u64>,
    expected: u64,
    base_fee: u64,
) -> std::result::Result<(), TransactionError> {
    match nonce {
        Some(actual) if actual < expected => Err(TransactionError::NonceTooLow { expected, actual }),
        Some(actual) if actual > expected => Err(TransactionError::NonceTooHigh { expected, actual }),
        _ if request.max_fee_per_gas < base_fee.into() => {
            Err(TransactionError::FeeTooLow { max_fee: request.max_fee_per_gas, base_fee })
        }
        _ => Ok(()),
    }
}

/// Adds the logs of `request` to `bloom`, apart from those that describe native transfers.
fn run_call(
    simulator: &mut Simulator,
    request: &CallRequest,
    traces_transfers: bool,
    bloom: &mut Bloom,
) -> Result<SimCallResult> {
    let (transfers, outcome) = match traces_transfers {
        true => simulator.run_with_tracer(TransferLogs::default(), |simulator| simulator.run_call(request)),
        false => (TransferLogs::default(), simulator.run_call(request)),
    };
    let mut outcome = outcome.map_err(convert_call_error)?;
    let (status, gas_used, return_data) = (outcome.is_success, outcome.gas_used, outcome.output.clone().into());
    outcome.logs.iter().filter(|_| status).for_each(|log| bloom.accrue_log(log));
    let logs = if status { transfers.merge_logs(std::mem::take(&mut outcome.logs)) } else { Vec::new() };
    let error = outcome.require_success().err().map(|error| {
        let message = error.to_string();
        match error {
            CallError::Reverted(data) => {
                SimulateError { code: SimulateError::EXECUTION_REVERTED_CODE, message, data: Some(data.into()) }
            }
            _ => SimulateError { code: SimulateError::VM_EXECUTION_ERROR_CODE, message, data: None },
        }
    });
    let logs = logs.into_iter().map(|inner| alloy_rpc_types_eth::Log { inner, ..Default::default() }).collect();
    Ok(SimCallResult { return_data, logs, gas_used, max_used_gas: None, status, error })
}

/// Gives the transactions and the logs their positions.
fn assemble_block(
    header: Header,
    transactions: Vec<Recovered<TxEnvelope>>,
    mut calls: Vec<SimCallResult>,
    has_full_transactions: bool,
) -> SimulatedBlock {
    let (block_hash, block_number, block_timestamp) = (Some(header.hash), Some(header.number), Some(header.timestamp));
    let logs = (0..).zip(&mut calls).flat_map(|(index, call)| call.logs.iter_mut().map(move |log| (index, log)));
    for (log_index, (index, log)) in (0..).zip(logs) {
        (log.block_hash, log.block_number, log.block_timestamp) = (block_hash, block_number, block_timestamp);
        log.transaction_hash = Some(*transactions[index as usize].tx_hash());
        (log.transaction_index, log.log_index) = (Some(index), Some(log_index));
    }
    let format_transaction = |(index, inner): (u64, Recovered<TxEnvelope>)| {
        let effective_gas_price =
            Some(alloy_consensus::Transaction::effective_gas_price(inner.inner(), header.base_fee_per_gas));
        Transaction {
            inner,
            block_hash,
            block_number,
            block_timestamp,
            transaction_index: Some(index),
            effective_gas_price,
        }
    };
    let transactions = match has_full_transactions {
        true => BlockTransactions::Full((0..).zip(transactions).map(format_transaction).collect()),
        false => BlockTransactions::Hashes(transactions.iter().map(|transaction| *transaction.tx_hash()).collect()),
    };
    SimulatedBlock { inner: Block::new(header, transactions), calls }
}

/// Describes each native transfer as an ERC-20 log. revm-inspectors' own keeps those of a failed call.
#[derive(Default)]
struct TransferLogs {
    /// Each with the number of real logs before it.
    transfers: Vec<(usize, Transfer)>,
    /// The length of `transfers` at the start of each open frame.
    frame_starts: Vec<usize>,
    log_count: usize,
}

impl TransferLogs {
    fn start_frame(&mut self, context: &EvmContext, from: Address, to: Address, value: U256) {
        self.log_count = context.journaled_state.logs().len();
        self.frame_starts.push(self.transfers.len());
        self.transfers.push((self.log_count, Transfer { from, to, value }));
    }

    /// Returns the frame's own transfer, unless the frame has failed.
    fn finish_frame(&mut self, is_success: bool) -> Option<&mut Transfer> {
        let start = self.frame_starts.pop()?;
        if !is_success {
            self.transfers.truncate(start);
        }
        self.transfers.get_mut(start).map(|(_, transfer)| transfer)
    }

    fn merge_logs(self, logs: Vec<Log>) -> Vec<Log> {
        let transfers = self.transfers.into_iter().filter(|(_, transfer)| !transfer.value.is_zero());
        let transfers = transfers
            .map(|(index, transfer)| (index, Log { address: TRANSFER_LOG_EMITTER, data: transfer.encode_log_data() }));
        let mut merged = Vec::from_iter(transfers.chain(logs.into_iter().enumerate()));
        merged.sort_by_key(|&(index, _)| index);
        merged.into_iter().map(|(_, log)| log).collect()
    }
}

impl Inspector<EvmContext> for TransferLogs {
    fn step(&mut self, _: &mut revm::interpreter::Interpreter, context: &mut EvmContext) {
        self.log_count = context.journaled_state.logs().len();
    }

    fn call(&mut self, context: &mut EvmContext, inputs: &mut CallInputs) -> Option<CallOutcome> {
        self.start_frame(
            context,
            inputs.transfer_from(),
            inputs.transfer_to(),
            inputs.transfer_value().unwrap_or_default(),
        );
        None
    }

    fn call_end(&mut self, _: &mut EvmContext, _: &CallInputs, outcome: &mut CallOutcome) {
        self.finish_frame(outcome.result.is_ok());
    }

    fn create(&mut self, context: &mut EvmContext, inputs: &mut CreateInputs) -> Option<CreateOutcome> {
        self.start_frame(context, inputs.caller(), Address::ZERO, inputs.value());
        None
    }

    fn create_end(&mut self, _: &mut EvmContext, _: &CreateInputs, outcome: &mut CreateOutcome) {
        if let Some(transfer) = self.finish_frame(outcome.result.is_ok()) {
            transfer.to = outcome.address.unwrap_or_default();
        }
    }

    fn selfdestruct(&mut self, from: Address, to: Address, value: U256) {
        self.transfers.push((self.log_count, Transfer { from, to, value }));
    }
}
