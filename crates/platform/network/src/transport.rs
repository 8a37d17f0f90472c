//! Moves frames over one established connection, in both directions, and detects a dead peer.

use std::{
    convert::Infallible,
    io,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Buf;
use interlane_runtime::Runtime;

use crate::{
    frame::{CHUNK_BYTES, ChunkHeader, Frame, Reassembler},
    handshake::Session,
    outbox::Outbox,
};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Counting intervals, instead of comparing times, keeps a process that was itself paused from blaming its peers.
const MAX_SILENT_INTERVAL_COUNT: u32 = 4;

/// Both directions run in one task. During a bulk transfer its direction is always ready, and would starve the other.
async fn yield_after_full_record(length: usize) {
    let mut should_yield = length >= CHUNK_BYTES;
    let poll_once = |context: &mut Context<'_>| match std::mem::take(&mut should_yield) {
        true => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
        false => Poll::Ready(()),
    };
    std::future::poll_fn(poll_once).await;
}

/// Runs the connection until it fails, and returns the cause. `record_full_chunk` gets a chunk's method.
pub(crate) async fn exchange_frames(
    runtime: &Runtime,
    Session { mut sender, mut receiver }: Session,
    outbox: &Outbox,
    max_frame_bytes: usize,
    record_full_chunk: impl Fn(u16),
    mut handle_frame: impl FnMut(Frame) -> io::Result<()>,
) -> io::Result<Infallible> {
    let (silent_interval_count, needs_heartbeat) = (AtomicU32::new(0), AtomicBool::new(false));
    let write_records = async {
        loop {
            let record = outbox.take_record();
            if needs_heartbeat.swap(false, Relaxed) || !record.is_empty() {
                let length = record.len();
                sender.send(record).await.map_err(io::Error::other)?;
                yield_after_full_record(length).await;
            } else {
                outbox.writer_signal.notified().await;
            }
        }
    };
    let read_records = async {
        let received_bytes = metrics::counter!("interlane_network_received_bytes_total");
        let mut reassembler = Reassembler::new(max_frame_bytes, &outbox.budget);
        loop {
            let mut buffers =
                receiver.recv().await.map_err(|error| io::Error::other(format!("connection closed ({error})")))?;
            let mut record = buffers.copy_to_bytes(buffers.remaining());
            silent_interval_count.store(0, Relaxed);
            let length = record.len();
            received_bytes.increment(length as u64);
            while !record.is_empty() {
                if record.len() > CHUNK_BYTES
                    && let Ok(header) = ChunkHeader::deserialize(&mut &record[..])
                    && header.length as usize >= CHUNK_BYTES
                {
                    record_full_chunk(header.method);
                }
                if let Some(frame) = reassembler.read_chunk(&mut record)? {
                    handle_frame(frame)?;
                }
            }
            yield_after_full_record(length).await;
        }
    };
    let monitor_liveness = async {
        while silent_interval_count.fetch_add(1, Relaxed) < MAX_SILENT_INTERVAL_COUNT {
            runtime.sleep(HEARTBEAT_INTERVAL).await;
            needs_heartbeat.store(true, Relaxed);
            outbox.writer_signal.notify_one();
        }
        let silence = HEARTBEAT_INTERVAL * MAX_SILENT_INTERVAL_COUNT;
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("the peer sent nothing for {silence:?}")))
    };
    tokio::select! {
        biased;
        () = outbox.close_signal.notified() => Err(io::Error::other("connection closed locally")),
        result = monitor_liveness => result,
        result = write_records => result,
        result = read_records => result,
    }
}
