//! What the wallets of one client are doing, for its progress lines.

use std::collections::BTreeMap;

use crate::record::Counters;

/// The wallets' open connections, and their events since the last progress line.
#[derive(Default)]
pub struct WalletActivity {
    /// By process index.
    connection_counts: BTreeMap<usize, usize>,
    pub peak_connection_count: usize,
    recent_counters: Counters,
}

impl WalletActivity {
    pub fn add_report(&mut self, process_index: usize, connection_count: usize, counters: Counters) {
        self.connection_counts.insert(process_index, connection_count);
        self.peak_connection_count = self.peak_connection_count.max(self.count_connections());
        self.recent_counters.merge(counters);
    }

    fn count_connections(&self) -> usize {
        self.connection_counts.values().sum()
    }

    /// Returns the open connections, and the rate of each event in the `interval_s` since the previous call.
    pub fn take_summary(&mut self, interval_s: f64) -> String {
        let counters = std::mem::take(&mut self.recent_counters);
        let describe_rate = |(name, count): (&str, u64)| {
            let name = name.trim_start_matches("eth_").trim_start_matches("wallet_");
            format!("{name} {:.0}", count as f64 / interval_s)
        };
        let rates = Vec::from_iter(counters.iter_counts().filter(|&(_, count)| count > 0).map(describe_rate));
        format!("{} connections; per second: {}", self.count_connections(), rates.join(", "))
    }
}
