//! Finalized blocks, receipts and their indexes.
