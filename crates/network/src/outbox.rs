//! The frames that wait to be written to one connection: one queue per method, served round-robin.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicBool, Ordering},
};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::frame::{CHUNK_BYTES, ChunkHeader, Frame};

struct MethodQueue {
    method: u16,
    frames: VecDeque<Frame>,
    queued_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// The queues that are not empty, in service order.
    queues: Mutex<VecDeque<MethodQueue>>,
    /// Wakes the writer.
    pub writer_signal: Notify,
    is_closed: AtomicBool,
    /// Signalled by `close`.
    pub close_signal: Notify,
}

impl Outbox {
    /// Queues `frame`, or returns `false` if its method already has `limit_bytes` queued.
    pub fn push(&self, frame: Frame, limit_bytes: usize) -> bool {
        let mut queues = self.queues.lock();
        if self.is_closed.load(Ordering::SeqCst) {
            return true;
        }
        match queues.iter_mut().find(|queue| queue.method == frame.method) {
            Some(queue) if queue.queued_bytes >= limit_bytes => return false,
            Some(queue) => {
                queue.queued_bytes += frame.get_cost();
                queue.frames.push_back(frame);
            }
            None => queues.push_back(MethodQueue {
                method: frame.method,
                queued_bytes: frame.get_cost(),
                frames: [frame].into(),
            }),
        }
        drop(queues);
        self.writer_signal.notify_one();
        true
    }

    pub fn get_queued_bytes(&self, method: u16) -> usize {
        self.queues.lock().iter().find(|queue| queue.method == method).map_or(0, |queue| queue.queued_bytes)
    }

    /// Discards the queued frames and every later one, and ends the connection.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
        self.queues.lock().clear();
        self.close_signal.notify_one();
    }

    /// Removes the chunks of one record and returns its plaintext, which is empty if nothing is queued.
    pub fn take_record(&self) -> Vec<u8> {
        let mut record = Vec::new();
        let mut queues = self.queues.lock();
        while record.len() < CHUNK_BYTES
            && let Some(mut queue) = queues.pop_front()
            && let Some(mut frame) = queue.frames.pop_front()
        {
            queue.queued_bytes -= frame.get_cost();
            let chunk = frame.payload.split_to(frame.payload.len().min(CHUNK_BYTES));
            let Frame { kind, method, stream_id, .. } = frame;
            let header =
                ChunkHeader { kind, method, stream_id, is_last: frame.payload.is_empty(), length: chunk.len() as u32 };
            record.reserve(size_of::<ChunkHeader>() + chunk.len());
            header.serialize(&mut record).expect("writing to a vector cannot fail");
            record.extend_from_slice(&chunk);
            metrics::counter!("interlane_network_sent_bytes_total", "method" => method.to_string())
                .increment(chunk.len() as u64);
            if !header.is_last {
                queue.queued_bytes += frame.get_cost();
                queue.frames.push_front(frame);
            }
            if !queue.frames.is_empty() {
                queues.push_back(queue);
            }
        }
        record
    }
}
