//! Whose share of a saturated chain a submission uses.

use std::net::IpAddr;

/// An IPv4 address or an IPv6 /64. The default stands for this node and its replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(u64);

impl From<IpAddr> for ClientId {
    fn from(address: IpAddr) -> Self {
        // An IPv4 address takes a prefix in the multicast range, which no client has.
        Self(match address.to_canonical() {
            IpAddr::V4(address) => 0xff << 56 | u64::from(address.to_bits()),
            IpAddr::V6(address) => (address.to_bits() >> 64) as u64,
        })
    }
}

impl ClientId {
    /// Returns an evenly distributed number below `bucket_count`.
    pub(crate) fn select_bucket(self, bucket_count: usize) -> usize {
        (((self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * bucket_count as u64) >> 32) as usize
    }
}

/// Who submits transactions, and what the node may do with them.
#[derive(Clone, Copy, Debug, Default)]
pub struct SubmitOptions {
    pub client: ClientId,
    /// Refuses a transaction that would have to wait for a lower nonce.
    pub refuses_gaps: bool,
    /// Lets a saturated chain queue transactions unchecked. Their result is [`crate::AdmissionError::Deferred`].
    pub allows_deferral: bool,
}
