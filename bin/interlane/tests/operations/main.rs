//! Operates networks of real processes through the command line.

mod damage;
mod deployment;
mod devnet;
mod load;
mod program;
mod rules;
mod upgrade;
