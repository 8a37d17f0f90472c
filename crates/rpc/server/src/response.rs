//! The response to one call, with a null id in place of its own.

use interlane_rpc_methods::error::Result;
use jsonrpsee::core::server::MethodResponse;
use jsonrpsee::types::{ErrorObjectOwned, Id};
use serde::Serialize;

use crate::message::NULL_ID;

/// How jsonrpsee begins a response with a null id, up to that id.
pub(crate) const RESPONSE_PREFIX: &str = r#"{"jsonrpc":"2.0","id":"#;
const RESULT_KEY: &str = r#","result":"#;

/// Unlike jsonrpsee's type, it does not parse its own text again.
pub(crate) struct Response {
    pub text: String,
    pub error_code: Option<i32>,
}

impl From<MethodResponse> for Response {
    fn from(response: MethodResponse) -> Self {
        Self { error_code: response.as_error_code(), text: Box::<str>::from(response.into_json()).into() }
    }
}

impl Response {
    pub fn from_error(error: impl Into<ErrorObjectOwned>) -> Self {
        MethodResponse::error(Id::Null, error.into()).into()
    }

    /// Returns the response whose result is the valid `json`.
    pub fn from_json(json: &str) -> Self {
        Self { text: [RESPONSE_PREFIX, NULL_ID, RESULT_KEY, json, "}"].concat(), error_code: None }
    }

    /// Serializes `result` into a buffer that starts with `capacity` bytes.
    pub fn from_result(result: Result<impl Serialize>, capacity: usize) -> Self {
        let serialize = |value| {
            let mut bytes = Vec::with_capacity(capacity);
            [RESPONSE_PREFIX, NULL_ID, RESULT_KEY].iter().for_each(|part| bytes.extend_from_slice(part.as_bytes()));
            serde_json::to_writer(&mut bytes, &value)?;
            bytes.push(b'}');
            Ok(Self { text: String::from_utf8(bytes).expect("JSON is UTF-8"), error_code: None })
        };
        result.and_then(serialize).unwrap_or_else(Self::from_error)
    }

    /// Appends the response with `id` to `output`.
    pub fn write_text(&self, output: &mut String, id: &str) {
        output.extend([RESPONSE_PREFIX, id, &self.text[RESPONSE_PREFIX.len() + NULL_ID.len()..]]);
    }
}

#[cfg(test)]
mod tests {
    use jsonrpsee::core::server::ResponsePayload;

    use super::*;

    #[test]
    fn a_result_has_the_same_text_as_from_jsonrpsee() {
        let expected = MethodResponse::response(Id::Null, ResponsePayload::success([7]), 100).to_string();
        assert_eq!([Response::from_json("[7]").text, Response::from_result(Ok([7]), 0).text], [expected.as_str(); 2]);
    }
}
