//! The inode numbers of the view's own making.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use super::Node;
use crate::protocol::Stat;
use crate::remote::replies::waypoint;

/// A file's number changes with its contents, so the kernel may keep its pages for as long as it likes.
pub fn stat_of(path: &Path, node: &Node) -> Stat {
    let number = |version| BuildHasherDefault::<DefaultHasher>::default().hash_one((path, version));
    let (stat, inode) = match node {
        Node::Code(stat, code_file) => (
            *stat,
            BuildHasherDefault::<DefaultHasher>::default().hash_one((stat.version(), code_file)),
        ),
        Node::Copy(stat, _) => (*stat, number(Some(stat.version()))),
        // The node's users and groups mean nothing at home.
        Node::Own(stat) => {
            (Stat { owner: None, group: None, ..*stat }, number(Some(stat.version())))
        }
        Node::Directory(stat) => (*stat, number(None)),
        Node::Link(contents) => {
            let link =
                Stat { mode: libc::S_IFLNK | 0o777, size: contents.len() as u64, ..waypoint(path) };
            (link, BuildHasherDefault::<DefaultHasher>::default().hash_one((path, contents)))
        }
        Node::Target => unreachable!("targets have their own volume"),
    };
    Stat { device: 0, inode, ..stat }
}
