//! Real commands change files under a real filter, and the journal takes the changes back.

mod archives;
mod changes;
mod clashes;
mod commits;
mod faults;
mod identities;
mod inputs;
mod job;
mod keeping;
mod locks;
mod outsiders;
