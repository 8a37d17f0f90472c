//! Whatever a decoder accepts has exactly one encoding.

use alloy_eips::eip2718::Encodable2718;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::{Allocation, Transaction, UnrecoveredTransaction};
use interlane_history::{EncodedBlock, HashedReceipts};
use interlane_primitives::{Address, Block, Genesis, Handover, Item, codec};
use interlane_wire::{base, log, rollup, sequencer, snapshot, storage};

use crate::transitions::{LEDGER, NETWORK, create_allocation, list_gateway_inputs, sign_gateway_call};
use crate::{Target, proofs};

fn check_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> bool {
    codec::decode::<T>(bytes).inspect(|value| assert_eq!(codec::encode(value), bytes)).is_ok()
}

pub const WIRE_MESSAGES: Target = Target {
    check: |bytes| {
        check_canonical::<Vec<Item>>(bytes)
            | check_canonical::<Block>(bytes)
            | check_canonical::<Genesis>(bytes)
            // A compressed field has many encodings.
            | codec::decode::<base::BaseUpdate>(bytes).is_ok()
            | check_canonical::<base::Checkpoint>(bytes)
            | check_canonical::<rollup::ChannelsUpdate>(bytes)
            | check_canonical::<sequencer::SequencerUpdate>(bytes)
            | check_canonical::<storage::UploadBatches>(bytes)
            | check_canonical::<base::HistoryProof>(bytes)
            | check_canonical::<base::PostHistorySignals>(bytes)
            | check_canonical::<log::ConsensusMessage>(bytes)
            | check_canonical::<rollup::SimulateEntries>(bytes)
            | check_canonical::<sequencer::AnnounceUpload>(bytes)
            | check_canonical::<snapshot::ManifestResponse>(bytes)
            | check_canonical::<HashedReceipts>(bytes)
            | check_canonical::<Vec<EncodedBlock>>(bytes)
            | codec::decode::<Handover>(bytes).is_ok_and(|handover| handover.header.decode_next_epoch().is_some())
            | codec::decode::<log::CompressedBlockMessage>(bytes).is_ok_and(|message| message.0.decompress_bytes(1 << 20).is_ok())
    },
    list_seeds: || {
        vec![codec::encode(&NETWORK.genesis), codec::encode(&vec![Item::Delivery(proofs::create_delivery(1..3))])]
    },
};

pub const TRANSACTIONS: Target = Target {
    check: |bytes| {
        let Ok(decoded) = UnrecoveredTransaction::decode(bytes.to_vec().into(), LEDGER) else { return false };
        assert_eq!(decoded.envelope().encoded_2718(), bytes);
        let transaction: Transaction = decoded.with_sender(Address::ZERO);
        assert!(transaction.compute_gas_price(1) <= transaction.max_fee_per_gas);
        transaction.validate_for_ledger().is_ok()
    },
    list_seeds: || list_gateway_inputs().iter().map(|input| sign_gateway_call(LEDGER, input).to_vec()).collect(),
};

pub const ALLOCATIONS: Target = Target {
    check: |bytes| {
        let decoded = Allocation::decode(bytes).inspect(|allocation| assert_eq!(allocation.encode(), bytes));
        decoded.is_ok_and(|allocation| allocation.compute_genesis().is_ok())
    },
    list_seeds: || vec![create_allocation().encode()],
};
