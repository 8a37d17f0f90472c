//! Base-layer state transition: slots, epochs, commitments, supply and reorgs.
