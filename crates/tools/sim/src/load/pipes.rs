//! Connections: ordered, with a delay, and with a buffer that pushes back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use causeway_wire::{DomainId, HostId};

use super::{Load, STEP};

const LOCAL_DELAY: Duration = Duration::from_micros(200);
/// What the two kernels hold of a connection inside a domain, and a link's window.
const LOCAL_BUFFER_BYTES: usize = 1 << 20;
const WIDE_BUFFER_BYTES: usize = 46 << 20;

/// One direction of a connection.
struct Pipe {
    reader: usize,
    /// The domains that it runs between, unless it stays in one.
    link: Option<(DomainId, DomainId)>,
    writes: VecDeque<Vec<u8>>,
    bytes: usize,
    is_closed: bool,
}

pub struct Pipes {
    one_way: Duration,
    all: Vec<Pipe>,
    /// The bytes that each direction between two domains may still take in this step.
    allowances: BTreeMap<(DomainId, DomainId), f64>,
    /// For each host, from its own domain and from others: when a write or a reset reaches it, and
    /// by which pipe.
    arrivals: BTreeMap<usize, [VecDeque<(Duration, usize)>; 2]>,
}

impl Pipes {
    pub fn new(load: &Load) -> Pipes {
        let (all, allowances, arrivals) = Default::default();
        Pipes { one_way: load.one_way, all, allowances, arrivals }
    }

    pub fn refill(&mut self, bytes_a_second: f64) {
        let step = bytes_a_second * STEP.as_secs_f64();
        self.allowances.values_mut().for_each(|bytes| *bytes = (*bytes + step).min(step));
    }

    /// Gives the pipe from the first host to the second, and the one back.
    pub fn open(&mut self, ends: [(usize, HostId); 2]) -> [usize; 2] {
        [(ends[0], ends[1]), (ends[1], ends[0])].map(|((_, from), (reader, to))| {
            let link = Some((from.domain(), to.domain())).filter(|(from, to)| from != to);
            self.allowances.extend(link.map(|link| (link, 0.0)));
            self.all.push(Pipe {
                reader,
                link,
                writes: VecDeque::new(),
                bytes: 0,
                is_closed: false,
            });
            self.all.len() - 1
        })
    }

    pub fn has_room(&self, pipe: usize) -> bool {
        let Pipe { link, bytes, .. } = &self.all[pipe];
        match link {
            Some(link) => *bytes < WIDE_BUFFER_BYTES && self.allowances[link] > 0.0,
            None => *bytes < LOCAL_BUFFER_BYTES,
        }
    }

    pub fn write(&mut self, number: usize, bytes: Vec<u8>, now: Duration) {
        let pipe = &mut self.all[number];
        if let Some(allowance) = pipe.link.and_then(|link| self.allowances.get_mut(&link)) {
            *allowance -= bytes.len() as f64;
        }
        let delay = if pipe.link.is_some() { self.one_way } else { LOCAL_DELAY };
        let arrivals = &mut self.arrivals.entry(pipe.reader).or_default();
        arrivals[usize::from(pipe.link.is_some())].push_back((now + delay, number));
        pipe.bytes += bytes.len();
        pipe.writes.push_back(bytes);
    }

    /// The next write that has reached a host, with its pipe. `far` picks the kind of connection.
    pub fn read(&mut self, host: usize, far: bool, now: Duration) -> Option<(usize, Vec<u8>)> {
        let arrivals = &mut self.arrivals.get_mut(&host)?[usize::from(far)];
        let (_, number) = arrivals.pop_front_if(|(at, _)| *at <= now)?;
        let pipe = &mut self.all[number];
        let bytes = pipe.writes.pop_front().expect("each arrival has its write");
        pipe.bytes -= bytes.len();
        Some((number, bytes))
    }

    pub fn close(&mut self, pipe: usize) {
        self.all[pipe].is_closed = true;
    }

    pub fn is_closed(&self, pipe: usize) -> bool {
        self.all[pipe].is_closed
    }
}
