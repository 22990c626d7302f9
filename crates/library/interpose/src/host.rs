//! Answers for the rank's host, which is not always the machine that it runs on.

use std::ffi::{c_long, c_void};
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;

use causeway_wire::local::{HOST_VARIABLE, HostCard};

use crate::next;

/// What the launcher has said of this process's host. A process that Causeway did not start has none.
pub fn card() -> Option<&'static HostCard> {
    static CARD: OnceLock<Option<HostCard>> = OnceLock::new();
    CARD.get_or_init(|| HostCard::from_text(&std::env::var(HOST_VARIABLE).ok()?)).as_ref()
}

/// The C library's comes from the machine's address, which changes in a move, and which many machines have in common.
#[unsafe(no_mangle)]
extern "C" fn gethostid() -> c_long {
    static HIDDEN: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    card().map(|host| c_long::from(host.id as i32)).unwrap_or_else(|| {
        let hidden = next::find(&HIDDEN, "gethostid\0");
        // SAFETY: this is the C library's function of that name and type.
        unsafe { std::mem::transmute::<*mut c_void, extern "C" fn() -> c_long>(hidden)() }
    })
}
