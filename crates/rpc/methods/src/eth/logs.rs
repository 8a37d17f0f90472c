//! Log queries. Their cost follows the number of matching blocks, and not the length of the range.

use std::ops::RangeInclusive;

use alloy_rpc_types_eth::{Filter, FilterBlockOption, Log};
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_history::Term;
use interlane_rpc_types::ErrorCode;
use serde::{Deserialize, Serialize};

use super::format::{format_log, iter_matching_logs};
use crate::Config;
use crate::error::{Result, RpcError};
use crate::size::{describe_oversized_response, estimate_block_bytes, estimate_log_bytes};
use crate::view::View;

/// Addresses, topics, hashes or storage keys in one request.
const MAX_REQUEST_VALUES: usize = 1000;
/// An address or topic in more blocks of the range than this is too common to narrow a search.
const MAX_CLAUSE_BLOCKS: usize = 50_000;
/// A scan reads no further block after this many bytes of blocks, whether or not their logs match.
const MAX_SCANNED_BYTES: usize = 4 << 30;
/// viem discards an answer over 10 MiB and polls again, which would skip a page.
const MAX_PAGE_BYTES: usize = 8 << 20;

/// The position of the first log that a scan has not covered.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct LogCursor {
    pub block_number: u64,
    log_index: usize,
}

impl LogCursor {
    pub fn at_block(block_number: u64) -> Self {
        Self { block_number, log_index: 0 }
    }
}

/// The matching logs of a prefix of a range.
#[derive(Clone, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct LogPage {
    pub logs: Vec<Log>,
    /// Absent if the page reaches the end of the range.
    pub next_cursor: Option<LogCursor>,
    /// The estimated size of `logs`.
    #[serde(skip)]
    pub byte_count: usize,
}

/// Returns the size of a page or of a filter's changes, which leaves room for the rest of a batch and for other clients.
pub(super) fn get_page_bytes(config: &Config) -> usize {
    MAX_PAGE_BYTES.min(config.max_response_bytes as usize / 4).min(config.max_buffered_bytes / 4)
}

/// Returns the block at which a filter or a subscription resumes. Libraries send block 0 if their caller names none.
pub(super) fn get_resume_number(filter: &Filter) -> Option<u64> {
    filter.get_from_block().filter(|&number| number > 0)
}

pub(super) fn check_value_count(actual: usize, subject: &str) -> Result<()> {
    if actual > MAX_REQUEST_VALUES {
        let message = format!("the request has {actual} {subject}, maximum {MAX_REQUEST_VALUES}");
        return Err(RpcError::new(ErrorCode::InvalidParameters, message));
    }
    Ok(())
}

pub(super) fn validate_filter(filter: &Filter) -> Result<()> {
    let topic_count: usize = filter.topics.iter().map(|topics| topics.len()).sum();
    check_value_count(filter.address.len() + topic_count, "addresses and topics")
}

/// Returns the numbers of the blocks that `filter` selects.
fn resolve_range(view: &View, filter: &Filter) -> Result<(u64, u64)> {
    validate_filter(filter)?;
    let (first, last) = match filter.block_option {
        FilterBlockOption::AtBlockHash(hash) => {
            let number = view.find_block(hash.into())?.map(|block| block.header.number);
            let number = number.ok_or_else(|| RpcError::new(ErrorCode::NotFound, format!("unknown block {hash}")))?;
            (number, number)
        }
        FilterBlockOption::Range { from_block, to_block } => {
            (view.resolve_number(from_block.unwrap_or_default()), view.resolve_number(to_block.unwrap_or_default()))
        }
    };
    let create_error = |message: String| Err(RpcError::new(ErrorCode::InvalidParameters, message));
    if last > view.number() {
        create_error(format!("block range extends beyond current head block {}", view.number()))
    } else if first > last {
        create_error(format!("invalid block range params: fromBlock {first} is after toBlock {last}"))
    } else {
        Ok((first, last))
    }
}

/// Returns all logs that match `filter`.
pub(super) fn find_logs(view: &View, filter: &Filter) -> Result<LogPage> {
    let ((first, last), config) = (resolve_range(view, filter)?, view.config());
    let page = scan_logs(view, filter, LogCursor::at_block(first), last, config.max_response_bytes as usize)?;
    match page.next_cursor {
        None => Ok(page),
        Some(LogCursor { block_number, log_index: 0 }) => {
            let (Config { max_logs, max_log_blocks, max_response_bytes, .. }, scanned) = (config, block_number - 1);
            let message = format!(
                "query returned more than {max_logs} results or {max_response_bytes} bytes, or read too many blocks \
                 (at most {max_log_blocks}); retry with the range [{first:#x}, {scanned:#x}]"
            );
            Err(RpcError::new(ErrorCode::InvalidParameters, message))
        }
        Some(LogCursor { block_number, .. }) => {
            let subject = format!("the matching logs of block {block_number:#x}");
            Err(describe_oversized_response(config, &subject, "use interlane_getLogPage"))
        }
    }
}

/// Returns the page of the logs that match `filter` which starts at `cursor`.
pub(super) fn find_log_page(view: &View, filter: &Filter, cursor: Option<LogCursor>) -> Result<LogPage> {
    let (first, last) = resolve_range(view, filter)?;
    scan_logs(view, filter, cursor.unwrap_or(LogCursor::at_block(first)), last, get_page_bytes(view.config()))
}

/// Returns the matching logs from `start` on, up to block `last_number`, within the limits.
///
/// A page ends inside a block only if that block alone exceeds `max_bytes`. It always advances.
pub(super) fn scan_logs(
    view: &View,
    filter: &Filter,
    start: LogCursor,
    last_number: u64,
    max_bytes: usize,
) -> Result<LogPage> {
    let (config, numbers, mut page) = (view.config(), start.block_number..=last_number, LogPage::default());
    if numbers.is_empty() {
        return Ok(page);
    }
    view.history.check_retained(start.block_number)?;
    let candidates = search_candidates(view, filter, &numbers)?
        .unwrap_or_else(|| numbers.take(config.max_log_blocks.max(1).saturating_add(1)).collect());
    let mut scanned_bytes = 0;
    'blocks: for (read_count, block_number) in candidates.into_iter().enumerate() {
        let block_start = LogCursor::at_block(block_number);
        if read_count > 0 && (read_count >= config.max_log_blocks || scanned_bytes > MAX_SCANNED_BYTES) {
            page.next_cursor = Some(block_start);
            break;
        }
        let Some(block) = view.history.get_block(block_number)? else { break };
        scanned_bytes += estimate_block_bytes(&block);
        let previous = (page.logs.len(), page.byte_count);
        for (position, log) in iter_matching_logs(&block, filter) {
            let cursor = LogCursor { block_number, log_index: position.log_index };
            let byte_count = page.byte_count + estimate_log_bytes(log);
            if cursor < start {
                continue;
            } else if read_count > 0 && (byte_count > max_bytes || page.logs.len() >= config.max_logs) {
                page.logs.truncate(previous.0);
                (page.byte_count, page.next_cursor) = (previous.1, Some(block_start));
                break 'blocks;
            } else if byte_count > max_bytes && !page.logs.is_empty() {
                page.next_cursor = Some(cursor);
                break 'blocks;
            }
            page.logs.push(format_log(&block, position, log));
            page.byte_count = byte_count;
        }
    }
    // Pruning may have removed index runs during the search.
    view.history.check_retained(start.block_number)?;
    Ok(page)
}

/// Returns the blocks that the index cannot rule out, or `None` if no clause of `filter` is selective.
fn search_candidates(view: &View, filter: &Filter, numbers: &RangeInclusive<u64>) -> Result<Option<Vec<u64>>> {
    let addresses: Vec<_> = filter.address.iter().copied().map(Term::LogAddress).collect();
    let topics =
        filter.topics.iter().rev().map(|topics| topics.iter().copied().flat_map(Term::list_for_topic).collect());
    let mut candidates: Option<Vec<u64>> = None;
    'clauses: for terms in topics.chain([addresses]).filter(|terms| !terms.is_empty()) {
        let numbers = match candidates.as_deref() {
            None => numbers.clone(),
            Some([first, .., last]) => *first..=*last,
            Some(_) => break,
        };
        let mut matches = Vec::new();
        for term in terms {
            matches.extend(view.history.search_blocks(term, numbers.clone(), MAX_CLAUSE_BLOCKS + 1)?);
            if matches.len() > MAX_CLAUSE_BLOCKS {
                continue 'clauses;
            }
        }
        matches.sort_unstable();
        matches.dedup();
        matches.retain(|number| candidates.as_ref().is_none_or(|earlier| earlier.binary_search(number).is_ok()));
        candidates = Some(matches);
    }
    Ok(candidates)
}
