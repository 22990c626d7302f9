//! The kernel's objects that have no name and no content but their state. Each kind stands behind [`Carried`].

mod accounts;
mod event;
mod options;
mod pair;
mod poll;
mod signal;
mod socket;
mod timer;

use std::os::fd::{OwnedFd, RawFd};

pub use self::accounts::{is_account_cache, note_name_listing};
pub use self::pair::may_be_pair;
pub use self::socket::{port, refuse_port, refused_port, stands_alone};
pub use self::timer::settle_timers;
use super::Descriptor;
use crate::list::List;
use crate::shared::text::Failure;

/// What one kind of object must do. None of it may use the heap.
trait Carried: Copy {
    /// How its name in /proc begins.
    const NAME: &'static [u8];

    /// Says why it cannot move. The process may be running, so this changes nothing.
    fn check(_descriptor: &Descriptor, _all: &[Descriptor]) -> Result<(), Failure> {
        Ok(())
    }

    /// Reads its state and leaves that as it is. What has no fixed size goes into the `store`.
    fn save(
        descriptor: &Descriptor,
        all: &[Descriptor],
        store: &mut List<u8>,
    ) -> Result<Self, Failure>;

    /// Makes it in a new copy, in which all lower numbers are in place.
    fn make(&self, store: &[u8]) -> Result<OwnedFd, Failure>;

    /// Ties it to other descriptors, once all are in place.
    fn connect(&self, _number: RawFd, _store: &[u8]) -> Result<(), Failure> {
        Ok(())
    }
}

macro_rules! kinds {
    ($($kind:ident: $state:ty,)*) => {
        #[derive(Clone, Copy, PartialEq, Eq)]
        pub enum ObjectKind {
            $($kind,)*
        }

        #[derive(Clone, Copy)]
        pub enum Object {
            $($kind($state),)*
        }

        impl ObjectKind {
            pub fn of(name: &[u8]) -> Option<Self> {
                let kinds = [$((<$state>::NAME, Self::$kind),)*];
                kinds.into_iter().find_map(|(start, kind)| name.starts_with(start).then_some(kind))
            }

            pub fn check(self, descriptor: &Descriptor, all: &[Descriptor]) -> Result<(), Failure> {
                match self {
                    $(Self::$kind => <$state>::check(descriptor, all),)*
                }
            }

            pub fn save(
                self,
                descriptor: &Descriptor,
                all: &[Descriptor],
                store: &mut List<u8>,
            ) -> Result<Object, Failure> {
                match self {
                    $(Self::$kind => <$state>::save(descriptor, all, store).map(Object::$kind),)*
                }
            }
        }

        impl Object {
            pub fn make(&self, store: &[u8]) -> Result<OwnedFd, Failure> {
                match self {
                    $(Self::$kind(state) => state.make(store),)*
                }
            }

            pub fn connect(&self, number: RawFd, store: &[u8]) -> Result<(), Failure> {
                match self {
                    $(Self::$kind(state) => state.connect(number, store),)*
                }
            }
        }
    };
}

kinds! {
    Accounts: accounts::Accounts,
    Event: event::Event,
    Poll: poll::Poll,
    Signal: signal::Signal,
    Socket: socket::Socket,
    Timer: timer::Timer,
}

/// A number in a descriptor's file in /proc/self/fdinfo.
fn detail(number: RawFd, name: &str, radix: u32) -> Result<u64, Failure> {
    let value = crate::procfs::field(format_args!("/proc/self/fdinfo/{number}"), name, radix);
    value.ok_or_else(|| crate::shared::text::failure!("cannot examine descriptor {number}"))
}
