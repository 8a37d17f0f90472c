//! The frames that wait to be written to one connection: one queue per method, served round-robin.

use std::collections::VecDeque;

use borsh::BorshSerialize;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    budget::{Budget, Reservation},
    frame::{CHUNK_BYTES, ChunkHeader, Frame},
};

struct MethodQueue {
    method: u16,
    frames: VecDeque<Frame>,
    queued_bytes: usize,
}

#[derive(Default)]
struct State {
    /// The queues that are not empty, in service order.
    queues: VecDeque<MethodQueue>,
    /// Covers every queued frame.
    reservation: Reservation,
    is_closed: bool,
}

pub(crate) struct Outbox {
    state: Mutex<State>,
    /// Also covers the connection's incomplete incoming frames.
    pub budget: Budget,
    /// Wakes the writer.
    pub writer_signal: Notify,
    /// Signalled by `close`.
    pub close_signal: Notify,
}

impl Outbox {
    pub fn new(budget: Budget) -> Self {
        let state = Mutex::new(State { reservation: budget.create_reservation(), ..State::default() });
        Self { state, budget, writer_signal: Notify::new(), close_signal: Notify::new() }
    }

    /// Queues `frame`, or returns `false` if its method already has `limit_bytes` queued or the budget is exhausted.
    pub fn push(&self, frame: Frame, limit_bytes: usize) -> bool {
        let mut state = self.state.lock();
        let State { queues, reservation, is_closed: false } = &mut *state else { return true };
        let queue = queues.iter_mut().find(|queue| queue.method == frame.method);
        if queue.as_ref().is_some_and(|queue| queue.queued_bytes >= limit_bytes)
            || !reservation.try_grow(frame.get_cost())
        {
            return false;
        }
        match queue {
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
        drop(state);
        self.writer_signal.notify_one();
        true
    }

    pub fn get_queued_bytes(&self, method: u16) -> usize {
        self.state.lock().queues.iter().find(|queue| queue.method == method).map_or(0, |queue| queue.queued_bytes)
    }

    /// Discards the frames of `stream_id`, apart from the first of a queue, which may be partly written.
    pub fn discard_stream(&self, stream_id: u64) {
        let State { queues, reservation, .. } = &mut *self.state.lock();
        for MethodQueue { frames, queued_bytes, .. } in queues {
            let mut is_first = true;
            frames.retain(|frame| {
                let is_kept = std::mem::take(&mut is_first) || frame.stream_id != stream_id;
                if !is_kept {
                    *queued_bytes -= frame.get_cost();
                    reservation.shrink(frame.get_cost());
                }
                is_kept
            });
        }
    }

    /// Discards the queued frames and every later one, and ends the connection.
    pub fn close(&self) {
        *self.state.lock() = State { is_closed: true, ..State::default() };
        self.close_signal.notify_one();
    }

    /// Removes the chunks of one record and returns its plaintext, which is empty if nothing is queued.
    pub fn take_record(&self) -> Vec<u8> {
        let mut record = Vec::new();
        let State { queues, reservation, .. } = &mut *self.state.lock();
        while record.len() < CHUNK_BYTES
            && let Some(mut queue) = queues.pop_front()
            && let Some(mut frame) = queue.frames.pop_front()
        {
            let mut released_bytes = frame.get_cost();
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
                released_bytes = chunk.len();
                queue.frames.push_front(frame);
            }
            queue.queued_bytes -= released_bytes;
            reservation.shrink(released_bytes);
            if !queue.frames.is_empty() {
                queues.push_back(queue);
            }
        }
        record
    }
}
