//! Groups of ranks on a network that misbehaves, in virtual time.

mod group;
mod pairs;
mod seeded;
