//! What a host's ranks have written on their node's own disk holds them there, unless an option names the directory.

use causeway_harness::Lab;

use crate::program;
use crate::world::World;

const REFUSAL: &str = "has written on its node's own disk";

/// Each home node has a disk at /mnt, with an input, a module and a home directory on it.
fn start(options: &str) -> World {
    let lab = Lab::up("--domain home:2 --domain east:1 --rtt-ms 10 --private-files .");
    lab.write(
        "mounts",
        "mount -t tmpfs own /mnt; cd /mnt; mkdir home lib; echo 1 > input; echo 'day = 1' > lib/module.py",
    );
    ["home-0", "home-1"]
        .into_iter()
        .for_each(|node| _ = lab.exec(node, "sh -e mounts").succeeded());
    let job =
        lab.run(&format!("--name j {options} --hosts home-0 -n 2 {} obeys", program("world")));
    job.wait_for("ready");
    World { job, lab, temporary: tempfile::tempdir().unwrap() }
}

#[test]
fn each_kind_of_write_holds_the_whole_host_until_it_has_gone() {
    let world = start("");
    for write in [
        "echo 30 > /mnt/restart",
        "mkdir /mnt/restart",
        "ln -s input /mnt/restart",
        "echo 30 > /mnt/draft; mv /mnt/draft /mnt/restart",
    ] {
        world.obey(write);
        for moves in ["0-1:east", "1:home-1", "0:east"] {
            world
                .lab
                .resize(&format!("move j {moves}"))
                .refused()
                .said(REFUSAL)
                .said("/mnt/restart");
        }
        world.lab.causeway("snapshot j").failed().said("needs /mnt/restart").said("--scratch");
        world.obey("rm -r /mnt/restart");
    }
    world.lab.write("orders", "true");
    world.move_and_look("0-1:home-1");
    world.lab.causeway("snapshot j").succeeded();
    world.obey("echo 2 >> /mnt/input");
    world.lab.resize("move j 0-1:home-0").refused().said("/mnt/input");
    world.finish();
}

#[test]
fn caches_and_inputs_hold_nobody() {
    let world = start("--genv HOME=/mnt/home");
    world.obey(
        "mkdir -p /mnt/lib ~/.cache/tool ~/.config/tool && echo 1 > ~/.cache/tool/table && cat 0<> /mnt/input &&
         PYTHONDONTWRITEBYTECODE= PYTHONPATH=/mnt/lib python3 -c 'import module' && test -d /mnt/lib/__pycache__",
    );
    world.lab.write("orders", "true");
    world.lab.causeway("snapshot j").succeeded();
    ["0-1:home-1", "0-1:east", "0-1:home-0"].into_iter().for_each(|to| world.move_and_look(to));
    world.finish();
}

#[test]
fn with_the_option_the_file_follows() {
    let world = start("--scratch /mnt");
    world.obey("echo 30 > /mnt/restart");
    world.lab.write("orders", "[ $(cat /mnt/restart) = 30 ]");
    ["0-1:east", "0-1:home-1"].into_iter().for_each(|to| world.move_and_look(to));
    world.finish();
}

#[test]
fn a_watched_command_with_no_library_holds_its_host_until_the_file_has_gone() {
    let world = start("--snapshots 3600");
    world.obey("env -i /bin/sh -c 'echo 30 > /mnt/restart; : <> /mnt/input'");
    world.lab.resize("move j 0:home-1").refused().said(REFUSAL).said("/mnt/restart");
    world.obey("rm /mnt/restart");
    world.lab.write("orders", "true");
    world.move_and_look("0:home-1");
    world.finish();
}

#[test]
fn parted_ranks_keep_their_own_logs_and_share_inputs() {
    let world = start("--genv XDG_CACHE_HOME=/mnt/home");
    world.lab.write("orders", "true");
    world.move_and_look("1:home-1");
    let both = "cat 0<> /mnt/input && echo 1 > /mnt/home/table && ls /mnt/lib";
    world.lab.write("first-orders", &format!("echo day >> /mnt/log-0 && {both}"));
    (0..2).for_each(|_| world.obey(&format!("echo day >> /mnt/log-1 && {both}")));
    world.finish();
}

#[test]
fn a_rank_that_has_moved_on_is_stopped_at_what_a_former_neighbour_has_written() {
    for (write, look) in [
        ("echo 30 > /mnt/lib/restart", "ls /mnt/lib"),
        ("echo 2 1<> /mnt/input", "cat /mnt/input"),
        ("mkdir /mnt/days; echo 1 > /mnt/days/30", "test -e /mnt/days/30"),
        ("mkdir /mnt/lock; rmdir /mnt/lock", "mkdir /mnt/lock"),
        ("mkdir /mnt/days; echo 1 > /mnt/days/30", "rmdir /mnt/days"),
        ("mkdir /mnt/days; mv /mnt/days /mnt/old", "test -e /mnt/days"),
        ("rm /mnt/input", "test -e /mnt/input"),
        ("mv /mnt/input /mnt/taken", "test -e /mnt/input"),
    ] {
        let world = start("");
        world.lab.write("orders", "true");
        world.move_and_look("1:east");
        world.lab.write("first-orders", write);
        world.look();
        world.lab.write("first-orders", "true");
        world.move_and_look("1:home-1");
        world.lab.write("orders", &format!("{look}; true"));
        world.job.write_input("\n");
        world.job.close_input();
        world.job.wait().failed().said("has written on another node's own disk");
    }
}

#[test]
fn a_directory_that_a_former_neighbour_has_made_is_there_and_one_racer_makes_each() {
    const RACES: usize = 100;
    let world = start("");
    world.lab.write("orders", "true");
    world.move_and_look("1:east");
    world.lab.write("first-orders", "mkdir -m 750 /mnt/days /mnt/days/30");
    world.look();
    world.lab.write("first-orders", "true");
    world.move_and_look("1:home-1");
    world.obey(
        "[ $(stat -c %a /mnt/days/30) = 750 ] && ! test -e /mnt/days/31 && ! mkdir /mnt/days &&
         mkdir /mnt/own && rmdir /mnt/own && mkdir /mnt/own",
    );
    let race = |rank| {
        format!(
            "for it in $(seq {RACES}); do touch at-$it-{rank}; until [ -e at-$it-{} ]; do :; done
             if mkdir /mnt/race-$it 2>/dev/null; then echo $it; fi; echo 1 > /mnt/race-$it/{rank} || exit; done > won-{rank}",
            1 - rank
        )
    };
    world.lab.write("first-orders", &race(0));
    world.obey(&race(1));
    let won = ["won-0", "won-1"].map(|it| std::fs::read_to_string(world.lab.path(it)).unwrap());
    let mut won = Vec::from_iter(won.concat().lines().map(|it| it.parse::<usize>().unwrap()));
    won.sort_unstable();
    assert_eq!(won, Vec::from_iter(1..=RACES));
    world.finish();
}

/// As a rank's, the ledger of a command that makes its own ends with it.
#[test]
fn an_unwatched_write_holds_its_host_after_its_ledger_has_gone() {
    let world = start("");
    world.obey("CAUSEWAY_LEDGER= sh -c 'echo 30 > /mnt/restart'");
    world.lab.resize("move j 0:home-1").refused().said(REFUSAL).said("/mnt/restart");
    world.finish();
}

/// A script stages this on the first node alone.
const STAGING: &str = "mkdir -p /mnt/run/days /mnt/logs; echo 30 > /mnt/run/restart; echo 1 > /mnt/lib/table; \
    echo old > /mnt/output; echo 'day = 30' > /mnt/lib/module.py; echo 1 > /mnt/home/.settings";

fn start_and_stage() -> World {
    let world = start("");
    world.lab.write("staging", STAGING);
    world.lab.exec("home-0", "sh -e staging").succeeded();
    world.lab.write("orders", "true");
    world
}

#[test]
fn a_moved_rank_is_stopped_at_what_only_its_first_node_has() {
    for (to, look) in [
        ("home-1", "test -e /mnt/run/restart"),
        ("home-1", "echo /mnt/lib/*"),
        ("home-1", "echo more >> /mnt/output"),
        ("home-1", "cat /mnt/lib/module.py"),
        ("east", "test -d /mnt/run/days"),
    ] {
        let world = start_and_stage();
        world.move_and_look("0-1:east");
        if to != "east" {
            world.move_and_look(&format!("0-1:{to}"));
        }
        world.lab.write("orders", &format!("{look}; true"));
        world.job.write_input("\n");
        world.job.close_input();
        world.job.wait().failed().said("on the own disk of a node that it has left");
    }
}

#[test]
fn what_only_the_first_node_has_stops_no_rank_that_does_not_need_it() {
    let world = start_and_stage();
    world.move_and_look("0-1:east");
    world.obey("! test -e /mnt/run/STOP && ! test -e /mnt/home/.settings");
    world.lab.write("orders", "true");
    world.move_and_look("0-1:home-0");
    world.obey("rm /mnt/run/restart");
    world.lab.write("orders", "true");
    world.move_and_look("0-1:home-1");
    world.obey(
        "! test -e /mnt/run/restart && test -d /mnt/run/days && test -d /mnt/logs && echo new > /mnt/output && rm /mnt/output /mnt/input &&
         ! test -e /mnt/output && ! test -e /mnt/input && ls /mnt/home",
    );
    world.finish();
}

#[test]
fn a_rank_finds_what_a_neighbour_has_removed_or_written_on_their_new_node() {
    let world = start_and_stage();
    world.move_and_look("0-1:home-1");
    world
        .lab
        .write("first-orders", "rmdir /mnt/logs && rm /mnt/input && echo 31 > /mnt/lib/module.py");
    world.look();
    world.lab.write("first-orders", "true");
    world.obey("! test -e /mnt/logs && ! test -e /mnt/input && rm -f /mnt/input && grep 31 /mnt/lib/module.py");
    world.finish();
}

/// Both nodes get 40 MB under one name, each with its own time. The first's may end in another byte.
fn start_with_namesakes(last_byte: char) -> World {
    let world = start("");
    for (node, byte) in [("home-0", last_byte), ("home-1", 'a')] {
        let line = format!("sh -c '(head -c 40M /dev/zero; echo {byte}) > /mnt/forcing'");
        world.lab.exec(node, &line).succeeded();
    }
    world.lab.write("orders", "true");
    world.move_and_look("0-1:home-1");
    world
        .lab
        .exec("home-0", "sh -c 'mkdir -p /mnt/later/empty; echo 30 > /mnt/later/restart'")
        .succeeded();
    world
}

#[test]
fn a_moved_rank_is_stopped_at_what_its_first_node_has_had_since_or_has_with_other_bytes() {
    for look in [
        "test -e /mnt/later/restart",
        "echo /mnt/*",
        "echo /mnt/later/*",
        "cat /mnt/forcing > /dev/null",
    ] {
        let world = start_with_namesakes('b');
        world.lab.write("orders", &format!("{look}; true"));
        world.job.write_input("\n");
        world.job.close_input();
        world.job.wait().failed().said("on the own disk of a node that it has left");
    }
}

#[test]
fn equal_copies_and_later_files_that_it_does_not_need_stop_no_rank() {
    let world = start_with_namesakes('a');
    world.obey(
        "cat /mnt/forcing /mnt/input > /dev/null && ! test -e /mnt/later/STOP && test -d /mnt/later/empty && ls /mnt/lib &&
         echo 31 > /mnt/later/restart && grep 31 /mnt/later/restart && rm /mnt/later/restart && ! test -e /mnt/later/restart",
    );
    world.finish();
}
