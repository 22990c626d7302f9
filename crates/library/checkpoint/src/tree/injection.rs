//! Starts a thread of this library's in a relative, which has none of its own.
//!
//! A thread that was there from the start would be lost in a `fork`, and would fail a wrapper's `unshare`. A signal's
//! handler could not mend the call that it interrupts. So the rank's tracer has the main thread call `clone`.

use std::arch::naked_asm;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::{PTracer, Pid};

use super::channel::Channel;
use super::listing::{Relative, State};
use crate::shared::sys::{Attempt, Errno, syscall};
use crate::shared::text::{Failure, Text, failure};
use crate::{clock, mappings, tracer};

/// As much as a main thread has. Only what is used takes memory.
const STACK_BYTES: usize = 8 << 20;

/// A thread may be deep in a slow file operation.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };

/// Holds its own address once the library is ready, in a process that a keeper has started.
static LOADED: AtomicU64 = AtomicU64::new(0);

/// The last of the library's constructors calls this.
pub fn note_loaded() {
    extern "C" fn in_child() {
        crate::system_v::forget_all();
        crate::system_v::stamps::report_inheritance();
        admit_tracers();
    }
    LOADED.store(LOADED.as_ptr() as u64, Relaxed);
    admit_tracers();
    // SAFETY: the handler only makes system calls.
    unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
}

/// Under Yama only an ancestor may trace a process, unless that names whose descendants may. A keeper leads its rank's
/// session, and after a move the parent that stands in for it. Other kernels refuse the call.
pub fn admit_tracers() {
    // SAFETY: the call takes no pointer.
    let leader = unsafe { syscall!(libc::SYS_getsid, 0) };
    let leader = leader.ok().and_then(|pid| Pid::from_raw(pid as i32));
    let leader = leader.filter(|_| crate::birth::has_launcher());
    let _ = rustix::process::set_ptracer(leader.map_or(PTracer::None, PTracer::ProcessID));
}

/// How much higher than here the library lies in a relative.
pub fn library_shift(relative: Relative) -> Result<u64, Failure> {
    let file_name = |path: &[u8]| {
        let path = path.strip_suffix(crate::procfs::DELETED).unwrap_or(path);
        Text::<256>::from_bytes(path.rsplit(|&byte| byte == b'/').next().unwrap_or_default())
    };
    let (mut own, mut shift) = (None, None);
    mappings::each(|region| {
        if region.span.range().contains(&(entry() as usize)) {
            own = Some((region.span, region.offset, file_name(region.name)));
        }
        Ok(())
    })?;
    let (span, offset, name) = own.expect("this code is mapped");
    mappings::each_of(relative.0, |region| {
        if (region.span.length(), region.offset) == (span.length(), offset)
            && file_name(region.name).bytes() == name.bytes()
        {
            shift = Some(region.span.start.wrapping_sub(span.start) as u64);
        }
        Ok(())
    })?;
    shift.ok_or_else(not_loaded)
}

fn not_loaded() -> Failure {
    failure!("it is linked statically, or was started without Causeway's LD_PRELOAD")
}

/// Returns once all of its threads are parked. The caller must block every signal.
pub fn stop(relative: Relative) -> Result<Channel, Failure> {
    let (shift, deadline) = (library_shift(relative)?, clock::now() + PATIENCE);
    let mut name = 0u64;
    // SAFETY: the kernel writes eight bytes.
    unsafe { syscall!(libc::SYS_getrandom, &raw mut name, 8) }.or_cannot("name a socket")?;
    let listener = socket().and_then(|socket| {
        net::bind(&socket, &address(name)?).and(net::listen(&socket, 1))?;
        Ok(socket)
    });
    let listener = listener.or_cannot("open a socket")?;

    let sharing = libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SYSVSEM;
    let call = tracer::Injection {
        mark: (LOADED.as_ptr() as u64).wrapping_add(shift),
        instruction: entry().wrapping_add(shift),
        flags: (sharing | libc::CLONE_SIGHAND | libc::CLONE_THREAD) as u64,
        arguments: [name, std::process::id().into()],
    };
    let mut channel = None;
    tracer::inject((relative.0, shift), &call, deadline, || {
        accept(&listener, relative, deadline).map(|socket| channel = Some(Channel::new(socket)))
    })?;
    let channel = channel.ok_or_else(not_loaded)?;
    channel.outcome().map(|()| channel)
}

fn accept(listener: &OwnedFd, relative: Relative, deadline: Duration) -> Result<OwnedFd, Failure> {
    while clock::now() < deadline {
        if rustix::event::poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&POLL)) == Ok(1) {
            let socket = net::accept_with(listener, SocketFlags::CLOEXEC).or_cannot("reach it")?;
            if has_peer(&socket, relative.0) {
                return Ok(socket);
            }
        } else if relative.state() != State::Alive {
            break;
        }
    }
    Err(failure!("it does not answer"))
}

/// The relative's end.
pub fn connect(name: u64, rank: u32) -> Result<Channel, Errno> {
    let socket = socket()?;
    net::connect(&socket, &address(name)?)?;
    has_peer(&socket, rank).then(|| Channel::new(socket)).ok_or(Errno(libc::EPERM))
}

fn socket() -> Result<OwnedFd, Errno> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?)
}

fn address(name: u64) -> rustix::io::Result<SocketAddrUnix> {
    let name = Text::<40>::format(format_args!("causeway-tree-{name:016x}"));
    SocketAddrUnix::new_abstract_name(name.bytes())
}

/// Any user can list the names of sockets.
fn has_peer(socket: impl AsFd, pid: u32) -> bool {
    let (mut peer, mut length) = ([0u32; 3], size_of::<libc::ucred>());
    let (number, peer_place) =
        (std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd()), peer.as_mut_ptr());
    // SAFETY: `peer` has the layout of a ucred.
    let asked = unsafe {
        syscall!(
            libc::SYS_getsockopt,
            number,
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            peer_place,
            &raw mut length
        )
    };
    asked.is_ok() && peer[0] == pid
}

fn entry() -> u64 {
    clone_and_serve as unsafe extern "C" fn() as usize as u64
}

/// The tracer takes the main thread back after the first instruction. The new one has its registers, with the arguments
/// in r12 and r13, and its TLS. It maps a stack, and frees that as it ends.
#[unsafe(naked)]
unsafe extern "C" fn clone_and_serve() {
    naked_asm!(
        "syscall",
        "mov eax, {mmap}", "xor edi, edi", "mov esi, {bytes}", "mov edx, {access}",
        "mov r10d, {flags}", "mov r8, -1", "xor r9d, r9d", "syscall",
        "test rax, rax", "js 2f",
        "mov rbx, rax", "lea rsp, [rax + {bytes}]", "cld",
        "mov rdi, r12", "mov rsi, r13", "call {serve}",
        "mov eax, {munmap}", "mov rdi, rbx", "mov esi, {bytes}", "syscall",
        "2:", "mov eax, {exit}", "xor edi, edi", "syscall",
        mmap = const libc::SYS_mmap,
        munmap = const libc::SYS_munmap,
        exit = const libc::SYS_exit,
        bytes = const STACK_BYTES,
        access = const libc::PROT_READ | libc::PROT_WRITE,
        flags = const libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_STACK,
        serve = sym super::relative::serve,
    )
}
