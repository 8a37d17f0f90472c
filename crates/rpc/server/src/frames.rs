//! Reserves the memory of WebSocket messages from their frame headers.
//!
//! soketto allocates and fills a frame's declared length before the payload
//! arrives. So counting received bytes would let a 14-byte header take `max_request_bytes`.
//! It also forgets a fragmented message at a pong, so pongs are removed here.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use interlane_rpc_methods::memory::Reservation;
use jsonrpsee::types::ErrorObjectOwned;
use jsonrpsee::types::error::reject_too_big_request;
use soketto::Parsing;
use soketto::base::{Codec, Header, OpCode};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Sleep, sleep};

use crate::message::format_refusal;

/// Counted for each frame, so that empty messages are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 16;
/// The start of a refused message, in which its id is looked for.
const REFUSED_PREFIX_BYTES: usize = 256;
/// A peer is disconnected after one such interval in which it sends nothing, and accepts nothing but pings.
const LIVENESS_INTERVAL: Duration = Duration::from_secs(150);
const PING_FRAME_BYTES: usize = 2;
const OPCODE_MASK: u8 = 0x0f;

/// The reservation of each message, or the response that refuses it, in order. The read buffer bounds their number.
pub(crate) type MessageReservations = mpsc::UnboundedReceiver<Result<Reservation, String>>;

struct RefusedFrame {
    header: Header,
    error: ErrorObjectOwned,
    masked_prefix: Vec<u8>,
    /// Whether the connection must close, before soketto sees the header.
    is_fatal: bool,
}

/// An upgraded connection, in the form that soketto takes.
pub(crate) struct TrackedStream<S> {
    stream: S,
    frames: FrameTracker,
    liveness_deadline: Pin<Box<Sleep>>,
    is_peer_active: bool,
}

impl<S> TrackedStream<S> {
    pub fn new(stream: S, reservation: Reservation, max_message_bytes: usize) -> (Self, MessageReservations) {
        let (frames, reservations) = FrameTracker::new(reservation, max_message_bytes);
        (
            Self { stream, frames, liveness_deadline: Box::pin(sleep(LIVENESS_INTERVAL)), is_peer_active: false },
            reservations,
        )
    }
}

impl<S: AsyncRead + Unpin> futures::AsyncRead for TrackedStream<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, bytes: &mut [u8]) -> Poll<io::Result<usize>> {
        loop {
            let mut buffer = ReadBuf::new(bytes);
            if Pin::new(&mut self.stream).poll_read(context, &mut buffer)?.is_pending() {
                ready!(self.liveness_deadline.as_mut().poll(context));
                if !std::mem::take(&mut self.is_peer_active) {
                    return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
                }
                self.liveness_deadline.set(sleep(LIVENESS_INTERVAL));
                continue;
            }
            self.is_peer_active = true;
            let (mut length, pong_ranges) = (buffer.filled().len(), self.frames.inspect_frames(buffer.filled())?);
            for range in pong_ranges.iter().rev() {
                bytes.copy_within(range.end..length, range.start);
                length -= range.len();
            }
            if length > 0 || pong_ranges.is_empty() {
                return Poll::Ready(Ok(length));
            }
        }
    }
}

impl<S: AsyncWrite + Unpin> futures::AsyncWrite for TrackedStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write(context, bytes))?;
        // A slow reader sees a ping only after everything before it.
        self.is_peer_active |= byte_count > PING_FRAME_BYTES;
        Poll::Ready(Ok(byte_count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Follows the bytes that one connection receives.
struct FrameTracker {
    /// That of the current message.
    reservation: Reservation,
    complete_messages: mpsc::UnboundedSender<Result<Reservation, String>>,
    refused_frame: Option<RefusedFrame>,
    max_message_bytes: usize,
    partial_header: Vec<u8>,
    remaining_payload_bytes: usize,
    /// The declared length of the current message's frames so far.
    message_bytes: usize,
    is_last_frame: bool,
    is_pong: bool,
}

impl FrameTracker {
    fn new(reservation: Reservation, max_message_bytes: usize) -> (Self, MessageReservations) {
        let (complete_messages, reservations) = mpsc::unbounded_channel();
        let tracker = Self {
            reservation,
            complete_messages,
            refused_frame: None,
            max_message_bytes,
            partial_header: Vec::new(),
            remaining_payload_bytes: 0,
            message_bytes: 0,
            is_last_frame: false,
            is_pong: false,
        };
        (tracker, reservations)
    }

    /// Returns the ranges of `bytes` that belong to pongs. An error means that the connection must close.
    fn inspect_frames(&mut self, mut bytes: &[u8]) -> io::Result<Vec<Range<usize>>> {
        let (total_length, mut pong_ranges) = (bytes.len(), Vec::<Range<usize>>::new());
        while let Some(&byte) = bytes.first() {
            let payload_length = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= payload_length;
            if payload_length == 0 && self.partial_header.is_empty() {
                self.is_pong = byte & OPCODE_MASK == u8::from(OpCode::Pong);
            }
            if self.is_pong {
                let offset = total_length - bytes.len();
                let start = pong_ranges.pop_if(|last| last.end == offset).map_or(offset, |last| last.start);
                pong_ranges.push(start..offset + payload_length.max(1));
            }
            let payload = &bytes[..payload_length];
            bytes = &bytes[payload_length.max(1)..];
            if payload_length == 0 {
                self.push_header_byte(byte)?;
            }
            if let Some(frame) = self.refused_frame.take() {
                let payload = if frame.is_fatal { bytes } else { payload };
                self.continue_refusal(frame, payload)?;
            }
            if self.remaining_payload_bytes == 0 && std::mem::take(&mut self.is_last_frame) {
                self.message_bytes = 0;
                self.complete_messages.send(Ok(self.reservation.take_bytes())).ok();
            }
        }
        Ok(pong_ranges)
    }

    fn continue_refusal(&mut self, mut frame: RefusedFrame, payload: &[u8]) -> io::Result<()> {
        frame.masked_prefix.extend(payload.iter().take(REFUSED_PREFIX_BYTES - frame.masked_prefix.len()));
        if !frame.is_fatal && self.remaining_payload_bytes > 0 {
            self.refused_frame = Some(frame);
            return Ok(());
        }
        Codec::apply_mask(&frame.header, &mut frame.masked_prefix);
        self.complete_messages.send(Err(format_refusal(&frame.masked_prefix, frame.error.clone()))).ok();
        if frame.is_fatal { Err(io::Error::other(frame.error)) } else { Ok(()) }
    }

    fn push_header_byte(&mut self, byte: u8) -> io::Result<()> {
        self.partial_header.push(byte);
        let parsed = Codec::new().decode_header(&self.partial_header).map_err(io::Error::other)?;
        let Parsing::Done { value: header, .. } = parsed else { return Ok(()) };
        self.partial_header.clear();
        self.remaining_payload_bytes = header.payload_len();
        if header.opcode().is_control() {
            return Ok(());
        }
        let (error, is_fatal) = if self.message_bytes + header.payload_len() > self.max_message_bytes {
            // soketto skips an oversized message of one frame. After a fragmented one, it skips too many bytes.
            (reject_too_big_request(self.max_message_bytes as u32), !header.is_fin() || self.message_bytes > 0)
        } else if let Err(error) = self.reservation.add_bytes(FRAME_OVERHEAD_BYTES + header.payload_len()) {
            (error.0, true)
        } else {
            self.message_bytes += header.payload_len();
            self.is_last_frame = header.is_fin();
            return Ok(());
        };
        self.refused_frame = Some(RefusedFrame { header, error, masked_prefix: Vec::new(), is_fatal });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_memory::create_memory;

    const MEBIBYTE: usize = 1 << 20;
    const LAST_TEXT_FRAME: u8 = 0x81;
    const FIRST_TEXT_FRAME: u8 = 0x01;
    const LAST_CONTINUATION_FRAME: u8 = 0x80;

    fn encode_header(first_byte: u8, payload_length: usize) -> Vec<u8> {
        [&[first_byte, 0xff][..], &(payload_length as u64).to_be_bytes(), &[0; 4]].concat()
    }

    fn encode_frame(first_byte: u8, payload_length: usize) -> Vec<u8> {
        [encode_header(first_byte, payload_length), vec![0xff; payload_length]].concat()
    }

    #[test]
    fn a_message_counts_from_its_header_until_its_call_ends() {
        let memory = create_memory(3 * MEBIBYTE);
        let (mut tracker, mut reservations) = FrameTracker::new(memory.create_reservation(), 2 * MEBIBYTE);
        let has_capacity = || memory.create_reservation().add_bytes(2 * MEBIBYTE).is_ok();
        let header = [encode_frame(LAST_TEXT_FRAME, 5), encode_header(LAST_TEXT_FRAME, 2 * MEBIBYTE)].concat();
        header.chunks(3).for_each(|bytes| drop(tracker.inspect_frames(bytes).unwrap()));
        assert!(!has_capacity());
        tracker.inspect_frames(&vec![0; 2 * MEBIBYTE]).unwrap();
        drop(reservations.try_recv().unwrap());
        assert!(!has_capacity());
        drop(reservations.try_recv().unwrap());
        assert!(has_capacity());

        tracker.inspect_frames(&encode_frame(LAST_TEXT_FRAME, 2 * MEBIBYTE)).unwrap();
        assert!(tracker.inspect_frames(&encode_header(LAST_TEXT_FRAME, 2 * MEBIBYTE)).is_err());
    }

    #[test]
    fn closes_the_connection_only_if_frame_boundaries_would_be_lost() {
        let (mut tracker, mut reservations) =
            FrameTracker::new(create_memory(2 * MEBIBYTE).create_reservation(), MEBIBYTE);
        tracker.inspect_frames(&encode_frame(LAST_TEXT_FRAME, 3 * MEBIBYTE)).unwrap();
        assert!(reservations.try_recv().unwrap().is_err() && reservations.is_empty());
        tracker.inspect_frames(&encode_frame(FIRST_TEXT_FRAME, MEBIBYTE)).unwrap();
        assert!(tracker.inspect_frames(&encode_frame(LAST_CONTINUATION_FRAME, 1)).is_err());
    }
}
