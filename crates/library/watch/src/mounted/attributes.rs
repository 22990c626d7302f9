//! Access lists. They hold home's user and group numbers, and pass as they are.

use std::io;

use libc::{
    SYS_fgetxattr, SYS_fremovexattr, SYS_fsetxattr, SYS_getxattr, SYS_lgetxattr, SYS_lremovexattr,
    SYS_lsetxattr, SYS_removexattr, SYS_setxattr,
};
use rustix::fs::{AtFlags, XattrFlags};

use super::{ALIAS_PREFIX, Mounts};
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::thread::HERE;

pub(crate) const ATTRIBUTE_CALLS: [libc::c_long; 9] = [
    SYS_getxattr,
    SYS_lgetxattr,
    SYS_fgetxattr,
    SYS_setxattr,
    SYS_lsetxattr,
    SYS_fsetxattr,
    SYS_removexattr,
    SYS_lremovexattr,
    SYS_fremovexattr,
];

const NAMES: [&str; 2] = ["system.posix_acl_access", "system.posix_acl_default"];

/// Linux's `XATTR_SIZE_MAX`.
const VALUE_BYTES_MAX: u64 = 1 << 16;

impl Mounts {
    #[allow(non_upper_case_globals)]
    pub(super) fn access_list(
        &self,
        caller: &Caller,
        number: libc::c_long,
        [file, name, address, length, flags, _]: [u64; 6],
    ) -> Option<Answer> {
        let thread = caller.thread;
        let name = ATTRIBUTE_CALLS.contains(&number).then(|| thread.text(name).ok())??;
        let alias = format!("{ALIAS_PREFIX}{}", NAMES.iter().find(|known| name == **known)?);
        let path = match number {
            SYS_fgetxattr | SYS_fsetxattr | SYS_fremovexattr => thread.descriptor(file),
            _ => thread.path(HERE, file).ok()?,
        };
        // A symbolic link has no list, which the kernel can say.
        let follows = !matches!(number, SYS_lgetxattr | SYS_lsetxattr | SYS_lremovexattr);
        if !follows && path.is_symlink() {
            return None;
        }
        self.device(&path, AtFlags::empty())?;
        caller.hold()?;
        let length = length.min(VALUE_BYTES_MAX) as usize;
        let changed = match number {
            SYS_getxattr | SYS_lgetxattr | SYS_fgetxattr => {
                let mut bytes = vec![0; length];
                let read = rustix::fs::getxattr(path, alias, &mut bytes[..]);
                bytes.truncate(read.unwrap_or_default());
                return Some(Answer { bytes, address, ..Answer::of(read.map_err(Into::into)) });
            }
            SYS_setxattr | SYS_lsetxattr | SYS_fsetxattr => {
                let flags = XattrFlags::from_bits_retain(flags as u32);
                rustix::fs::setxattr(path, alias, &thread.read(address, length).ok()?, flags)
            }
            _ => rustix::fs::removexattr(path, alias),
        };
        Some(Answer::of(changed.map(|()| 0).map_err(io::Error::from)))
    }
}
