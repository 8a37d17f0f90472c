//! Limits that all clients share, and that no single client can exhaust for the others.
//!
//! One client may fill a limit, because an unlisted proxy is one client. A further quarter of the limit is then still
//! available to each client that holds at most 1/64 of it, and a second quarter to each that holds at most 1/1,024, up to
//! four units. See `journal/decisions/rpc-isolation.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use interlane_rpc_types::ErrorCode;

use crate::error::{Result, RpcError};

pub const RESERVE_DIVISOR: usize = 4;
const SHARE_DIVISOR: usize = 64;
const SMALL_SHARE_DIVISOR: usize = 1024;
const MAX_SMALL_SHARE: usize = 4;

/// What a [`Quota`] counts.
#[derive(Clone, Copy, Debug)]
pub enum Resource {
    Connections,
    BufferedBytes,
    WaitingCalls,
    Subscriptions,
    OutcomeStreams,
    Filters,
    Queries,
}

/// What one client holds of each [`Resource`], over all chains.
#[derive(Default)]
pub struct Usage([AtomicUsize; Resource::Queries as usize + 1]);

pub struct Quota {
    resource: Resource,
    limit: usize,
    used: AtomicUsize,
}

impl Quota {
    pub fn new(resource: Resource, limit: usize) -> Arc<Self> {
        Arc::new(Self { resource, limit, used: 0.into() })
    }

    /// Returns the amount that all clients hold.
    pub fn count_used(&self) -> usize {
        self.used.load(Ordering::Relaxed)
    }

    pub fn count_held(&self, usage: &Usage) -> usize {
        usage.0[self.resource as usize].load(Ordering::Relaxed)
    }

    /// Returns whether the client with `usage` may take `amount` from the reserve.
    pub fn is_within_share(&self, usage: &Usage, amount: usize) -> bool {
        self.count_held(usage) + amount <= self.limit.div_ceil(SHARE_DIVISOR)
    }

    fn is_within_limit(&self, usage: &Usage, used: usize, amount: usize) -> bool {
        // Connections are evicted instead, and bytes have an allowance for each connection.
        let has_second_reserve = !matches!(self.resource, Resource::Connections | Resource::BufferedBytes)
            && self.count_held(usage) + amount <= (self.limit / SMALL_SHARE_DIVISOR).min(MAX_SMALL_SHARE);
        let reserve_count = usize::from(self.is_within_share(usage, amount)) + usize::from(has_second_reserve);
        used + amount <= self.limit.saturating_add(reserve_count * (self.limit / RESERVE_DIVISOR))
    }

    /// Returns whether the client with `usage` has reached its limit, or half of the reserve is taken.
    pub fn is_nearly_exhausted(&self, usage: &Usage) -> bool {
        let used = self.used.load(Ordering::Relaxed);
        !self.is_within_limit(usage, used, 1) || used >= self.limit.saturating_add(self.limit / RESERVE_DIVISOR / 2)
    }

    /// Returns whether [`Self::try_add`] would succeed.
    pub fn has_capacity(&self, usage: &Usage, amount: usize) -> bool {
        self.is_within_limit(usage, self.used.load(Ordering::Relaxed), amount)
    }

    /// Counts `amount` for the client with `usage`, unless that exceeds the limit.
    pub fn try_add(&self, usage: &Usage, amount: usize) -> Result<()> {
        let add = |used: usize| self.is_within_limit(usage, used, amount).then(|| used + amount);
        self.used.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).map_err(|_| self.describe_refusal())?;
        usage.0[self.resource as usize].fetch_add(amount, Ordering::Relaxed);
        Ok(())
    }

    /// Counts `amount`, even beyond the limit.
    pub fn add(&self, usage: &Usage, amount: usize) {
        self.used.fetch_add(amount, Ordering::Relaxed);
        usage.0[self.resource as usize].fetch_add(amount, Ordering::Relaxed);
    }

    pub fn subtract(&self, usage: &Usage, amount: usize) {
        self.used.fetch_sub(amount, Ordering::Relaxed);
        usage.0[self.resource as usize].fetch_sub(amount, Ordering::Relaxed);
    }

    /// Counts one unit until the permit is dropped.
    pub fn acquire_permit(self: &Arc<Self>, usage: &Arc<Usage>) -> Result<Permit> {
        self.try_add(usage, 1)?;
        Ok(Permit { quota: self.clone(), usage: usage.clone() })
    }

    /// Like [`Self::acquire_permit`], even beyond the limit.
    pub fn force_permit(self: &Arc<Self>, usage: &Arc<Usage>) -> Permit {
        self.add(usage, 1);
        Permit { quota: self.clone(), usage: usage.clone() }
    }

    fn describe_refusal(&self) -> RpcError {
        let limit = self.limit;
        let cause = match self.resource {
            Resource::Connections => format!("the node already has max_connections = {limit} connections"),
            Resource::BufferedBytes => format!("requests and answers exceed max_buffered_bytes = {limit}"),
            Resource::WaitingCalls => format!("max_waiting_calls = {limit} calls are waiting for a receipt"),
            Resource::Subscriptions => format!("the chain already has {limit} subscriptions"),
            Resource::OutcomeStreams => format!("the chain already has {limit} streams of all transactions"),
            Resource::Filters => format!("the chain already has {limit} filters"),
            Resource::Queries => format!("{limit} queries are waiting"),
        };
        RpcError::new(ErrorCode::Overloaded, format!("overloaded, retry later: {cause}"))
    }
}

/// One unit of a [`Quota`].
pub struct Permit {
    quota: Arc<Quota>,
    usage: Arc<Usage>,
}

impl Permit {
    /// Counts the unit for the client with `usage` instead, unless that exceeds the limit.
    pub fn transfer(&mut self, usage: &Arc<Usage>) -> Result<()> {
        self.quota.subtract(&self.usage, 1);
        let result = self.quota.try_add(usage, 1);
        match result {
            Ok(()) => self.usage = usage.clone(),
            Err(_) => self.quota.add(&self.usage, 1),
        }
        result
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.quota.subtract(&self.usage, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acquire_all_permits(quota: &Arc<Quota>) -> Vec<Permit> {
        let usage = Arc::default();
        std::iter::from_fn(|| quota.acquire_permit(&usage).ok()).collect()
    }

    #[test]
    fn a_client_that_fills_the_limit_leaves_other_clients_their_share() {
        let quota = Quota::new(Resource::Connections, 4096);
        let permits: Vec<_> = (0..18).map(|_| acquire_all_permits(&quota)).collect();
        let counts: Vec<_> = permits.iter().map(Vec::len).collect();
        assert_eq!(counts, [&[4096][..], &[64; 16], &[0]].concat());
        drop(permits);
        assert_eq!(acquire_all_permits(&quota).len(), 4096);
    }

    #[test]
    fn filling_the_subscriptions_takes_hundreds_of_clients() {
        let quota = Quota::new(Resource::Subscriptions, 4096);
        let permits: Vec<_> = (0..274).map(|_| acquire_all_permits(&quota)).collect();
        assert_eq!(Vec::from_iter(permits.iter().map(Vec::len)), [&[4096][..], &[64; 16], &[4; 256], &[0]].concat());
    }
}
