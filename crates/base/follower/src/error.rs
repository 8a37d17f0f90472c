//! Why data about the base layer could not be fetched.

use interlane_light_client::VerificationError;
use interlane_network::NetworkError;
use interlane_primitives::{Hash, Height, UnsupportedRules};

/// Why the last of the validators that were asked gave no valid answer.
#[derive(Debug, thiserror::Error)]
pub enum FetchError {
    #[error("no base validator answered: {0}")]
    Network(#[from] NetworkError),
    #[error("no base validator gave a valid answer: {0}")]
    Verification(#[from] VerificationError),
}

/// Why a feed cannot continue. Start again from a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    #[error("the validators have pruned base height {height}")]
    Pruned { height: Height },
    /// The updates of f+1 validators failed verification. One of them is correct, so the feed's own view is wrong.
    #[error("the validators' blocks do not extend the local view, whose head at height {height} has hash {hash}")]
    Diverged { height: Height, hash: Hash },
    /// A checkpoint does not help, so the feed has also asked its process to exit.
    #[error(transparent)]
    UnsupportedRules(UnsupportedRules),
}
