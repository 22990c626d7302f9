//! A rank keeps its container through moves and a rollback, or is refused before any harm.

use std::fs;
use std::path::Path;
use std::process::Command;

use causeway_harness::Lab;

use crate::Stepper;

const LAB: &str =
    "--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 4 --private-files .";

/// Where conda-forge's package is installed.
const APPTAINER: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/apptainer");

/// Takes the name of a way to make a container, and a command. The image has the node's `/usr` and its own `/opt`.
const WRAPPER: &str = r#"way=$1; shift
programs=$(dirname "$1")
for path in /tmp /var/tmp /dev/shm "$programs"; do
  bwrap="$bwrap --bind $path $path" charliecloud="$charliecloud -b $path"
done
bwrap="--ro-bind /usr /usr --ro-bind image/opt /opt --ro-bind /etc /etc --proc /proc --ro-bind /sys /sys --dev /dev $bwrap
  --symlink usr/bin /bin --symlink usr/lib /lib --symlink usr/lib64 /lib64"
case $way in
  unshare) exec unshare --mount sh -c 'mount --bind -o ro image/opt /opt && "$@"; exit' sh "$@" ;;
  mapped) exec env -i unshare --map-root-user --mount sh -c 'mount --bind -o ro image/opt /opt && exec "$@"' sh "$@" ;;
  limited) exec unshare --mount sh -c 'mount --bind -o ro,noexec image/opt /opt && exec "$@"' sh "$@" ;;
  guarded) exec bwrap $bwrap --size 409600 --tmpfs /guarded --ro-bind-data 9 /guarded/file "$@" 9<image/opt/mark ;;
  covered) exec bwrap $bwrap --ro-bind image/opt/mark /proc/cpuinfo "$@" ;;
  linked) exec bwrap $bwrap --symlink "$PWD" /data "$@" ;;
  bwrap) exec bwrap $bwrap "$@" ;;
  inner) exec bwrap --dev-bind / / --ro-bind image/opt /opt --tmpfs "$PWD/image/tmp" "$@" image/tmp/own ;;
  nested) exec bwrap $bwrap --dir /data "$@" /own "unshare -m sh -c 'mount -n --bind $PWD /data && touch /data/new'" ;;
  bwrap-user) exec bwrap --unshare-user --uid 77 --gid 78 --die-with-parent $bwrap sh -c '"$@"; exit' sh "$@" ;;
  charliecloud) USER=root exec ch-run -b /usr $charliecloud --cd "$PWD" image -- sh -c '"$@"; exit' sh "$@" ;;
  apptainer) exec apptainer exec --userns --underlay --no-home -B "/usr:/usr:ro,$programs,$PWD" image sh -c '"$@"; exit' sh "$@" ;;
  overlay) exec apptainer exec --userns --no-home -B "/usr:/usr:ro,$programs,$PWD" image "$@" ;;
  powerless) exec bwrap --unshare-user --uid 0 --cap-drop ALL $bwrap "$@" ;;
  own) exec bwrap $bwrap sh -c 'echo x >/own; exec "$@"' sh "$@" ;;
  writable) exec unshare --mount sh -c 'mount --bind image/opt /opt && exec "$@"' sh "$@" ;;
  hidden) exec bwrap $bwrap --tmpfs /dev/shm "$@" ;;
  waiting) bwrap $bwrap "$@"; exit ;;
  pids) exec bwrap --unshare-pid $bwrap "$@" ;;
  user) exec unshare --map-user=77 --map-group=78 sh -c '"$@" && echo "ids $(id -u) $(id -g)"' sh "$@" ;;
  keys) exec unshare --ipc "$@" ;;
esac"#;

fn prepare(lab: &Lab) {
    lab.write("wrapper", &format!("PATH=$PATH:{APPTAINER}/bin\n{WRAPPER}"));
    let program = causeway_harness::compile_with("tests/hosts/programs/contained.c", &["-pthread"]);
    let programs = program.to_string().trim_end_matches("contained").to_owned();
    for directory in ["dev", "etc", "opt", "proc", "sys", "tmp", "usr", "var/tmp", &programs] {
        fs::create_dir_all(lab.path(format!("image/{directory}"))).unwrap();
    }
    for name in ["bin", "lib", "lib64"] {
        std::os::unix::fs::symlink(format!("usr/{name}"), lab.path("image").join(name)).unwrap();
    }
    for name in ["etc/passwd", "etc/group", "etc/hosts", "etc/resolv.conf", "opt/mark"] {
        lab.write(&format!("image/{name}"), "image");
    }
}

#[test]
fn a_rank_keeps_its_container() {
    move_and_lose(["unshare", "mapped", "bwrap", "bwrap-user", "inner", "charliecloud"]);
}

#[test]
fn a_container_keeps_what_its_mounts_forbid() {
    move_and_lose(["limited", "guarded"]);
}

#[test]
fn a_rank_with_only_user_ids_of_its_own_keeps_them() {
    let lab = Lab::up(LAB);
    prepare(&lab);
    let line = "--name j --hosts home-0,home-1 -n 1 sh wrapper user PROGRAM kill";
    let mut job = Stepper::start(&lab, "sharers", line);
    for place in ["east-0", "home-1"] {
        lab.resize(&format!("move j 0:{place}")).done();
        job.step();
    }
    job.run.wait().succeeded().said("ids 77 78");
}

#[test]
fn a_rank_keeps_apptainers_container() {
    if !Path::new(APPTAINER).join("bin/apptainer").exists() {
        let install = ["create", "-qyp", APPTAINER, "-c", "conda-forge", "apptainer=1.4"];
        let status = Command::new("micromamba").args(install).status();
        assert!(status.expect("this test needs micromamba").success());
    }
    move_and_lose(["apptainer"]);
    refuse([("overlay", "with Apptainer --underlay")]);
}

fn move_and_lose<const N: usize>(ways: [&str; N]) {
    let lab = Lab::up_for_faults(LAB);
    prepare(&lab);
    let mut jobs = ways.map(|way| {
        let options =
            format!("--name {way} --snapshots 3600 --output live --hosts home-0,home-1 -n 1");
        let mut job =
            Stepper::start(&lab, "contained", &format!("{options} sh wrapper {way} PROGRAM {way}"));
        lab.causeway(&format!("snapshot {way}")).succeeded();
        job.step();
        (way, job)
    });
    lab.kill("home-0");
    jobs.iter().for_each(|(_, job)| drop(job.run.wait_for("runs again")));
    lab.start("home-0");
    lab.wait_until_ready();
    for (way, job) in &mut jobs {
        for place in ["east-1", "home-1", "east-0"] {
            job.step();
            lab.resize(&format!("move {way} 0:{place}")).done();
        }
        lab.causeway(&format!("snapshot {way}")).succeeded();
        job.step();
    }
    lab.kill("east-0");
    for (way, mut job) in jobs {
        job.run.wait_for_lines("runs again", 2);
        job.step();
        job.finish();
        assert_eq!(lab.read(way), "1 2 3 4 5 6 ");
    }
}

#[test]
fn a_container_that_no_copy_could_have_is_refused() {
    refuse([
        ("writable", "bind that read-only, or at its own path"),
        ("hidden", "does not show the node's /dev/shm"),
        ("waiting", "with `exec`"),
        ("covered", "covers /proc/cpuinfo"),
        ("pids", "pids of its own"),
        ("powerless", "fewer capabilities"),
        ("own", "own disk"),
        ("keys", "System V keys of its own"),
    ]);
}

fn refuse<const N: usize>(ways: [(&str, &str); N]) {
    let lab = Lab::up(LAB);
    prepare(&lab);
    for (way, cause) in ways {
        let line = format!("--name {way} --hosts home-0,home-1 -n 1 sh wrapper {way} PROGRAM kill");
        let mut job = Stepper::start(&lab, "sharers", &line);
        for place in ["east", "home-1"] {
            lab.resize(&format!("move {way} 0:{place}")).refused().said(cause);
        }
        // What a node's own disk holds stops only moves.
        if way != "own" {
            let cause = match way {
                "waiting" => "`sh` began before the watch",
                "pids" => "lost sight of its wrapper",
                _ => cause,
            };
            lab.causeway(&format!("snapshot {way}")).failed().said("cannot be copied").said(cause);
        }
        job.step();
        job.finish();
    }
}

#[test]
fn a_change_through_a_commands_own_mounts_rules_a_rollback_out() {
    let lab = Lab::up(LAB);
    prepare(&lab);
    let line = "--name j --snapshots 3600 --output live -n 1 sh wrapper nested PROGRAM nested";
    let mut job = Stepper::start(&lab, "contained", line);
    lab.causeway("snapshot j").succeeded();
    job.step();
    job.run.wait_for("it changed /data/new in a container");
    job.finish();
}

#[test]
fn a_file_that_is_made_through_a_link_into_the_container_rules_a_rollback_out() {
    let lab = Lab::up(LAB);
    prepare(&lab);
    // Outside, neither link leads anywhere.
    for (name, link) in [("near", "link"), ("far", "/tmp/link")] {
        lab.exec("home-0", &format!("ln -s /data/{name} {link}")).succeeded();
        let options = "--snapshots 3600 --output live --hosts home-0 -n 1";
        let line = format!("--name {name} {options} sh wrapper linked PROGRAM {name}-log {link}");
        let mut job = Stepper::start(&lab, "contained", &line);
        lab.causeway(&format!("snapshot {name}")).succeeded();
        job.step();
        job.run.wait_for("link in a container");
        job.finish();
    }
}
