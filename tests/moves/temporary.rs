//! Whatever a rank's temporary directories hold follows it, or the job stops with the file's name.

use std::fs;

use causeway_harness::eventually;

use crate::world::World;

const STATIC_COMMAND: &str = r#"echo '#include <stdio.h>
int main(int n, char **words) { return fputs(".", fopen(words[1], "a")) < 0; }' | cc -static -xc - -o static"#;

impl World {
    /// Has the last rank run these commands at its next look.
    pub fn order(&self, commands: &str) {
        self.lab.write("orders", commands);
        self.job.write_input("\n");
    }

    pub fn obey(&self, commands: &str) {
        self.lab.write("orders", commands);
        self.look();
    }

    fn restart(&self, node: &str) {
        self.lab.kill(node);
        self.lab.control(&format!("start {node} --wipe")).succeeded();
    }

    fn names(&self) -> Vec<String> {
        let entries = fs::read_dir(self.temporary.path()).unwrap().flatten();
        let mut names: Vec<_> = entries.map(|it| it.file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }
}

#[test]
fn a_static_commands_file_follows_and_goes_back() {
    let world = World::start_after("home-0,home-1", 2, "unseen", STATIC_COMMAND);
    ["0:east-0", "0:east-1", "0:home-0"].into_iter().for_each(|moves| world.move_and_look(moves));
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    world.restart("home-0");
    world.job.wait_for("runs again");
    world.finish();
    assert_eq!(fs::read_to_string(world.temporary.path().join("tally")).unwrap(), ".....");
}

#[test]
fn links_attributes_pipes_and_inode_numbers_follow() {
    let world = World::start("home-0", 1, "kinds");
    ["0:east-0", "0:east-1", "0:home-0"].into_iter().for_each(|moves| world.move_and_look(moves));
    world.finish();
}

#[test]
fn staged_files_follow_before_they_are_opened() {
    let script = "cd $TMPDIR; mkdir -p inputs/empty; echo 1 > inputs/used; echo 2 > inputs/edited";
    let world = World::start_after("home-0", 1, "obeys", script);
    ["0:east-0", "0:east-1"]
        .into_iter()
        .for_each(|to| _ = world.lab.resize(&format!("move j {to}")).done());
    world.obey(
        "cd $TMPDIR/inputs; [ \"$(echo * $(cat used))\" = 'edited empty used 1' ] && rm used",
    );
    fs::write(world.temporary.path().join("inputs/edited"), "3\n").unwrap();
    world.lab.resize("move j 0:home-0").done();
    world.obey("cd $TMPDIR/inputs; [ \"$(echo * $(cat edited))\" = 'edited empty 3' ]");
    world.finish();
}

#[test]
fn a_rank_that_wants_what_stayed_behind_stops_the_job() {
    let script =
        "cd $TMPDIR; truncate -s 65M large; touch key stale; chmod 600 key stale; ln -s key link";
    for (command, cause) in [
        ("test -e $TMPDIR/large", "large\", which stayed"),
        ("cat $TMPDIR/link", "key\", which stayed"),
        ("ls $TMPDIR", "part of which stayed"),
    ] {
        let world = World::start_after("home-0", 1, "obeys", script);
        world.obey("head -c 1 $TMPDIR/large $TMPDIR/key > /dev/null");
        world.lab.resize("move j 0:east-0").done();
        world.obey("test ! -e $TMPDIR/absent && echo new > $TMPDIR/stale && cat $TMPDIR/stale");
        world.lab.resize("move j 0:east-1").done();
        world.order(&format!("{command}; true"));
        world.job.wait().failed().said(cause);
    }
}

#[test]
fn a_link_in_the_jobs_directory_to_what_stayed_behind_stops_the_job() {
    let script = "truncate -s 65M $TMPDIR/large; ln -s $TMPDIR/large link";
    let world = World::start_after("home-0", 1, "obeys", script);
    world.lab.resize("move j 0:east-0").done();
    // Like a file on a compute node's own disk, it is not on the machine that serves the link.
    fs::remove_file(world.temporary.path().join("large")).unwrap();
    world.obey("test -L link");
    world.order("test -e link; true");
    world.job.close_input();
    world.job.wait().failed().said("large\", which stayed");
}

#[test]
fn what_stayed_behind_is_there_again_at_home() {
    let world = World::start_after("home-0", 1, "obeys", "truncate -s 65M $TMPDIR/large");
    ["0:east-0", "0:home-0"]
        .into_iter()
        .for_each(|to| _ = world.lab.resize(&format!("move j {to}")).done());
    world.obey("test -s $TMPDIR/large && [ \"$(ls -A $TMPDIR | xargs)\" = 'large staged' ]");
    world.finish();
}

/// The replay finds another's file where the first run found none, which only a feed may hold.
#[test]
fn a_rollback_removes_a_lost_nodes_later_files_and_no_others() {
    let world = World::start_with("home-0:1,home-1:2", 3, "probes", "", &["--feed"]);
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    let replaced = world.temporary.path().join("result-2");
    fs::remove_file(&replaced).unwrap();
    fs::write(&replaced, "another's").unwrap();
    world.restart("home-1");
    world.job.wait_for("runs again");
    world.finish();
    assert_eq!(fs::read_to_string(replaced).unwrap(), "another's.");
    eventually("the journal has gone", || {
        world.names() == ["result-0", "result-1", "result-2", "staged"]
    });
}

#[test]
fn a_rollback_brings_a_used_up_input_back() {
    let world = World::start("home-0,home-1", 2, "obeys");
    world.lab.causeway("snapshot j").succeeded();
    world.obey("cd $TMPDIR; mkdir done && mv staged done && mv done archive");
    world.restart("home-0");
    world.job.wait_for("runs again");
    world.finish();
    assert!(world.temporary.path().join("archive/staged").is_file());
}

#[test]
fn a_rollback_does_not_pass_over_a_change_to_a_file_that_no_snapshot_holds() {
    let world = World::start_after("home-0,home-1", 2, "obeys", "truncate -s 65M $TMPDIR/large");
    world.lab.causeway("snapshot j").succeeded();
    world.obey("echo more >> $TMPDIR/large");
    world.restart("home-0");
    world.job.wait().failed().said("large\", a temporary file that no snapshot holds");
}

#[test]
fn var_tmp_is_temporary_too() {
    let world = World::start("home-0", 1, "obeys");
    for moves in ["0:east-0", "0:home-0"] {
        world.obey("printf . >> /var/tmp/log");
        world.lab.resize(&format!("move j {moves}")).done();
    }
    world.finish();
    assert_eq!(world.lab.exec("home-0", "cat /var/tmp/log").stdout, "..");
}

#[test]
fn an_input_that_is_rewritten_after_the_move_stops_the_job() {
    let world = World::start("home-0", 1, "obeys");
    world.lab.resize("move j 0:east-0").done();
    world.obey("grep -q script $TMPDIR/staged");
    // By this the keeper knows that the file was closed in time.
    world.lab.causeway("snapshot j").succeeded();
    fs::write(world.temporary.path().join("staged"), "anew").unwrap();
    world.lab.causeway("snapshot j").succeeded();
    world.order("cat $TMPDIR/staged; true");
    world.job.wait().failed().said("staged\", which stayed");
}

#[test]
fn a_directory_that_is_made_after_the_move_is_there_and_its_files_are_missed() {
    let world = World::start("home-0", 1, "obeys");
    world.lab.resize("move j 0:east-0").done();
    let late = world.temporary.path().join("late");
    fs::create_dir(&late).unwrap();
    fs::write(late.join("forcing"), "1").unwrap();
    world.obey("echo 1 > $TMPDIR/late/own && test ! -e $TMPDIR/late/absent");
    world.order("ls $TMPDIR/late; true");
    world.job.wait().failed().said("late\", part of which");
}

#[test]
fn a_key_that_the_rank_has_read_stays_at_home() {
    let script = "echo MC4CAQAwBQYDK2VwBCIEIA > $TMPDIR/copy";
    let world = World::start_after("home-0", 1, "obeys", script);
    world.obey("cat $TMPDIR/copy > /dev/null");
    world.lab.resize("move j 0:east-0").done();
    world.order("cat $TMPDIR/copy; true");
    world.job.wait().failed().said("copy\", which stayed");
}

#[test]
fn an_access_list_lasts_through_moves_and_a_rollback() {
    const LIST: &str = "0200000001000600ffffffff02000000feff000004000400ffffffff\
                        10000400ffffffff20000400ffffffff";
    let world = World::start("home-0,home-1", 2, "obeys");
    let call = |name: &str, value: &str| {
        format!("os.{name}(os.environ['TMPDIR'] + '/work', 'system.posix_acl_access'{value})")
    };
    let set = call("setxattr", &format!(", bytes.fromhex('{LIST}')"));
    world.obey(&format!("touch $TMPDIR/work && python3 -c \"import os; {set}\""));
    for moves in ["1:east-0", "1:east-1"] {
        world.lab.resize(&format!("move j {moves}")).done();
    }
    world.obey("echo more >> $TMPDIR/work");
    world.lab.causeway("snapshot j").succeeded();
    world.restart("east-1");
    world.job.wait_for("runs again");
    world.lab.resize("move j 1:home-1").done();
    world.finish();
    let (work, mut list) = (world.temporary.path().join("work"), [0; 44]);
    rustix::fs::getxattr(&work, "system.posix_acl_access", &mut list[..]).unwrap();
    assert_eq!(list.map(|byte| format!("{byte:02x}")).concat(), LIST);
    assert_eq!(fs::read_to_string(work).unwrap(), "more\n");
}

#[test]
fn a_targets_own_large_file_stands_in_only_if_it_holds_the_same() {
    let stage = |names: &str, text: &str| {
        format!(
            "for f in {names}; do echo {text} > $f; truncate -s 9M $f; touch -d @1700000000 $f; done"
        )
    };
    let script = format!("cd $TMPDIR; {}", stage("mesh part", "0"));
    let world = World::start_after("home-0", 1, "obeys", &script);
    let folder = world.temporary.path().display();
    let own = format!("cd {folder}; {}; {}", stage("mesh", "0"), stage("part", "1"));
    world.lab.exec("east-0", &format!("sh -ec '{own}'")).succeeded();
    world.lab.resize("move j 0:east-0").done();
    world.obey("head -c 1 $TMPDIR/mesh > /dev/null");
    world.order("head -c 1 $TMPDIR/part; true");
    world.job.wait().failed().said("part\", which stayed");
}

#[test]
fn a_file_that_is_written_on_after_its_first_snapshot_goes_back() {
    let world = World::start("home-0,home-1", 2, "obeys");
    world.obey("printf . > $TMPDIR/log");
    world.lab.causeway("snapshot j").succeeded();
    world.obey("printf . >> $TMPDIR/log");
    world.restart("home-0");
    world.job.wait_for("runs again");
    world.finish();
    assert_eq!(fs::read_to_string(world.temporary.path().join("log")).unwrap(), "..");
}

#[test]
fn a_rollback_does_not_pass_over_anothers_change_to_a_temporary_input() {
    for (name, change) in [("flag", "storm"), ("staged", "friday")] {
        let world = World::start("home-1,home-0", 2, "obeys");
        world.lab.causeway("snapshot j").succeeded();
        world.obey(&format!("cat $TMPDIR/{name}; true"));
        fs::write(world.temporary.path().join(name), change).unwrap();
        world.restart("home-1");
        world.job.wait().failed().said(name);
    }
}

#[test]
fn a_rollback_does_not_pass_over_anothers_change_to_a_listed_directory() {
    for (moves, look, change) in [
        (None, "echo $TMPDIR/*", "touch new"),
        (None, "echo $TMPDIR/box/*", "touch box/new"),
        (None, "echo $TMPDIR/box/*", "rm box/old"),
        (Some("1:east-0"), "echo $TMPDIR/box/*", "touch box/new"),
        (Some("1:east-0"), "test ! -e $TMPDIR/new", "touch new"),
    ] {
        let script = "mkdir $TMPDIR/box; touch $TMPDIR/box/old";
        let world = World::start_after("home-1,home-0", 2, "obeys", script);
        world.lab.causeway("set j --snapshots 3600").succeeded();
        moves.iter().for_each(|moves| _ = world.lab.resize(&format!("move j {moves}")).done());
        world.lab.causeway("snapshot j").succeeded();
        world.obey(look);
        let folder = world.temporary.path().display();
        world.lab.exec("home-0", &format!("env -C {folder} {change}")).succeeded();
        if moves.is_some() {
            world.lab.kill("east-0");
            world.lab.resize("shrink j east --abandon");
        } else {
            world.restart("home-1");
        }
        world.job.close_input();
        let name = change.split_once(' ').unwrap().1;
        world.job.wait().failed().said(&format!("{name} since the job looked at it"));
    }
}

#[test]
fn a_rollback_passes_over_the_jobs_own_changes_to_a_listed_directory() {
    let world = World::start("home-1,home-0", 2, "obeys");
    world.lab.causeway("snapshot j").succeeded();
    world.obey("cd $TMPDIR; [ $(ls) = staged ] && mkdir box && touch own && ls && rm staged && ls");
    world.restart("home-1");
    world.job.wait_for("runs again");
    world.finish();
}

#[test]
fn a_write_that_would_show_under_a_name_that_stayed_stops_the_job() {
    for (before, after, cause) in [
        ("ln staged other", "true", "another hard link"),
        ("cp staged other", "ln other third", "another hard link"),
        ("true", "ln -s staged other", "other\", which stayed"),
    ] {
        let world = World::start_after("home-0", 1, "obeys", &format!("cd $TMPDIR; {before}"));
        world.lab.resize("move j 0:east-0").done();
        let folder = world.temporary.path().display();
        world.lab.exec("home-0", &format!("env -C {folder} {after}")).succeeded();
        world.order("echo new > $TMPDIR/other");
        world.job.close_input();
        world.job.wait().failed().said(cause);
    }
}
