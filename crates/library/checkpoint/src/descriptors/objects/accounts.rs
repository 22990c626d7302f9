//! SSSD's cache of accounts. It comes back as a file with no name, for which its client drops the mapping, and opens
//! the new node's.

use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use rustix::fs::{MemfdFlags, memfd_create};

use super::Carried;
use crate::descriptors::Descriptor;
use crate::list::List;
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, failure};

/// A bit for each database of names that the process is in the middle of listing.
static LISTINGS: AtomicU8 = AtomicU8::new(0);

/// Says whether a listing of the database with this number, as by `getpwent`, is under way.
pub fn note_name_listing(database: u8, is_under_way: bool) {
    match is_under_way {
        true => LISTINGS.fetch_or(1 << database, SeqCst),
        false => LISTINGS.fetch_and(!(1 << database), SeqCst),
    };
}

/// For a process with a connection to SSSD, which keeps the place of a listing there. A copy's would begin again.
pub fn check_name_listings() -> Result<(), Failure> {
    match LISTINGS.load(SeqCst) {
        0 => Ok(()),
        _ => Err(failure!("it has an unfinished listing from SSSD, as by `getpwent`")),
    }
}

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
