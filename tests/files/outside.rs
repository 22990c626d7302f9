//! What a rank in a cloud finds outside the job's directories: links' targets, code, and refusals.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use causeway_harness::{Finished, Lab, Process, compile};

const LAB: &str = "--domain home:1 --domain east:2 --rtt-ms 10 --private-files .";

/// A lab with `job`, and `outside` beside it, after a shell script has run at home.
fn lab_after(options: &str, script: &str) -> Lab {
    let lab = Lab::up(options);
    fs::set_permissions(lab.path(".."), fs::Permissions::from_mode(0o755)).unwrap();
    lab.write("prepare", &format!("set -e; umask 022; mkdir job outside; {script}"));
    lab.exec("home-login", "sh prepare").succeeded();
    lab
}

/// Runs a shell command as a rank in east.
fn in_east(lab: &Lab, options: &str, command: &str) -> Finished {
    lab.run(&format!("--hosts east-0 {options} -n 1 --wdir job sh -c '{command}'")).wait()
}

/// A rank that does as it is told.
struct Shell(Process);

impl Shell {
    fn start(lab: &Lab, options: &str) -> Self {
        fs::copy(&*compile("tests/files/programs/shell.c"), lab.path("job/shell")).unwrap();
        let job = lab.run(&format!("--name j {options} -n 1 --wdir job ./shell"));
        job.wait_for("done");
        Self(job)
    }

    fn ask(&self, line: &str) -> String {
        let (before, answers) = (self.0.stdout().len(), self.0.lines_with("done").len());
        self.0.write_input(&format!("{line}\n"));
        self.0.wait_for_lines("done", answers + 1);
        self.0.stdout()[before..].trim_end_matches("done\n").trim().to_owned()
    }

    fn end(self) -> Finished {
        self.0.write_input("exit\n");
        self.0.wait()
    }
}

fn shown(lab: &Lab, path: &str) -> String {
    lab.path(path).display().to_string()
}

#[test]
fn a_home_node_that_lacks_the_login_machines_disk_finds_inputs_behind_links() {
    let lab = lab_after(LAB, "mkdir disk");
    lab.write(
        "script",
        "set -e; mount -t tmpfs none disk; cd disk; mkdir job inputs; echo wind > inputs/wind
         cd job; ln -s ../inputs/wind .; causeway run --hosts home-0 -n 1 cat wind",
    );
    assert_eq!(lab.exec("home-login", "unshare -m sh script").succeeded().stdout, "wind\n");
}

#[test]
fn inputs_behind_links_stay_after_a_move() {
    let lab = lab_after(
        LAB,
        "cd outside; mkdir grids deep; echo abc > held; echo wind > wind; echo sst > deep/sst; echo late > late
         ln -s wind chain; ln -s ../deep/sst grids/sst; chmod 600 wind
         cd ../job; mkdir run; ln -s ../../outside/chain run/wind; ln -s $PWD/../outside/grids grids; ln -s ../outside/held held",
    );
    let rank = Shell::start(&lab, "");
    rank.ask("open held");
    assert_eq!(rank.ask("read"), "byte a");
    lab.resize("move j 0:east-0").done();
    assert_eq!(rank.ask("read"), "byte b");
    assert_eq!(
        rank.ask("cat run/wind grids/sst ../outside/wind; ls grids/"),
        "wind\nsst\nwind\nsst"
    );
    assert_eq!(rank.ask("test -e ../outside/absent || test -e grids/absent"), "failed");

    symlink("../outside/late", lab.path("job/late")).unwrap();
    lab.write("outside/wind", "storm");
    assert_eq!(rank.ask("cat late run/wind; echo"), "late\nstorm");
    lab.resize("move j 0:east-1").done();
    lab.resize("move j 0:home").done();
    assert_eq!(rank.ask("read"), "byte c");
    rank.end().succeeded().said("read-only").said(&shown(&lab, "outside/grids"));
}

#[test]
fn closed_inputs_behind_links_keep_their_numbers() {
    let lab = lab_after(
        LAB,
        "mkdir outside/grids; touch outside/wind outside/grids/sst; ln -s ../outside/wind ../outside/grids job",
    );
    for start in ["home-0", "east-1"] {
        let rank = Shell::start(&lab, &format!("--hosts {start}"));
        let numbers = || ["wind", "grids/sst"].map(|name| rank.ask(&format!("inode {name}")));
        let first = numbers();
        for place in ["east-0", "east-1", "home-0", "east-0"] {
            lab.resize(&format!("move j 0:{place}")).done();
            assert_eq!(numbers(), first, "on {place}, after a start on {start}");
        }
        rank.end().succeeded();
    }
}

#[test]
fn a_served_directory_has_all_its_names() {
    let lab = lab_after(
        LAB,
        "mkdir -p outside/lustre/me; ln -s lustre outside/scratch; ln -s outside/scratch/me short; ln -s job alias",
    );
    let rank = Shell::start(&lab, "--files outside/scratch/me");
    lab.resize("move j 0:east").done();
    assert_eq!(
        rank.ask("echo 1 > ../outside/scratch/me/a; echo 2 > ../short/b; echo 3 > ../alias/c"),
        ""
    );
    rank.end().succeeded();
    let written =
        ["outside/lustre/me/a", "outside/lustre/me/b", "job/c"].map(|name| lab.read(name));
    assert_eq!(written.concat(), "1\n2\n3\n");
}

#[test]
fn what_is_not_served_never_looks_absent() {
    let lab = lab_after(
        LAB,
        "echo text > outside/restart; mkdir outside/inputs outside/inputs/.git; echo text > outside/inputs/a
         echo text > outside/inputs/.git/config; ln -s ../outside/inputs job/inputs",
    );
    for (command, named) in [
        ("test -e ../outside/restart", "outside/restart"),
        ("cat ../outside/restart", "outside/restart"),
        ("echo ../outside/*", "outside"),
        ("cat inputs/.git/config", "outside/inputs/.git/config"),
        ("touch ../outside/new", "outside/new"),
        ("echo more >> inputs/a", "outside/inputs/a"),
        ("rm inputs/a", "outside/inputs/a"),
    ] {
        let finished = in_east(&lab, "", &format!("{command}; true")).exited(1);
        let stdout =
            finished.said(&format!("{}: the job fails", shown(&lab, named))).said("--files").stdout;
        assert!(!stdout.contains("text") && !stdout.contains("restart"), "{command} gave {stdout}");
    }
    assert_eq!(lab.read("outside/inputs/a"), "text\n");

    let elsewhere = tempfile::NamedTempFile::new_in("/tmp").unwrap();
    symlink(elsewhere.path(), lab.path("job/temporary")).unwrap();
    in_east(&lab, "", "cat temporary; true")
        .exited(1)
        .said(&elsewhere.path().display().to_string());
}

#[test]
fn a_nodes_own_file_stands_in_only_for_an_equal_one() {
    let lab = lab_after(LAB, "echo new > outside/equal; echo new > outside/stale");
    let copies = "mkdir outside; cd outside; echo new > equal; echo old > stale; echo own > staged";
    lab.exec("east-0", &format!("sh -c '{copies}'")).succeeded();
    let finished = in_east(&lab, "", "cd ../outside; cat equal; test -e staged || echo absent");
    assert_eq!(finished.succeeded().said("staged is on a node but not").stdout, "new\nabsent\n");
    assert_eq!(
        in_east(&lab, "--scratch outside", "cat ../outside/staged").succeeded().stdout,
        "own\n"
    );
    let finished = in_east(&lab, "", "cat ../outside/stale; true").exited(1);
    assert_eq!(finished.said("different file").stdout, "");
}

#[test]
fn a_copy_of_a_terabyte_costs_only_what_is_read_and_no_byte_of_that_differs() {
    let make = |word| {
        format!(
            "truncate -s 1T outside/set; echo {word} | dd of=outside/set bs=1M seek=700000 conv=notrunc"
        )
    };
    let lab = lab_after(LAB, &make("new"));
    lab.exec("east-0", &format!("sh -c 'mkdir outside; {}'", make("old"))).succeeded();
    let read = |megabytes| {
        in_east(&lab, "", &format!("od -An -c -N3 -j{megabytes}M ../outside/set | xargs -0 echo"))
    };
    assert!(read(500_000).succeeded().stdout.contains("\\0"));
    assert_eq!(read(700_000).exited(1).said("different file").stdout.trim(), "");
}

#[test]
fn ordinary_programs_run_on_a_node_whose_etc_differs_in_every_file() {
    let lab = lab_after(LAB, "true");
    let differ = r#"set -e; mkdir etc; mount -t tmpfs none etc
        find /etc ! -type d -perm -o=r -exec cp -a --parents -t . {} +
        echo colleague:x:54321:54321::/:/bin/sh >> etc/passwd
        find etc -type f -exec sh -c 'for file; do echo >> "$file"; done' sh {} +
        mount --bind etc /etc"#;
    let cloud = lab.spawn("east-0", "sh");
    cloud.write_input(differ);
    cloud.close_input();
    cloud.wait().succeeded();
    lab.write(
        "job/script.py",
        "import ctypes, locale, mimetypes, platform, pwd, socket, ssl, time
locale.setlocale(locale.LC_ALL, ''), mimetypes.init(), platform.platform(), time.localtime()
socket.gethostbyname('localhost'), socket.getservbyname('ssh'), ssl.create_default_context()
netcdf, file = ctypes.CDLL('libnetcdf.so.19'), ctypes.c_int()
print(netcdf.nc_create(b'out.nc', 0x1000, ctypes.byref(file)), pwd.getpwuid(54321).pw_name)",
    );
    let commands = "set -e; PATH=/usr/bin:/bin; python3 script.py; exec > log
        bash -c date; id; ls -l; df .; perl -MPOSIX -e 1; tar czf all.tgz script.py; ls /etc";
    assert_eq!(in_east(&lab, "", commands).succeeded().stdout, "0 colleague\n");
}

#[test]
fn a_cloud_can_link_to_anything_and_no_copy_of_the_link_opens_it() {
    let lab = lab_after(LAB, "echo private > outside/secret; chmod 600 outside/secret");
    let make = "ln -s .. up; ln -s ../outside/secret made; ln -s $PWD/../outside/later early; readlink up; stat -c %s up";
    assert_eq!(in_east(&lab, "", make).succeeded().stdout, "..\n2\n");
    lab.exec(
        "home-login",
        "sh -ec 'cp outside/secret outside/later; cp -r job copy; rm job/*; mv copy/* job'",
    )
    .succeeded();
    for link in ["up/outside/secret", "made", "early"] {
        assert_eq!(lab.read(&format!("job/{link}")), "private\n");
        assert_eq!(in_east(&lab, "", &format!("cat {link}; true")).exited(1).stdout, "", "{link}");
    }
}

#[test]
fn a_rank_at_home_sees_no_mark_in_a_clouds_link_and_its_copy_opens_nothing() {
    let lab = lab_after(LAB, "echo private > outside/secret; chmod 600 outside/secret");
    in_east(&lab, "", "mkdir a; ln -s ../../outside/secret a/link").succeeded();
    let copy = "readlink a/link; stat -c %s a/link; cp -r a b; readlink b/link";
    let finished = lab.run(&format!("--on home:1 --snapshots 3600 -n 1 --wdir job sh -c '{copy}'"));
    assert_eq!(
        finished.wait().succeeded().stdout,
        "../../outside/secret\n20\n../../outside/secret\n"
    );
    lab.exec("home-login", "rm -r job/a").succeeded();
    assert_eq!(lab.read("job/b/link"), "private\n");
    assert_eq!(in_east(&lab, "", "cat b/link; true").exited(1).stdout, "");
}

#[test]
fn a_link_that_a_cloud_makes_or_moves_opens_nothing_in_any_job() {
    let lab = lab_after(
        LAB,
        "echo private > outside/secret; mkdir -p job/a/b/c job/outside; echo own > job/outside/secret
         ln -s ../../../outside/secret job/a/b/c/link; ln -s ../outside/secret job/a/moved; ln -s ../outside/secret job/a/twin
         ln -s hop/secret job/through",
    );
    let plant = "ln -s ../outside/secret made; ln -s ../outside hop; mv a/moved .; ln a/twin twin; mv a/b b";
    // While the secret exists each move is refused, since a copy of the directory would lose the marks in the times.
    lab.exec("home-login", "chmod 600 outside/secret").succeeded();
    for step in plant.split("; ").skip(2) {
        in_east(&lab, "", &format!("{step}; true")).exited(1).said("tried to aim a link");
    }
    lab.exec("home-login", "mv outside away").succeeded();
    in_east(&lab, "", &format!("{plant}; ln -s outside/secret inner")).succeeded();
    lab.exec("home-login", "mv away outside").succeeded();
    in_east(&lab, "--files job/hop", "true").failed().said("ln -sfn");
    for link in ["made", "through", "moved", "twin", "b/c/link"] {
        assert_eq!(lab.read(&format!("job/{link}")), "private\n");
        let finished = in_east(&lab, "", &format!("cat {link}; true")).exited(1);
        assert_eq!(finished.said("outside/secret: the job fails").stdout, "", "{link}");
    }
    assert_eq!(
        in_east(&lab, "", "cat inner; readlink made").succeeded().stdout,
        "own\n../outside/secret\n"
    );
    assert_eq!(in_east(&lab, "", "ln -s ../outside/secret now; cat now").failed().stdout, "");
}

#[test]
fn no_clusters_key_is_served_under_any_name() {
    let lab = lab_after(
        LAB,
        "for site in job/site outside/site; do causeway init $site --relay home=127.0.0.1 --registrar 127.0.0.1; done
         cp job/site/credentials/home/operator.pem job/notes.txt; chmod 644 job/notes.txt; ln -s ../outside/site job/linked",
    );
    let key = lab.read("job/site/credentials/authority.key");
    for command in [
        "cat site/credentials/authority.key",
        "cat linked/credentials/authority.key",
        "cat notes.txt",
        "cat <> notes.txt",
        "mv site renamed; cat renamed/credentials/authority.key; mv renamed site",
        "echo forged > site/credentials/authority.key",
        "rm -f site/credentials/authority.key",
    ] {
        let finished = in_east(&lab, "", &format!("({command}); true")).exited(1);
        assert_eq!(finished.said("private key").stdout, "", "{command}");
    }
    assert_eq!(lab.read("job/site/credentials/authority.key"), key);
}

#[test]
fn the_users_dot_files_stay_hidden_and_absent_ones_are_absent() {
    let lab =
        lab_after(LAB, "mkdir job/.ssh job/.local; echo key > job/.ssh/id; ln -s .ssh/id job/id");
    let run = |command: &str| {
        let line = format!(
            "env HOME={} causeway run --on east:1 -n 1 --wdir job sh -c '{command}; true'",
            shown(&lab, "job")
        );
        lab.exec("home-login", &line)
    };
    assert_eq!(
        run("cat .modelrc .local/lib/module 2>&1 | grep -c \"No such\"").succeeded().stdout,
        "2\n"
    );
    for command in ["cat .ssh/id", "cat id", "ls .ssh"] {
        assert_eq!(run(command).exited(1).said("job/.ssh").stdout, "");
    }
}

const LIBRARY: &str =
    "library() { echo \"int answer(void) { return $2; }\" | cc -x c -shared -fPIC - -o $1; }";

#[test]
fn code_that_is_opened_or_spawned_after_a_move_is_homes() {
    let converters = "/usr/lib/x86_64-linux-gnu/gconv";
    let tool = |word| format!("printf \"#!/bin/sh\\necho {word}\\n\" > tool; chmod 755 tool");
    let lab = lab_after(
        &format!("{LAB} --private-files {converters}"),
        &format!(
            "{LIBRARY}; cd outside; library lib.so.1 1; ln -s lib.so.1 lib.so; library both.so 2; cp /bin/echo say; {}
             mkdir closed; library closed/lib.so 3; chmod 700 closed; library own.so 4; chmod 700 own.so
             echo '{LIBRARY}; mkdir outside; cd outside; library both.so 9; library extra.so 9; {}' > ../cloud",
            tool("home"),
            tool("cloud")
        ),
    );
    let cloud = lab.spawn("east-0", "sh");
    cloud.write_input(&lab.read("cloud"));
    cloud.close_input();
    cloud.wait().succeeded();

    let rank = Shell::start(&lab, "");
    lab.resize("move j 0:east-0").done();
    let load = |name: &str| rank.ask(&format!("load ../outside/{name}"));
    assert_eq!(["lib.so", "both.so", "extra.so"].map(load), ["answer 1", "answer 2", "answer -1"]);
    assert_eq!(rank.ask("../outside/tool; PATH=../outside say hello"), "home\nhello");
    assert_eq!(rank.ask("echo abc | iconv -t EBCDIC-US | iconv -f EBCDIC-US"), "abc");
    for place in ["east-1", "home", "east-0"] {
        lab.resize(&format!("move j 0:{place}")).done();
        assert_eq!(["lib.so", "both.so"].map(load), ["answer 1", "answer 2"]);
    }
    assert!(!rank.0.stderr().contains("fails"));
    let is_stopped_by = |rank: Shell, name: &str, answer: &str| {
        rank.0.write_input(&format!("load ../outside/{name}\n"));
        assert!(!rank.0.wait().exited(75).said(name).stdout.contains(answer));
    };
    is_stopped_by(rank, "closed/lib.so", "answer 3");
    let rank = Shell::start(&lab, "");
    lab.resize("move j 0:east-0").done();
    is_stopped_by(rank, "own.so", "answer 4");
}

#[test]
fn a_preloaded_library_reaches_ranks_that_start_in_a_cloud() {
    let source = "#include <stdio.h>\n__attribute__((constructor)) void hello(void) { puts(\"tool\"); fflush(0); }";
    // The second lab's clouds see the job's directory, and lack only the tool.
    let hidden = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let temporary = tempfile::tempdir_in("/tmp").unwrap();
    for private in [".".as_ref(), hidden.path()] {
        let options = LAB.replace(
            "files .",
            &format!("files {} --private-files {}", private.display(), temporary.path().display()),
        );
        let lab = lab_after(&options, "printf '#!/bin/sh\\n' > job/script; chmod +x job/script");
        lab.write("tool.c", source);
        for folder in [lab.path("outside").as_path(), hidden.path(), temporary.path()] {
            let tool = folder.join("tool.so").display().to_string();
            lab.exec(
                "home-login",
                &format!("sh -c 'umask 077; cc -shared -fPIC tool.c -o {tool}'"),
            )
            .succeeded();
            for program in ["true", "./script"] {
                let job = lab.run(&format!(
                    "--genv LD_PRELOAD={tool} --on east:1 -n 1 --wdir job {program}"
                ));
                assert_eq!(job.wait().succeeded().stdout, "tool\n", "{tool} in {program}");
            }
        }
    }
}

#[test]
fn served_libraries_are_on_the_node_before_their_rank_and_keep_their_content() {
    let lab = lab_after(LAB, &format!("{LIBRARY}; library job/one.so 1; library job/two.so.2 2"));
    let rank = Shell::start(&lab, "");
    let answers = || ["./one.so", "./two.so.2"].map(|name| rank.ask(&format!("load {name}")));
    assert_eq!(answers(), ["answer 1", "answer 2"]);
    lab.resize("move j 0:east-0").done();
    let served = rank.ask(&format!("grep -o ' {}/.*' /proc/$PPID/maps | uniq", shown(&lab, "job")));
    assert_eq!(served, "", "no code may wait for home in a page fault, or change with its file");
    assert_eq!(rank.ask("readlink /proc/$PPID/exe"), shown(&lab, "job/shell"));

    lab.write("rebuild", &format!("{LIBRARY}; rm job/one.so; library job/one.so 9"));
    lab.exec("home-login", "sh rebuild").succeeded();
    for place in ["east-1", "home", "east-0"] {
        lab.resize(&format!("move j 0:{place}")).done();
        assert_eq!(answers(), ["answer 1", "answer 2"]);
    }
    rank.end().succeeded();
}

const INSTALL: &str = "mkdir -p outside/model/bin outside/model/share/grids outside/model/etc outside/model/var; cd outside/model
    cp /bin/dash bin; echo metre > share/units; echo sst > share/grids/sst; echo fast > etc/settings";

#[test]
fn a_programs_prefix_is_served_but_for_what_is_not_everybodys() {
    let lab = lab_after(
        LAB,
        &format!(
            "{INSTALL}; mkdir share/closed share/.git; chmod 700 share/closed
             for file in etc/private etc/.netrc share/closed/table share/.git/config var/state ../beside; do echo secret > $file; done
             chmod 640 etc/private; ln -s ../../beside etc/link; cp $(dirname $CAUSEWAY_CLUSTER)/credentials/home/operator.pem etc/key; chmod 644 etc/key"
        ),
    );
    let prefix = shown(&lab, "outside/model");
    let run = |options: &str, command: &str| {
        let program = format!("{prefix}/bin/dash -c 'cd {prefix}; {command}'");
        lab.run(&format!("--hosts east-0 {options} -n 1 --wdir job {program}")).wait()
    };
    let read = run("", "cat share/units etc/settings; ls share/grids").succeeded();
    assert_eq!(read.stdout, "metre\nfast\nsst\n");
    let withheld =
        "etc/private etc/.netrc share/closed/table share/.git/config var/state etc/link etc/key";
    let refused = run("", &format!("cat {withheld}; ls share/closed; echo slow > etc/settings"));
    assert_eq!(refused.exited(1).said("not served").stdout, "");
    assert_eq!(lab.read("outside/model/etc/settings"), "fast\n");

    let at_home = format!("env HOME={prefix} causeway run --hosts east-0 -n 1 --wdir job");
    let line = format!("{at_home} {prefix}/bin/dash -c 'cat {prefix}/share/units'");
    assert_eq!(lab.exec("home-login", &line).exited(1).said("not served").stdout, "");
}

#[test]
fn a_changed_file_of_a_prefix_rules_a_rollback_out() {
    let lab = lab_after("--domain home:2 --domain east:2 --rtt-ms 10 --private-files .", INSTALL);
    fs::copy(&*compile("tests/files/programs/shell.c"), lab.path("outside/model/bin/shell"))
        .unwrap();
    // Nothing in a temporary directory is an input.
    let prefix = "/mnt/model";
    let run = "causeway run --name j --snapshots 3600 --hosts east-0 -n 1 --wdir job";
    lab.write("script", &format!("mount --bind outside /mnt && exec {run} {prefix}/bin/shell"));
    let rank = Shell(lab.spawn("home-login", "unshare -m sh script"));
    rank.0.wait_for("done");
    lab.causeway("snapshot j").succeeded();
    assert_eq!(rank.ask(&format!("cat {prefix}/share/units")), "metre");
    lab.kill("east-0");
    lab.write("outside/model/share/units", "furlong\n");
    let ended = rank.0.wait().exited(75).said("share/units");
    assert!(!ended.stdout.contains("furlong"), "{}", ended.stdout);
}
