//! Log queries. Their cost follows the number of matching blocks, and not the length of the range.

use std::ops::RangeInclusive;

use alloy_rpc_types_eth::{Filter, FilterBlockOption, Log};
use interlane_api::ErrorCode;
use interlane_history::Term;

use super::format::format_logs;
use crate::error::{Result, RpcError};
use crate::view::View;

/// Addresses, topics, hashes or storage keys in one request.
const MAX_REQUEST_VALUES: usize = 1000;
/// An address or topic in more blocks of the range than this is too common to narrow a search.
const MAX_CLAUSE_BLOCKS: usize = 50_000;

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

/// Returns the logs that match `filter`.
pub(super) fn find_logs(view: &View, filter: &Filter) -> Result<Vec<Log>> {
    validate_filter(filter)?;
    let (first, last) = match filter.block_option {
        FilterBlockOption::AtBlockHash(hash) => {
            let block = view.find_block(hash.into())?;
            let block = block.ok_or_else(|| RpcError::new(ErrorCode::NotFound, format!("unknown block {hash}")))?;
            return Ok(format_logs(&block, filter).collect());
        }
        FilterBlockOption::Range { from_block, to_block } => {
            (view.resolve_number(from_block.unwrap_or_default()), view.resolve_number(to_block.unwrap_or_default()))
        }
    };
    let create_error = |message: String| Err(RpcError::new(ErrorCode::InvalidParameters, message));
    if last > view.number() {
        return create_error(format!("block range extends beyond current head block {}", view.number()));
    } else if first > last {
        return create_error(format!("invalid block range params: fromBlock {first} is after toBlock {last}"));
    }
    match scan_logs(view, filter, first..=last)? {
        (logs, scanned) if scanned == last => Ok(logs),
        (_, scanned) => create_error(format!(
            "query returned more than {} results or matched more than {} blocks; retry with the range \
             [{first:#x}, {scanned:#x}]",
            view.config().max_logs,
            view.config().max_log_blocks
        )),
    }
}

/// Returns the matching logs of the longest prefix of `numbers` within the limits, and the prefix's last number.
///
/// The prefix has at least one block, so that a caller can always advance.
pub(super) fn scan_logs(view: &View, filter: &Filter, numbers: RangeInclusive<u64>) -> Result<(Vec<Log>, u64)> {
    view.history.check_retained(*numbers.start())?;
    let config = view.config();
    let candidates = search_candidates(view, filter, &numbers)?
        .unwrap_or_else(|| numbers.clone().take(config.max_log_blocks.max(1).saturating_add(1)).collect());
    let mut logs = Vec::new();
    for (read_count, number) in candidates.into_iter().enumerate() {
        let previous_count = logs.len();
        if let Some(block) = view.history.get_block(number)? {
            logs.extend(format_logs(&block, filter));
        }
        if read_count > 0 && (read_count >= config.max_log_blocks || logs.len() > config.max_logs) {
            logs.truncate(previous_count);
            return Ok((logs, number - 1));
        }
    }
    // Pruning may have removed index runs during the search.
    view.history.check_retained(*numbers.start())?;
    Ok((logs, *numbers.end()))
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
