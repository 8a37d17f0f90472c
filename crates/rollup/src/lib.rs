//! Operator and verifier node.
