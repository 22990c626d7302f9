//! A moved rank leaves on its first node the very trees that it would have left there unmoved, with all their metadata.

use std::fs;

use causeway_harness::{Lab, repository};

/// How a job's scratch directories lie. `@` stands for a folder that the cloud does not share.
struct Layout {
    scratch: &'static [&'static str],
    /// A script for the first node, and one for each of the cloud's.
    at_home: &'static str,
    in_cloud: &'static str,
}

const MISSING: Layout = Layout { scratch: &["@/job"], at_home: "", in_cloud: "" };
const NESTED: Layout = Layout { scratch: &["@/job", "@/job/deep/inner"], ..MISSING };
const BELOW_TMP: Layout = Layout { scratch: &["/tmp/slurm@/job"], ..MISSING };
const LINKED_AT_HOME: Layout =
    Layout { scratch: &["@/link/job"], at_home: "mkdir @/disk; ln -s disk @/link", ..MISSING };
const LINKED_IN_CLOUD: Layout =
    Layout { in_cloud: "mkdir -p @/nvme; ln -sfn nvme @/job", ..MISSING };

/// After each round of calls the rank moves to a node, or that node's agent loses its state.
const ROUTES: [&[&str]; 3] = [
    &["east-0", "east-1", "wipe east-1"],
    &["east-1", "home-0", "east-0", "wipe east-0"],
    &["home-1", "east-0", "home-1"],
];

/// Gives the description of the first node's trees afterwards.
fn play(lab: &Lab, folder: &str, layout: &Layout, seed: usize, moves: bool) -> String {
    let name = format!("j{seed}-{moves}");
    let fill = |text: &str| text.replace('@', &format!("{folder}/{name}"));
    let shell = |node: &str, script: &str| {
        let mut command = lab.command(node, "sh -ec");
        let output = command.arg(fill(script)).output().unwrap();
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let tops = layout.scratch.join(" ");
    let in_each =
        |script| shell("home-0", &format!("for top in {tops}; do cd $top; {script}; done"));
    shell("home-0", &format!("mkdir @\n{}\nmkdir -p {tops}", layout.at_home));
    ["east-0", "east-1"].iter().for_each(|node| _ = shell(node, layout.in_cloud));
    in_each("mkdir -m 775 staged; install -m 600 /dev/null private");

    let options = fill(&layout.scratch.join(" --scratch "));
    let job = lab.run(&format!(
        "--name {name} --scratch {options} --hosts home-0 -n 1 /usr/bin/python3 -B statements.py"
    ));
    let step = |statement: &str| {
        // Standard error is never held.
        let (tops, done) =
            (fill(&format!("{:?}", layout.scratch)), job.lines_with("through").len());
        job.write_input(&format!(
            "import trees\\Nfor top in {tops}: trees.{statement}\\Nprint('through', file=sys.stderr)\n"
        ));
        job.wait_until(statement, || {
            assert_eq!(job.lines_with("error 0"), [""; 0], "seed {seed}");
            job.lines_with("through").len() > done
        });
    };
    step(&format!("begin(top); trees.churn(top, '{seed}')"));
    for (round, &stage) in ROUTES[seed % ROUTES.len()].iter().enumerate() {
        match stage.strip_prefix("wipe ") {
            _ if !moves => {}
            Some(node) => {
                lab.kill_daemon(node);
                lab.control(&format!("start {node} --wipe")).succeeded();
                lab.wait_until_ready();
            }
            None => _ = lab.resize(&format!("move {name} 0:{stage}")).done(),
        }
        step(&format!("churn(top, '{seed} {round}')"));
    }
    in_each("rm collected; echo more >>edited; touch -d 2001-01-01 edited");
    step("end(top)");
    job.close_input();
    let finished = job.wait().succeeded();
    assert!(!finished.stderr.contains("temporary file"), "seed {seed}: {finished}");
    shell("home-0", &format!("/usr/bin/python3 trees.py {tops}"))
}

/// `SEED` in the environment shifts all seeds.
fn compare(cases: &[(Layout, usize)]) {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let folder = folder.path().to_str().unwrap();
    let lab = Lab::up(&format!(
        "--domain home:2 --domain east:2 --relays 1 --registrars 1 --rtt-ms 2 --private-files . --private-files {folder}"
    ));
    for (from, name) in [("bugs", "statements.py"), ("moves", "trees.py")] {
        fs::copy(repository().join(format!("tests/{from}/programs/{name}")), lab.path(name))
            .unwrap();
    }
    let shift = std::env::var("SEED").map_or(0, |text| text.parse::<usize>().unwrap());
    for (layout, seed) in cases {
        let [unmoved, moved] =
            [false, true].map(|moves| play(&lab, folder, layout, seed + shift, moves));
        let only = |one: &str, other: &str| {
            Vec::from_iter(one.lines().filter(|line| !other.lines().any(|it| it == *line)))
                .join("\n")
        };
        assert!(unmoved.contains("work/"), "{unmoved}");
        assert!(
            moved == unmoved,
            "seed {}\nunmoved:\n{}\nmoved:\n{}",
            seed + shift,
            only(&unmoved, &moved),
            only(&moved, &unmoved)
        );
    }
}

#[test]
fn trees_come_home_from_scratch_directories_that_the_cloud_lacks() {
    compare(&[(MISSING, 84), (NESTED, 2), (BELOW_TMP, 54)]);
}

#[test]
fn trees_come_home_from_scratch_directories_behind_links() {
    compare(&[(LINKED_AT_HOME, 4), (LINKED_IN_CLOUD, 6)]);
}

#[test]
fn a_file_on_the_first_node_never_looks_absent_behind_its_own_link_or_after_a_failed_rename() {
    let lab = Lab::up(
        "--domain home:1 --domain east:1 --relays 1 --registrars 1 --rtt-ms 2 --private-files .",
    );
    fs::copy(repository().join("tests/bugs/programs/statements.py"), lab.path("statements.py"))
        .unwrap();
    lab.write("stage", "cd /tmp; mkdir disk; ln -s disk link; touch disk/input restart");
    lab.exec("home-0", "sh -e stage").succeeded();
    for (before, name) in [
        ("open('/tmp/link/new', 'x').close()", "/tmp/link/input"),
        ("try: os.rename('stage', '/tmp/restart')\\Nexcept OSError: pass", "/tmp/restart"),
    ] {
        let job = lab.run("--name j --scratch /tmp/link -n 1 /usr/bin/python3 statements.py");
        job.write_input("print('ready', file=sys.stderr)\n");
        job.wait_for("ready");
        lab.resize("move j 0:east-0").done();
        job.write_input(&format!("{before}\nos.path.exists('{name}')\n"));
        job.close_input();
        job.wait().failed().said(&format!("{name}\", which stayed"));
    }
    lab.exec("home-0", "ls /tmp/restart /tmp/disk/input /tmp/disk/new").succeeded();
}
