//! Groups of ranks on a network that misbehaves, in virtual time.

mod backlog;
mod crowd;
mod group;
mod pairs;
mod seeded;
