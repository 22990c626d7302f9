//! What the command's processes have in common: how they print and start threads, and how they check a script before they start it.

pub mod print;
mod script;
pub mod thread;

pub use script::check_line_ends;
