//! Bounds the memory that a call's parameters take once they are parsed.

use interlane_rpc_methods::error::{Result, RpcError};
use interlane_rpc_types::ErrorCode;

/// A parsed JSON value can take a hundred times its text. The largest access list has fewer values than this.
const MAX_VALUE_COUNT: usize = 32_768;
/// Of a subscription or a filter, which outlives its request. It fits 1,000 topics.
const MAX_RETAINED_BYTES: usize = 128 << 10;
/// The limit on subscriptions already bounds parameters of this size.
const UNCOUNTED_BYTES: usize = 1024;

/// Refuses the unparsed `parameters` of a call if they are too large. `is_retained` says whether they outlive the call.
pub(crate) fn check_parameters(parameters: &str, is_retained: bool) -> Result<()> {
    let count_values = || memchr::memchr3_iter(b'[', b'{', b',', parameters.as_bytes()).count();
    let message = if is_retained && parameters.len() > MAX_RETAINED_BYTES {
        format!("the parameters have {} bytes, maximum {MAX_RETAINED_BYTES}", parameters.len())
    } else if parameters.len() > MAX_VALUE_COUNT && count_values() > MAX_VALUE_COUNT {
        format!("the parameters have {} values, maximum {MAX_VALUE_COUNT}", count_values())
    } else {
        return Ok(());
    };
    Err(RpcError::new(ErrorCode::InvalidParameters, message))
}

/// Returns what a subscription reserves for `parameters`, which it keeps both as text and parsed. It is never 0, so
/// its connection does not count as idle.
pub(crate) fn estimate_retained_bytes(parameters: &str) -> usize {
    1 + 2 * parameters.len().saturating_sub(UNCOUNTED_BYTES)
}
