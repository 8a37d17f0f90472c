//! Requests and subscriptions that nodes exchange.
