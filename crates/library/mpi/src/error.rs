//! Errors, and the integer codes that stand for them in a program.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;

use causeway_endpoint::Failure;
use causeway_wire::MemberId;

use crate::handle::locked;
use crate::handler::Scope;

pub type Result<T, E = Error> = std::result::Result<T, E>;

macro_rules! classes {
    ($($name:ident = $number:literal $text:literal,)*) => {
        /// MPI's error classes, with MPICH's numbers.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Class {
            $(#[doc = $text] $name = $number,)*
        }

        impl Class {
            pub fn from_number(number: i32) -> Option<Class> {
                match number {
                    $($number => Some(Class::$name),)*
                    _ => None,
                }
            }

            pub fn text(self) -> &'static str {
                match self {
                    $(Class::$name => $text,)*
                }
            }
        }
    };
}

classes! {
    Buffer = 1 "Invalid buffer",
    Count = 2 "Invalid count",
    Type = 3 "Invalid datatype",
    Tag = 4 "Invalid tag",
    Comm = 5 "Invalid communicator",
    Rank = 6 "Invalid rank",
    Root = 7 "Invalid root",
    Group = 8 "Invalid group",
    Op = 9 "Invalid operation",
    Topology = 10 "Invalid topology",
    Dims = 11 "Invalid dimension",
    Arg = 12 "Invalid argument",
    Unknown = 13 "Unknown error",
    Truncate = 14 "Message truncated",
    Other = 15 "Other error",
    Intern = 16 "Internal error",
    InStatus = 17 "See the error in each status",
    Pending = 18 "Pending request",
    Request = 19 "Invalid request",
    Access = 20 "Access denied",
    Amode = 21 "Invalid access mode",
    BadFile = 22 "Invalid file name",
    Conversion = 23 "Data conversion failed",
    DupDatarep = 24 "Data representation already registered",
    FileExists = 25 "File exists",
    FileInUse = 26 "File in use",
    File = 27 "Invalid file",
    Info = 28 "Invalid info object",
    InfoKey = 29 "Invalid info key",
    InfoValue = 30 "Invalid info value",
    InfoNokey = 31 "No such info key",
    Io = 32 "Input or output failed",
    Name = 33 "No such service name",
    NoMem = 34 "Out of memory",
    NotSame = 35 "Arguments differ between processes",
    NoSpace = 36 "No space left",
    NoSuchFile = 37 "No such file",
    Port = 38 "Invalid port",
    Quota = 39 "Quota exceeded",
    ReadOnly = 40 "File is read-only",
    Service = 41 "Invalid service name",
    Spawn = 42 "Spawn failed",
    UnsupportedDatarep = 43 "Unsupported data representation",
    UnsupportedOperation = 44 "Unsupported operation",
    Win = 45 "Invalid window",
    Base = 46 "Invalid base address",
    Locktype = 47 "Invalid lock type",
    Keyval = 48 "Invalid attribute key",
    RmaConflict = 49 "Conflicting accesses to a window",
    RmaSync = 50 "Wrong synchronisation of a window",
    Size = 51 "Invalid size",
    Disp = 52 "Invalid displacement",
    Assert = 53 "Invalid assertion",
    RmaRange = 55 "Access outside the window",
    RmaAttach = 56 "Memory cannot be attached",
    RmaShared = 57 "Memory cannot be shared",
    RmaFlavor = 58 "Wrong flavour of window",
    Session = 75 "Invalid session",
    ProcAborted = 76 "Process left the job",
    ValueTooLarge = 77 "Value too large",
    Errhandler = 80 "Invalid error handler",
    ProcFailed = 101 "Process failed",
    Returned = 110 "Message returned",
    ReturnedEarlier = 111 "An earlier message was returned",
    TimedOut = 112 "Send timed out",
    UnknownEarlier = 113 "An earlier message may not have been received",
}

#[derive(Clone)]
pub struct Error(Box<Details>);

#[derive(Clone)]
struct Details {
    class: Class,
    message: String,
    /// A code that came from the program, and goes back to it unchanged.
    code: Option<i32>,
    scope: Option<Scope>,
    /// Present if it says no more than that some of these peers are dead.
    dead_peers: Option<Vec<MemberId>>,
    /// The dead member that the message names.
    cause: Option<MemberId>,
}

/// Makes an [`Error`] from a class's name and a format string.
#[macro_export]
macro_rules! error {
    ($class:ident, $($message:tt)*) => {
        $crate::Error::new($crate::Class::$class, format!($($message)*))
    };
}

/// Returns an [`Error`] unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($error:tt)*) => {
        if !$condition {
            return Err($crate::error!($($error)*));
        }
    };
}

impl Error {
    #[cold]
    pub fn new(class: Class, message: impl Into<String>) -> Self {
        Self(Box::new(Details {
            class,
            message: message.into(),
            code: None,
            scope: None,
            dead_peers: None,
            cause: None,
        }))
    }

    /// The error of a receive or a probe that had asked for `source`.
    pub(crate) fn of_receive(failure: Failure, source: Option<MemberId>) -> Self {
        match failure {
            Failure::Unknown(dead) if source == Some(dead) => {
                Self::from(failure).of_dead_peer(dead)
            }
            _ => failure.into(),
        }
    }

    pub(crate) fn of_dead_peer(mut self, peer: MemberId) -> Self {
        self.0.dead_peers = Some(vec![peer]);
        self
    }

    pub(crate) fn caused_by(mut self, dead: MemberId) -> Self {
        self.0.cause = Some(dead);
        self
    }

    /// The error of a call on several requests, of which the one at `position` is the first to fail.
    pub fn in_status(position: usize, cause: &Self) -> Self {
        let mut error = error!(InStatus, "request {position}: {cause}");
        error.0.scope = cause.0.scope.clone();
        error.add_status(cause);
        error
    }

    /// Adds a later request's error to that.
    pub fn add_status(&mut self, cause: &Self) {
        if let Some(peers) = cause.dead_peers(cause.scope()) {
            self.0.dead_peers.get_or_insert_default().extend(peers);
        }
    }

    /// The members whose deaths it accounts for, when it is raised on `scope`. One that names none stands for all of
    /// its communicator's, or on a window or a file for its cause alone. Nothing, if no peer has caused it.
    pub(crate) fn dead_peers(&self, scope: Option<&Scope>) -> Option<Vec<MemberId>> {
        match self.class() {
            Class::ProcFailed if self.0.dead_peers.is_none() => {
                let communicator = scope.and_then(Scope::communicator);
                let groups = communicator.iter().flat_map(|it| [&it.local, it.peers()]);
                Some(groups.flat_map(|group| group.iter()).chain(self.0.cause).collect())
            }
            Class::ProcAborted | Class::Returned | Class::TimedOut => Some(Vec::new()),
            _ => self.0.dead_peers.clone(),
        }
    }

    /// The outcome of one of the program's callbacks.
    pub fn check_callback(code: i32, callback: &str) -> Result<()> {
        if code == 0 {
            return Ok(());
        }
        let mut error = error!(Other, "the program's {callback} returned {code}");
        error.0.code = Some(code);
        Err(error)
    }

    pub fn class(&self) -> Class {
        self.0.class
    }

    pub fn message(&self) -> &str {
        &self.0.message
    }

    /// Sends the error to this object's handler, whatever the call that reports it was made on.
    pub fn on(mut self, scope: Scope) -> Self {
        self.0.scope = Some(scope);
        self
    }

    pub fn scope(&self) -> Option<&Scope> {
        self.0.scope.as_ref()
    }

    /// An integer from which `MPI_Error_class` and `MPI_Error_string` can recover this error.
    pub fn code(&self, call: &str) -> i32 {
        if let Some(code) = self.0.code {
            return code;
        }
        let mut codes = locked(&CODES);
        codes.serial = codes.serial % SERIAL_MAX + 1;
        let code = codes.serial << CLASS_BITS | self.class() as i32;
        let slot = codes.serial % RECENT_MAX;
        codes.recent.insert(slot, (code, format!("{call}: {self}")));
        code
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        let class = match failure {
            Failure::Returned(_) => Class::Returned,
            Failure::Departed(_) | Failure::Sealed => Class::ProcAborted,
            Failure::Unknown(dead) => {
                return Self::new(Class::ProcFailed, failure.to_string()).caused_by(dead);
            }
            Failure::TimedOut(_) => Class::TimedOut,
            Failure::Cancelled => Class::Other,
        };
        Self::new(class, failure.to_string())
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.class().text(), self.message())
    }
}

impl fmt::Debug for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A code of ours is a serial number above its class. The program's own lie above `LAST_CODE`.
const CLASS_BITS: i32 = 8;
const LAST_CODE: i32 = 0x3fff_ffff;
const SERIAL_MAX: i32 = (LAST_CODE >> CLASS_BITS) - 1;

/// An older code keeps its class and loses its message.
const RECENT_MAX: i32 = 128;

struct Codes {
    serial: i32,
    recent: BTreeMap<i32, (i32, String)>,
    /// The program's own codes, with their classes and texts.
    added: BTreeMap<i32, (i32, String)>,
}

static CODES: Mutex<Codes> =
    Mutex::new(Codes { serial: 0, recent: BTreeMap::new(), added: BTreeMap::new() });

pub fn class_of(code: i32) -> Result<i32> {
    match code {
        LAST_CODE => Ok(code),
        0..LAST_CODE => Ok(code & ((1 << CLASS_BITS) - 1)),
        _ => match locked(&CODES).added.get(&code) {
            Some(&(class, _)) => Ok(class),
            None => Err(error!(Arg, "{code} is not an error code")),
        },
    }
}

pub fn text_of(code: i32) -> Result<String> {
    let class = class_of(code)?;
    let codes = locked(&CODES);
    if let Some((_, text)) = codes.added.get(&code) {
        return Ok(text.clone());
    }
    Ok(match codes.recent.get(&((code >> CLASS_BITS) % RECENT_MAX)) {
        Some((recent, text)) if *recent == code => text.clone(),
        _ if code == 0 => "No error".into(),
        _ => Class::from_number(class).unwrap_or(Class::Unknown).text().into(),
    })
}

/// Adds a code to `class`, or a new class.
pub fn add_code(class: Option<i32>) -> Result<i32> {
    if let Some(class) = class {
        ensure!(class_of(class)? == class, Arg, "{class} is not an error class");
    }
    let mut codes = locked(&CODES);
    let code = codes.added.keys().next_back().unwrap_or(&LAST_CODE) + 1;
    codes.added.insert(code, (class.unwrap_or(code), String::new()));
    Ok(code)
}

pub fn remove_code(code: i32) -> Result<()> {
    let added = &mut locked(&CODES).added;
    let (_, text) = added.get(&code).ok_or_else(|| not_added(code))?;
    let has_codes = added.iter().any(|(&other, entry)| other != code && entry.0 == code);
    ensure!(text.is_empty() && !has_codes, Other, "remove the text and the codes of {code} first");
    added.remove(&code);
    Ok(())
}

pub fn set_text(code: i32, text: String) -> Result<()> {
    locked(&CODES).added.get_mut(&code).ok_or_else(|| not_added(code))?.1 = text;
    Ok(())
}

pub fn remove_text(code: i32) -> Result<()> {
    ensure!(!text_of(code)?.is_empty(), Other, "{code} has no text");
    set_text(code, String::new())
}

fn not_added(code: i32) -> Error {
    error!(Arg, "{code} is not a code or class that the program added")
}

/// The value of `MPI_LASTUSEDCODE`.
pub fn last_class() -> i32 {
    locked(&CODES).added.values().map(|&(class, _)| class).fold(LAST_CODE, i32::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_code_keeps_its_class_and_never_gets_another_errors_message() {
        let code = error!(Rank, "first").code("MPI_Send");
        assert_eq!(text_of(code).unwrap(), "MPI_Send: Invalid rank: first");
        for _ in 0..RECENT_MAX {
            error!(Rank, "later").code("MPI_Recv");
        }
        assert_eq!(class_of(code).unwrap(), Class::Rank as i32);
        assert_eq!(text_of(code).unwrap(), "Invalid rank");
    }
}
