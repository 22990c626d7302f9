//! A moved rank finds the world that it left.

use std::fs;

use causeway_harness::{Lab, Process};

use crate::program;

/// A job of `world.c`, whose clouds see neither its directory nor home's `$TMPDIR`.
pub struct World {
    pub job: Process,
    pub lab: Lab,
    pub temporary: tempfile::TempDir,
}

impl World {
    pub fn start(hosts: &str, ranks: usize, part: &str) -> World {
        World::start_after(hosts, ranks, part, "true")
    }

    /// `script` is the job script's part before the job.
    pub fn start_after(hosts: &str, ranks: usize, part: &str, script: &str) -> World {
        Self::start_with(hosts, ranks, part, script, &[])
    }

    /// Each of the options is given the temporary directory.
    pub fn start_with(
        hosts: &str,
        ranks: usize,
        part: &str,
        script: &str,
        options: &[&str],
    ) -> World {
        let temporary = tempfile::tempdir().unwrap();
        let folder = temporary.path().display();
        // At home both directories are in one mount, so that a hard link can join them.
        let lab = Lab::up(&format!(
            "--domain home:2 --domain east:2 --rtt-ms 10 --shared-tmp --private-files . --private-files {folder}"
        ));
        fs::write(temporary.path().join("staged"), "by the job script").unwrap();
        fs::copy(&*program("world"), lab.path("model")).unwrap();
        lab.write("table", &format!("{}old", "\0".repeat(4096)));
        lab.write("before", script);
        lab.exec("home-login", &format!("env TMPDIR={folder} sh -e before")).succeeded();
        let options: String = options.iter().map(|option| format!("{option} {folder} ")).collect();
        let job = lab.run(&format!(
            "--name j --genv TMPDIR={folder} --scratch {folder} {options}--hosts {hosts} -n {ranks} ./model {part}"
        ));
        job.wait_for("ready");
        World { job, lab, temporary }
    }

    pub fn look(&self) {
        let looks = self.job.lines_with("ready").len();
        self.job.write_input("\n");
        self.job.wait_for_lines("ready", looks + 1);
    }

    pub fn move_and_look(&self, moves: &str) {
        self.lab.resize(&format!("move j {moves}")).done();
        self.look();
    }

    fn refuses(&self, moves: &str, cause: &str) {
        self.lab.resize(&format!("move j {moves}")).refused().said(cause);
        self.look();
    }

    /// Gives a name to a new file, as a linker does.
    fn replace(&self, name: &str, bytes: &[u8]) {
        fs::remove_file(self.lab.path(name)).unwrap();
        fs::write(self.lab.path(name), bytes).unwrap();
    }

    pub fn finish(&self) {
        self.job.close_input();
        self.job.wait().succeeded().said("ok");
        self.lab.assert_daemons_survived();
    }
}

#[test]
fn a_move_runs_none_of_the_programs_handlers() {
    let world = World::start("home-0", 8, "signals");
    ["home-1", "east", "home"].iter().for_each(|to| world.move_and_look(&format!("0-7:{to}")));
    world.finish();
}

#[test]
fn host_name_and_pid_stay_the_same_and_unique() {
    let world = World::start("home-0:2,home-1:2", 4, "names");
    ["0-3:east-0", "0-3:home-1"].into_iter().for_each(|moves| world.move_and_look(moves));
    world.finish();
}

#[test]
fn the_kernels_settings_stay_and_an_undoable_semaphore_holds_its_rank() {
    let world = World::start("home-0", 1, "settings");
    world.refuses("0:east", "System V semaphore set");
    ["0:east", "0:home"].into_iter().for_each(|moves| world.move_and_look(moves));
    world.finish();
}

#[test]
fn temporary_files_follow_their_rank() {
    let world = World::start("home-0", 2, "temporary");
    for place in ["east-0", "home-0", "home-1", "east-0", "east-1", "home-0"] {
        world.move_and_look(&format!("0-1:{place}"));
    }
    world.finish();
}

#[test]
fn a_rollback_removes_the_temporary_files_that_came_after_its_snapshot() {
    let world = World::start("home-0", 2, "late");
    world.lab.causeway("set j --snapshots 3600").succeeded();
    world.lab.resize("move j 1:east-0").done();
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    world.lab.kill("east-0");
    world.lab.resize("shrink j east --abandon").done();
    world.job.close_input();
    world.job.wait().succeeded().said("ok");
    assert_eq!(fs::read_to_string(world.temporary.path().join("late/total")).unwrap(), ".");
}

#[test]
fn a_lost_nodes_later_temporary_file_is_not_appended_to_again() {
    let world = World::start("home-0,home-1", 2, "appends");
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    world.lab.kill("home-1");
    world.lab.control("start home-1 --wipe").succeeded();
    world.job.wait_for("runs again");
    world.finish();
    assert_eq!(fs::read_to_string(world.temporary.path().join("part-1")).unwrap(), ".");
}

#[test]
fn a_lost_nodes_later_temporary_folder_and_link_can_be_made_again() {
    let world = World::start("home-0,home-1", 2, "stages");
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    world.lab.kill("home-1");
    world.lab.control("start home-1 --wipe").succeeded();
    world.job.wait_for("runs again");
    world.finish();
    assert!(world.temporary.path().join("link-1").is_dir());
}

#[test]
fn a_temporary_file_that_has_changed_its_name_goes_back() {
    let world = World::start("home-0,home-1", 2, "relinks");
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    world.lab.kill("home-1");
    world.lab.control("start home-1 --wipe").succeeded();
    world.job.wait_for("runs again");
    world.finish();
    for name in ["new-0", "new-1"] {
        assert_eq!(fs::read_to_string(world.temporary.path().join(name)).unwrap(), "..");
    }
}

#[test]
fn what_a_rank_left_on_a_node_does_not_follow_its_old_neighbour() {
    let world = World::start("home-0", 2, "leaves");
    ["1:east-0", "0:east-0"].into_iter().for_each(|moves| world.move_and_look(moves));
    world.finish();
}

#[test]
fn a_temporary_name_of_one_of_the_jobs_files_holds_its_rank() {
    let world = World::start("home-0", 1, "links_in");
    world.refuses("0:east", "has a hard link that cannot follow it");
    world.move_and_look("0:east");
    world.finish();
}

#[test]
fn a_mapping_that_is_made_writable_after_a_snapshot_goes_back() {
    let world = World::start("home-0,home-1", 2, "unprotects");
    // A home rank stores to it through a mapping.
    world.lab.causeway("set j --feed table").succeeded();
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    world.lab.kill("home-0");
    world.job.wait_for("runs again");
    world.finish();
    assert!(world.lab.read("table").starts_with('\u{1}'));
}

#[test]
fn stores_through_a_mapping_that_is_no_feed_stop_the_rollback_and_stay() {
    let world = World::start("home-0,home-1", 2, "unprotects");
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    let table = world.lab.read("table");
    world.lab.kill("home-0");
    let stopped = world.job.wait().said("as through a mapping");
    assert_eq!(stopped.code, 75, "{stopped}");
    assert_eq!(world.lab.read("table"), table);
}

#[test]
fn a_watched_rank_seldom_wakes_its_keeper_for_a_stat() {
    let world = World::start("home-0,home-1", 2, "polls");
    world.lab.causeway("snapshot j").succeeded();
    world.look();
    world.finish();
}

#[test]
fn ranks_that_share_a_temporary_file_move_together_and_overwrite_no_other() {
    let world = World::start("home-0", 2, "common");
    world.refuses("0:east", "common with rank 1");
    world.refuses("1:east", "common with rank 0");
    world.move_and_look("0-1:east-0");

    // By this the keepers know that the file was closed in time.
    world.lab.causeway("snapshot j").succeeded();
    let at_home = world.temporary.path().join("common");
    fs::write(&at_home, "another job's").unwrap();
    world.refuses("0-1:home-0", "common on the target: already in use");
    assert_eq!(fs::read_to_string(&at_home).unwrap(), "another job's");
    world.lab.causeway("snapshot j").succeeded();
    fs::remove_file(at_home).unwrap();
    world.move_and_look("0-1:home-0");
    world.finish();
}

#[test]
fn a_rank_comes_home_after_its_program_was_rebuilt() {
    let world = World::start("home-0", 2, "signals");
    world.move_and_look("1:east");
    world.replace("model", &fs::read(&*program("holder")).unwrap());
    world.move_and_look("1:home 0:east");
    world.finish();
}

#[test]
fn a_mapped_file_keeps_its_content_when_another_takes_its_name() {
    let world = World::start("home-0", 1, "mapped");
    world.move_and_look("0:east-0");
    world.replace("table", format!("{}new", "\0".repeat(4096)).as_bytes());
    ["0:east-1", "0:home"].into_iter().for_each(|moves| world.move_and_look(moves));
    world.finish();
}

#[test]
fn a_group_that_makes_shared_windows_stays_on_one_node_while_it_lasts() {
    let world = World::start("home-0", 2, "windows");
    world.refuses("1:east", "shares memory with rank 0");
    world.move_and_look("0-1:east-0");
    world.lab.write("part", "");
    causeway_harness::eventually("the ranks can part", || {
        world.look();
        world.lab.resize("move j 1:home").0.code == 0
    });
    world.finish();
}

#[test]
fn a_command_in_the_background_finishes() {
    let world = World::start("home-0", 1, "command");
    ["0:east", "0:home"].into_iter().for_each(|moves| world.move_and_look(moves));
    assert_eq!(world.lab.read("archive"), "0\n1\n");
    world.finish();
}
