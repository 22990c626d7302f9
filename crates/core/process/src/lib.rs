//! What the command's processes have in common: how they print and start threads, what they do before they start
//! a program, and which directories they trust.

mod descriptors;
mod open;
pub mod own;
pub mod print;
mod script;
pub mod thread;

pub use descriptors::withhold_descriptors;
pub use open::open_without_links;
pub use script::check_line_ends;
