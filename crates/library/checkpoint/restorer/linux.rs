//! The kernel's numbers, for x86-64.

pub const WRITE: i64 = 1;
pub const OPEN: i64 = 2;
pub const CLOSE: i64 = 3;
pub const MMAP: i64 = 9;
pub const MPROTECT: i64 = 10;
pub const MUNMAP: i64 = 11;
pub const RT_SIGACTION: i64 = 13;
pub const PIPE: i64 = 22;
pub const MREMAP: i64 = 25;
pub const MADVISE: i64 = 28;
pub const DUP: i64 = 32;
pub const DUP2: i64 = 33;
pub const GETPID: i64 = 39;
pub const SOCKETPAIR: i64 = 53;
pub const WAIT4: i64 = 61;
pub const KILL: i64 = 62;
pub const FCNTL: i64 = 72;
pub const CHDIR: i64 = 80;
pub const GETEUID: i64 = 107;
pub const GETEGID: i64 = 108;
pub const SETPGID: i64 = 109;
pub const GETPPID: i64 = 110;
pub const SETSID: i64 = 112;
pub const RT_SIGQUEUEINFO: i64 = 129;
pub const STATFS: i64 = 137;
pub const PRCTL: i64 = 157;
pub const MOUNT: i64 = 165;
pub const SETHOSTNAME: i64 = 170;
pub const WAITID: i64 = 247;
pub const UNSHARE: i64 = 272;
pub const GETRANDOM: i64 = 318;
pub const MEMFD_CREATE: i64 = 319;
pub const STATX: i64 = 332;
pub const CLONE3: i64 = 435;
pub const NO_SUCH_CALL: i64 = -1;

pub const ENOENT: i32 = 2;
pub const ENOTDIR: i32 = 20;

pub const MAP_SHARED: usize = 0x01;
pub const MAP_PRIVATE: usize = 0x02;
pub const MAP_ANONYMOUS: usize = 0x20;
pub const MAP_GROWSDOWN: usize = 0x100;
pub const MAP_NORESERVE: usize = 0x4000;
pub const MAP_FIXED_NOREPLACE: usize = 0x10_0000;
pub const MREMAP_MAYMOVE_FIXED: usize = 3;
pub const MADV_POPULATE_WRITE: usize = 23;

pub const AT_EMPTY_PATH_DONT_SYNC: usize = 0x5000;
pub const STATX_INO: usize = 0x100;

pub const CLONE_NEWTIME: usize = 0x80;
pub const CLONE_NEWNS: usize = 0x2_0000;
pub const CLONE_NEWUTS: usize = 0x400_0000;
pub const CLONE_NEWUSER: usize = 0x1000_0000;
pub const CLONE_NEWPID: usize = 0x2000_0000;

pub const PROC_SUPER_MAGIC: u64 = 0x9fa0;

pub const MS_RDONLY: usize = 1;
pub const MS_NOSUID_NODEV_NOEXEC: usize = 0xe;
pub const MS_REMOUNT: usize = 0x20;
pub const MS_BIND: usize = 0x1000;
pub const MS_REC: usize = 0x4000;
pub const MS_SLAVE: usize = 0x8_0000;

pub const F_SETOWN: usize = 8;
pub const F_GETOWN: usize = 9;
pub const PR_SET_PDEATHSIG: usize = 1;
pub const PR_SET_DUMPABLE: usize = 4;
pub const WNOHANG: usize = 1;
pub const WEXITED_WNOWAIT: usize = 0x100_0004;
pub const P_PID: usize = 1;

pub const AF_UNIX: usize = 1;
pub const SOCK_STREAM: usize = 1;
pub const EEXIST: i32 = 17;

pub const SIGKILL: i32 = 9;
pub const SIGCHLD: i32 = 17;
pub const SIG_DFL: usize = 0;
pub const SIG_IGN: usize = 1;
