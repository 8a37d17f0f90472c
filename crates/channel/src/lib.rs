//! Send, delivery and return rules of cross-chain channels.
