//! Faults on the real lab, under 10,000 messages a second a rank.
//!
//! Each job is judged twice: by `causeway check`, and by the record that the program keeps for
//! itself. A test requires only what is promised whenever its fault lands, so load cannot fail it.
//! The ignored tests are the rest of the matrix, the long ones and the soak; `scripts/faults` runs all.

mod cluster;
mod cuts;
mod endings;
mod hosts;
mod load;
mod phases;
mod promises;
mod registrars;
mod soak;
mod spawns;
