//! A cluster's file and its credentials: reading them, checking them, and making them.

mod credentials;
mod delegation;
mod file;
mod ids;
mod init;
mod replace;
mod rules;
mod tls;

pub use credentials::{Credentials, Grant, SERVER_NAME, role_name};
pub use delegation::Delegated;
pub use file::{Cluster, Domain, EventSettings, Registrar, Relay};
pub use init::{CLUSTER_FILE, DomainPlan, add_domain, add_reader, init, revoke, revoke_reader};
pub use replace::replace_file;
pub use rules::{Mistake, check, check_name};
