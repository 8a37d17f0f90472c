//! History on a simulated disk, compared with the blocks that were appended to it.

mod blocks;
mod fixture;
mod outbox;
mod past_state;
mod releases;
