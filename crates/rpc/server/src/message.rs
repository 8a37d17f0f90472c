//! The JSON-RPC envelope. An id is kept as text, so that any string or number comes back unchanged.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use alloy_primitives::Bytes;
use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::{INVALID_REQUEST_CODE, PARSE_ERROR_CODE, reject_too_big_batch_request};
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeOwned, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::response::Response;

/// A refusal repeats the id and is outside the memory budget.
const MAX_ID_BYTES: usize = 1024;
pub(crate) const NULL_ID: &str = "null";

/// A well-formed request with an id.
pub(crate) struct Call<'a> {
    pub id: &'a str,
    pub method: Cow<'a, str>,
    pub params: Option<&'a str>,
}

impl Call<'_> {
    /// Returns the only parameter, if this is a well-formed call of `method`.
    pub fn parse_parameter<T: DeserializeOwned>(&self, method: &str) -> Option<T> {
        let params = self.params.filter(|_| self.method == method)?;
        serde_json::from_str::<(T,)>(params).ok().map(|(parameter,)| parameter)
    }

    /// Like [`Self::parse_parameter`], for bytes. Libraries write them without spaces or escapes, which saves a scan.
    pub fn parse_bytes(&self, method: &str) -> Option<Bytes> {
        let digits = self
            .params
            .filter(|_| self.method == method)?
            .strip_prefix("[\"")
            .and_then(|rest| rest.strip_suffix("\"]"));
        digits.and_then(|digits| digits.parse().ok()).or_else(|| self.parse_parameter(method))
    }
}

/// An entry of a message that needs an answer. A notification needs none, and is ignored.
pub(crate) enum Request<'a> {
    Call(Call<'a>),
    Invalid { id: &'a str, error: ErrorObjectOwned },
}

impl<'a> Request<'a> {
    pub fn id(&self) -> &'a str {
        let (Self::Call(Call { id, .. }) | Self::Invalid { id, .. }) = self;
        id
    }

    fn describe_defect(id: &'a str, cause: impl fmt::Display) -> Self {
        let error = ErrorObjectOwned::owned(INVALID_REQUEST_CODE, format!("invalid request: {cause}"), None::<()>);
        Self::Invalid { id, error }
    }
}

/// The body of an HTTP request, or one WebSocket message.
pub(crate) enum Message<'a> {
    Single(Option<Request<'a>>),
    Batch(Vec<Request<'a>>),
}

#[derive(Deserialize)]
struct Envelope<'a> {
    #[serde(borrow)]
    jsonrpc: Option<&'a RawValue>,
    #[serde(borrow, default, deserialize_with = "deserialize_present")]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    method: Option<&'a RawValue>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

/// An [`Envelope`] that is an object. serde would also read a struct from an array.
struct Object<'a>(Envelope<'a>);

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(ObjectVisitor)
    }
}

struct ObjectVisitor;

impl<'de> Visitor<'de> for ObjectVisitor {
    type Value = Object<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a request")
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Self::Value, A::Error> {
        Envelope::deserialize(MapAccessDeserializer::new(members)).map(Object)
    }
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// Distinguishes a null id from an absent one.
fn deserialize_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

fn parse_text(value: Option<&RawValue>) -> Option<Cow<'_, str>> {
    serde_json::from_str(value?.get()).ok().map(|Text(text)| text)
}

fn parse_request(text: &str) -> Option<Request<'_>> {
    let envelope = match serde_json::from_str::<Envelope>(text) {
        Ok(envelope) if text.starts_with('{') => envelope,
        Err(error) if !error.is_data() => return Some(describe_syntax_error(error)),
        _ => return Some(Request::describe_defect(NULL_ID, "expected an object without duplicate members")),
    };
    check_envelope(envelope)
}

fn check_envelope(envelope: Envelope<'_>) -> Option<Request<'_>> {
    let id = envelope.id.map_or(NULL_ID, RawValue::get);
    Some(if id.starts_with(['{', '[', 't', 'f']) || id.len() > MAX_ID_BYTES {
        Request::describe_defect(NULL_ID, format!("id must be a number or a string of at most {MAX_ID_BYTES} bytes"))
    } else if parse_text(envelope.jsonrpc).as_deref() != Some("2.0") {
        Request::describe_defect(id, r#"jsonrpc must be "2.0""#)
    } else if let Some(method) = parse_text(envelope.method) {
        Request::Call(Call { id: envelope.id?.get(), method, params: envelope.params.map(RawValue::get) })
    } else {
        Request::describe_defect(id, "method must be a string")
    })
}

fn describe_syntax_error(cause: impl fmt::Display) -> Request<'static> {
    let error = ErrorObjectOwned::owned(PARSE_ERROR_CODE, format!("parse error: {cause}"), None::<()>);
    Request::Invalid { id: NULL_ID, error }
}

/// Keeps one entry more than `max_entries`, so that an overlong batch takes no further memory.
struct BatchVisitor<T> {
    max_entries: usize,
    entry_type: PhantomData<T>,
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for BatchVisitor<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array of requests")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self::Value, A::Error> {
        let mut entries = Vec::new();
        while let Some(entry) = sequence.next_element()? {
            entries.push(entry);
            if entries.len() > self.max_entries {
                while sequence.next_element::<IgnoredAny>()?.is_some() {}
                break;
            }
        }
        Ok(entries)
    }
}

fn parse_batch<'a, T: Deserialize<'a>>(text: &'a str, max_entries: usize) -> serde_json::Result<Vec<T>> {
    let mut parser = serde_json::Deserializer::from_str(text);
    let entries = parser.deserialize_seq(BatchVisitor { max_entries, entry_type: PhantomData })?;
    parser.end().map(|()| entries)
}

pub(crate) fn parse_message(bytes: &[u8], max_entries: usize) -> Message<'_> {
    let text = match std::str::from_utf8(bytes) {
        Ok(text) => text.trim_ascii_start(),
        Err(error) => return Message::Single(Some(describe_syntax_error(error))),
    };
    if !text.starts_with('[') {
        return Message::Single(parse_request(text));
    }
    if let Ok(entries) = parse_batch::<Object>(text, max_entries)
        && (1..=max_entries).contains(&entries.len())
    {
        return Message::Batch(entries.into_iter().filter_map(|Object(envelope)| check_envelope(envelope)).collect());
    }
    // A second pass gives each malformed entry an error of its own.
    Message::Single(Some(match parse_batch::<&RawValue>(text, max_entries) {
        Err(error) => describe_syntax_error(error),
        Ok(entries) if entries.is_empty() => Request::describe_defect(NULL_ID, "the batch is empty"),
        Ok(entries) if entries.len() > max_entries => {
            Request::Invalid { id: NULL_ID, error: reject_too_big_batch_request(max_entries) }
        }
        Ok(entries) => {
            return Message::Batch(entries.into_iter().filter_map(|entry| parse_request(entry.get())).collect());
        }
    }))
}

/// Stores the first `id` member of an object, whose later members may be cut off.
struct IdVisitor<'a, 'de>(&'a mut &'de str);

impl<'de> Visitor<'de> for IdVisitor<'_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a request")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        while let Some((Text(name), value)) = members.next_entry::<Text, &RawValue>()? {
            // A further member shows that a numeric id is not cut off.
            if name == "id" && value.get().len() <= MAX_ID_BYTES && members.next_key::<IgnoredAny>().is_ok() {
                *self.0 = value.get();
                break;
            }
        }
        Ok(())
    }
}

/// Returns the response with `error` to the unparsed request that starts with `prefix`.
pub(crate) fn format_refusal(prefix: &[u8], error: ErrorObjectOwned) -> String {
    let (mut id, mut output) = (NULL_ID, String::new());
    serde_json::Deserializer::from_slice(prefix).deserialize_map(IdVisitor(&mut id)).ok();
    Response::from_error(error).write_text(&mut output, id);
    output
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::response::RESPONSE_PREFIX;

    /// Returns the id and the error code of each request.
    fn parse_entries(text: &str) -> Vec<(&str, Option<i32>)> {
        let requests = match parse_message(text.as_bytes(), 3) {
            Message::Single(request) => Vec::from_iter(request),
            Message::Batch(requests) => requests,
        };
        let describe_request = |request| match request {
            Request::Call(call) => (call.id, None),
            Request::Invalid { id, error } => (id, Some(error.code())),
        };
        requests.into_iter().map(describe_request).collect()
    }

    #[test]
    fn any_string_number_or_null_id_comes_back_unchanged() {
        for id in ["-1", "1.5", "1e3", "36893488147419103232", r#""a\"b""#, "null"] {
            let request = format!(r#" {{"jsonrpc": "2.0", "id": {id}, "method": "eth_chainId"}}"#);
            assert_eq!(parse_entries(&request), [(id, None)]);
            let mut output = String::new();
            Response::from_json("7").write_text(&mut output, id);
            assert_eq!(output, format!(r#"{{"jsonrpc":"2.0","id":{id},"result":7}}"#));
        }
    }

    #[test]
    fn a_refusal_has_the_id_of_a_truncated_request_only_if_that_is_whole() {
        for (prefix, expected) in [
            (r#"{"jsonrpc": "2.0", "id": 71, "params": ["0x"#, "71"),
            (r#"{"id": "a"}"#, r#""a""#),
            (r#"{"jsonrpc": "2.0", "id": 7"#, "null"),
            (r#"[{"id": 7}]"#, "null"),
        ] {
            let refusal = format_refusal(prefix.as_bytes(), reject_too_big_batch_request(1));
            assert!(refusal.starts_with(&format!("{RESPONSE_PREFIX}{expected},")), "{refusal}");
        }
    }

    #[test]
    fn a_malformed_message_gets_one_error_and_a_notification_none() {
        let notification = r#"{"jsonrpc": "2.0", "method": "eth_chainId"}"#;
        for (text, expected) in [
            ("", vec![("null", Some(-32700))]),
            ("[1] x", vec![("null", Some(-32700))]),
            ("7", vec![("null", Some(-32600))]),
            ("[]", vec![("null", Some(-32600))]),
            ("[1, 2, 3, 4, 5]", vec![("null", Some(-32010))]),
            (r#"{"jsonrpc": "2.0", "id": {}, "method": "eth_chainId"}"#, vec![("null", Some(-32600))]),
            (r#"{"jsonrpc": "1.0", "id": -4, "method": "eth_chainId"}"#, vec![("-4", Some(-32600))]),
            (
                r#"[["2.0", 1, "eth_chainId", []], {"jsonrpc": "2.0", "id": 2}]"#,
                vec![("null", Some(-32600)), ("2", Some(-32600))],
            ),
            (notification, vec![]),
            (&format!("[{notification}]"), vec![]),
        ] {
            assert_eq!(parse_entries(text), expected, "{text}");
        }
    }
}
