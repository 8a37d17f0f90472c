//! RPC URLs, whose credentials are sent and never printed.

use std::fmt;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use interlane_rpc_types::format_websocket_url;
use jsonrpsee::http_client::{HeaderMap, HeaderValue, HttpClient};
use jsonrpsee::ws_client::{WsClient, WsClientBuilder};
use percent_encoding::percent_decode_str;
use url::{Host, Position, Url};

use crate::ClientError;

/// A full page of messages with the largest payloads exceeds jsonrpsee's default of 10 MiB.
const MAX_RESPONSE_BYTES: u32 = 32 << 20;

/// An HTTP or HTTPS URL of a node. It displays only its origin, because a path or a query can hold an access token.
#[derive(Clone)]
pub struct EndpointUrl {
    /// Without its user name and password.
    url: Url,
    headers: HeaderMap,
}

impl EndpointUrl {
    /// Parses `text`. The error never quotes it.
    pub fn parse(text: &str) -> Result<Self, ClientError> {
        let create_error = |cause: &dyn fmt::Display| ClientError::Unavailable(format!("invalid RPC URL: {cause}"));
        let mut url = Url::parse(text).map_err(|error| create_error(&error))?;
        if !["http", "https"].contains(&url.scheme()) {
            return Err(create_error(&"expected the scheme http or https"));
        } else if url[Position::BeforePath..].contains('@') {
            // The part that was parsed as the host is then likely a user name and the start of a password.
            return Err(create_error(&"@ after the host; percent-encode /, ?, # and @ in a password or a path"));
        }
        let mut headers = HeaderMap::new();
        if !url.username().is_empty() || url.password().is_some() {
            if url.scheme() == "http" && !is_loopback(&url) {
                return Err(create_error(
                    &"http would send its credentials in plaintext; use https, or a local tunnel",
                ));
            }
            let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
            let encoded = BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&credentials)));
            let mut value = HeaderValue::try_from(format!("Basic {encoded}")).expect("Base64 is printable ASCII");
            value.set_sensitive(true);
            headers.insert("authorization", value);
            url.set_username("").and(url.set_password(None)).expect("an HTTP URL has a host");
        }
        Ok(Self { url, headers })
    }

    /// Returns the normalized URL without its user name and password.
    pub fn as_str(&self) -> &str {
        self.url.as_str()
    }

    /// Returns a client, which connects on demand.
    pub fn connect_http(&self, request_timeout: Duration) -> Result<HttpClient, ClientError> {
        let builder = HttpClient::builder().request_timeout(request_timeout).max_response_size(MAX_RESPONSE_BYTES);
        Ok(builder.set_headers(self.headers.clone()).build(&self.url)?)
    }

    /// Opens a WebSocket to the same endpoint.
    pub async fn connect_websocket(&self) -> Result<WsClient, ClientError> {
        Ok(WsClientBuilder::new().set_headers(self.headers.clone()).build(format_websocket_url(self.as_str())).await?)
    }
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

impl fmt::Display for EndpointUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.url[..Position::BeforePath])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_are_decoded_and_never_displayed() {
        for (user_info, expected) in [("reader:example%40password", "reader:example@password"), ("token", "token:")] {
            let url = EndpointUrl::parse(&format!("https://{user_info}@host:8545/secret?key=secret")).unwrap();
            assert_eq!(url.headers["authorization"], format!("Basic {}", BASE64_STANDARD.encode(expected)));
            assert_eq!(url.to_string(), "https://host:8545");
        }
        for text in ["http://reader:123/secret@host", "http://reader:secret#@host", "reader:secret@host"] {
            let error = EndpointUrl::parse(text).err().unwrap().to_string();
            assert!(!error.contains("secret") && !error.contains("reader"), "{error}");
        }
    }
}
