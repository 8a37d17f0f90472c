//! Replicated log on simplex consensus.
