//! Refuses a whole request or connection in a way that lets a wallet library report the cause.
//!
//! A WebSocket client cannot read the body of a failed handshake, and an HTTP client that is still writing sees only a reset.

use std::time::Duration;

use hyper::StatusCode;
use hyper_util::rt::TokioIo;
use jsonrpsee::types::ErrorObjectOwned;
use soketto::handshake::http::Server;
use tokio::time::timeout;
use tokio_util::compat::TokioAsyncReadCompatExt;

use crate::http::{HttpRequest, HttpResponse, create_refusal, discard_body};
use crate::message::format_refusal;

/// How long a refused connection stays open for its request.
pub(crate) const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_REFUSED_REQUEST_BYTES: usize = 64 << 10;

/// Answers `request` with `error`, or each message of the WebSocket that it starts. That holds `permit`.
pub(crate) async fn refuse_request(
    request: HttpRequest,
    status: StatusCode,
    error: ErrorObjectOwned,
    permit: impl Send + 'static,
) -> HttpResponse {
    let mut handshake = Server::new();
    let Ok(response) = handshake.receive_request(&request) else {
        timeout(REFUSAL_TIMEOUT, discard_body(&mut request.into_body(), MAX_REFUSED_REQUEST_BYTES)).await.ok();
        return create_refusal(status, error);
    };
    tokio::spawn(timeout(REFUSAL_TIMEOUT, async move {
        let _permit = permit;
        let mut builder = handshake.into_builder(TokioIo::new(hyper::upgrade::on(request).await.ok()?).compat());
        builder.set_max_message_size(MAX_REFUSED_REQUEST_BYTES);
        let ((mut sender, mut receiver), mut message) = (builder.finish(), Vec::new());
        while receiver.receive_data(&mut message).await.is_ok() {
            sender.send_text_owned(format_refusal(&std::mem::take(&mut message), error.clone())).await.ok()?;
            sender.flush().await.ok()?;
        }
        Some(())
    }));
    response.map(|()| Default::default())
}
