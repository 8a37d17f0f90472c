//! Follows the changes of the validators through an untrusted RPC endpoint.

use interlane_follower::VerificationError;
use interlane_primitives::ValidatorEpochs;
use interlane_rpc_types::InterlaneApiClient;
use jsonrpsee::http_client::HttpClient;

use crate::{ClientError, InvalidResponse};

/// Verifies the handovers that `rpc` has beyond those in `epochs`, and adds them.
pub(crate) async fn fetch_handovers(rpc: &HttpClient, epochs: &ValidatorEpochs) -> Result<(), ClientError> {
    loop {
        let known_number = epochs.get_newest().number;
        for handover in rpc.get_handovers(known_number + 1).await? {
            epochs.add_handover(&handover.0).map_err(|error| InvalidResponse::from(VerificationError::from(error)))?;
        }
        if epochs.get_newest().number == known_number {
            return Ok(());
        }
    }
}
