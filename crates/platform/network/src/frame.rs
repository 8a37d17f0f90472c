//! The multiplexing format. An encrypted record holds one or more chunks, each a [`ChunkHeader`] and a part of one
//! frame's payload. An empty record is a heartbeat.

use std::{collections::BTreeMap, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};

use crate::budget::{Budget, Reservation};

/// Encoded size of one request.
pub const MAX_REQUEST_BYTES: usize = 16 << 20;
/// Encoded size of one response or subscription item.
pub const MAX_RESPONSE_BYTES: usize = 64 << 20;
/// A record is sent once it has this size. It bounds the time for which one method delays another.
pub(crate) const CHUNK_BYTES: usize = 64 << 10;
pub(crate) const MAX_RECORD_BYTES: u32 = 2 * CHUNK_BYTES as u32 + 64;
/// A publisher waits while this many bytes of its items have not been read by the subscriber.
pub(crate) const SUBSCRIPTION_WINDOW_BYTES: usize = 4 * CREDIT_BYTES;
/// The part of the window that one [`Kind::Credit`] frame returns.
pub(crate) const CREDIT_BYTES: usize = 2 << 20;
/// The memory that a queued frame takes besides its payload.
const FRAME_OVERHEAD_BYTES: usize = 128;
/// Incomplete frames of one connection. It exceeds the number of methods.
const MAX_PARTIAL_FRAME_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    // From the dialer.
    Notify,
    Call,
    Subscribe,
    Credit,
    Unsubscribe,
    // From the listener.
    Response,
    RequestError,
    End,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChunkHeader {
    pub kind: Kind,
    pub method: u16,
    pub stream_id: u64,
    pub is_last: bool,
    pub length: u32,
}

pub(crate) struct Frame {
    pub kind: Kind,
    pub method: u16,
    /// Identifies a call or subscription within its connection.
    pub stream_id: u64,
    pub payload: Bytes,
}

impl Frame {
    /// Returns what the frame counts against queue limits and subscription windows.
    pub fn get_cost(&self) -> usize {
        self.payload.len() + FRAME_OVERHEAD_BYTES
    }
}

pub(crate) fn create_protocol_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

/// Joins chunks into frames. Each method has at most one incomplete frame.
pub(crate) struct Reassembler {
    max_frame_bytes: usize,
    partial_payloads: BTreeMap<u16, BytesMut>,
    /// Covers `partial_payloads`.
    reservation: Reservation,
}

impl Reassembler {
    pub fn new(max_frame_bytes: usize, budget: &Budget) -> Self {
        Self { max_frame_bytes, partial_payloads: BTreeMap::new(), reservation: budget.create_reservation() }
    }

    /// Removes one chunk from `record`, and returns the frame that it completes.
    pub fn read_chunk(&mut self, record: &mut Bytes) -> io::Result<Option<Frame>> {
        let ChunkHeader { kind, method, stream_id, is_last, length } =
            ChunkHeader::deserialize_reader(&mut record.reader())?;
        if length as usize > record.len() {
            return Err(create_protocol_error(format!("chunk has {length} bytes, its record has {}", record.len())));
        }
        let payload = record.split_to(length as usize);
        let partial_payload = self.partial_payloads.remove(&method);
        let payload = if !is_last || partial_payload.is_some() {
            let mut partial_payload = partial_payload.unwrap_or_default();
            partial_payload.extend_from_slice(&payload);
            if !self.reservation.try_grow(payload.len()) {
                return Err(io::ErrorKind::OutOfMemory.into());
            }
            if partial_payload.len() > self.max_frame_bytes || self.reservation.size_bytes() > 2 * self.max_frame_bytes
            {
                return Err(create_protocol_error(format!(
                    "frame of method {method} exceeds {} bytes",
                    self.max_frame_bytes
                )));
            }
            if !is_last {
                if self.partial_payloads.len() >= MAX_PARTIAL_FRAME_COUNT {
                    return Err(create_protocol_error(format!(
                        "more than {MAX_PARTIAL_FRAME_COUNT} incomplete frames"
                    )));
                }
                self.partial_payloads.insert(method, partial_payload);
                return Ok(None);
            }
            self.reservation.shrink(partial_payload.len());
            partial_payload.freeze()
        } else {
            // A slice would keep the whole record allocated, which the frame's cost does not count.
            Bytes::copy_from_slice(&payload)
        };
        Ok(Some(Frame { kind, method, stream_id, payload }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_chunk(method: u16, is_last: bool, length: u32, payload: &[u8]) -> Bytes {
        let header = ChunkHeader { kind: Kind::Notify, method, stream_id: 0, is_last, length };
        [&borsh::to_vec(&header).unwrap(), payload].concat().into()
    }

    #[test]
    fn refuses_truncated_chunks() {
        let chunk = encode_chunk(1, true, 4, b"four");
        for length in 0..chunk.len() {
            assert!(
                Reassembler::new(10, &Budget::default()).read_chunk(&mut chunk.slice(..length)).is_err(),
                "length {length}"
            );
        }
    }

    #[test]
    fn frame_does_not_retain_its_record() {
        let record = encode_chunk(1, true, 1, &[0; CHUNK_BYTES]);
        let frame = Reassembler::new(10, &Budget::default()).read_chunk(&mut record.clone()).unwrap().unwrap();
        assert!(record.is_unique());
        assert_eq!(frame.payload, [0][..]);
    }

    #[test]
    fn bounds_the_count_of_empty_incomplete_frames() {
        let mut reassembler = Reassembler::new(10, &Budget::default());
        let error_index =
            (0..=u16::MAX).position(|method| reassembler.read_chunk(&mut encode_chunk(method, false, 0, &[])).is_err());
        assert_eq!(error_index, Some(MAX_PARTIAL_FRAME_COUNT));
    }

    #[test]
    fn bounds_one_frame_and_the_sum_of_incomplete_frames() {
        for methods in [&[1, 1][..], &[1, 2, 3, 4]] {
            let mut reassembler = Reassembler::new(10, &Budget::default());
            let error_index = methods
                .iter()
                .position(|&method| reassembler.read_chunk(&mut encode_chunk(method, false, 6, &[0; 6])).is_err());
            assert_eq!(error_index, Some(methods.len() - 1));
        }
    }
}
