//! The crate's error type.

use std::{io, path::PathBuf};

/// Returns a [`NodeError::Configuration`] with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err($crate::NodeError::Configuration(format!($($message)*)));
        }
    };
}

/// Why a node or a network could not be configured or started.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot access {path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error("malformed {path}: {cause}")]
    Malformed { path: PathBuf, cause: String },
    #[error("{0}")]
    Configuration(String),
    #[error("invalid genesis: {0}")]
    Genesis(interlane_settlement::ConfigurationError),
    #[error(transparent)]
    NetworkFile(#[from] interlane_rpc_types::NetworkFileError),
    #[error("cannot start {component}: {cause}")]
    Start { component: String, cause: String },
    #[error("{0}")]
    Stopped(String),
}

impl NodeError {
    /// Returns a function that converts the start-up error of `component`.
    pub(crate) fn for_component<E: std::fmt::Display>(component: &str) -> impl FnOnce(E) -> Self {
        move |error| Self::Start { component: component.to_owned(), cause: error.to_string() }
    }

    /// Returns a function that converts an error of an operation on `path`.
    pub(crate) fn for_path(path: &std::path::Path) -> impl FnOnce(io::Error) -> Self {
        |error| Self::File { path: path.to_owned(), error }
    }

    /// Returns a function that converts an error in the contents of `path`.
    pub(crate) fn for_contents<E: std::fmt::Display>(path: &std::path::Path) -> impl FnOnce(E) -> Self {
        |error| Self::Malformed { path: path.to_owned(), cause: error.to_string() }
    }
}
