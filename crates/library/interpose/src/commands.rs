//! Holds new commands while their rank is about to be copied, and counts the time that a moved one had spent before.

use std::arch::naked_asm;
use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicPtr;

use libc::{pid_t, rusage};

use crate::next;

/// Each waits and then jumps to the C library's function. It leaves no frame, since `vfork` returns twice.
macro_rules! held {
    ($($name:ident)*) => {
        /// Each gives the C library's function of its name.
        mod hidden {$(
            pub extern "C" fn $name() -> *mut super::c_void {
                static FOUND: super::AtomicPtr<super::c_void> = super::AtomicPtr::new(std::ptr::null_mut());
                super::next::find(&FOUND, concat!(stringify!($name), "\0"))
            }
        )*}

        /// Looking a function up takes locks, and these are also called in signal handlers.
        pub fn prepare() {
            $(hidden::$name();)*
            hidden_wait4();
        }

        $(
            #[unsafe(no_mangle)]
            #[unsafe(naked)]
            unsafe extern "C" fn $name() {
                naked_asm!(
                    ".cfi_startproc",
                    "push rdi", "push rsi", "push rax", ".cfi_adjust_cfa_offset 24",
                    "call {wait}", "call {find}",
                    "pop rsi", "pop rsi", "pop rdi", ".cfi_adjust_cfa_offset -24",
                    "jmp rax",
                    ".cfi_endproc",
                    wait = sym causeway_checkpoint::before_command,
                    find = sym hidden::$name,
                )
            }
        )*
    };
}

held!(fork vfork system popen);

/// A thread may be cancelled in it.
type Wait4 = unsafe extern "C-unwind" fn(pid_t, *mut c_int, c_int, *mut rusage) -> pid_t;

fn hidden_wait4() -> Wait4 {
    static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    // SAFETY: this is the C library's function of that name and type.
    unsafe { std::mem::transmute::<*mut c_void, Wait4>(next::find(&FOUND, "wait4\0")) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn wait4(
    pid: pid_t,
    status: *mut c_int,
    how: c_int,
    usage: *mut rusage,
) -> pid_t {
    let mut own = 0;
    let status = if status.is_null() { &raw mut own } else { status };
    // SAFETY: these are the caller's arguments, which the kernel has filled if it gives a child.
    unsafe {
        let child = hidden_wait4()(pid, status, how, usage);
        if child > 0 && (libc::WIFEXITED(*status) || libc::WIFSIGNALED(*status)) {
            let missing = causeway_checkpoint::note_collected(child);
            usage.as_mut().into_iter().for_each(|usage| missing.add_to(usage));
        }
        child
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn wait3(status: *mut c_int, how: c_int, usage: *mut rusage) -> pid_t {
    // SAFETY: these are the caller's arguments.
    unsafe { wait4(-1, status, how, usage) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn waitpid(pid: pid_t, status: *mut c_int, how: c_int) -> pid_t {
    // SAFETY: these are the caller's arguments.
    unsafe { wait4(pid, status, how, std::ptr::null_mut()) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn wait(status: *mut c_int) -> pid_t {
    // SAFETY: this is the caller's argument.
    unsafe { wait4(-1, status, 0, std::ptr::null_mut()) }
}
