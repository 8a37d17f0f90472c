//! Checks that no node reported a block as final before the base layer could have finalized it.

use foldhash::HashMap;
use interlane_primitives::{ChainId, Height};

use crate::record::{FinalityClaim, Invariant, Violations};
use crate::signing::Signer;

/// Each rise of the finalized height, with the Unix time in milliseconds of the header that first stated it.
///
/// A header's timestamp precedes the votes for it, so the time is a lower bound, however late the runner saw it.
#[derive(Clone, Debug, Default)]
pub struct FinalityTimes(pub Vec<(Height, u64)>);

/// Compares the clients' first report of each block with the finality of its commitment.
pub(super) struct FinalityComparison {
    times: FinalityTimes,
    latest_origin_ms: u64,
    /// The Unix time in milliseconds, moved later by the error that the clocks may have.
    report_times_ms: HashMap<(ChainId, u64), i64>,
}

impl FinalityComparison {
    /// `latest_origin_ms` is the latest reading of any validator's clock at the clients' time 0.
    pub fn new(times: FinalityTimes, latest_origin_ms: u64) -> Self {
        Self { times, latest_origin_ms, report_times_ms: HashMap::default() }
    }

    /// Adds `claims`, which must precede their blocks.
    pub fn add_claims(&mut self, claims: &[FinalityClaim], signer: &Signer) {
        for claim in claims {
            let time_ms = self.latest_origin_ms as i64 + claim.time_us.div_euclid(1000) + 1;
            let block = (signer.get_chain_id(claim.chain), claim.number);
            self.report_times_ms
                .entry(block)
                .and_modify(|first_ms| *first_ms = time_ms.min(*first_ms))
                .or_insert(time_ms);
        }
    }

    /// Checks block `number` of `chain`, which the base block at `height` committed.
    pub fn compare_block(&mut self, chain: ChainId, number: u64, height: Height, violations: &mut Violations) {
        let Some(report_time_ms) = self.report_times_ms.remove(&(chain, number)) else { return };
        let index = self.times.0.partition_point(|&(finalized_height, _)| finalized_height < height);
        let problem = match self.times.0.get(index).map(|&(_, time_ms)| time_ms as i64 - report_time_ms) {
            Some(..=0) => return,
            Some(lead_ms) => format!(
                "at least {lead_ms} ms before height {height} was finalized, unless a client's clock is behind a validator's"
            ),
            None => format!("and the runner saw no header that finalizes height {height}"),
        };
        violations.add(
            Invariant::NoReportBeforeFinality,
            format!("block {number} of chain {chain} was reported as final {problem}"),
        );
    }
}
