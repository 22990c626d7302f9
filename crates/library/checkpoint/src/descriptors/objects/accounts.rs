//! SSSD's cache of accounts. It comes back as a file with no name, for which its client drops the mapping, and opens
//! the new node's.

use std::os::fd::OwnedFd;

use rustix::fs::{MemfdFlags, memfd_create};

use super::Carried;
use crate::descriptors::Descriptor;
use crate::list::List;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, failure};

#[derive(Clone, Copy)]
pub struct Accounts;

impl Carried for Accounts {
    const NAME: &[u8] = b"/var/lib/sss/mc/";

    fn check(it: &Descriptor, _: &[Descriptor]) -> Result<(), Failure> {
        match it.writes() {
            true => Err(failure!("descriptor {} writes its node's cache of accounts", it.number)),
            false => Ok(()),
        }
    }

    fn save(_: &Descriptor, _: &[Descriptor], _: &mut List<u8>) -> Result<Self, Failure> {
        Ok(Self)
    }

    fn make(&self, _: &[u8]) -> Result<OwnedFd, Failure> {
        memfd_create(c"accounts", MemfdFlags::empty()).or_cannot("replace SSSD's cache")
    }
}

/// A mapping of such a file travels as its bytes, since a thread may be in the middle of a look-up.
pub fn is_account_cache(path: &[u8]) -> bool {
    path.starts_with(Accounts::NAME)
}
