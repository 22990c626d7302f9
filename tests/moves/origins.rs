//! Ranks that began on one node still find each other's names and pids, and those of two nodes do not.

use crate::world::World;

#[test]
fn a_name_that_a_rank_keeps_looking_for_is_not_missed_once_a_former_neighbour_makes_it() {
    for making in ["touch $TMPDIR/STOP", "cd $TMPDIR; touch draft; mv draft STOP"] {
        let world = World::start("home-0:2", 2, "obeys");
        world.lab.resize("move j 1:east-0").done();
        world.lab.write("first-orders", "test ! -e $TMPDIR/STOP && test ! -e $TMPDIR/STOP");
        world.obey("true");
        world.lab.write("first-orders", "true");
        world.obey(making);
        world.lab.write("first-orders", "test -e $TMPDIR/STOP");
        world.obey("true");
        world.lab.write("first-orders", "cat $TMPDIR/STOP; true");
        world.order("true");
        world.job.wait().failed().said("STOP\", which a rank that began on its node has written");
    }
}

#[test]
fn former_neighbours_that_make_a_directory_at_once_have_one_winner_each_time() {
    let world = World::start("home-0:2", 2, "obeys");
    world.lab.resize("move j 1:east-0").done();
    let race =
        "for n in $(seq 20); do mkdir $TMPDIR/lock$n 2> /dev/null && echo winner; done; true";
    world.lab.write("first-orders", race);
    world.obey(race);
    world.job.close_input();
    world.job.wait().succeeded();
    assert_eq!(world.job.lines_with("winner").len(), 20);
}

#[test]
fn former_neighbours_take_turns_at_a_directory_that_serves_as_a_lock() {
    let world = World::start("home-0:2", 2, "obeys");
    world.lab.resize("move j 1:east-0").done();
    let turns = "for n in 1 2 3 4 5; do until mkdir $TMPDIR/lock 2> /dev/null; do sleep 0.01; done
        mkdir inside && sleep 0.2 && rmdir inside $TMPDIR/lock || exit; done";
    world.lab.write("first-orders", turns);
    world.obey(turns);
    world.finish();
}

#[test]
fn a_directory_can_be_removed_once_a_former_neighbour_has_removed_its_files() {
    let world = World::start("home-0:2", 2, "obeys");
    world.lab.write("first-orders", "mkdir -p $TMPDIR/work");
    world.obey("mkdir -p $TMPDIR/work/inner && touch $TMPDIR/work/own $TMPDIR/work/inner/own");
    world.lab.write("first-orders", "true");
    world.lab.resize("move j 1:east-0").done();
    world.obey("rm -r $TMPDIR/work/own $TMPDIR/work/inner");
    world.lab.write("first-orders", "rmdir $TMPDIR/work");
    world.obey("true");
    world.finish();
}

#[test]
fn a_directory_has_its_makers_mode_and_its_name_is_free_once_it_is_renamed() {
    let world = World::start("home-0:2", 2, "obeys");
    world.lab.resize("move j 1:east-0").done();
    world.obey("cd $TMPDIR; umask 027; mkdir -p work/inner && [ $(stat -c %a work/inner) = 750 ]");
    world.lab.write("first-orders", "cd $TMPDIR/work/inner");
    world.obey("true");
    world.lab.write("first-orders", "true");
    world.obey("cd $TMPDIR; mv work done && mkdir work && ! mkdir done absent/inner 2> /dev/null");
    world.lab.write("first-orders", "cd $TMPDIR; test -d done/inner && test ! -e work/inner");
    world.obey("true");
    world.finish();
}

#[test]
fn former_neighbours_find_each_others_pids_alive_and_a_signal_stops_the_job() {
    let world = World::start("home-0:2", 2, "obeys");
    world.lab.write("first-orders", "echo $PPID > first");
    world.obey("echo $PPID > last");
    world.lab.resize("move j 1:east-0").done();
    world.lab.write("first-orders", "kill -0 $(cat last)");
    world.obey("kill -0 $(cat first) && ! kill -0 4194305");
    world.order("kill -USR1 $(cat first); true");
    world.job.wait().failed().said("a move has put out of its reach");
}

#[test]
fn ranks_that_a_move_brings_together_each_make_and_remove_a_directory_of_one_name() {
    let world = World::start("east-0,east-1", 2, "obeys");
    world.lab.resize("move j 0-1:home-0").done();
    let rounds = "set -e; cd $TMPDIR; for n in $(seq 30); do mkdir work
        touch work/$$; [ \"$(ls work)\" = $$ ]; rm -r work; done";
    world.lab.write("first-orders", rounds);
    world.obey(rounds);
    assert!(!world.temporary.path().join("work").exists());

    world.lab.write("first-orders", "mkdir $TMPDIR/work");
    world.obey("mkdir $TMPDIR/work");
    world.lab.write("first-orders", "test -d $TMPDIR/work");
    world.obey("rmdir $TMPDIR/work");
    world.obey("test ! -e $TMPDIR/work && [ -z \"$(ls $TMPDIR | grep work)\" ]");
    world.lab.resize("move j 1:east-0").done();
    world.obey("mkdir $TMPDIR/work");
    world.finish();
}

#[test]
fn ranks_that_a_rollback_brings_together_keep_their_own_files_of_one_name() {
    let world = World::start("east-0,east-1", 2, "obeys");
    let folder = world.temporary.path().display();
    let stage =
        format!("sh -ec 'cd {folder}; truncate -s 65M mesh; chmod 644 mesh; touch -d @17 mesh'");
    ["east-0", "east-1"].into_iter().for_each(|node| _ = world.lab.exec(node, &stage).succeeded());
    let both = |commands: &str| {
        world.lab.write("first-orders", &format!("own=first; {commands}"));
        world.obey(&format!("own=last; {commands}"));
    };
    let step = "cd $TMPDIR; [ $(sort -u state) = $own ] && echo $own >> state";
    both("echo $own > $TMPDIR/state");
    world.lab.causeway("snapshot j").succeeded();
    world.lab.kill("east-1");
    world.job.wait_for("runs again");
    both(step);
    both("test -s $TMPDIR/mesh && echo $own > $TMPDIR/later");
    world.lab.causeway("snapshot j").succeeded();
    both(step);
    world.lab.resize("move j 1:home-1").done();
    both(&format!("{step} && [ $(wc -l < state) = 4 -a $(cat later) = $own ]"));
    world.finish();
}

#[test]
fn parted_ranks_take_turns_by_a_lock_on_a_temporary_name() {
    for hosts in ["home-0:2", "home-0,home-1"] {
        let world = World::start(hosts, 2, "obeys");
        world.lab.resize("move j 1:east-0").done();
        for lock in ["$TMPDIR", "$TMPDIR/staged"] {
            let turn = "a=$(date +%s%N); sleep 0.2; echo held $a $(date +%s%N)";
            let turns = format!("for _ in 1 2 3 4 5; do flock {lock} sh -c '{turn}' & done; wait");
            world.lab.write("first-orders", &turns);
            world.obey(&turns);
        }
        world.finish();
        let mut turns = world.job.lines_with("held ");
        turns.sort();
        assert_eq!(turns.len(), 20);
        assert!(turns.iter().flat_map(|it| it.split(' ').skip(1)).is_sorted(), "{turns:#?}");
    }
}

#[test]
fn ranks_of_a_shared_disk_do_not_read_a_staged_file_that_another_has_changed() {
    for change in ["echo 2 > table", "echo 1 >> table", "echo 2 > draft; mv draft table"] {
        let world = World::start("home-0,home-1", 2, "obeys");
        world.lab.resize("move j 1:east-0").done();
        world.lab.write("first-orders", "echo 1 > $TMPDIR/table");
        world.obey("echo 1 > $TMPDIR/table");
        world.lab.write("first-orders", &format!("cd $TMPDIR; {change}"));
        world.obey("true");
        world.lab.resize("move j 1:east-1").done();
        world.lab.write("first-orders", "true");
        world.order("cat $TMPDIR/table; true");
        world.job.wait().failed().said("table\", which a rank that began on its node has written");
    }
}

#[test]
fn parted_ranks_that_keep_one_file_open_neither_read_it_nor_lock_its_records() {
    let append_later = "until [ -e go ]; do sleep 0.1; done; echo 1 >&9; exec 9>&-; touch closed";
    let lock_records = "/usr/bin/python3 -c 'import fcntl; fcntl.lockf(1, fcntl.LOCK_EX)' >";
    for command in ["cat", lock_records] {
        let world = World::start("home-0,home-1", 2, "obeys");
        world.lab.resize("move j 1:east-0").done();
        world.lab.write("first-orders", &format!("exec 9>> $TMPDIR/log; ({append_later}) &"));
        world.obey("true");
        world.lab.write("first-orders", "true");
        world.obey("echo 1 >> $TMPDIR/log");
        world.lab.write("first-orders", "touch go; until [ -e closed ]; do sleep 0.1; done");
        world.obey("true");
        world.order(&format!("{command} $TMPDIR/log; true"));
        world.job.wait().failed().said("log\", which a rank that began on its node has written");
    }
}
