//! What a node of any role answers.

use borsh::{BorshDeserialize, BorshSerialize};

crate::define_methods! {
    900: GetReadiness => bool,
}

/// Call: whether the node has caught up and does its job. The reason stays private, because it can name local paths.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetReadiness;
