//! Measures the round trips that the proxies achieve during a run.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::LinkDelay;
use crate::report::statistics::LatencySummary;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// Timers have a resolution of 1 ms, and each of a round trip's four wake-ups may wait for a core.
const MAX_EXCESS_MS: f64 = 5.0;

/// The stated and the achieved round trip between two zones.
#[derive(Clone, Debug, Serialize)]
pub struct RoundTrip {
    pub zones: [usize; 2],
    pub rtt_ms: f64,
    pub jitter_ms: f64,
    pub achieved_ms: Option<LatencySummary>,
}

impl RoundTrip {
    /// Summarizes `samples_ms` of the link between `zones`.
    pub fn new(zones: [usize; 2], LinkDelay { rtt_ms, jitter_ms }: LinkDelay, samples_ms: Vec<f64>) -> Self {
        Self { zones, rtt_ms, jitter_ms, achieved_ms: LatencySummary::compute(&samples_ms.into_iter().collect()) }
    }

    /// Returns whether the median is the stated round trip, or exceeds it by no more than jitter and timers explain.
    pub fn is_achieved(&self) -> bool {
        let range_ms = self.rtt_ms..=self.rtt_ms + self.jitter_ms + MAX_EXCESS_MS;
        self.achieved_ms.is_some_and(|achieved| range_ms.contains(&achieved.p50.0))
    }
}

/// Returns to each connection what it sends.
pub async fn serve_echo(listener: TcpListener) {
    while let Ok((mut stream, _)) = listener.accept().await {
        tokio::spawn(async move {
            stream.set_nodelay(true)?;
            let (mut reader, mut writer) = stream.split();
            tokio::io::copy(&mut reader, &mut writer).await
        });
    }
}

/// Passes the time of one echo after another from `address` to `record_sample`, in milliseconds.
pub async fn measure_round_trips(address: SocketAddr, mut record_sample: impl FnMut(f64)) -> io::Result<()> {
    let mut stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    // The first echo includes the handshake.
    for is_sample in std::iter::once(false).chain(std::iter::repeat(true)) {
        let start = Instant::now();
        stream.write_u8(0).await?;
        stream.read_u8().await?;
        if is_sample {
            record_sample(start.elapsed().as_secs_f64() * 1000.0);
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
    Ok(())
}
