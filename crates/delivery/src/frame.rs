//! What one rank's delivery says to another's.
//!
//! Every frame starts with a [`Head`] and a kind. *Records* are numbered, kept until they are
//! confirmed, and acted on in order. *Chunks* are numbered apart from them, and acted on as they
//! come. The other frames state how things stand, and may be lost. Integers are little-endian.

use std::ops::Range;

use causeway_wire::Lane;

use crate::message::{Label, Loan};

pub const HEAD_BYTES: usize = 12;
/// The kind and the label before the payload of a [`Record::Whole`].
pub const WHOLE_PREFIX_BYTES: usize = 13;
/// What a frame adds to a small payload.
pub const WHOLE_OVERHEAD_BYTES: usize = HEAD_BYTES + WHOLE_PREFIX_BYTES;
pub const CHUNK_PREFIX_BYTES: usize = 26;
pub const RANGE_BYTES: usize = 16;

/// A flag in the kind: the sender waits for this frame's confirmation.
pub const PROMPT: u8 = 0x80;

const WHOLE: u8 = 0;
const ANNOUNCE: u8 = 1;
const TOMBSTONE: u8 = 2;
const PULL: u8 = 3;
const RETURN: u8 = 4;
const RETURN_PART: u8 = 5;
const LEDGER: u8 = 6;
const CHUNK: u8 = 7;
const CONFIRM: u8 = 8;
const PROBE: u8 = 9;
const STATUS: u8 = 10;
const SEALED: u8 = 11;
const COLLECTED: u8 = 12;
const CANCEL: u8 = 13;
const CANCELLED: u8 = 14;
const RECEIPT: u8 = 15;
const FETCH: u8 = 16;
const RECLAIM: u8 = 17;
const RELEASE: u8 = 18;

/// The low halves of three counters. Windows keep the true values near those that the peer knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// How many of the peer's records have been accepted.
    pub confirmed: u32,
    /// All the credit that the peer has been given.
    pub credit: u32,
    /// The number of a record or a chunk. In other frames, how many chunks have been accepted.
    pub number: u32,
}

impl Head {
    /// Writes the head, and gives the rest of the frame.
    #[inline]
    pub fn write(self, frame: &mut [u8]) -> &mut [u8] {
        let mut writer = Writer(frame);
        writer.put(self.confirmed.to_le_bytes());
        writer.put(self.credit.to_le_bytes());
        writer.put(self.number.to_le_bytes());
        writer.0
    }

    /// The head of a frame, and its body.
    #[inline]
    pub fn read(frame: &[u8]) -> Option<(Self, &[u8])> {
        let mut reader = Reader(frame);
        let head = Self { confirmed: reader.u32()?, credit: reader.u32()?, number: reader.u32()? };
        Some((head, reader.0))
    }
}

/// The counter whose low half is `low`, if it is not behind `known`.
#[inline]
pub fn widen(low: u32, known: u64) -> Option<u64> {
    let ahead = low.wrapping_sub(known as u32);
    (ahead < 1 << 31).then(|| known + u64::from(ahead))
}

/// Where the payload of an announced message is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payload {
    /// It follows unasked.
    Pushed,
    /// It waits for a pull.
    Held,
    /// It waits for a pull, only because the sender lacks credit.
    Short,
    /// The receiver may read it where it lies, or else pull it.
    Lent(Loan),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// A small message. A message is known by the number of its record.
    Whole {
        label: Label,
        payload: &'a [u8],
    },
    /// A message whose payload travels in chunks.
    Announce {
        label: Label,
        length: u64,
        payload: Payload,
        synchronous: bool,
    },
    /// Takes the number of a message that was given up, and frees the credit that it had spent.
    Tombstone {
        credit: u32,
    },
    /// A receive has matched this message.
    Pull {
        message: u64,
    },
    /// The receiver has made room for this message's payload.
    Fetch {
        message: u64,
    },
    /// The receiver's pool is low, and this sender seems to have no use for its part.
    Reclaim,
    /// Answers a `Reclaim`. The sender counts this credit as spent.
    Release {
        credit: u32,
    },
    /// A receive has matched this lent message, and has read it.
    Collected {
        message: u64,
    },
    /// Asks for an announced message back, unless a receive has matched it.
    Cancel {
        message: u64,
        /// Its payload has left, or will leave, all the same.
        pushed: bool,
    },
    /// No receive has matched this message, and none will.
    Cancelled {
        message: u64,
    },
    /// A leaver never matched this message. If `length` is given, the payload follows in parts;
    /// if not, the sender still has it.
    Return {
        message: u64,
        label: Label,
        length: Option<u64>,
    },
    ReturnPart(&'a [u8]),
    /// Receives have taken the messages in these ranges of numbers, which [`read_ranges`] reads.
    Receipt(&'a [u8]),
    /// A leaver's last word: it has returned all that it will, and accepts no further message.
    Ledger,
}

impl Record<'_> {
    #[inline]
    pub fn is_message(&self) -> bool {
        matches!(self, Record::Whole { .. } | Record::Announce { .. })
    }

    pub fn length(&self) -> usize {
        match self {
            Record::Whole { payload, .. } => WHOLE_PREFIX_BYTES + payload.len(),
            Record::Announce { payload: Payload::Lent(_), .. } => 47,
            Record::Announce { .. } => 23,
            Record::Tombstone { .. } | Record::Release { .. } => 5,
            Record::Fetch { .. } => 9,
            Record::Pull { .. } | Record::Collected { .. } | Record::Cancelled { .. } => 9,
            Record::Cancel { .. } => 10,
            Record::Return { .. } => 30,
            Record::ReturnPart(bytes) | Record::Receipt(bytes) => 1 + bytes.len(),
            Record::Ledger | Record::Reclaim => 1,
        }
    }

    pub fn write(&self, body: &mut [u8]) {
        let mut writer = Writer(body);
        match *self {
            Record::Whole { label, payload } => {
                write_whole(writer.0, label).copy_from_slice(payload)
            }
            Record::Announce { label, length, payload, synchronous } => {
                writer.put([ANNOUNCE]);
                match payload {
                    Payload::Pushed => writer.put([0]),
                    Payload::Held => writer.put([1]),
                    Payload::Short => writer.put([2]),
                    Payload::Lent(Loan(words)) => {
                        writer.put([3]);
                        words.iter().for_each(|word| writer.put(word.to_le_bytes()));
                    }
                }
                writer.put([synchronous.into()]);
                writer.label(label);
                writer.put(length.to_le_bytes());
            }
            Record::Tombstone { credit } => {
                writer.put([TOMBSTONE]);
                writer.put(credit.to_le_bytes());
            }
            Record::Pull { message } => {
                writer.put([PULL]);
                writer.put(message.to_le_bytes());
            }
            Record::Fetch { message } => {
                writer.put([FETCH]);
                writer.put(message.to_le_bytes());
            }
            Record::Reclaim => writer.put([RECLAIM]),
            Record::Release { credit } => {
                writer.put([RELEASE]);
                writer.put(credit.to_le_bytes());
            }
            Record::Collected { message } => {
                writer.put([COLLECTED]);
                writer.put(message.to_le_bytes());
            }
            Record::Cancel { message, pushed } => {
                writer.put([CANCEL, pushed.into()]);
                writer.put(message.to_le_bytes());
            }
            Record::Cancelled { message } => {
                writer.put([CANCELLED]);
                writer.put(message.to_le_bytes());
            }
            Record::Return { message, label, length } => {
                writer.put([RETURN, length.is_some().into()]);
                writer.put(message.to_le_bytes());
                writer.label(label);
                writer.put(length.unwrap_or(0).to_le_bytes());
            }
            Record::ReturnPart(part) => {
                writer.put([RETURN_PART]);
                writer.0.copy_from_slice(part);
            }
            Record::Receipt(ranges) => {
                writer.put([RECEIPT]);
                writer.0.copy_from_slice(ranges);
            }
            Record::Ledger => writer.put([LEDGER]),
        }
    }
}

/// Starts a [`Record::Whole`] in place, and gives the room for its payload.
#[inline]
pub fn write_whole(body: &mut [u8], label: Label) -> &mut [u8] {
    let mut writer = Writer(body);
    writer.put([WHOLE]);
    writer.label(label);
    writer.0
}

/// Which piece of which payload a chunk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub message: u64,
    pub offset: u64,
    /// The length of the whole payload. A chunk may overtake its announcement.
    pub length: u64,
    /// The sender spent credit on the payload.
    pub charged: bool,
}

impl Piece {
    /// Starts a chunk, and gives the room for its bytes.
    pub fn write(self, body: &mut [u8], prompt: bool) -> &mut [u8] {
        let mut writer = Writer(body);
        writer.put([CHUNK | if prompt { PROMPT } else { 0 }, self.charged.into()]);
        for field in [self.message, self.offset, self.length] {
            writer.put(field.to_le_bytes());
        }
        writer.0
    }
}

/// A frame that states how things stand.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Signal {
    /// Only the head.
    Confirm,
    /// A sealed leaver's `Confirm`: it accepts no further message. Its ledger says the same, but two
    /// leavers' ledgers would each wait behind a message that the other refuses.
    Sealed,
    /// Asks which numbers below `before` are missing. It queues behind them, on their lane.
    Probe { lane: Lane, round: u32, before: u64 },
    /// Answers the probe of a round. Round zero is a gap that the receiver reports unasked.
    Status { lane: Lane, round: u32, missing: Vec<Range<u64>> },
}

impl Signal {
    pub fn length(&self) -> usize {
        match self {
            Signal::Confirm | Signal::Sealed => 1,
            Signal::Probe { .. } => 14,
            Signal::Status { missing, .. } => 6 + RANGE_BYTES * missing.len(),
        }
    }

    pub fn write(&self, body: &mut [u8]) {
        let mut writer = Writer(body);
        match self {
            Signal::Confirm => writer.put([CONFIRM]),
            Signal::Sealed => writer.put([SEALED]),
            Signal::Probe { lane, round, before } => {
                writer.put([PROBE, (*lane == Lane::Bulk).into()]);
                writer.put(round.to_le_bytes());
                writer.put(before.to_le_bytes());
            }
            Signal::Status { lane, round, missing } => {
                writer.put([STATUS, (*lane == Lane::Bulk).into()]);
                writer.put(round.to_le_bytes());
                write_ranges(missing, writer.0);
            }
        }
    }
}

pub fn write_ranges(ranges: &[Range<u64>], into: &mut [u8]) {
    let mut writer = Writer(into);
    for range in ranges {
        writer.put(range.start.to_le_bytes());
        writer.put(range.end.to_le_bytes());
    }
}

pub fn read_ranges(bytes: &[u8]) -> impl Iterator<Item = Range<u64>> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || Some(reader.u64()?..reader.u64()?))
}

/// All that follows a head.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body<'a> {
    Record(Record<'a>),
    Chunk(Piece, &'a [u8]),
    Signal(Signal),
}

impl<'a> Body<'a> {
    #[inline]
    pub fn read(body: &'a [u8]) -> Option<Self> {
        match Self::read_whole(body) {
            Some((label, payload)) => Some(Body::Record(Record::Whole { label, payload })),
            None => Self::read_rare(Reader(body)),
        }
    }

    /// The label and the payload of a [`Record::Whole`].
    #[inline]
    pub fn read_whole(body: &'a [u8]) -> Option<(Label, &'a [u8])> {
        let mut reader = Reader(body);
        reader.u8().filter(|kind| kind & !PROMPT == WHOLE)?;
        Some((reader.label()?, reader.0))
    }

    fn read_rare(mut reader: Reader<'a>) -> Option<Self> {
        Some(match reader.u8()? & !PROMPT {
            ANNOUNCE => Body::Record(Record::Announce {
                payload: match reader.u8()? {
                    0 => Payload::Pushed,
                    1 => Payload::Held,
                    2 => Payload::Short,
                    3 => Payload::Lent(Loan([reader.u64()?, reader.u64()?, reader.u64()?])),
                    _ => return None,
                },
                synchronous: reader.flag()?,
                label: reader.label()?,
                length: reader.u64()?,
            }),
            TOMBSTONE => Body::Record(Record::Tombstone { credit: reader.u32()? }),
            PULL => Body::Record(Record::Pull { message: reader.u64()? }),
            FETCH => Body::Record(Record::Fetch { message: reader.u64()? }),
            RECLAIM => Body::Record(Record::Reclaim),
            RELEASE => Body::Record(Record::Release { credit: reader.u32()? }),
            COLLECTED => Body::Record(Record::Collected { message: reader.u64()? }),
            CANCEL => {
                Body::Record(Record::Cancel { pushed: reader.flag()?, message: reader.u64()? })
            }
            CANCELLED => Body::Record(Record::Cancelled { message: reader.u64()? }),
            RETURN => {
                let (follows, message, label) = (reader.flag()?, reader.u64()?, reader.label()?);
                let length = follows.then_some(reader.u64()?);
                Body::Record(Record::Return { message, label, length })
            }
            RETURN_PART => Body::Record(Record::ReturnPart(reader.0)),
            RECEIPT => Body::Record(Record::Receipt(reader.0)),
            LEDGER => Body::Record(Record::Ledger),
            CHUNK => {
                let (charged, message) = (reader.flag()?, reader.u64()?);
                let (offset, length) = (reader.u64()?, reader.u64()?);
                offset.checked_add(reader.0.len() as u64).filter(|&end| end <= length)?;
                Body::Chunk(Piece { message, offset, length, charged }, reader.0)
            }
            CONFIRM => Body::Signal(Signal::Confirm),
            SEALED => Body::Signal(Signal::Sealed),
            PROBE => Body::Signal(Signal::Probe {
                lane: reader.lane()?,
                round: reader.u32()?,
                before: reader.u64()?,
            }),
            STATUS => {
                let (lane, round) = (reader.lane()?, reader.u32()?);
                let missing = read_ranges(reader.0).collect();
                Body::Signal(Signal::Status { lane, round, missing })
            }
            _ => return None,
        })
    }
}

struct Writer<'a>(&'a mut [u8]);

impl Writer<'_> {
    #[inline]
    fn put<const N: usize>(&mut self, bytes: [u8; N]) {
        let (field, rest) = std::mem::take(&mut self.0).split_at_mut(N);
        field.copy_from_slice(&bytes);
        self.0 = rest;
    }

    #[inline]
    fn label(&mut self, label: Label) {
        self.put(label.context.to_le_bytes());
        self.put(label.tag.to_le_bytes());
    }
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    #[inline]
    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (field, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*field)
    }

    #[inline]
    fn u8(&mut self) -> Option<u8> {
        self.take().map(u8::from_le_bytes)
    }

    #[inline]
    fn u32(&mut self) -> Option<u32> {
        self.take().map(u32::from_le_bytes)
    }

    #[inline]
    fn u64(&mut self) -> Option<u64> {
        self.take().map(u64::from_le_bytes)
    }

    #[inline]
    fn label(&mut self) -> Option<Label> {
        Some(Label { context: self.u64()?, tag: self.take().map(i32::from_le_bytes)? })
    }

    fn flag(&mut self) -> Option<bool> {
        Some(self.u8()? != 0)
    }

    fn lane(&mut self) -> Option<Lane> {
        Some(if self.flag()? { Lane::Bulk } else { Lane::Small })
    }
}
