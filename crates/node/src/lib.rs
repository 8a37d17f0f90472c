//! Node configuration, assembly and local networks.
