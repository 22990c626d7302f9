//! Real commands change files under a real filter, and the journal takes the changes back.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};

use causeway_undo::{Caller, Journal, Places, Recorder, Refusal, STORE_PREFIX};
use causeway_watch::{Call, Observer, Watched, Watcher};
use causeway_wire::{SnapshotId, Timeline};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

struct Job {
    directory: tempfile::TempDir,
    places: Places,
    journal: Journal,
    timeline: Timeline,
}

/// One writer of the job, and what its recorder has refused.
#[derive(Clone)]
struct Writer(Arc<Mutex<(Option<Recorder>, Vec<Refusal>)>>);

impl Observer for Writer {
    fn before(&mut self, thread: u32, call: &Call) {
        let (recorder, refusals) = &mut *self.0.lock().unwrap();
        refusals
            .extend(recorder.iter().flat_map(|it| it.before(Caller::Thread(thread), call).err()));
    }

    fn enter(&mut self, thread: u32) {
        self.0.lock().unwrap().0.iter().for_each(|it| it.after(Caller::Thread(thread)));
    }
}

impl Writer {
    fn end(self) -> Vec<Refusal> {
        std::mem::take(&mut *self.0.lock().unwrap()).1
    }
}

/// Each name's mode, and its bytes or link.
type Tree = BTreeMap<PathBuf, (u32, blake3::Hash)>;

impl Job {
    fn new(setup: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut places = Places::new(format!("{STORE_PREFIX}test"), vec![directory.path().into()]);
        places.exempt = vec!["/tmp".into(), "/dev".into()];
        let job = Self { journal: Journal::new(&places), directory, places, timeline: Timeline(0) };
        job.outside(setup);
        job.mark(1);
        job
    }

    fn shell(&self, script: &str) -> Command {
        let mut shell = Command::new("bash");
        shell.args(["-c", script]).current_dir(&self.directory).stderr(Stdio::null());
        shell
    }

    fn outside(&self, script: &str) {
        assert!(self.shell(script).status().unwrap().success(), "{script}");
    }

    /// Runs a script as one writer of the job, and returns what its recorder refused.
    fn run(&self, script: &str) -> Vec<Refusal> {
        self.run_unended(script).end()
    }

    #[allow(unsafe_code)]
    fn run_unended(&self, script: &str) -> Writer {
        let (name, recorder) = (rand::random(), Recorder::new(self.places.clone(), self.timeline));
        let writer = Writer(Arc::new(Mutex::new((Some(recorder), Vec::new()))));
        let (watcher, observer) =
            (Watcher::bind(name).unwrap().hiding(self.places.stores()), writer.clone());
        std::thread::spawn(move || watcher.serve(Watched::Lookups, observer));
        let mut shell = self.shell(script);
        // SAFETY: the C library keeps its heap usable after a fork, and nothing else here takes a lock.
        unsafe {
            shell.pre_exec(move || {
                let mut is_watched = false;
                // The other scripts of this process may not have come so far.
                let verdict = causeway_watch::submit(name, || is_watched = true);
                if is_watched { Ok(()) } else { verdict }
            })
        };
        shell.status().unwrap();
        writer
    }

    fn mark(&self, snapshot: u32) {
        self.journal.mark(self.timeline, SnapshotId(snapshot)).unwrap();
    }

    fn roll_back(&mut self, snapshot: u32) -> Result<(), String> {
        self.timeline.0 += 1;
        let undone = self.journal.roll_back(self.timeline, SnapshotId(snapshot));
        undone.map(drop).map_err(|error| error.to_string())
    }

    fn at(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn tree(&self) -> Tree {
        fn add(directory: &Path, tree: &mut Tree) {
            for entry in directory.read_dir().unwrap().map(Result::unwrap) {
                let (path, found) = (entry.path(), entry.metadata().unwrap());
                let bytes = if entry.file_name().to_string_lossy().starts_with(STORE_PREFIX) {
                    continue;
                } else if found.is_dir() {
                    add(&path, tree);
                    Vec::new()
                } else if found.is_symlink() {
                    path.read_link().unwrap().into_os_string().into_encoded_bytes()
                } else {
                    fs::read(&path).unwrap()
                };
                tree.insert(path, (found.mode(), blake3::hash(&bytes)));
            }
        }
        let mut tree = Tree::new();
        add(self.directory.path(), &mut tree);
        tree
    }
}

const SETUP: &str =
    "echo one > a; seq 400000 > b; mkdir -p d/e; echo two > d/a; seq 9 > d/e/a; ln -s b l; ln a c";

fn random_script(random: &mut StdRng) -> String {
    let names = ["a", "b", "c", "d", "l", "n", "d/a", "d/e", "d/e/a", "n/a", "n/e"];
    let step = |random: &mut StdRng| {
        let [one, other] = [(); 2].map(|()| *names.choose(random).unwrap());
        let (size, salt) = (random.random_range(0..3_000_000), random.random::<u16>());
        let steps = [
            format!("echo {salt} >> {one}"),
            format!("echo {salt} > {one}"),
            format!("(set -C; echo {salt} > {one})"),
            format!("seq {salt} | dd of={one} seek={size} oflag=seek_bytes bs=64K conv=notrunc"),
            format!("truncate -s {size} {one}"),
            format!("fallocate -p -o {size} -l {salt} {one}"),
            format!("sed -i --follow-symlinks s/1/{salt}/ {one}"),
            format!("cp -T {one} {other}"),
            format!("mv -T {one} {other}"),
            format!("ln -T {one} {other}"),
            format!("ln -sT {} {other}", ["a", "b", "n"].choose(random).unwrap()),
            format!("rm -r {one}"),
            format!("mkdir {one}"),
            format!("chmod 7{}0 {one}", salt % 8),
            format!(
                "(test -f {one} && exec 3<>{one} && mv -T {one} {other} && rm {other} && echo {salt} >&3)"
            ),
        ];
        steps.choose(random).unwrap().clone()
    };
    (0..6).map(|_| step(random)).collect::<Vec<_>>().join("; ")
}

#[test]
fn any_changes_go_back_to_any_needed_snapshot() {
    for seed in 0..8 {
        let (mut random, mut job) = (StdRng::seed_from_u64(seed), Job::new(SETUP));
        let (mut trees, mut story) = (BTreeMap::from([(1, job.tree())]), String::new());
        for snapshot in 2..12 {
            let scripts = [(); 2].map(|()| random_script(&mut random));
            story += &format!("{scripts:#?}\n");
            scripts.iter().for_each(|script| assert_eq!(job.run(script), []));
            if random.random_bool(0.4) || snapshot == 11 {
                let earlier: Vec<_> = trees.keys().copied().collect();
                let target = *earlier.choose(&mut random).unwrap();
                story += &format!("back to {target}\n");
                assert_eq!(job.roll_back(target), Ok(()), "seed {seed}: {story}");
                trees.retain(|&snapshot, _| snapshot <= target);
                assert_eq!(job.tree(), trees[&target], "seed {seed}: {story}");
            } else {
                job.mark(snapshot);
                trees.retain(|_, _| random.random_bool(0.7));
                trees.insert(snapshot, job.tree());
                let needed: BTreeSet<_> = trees.keys().copied().map(SnapshotId).collect();
                story += &format!("mark {snapshot}, keep {needed:?}\n");
                job.journal.keep_only(&needed).unwrap();
            }
        }
    }
}

#[test]
fn writers_that_race_each_other_and_spoilt_snapshots_leave_the_old_bytes_in_the_journal() {
    let mut job = Job::new("seq 3000000 > shared; seq 100 > log");
    let before = job.tree();
    let script = "for at in $(seq 0 19); do echo $$ | dd of=shared bs=1M seek=$at conv=notrunc; \
        echo $$ >> log; echo $$ > new.$$; mv new.$$ latest; done; : > shared";
    std::thread::scope(|scope| {
        let writers = [(); 4].map(|()| scope.spawn(|| assert_eq!(job.run(script), [])));
        for snapshot in (2..200).take_while(|_| !writers[0].is_finished()) {
            job.mark(snapshot);
            std::thread::sleep(std::time::Duration::from_millis(2));
        }
    });
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn a_shared_mapping_and_a_very_long_path_are_undone() {
    let mut job = Job::new(SETUP);
    let before = job.tree();
    job.run("python3 -c \"import mmap; f = open('b', 'r+b'); mmap.mmap(f.fileno(), 0)[2000000:2000003] = b'new'\"");
    assert_ne!(job.tree(), before);
    job.run(&format!("mkdir -p {}", format!("{}/", "x".repeat(200)).repeat(8)));
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn files_keep_their_identity_and_what_is_undone_stays_until_the_job_succeeds() {
    for has_succeeded in [false, true] {
        let mut job = Job::new(SETUP);
        let inodes =
            |job: &Job| ["d/a", "d/e", "d/e/a"].map(|name| job.at(name).metadata().unwrap().ino());
        let before = inodes(&job);
        job.run("echo newer > new; mv new d/a; echo more >> a; echo tail >> b; mv d/e f");
        job.roll_back(1).unwrap();
        assert_eq!(inodes(&job), before);
        let staying = job.journal.close(has_succeeded).unwrap();
        assert_eq!(job.at(&job.places.store).exists(), !has_succeeded);
        for aside in staying {
            let read = |name: &str| fs::read_to_string(aside.join(name)).unwrap();
            let tail = format!("b.from-byte-{}", job.at("b").metadata().unwrap().len());
            assert_eq!([read("d/a"), read("a"), read(&tail)], ["newer\n", "one\nmore\n", "tail\n"]);
        }
    }
}

#[test]
fn other_writers_files_stay() {
    let mut job = Job::new(SETUP);
    job.outside("echo before >> a");
    job.run("rm -f STOP; echo ours >> a; touch -c STOP");
    job.outside("touch STOP; echo theirs >> d/a");
    job.roll_back(1).unwrap();
    let read = |name| fs::read_to_string(job.at(name)).unwrap();
    assert_eq!(["STOP", "a", "d/a"].map(read), ["", "one\nbefore\n", "two\ntheirs\n"]);
}

#[test]
fn a_clash_stops_the_rollback_before_it_changes_anything() {
    let clashes = [
        ("echo ours >> b", "echo theirs >> b", "/b holds more"),
        ("echo ours > new", "echo theirs >> new", "/new holds more"),
        ("echo ours >> b", "mv b archived", "/b has been moved"),
        ("rm b", "echo theirs > b", "/b holds more"),
        ("mkdir out", "touch out/theirs", "/out/theirs has been put"),
        ("echo ours >> b", "touch -d '1 minute' b", "/b was changed"),
        ("cp a copy", "echo theirs >> copy", "/copy holds more"),
        ("echo ours >> b", "truncate -s 9 b", "/b has been cut short"),
        (
            "echo x 1<> b",
            "touch -r b time; printf y | dd of=b bs=1 seek=5 conv=notrunc; touch -r time b",
            "/b was changed where",
        ),
        ("mkdir n; rmdir n", "mkdir n", "/n has stood for"),
        ("echo ours >> b", "find . -xtype l -delete", "deleted some of its records"),
        ("echo x 1<> b", "find . -name 'block-*' -delete", "deleted some of its records"),
    ];
    for (ours, theirs, cause) in clashes {
        let mut job = Job::new(SETUP);
        job.run(&format!("echo more >> a; {ours}"));
        job.outside(theirs);
        let before = job.tree();
        let refusal = job.roll_back(1).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
        assert_eq!(job.tree(), before);
    }
}

#[test]
fn a_rollback_that_stops_half_way_is_finished_by_the_next() {
    let mut job = Job::new(SETUP);
    let before = job.tree();
    job.run("echo more >> b; mv a moved; rm d/a; echo new > n");
    job.outside("mv d away");
    assert!(job.roll_back(1).unwrap_err().contains("removed its directory"));
    job.outside("mv away d");
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));

    job.run("echo later >> a");
    let later = job.tree();
    job.journal.roll_back(job.timeline, SnapshotId(1)).unwrap();
    assert_eq!(job.tree(), later, "a rollback that is done must not run again");
}

#[test]
fn a_writer_of_an_old_timeline_is_fenced() {
    let mut job = Job::new(SETUP);
    job.roll_back(1).unwrap();
    job.timeline = Timeline(0);
    assert_eq!(job.run("echo late >> a"), [Refusal::Fenced]);
}

#[test]
fn a_link_in_the_place_of_a_directory_is_not_followed() {
    let (mut job, elsewhere) = (Job::new(SETUP), Job::new("echo key > new"));
    let before = [job.tree(), elsewhere.tree()];
    job.run(&format!("echo new > d/new; rm -r d; ln -s {} d", elsewhere.at("").display()));
    job.roll_back(1).unwrap();
    assert_eq!([job.tree(), elsewhere.tree()], before);
}

#[test]
fn link_counts_leave_the_journal_out() {
    let script = "mv b moved; mv a again; mv l link; exec 3< d/a; rm d/a; \
        stat -c %h moved again link - <&3 > counts; python3 -c \"import os; \
        print(os.stat('moved').st_nlink, os.lstat('link').st_nlink, os.fstat(3).st_nlink)\" >> counts; \
        ln d/e/a second; mv moved last";
    let mut job = Job::new(SETUP);
    for _ in 0..2 {
        job.run(script);
        assert_eq!(fs::read_to_string(job.at("counts")).unwrap(), "1\n2\n1\n0\n1 1 0\n");
        job.mark(2);
        job.run("mv last final; stat -c %h final > counts");
        assert_eq!(fs::read_to_string(job.at("counts")).unwrap(), "1\n");
        job.roll_back(1).unwrap();
    }
    job.journal.keep_only(&[SnapshotId(1)].into()).unwrap();
    assert_eq!(["a", "b", "d/e/a"].map(|name| job.at(name).metadata().unwrap().nlink()), [2, 1, 1]);
}

#[test]
fn a_listing_leaves_the_store_out_so_a_job_that_empties_its_directory_can_roll_back() {
    let mut job = Job::new(&format!("{SETUP}; touch $(seq -f a-rather-long-name-%g 1200)"));
    let before = job.tree();
    job.run("names=$(ls -A | wc -l); find . -mindepth 1 -delete; echo $names $(ls -A) > seen");
    assert_eq!(fs::read_to_string(job.at("seen")).unwrap(), "1205\n");
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn owners_and_extended_attributes_go_back() {
    let python = |code: &str| format!("python3 -c \"from os import *; {code}\"");
    let marks = "[setxattr(name, 'user.old', b'x' * 900) for name in ['a', 'b', 'd', 'd/e']]";
    let mut job = Job::new(&format!("{SETUP}; {}", python(marks)));
    let describe = |job: &Job| {
        let code = "[print(stat(name)[4:6], [(key, getxattr(name, key)) for key in listxattr(name)]) \
            for name in ['a', 'b', 'd', 'd/a', 'd/e']]";
        String::from_utf8(job.shell(&python(code)).output().unwrap().stdout).unwrap()
    };
    let before = (describe(&job), job.tree());
    job.run(&python("setxattr('a', 'user.old', b'y'); removexattr('b', 'user.old'); setxattr('d', 'user.new', b'z')"));
    assert_ne!(describe(&job), before.0);
    job.mark(2);
    // Only root can give a file away.
    job.run("chown 12:34 a d d/a; rm -r d/e");
    job.run(&python("setxattr(open('a', O_RDONLY), 'user.new', b'z')"));
    job.mark(3);
    job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
    job.roll_back(1).unwrap();
    assert_eq!((describe(&job), job.tree()), before);
}

#[test]
fn an_empty_file_is_not_blamed_for_the_one_whose_number_it_got() {
    let mut job = Job::new("true");
    let before = job.tree();
    // On ext4 one of so many gets a number again. The pause outlasts the stamps that a write may cause.
    job.run("for n in {1..20}; do echo $n > old-$n; done; sleep 2.2; rm old-*; for n in {1..20}; do : > flag-$n; done");
    job.roll_back(1).unwrap();
    assert_eq!(job.tree(), before);
}

#[test]
fn a_name_that_another_process_refills_stops_the_rollback_even_after_a_merge() {
    for is_merged in [false, true] {
        let mut job = Job::new("echo 1 > order");
        job.run("rm order");
        job.mark(2);
        job.outside("echo 2 > order");
        job.run("rm order");
        if is_merged {
            job.mark(3);
            job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
        }
        assert!(job.roll_back(1).unwrap_err().contains("/order has stood for"));
    }
}

#[test]
fn calls_that_failed_claim_no_name_and_a_flag_stays_under_a_name_that_the_job_has_used() {
    let mut job = Job::new(&format!("{SETUP}; mkdir archive"));
    job.run("touch STOP; rm STOP; mv d archive; mv -n a b; rmdir archive; echo ours >> a");
    job.outside("touch STOP; echo theirs > archive/a; echo new > n; mv n b; chmod 600 a");
    job.roll_back(1).unwrap();
    let read = |name| fs::read_to_string(job.at(name)).unwrap();
    assert_eq!(["STOP", "archive/a", "b", "d/a"].map(read), ["", "theirs\n", "new\n", "two\n"]);
    assert_eq!(job.at("a").metadata().unwrap().mode() & 0o777, 0o600);
}

#[test]
fn writers_that_contend_for_names_are_not_taken_for_strangers() {
    let mut job = Job::new("echo old > latest");
    let before = job.tree();
    let script = "for turn in {1..60}; do mkdir lock && rmdir lock; (set -C; : > flag); rm -f flag; \
        : >> kept; rm -f kept; echo $$ > new.$$; mv new.$$ latest; mv latest mine.$$; mv mine.$$ latest; done";
    for snapshot in 2..5 {
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert_eq!(job.run(script), []));
            }
        });
        job.mark(snapshot);
        job.journal.keep_only(&[SnapshotId(1), SnapshotId(snapshot)].into()).unwrap();
    }
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}

#[test]
fn an_archived_file_stays_whole_through_two_rollbacks() {
    for archiving in ["mv year archived", "ln year archived"] {
        let mut job = Job::new("echo 1 > draft");
        job.run("echo 2 >> draft");
        job.mark(2);
        let inode = job.at("draft").metadata().unwrap().ino();
        job.run("echo 3 >> draft; mv draft year");
        job.outside(archiving);
        for (snapshot, text) in [(2, "1\n2\n"), (1, "1\n")] {
            job.roll_back(snapshot).unwrap();
            let read = |name| fs::read_to_string(job.at(name)).unwrap();
            assert_eq!(["draft", "archived"].map(read), [text, "1\n2\n3\n"]);
            job.run("echo replayed >> draft");
        }
        assert_eq!(job.journal.replaced().unwrap(), [inode]);
    }
}

#[test]
fn a_file_that_a_writer_may_still_have_mapped_gives_all_its_names_to_a_copy() {
    let script =
        "python3 -c \"import mmap; f = open('a', 'r+b'); mmap.mmap(f.fileno(), 0)[:3] = b'new'\"";
    for has_ended in [true, false] {
        let mut job = Job::new(SETUP);
        let (before, old) = (job.tree(), fs::File::open(job.at("a")).unwrap());
        let writer = job.run_unended(script);
        if has_ended {
            writer.end();
        }
        assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
        let [first, second] = ["a", "c"].map(|name| job.at(name).metadata().unwrap().ino());
        assert_eq!((first, first == old.metadata().unwrap().ino()), (second, has_ended));
    }
}

#[test]
fn a_file_on_another_disk_comes_back_as_itself_and_its_annex_goes_with_the_job() {
    let (mut job, other) = (Job::new("true"), tempfile::tempdir_in("/dev/shm").unwrap());
    job.places.store += &std::process::id().to_string();
    job.places.exempt = vec!["/dev/null".into()];
    job.journal = Journal::new(&job.places);
    job.outside(&format!("ln -s {} out; echo old > out/restart", other.path().display()));
    job.mark(1);
    let inode = |job: &Job| job.at("out/restart").metadata().unwrap().ino();
    let before = inode(&job);
    assert_eq!(
        job.run("mv out/restart out/last; stat -c %h out/last > links; cp links out/restart"),
        []
    );
    assert_eq!(fs::read_to_string(job.at("links")).unwrap(), "1\n");
    job.mark(2);
    job.run("rm out/last");
    job.mark(3);
    job.journal.keep_only(&[SnapshotId(1), SnapshotId(3)].into()).unwrap();
    job.roll_back(1).unwrap();
    assert_eq!(inode(&job), before);
    job.journal.close(true).unwrap();
    assert_eq!(job.at("out/restart").metadata().unwrap().nlink(), 1);
    assert!(!Path::new(&format!("/dev/shm/{}-annex", job.places.store)).exists());
}

#[test]
fn what_the_replay_has_written_again_is_not_kept_twice() {
    let mut job = Job::new(SETUP);
    let script = "echo same > new; echo tail >> b; echo $$ > differs; echo 1 > late";
    job.run(&format!("{script}; echo 2 >> late"));
    job.roll_back(1).unwrap();
    job.run(script);
    job.journal.drop_replayed().unwrap();
    let aside = job.journal.close(false).unwrap().remove(0);
    let names = BTreeSet::from_iter(aside.read_dir().unwrap().map(|it| it.unwrap().file_name()));
    assert_eq!(Vec::from_iter(names), ["differs", "late"]);
}

#[test]
fn what_would_stop_a_rollback_shows_beforehand() {
    let job = Job::new(SETUP);
    job.run("echo last >> b");
    assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
    job.outside("gzip b");
    let found = job.journal.obstacles(SnapshotId(1));
    assert!(found.first().unwrap().cause.contains("/b has been moved"));
    assert_eq!(job.journal.obstacles(SnapshotId(1)), found);
    job.mark(2);
    assert_eq!(job.journal.obstacles(SnapshotId(2)), [].into());
}

const INPUTS: &str = "echo monday > day; seq 400000 > large; mkdir 1 2; echo 1 > 1/f; echo 2 > 2/f; \
    ln -s 1 current; touch STOP";

#[test]
fn an_input_that_another_process_has_changed_stops_a_rollback_across_the_change() {
    let cases = [
        ("cat day", "echo tuesday > new; mv new day", "day"),
        ("exec 3<>day", "echo friday > day", "day"),
        ("cat day", "gzip day", "day"),
        ("head -1 large", "echo 1 >> large", "large"),
        ("cat current/f", "ln -sfT 2 current", "current"),
        ("cat current/../current/f", "rm 1/f", "1/f"),
    ];
    for (reading, change, name) in cases {
        let mut job = Job::new(INPUTS);
        assert_eq!(job.run(&format!("({reading}) > result")), []);
        assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
        job.outside(change);
        let (cause, before) = (format!("{} has been changed", job.at(name).display()), job.tree());
        assert!(job.journal.obstacles(SnapshotId(1)).first().unwrap().cause.contains(&cause));
        job.mark(2);
        assert_eq!(job.roll_back(2), Ok(()));
        assert!(job.roll_back(1).unwrap_err().contains(&cause), "{change}");
        assert_eq!(job.tree(), before);
    }
}

#[test]
fn an_input_that_is_as_the_job_read_it_or_was_not_read_stops_nothing() {
    let cases = [
        ("cat day", "cp day new; mv new day"),
        ("cat day", "echo tuesday > day; echo monday > day"),
        ("cat STOP; test -e day; test -r large", "rm STOP day large"),
        ("exec 3>>day", "gzip day"),
        ("echo 1 > out; cat out", "gzip out"),
        ("cat day; echo 1 >> day; cat day large; rm large", "true"),
        ("cat current/f; ln -sfT 2 current; cat current/f; mv 2 3", "true"),
    ];
    for (script, change) in cases {
        let mut job = Job::new(INPUTS);
        assert_eq!(job.run(&format!("({script}) > /dev/null")), []);
        job.outside(change);
        assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into(), "{script}");
        assert_eq!(job.roll_back(1), Ok(()), "{script}");
    }
}

#[test]
fn a_version_that_was_read_and_has_gone_again_outlasts_a_merge_in_two_records() {
    let mut job = Job::new(INPUTS);
    for (snapshot, day) in (2..).zip(["tuesday", "friday", "saturday", "monday"]) {
        job.run("for i in {1..20}; do read line < day; done");
        job.outside(&format!("echo {day} > day"));
        job.mark(snapshot);
    }
    job.journal.keep_only(&[SnapshotId(1), SnapshotId(5)].into()).unwrap();
    let records = job.shell("readlink .causeway-job-*/*/* | grep -c /day$").output().unwrap();
    assert_eq!(records.stdout, b"2\n");
    assert!(job.roll_back(1).unwrap_err().contains("/day has been changed"));
}

#[test]
fn a_file_that_was_in_use_at_the_snapshot_counts_only_in_later_versions() {
    let mut job = Job::new(INPUTS);
    let in_use = [job.at("day").into()].into();
    job.journal.note_open(job.timeline, SnapshotId(1), [].into(), in_use).unwrap();
    job.run("read line < day");
    job.outside("echo tuesday > day");
    job.run("read line < day");
    assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
    job.outside("echo friday > day");
    assert!(job.roll_back(1).unwrap_err().contains("/day has been changed"));
}

#[test]
fn an_archived_series_calls_for_a_snapshot_and_stops_a_rollback_once_it_has_gone_on() {
    let cases = [
        ("echo 1 > out", "true", false, false),
        ("echo 1 >> out", "true", true, false),
        ("echo 1 > out", "echo 2 > out", true, false),
        ("echo 1 >> out", "echo 2 >> out", true, true),
    ];
    for (first, second, is_told, stops) in cases {
        let mut job = Job::new(SETUP);
        job.run(first);
        job.outside("gzip out");
        job.run(second);
        let (found, before) = (job.journal.obstacles(SnapshotId(1)), job.tree());
        assert_eq!(
            found.iter().any(|it| it.cause.contains("/out, whose")),
            is_told,
            "{first}; {second}"
        );
        assert_eq!(job.roll_back(1).is_err(), stops, "{first}; {second}");
        assert_eq!(job.tree() == before, stops || second == "true");
    }
}

#[test]
fn a_series_that_a_rollback_gave_to_a_copy_was_not_taken_by_another_process() {
    let mut job = Job::new(SETUP);
    job.run("echo 1 >> out");
    job.mark(2);
    job.run("echo 2 >> out");
    job.outside("ln out archived");
    job.roll_back(2).unwrap();
    job.run("echo 2 >> out");
    assert_eq!(job.journal.obstacles(SnapshotId(1)), [].into());
    assert_eq!(job.roll_back(1), Ok(()));
}

#[test]
fn the_owner_of_a_link_and_the_mode_of_a_pipe_go_back() {
    let mut job = Job::new(&format!("{SETUP}; mkfifo -m 644 pipe"));
    let describe = |job: &Job| job.shell("stat -c '%u %g %a' b l pipe").output().unwrap().stdout;
    let before = describe(&job);
    job.run("chown -h 12:34 l; chmod 600 pipe");
    assert_ne!(describe(&job), before);
    job.roll_back(1).unwrap();
    assert_eq!(describe(&job), before);
}

#[test]
fn a_log_that_threads_append_to_is_no_lasting_obstacle_and_no_clash() {
    let mut job = Job::new(SETUP);
    let before = job.tree();
    let script = "python3 -c \"import os, threading; log = os.open('a', os.O_WRONLY | os.O_APPEND); \
        work = lambda: [(os.write(log, b'line'), os.access('b', 0)) for _ in range(2000)]; \
        [threading.Thread(target=work).start() for _ in range(3)]\"";
    std::thread::scope(|scope| {
        let (writer, mut earlier) =
            (scope.spawn(|| assert_eq!(job.run(script), [])), BTreeSet::new());
        while !writer.is_finished() {
            let found = job.journal.obstacles(SnapshotId(1));
            assert_eq!(found.intersection(&earlier).next(), None);
            earlier = found;
        }
    });
    assert_eq!((job.roll_back(1), job.tree()), (Ok(()), before));
}
