//! What the three parts share: the stores, the forms of their records, and careful file operations.
//!
//! Nothing here knows of a writer's calls or of a rollback's verdict.

pub mod account;
pub mod attributes;
pub mod checksums;
pub mod directory_times;
pub mod disk;
pub mod identity;
pub mod intent_log;
pub mod link_record;
pub mod listing_order;
pub mod locks;
pub mod looks;
pub mod nfs_cache;
pub mod notes;
pub mod old_file;
pub mod open_list;
pub mod parking;
pub mod plan;
pub mod record;
pub mod replay_marks;
pub mod scope;
pub mod store;
pub mod trail;
