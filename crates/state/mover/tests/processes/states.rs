//! Whatever the kernel shows of a process is carried, or is its node's, or refuses a move by name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use causeway_mover::{Source, Survey};

use crate::subject::Subject;

/// By their names in `states.c`.
const CARRIED: &str = "guard seal no_new_code merging keeping no_privileges bad_memory speculation death_signal \
    core_filter small_files packets full_pipe owner output_size socket_options future_locks";

const REFUSED: [(&str, &str); 9] = [
    ("mapped_flock", "through a mapping"),
    ("mapped_record_lock", "through that mapping"),
    ("places", "from `telldir`"),
    ("undumpable", "may not be dumped"),
    ("inherited_sandbox", "Landlock"),
    ("thread:sandbox", "Landlock"),
    ("thread:directory", "a working directory of its own"),
    ("thread:descriptors", "descriptors of its own"),
    ("thread:filter", "a seccomp filter"),
];

#[derive(Clone, Copy, PartialEq)]
enum Class {
    /// A new copy shows the very same.
    Same,
    /// A new copy has it, but shows it otherwise. The programs here check what it does.
    Carried,
    /// It is as the launcher gave it, or the process cannot move.
    AsLaunched,
    /// It tells of the node, of where on it the process runs, or of what the process has used there.
    Nodes,
}
use Class::{AsLaunched, Carried, Nodes, Same};

type Table = [(Class, &'static str); 4];

/// The fields of /proc/PID/status.
const FIELDS: Table = [
    (
        Same,
        "Name Umask SigIgn NoNewPrivs THP_enabled Speculation_Store_Bypass SpeculationIndirectBranch Kthread",
    ),
    (
        Carried,
        "State Tgid Pid PPid NStgid NSpid NSpgid NSsid Threads SigPnd ShdPnd SigBlk SigCgt VmSize VmLck VmData \
        VmStk VmExe VmLib",
    ),
    (
        AsLaunched,
        "TracerPid Uid Gid Groups CapInh CapPrm CapEff CapBnd CapAmb Seccomp Seccomp_filters VmPin CoreDumping \
        untag_mask x86_Thread_features x86_Thread_features_locked",
    ),
    (
        Nodes,
        "Ngid FDSize VmPeak VmHWM VmRSS RssAnon RssFile RssShmem VmPTE VmSwap HugetlbPages SigQ Cpus_allowed \
        Cpus_allowed_list Mems_allowed Mems_allowed_list voluntary_ctxt_switches nonvoluntary_ctxt_switches",
    ),
];

/// The entries of /proc/PID.
const ENTRIES: Table = [
    (Same, "cmdline comm coredump_filter limits oom_adj oom_score_adj personality"),
    (
        Carried,
        "auxv cwd environ exe fd fdinfo map_files maps mem pagemap smaps stat status syscall task timens_offsets timers \
        timerslack_ns",
    ),
    (AsLaunched, "gid_map mountinfo mounts ns projid_map root seccomp_cache setgroups uid_map"),
    (
        Nodes,
        "arch_status attr autogroup cgroup clear_refs cpu_resctrl_groups cpuset fail-nth io ksm_merging_pages ksm_stat \
        latency loginuid make-it-fail mountstats net numa_maps oom_score patch_state sched schedstat sessionid \
        smaps_rollup stack stack_depth statm wchan",
    ),
];

/// The `VmFlags` of its mappings.
const FLAGS: Table = [
    (Same, "rd wr ex sh gd sl"),
    (Carried, "mr mw me ms lo lf sr rr dc dd wf hg nh mg gu"),
    (AsLaunched, "um uw ui ss"),
    (Nodes, "pf io de ac nr sd mm ht ar dp dw sf"),
];

fn class(table: &Table, name: &str) -> Class {
    let row = table.iter().find(|(_, names)| names.split_whitespace().any(|it| it == name));
    row.unwrap_or_else(|| {
        panic!("the kernel shows `{name}`: carry it or refuse it, and classify it")
    })
    .0
}

/// All that must be the same in a new copy.
fn shown(pid: u32) -> BTreeMap<String, String> {
    let read = |name: &str| {
        String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{name}")).unwrap()).into_owned()
    };
    let mut same = BTreeMap::new();
    for (name, value) in read("status").lines().filter_map(|line| line.split_once(':')) {
        if class(&FIELDS, name) == Same {
            same.insert(name.to_owned(), value.to_owned());
        }
    }
    for entry in fs::read_dir(format!("/proc/{pid}")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        if class(&ENTRIES, &name) == Same {
            same.insert(name.clone(), read(&name));
        }
    }
    let mappings = read("smaps");
    let flags = mappings.lines().filter_map(|line| line.strip_prefix("VmFlags:"));
    let flags = flags.flat_map(str::split_whitespace).filter(|flag| class(&FLAGS, flag) == Same);
    same.insert("VmFlags".into(), format!("{:?}", BTreeSet::from_iter(flags)));
    same
}

#[tokio::test]
async fn all_that_the_kernel_shows_is_classified_and_what_is_carried_still_holds() {
    for unprivileged in [false, true] {
        let mut subject = Subject::new(unprivileged);
        let mut command = Command::new(subject.compile("states.c"));
        command.args(CARRIED.split_whitespace());
        subject.launch(command);
        let before = shown(subject.pid());
        for _ in 0..2 {
            subject.relocate().await;
            let copy = causeway_checkpoint::carrier::restored_root(subject.pid()).unwrap();
            assert_eq!(shown(copy), before);
        }
        subject.finish();
    }
}

#[tokio::test]
async fn a_state_that_no_copy_would_have_is_refused_by_name() {
    for (state, cause) in REFUSED {
        let mut subject = Subject::new(false);
        let mut command = Command::new(subject.compile("states.c"));
        command.arg(state);
        if state.starts_with("inherited") {
            // Only the program that the wrapper starts may start the library's thread.
            command.env_remove("LD_PRELOAD");
        }
        subject.launch(command);
        if !subject.directory.path().join("lacking").exists() {
            let refusal = subject.stage().await.expect_err(state).0;
            assert!(refusal.contains(cause), "{state}: {refusal}");
        }
        subject.finish();
    }
}

#[tokio::test]
async fn pairs_of_sockets_that_come_and_go_are_no_obstacle() {
    let mut subject = Subject::running("pairs.c", &[]);
    for _ in 0..20 {
        let survey: Survey =
            causeway_wire::codec::decode(&subject.survey().await.unwrap()).unwrap();
        assert_eq!(survey.obstacles, [""; 0]);
    }
    subject.finish();
}
