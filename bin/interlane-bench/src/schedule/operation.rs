//! The operations and extra submissions of a schedule.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{AssetIndex, ChainIndex};

use crate::swaps::Swap;

/// The operation types, in the order of [`crate::workload::Mix::list_shares`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OperationKind {
    LocalTransfer,
    TokenTransfer,
    ContractCall,
    CrossPayment,
    CrossCall,
    MultiHop,
    Deposit,
    Withdrawal,
    Swap,
    CrossSwap,
}

impl OperationKind {
    /// Every type.
    pub const ALL: [Self; 10] = [
        Self::LocalTransfer,
        Self::TokenTransfer,
        Self::ContractCall,
        Self::CrossPayment,
        Self::CrossCall,
        Self::MultiHop,
        Self::Deposit,
        Self::Withdrawal,
        Self::Swap,
        Self::CrossSwap,
    ];

    /// Returns whether the operation sends no message.
    pub fn is_local(self) -> bool {
        matches!(self, Self::LocalTransfer | Self::TokenTransfer | Self::ContractCall | Self::Swap)
    }

    /// Returns whether the operation sends exactly one message between two rollups.
    pub fn is_single_hop(self) -> bool {
        matches!(self, Self::CrossPayment | Self::CrossCall | Self::CrossSwap)
    }

    /// Returns whether the operation sends messages between rollups.
    pub fn is_cross_rollup(self) -> bool {
        self.is_single_hop() || self == Self::MultiHop
    }
}

/// The account on the destination chain that an operation pays or calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Recipient {
    Wallet(u32),
    /// An address derived from this random value.
    NewWallet(u64),
    Contract(Call),
    /// The swap router.
    Swap(Swap),
}

/// A call to one of a rollup's workload contracts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub contract_index: u16,
    /// Storage slots written, the counter included.
    pub write_count: u8,
    pub should_revert: bool,
    pub payload_bytes: u32,
    /// Seeds the payload, whose header picks the slots.
    pub seed: u64,
}

/// One valid operation. It is a single signed transaction on `source`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Operation {
    /// Scheduled send time, from the end of the warm-up.
    pub time_us: i64,
    pub stream_index: u8,
    pub kind: OperationKind,
    pub source: ChainIndex,
    /// The rollups between the source and the destination of a multi-hop operation.
    pub intermediates: Box<[ChainIndex]>,
    /// Equals `source` for a local operation.
    pub destination: ChainIndex,
    pub sender_index: u32,
    pub nonce: u32,
    pub recipient: Recipient,
    pub asset: AssetIndex,
    pub amount: u64,
    /// Time from `time_us` to the deadline of the operation's messages.
    pub deadline_ms: u32,
}

impl Operation {
    /// Returns the source and destination of each of the operation's messages.
    pub fn iter_hops(&self) -> impl Iterator<Item = (ChainIndex, ChainIndex)> + '_ {
        let sources = std::iter::once(self.source).chain(self.intermediates.iter().copied());
        let destinations = self.intermediates.iter().copied().chain([self.destination]);
        sources.zip(destinations).filter(|(source, destination)| source != destination)
    }

    /// Returns whether the operation's last call is meant to revert.
    pub fn should_revert(&self) -> bool {
        matches!(self.recipient, Recipient::Contract(call) if call.should_revert)
    }

    /// Returns the deadline in Unix milliseconds, given the Unix time of the end of the warm-up.
    pub fn compute_deadline_unix_ms(&self, origin_unix_ms: u64) -> u64 {
        origin_unix_ms.saturating_add_signed(self.time_us.div_euclid(1000)) + u64::from(self.deadline_ms)
    }
}

/// The ways in which a submission is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Display)]
#[display(rename_all = "snake_case")]
pub enum InvalidKind {
    BadSignature,
    UsedNonce,
    Overdraft,
    UnknownDestination,
    WrongChain,
    Truncated,
}

impl InvalidKind {
    /// Every kind.
    pub const ALL: [Self; 6] = [
        Self::BadSignature,
        Self::UsedNonce,
        Self::Overdraft,
        Self::UnknownDestination,
        Self::WrongChain,
        Self::Truncated,
    ];
}

/// An operation, and the submissions beside it that are never samples.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScheduledOperation {
    pub operation: Operation,
    /// An invalid transaction that is sent at the same time, on the same chain.
    pub invalid_kind: Option<InvalidKind>,
    /// How long after the operation's time its bytes are sent again.
    pub duplicate_delay_us: Option<u32>,
}
