//! Serves the small and plain HTTP requests that wallets make. At the first other one, hyper takes the connection.
//!
//! A wallet's connection waits between its events, which then find its state in no cache. hyper has 20 kB of that, in a dozen
//! allocations (`journal/decisions/wallet-cpu.md`). No request is refused here, so every HTTP error has one source.

use std::cell::RefCell;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::{Duration, SystemTime};

use hyper::body::Buf;
use interlane_rpc_methods::memory::Reservation;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use crate::connection::Connection;
use crate::http::{JSON_CONTENT_TYPE, is_json_type};
use crate::proxy::FORWARDED_HEADER;
use crate::session::Session;
use crate::threads::OpenCall;
use crate::{Route, Server};

const MAX_REQUEST_BYTES: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 32;
/// A request that arrives in more parts, or more slowly, is left to hyper and its timeouts.
const MAX_READ_COUNT: usize = 8;
const READ_TIMEOUT: Duration = Duration::from_millis(100);
/// A longer response is not copied behind its head.
const MAX_COPIED_BYTES: usize = 8 << 10;
const MAX_RESPONSE_HEAD_BYTES: usize = 256;
/// What the CORS layer adds if every origin is allowed.
const CORS_HEADERS: &str = "access-control-allow-origin: *\r\naccess-control-expose-headers: *\r\n";
const PREFLIGHT_HEADERS: &str =
    "access-control-allow-origin: *\r\naccess-control-allow-methods: *\r\naccess-control-allow-headers: *\r\n";

/// A complete request.
#[derive(Debug, Default, PartialEq)]
struct PlainRequest<'a> {
    path: &'a str,
    /// Absent in a browser's preflight request.
    body: Option<&'a [u8]>,
    forwarded_values: Vec<&'a [u8]>,
    has_origin: bool,
    is_last: bool,
    /// Of the head and the body.
    length: usize,
}

#[derive(Debug, PartialEq)]
enum Parsed<'a> {
    Plain(PlainRequest<'a>),
    Incomplete,
    /// It needs hyper.
    Other,
}

fn parse_request(bytes: &[u8]) -> Parsed<'_> {
    let (mut headers, mut head) =
        ([const { MaybeUninit::uninit() }; MAX_HEADER_COUNT], httparse::Request::new(&mut []));
    match head.parse_with_uninit_headers(bytes, &mut headers) {
        Ok(httparse::Status::Complete(head_length)) => check_head(&head, bytes, head_length).unwrap_or(Parsed::Other),
        Ok(httparse::Status::Partial) if bytes.len() < MAX_REQUEST_BYTES => Parsed::Incomplete,
        _ => Parsed::Other,
    }
}

/// Returns `None` unless the request's framing and meaning have only one reading.
fn check_head<'a>(head: &httparse::Request<'_, 'a>, bytes: &'a [u8], head_length: usize) -> Option<Parsed<'a>> {
    let target = head.path.filter(|target| target.starts_with('/') && !target.contains('#'))?;
    let path = target.split('?').next()?;
    let mut request = PlainRequest { path, is_last: head.version? == 0, ..PlainRequest::default() };
    let (mut body_length, mut is_json) = (None, None);
    for &httparse::Header { name, value } in head.headers.iter() {
        let has_name = |expected: &str| name.eq_ignore_ascii_case(expected);
        if has_name("content-length") {
            let digits =
                str::from_utf8(value).ok().filter(|_| body_length.is_none() && value.iter().all(u8::is_ascii_digit));
            body_length = Some(digits?.parse::<usize>().ok()?);
        } else if has_name("content-type") {
            is_json.get_or_insert_with(|| is_json_type(value));
        } else if has_name("connection") {
            let is_close = value.eq_ignore_ascii_case(b"close");
            (is_close || (value.eq_ignore_ascii_case(b"keep-alive") && !request.is_last)).then_some(())?;
            request.is_last = is_close;
        } else if has_name("origin") {
            request.has_origin = true;
        } else if has_name(FORWARDED_HEADER) {
            request.forwarded_values.push(value);
        } else if ["transfer-encoding", "expect", "upgrade"].into_iter().any(has_name) {
            return None;
        }
    }
    request.length = head_length.checked_add(body_length.unwrap_or(0)).filter(|&sum| sum <= MAX_REQUEST_BYTES)?;
    match head.method? {
        "OPTIONS" if request.length == head_length => {}
        "POST" if body_length.is_some() && is_json? => match bytes.get(head_length..request.length) {
            None => return Some(Parsed::Incomplete),
            body => request.body = body,
        },
        _ => return None,
    }
    Some(Parsed::Plain(request))
}

/// Appends the next bytes of `connection` to `buffer`. The end of the stream is an error.
async fn read_more(connection: &mut Connection<TcpStream>, buffer: &mut Vec<u8>) -> io::Result<()> {
    std::future::poll_fn(|context| {
        // On the stack, so that a waiting connection has no buffer.
        let mut space = [MaybeUninit::uninit(); MAX_REQUEST_BYTES];
        let mut space = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut *connection).poll_read(context, &mut space))?;
        buffer.extend_from_slice(space.filled());
        Poll::Ready(if space.filled().is_empty() { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    })
    .await
}

fn write_date(output: &mut Vec<u8>) {
    thread_local! {
        static DATE: RefCell<(Option<u64>, String)> = RefCell::default();
    }
    let now = SystemTime::now();
    let second = now.duration_since(SystemTime::UNIX_EPOCH).ok().map(|elapsed| elapsed.as_secs());
    DATE.with_borrow_mut(|(known_second, header)| {
        if std::mem::replace(known_second, second) != second {
            *header = second.map(|_| format!("date: {}\r\n", httpdate::fmt_http_date(now))).unwrap_or_default();
        }
        output.extend_from_slice(header.as_bytes());
    });
}

async fn write_response(connection: &mut Connection<TcpStream>, headers: [&str; 2], body: &[u8]) -> io::Result<()> {
    let (copied, remainder) = body.split_at(if body.len() <= MAX_COPIED_BYTES { body.len() } else { 0 });
    let mut bytes = Vec::with_capacity(MAX_RESPONSE_HEAD_BYTES + copied.len());
    for part in ["HTTP/1.1 200 OK\r\ncontent-type: ", JSON_CONTENT_TYPE, "\r\n", headers[0], headers[1]] {
        bytes.extend_from_slice(part.as_bytes());
    }
    write_date(&mut bytes);
    write!(bytes, "content-length: {}\r\n\r\n", body.len())?;
    bytes.extend_from_slice(copied);
    if remainder.is_empty() {
        connection.write_all(&bytes).await
    } else {
        connection.write_all_buf(&mut bytes.as_slice().chain(remainder)).await
    }
}

impl Server {
    /// Returns the unserved bytes if hyper must continue, and `None` after the connection's last response.
    pub(crate) async fn serve_plain_requests(
        &self,
        route: &Route,
        connection: &mut Connection<TcpStream>,
    ) -> io::Result<Option<Vec<u8>>> {
        let (mut buffer, mut read_count) = (Vec::new(), 0);
        // It keeps the connection from counting as idle.
        let mut reservation = route.peer.memory.create_reservation();
        loop {
            if buffer.is_empty() {
                read_more(connection, &mut buffer).await?;
            }
            reservation.clear();
            let request = match reservation.add_bytes(buffer.len()).map(|()| parse_request(&buffer)) {
                Ok(Parsed::Plain(request)) => request,
                Ok(Parsed::Incomplete) if read_count < MAX_READ_COUNT => {
                    read_count += 1;
                    match Box::pin(timeout(READ_TIMEOUT, read_more(connection, &mut buffer))).await {
                        Ok(result) => result?,
                        Err(_) => return Ok(Some(buffer)),
                    }
                    continue;
                }
                _ => return Ok(Some(buffer)),
            };
            let Some(session) = self.open_plain_session(route, &request) else { return Ok(Some(buffer)) };
            let mut later_bytes = buffer[request.length..].to_vec();
            let response =
                self.handle_plain_request(route, session, &request, connection, &mut later_bytes, &mut reservation);
            if !Box::pin(response).await? {
                return connection.shutdown().await.map(|()| None);
            }
            (buffer, read_count) = (later_bytes, 0);
        }
    }

    /// Returns `None` if `request` gets an error, or headers that depend on its origin.
    fn open_plain_session(&self, route: &Route, request: &PlainRequest) -> Option<Session> {
        let config = &self.router.node.config;
        let needs_cors = request.has_origin || request.body.is_none();
        if (needs_cors && !config.cors_origins.iter().any(|origin| origin == "*"))
            || request.body.is_some_and(|body| body.len() > config.max_request_bytes as usize)
        {
            return None;
        }
        let peer = self.identify_peer(route, request.forwarded_values.iter().copied()).ok()?;
        self.router.open_session(peer, request.path).ok()
    }

    /// Returns whether the connection stays open. Bytes that arrive meanwhile go to the empty `later_bytes`.
    async fn handle_plain_request(
        &self,
        route: &Route,
        session: Session,
        request: &PlainRequest<'_>,
        connection: &mut Connection<TcpStream>,
        later_bytes: &mut Vec<u8>,
        reservation: &mut Reservation,
    ) -> io::Result<bool> {
        let _call = OpenCall::start();
        let text = match request.body {
            // A closed connection ends the call, which releases its permits.
            Some(body) => {
                let mut response = std::pin::pin!(session.handle_http_message(body));
                loop {
                    tokio::select! {
                        biased;
                        text = &mut response => break text,
                        result = read_more(connection, later_bytes), if later_bytes.is_empty() => result?,
                    }
                }
            }
            None => String::new(),
        };
        reservation.clear();
        let is_last = request.is_last || self.should_close(route, &session.peer.client.usage, Instant::now());
        let cors_headers = match request.body {
            None => PREFLIGHT_HEADERS,
            Some(_) if request.has_origin => CORS_HEADERS,
            Some(_) => "",
        };
        let headers = [cors_headers, if is_last { "connection: close\r\n" } else { "" }];
        write_response(connection, headers, text.as_bytes()).await.map(|()| !is_last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JSON: &str = "Content-Type: Application/JSON; charset=utf-8\r\n";

    #[test]
    fn a_request_is_incomplete_until_its_last_byte_and_ends_there() {
        let headers = "X-Forwarded-For: 192.0.2.1\r\nOrigin: null\r\nConnection: Close\r\ncontent-length: 2";
        let text = format!("POST /7?key=1 HTTP/1.1\r\n{JSON}{headers}\r\n\r\n{{}}");
        for length in 0..text.len() {
            assert_eq!(parse_request(&text.as_bytes()[..length]), Parsed::Incomplete, "{length}");
        }
        let expected = PlainRequest {
            path: "/7",
            body: Some(b"{}"),
            forwarded_values: vec![b"192.0.2.1"],
            has_origin: true,
            is_last: true,
            length: text.len(),
        };
        assert_eq!(parse_request(text.repeat(2).as_bytes()), Parsed::Plain(expected));
    }

    #[test]
    fn ambiguous_framing_and_every_other_feature_are_left_to_hyper() {
        let length = "content-length: 2\r\n";
        let headers = [
            "",
            "content-length: +2\r\n",
            "content-length: 2, 2\r\n",
            "content-length: \r\n",
            "content-length : 2\r\n",
            "content-length: 16384\r\n",
            "content-length: 18446744073709551615\r\n",
        ];
        let extras = [length, "transfer-encoding: chunked\r\n", "expect: 100-continue\r\n", "upgrade: h2c\r\n"];
        let extras = extras.into_iter().chain(["connection: close, te\r\n", " folded\r\n"]);
        let heads = (headers.map(str::to_owned).into_iter().chain(extras.map(|extra| format!("{length}{extra}"))))
            .map(|headers| format!("POST / HTTP/1.1\r\n{JSON}{headers}"))
            .chain(
                ["GET / HTTP/1.1", "OPTIONS / HTTP/1.1", "POST http://a/ HTTP/1.1"]
                    .map(|line| format!("{line}\r\n{JSON}{length}")),
            )
            .chain([format!("POST / HTTP/1.1\r\ncontent-type: text/plain\r\n{JSON}{length}")]);
        for head in heads {
            assert_eq!(parse_request(format!("{head}\r\n{{}}").as_bytes()), Parsed::Other, "{head}");
        }
    }
}
