//! One RPC endpoint, and the memory of how fast it answers.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alloy_primitives::{Bytes, keccak256};
use interlane_primitives::Hash;
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::client::get_unix_time;
use crate::handovers::fetch_handovers;
use crate::text::escape_text;
use crate::{ClientError, EndpointUrl, InvalidResponse, Verifier};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The assumed latency of an endpoint without a current sample.
const DEFAULT_LATENCY: Duration = Duration::from_millis(25);
/// The least latency that a failure counts as. It is low because a dead endpoint is cheaper to try than a hung one.
const FAILURE_LATENCY: Duration = Duration::from_millis(100);
const SAMPLE_LIFETIME: Duration = Duration::from_secs(600);

/// The latest latency of an endpoint. See [`crate::Client::export_latencies`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LatencySample {
    latency_us: u32,
    timestamp_seconds: u64,
}

impl LatencySample {
    /// Returns whether the sample is recent enough to use.
    pub fn is_current(&self) -> bool {
        get_unix_time().as_secs().abs_diff(self.timestamp_seconds) < SAMPLE_LIFETIME.as_secs()
    }
}

pub(crate) struct Endpoint {
    /// The hash of the URL, which may hold a secret.
    pub id: Hash,
    /// An invalid URL fails its own requests, and leaves the chain's other endpoints usable.
    url: Result<EndpointUrl, String>,
    client: OnceLock<HttpClient>,
    verifier: Arc<Verifier>,
    pub sample: Mutex<Option<LatencySample>>,
}

impl Endpoint {
    pub fn new(text: &str, verifier: Arc<Verifier>) -> Self {
        let url = EndpointUrl::parse(text).map_err(|error| error.to_string());
        let id = keccak256(url.as_ref().map_or(text, EndpointUrl::as_str));
        Self { id, url, client: OnceLock::new(), verifier, sample: Mutex::default() }
    }

    pub fn get_url(&self) -> Result<&EndpointUrl, ClientError> {
        self.url.as_ref().map_err(|cause| ClientError::Unavailable(cause.clone()))
    }

    pub fn get_latency(&self) -> Duration {
        let sample = self.sample.lock().filter(LatencySample::is_current);
        sample.map_or(DEFAULT_LATENCY, |sample| Duration::from_micros(sample.latency_us.into()))
    }

    /// Returns whether a request has timed out, and none has been answered since. Its latency then counts double.
    pub fn has_timed_out(&self) -> bool {
        self.get_latency() >= REQUEST_TIMEOUT * 2
    }

    fn set_latency(&self, latency: Duration) {
        let latency_us = latency.as_micros().try_into().unwrap_or(u32::MAX);
        *self.sample.lock() = Some(LatencySample { latency_us, timestamp_seconds: get_unix_time().as_secs() });
    }

    /// Runs `request` and records its latency, even if the future is dropped.
    pub async fn send_request<T, F>(&self, request: &impl Fn(HttpClient) -> F) -> Result<T, ClientError>
    where
        F: Future<Output = Result<T, ClientError>>,
    {
        let mut timer = RequestTimer { endpoint: self, start: Instant::now(), has_responded: false };
        let result = async {
            let rpc = self.connect_http()?;
            match request(rpc.clone()).await {
                Err(ClientError::InvalidResponse(InvalidResponse::Finality(error))) if error.is_unknown_epoch() => {
                    fetch_handovers(&rpc, self.verifier.epochs()).await?;
                    request(rpc).await
                }
                result => result,
            }
        };
        let result = result.await;
        let error = match result {
            Ok(_) | Err(ClientError::Refused { .. }) => {
                timer.has_responded = true;
                return result;
            }
            Err(error @ ClientError::InvalidResponse(InvalidResponse::Json(_))) => {
                self.find_unsupported_rules().await.unwrap_or(error)
            }
            Err(error) => error,
        };
        self.set_latency(FAILURE_LATENCY);
        let url = self.get_url()?;
        if let ClientError::Unavailable(cause) = error {
            return Err(ClientError::Unavailable(format!("{url}: {cause}")));
        }
        tracing::warn!(%url, error = escape_text(&error.to_string()), "ignored an endpoint's answer");
        Err(error)
    }

    /// Returns an error if the endpoint proves rules that this program lacks, which explains an undecodable answer.
    async fn find_unsupported_rules(&self) -> Option<ClientError> {
        let rpc = self.connect_http().ok()?;
        let proof: Bytes = rpc.request("interlane_getRegistryProof", jsonrpsee::rpc_params![]).await.ok()?;
        self.verifier.check_rules_version(&proof).err().map(Into::into)
    }

    /// Returns the HTTP client. A held call uses it directly, because its duration is not a latency.
    pub fn connect_http(&self) -> Result<HttpClient, ClientError> {
        if let Some(client) = self.client.get() {
            return Ok(client.clone());
        }
        let client = self.get_url()?.connect_http(REQUEST_TIMEOUT)?;
        Ok(self.client.get_or_init(|| client).clone())
    }
}

/// Records the latency of a request when it is dropped.
struct RequestTimer<'a> {
    endpoint: &'a Endpoint,
    start: Instant,
    has_responded: bool,
}

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        let elapsed = self.start.elapsed();
        if self.has_responded {
            self.endpoint.set_latency(elapsed);
        } else if elapsed * 2 > self.endpoint.get_latency() {
            // Without an answer, `elapsed` is only a lower bound.
            self.endpoint.set_latency(elapsed * 2);
        }
    }
}
