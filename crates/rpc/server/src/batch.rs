//! Answers a batch: its transactions together and first, and then the other entries in order.
//!
//! Running the entries one after another would recover one sender at a time, and switch threads twice for each status
//! query, which costs more than the query.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use alloy_primitives::Bytes;
use futures::future::{join, join_all};
use interlane_primitives::Hash;
use interlane_rpc_methods::budget::Decision;
use interlane_rpc_methods::caller::Caller;
use interlane_rpc_methods::error::{Result, RpcError};
use interlane_rpc_methods::view::View;

use crate::message::{Call, NULL_ID, Request};
use crate::response::Response;
use crate::response_budget::{EncodedResponse, ResponseBudget};
use crate::session::{HASH_RESPONSE_BYTES, REFUSAL_DELAY, SEND_METHOD, SYNC_SEND_METHOD, Session, record_errors};

/// Consecutive status queries that share one job on a query thread.
const MAX_GROUPED_QUERIES: usize = 256;
/// A job ends early once its responses have this size.
const MAX_GROUP_BYTES: usize = 1 << 20;
/// So does one that has run this long. Each query for an old hash can decode a block.
const MAX_GROUP_DURATION: Duration = Duration::from_millis(100);

/// A response, after the index of its request in the batch. Equal errors of transactions share one.
type IndexedResponse = (usize, Arc<Response>);

/// A call of one of the methods that clients poll.
#[derive(Clone, Copy)]
enum StatusQuery {
    Message(Hash),
    Transaction(Hash),
    MessagesByTransaction(Hash),
}

impl StatusQuery {
    fn parse(call: &Call) -> Option<Self> {
        (call.parse_parameter("interlane_getMessagesByTransaction").map(Self::MessagesByTransaction))
            .or_else(|| call.parse_parameter("interlane_getMessageStatus").map(Self::Message))
            .or_else(|| call.parse_parameter("interlane_getTransactionStatus").map(Self::Transaction))
    }

    fn build_response(self, view: &View) -> Response {
        match self {
            Self::Message(id) => create_response(view.get_message_status(id)),
            Self::Transaction(hash) => create_response(view.get_transaction_status(hash)),
            Self::MessagesByTransaction(hash) => create_response(view.get_messages_by_transaction(hash)),
        }
    }
}

/// A call that does not send a transaction.
struct Query<'a> {
    index: usize,
    call: Call<'a>,
    decision: Decision,
    status_query: Option<StatusQuery>,
}

fn create_response(result: Result<impl serde::Serialize>) -> Response {
    Response::from_result(result, HASH_RESPONSE_BYTES)
}

/// Returns the responses to the first of `queries`, and to the next ones within the limits of a job.
fn build_group(queries: Vec<StatusQuery>, build: impl Fn(StatusQuery) -> Response) -> Vec<Response> {
    let deadline = Instant::now() + MAX_GROUP_DURATION;
    let responses = queries.into_iter().scan(0, |byte_count, query| {
        (*byte_count == 0 || (*byte_count < MAX_GROUP_BYTES && Instant::now() < deadline))
            .then(|| build(query))
            .inspect(|response| *byte_count += response.text.len())
    });
    responses.collect()
}

impl Session {
    pub(crate) async fn handle_batch(&self, requests: Vec<Request<'_>>) -> EncodedResponse {
        let budget = ResponseBudget::new(self);
        // Only here, where nothing has been admitted, can the whole batch be refused.
        if let Err(error) = budget.reserve_entries(&requests) {
            return budget.finish_response(NULL_ID, &Response::from_error(error));
        }
        let ids = Vec::from_iter(requests.iter().map(Request::id));
        let (mut responses, mut transactions, mut calls) = (Vec::with_capacity(ids.len()), Vec::new(), Vec::new());
        for (index, request) in requests.into_iter().enumerate() {
            match request {
                Request::Invalid { error, .. } => responses.push((index, Response::from_error(error).into())),
                Request::Call(call) => match call.parse_bytes(SEND_METHOD) {
                    Some(transaction) => transactions.push((index, transaction)),
                    None => calls.push((index, call)),
                },
            }
        }
        let has_head_query = calls.iter().any(|(_, call)| call.method == "eth_blockNumber");
        Caller::get_current().has_head_query.store(has_head_query, Ordering::Relaxed);
        responses.extend(self.submit_transactions(transactions).await);

        // Each of these waits for finality, so they run side by side.
        let (sync_sends, queries): (Vec<_>, Vec<_>) =
            calls.into_iter().partition(|(_, call)| call.method == SYNC_SEND_METHOD);
        let budget_reference = &budget;
        let receipts = join_all(sync_sends.iter().map(|(index, call)| async move {
            (*index, self.handle_call(call, self.check_rate(call), budget_reference).await.into())
        }));
        let (receipts, answers) = join(receipts, self.handle_queries(queries, &budget)).await;
        responses.extend(receipts.into_iter().chain(answers));
        responses.sort_by_key(|(index, _)| *index);
        budget.finish_batch(responses.iter().map(|(index, response)| (ids[*index], &**response)).collect())
    }

    async fn submit_transactions(&self, transactions: Vec<(usize, Bytes)>) -> Vec<IndexedResponse> {
        if transactions.is_empty() {
            return Vec::new();
        }
        self.record_transaction();
        let (indexes, transactions): (Vec<_>, Vec<_>) =
            transactions.into_iter().map(|(index, raw)| (index, raw.0)).unzip();
        let results = self.chain.submit_batch(transactions).await;
        let mut codes = Vec::from_iter(results.iter().filter_map(|result| Some(result.as_ref().err()?.0.code())));
        codes.sort_unstable();
        codes.chunk_by(PartialEq::eq).for_each(|codes| record_errors(Some(codes[0]), codes.len()));
        let mut last_error: Option<(RpcError, Arc<Response>)> = None;
        let share_response = |result: Result<Hash>| {
            let Err(error) = result else { return create_response(result).into() };
            last_error.take_if(|(known, _)| known.0 != error.0);
            last_error.get_or_insert_with(|| (error.clone(), Response::from_error(error).into())).1.clone()
        };
        indexes.into_iter().zip(results.into_iter().map(share_response)).collect()
    }

    async fn handle_queries(&self, calls: Vec<(usize, Call<'_>)>, budget: &ResponseBudget<'_>) -> Vec<IndexedResponse> {
        let queries = Vec::from_iter(calls.into_iter().map(|(index, call)| {
            let decision = self.check_rate(&call);
            let status_query = StatusQuery::parse(&call).filter(|_| decision == Decision::Respond);
            Query { index, call, decision, status_query }
        }));
        if queries.iter().any(|query| query.decision == Decision::RefuseAfterDelay) {
            tokio::time::sleep(REFUSAL_DELAY).await;
        }
        let mut responses = Vec::with_capacity(queries.len());
        while let Some(query) = queries.get(responses.len()) {
            // Cheap methods and refusals never yield, and a long batch must not occupy the executor.
            tokio::task::consume_budget().await;
            if let Some(refusal) = budget.get_refusal() {
                record_errors(Some(refusal.code()), 1);
                responses.push(Response::from_error(refusal));
            } else if query.status_query.is_some() {
                let group = queries[responses.len()..].iter().take(MAX_GROUPED_QUERIES);
                let group = group.map_while(|query| query.status_query).collect();
                for response in self.handle_status_queries(group).await {
                    let response = budget.add_response(&response).map_or_else(Response::from_error, |()| response);
                    record_errors(response.error_code, 1);
                    responses.push(response);
                }
            } else {
                responses.push(self.handle_call(&query.call, query.decision, budget).await);
            }
        }
        queries.iter().map(|query| query.index).zip(responses.into_iter().map(Arc::new)).collect()
    }

    /// Returns the responses to at least the first of `queries`.
    async fn handle_status_queries(&self, queries: Vec<StatusQuery>) -> Vec<Response> {
        let (start, query_count) = (Instant::now(), queries.len());
        let job = move |view: &View| Ok(build_group(queries, |query| query.build_response(view)));
        let result = self.chain.query(job).await;
        metrics::histogram!("interlane_rpc_request_seconds", "method" => "status_group").record(start.elapsed());
        result.unwrap_or_else(|error| (0..query_count).map(|_| Response::from_error(error.0.clone())).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_of_status_queries_ends_after_100_ms() {
        let responses = build_group(vec![StatusQuery::Message(Hash::ZERO); 2], |_| {
            std::thread::sleep(Duration::from_millis(100));
            create_response(Ok(()))
        });
        assert_eq!(responses.len(), 1);
    }
}
