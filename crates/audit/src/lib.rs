//! Replay of the finalized log and promise checks.
