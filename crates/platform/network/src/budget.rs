//! Bounds the memory that a group of connections buffers together.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

const MAX_SHARED_BYTES: usize = 512 << 20;
/// A buffer may always have this size, so light connections keep working while others exhaust the budget.
const GUARANTEED_BYTES: usize = 1 << 20;

/// The bytes that the connections of one group buffer.
#[derive(Clone, Default)]
pub(crate) struct Budget(Arc<AtomicUsize>);

/// One buffer's part of a [`Budget`]. Dropping it releases that part.
#[derive(Default)]
pub(crate) struct Reservation {
    budget: Budget,
    size_bytes: usize,
}

impl Budget {
    pub fn create_reservation(&self) -> Reservation {
        Reservation { budget: self.clone(), size_bytes: 0 }
    }
}

impl Reservation {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns `false`, and reserves nothing, if the budget does not cover `byte_count` more bytes.
    #[must_use]
    pub fn try_grow(&mut self, byte_count: usize) -> bool {
        self.size_bytes += byte_count;
        let shared_bytes = self.budget.0.fetch_add(byte_count, Relaxed) + byte_count;
        let fits = self.size_bytes <= GUARANTEED_BYTES || shared_bytes <= MAX_SHARED_BYTES;
        if !fits {
            self.shrink(byte_count);
        }
        fits
    }

    pub fn shrink(&mut self, byte_count: usize) {
        self.size_bytes -= byte_count;
        self.budget.0.fetch_sub(byte_count, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.size_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exhausted_budget_refuses_only_large_buffers() {
        let budget = Budget::default();
        let (mut first, mut second) = (budget.create_reservation(), budget.create_reservation());
        assert!(first.try_grow(MAX_SHARED_BYTES));
        assert!(second.try_grow(GUARANTEED_BYTES));
        assert!(!second.try_grow(1));
        drop(first);
        assert!(second.try_grow(MAX_SHARED_BYTES - GUARANTEED_BYTES));
    }
}
