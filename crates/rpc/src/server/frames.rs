//! Reserves the memory of WebSocket messages from their frame headers.
//!
//! soketto, which jsonrpsee reads messages with, allocates and fills a frame's declared length before the payload
//! arrives. So counting received bytes would let a 14-byte header take `max_request_bytes`.

use std::io;

use soketto::Parsing;
use soketto::base::Codec;

use crate::memory::Reservation;

/// Counted for each frame, so that empty messages are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 16;

/// Follows the bytes that one connection receives.
pub(super) struct FrameTracker {
    reservation: Reservation,
    max_message_bytes: usize,
    /// Whether a frame may have begun before the upgrade, which would leave the frame boundaries unknown.
    has_early_frame: bool,
    partial_header: Vec<u8>,
    remaining_payload_bytes: usize,
    /// The declared length of the current message's frames so far.
    message_bytes: usize,
    is_last_frame: bool,
}

impl FrameTracker {
    pub fn new(reservation: Reservation, max_message_bytes: usize) -> Self {
        Self {
            reservation,
            max_message_bytes,
            has_early_frame: false,
            partial_header: Vec::new(),
            remaining_payload_bytes: 0,
            message_bytes: 0,
            is_last_frame: false,
        }
    }

    /// Takes bytes from before the upgrade. No valid frame begins with a printable character, a tab or a line end.
    pub fn inspect_http(&mut self, bytes: &[u8]) {
        let can_begin_frame = |byte: &u8| matches!(byte, 0..=2 | 0x80..=0x82 | 0x88..=0x8a);
        self.has_early_frame |= bytes.iter().fold(false, |is_found, byte| is_found | can_begin_frame(byte));
    }

    /// Takes bytes from after the upgrade. An error means that the connection must close.
    pub fn inspect_frames(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        if self.has_early_frame {
            return Err(io::Error::other("a WebSocket frame preceded the end of the handshake"));
        }
        while let Some(&byte) = bytes.first() {
            let payload_length = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= payload_length;
            bytes = &bytes[payload_length.max(1)..];
            if payload_length == 0 {
                self.push_header_byte(byte)?;
            }
            if self.remaining_payload_bytes == 0 && std::mem::take(&mut self.is_last_frame) {
                self.message_bytes = 0;
                self.reservation.hold_until_answered();
            }
        }
        Ok(())
    }

    fn push_header_byte(&mut self, byte: u8) -> io::Result<()> {
        self.partial_header.push(byte);
        let parsed = Codec::new().decode_header(&self.partial_header).map_err(io::Error::other)?;
        let Parsing::Done { value: header, .. } = parsed else { return Ok(()) };
        self.partial_header.clear();
        self.remaining_payload_bytes = header.payload_len();
        if header.opcode().is_control() {
            return Ok(());
        } else if self.message_bytes + header.payload_len() > self.max_message_bytes {
            // soketto skips an oversized message of one frame. After a fragmented one, it skips too many bytes.
            let is_skipped = header.is_fin() && self.message_bytes == 0;
            return if is_skipped { Ok(()) } else { Err(io::Error::other("a message exceeds max_request_bytes")) };
        }
        self.message_bytes += header.payload_len();
        self.is_last_frame = header.is_fin();
        self.reservation.add_bytes(FRAME_OVERHEAD_BYTES + header.payload_len()).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::MemoryBudget;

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
        let memory = MemoryBudget::new(3 * MEBIBYTE).add_connection();
        let mut tracker = FrameTracker::new(memory.create_reservation(), 2 * MEBIBYTE);
        let has_capacity = || memory.create_reservation().add_bytes(2 * MEBIBYTE).is_ok();
        let header = [encode_frame(LAST_TEXT_FRAME, 5), encode_header(LAST_TEXT_FRAME, 2 * MEBIBYTE)].concat();
        header.chunks(3).for_each(|bytes| tracker.inspect_frames(bytes).unwrap());
        assert!(!has_capacity());
        tracker.inspect_frames(&vec![0; 2 * MEBIBYTE]).unwrap();
        memory.release_message();
        assert!(!has_capacity());
        memory.release_message();
        assert!(has_capacity());

        tracker.inspect_frames(&encode_frame(LAST_TEXT_FRAME, 2 * MEBIBYTE)).unwrap();
        assert!(tracker.inspect_frames(&encode_header(LAST_TEXT_FRAME, 2 * MEBIBYTE)).is_err());
    }

    #[test]
    fn closes_the_connection_only_if_frame_boundaries_would_be_lost() {
        let budget = MemoryBudget::new(2 * MEBIBYTE);
        let create_tracker = || FrameTracker::new(budget.add_connection().create_reservation(), MEBIBYTE);
        let mut tracker = create_tracker();
        tracker.inspect_http(b"GET / HTTP/1.1\r\n\r\n");
        tracker.inspect_frames(&encode_frame(LAST_TEXT_FRAME, 3 * MEBIBYTE)).unwrap();
        tracker.inspect_frames(&encode_frame(FIRST_TEXT_FRAME, MEBIBYTE)).unwrap();
        assert!(tracker.inspect_frames(&encode_frame(LAST_CONTINUATION_FRAME, 1)).is_err());

        let mut tracker = create_tracker();
        tracker.inspect_http(&[LAST_TEXT_FRAME]);
        assert!(tracker.inspect_frames(&[]).is_err());
    }
}
