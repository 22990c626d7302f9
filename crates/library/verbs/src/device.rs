//! One queue pair. Sending and receiving make no system call on a real card, and only sleeping does.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::ffi::c_void;
use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::ptr::null_mut;

use crate::pool::{HEADER_BYTES, POOL_BYTES, Pool, RECEIVE_SLOTS, SEND_SLOTS, SLOT_BYTES};
use crate::port::Port;
use crate::sys::{self, Calls, Completion, Owned, field};
use crate::{Address, DEVICE_FILES};

/// Both ends must agree on it. It protects nothing.
const QUEUE_KEY: u32 = 0x0ca5_e3a7;

type Destination = ([u8; 16], Option<u16>);

/// The way from one device to another.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    route: usize,
    queue_pair: u32,
    pub datagram_bytes_max: usize,
}

/// The library's objects are listed in the order in which they must go.
pub struct Device {
    queues: Owned<sys::QueuePair>,
    /// One for each far port. A card may use one for as long as a send is queued, so none is destroyed early.
    routes: Vec<Owned<c_void>>,
    region: Owned<sys::Region>,
    pool: Pool,
    sent: Owned<c_void>,
    received: Owned<c_void>,
    channel: Owned<sys::Channel>,
    domain: Owned<c_void>,
    port: Port,
    calls: &'static Calls,
    destinations: HashMap<Destination, usize>,
    mappings: Vec<Range<usize>>,
    /// Sends complete in order, so these two counts say which slots are free.
    sends: usize,
    sends_done: usize,
    /// What [`Self::rest`] has found.
    early: Option<Completion>,
    opener: rustix::process::Pid,
    /// A driver in software is told of each send by a `write`, which the kernel takes only with the very credentials that
    /// opened the device. A thread has others, though equal, once it has called `capset`, as a restored one may have.
    is_for_opener_only: bool,
    /// What other threads have left for the opener to send.
    deferred: VecDeque<(Path, Box<[u8]>)>,
}

impl Device {
    /// Opens the `wanted` device, or else the first that works. It takes the dynamic linker's lock.
    pub fn open(wanted: Option<&str>, node: IpAddr) -> io::Result<Self> {
        let calls = Calls::load()?;
        let others = device_mappings()?;
        let mut device =
            Port::find(calls, wanted, node, |port| Self::assemble(calls, port)?.start())?;
        device.mappings.extend(device_mappings()?.into_iter().filter(|it| !others.contains(it)));
        Ok(device)
    }

    fn assemble(calls: &'static Calls, port: Port) -> io::Result<Self> {
        let (context, pool) = (port.context.raw(), Pool::new()?);
        // SAFETY: Each object is made from living ones, and on any path it is dropped before those.
        unsafe {
            let domain = Owned::new("make a domain", (calls.alloc_pd)(context), calls.dealloc_pd)?;
            let channel = (calls.create_comp_channel)(context);
            let channel = Owned::new("make a channel", channel, calls.destroy_comp_channel)?;
            let completions = |slots: usize, channel| {
                let queue = (calls.create_cq)(context, slots as i32, 0, channel, 0);
                Owned::new("make a completion queue", queue, calls.destroy_cq)
            };
            let received = completions(RECEIVE_SLOTS, channel.raw())?;
            let sent = completions(SEND_SLOTS, null_mut())?;
            let region = (calls.reg_mr)(domain.raw(), pool.slot(0), POOL_BYTES, sys::LOCAL_WRITE);
            let region =
                Owned::new("pin 7 MiB, which `ulimit -l` must allow", region, calls.dereg_mr)?;
            let mut shape = sys::QueueShape {
                sent: sent.raw(),
                received: received.raw(),
                sends_max: SEND_SLOTS as u32,
                receives_max: RECEIVE_SLOTS as u32,
                parts_max: [1, 1],
                kind: sys::UNRELIABLE_DATAGRAMS,
                reports_all_sends: 1,
                ..Default::default()
            };
            let queues = (calls.create_qp)(domain.raw(), &mut shape);
            let queues = Owned::new("make a queue for datagrams", queues, calls.destroy_qp)?;
            let start = pool.slot(0).addr();
            Ok(Self {
                queues,
                routes: Vec::new(),
                region,
                pool,
                sent,
                received,
                channel,
                domain,
                port,
                calls,
                destinations: HashMap::new(),
                mappings: Vec::from_iter(Some(start..start + POOL_BYTES)),
                sends: 0,
                sends_done: 0,
                early: None,
                opener: rustix::thread::gettid(),
                is_for_opener_only: false,
                deferred: VecDeque::new(),
            })
        }
    }

    fn start(self) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&self, true)?;
        for (state, fields) in [
            (sys::INITIAL, field::PARTITION | field::PORT | field::QUEUE_KEY),
            (sys::READY_TO_RECEIVE, 0),
            (sys::READY_TO_SEND, field::FIRST_NUMBER),
        ] {
            let port = self.port.number;
            let mut state =
                sys::QueueState { state, queue_key: QUEUE_KEY, port, ..Default::default() };
            // SAFETY: The queues live, and the state is whole.
            let code = unsafe {
                (self.calls.modify_qp)(self.queues.raw(), &mut state, field::STATE | fields)
            };
            sys::check("start its queues", code)?;
        }
        (0..RECEIVE_SLOTS).try_for_each(|slot| sys::check("fill its queue", self.offer(slot)))?;
        Ok(self)
    }

    pub fn name(&self) -> &str {
        &self.port.name
    }

    pub fn address(&self) -> Address {
        let Port { global, local, datagram_bytes_max, .. } = self.port;
        Address { global, local, queue_pair: self.queues.fields().number, datagram_bytes_max }
    }

    /// The descriptors and mappings that go when this is dropped.
    pub fn footprint(&self) -> ([RawFd; 3], &[Range<usize>]) {
        let [commands, events] = self.port.context.fields().descriptors;
        ([commands, events, self.channel.fields().descriptor], &self.mappings)
    }

    pub fn path_to(&mut self, to: Address) -> io::Result<Path> {
        let route = match self.destinations.entry((to.global, to.local)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                let mut route = sys::Route {
                    global: to.global,
                    source_index: self.port.global_index,
                    hops_max: 64,
                    local: to.local.unwrap_or(0),
                    is_global: to.local.is_none().into(),
                    port: self.port.number,
                    ..Default::default()
                };
                // SAFETY: The domain lives, and outlives the route.
                self.routes.push(unsafe {
                    let made = (self.calls.create_ah)(self.domain.raw(), &mut route);
                    Owned::new("find a route", made, self.calls.destroy_ah)?
                });
                *new.insert(self.routes.len() - 1)
            }
        };
        let datagram_bytes_max = self.port.datagram_bytes_max.min(to.datagram_bytes_max).into();
        Ok(Path { route, queue_pair: to.queue_pair, datagram_bytes_max })
    }

    fn part(&self, slot: usize, bytes: usize) -> sys::Part {
        assert!(bytes <= SLOT_BYTES);
        let local_key = self.region.fields().local_key;
        sys::Part { address: self.pool.slot(slot), bytes: bytes as u32, local_key }
    }

    /// Hands a slot to the card, for it to receive into.
    fn offer(&self, slot: usize) -> i32 {
        let part = self.part(slot, SLOT_BYTES);
        let mut request = sys::Receive { id: slot as u64, next: 0, parts: &part, part_count: 1 };
        // SAFETY: The slot is registered, and nothing reads it until the card has given it back.
        unsafe {
            (self.port.context.fields().post_recv)(self.queues.raw(), &mut request, &mut null_mut())
        }
    }

    #[inline]
    fn poll(&self, queue: &Owned<c_void>) -> Option<Completion> {
        let mut done = Completion::default();
        // SAFETY: The queue lives, and there is room for one completion.
        (unsafe { (self.port.context.fields().poll_cq)(queue.raw(), 1, &mut done) } == 1)
            .then_some(done)
    }

    /// What the card has no room for, or refuses, is lost like any other datagram.
    pub fn send(&mut self, path: Path, datagram: &[u8]) {
        if self.is_for_opener_only && !self.is_opener() {
            return self.defer(path, datagram);
        }
        self.send_deferred();
        if self.post(path, datagram) == libc::EACCES && !self.is_opener() {
            self.is_for_opener_only = true;
            self.defer(path, datagram);
        }
    }

    fn is_opener(&self) -> bool {
        self.opener == rustix::thread::gettid()
    }

    fn defer(&mut self, path: Path, datagram: &[u8]) {
        if self.deferred.len() < SEND_SLOTS {
            self.deferred.push_back((path, datagram.into()));
        }
    }

    /// Whether the thread that opened the device must call [`Self::send_deferred`].
    pub fn has_deferred(&self) -> bool {
        !self.deferred.is_empty()
    }

    pub fn send_deferred(&mut self) {
        while let Some((path, datagram)) = self.deferred.pop_front() {
            self.post(path, &datagram);
        }
    }

    /// Gives the error's number, or 0.
    fn post(&mut self, path: Path, datagram: &[u8]) -> i32 {
        let mut code = libc::ENOMEM;
        if self.sends - self.sends_done < SEND_SLOTS {
            let part = self.part(RECEIVE_SLOTS + self.sends % SEND_SLOTS, datagram.len());
            let mut request = sys::Send {
                parts: &part,
                part_count: 1,
                operation: sys::SEND,
                route: self.routes[path.route].raw(),
                queue_pair: path.queue_pair,
                queue_key: QUEUE_KEY,
                ..Default::default()
            };
            let mut rejected = null_mut();
            // SAFETY: The slot is large enough, and its last send has completed.
            code = unsafe {
                part.address.copy_from_nonoverlapping(datagram.as_ptr(), datagram.len());
                (self.port.context.fields().post_send)(
                    self.queues.raw(),
                    &mut request,
                    &mut rejected,
                )
            };
            // A request may be queued although the call fails. It then holds its slot, and completes with a later one.
            self.sends += usize::from(rejected.is_null());
        }
        // This comes last, so that it adds nothing to the datagram's delay.
        while self.poll(&self.sent).is_some() {
            self.sends_done += 1;
        }
        code
    }

    /// Passes on the datagrams that have come, where they lie.
    #[inline]
    pub fn receive(&mut self, mut take: impl FnMut(&mut [u8])) {
        for _ in 0..RECEIVE_SLOTS {
            let Some(done) = self.early.take().or_else(|| self.poll(&self.received)) else {
                return;
            };
            // Queues that have failed give back every slot that they are offered.
            if done.error == 0 {
                let filled = self.part(done.id as usize, done.bytes as usize);
                // SAFETY: The card has given the slot back, with this many bytes in it.
                let filled = unsafe {
                    std::slice::from_raw_parts_mut(filled.address, filled.bytes as usize)
                };
                take(filled.get_mut(HEADER_BYTES..).unwrap_or_default());
                self.offer(done.id as usize);
            }
        }
    }

    /// Has the next datagram make the descriptor readable. Returns `false` if one has come, so that the caller must not sleep.
    pub fn rest(&mut self) -> bool {
        // SAFETY: The channel and its one queue live. Each event is acknowledged, or the queue could not be destroyed.
        unsafe {
            while (self.calls.get_cq_event)(self.channel.raw(), &mut null_mut(), &mut 0) == 0 {
                (self.calls.ack_cq_events)(self.received.raw(), 1);
            }
            (self.port.context.fields().req_notify_cq)(self.received.raw(), 0);
        }
        self.early = self.early.or_else(|| self.poll(&self.received));
        self.early.is_none()
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: The channel keeps it open.
        unsafe { BorrowedFd::borrow_raw(self.channel.fields().descriptor) }
    }
}

/// Drivers map their queues and doorbells, and do not say where.
fn device_mappings() -> io::Result<Vec<Range<usize>>> {
    let maps = std::fs::read("/proc/self/maps")?;
    let range = |line: &str| {
        let mut ends = line.split(['-', ' ']).map(|end| usize::from_str_radix(end, 16).ok());
        Some(ends.next()??..ends.next()??)
    };
    let maps = String::from_utf8_lossy(&maps);
    Ok(maps.lines().filter(|line| line.contains(DEVICE_FILES)).filter_map(range).collect())
}
