//! Index tree, mountain range and versioned state trie.
