use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use causeway_wire::codec;
use fuser::{FileAttr, FileHandle, INodeNo, LockOwner};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::protocol::{
    BLOCK_BYTES, BlockKey, FileTime, Lock, NewMode, Opened, Outcome, Records, Time, WritePosition,
};
use crate::{Scope, Server, Trouble};

const HANDLE: Handle = Handle(1);

/// One session with a server, and the failed writes that the server reports.
struct Bench {
    server: Server,
    session: Session,
    failures: Arc<Mutex<Vec<String>>>,
}

impl Bench {
    fn new(root: &Path) -> Self {
        let failures = Arc::new(Mutex::new(Vec::new()));
        let sink = failures.clone();
        let report = move |trouble| {
            if let Trouble::FailedWrite(text) = trouble {
                sink.lock().unwrap().push(text);
            }
        };
        let scope = Scope { directories: vec![root.into()], ..Scope::default() };
        Self { server: Server::new(scope, report).unwrap(), session: Session::default(), failures }
    }

    fn repeat(&mut self, number: u64, request: Request) -> Outcome {
        let call = Call { number, answered: 0, request };
        let admission = self.server.home.undo.admit(Default::default(), 0).unwrap();
        let reply = self.session.answer(&self.server.home, &admission, call).unwrap();
        assert_eq!(reply.number, number);
        reply.outcome
    }

    fn call(&mut self, request: Request) -> Outcome {
        self.repeat(self.session.next, request)
    }

    fn create(&mut self, path: PathBuf) {
        let (flags, mode) = (libc::O_RDWR as u32, NewMode { asked: 0o600, umask: 0 });
        self.call(Request::Create { path: path.into(), handle: HANDLE, flags, mode, number: None })
            .unwrap();
    }
}

fn write(offset: Option<u64>, text: &'static str) -> Request {
    let position = offset.map_or(WritePosition::End, WritePosition::At);
    Request::Write { handle: HANDLE, position, bytes: text.into(), deferred: true }
}

#[test]
fn a_repeated_append_runs_once() {
    let root = tempfile::tempdir().unwrap();
    let (mut bench, path) = (Bench::new(root.path()), root.path().join("log"));
    bench.create(path.clone());
    for (number, text) in [(1, "a"), (2, "b"), (1, "a"), (3, "c")] {
        bench.repeat(number, write(None, text)).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), "abc");
}

#[test]
fn a_failed_write_is_reported_once_and_stops_later_ones() {
    let root = tempfile::tempdir().unwrap();
    let (mut bench, path) = (Bench::new(root.path()), root.path().join("field"));
    bench.create(path.clone());
    for offset in [i64::MAX as u64, 0] {
        assert!(bench.call(write(Some(offset), "data")).is_err());
    }
    assert_eq!((bench.failures.lock().unwrap().len(), path.metadata().unwrap().len()), (1, 0));
}

#[test]
fn a_large_compressed_key_opens_but_is_neither_read_nor_changed() {
    let root = tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
    let (path, mut bytes) = (root.path().join("backup"), vec![0; 2 << 20]);
    StdRng::seed_from_u64(0).fill(&mut bytes[..]);
    bytes.splice(1 << 19..1 << 19, *b"BQYDK2VwBCIEI");
    let packed = zstd::encode_all(&bytes[..], 1).unwrap();
    std::fs::write(&path, &packed).unwrap();
    while !Stat::from(&path.metadata().unwrap()).has_settled() {
        std::thread::yield_now();
    }
    let punch = (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE).bits();
    for (flags, request) in [
        (libc::O_RDONLY, Request::Read { handle: HANDLE, offset: 0, length: 1 }),
        (libc::O_RDWR, write(Some(0), "x")),
        (libc::O_WRONLY, write(Some(1 << 17), "x")),
        (libc::O_WRONLY, write(None, "x")),
        (libc::O_WRONLY, Request::Allocate { handle: HANDLE, offset: 0, length: 1, flags: punch }),
    ] {
        let (mut bench, target) = (Bench::new(root.path()), Target::Path(path.clone().into()));
        let answer = bench.call(Request::Open { target, handle: HANDLE, flags: flags as u32 });
        let Ok(Answer::Opened(Opened { blob, .. })) = answer else { panic!("{answer:?}") };
        let block = |index| bench.server.home.blobs.read(BlockKey { blob: blob?, index });
        assert_eq!([0, 1].map(block), [None, None]);
        assert_eq!(bench.call(request).err(), Some(libc::EACCES));
    }
    assert!(std::fs::read(path).unwrap() == packed);
}

/// Like NFS past its quota: one file, whose writes succeed until a descriptor is closed.
struct LateFailure;

fn some_file() -> FileAttr {
    FileAttr::try_from(&std::fs::metadata("/proc/self/exe").unwrap()).unwrap()
}

impl fuser::Filesystem for LateFailure {
    fn lookup(&self, _: &fuser::Request, _: INodeNo, _: &OsStr, reply: fuser::ReplyEntry) {
        reply.entry(
            &Duration::from_secs(600),
            &FileAttr { size: 0, ..some_file() },
            fuser::Generation(0),
        );
    }

    fn getattr(
        &self,
        _: &fuser::Request,
        ino: INodeNo,
        _: Option<FileHandle>,
        reply: fuser::ReplyAttr,
    ) {
        let kind = if ino == INodeNo::ROOT {
            fuser::FileType::Directory
        } else {
            fuser::FileType::RegularFile
        };
        reply.attr(&Duration::from_secs(600), &FileAttr { ino, kind, size: 0, ..some_file() });
    }

    fn write(
        &self,
        _: &fuser::Request,
        _: INodeNo,
        _: FileHandle,
        _: u64,
        bytes: &[u8],
        _: fuser::WriteFlags,
        _: fuser::OpenFlags,
        _: Option<LockOwner>,
        reply: fuser::ReplyWrite,
    ) {
        reply.written(bytes.len() as u32);
    }

    fn flush(
        &self,
        _: &fuser::Request,
        _: INodeNo,
        _: FileHandle,
        _: LockOwner,
        reply: fuser::ReplyEmpty,
    ) {
        reply.error(fuser::Errno::EDQUOT);
    }
}

#[test]
fn an_error_that_homes_file_system_keeps_until_a_close_is_reported() {
    let root = tempfile::tempdir().unwrap();
    let _mount = fuser::spawn_mount(LateFailure, root.path(), &Default::default()).unwrap();
    let mut bench = Bench::new(root.path());
    bench.create(root.path().join("field"));
    bench.call(write(Some(0), "data")).unwrap();
    let closed = bench.call(Request::Flush { handle: HANDLE, owner: 0, last: false });
    assert_eq!((closed.err(), bench.failures.lock().unwrap().len()), (Some(libc::EDQUOT), 1));
}

/// A flipped bit can name any path, number or flag, so the files around the served one must not change.
#[test]
fn damaged_requests_and_replies_are_refused_or_harmless() {
    let top = tempfile::tempdir().unwrap();
    let root = top.path().join("served");
    std::fs::create_dir(&root).unwrap();
    std::fs::write(top.path().join("serve"), "private").unwrap();
    let mut bench = Bench::new(&root);
    let (handle, path) = (HANDLE, || root.join("file").into_os_string());
    let (lock, records) = (Lock::Exclusive, Records { owner: 1, bytes: 0..=u64::MAX >> 1 });
    let mode = NewMode { asked: 0o600, umask: 0 };
    let times = [Some(Time::Now), Some(Time::At(FileTime { seconds: i64::MAX, nanoseconds: 0 }))];
    let requests = [
        Request::Create { path: path(), handle, flags: libc::O_RDWR as u32, mode, number: None },
        Request::Write {
            handle,
            position: WritePosition::At(5),
            bytes: "text".into(),
            deferred: false,
        },
        Request::Read { handle, offset: u64::MAX - 1, length: u32::MAX },
        Request::Look(handle),
        Request::Alter { target: Target::Open(handle), mode: None, group: None, size: None, times },
        Request::Lock { handle, lock, records: Some(records.clone()) },
        Request::FindConflict { handle, lock, records },
        Request::List { target: Target::Path(root.clone().into()), position: 0 },
        Request::Rename { from: path(), to: root.join("other").into(), flags: 0 },
        Request::Remove { path: path(), directory: false },
        Request::Flush { handle, owner: 1, last: true },
    ];
    let mut random = StdRng::seed_from_u64(1);
    let mut damage = |mut bytes: Vec<u8>| {
        let at = random.random_range(0..bytes.len());
        bytes[at] ^= random.random::<u8>() & random.random::<u8>();
        bytes
    };
    let mut succeeded = 0;
    for request in requests.iter().cycle().take(5000) {
        let Ok(request) = codec::decode(&damage(codec::encode(request))) else { continue };
        let outcome = bench.call(request);
        bench.session.replies.clear();
        succeeded += usize::from(outcome.is_ok());
        let _ = codec::decode::<Outcome>(&damage(codec::encode(&outcome)));
    }
    assert!(succeeded > 250, "only {succeeded} requests ran");
    assert_eq!(std::fs::read_dir(top.path()).unwrap().count(), 2);
    assert_eq!(std::fs::read_to_string(top.path().join("serve")).unwrap(), "private");
}

#[test]
fn a_version_is_not_offered_while_a_long_write_is_still_making_it() {
    use std::os::unix::fs::FileExt;
    const BLOCKS: u64 = 256;
    let root = tempfile::tempdir().unwrap();
    let (mut bench, path) = (Bench::new(root.path()), root.path().join("field"));
    bench.create(path.clone());
    let file = File::options().write(true).open(path).unwrap();
    file.set_len(BLOCKS * BLOCK_BYTES).unwrap();
    let new = vec![1; (BLOCKS * BLOCK_BYTES) as usize];
    let mut last_block = || match bench.call(Request::Look(HANDLE)) {
        Ok(Answer::Opened(Opened { blob: Some(blob), .. })) => {
            Some((blob, bench.server.home.blobs.read(BlockKey { blob, index: BLOCKS - 1 })?[0]))
        }
        _ => None,
    };
    let mut seen = HashMap::new();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| file.write_all_at(&new, 0).unwrap());
        loop {
            let finished = writer.is_finished();
            std::thread::sleep(Duration::from_millis(1));
            let Some((blob, byte)) = last_block() else { continue };
            assert_eq!(*seen.entry(blob).or_insert(byte), byte, "one version had two contents");
            if finished {
                break;
            }
        }
    });
}

#[test]
fn readers_share_a_descriptor_until_one_locks_or_writes() {
    let root = tempfile::tempdir().unwrap();
    let (mut bench, path) = (Bench::new(root.path()), root.path().join("input"));
    std::fs::write(&path, "old").unwrap();
    let held = || {
        let all = std::fs::read_dir("/proc/self/fd").unwrap();
        all.filter(|link| link.as_ref().unwrap().path().read_link().is_ok_and(|to| to == path))
            .count()
    };
    for handle in (0..2000).map(Handle) {
        let (target, flags) = (Target::Path(path.clone().into()), libc::O_RDWR as u32);
        bench.call(Request::Open { target, handle, flags }).unwrap();
    }
    assert_eq!(held(), 1);

    let lock =
        |handle| Request::Lock { handle: Handle(handle), lock: Lock::Exclusive, records: None };
    bench.call(lock(2)).unwrap();
    bench.call(Request::Close(Handle(4))).unwrap();
    assert_eq!(bench.call(lock(3)).err(), Some(libc::EAGAIN));
    bench.call(write(Some(0), "new")).unwrap();
    let read = bench.call(Request::Read { handle: Handle(5), offset: 0, length: 9 });
    assert!(matches!(read, Ok(Answer::Bytes(bytes)) if bytes == "new"));
    assert_eq!(held(), 4);
}
