//! Calls that carry a mark for the filter. It lets the library's own sends and looks at files pass, and those that a
//! [`Permit`](crate::Permit) covers.

use std::ffi::{CStr, c_long};
use std::mem::offset_of;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use rustix::fs::Stat;
use rustix::io::Errno;
use rustix::net::SendFlags;
use rustix::net::addr::SocketAddrArg;

/// The filter lets the [`PASSING`] calls through if this is in the register for a sixth argument, which they ignore.
pub const PASS: u32 = 0x6357_a71c;

/// The filter shows `mprotect` only with this in the same register, since allocators call it all the time.
pub const SHOW: u32 = 0x6357_5407;

/// The filter lets a send with this flag through. It is `MSG_RST`, which no protocol reads.
pub const OWN_SEND: SendFlags = SendFlags::from_bits_retain(libc::MSG_RST as u32);

pub const PASSING: [c_long; 6] = [
    libc::SYS_newfstatat,
    libc::SYS_fstat,
    libc::SYS_statx,
    libc::SYS_readlinkat,
    libc::SYS_getdents64,
    libc::SYS_getxattr,
];

/// Makes one of the passing calls. This is safe in a signal handler.
///
/// # Safety
/// The arguments must be valid for the call.
#[allow(unsafe_code)]
pub unsafe fn unwatched(number: c_long, arguments: [usize; 5]) -> Result<usize, Errno> {
    // SAFETY: the caller vouches for the arguments.
    unsafe { marked::<PASS>(number, arguments) }
}

/// `mprotect`, for a process whose mappings of files it may make writable.
///
/// # Safety
/// As for `mprotect`.
#[allow(unsafe_code)]
pub unsafe fn protect_watched(address: usize, length: usize, access: i32) -> Result<usize, Errno> {
    // SAFETY: the caller vouches for the arguments.
    unsafe { marked::<SHOW>(libc::SYS_mprotect, [address, length, access as usize, 0, 0]) }
}

#[allow(unsafe_code)]
unsafe fn marked<const MARK: u32>(number: c_long, arguments: [usize; 5]) -> Result<usize, Errno> {
    let result: i64;
    // SAFETY: the caller vouches for the arguments. The register is cleared, since the program's next call
    // might otherwise still have it.
    unsafe {
        std::arch::asm!(
            "mov r9d, {mark}",
            "syscall",
            "xor r9d, r9d",
            mark = const MARK,
            inlateout("rax") number => result,
            in("rdi") arguments[0],
            in("rsi") arguments[1],
            in("rdx") arguments[2],
            in("r10") arguments[3],
            in("r8") arguments[4],
            out("r9") _, out("rcx") _, out("r11") _,
            options(nostack),
        );
    }
    usize::try_from(result).map_err(|_| Errno::from_raw_os_error(-result as i32))
}

/// Binds a socket of the library's, at which nothing comes that a replay would miss.
#[allow(unsafe_code)]
pub fn bind_unwatched(socket: BorrowedFd, address: SocketAddr) -> Result<(), Errno> {
    let address = address.as_any();
    let (place, length) = (address.as_ptr() as usize, address.addr_len() as usize);
    // SAFETY: the kernel only reads the address.
    unsafe { marked::<PASS>(libc::SYS_bind, [socket.as_raw_fd() as usize, place, length, 0, 0]) }
        .map(drop)
}

pub fn fstat_unwatched(file: BorrowedFd) -> Result<Stat, Errno> {
    stat_unwatched(file.as_raw_fd(), c"", libc::AT_EMPTY_PATH)
}

pub fn lstat_unwatched(path: &CStr) -> Result<Stat, Errno> {
    stat_unwatched(libc::AT_FDCWD, path, libc::AT_SYMLINK_NOFOLLOW)
}

#[allow(unsafe_code)]
pub fn stat_unwatched(directory: i32, path: &CStr, flags: i32) -> Result<Stat, Errno> {
    let mut status = std::mem::MaybeUninit::<Stat>::uninit();
    let (path, place) = (path.as_ptr() as usize, status.as_mut_ptr() as usize);
    let arguments = [directory as usize, path, place, flags as usize, 0];
    // SAFETY: the kernel reads the path, and has filled the status if it succeeds.
    unsafe { unwatched(libc::SYS_newfstatat, arguments).map(|_| status.assume_init()) }
}

/// Says how much of `text` the link has filled.
#[allow(unsafe_code)]
pub fn read_link_unwatched(path: &CStr, text: &mut [u8]) -> Result<usize, Errno> {
    let (path, place) = (path.as_ptr() as usize, text.as_mut_ptr() as usize);
    // SAFETY: the kernel reads the path, and writes only inside `text`.
    unsafe {
        unwatched(libc::SYS_readlinkat, [libc::AT_FDCWD as usize, path, place, text.len(), 0])
    }
}

/// It follows no link at the path's end.
#[allow(unsafe_code)]
pub fn open_directory_unwatched(path: &CStr) -> Result<OwnedFd, Errno> {
    let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW | libc::O_CLOEXEC;
    let arguments = [libc::AT_FDCWD as usize, path.as_ptr() as usize, flags as usize, 0, 0];
    // SAFETY: the kernel only reads the path, and the descriptor is new.
    unsafe { unwatched(libc::SYS_openat, arguments).map(|it| OwnedFd::from_raw_fd(it as i32)) }
}

/// Visits each name in a directory, with its inode's number and its type. A keeper leaves stores out of its rank's ordinary listings,
/// and counts those as inputs.
#[allow(unsafe_code)]
pub fn list_unwatched(
    directory: BorrowedFd,
    mut visit: impl FnMut(&CStr, u64, u8),
) -> Result<(), Errno> {
    let mut buffer = [0u8; 4096];
    loop {
        let arguments =
            [directory.as_raw_fd() as usize, buffer.as_mut_ptr() as usize, buffer.len(), 0, 0];
        // SAFETY: the kernel writes only inside the buffer.
        let length = unsafe { unwatched(libc::SYS_getdents64, arguments) }?;
        if length == 0 {
            return Ok(());
        }
        let mut entries = &buffer[..length];
        while let Some(&inode) = entries.first_chunk() {
            let size_at = offset_of!(libc::dirent64, d_reclen);
            let size = u16::from_ne_bytes([entries[size_at], entries[size_at + 1]]);
            let name = CStr::from_bytes_until_nul(&entries[offset_of!(libc::dirent64, d_name)..]);
            let kind = entries[offset_of!(libc::dirent64, d_type)];
            visit(name.unwrap_or_default(), u64::from_ne_bytes(inode), kind);
            entries = &entries[size.into()..];
        }
    }
}
