//! Records metrics, and admits consecutive transactions of a batch together.
//!
//! jsonrpsee runs a batch's entries one after another, which would recover one sender at a time.

use std::future::Future;
use std::time::Instant;

use alloy_primitives::Bytes;
use jsonrpsee::core::server::{BatchResponseBuilder, MethodResponse, Methods, ResponsePayload};
use jsonrpsee::server::middleware::rpc::{Batch, BatchEntry, Notification, RpcService, RpcServiceT};
use jsonrpsee::types::{Id, Request};

use crate::chain::Chain;
use crate::eth::BatchStart;

#[derive(Clone)]
pub(super) struct Middleware {
    pub inner: RpcService,
    pub chain: Chain,
    pub methods: Methods,
}

/// Returns the transaction of a well-formed `eth_sendRawTransaction`.
fn parse_transaction(request: &Request) -> Option<Bytes> {
    let parameters = request.params.as_ref().filter(|_| request.method == "eth_sendRawTransaction")?;
    serde_json::from_str::<(Bytes,)>(parameters.get()).ok().map(|(transaction,)| transaction)
}

fn record_error(response: &MethodResponse) {
    if let Some(code) = response.as_error_code() {
        metrics::counter!("interlane_rpc_errors_total", "code" => code.to_string()).increment(1);
    }
}

impl Middleware {
    /// Admits and removes `transactions`. The error is the answer to a batch whose responses are too large.
    async fn admit_transactions(
        &self,
        transactions: &mut Vec<(Id<'_>, Bytes)>,
        responses: &mut BatchResponseBuilder,
    ) -> Result<(), MethodResponse> {
        if transactions.is_empty() {
            return Ok(());
        }
        let (ids, encodings): (Vec<_>, Vec<_>) = transactions.drain(..).map(|(id, encoding)| (id, encoding.0)).unzip();
        for (id, result) in ids.into_iter().zip(self.chain.submit_transactions(encodings).await) {
            let response = match result {
                Ok(hash) => MethodResponse::response(id, ResponsePayload::success(hash), usize::MAX),
                Err(error) => MethodResponse::error(id, error.0),
            };
            record_error(&response);
            responses.append(response)?;
        }
        Ok(())
    }

    async fn run_batch(&self, batch: Batch<'_>) -> Result<MethodResponse, MethodResponse> {
        let mut responses = BatchResponseBuilder::new_with_limit(self.chain.config().max_response_bytes as usize);
        let (mut transactions, has_entries, start) = (Vec::new(), !batch.is_empty(), BatchStart(Instant::now()));
        for entry in batch {
            if let Ok(BatchEntry::Call(request)) = &entry
                && let Some(transaction) = parse_transaction(request)
            {
                transactions.push((request.id.clone(), transaction));
                continue;
            }
            self.admit_transactions(&mut transactions, &mut responses).await?;
            match entry {
                Ok(BatchEntry::Call(mut request)) => {
                    request.extensions.insert(start);
                    responses.append(self.call(request).await)?;
                }
                Ok(BatchEntry::Notification(notification)) => drop(self.notification(notification).await),
                Err(malformed) => {
                    let (error, id) = malformed.into_parts();
                    responses.append(MethodResponse::error(id, error))?;
                }
            }
        }
        self.admit_transactions(&mut transactions, &mut responses).await?;
        if has_entries && responses.is_empty() {
            return Ok(MethodResponse::notification());
        }
        Ok(MethodResponse::from_batch(responses.finish()))
    }
}

impl RpcServiceT for Middleware {
    type MethodResponse = MethodResponse;
    type NotificationResponse = MethodResponse;
    type BatchResponse = MethodResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        // Only registered names become labels, so that clients cannot create metrics.
        let method = self.methods.method_with_name(&request.method).map_or("unknown", |(name, _)| name);
        let (start, inner) = (Instant::now(), self.inner.clone());
        async move {
            let response = inner.call(request).await;
            metrics::histogram!("interlane_rpc_request_seconds", "method" => method).record(start.elapsed());
            record_error(&response);
            response
        }
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let middleware = self.clone();
        async move { middleware.run_batch(batch).await.unwrap_or_else(|refusal| refusal) }
    }

    fn notification<'a>(&self, notification: Notification<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.inner.notification(notification)
    }
}
