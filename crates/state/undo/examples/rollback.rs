//! Times a mark, a merge and a rollback in the current directory, for many writers that each append to
//! a log and make new files.
//!
//!     rollback WRITERS FILES_EACH

use std::io::{self, Write};
use std::time::Instant;

use causeway_undo::{Caller, Journal, Recorder, STORE_PREFIX, UndoScope};
use causeway_watch::{Call, Edit, Found};
use causeway_wire::{SnapshotId, Timeline};

fn main() -> io::Result<()> {
    let counts: Vec<usize> = std::env::args().skip(1).flat_map(|word| word.parse()).collect();
    let root = std::env::current_dir()?;
    let scope = UndoScope::new(format!("{STORE_PREFIX}timing"), vec![root.clone().into()]);
    let journal = Journal::new(&scope);
    let time = |what: &str, work: &dyn Fn() -> io::Result<()>| {
        let began = Instant::now();
        work().inspect(|()| println!("{what}: {:.2?}", began.elapsed()))
    };
    let write = |round: u32| -> io::Result<()> {
        for writer in 0..counts[0] {
            let (recorder, caller) = (Recorder::new(scope.clone(), Timeline(0)), Caller::Own(0));
            let names = (0..counts[1]).map(|file| format!("{round}.{writer}.{file}"));
            for path in names.chain([format!("log.{writer}")]).map(|name| root.join(name)) {
                assert_eq!(recorder.before(caller, &Call::Create(path.clone())), Ok(()));
                let mut file = std::fs::File::options().append(true).create(true).open(&path)?;
                recorder.after(caller);
                let append = Call::Edit(Found::at(path)?, Edit::Append { length: 100 });
                assert_eq!(recorder.before(caller, &append), Ok(()));
                file.write_all(&[0; 100])?;
                recorder.after(caller);
            }
        }
        Ok(())
    };
    write(0)?;
    for snapshot in 1..=3 {
        time("mark", &|| journal.mark(Timeline(0), SnapshotId(snapshot)))?;
        write(snapshot)?;
    }
    time("merge one interval", &|| journal.keep_only(&[1, 3].map(SnapshotId).into()))?;
    time("roll back one interval", &|| journal.roll_back(Timeline(1), SnapshotId(3)).map(drop))?;
    journal.close().map(drop)
}
