//! Ranks that began on one node still find each other's pids, and those of two nodes keep their files apart.

use crate::world::World;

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
