//! Groups of ranks on a network that misbehaves, in virtual time.

mod backlog;
mod group;
mod many_peers;
mod overload;
mod pairs;
mod seeded;
