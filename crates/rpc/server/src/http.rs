//! JSON-RPC over HTTP/1.1. HTTP/2 is not served, because its streams would multiply every limit of a connection.

use std::time::Duration;

use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Bytes, Incoming};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Method, StatusCode};
use interlane_rpc_methods::memory::Reservation;
use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::{INVALID_REQUEST_CODE, reject_too_big_request};

use crate::response::Response;
use crate::session::Session;

pub(crate) const JSON_CONTENT_TYPE: &str = "application/json; charset=utf-8";
const MAX_DISCARDED_BYTES: usize = 64 << 20;

pub(crate) type HttpRequest = hyper::Request<Incoming>;
pub(crate) type HttpResponse = hyper::Response<Full<Bytes>>;

fn create_json_response(status: StatusCode, text: String) -> HttpResponse {
    let mut response = HttpResponse::new(text.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(JSON_CONTENT_TYPE));
    response
}

/// Refuses a whole request, none of which has run.
pub(crate) fn create_refusal(status: StatusCode, error: impl Into<ErrorObjectOwned>) -> HttpResponse {
    create_json_response(status, Response::from_error(error).text)
}

pub(crate) fn describe_invalid_request(status: StatusCode, cause: impl ToString) -> HttpResponse {
    create_refusal(status, ErrorObjectOwned::owned(INVALID_REQUEST_CODE, cause.to_string(), None::<()>))
}

pub(crate) fn is_json_type(content_type: &[u8]) -> bool {
    let media_type = content_type.split(|&byte| byte == b';').next().unwrap_or_default().trim_ascii();
    ["application/json", "application/json-rpc"]
        .iter()
        .any(|expected| media_type.eq_ignore_ascii_case(expected.as_bytes()))
}

/// Reads `body`, which counts against the memory budget as it arrives.
async fn read_body(
    body: &mut Incoming,
    max_bytes: u32,
    reservation: &mut Reservation,
) -> Result<Vec<u8>, Box<HttpResponse>> {
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| describe_invalid_request(StatusCode::BAD_REQUEST, error))?;
        let Some(data) = frame.data_ref() else { continue };
        if ((bytes.len() + data.len()) as u64).saturating_add(body.size_hint().lower()) > u64::from(max_bytes) {
            return Err(create_refusal(StatusCode::PAYLOAD_TOO_LARGE, reject_too_big_request(max_bytes)).into());
        }
        reservation.add_bytes(data.len()).map_err(|error| create_refusal(StatusCode::SERVICE_UNAVAILABLE, error))?;
        bytes.extend_from_slice(data);
    }
    Ok(bytes)
}

/// Reads the rest of a refused `body`, up to about `max_bytes`, so that its sender gets to read the refusal.
pub(crate) async fn discard_body(body: &mut Incoming, max_bytes: usize) {
    let mut byte_count = 0;
    while (byte_count as u64).saturating_add(body.size_hint().lower()) <= max_bytes as u64
        && let Some(Ok(frame)) = body.frame().await
    {
        byte_count += frame.data_ref().map_or(0, Bytes::len);
    }
}

pub(crate) async fn handle_request(session: Session, request: HttpRequest) -> HttpResponse {
    if request.method() != Method::POST {
        return describe_invalid_request(StatusCode::METHOD_NOT_ALLOWED, "the HTTP method must be POST");
    } else if !request.headers().get(CONTENT_TYPE).is_some_and(|value| is_json_type(value.as_bytes())) {
        return describe_invalid_request(StatusCode::UNSUPPORTED_MEDIA_TYPE, "content-type must be application/json");
    }
    let (config, mut reservation) = (session.chain.config(), session.peer.memory.create_reservation());
    let timeout_ms = config.body_timeout_ms;
    let mut incoming = request.into_body();
    let body = read_body(&mut incoming, config.max_request_bytes, &mut reservation);
    let body = tokio::time::timeout(Duration::from_millis(timeout_ms.get()), body).await;
    match body {
        Ok(Ok(body)) => create_json_response(StatusCode::OK, session.handle_http_message(&body).await),
        Ok(Err(refusal)) => {
            let max_bytes = MAX_DISCARDED_BYTES.max(config.max_request_bytes as usize);
            let discard = async move { discard_body(&mut incoming, max_bytes).await };
            tokio::spawn(tokio::time::timeout(Duration::from_millis(timeout_ms.get()), discard));
            *refusal
        }
        Err(_) => {
            let cause = format!("the request's body did not arrive within body_timeout_ms = {timeout_ms}");
            describe_invalid_request(StatusCode::REQUEST_TIMEOUT, cause)
        }
    }
}
