//! What the command's processes have in common: how they print and start threads, how they check a script before
//! they start it, and which directories they trust.

pub mod own;
pub mod print;
mod script;
pub mod thread;

pub use script::check_line_ends;
