//! A job's files and programs on nodes that do not share home's disk.

mod kinds;
mod model;
mod neighbours;
mod order;
mod outside;
mod posix;
mod waits;

use std::fs;

use causeway_harness::{Lab, compile};
use rand::{RngCore, SeedableRng};

const LAB: &str = "--domain home:1 --domain east:3 --rtt-ms 10 --private-files .";

fn noise(megabytes: usize) -> Vec<u8> {
    let mut bytes = vec![0; megabytes << 20];
    rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes
}

#[test]
fn a_remote_rank_uses_homes_directory_like_a_local_one() {
    let lab = Lab::up(LAB);
    lab.write(
        "script",
        "set -e; mkdir -p d/e; echo one > d/e/f; echo two >> d/e/f; mv d g; ln -s g/e/f link; ln g/e/f hard
         cat link; truncate -s 3 hard; cat g/e/f; echo; chmod 640 hard; touch -d @86400 hard; stat -c '%s %a %h %Y' hard
         exec 5<> gone; rm gone; echo hidden >&5; cat /proc/self/fd/5; ! rmdir g 2> /dev/null; ! cat absent 2> /dev/null
         cp /bin/echo tool; ./tool runs; flock hard sh -c '! flock -n hard true'; test -x tool; test ! -x hard; flock hard sh -c '! timeout 0.3 flock hard true'; cd g/e; ls -a . ../..",
    );
    let run = |domain: &str| {
        fs::create_dir(lab.path(domain)).unwrap();
        lab.run(&format!("--on {domain}:1 -n 1 --wdir {domain} --files . sh ../script"))
            .wait()
            .succeeded()
            .stdout
    };
    assert_eq!(run("east"), run("home"));
    assert_eq!(lab.read("east/g/e/f"), "one");
    assert_eq!(
        lab.exec("east-0", "ls -A").succeeded().stdout,
        "",
        "the node's own disk was written"
    );
}

#[test]
fn only_named_directories_are_served_and_programs_are_shipped() {
    let lab = Lab::up(LAB);
    for folder in ["deep/job", "tools"] {
        fs::create_dir_all(lab.path(folder)).unwrap();
    }
    lab.write("secret", "private");
    lab.write("tools/part.c", "int part(void) { return 42; }");
    lab.write(
        "tools/tool.c",
        "#include <stdio.h>\nint part(void); int main(void) { printf(\"%d\\n\", part()); }",
    );
    let build = "cd tools && cc -shared -o libpart.so part.c && cc -o tool tool.c -L. -lpart -Wl,-rpath,$PWD";
    lab.exec("home-login", &format!("sh -c '{build}'")).succeeded();

    let run =
        |command: &str| lab.run(&format!("--on east:2 -n 2 --wdir deep/job {command}")).wait();
    assert_eq!(run("../../tools/tool").succeeded().stdout, "42\n42\n");
    let finished = run("sh -c 'cat ../../secret; touch ../lost || echo refused'").exited(1);
    assert_eq!(finished.stdout, "refused\nrefused\n");
}

#[test]
fn output_cannot_be_left_on_a_remote_nodes_own_disk() {
    let lab = Lab::up(LAB);
    let own = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    std::os::unix::fs::symlink(own.path(), lab.path("output")).unwrap();
    let (own_path, field) = (own.path().display(), own.path().join("field"));
    let run = |line: &str| lab.run(&format!("-n 1 {line}")).wait();
    run("--on east:1 touch output/field").failed().said("Read-only").said("run with --files");
    run(&format!("--on east:1 touch {own_path}/field")).failed().said("Read-only");
    assert!(!field.exists());

    let ways = ["--on home:1", "--on east:1 --files output", "--on east:1 --scratch OWN"];
    for way in ways.into_iter().chain(["--on east:1 --genv TMPDIR=OWN", "--on east:1 --scratch /"])
    {
        run(&format!("{} touch output/field", way.replace("OWN", &own_path.to_string())))
            .succeeded();
        fs::remove_file(&field).unwrap();
    }
    run("--on east:1 sh -c 'rm $(mktemp -p /tmp) $(mktemp -p /var/tmp) $(mktemp -p /dev/shm)'")
        .succeeded();
}

#[test]
fn a_library_reaches_a_domain_once_however_many_nodes_its_ranks_move_to() {
    let lab = Lab::up(LAB);
    for folder in ["job", "tools"] {
        fs::create_dir(lab.path(folder)).unwrap();
    }
    let table = noise(16);
    fs::write(lab.path("tools/table"), &table).unwrap();
    lab.write("tools/table.s", ".section .rodata\n.incbin \"table\"\n");
    let source = causeway_harness::repository().join("tests/files/programs/journal.c");
    let build = format!(
        "cd tools && cc -shared -z noexecstack -o libtable.so.1.0 table.s && ln -s libtable.so.1.0 libtable.so && \
         mpicc -o journal {} -L. -Wl,--no-as-needed -ltable -Wl,-rpath,$PWD/../tools",
        source.display()
    );
    lab.exec("home-login", &format!("sh -c '{build}'")).succeeded();
    let job = lab.run("--name j -n 3 --wdir job ../tools/journal");
    job.wait_for("step");
    let before = lab.wide_area_bytes();
    lab.resize("move j 0-2:east").done();
    let crossed = (lab.wide_area_bytes() - before) as usize;
    assert!((table.len()..2 * table.len()).contains(&crossed), "{crossed} bytes crossed");
    lab.resize("move j 0:east-2 2:home").done();
    lab.write("job/stop", "");
    job.wait().succeeded();
}

#[test]
fn a_domain_fetches_an_input_once_and_sees_a_new_version_at_the_next_open() {
    let lab = Lab::up(LAB);
    let input = noise(24);
    fs::write(lab.path("input"), &input).unwrap();
    lab.write("script", "cp input copy-$PMI_RANK && echo copied");
    lab.write("read", "cksum < input; until [ -e changed ]; do sleep 0.1; done; cat input");
    let expected = lab.exec("home-login", "sh -c 'cksum < input'").succeeded().stdout;
    let before = lab.wide_area_bytes();
    let job = lab.run("--on east:9 -n 9 sh read");
    job.wait_for_lines(expected.trim(), 9);
    let crossed = lab.wide_area_bytes() - before;
    assert!(crossed < 2 * input.len() as u64, "{crossed} bytes crossed");
    lab.write("input", "new\n");
    lab.write("changed", "");
    assert!(job.wait().succeeded().stdout.ends_with(&"new\n".repeat(9)));

    fs::write(lab.path("input"), &input).unwrap();
    lab.run("--on east:2 -n 2 sh script").wait().succeeded();
    assert!((0..2).all(|rank| fs::read(lab.path(format!("copy-{rank}"))).unwrap() == input));
}

#[test]
fn open_files_survive_moves_dead_relays_a_cut_and_a_restarted_agent() {
    let lab = Lab::up(LAB);
    fs::copy(&*compile("tests/files/programs/journal.c"), lab.path("journal")).unwrap();
    let job = lab.run("--name j -n 4 ./journal");
    let progress = || drop(job.wait_for_more("step", 10));
    progress();
    lab.resize("move j 1-3:east").done();
    progress();
    lab.kill("east-relay-0");
    lab.kill("home-relay-1");
    progress();
    lab.kill_daemon("east-1");
    lab.start("east-1");
    progress();
    lab.cut("east");
    lab.resize("move j 0:east").refused();
    lab.heal();
    progress();
    lab.resize("shrink j east").done();
    (0..3).for_each(|node| lab.kill(&format!("east-{node}")));
    progress();
    lab.write("stop", "");
    let steps = job.wait().succeeded().stdout.lines().count();

    let all = lab.read("all");
    for rank in 0..4 {
        let expected: String = (0..steps).map(|step| format!("{rank} {step}\n")).collect();
        assert_eq!(lab.read(&format!("rank-{rank}")), expected);
        assert_eq!(
            all.split_inclusive('\n')
                .filter(|line| line.starts_with(&format!("{rank} ")))
                .collect::<String>(),
            expected
        );
    }
}
