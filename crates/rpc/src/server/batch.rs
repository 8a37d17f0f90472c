//! Answers a batch: its transactions together and first, and then the other entries in order.
//!
//! jsonrpsee runs entries one after another. That would recover one sender at a time, and switch threads twice for each
//! status query, which costs more than the query.

use std::time::Instant;

use alloy_primitives::Bytes;
use interlane_primitives::Hash;
use jsonrpsee::core::server::{BatchResponseBuilder, MethodResponse, ResponsePayload};
use jsonrpsee::server::middleware::rpc::{Batch, BatchEntry};
use jsonrpsee::types::{Id, Request};
use serde::Serialize;

use super::middleware::{Middleware, REFUSAL_DELAY, parse_parameter, parse_polled_filter, record_errors};
use super::rate_limit::Decision;
use crate::error::Result;
use crate::eth::BatchStart;
use crate::view::View;

/// Consecutive status queries that share one job on a query thread.
const MAX_GROUPED_QUERIES: usize = 64;

enum Entry<'a> {
    Answered(MethodResponse),
    Status(StatusQuery),
    Call(Request<'a>, Decision),
}

/// A call of one of the methods that clients poll.
struct StatusQuery {
    id: Id<'static>,
    hash: Hash,
    is_transaction: bool,
}

impl StatusQuery {
    fn parse(request: &Request) -> Option<Self> {
        let transaction_hash = parse_parameter(request, "interlane_getMessagesByTransaction");
        let hash = transaction_hash.or_else(|| parse_parameter(request, "interlane_getMessageStatus"))?;
        Some(Self { id: request.id.clone().into_owned(), hash, is_transaction: transaction_hash.is_some() })
    }

    fn build_response(self, view: &View) -> MethodResponse {
        let response = if self.is_transaction {
            create_response(self.id, view.get_messages_by_transaction(self.hash))
        } else {
            create_response(self.id, view.get_message_status(self.hash))
        };
        record_errors(response.as_error_code(), 1);
        response
    }
}

fn create_response<T: Serialize + Clone>(id: Id, result: Result<T>) -> MethodResponse {
    match result {
        Ok(value) => MethodResponse::response(id, ResponsePayload::success(value), usize::MAX),
        Err(error) => MethodResponse::error(id, error.0),
    }
}

fn iter_requests<'a, 'b>(batch: &'a Batch<'b>) -> impl Iterator<Item = (usize, &'a Request<'b>)> {
    batch.iter().enumerate().filter_map(|(index, entry)| match entry {
        Ok(BatchEntry::Call(request)) => Some((index, request)),
        _ => None,
    })
}

impl Middleware {
    pub(super) async fn run_batch(&self, batch: Batch<'_>) -> MethodResponse {
        let (is_empty, start) = (batch.is_empty(), BatchStart(Instant::now()));
        let filter_ids: Vec<_> =
            iter_requests(&batch).filter_map(|(_, request)| parse_polled_filter(request)).collect();
        let entries = self.admit_entries(batch).await;
        if entries.is_empty() && !is_empty {
            return MethodResponse::notification();
        } else if entries.iter().any(|entry| matches!(entry, Entry::Call(_, Decision::RefuseAfterDelay))) {
            tokio::time::sleep(REFUSAL_DELAY).await;
        }
        self.answer_entries(entries, start).await.unwrap_or_else(|refusal| {
            self.uninstall_filters(filter_ids);
            refusal
        })
    }

    /// Submits the transactions of `batch`, applies the rate limit to its other calls and drops its notifications.
    async fn admit_entries<'a>(&self, batch: Batch<'a>) -> Vec<Entry<'a>> {
        let parse_transaction =
            |(index, request)| Some((index, parse_parameter::<Bytes>(request, "eth_sendRawTransaction")?.0));
        let (indexes, transactions): (Vec<_>, Vec<_>) = iter_requests(&batch).filter_map(parse_transaction).unzip();
        let mut results = Vec::new();
        if !transactions.is_empty() {
            self.client.record_transaction();
            results = self.chain.submit_batch(transactions).await;
            let get_code = |result: &Result<Hash>| result.as_ref().err().map(|error| error.0.code());
            let mut codes = Vec::from_iter(results.iter().map(get_code));
            codes.sort_unstable();
            codes.chunk_by(PartialEq::eq).for_each(|codes| record_errors(codes[0], codes.len()));
        }
        let mut admissions = indexes.into_iter().zip(results).peekable();
        let entries = batch.into_iter().enumerate().filter_map(|(index, entry)| match entry {
            Ok(BatchEntry::Call(request)) => Some(match admissions.next_if(|admission| admission.0 == index) {
                Some((_, result)) => Entry::Answered(create_response(request.id, result)),
                None => match (self.check_rate(&request), StatusQuery::parse(&request)) {
                    (Decision::Answer, Some(query)) => Entry::Status(query),
                    (decision, _) => Entry::Call(request, decision),
                },
            }),
            Ok(BatchEntry::Notification(_)) => None,
            Err(malformed) => {
                let (error, id) = malformed.into_parts();
                Some(Entry::Answered(MethodResponse::error(id, error)))
            }
        });
        entries.collect()
    }

    /// Returns the answer, or the refusal of an answer that is too large.
    async fn answer_entries(
        &self,
        entries: Vec<Entry<'_>>,
        start: BatchStart,
    ) -> std::result::Result<MethodResponse, MethodResponse> {
        let mut builder = BatchResponseBuilder::new_with_limit(self.chain.config().max_response_bytes as usize);
        let mut reservation = self.client.memory.create_reservation();
        let mut append_response = |response: MethodResponse| {
            reservation.add_bytes(response.as_ref().len()).map_err(|error| MethodResponse::error(Id::Null, error.0))?;
            builder.append(response)
        };
        let (mut entries, mut queries) = (entries.into_iter().peekable(), Vec::new());
        while let Some(entry) = entries.next() {
            match entry {
                Entry::Answered(response) => append_response(response)?,
                Entry::Call(mut request, decision) => {
                    // Cheap methods and refusals never yield, and a long batch must not occupy the executor.
                    tokio::task::consume_budget().await;
                    request.extensions.insert(start);
                    append_response(self.answer_call(request, decision).await)?;
                }
                Entry::Status(query) => {
                    queries.push(query);
                    if queries.len() == MAX_GROUPED_QUERIES || !matches!(entries.peek(), Some(Entry::Status(_))) {
                        let responses = self.answer_status_queries(std::mem::take(&mut queries)).await;
                        responses.into_iter().try_for_each(&mut append_response)?;
                    }
                }
            }
        }
        reservation.hold_until_sent();
        Ok(MethodResponse::from_batch(builder.finish()))
    }

    async fn answer_status_queries(&self, queries: Vec<StatusQuery>) -> Vec<MethodResponse> {
        let (start, ids) = (Instant::now(), Vec::from_iter(queries.iter().map(|query| query.id.clone())));
        let job = |view: &View| Ok(queries.into_iter().map(|query| query.build_response(view)).collect());
        let result = self.chain.query(job).await;
        metrics::histogram!("interlane_rpc_request_seconds", "method" => "status_group").record(start.elapsed());
        result.unwrap_or_else(|error| {
            record_errors(Some(error.0.code()), ids.len());
            ids.into_iter().map(|id| create_response::<()>(id, Err(error.0.clone().into()))).collect()
        })
    }
}
