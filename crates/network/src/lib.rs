//! Authenticated requests and subscriptions between nodes.
