//! The encodings of state chunks, code and receipts, and their checks.

use alloy_primitives::keccak256;
use interlane_execution::BlockHeader;
use interlane_history::HashedReceipts;
use interlane_merkle::{KeyPrefix, hash_subtrees};
use interlane_primitives::{Bytes, Hash, codec};
use interlane_state_store::{Entry, MAX_ENTRY_BYTES, apply_changes, decode_entries, encode_entries};
use interlane_wire::RequestError;
use interlane_wire::snapshot::MAX_REQUESTED_CODES;

use crate::SnapshotError;
use crate::manifest::MAX_RESPONSE_ENTRIES;

/// Every page of the receipts but the last has this size.
pub(crate) const RECEIPT_PAGE_BYTES: usize = 4 << 20;
/// A block's gas pays for less than half of these pages.
pub(crate) const MAX_RECEIPT_PAGES: u32 = 128;

pub(crate) fn encode_state_entries(entries: &[Entry]) -> Bytes {
    let mut bytes = Vec::with_capacity(entries.len() * MAX_ENTRY_BYTES);
    encode_entries(entries, &mut bytes);
    bytes.into()
}

/// Returns the answer to a request for state entries or changes, which are `None` if they are too many or unknown.
pub(crate) fn encode_state_response(entries: Option<Vec<Entry>>) -> Result<Bytes, SnapshotError> {
    let refuse =
        || format!("the subtree has more than {MAX_RESPONSE_ENTRIES} entries, or its changes are not recorded");
    Ok(encode_state_entries(&entries.ok_or_else(|| RequestError::NotFound(refuse()))?))
}

pub(crate) fn hash_entries(prefix: KeyPrefix, entries: &[Entry]) -> Hash {
    hash_subtrees([(entries, prefix.depth())])[0]
}

/// Applies the untrusted changes in `bytes` to the sorted `base`, and returns the result if it is the subtree at `prefix` with
/// `hash`. A whole chunk is the changes to an empty `base`.
pub fn verify_state_chunk(
    prefix: KeyPrefix,
    hash: Hash,
    base: &[Entry],
    bytes: &[u8],
) -> Result<Vec<Entry>, SnapshotError> {
    let changes = (bytes.len() <= MAX_RESPONSE_ENTRIES * MAX_ENTRY_BYTES).then(|| decode_entries(bytes)).flatten();
    let changes = changes.filter(|changes| prefix.select_entries(changes).len() == changes.len());
    let entries = changes.map(|changes| apply_changes(base, &changes));
    entries.filter(|entries| hash_entries(prefix, entries) == hash).ok_or(SnapshotError::InvalidStateChunk(hash))
}

/// Returns the answer to a request for the code with `hashes`.
pub(crate) fn encode_codes(
    hashes: &[Hash],
    read_code: impl Fn(&Hash) -> Result<Option<Bytes>, SnapshotError>,
) -> Result<Bytes, SnapshotError> {
    if hashes.len() > MAX_REQUESTED_CODES {
        let message = format!("the request has {} code hashes, the maximum is {MAX_REQUESTED_CODES}", hashes.len());
        return Err(RequestError::Invalid(message).into());
    }
    let require_code =
        |hash| Ok(read_code(hash)?.ok_or_else(|| RequestError::NotFound(format!("code with hash {hash}")))?);
    Ok(codec::encode(&hashes.iter().map(require_code).collect::<Result<Vec<_>, SnapshotError>>()?).into())
}

/// Returns the code in the untrusted `bytes`, if it has `hashes`.
pub fn verify_codes(hashes: &[Hash], mut bytes: &[u8]) -> Result<Vec<Bytes>, SnapshotError> {
    // The count is not trusted, because an empty element takes eight times its encoding.
    bytes = bytes.get(size_of::<u32>()..).unwrap_or_default();
    let take_code = |&hash: &Hash| {
        let code = <Bytes as borsh::BorshDeserialize>::deserialize(&mut bytes).ok();
        code.filter(|code| keccak256(code) == hash).ok_or(SnapshotError::InvalidCode(hash))
    };
    hashes.iter().map(take_code).collect()
}

/// Returns one page of the encoded `receipts`. That after a last full page is empty.
pub(crate) fn slice_receipt_page(receipts: &[u8], page_index: u32) -> Bytes {
    Bytes::copy_from_slice(receipts.chunks(RECEIPT_PAGE_BYTES).nth(page_index as usize).unwrap_or_default())
}

pub(crate) fn check_receipts(header: &BlockHeader, receipts: &HashedReceipts) -> Result<(), SnapshotError> {
    receipts.matches_header(header).then_some(()).ok_or(SnapshotError::InvalidReceipts(header.number))
}

/// Returns the receipts in the untrusted `bytes`, if they are those of the block with `header`.
pub fn verify_receipts(header: &BlockHeader, bytes: &[u8]) -> Result<HashedReceipts, SnapshotError> {
    let receipts = codec::decode(bytes)?;
    check_receipts(header, &receipts).map(|()| receipts)
}
