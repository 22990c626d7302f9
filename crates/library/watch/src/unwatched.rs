//! Lets the library look at a file for its own ends, without the watcher taking that for the program's doing.

use std::ffi::CStr;

use rustix::fs::Stat;
use rustix::io::Errno;

/// The filter lets `newfstatat` pass if this is in the register for a sixth argument, which the kernel ignores.
pub const PASS: u32 = 0x6357_a71c;

/// This is safe in a signal handler.
#[allow(unsafe_code)]
pub fn lstat_unwatched(path: &CStr) -> Result<Stat, Errno> {
    let result: i64;
    let mut status = std::mem::MaybeUninit::<Stat>::uninit();
    // SAFETY: the kernel reads the path, and fills the status if it returns zero. The register is cleared,
    // since the program's next call might otherwise still have it.
    unsafe {
        std::arch::asm!(
            "mov r9d, {pass}",
            "syscall",
            "xor r9d, r9d",
            pass = const PASS,
            inlateout("rax") libc::SYS_newfstatat => result,
            in("rdi") libc::AT_FDCWD,
            in("rsi") path.as_ptr(),
            in("rdx") status.as_mut_ptr(),
            in("r10") libc::AT_SYMLINK_NOFOLLOW,
            out("r9") _, out("rcx") _, out("r11") _,
            options(nostack),
        );
        if result == 0 {
            Ok(status.assume_init())
        } else {
            Err(Errno::from_raw_os_error(-result as i32))
        }
    }
}
