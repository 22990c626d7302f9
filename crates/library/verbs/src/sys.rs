//! The part of libibverbs' ABI that datagrams need. Structures that the library allocates end after the last field used.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::io;
use std::ptr::NonNull;
use std::sync::OnceLock;

pub const PORT_ACTIVE: u32 = 4;
pub const LINK_INFINIBAND: u8 = 1;
pub const UNRELIABLE_DATAGRAMS: u32 = 4;
pub const LOCAL_WRITE: c_int = 1;
pub const SEND: u32 = 2;
pub const INITIAL: u32 = 1;
pub const READY_TO_RECEIVE: u32 = 2;
pub const READY_TO_SEND: u32 = 3;

/// Which fields of [`QueueState`] count.
pub mod field {
    pub const STATE: i32 = 1;
    pub const PARTITION: i32 = 1 << 4;
    pub const PORT: i32 = 1 << 5;
    pub const QUEUE_KEY: i32 = 1 << 6;
    pub const FIRST_NUMBER: i32 = 1 << 16;
}

/// `ibv_context`. The calls of the data path are inline in C, and go through this table.
#[repr(C)]
pub struct Context {
    _device_and_old_calls: [usize; 12],
    pub poll_cq: unsafe extern "C" fn(*mut c_void, c_int, *mut Completion) -> c_int,
    pub req_notify_cq: unsafe extern "C" fn(*mut c_void, c_int) -> c_int,
    _other_calls: [usize; 12],
    pub post_send: unsafe extern "C" fn(*mut QueuePair, *mut Send, *mut *mut Send) -> c_int,
    pub post_recv: unsafe extern "C" fn(*mut QueuePair, *mut Receive, *mut *mut Receive) -> c_int,
    _last_calls: [usize; 5],
    pub descriptors: [c_int; 2],
}

/// `ibv_comp_channel`
#[repr(C)]
pub struct Channel {
    _context: usize,
    pub descriptor: c_int,
}

/// `ibv_qp`
#[repr(C)]
pub struct QueuePair {
    _owners: [usize; 6],
    _handle: u32,
    pub number: u32,
}

/// `ibv_mr`
#[repr(C)]
pub struct Region {
    _owners_and_range: [usize; 4],
    _handle: u32,
    pub local_key: u32,
}

/// `ibv_port_attr`, with room for what later versions add.
#[derive(Default)]
#[repr(C)]
pub struct PortState {
    pub state: u32,
    _mtu_max: u32,
    /// 1 stands for 256 bytes, and each step doubles them.
    pub mtu: u32,
    pub global_addresses: c_int,
    _counters: [u16; 9],
    pub local_address: u16,
    _rates: [u8; 10],
    pub link_layer: u8,
    _later: [u8; 32],
}

/// `ibv_qp_init_attr`
#[derive(Default)]
#[repr(C)]
pub struct QueueShape {
    pub owner: usize,
    pub sent: *mut c_void,
    pub received: *mut c_void,
    pub shared_queue: usize,
    pub sends_max: u32,
    pub receives_max: u32,
    pub parts_max: [u32; 2],
    pub inline_bytes_max: u32,
    pub kind: u32,
    pub reports_all_sends: c_int,
}

/// `ibv_qp_attr`
#[derive(Default)]
#[repr(C, align(8))]
pub struct QueueState {
    pub state: u32,
    pub paths: [u32; 3],
    pub queue_key: u32,
    pub connection: [u32; 27],
    pub timer: u8,
    pub port: u8,
    pub retries: [u8; 14],
}

/// `ibv_ah_attr`
#[derive(Default)]
#[repr(C, align(8))]
pub struct Route {
    pub global: [u8; 16],
    pub flow: u32,
    pub source_index: u8,
    pub hops_max: u8,
    pub class: [u8; 2],
    pub local: u16,
    pub service: [u8; 3],
    pub is_global: u8,
    pub port: u8,
}

/// `ibv_sge`
#[repr(C)]
pub struct Part {
    pub address: *mut u8,
    pub bytes: u32,
    pub local_key: u32,
}

/// `ibv_send_wr`
#[derive(Default)]
#[repr(C)]
pub struct Send {
    pub id: u64,
    pub next: usize,
    pub parts: *const Part,
    pub part_count: c_int,
    pub operation: u32,
    pub flags: [u32; 2],
    pub route: *mut c_void,
    pub queue_pair: u32,
    pub queue_key: u32,
    pub other_operations: [u64; 9],
}

/// `ibv_recv_wr`
#[repr(C)]
pub struct Receive {
    pub id: u64,
    pub next: usize,
    pub parts: *const Part,
    pub part_count: c_int,
}

/// `ibv_wc`
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Completion {
    pub id: u64,
    pub error: u32,
    _operation: [u32; 2],
    pub bytes: u32,
    _source: [u32; 6],
}

const _: () = {
    use std::mem::offset_of;
    assert!(offset_of!(Context, post_send) == 208 && offset_of!(Context, descriptors) == 264);
    assert!(offset_of!(PortState, local_address) == 34 && offset_of!(PortState, link_layer) == 46);
    assert!(size_of::<QueueShape>() == 64 && size_of::<Route>() == 32);
    assert!(size_of::<QueueState>() == 144 && offset_of!(QueueState, port) == 129);
    assert!(size_of::<Send>() == 128 && size_of::<Completion>() == 48);
};

macro_rules! calls {
    ($($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Calls {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
        }

        impl Calls {
            fn find(library: NonNull<c_void>) -> Option<Self> {
                Some(Self {$(
                    // SAFETY: The name ends in a zero, and the function has this type in every version.
                    $name: unsafe {
                        let name = concat!("ibv_", stringify!($name), "\0");
                        let found = NonNull::new(libc::dlsym(library.as_ptr(), name.as_ptr().cast()))?;
                        std::mem::transmute_copy(&found)
                    },
                )*})
            }
        }
    };
}

calls! {
    fork_init() -> c_int;
    get_device_list(*mut c_int) -> *mut *mut c_void;
    free_device_list(*mut *mut c_void);
    get_device_name(*mut c_void) -> *const c_char;
    open_device(*mut c_void) -> *mut Context;
    close_device(*mut Context) -> c_int;
    query_port(*mut Context, u8, *mut PortState) -> c_int;
    query_gid(*mut Context, u8, c_int, *mut u128) -> c_int;
    alloc_pd(*mut Context) -> *mut c_void;
    dealloc_pd(*mut c_void) -> c_int;
    reg_mr(*mut c_void, *mut u8, usize, c_int) -> *mut Region;
    dereg_mr(*mut Region) -> c_int;
    create_comp_channel(*mut Context) -> *mut Channel;
    destroy_comp_channel(*mut Channel) -> c_int;
    create_cq(*mut Context, c_int, usize, *mut Channel, c_int) -> *mut c_void;
    destroy_cq(*mut c_void) -> c_int;
    get_cq_event(*mut Channel, *mut *mut c_void, *mut usize) -> c_int;
    ack_cq_events(*mut c_void, c_uint);
    create_qp(*mut c_void, *mut QueueShape) -> *mut QueuePair;
    modify_qp(*mut QueuePair, *mut QueueState, c_int) -> c_int;
    destroy_qp(*mut QueuePair) -> c_int;
    create_ah(*mut c_void, *mut Route) -> *mut c_void;
    destroy_ah(*mut c_void) -> c_int;
}

impl Calls {
    /// The library stays loaded, since closing it would not unmap its drivers anyway.
    pub fn load() -> io::Result<&'static Self> {
        static LOADED: OnceLock<Calls> = OnceLock::new();
        const NAME: &CStr = c"libibverbs.so.1";
        if let Some(calls) = LOADED.get() {
            return Ok(calls);
        }
        // SAFETY: The library's constructors only set its own state up.
        let library = NonNull::new(unsafe { libc::dlopen(NAME.as_ptr(), libc::RTLD_NOW) });
        let calls = library.and_then(Self::find).ok_or_else(|| {
            io::Error::other(format!(
                "{} cannot be loaded; install rdma-core",
                NAME.to_string_lossy()
            ))
        })?;
        // Before Linux 5.12, a fork would otherwise take the queues' pages from under the card.
        // SAFETY: It takes no arguments.
        check("protect its queues from forks", unsafe { (calls.fork_init)() })?;
        Ok(LOADED.get_or_init(|| calls))
    }
}

fn cannot(action: &str, cause: io::Error) -> io::Error {
    io::Error::other(format!("cannot {action}: {cause}"))
}

/// For a call that gives an error's number.
pub fn check(action: &str, code: c_int) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(cannot(action, io::Error::from_raw_os_error(code))) }
}

/// One of the library's objects. It must be dropped before those that it was made from.
pub struct Owned<T> {
    pointer: NonNull<T>,
    destroy: unsafe extern "C" fn(*mut T) -> c_int,
}

// SAFETY: Any thread may use the library's objects.
unsafe impl<T> std::marker::Send for Owned<T> {}

impl<T> Owned<T> {
    /// # Safety
    /// `made` is null, with the cause in `errno`, or a new object that `destroy` takes.
    pub unsafe fn new(
        action: &str,
        made: *mut T,
        destroy: unsafe extern "C" fn(*mut T) -> c_int,
    ) -> io::Result<Self> {
        let pointer =
            NonNull::new(made).ok_or_else(|| cannot(action, io::Error::last_os_error()))?;
        Ok(Self { pointer, destroy })
    }

    pub fn raw(&self) -> *mut T {
        self.pointer.as_ptr()
    }

    pub fn fields(&self) -> &T {
        // SAFETY: The object lives, and the fields that are declared here never change.
        unsafe { self.pointer.as_ref() }
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: As `new` requires.
        unsafe { (self.destroy)(self.raw()) };
    }
}
