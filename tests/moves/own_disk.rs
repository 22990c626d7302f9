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
