//! Identifiers, messages, slots, commitments and their encodings.
