//! What the dispatcher and a wallet process tell each other.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Address, ChainId, ChainIndex, Hash};

use crate::faults::Cut;
use crate::load::polling::{Poll, PollResponse};
use crate::load::submitter::Request;
use crate::load::zone::Route;
use crate::record::Counters;

/// The first value that a wallet process receives.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Setup {
    pub origin_unix_ms: u64,
    /// The id and the endpoints of each chain, by index.
    pub chains: Vec<(ChainId, Vec<Route>)>,
    /// Above this many connections, the process closes the one that has been idle longest.
    pub target_connection_count: usize,
}

/// Where requests go, and which of them a partition holds back.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Routing {
    /// By chain index. Missing entries are 0.
    pub preferred_indexes: Vec<usize>,
    pub cuts: Vec<Cut>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Command {
    SetRouting(Routing),
    /// One HTTP request.
    Send(Origin, Request),
    /// The whole sequence of a payment. It replaces an earlier attempt of the same operation once it is admitted.
    Pay(Origin, Payment),
    /// The operation at this index can never execute.
    Abandon(usize),
}

/// Who sends a request, and where to.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    pub wallet: Address,
    pub chain: ChainIndex,
    /// How many endpoints after the preferred one the wallet starts. It is 0 for an operation's first attempt.
    pub endpoint_offset: usize,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub operation_index: usize,
    pub transaction: alloy_primitives::Bytes,
    /// The destination of each message. Empty for a local operation.
    pub destinations: Vec<ChainIndex>,
    /// The wallet gives a gas limit of its own, because a node refuses to estimate a call that reverts.
    pub has_gas_limit: bool,
    /// The first message's deadline on the run's clock. `None` for a local operation.
    pub deadline_us: Option<i64>,
}

/// What a wallet process has seen since its previous report.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct WalletReport {
    /// The operation index and the endpoint offset of each payment that is being sent, or could not be prepared.
    pub attempts: Vec<(usize, usize)>,
    pub admissions: Vec<(usize, Hash)>,
    /// With the error's code and message.
    pub refusals: Vec<(Request, i32, String)>,
    /// The results that wallets have read, each with its time.
    pub responses: Vec<(Poll, PollResponse, i64)>,
    /// The operations whose status query has ended.
    pub polled_indexes: Vec<usize>,
    pub counters: Counters,
    /// The open ones.
    pub connection_count: usize,
}
