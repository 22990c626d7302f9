//! What a rank has given up, or told its kernel for good, stays so. Otherwise no copy is made of it.

use causeway_harness::Lab;

use crate::Stepper;

#[test]
fn a_rank_keeps_its_confinement_or_is_refused() {
    let lab = Lab::up("--domain home:2 --relays 1 --registrars 1");
    let start = |name: &str, command: &str| {
        let line = format!("--name {name} --hosts home-0,home-1 -n 1 {command}");
        Stepper::start(&lab, "confined", &line)
    };
    for (name, command) in
        [("own", "PROGRAM capabilities"), ("wrapped", "setpriv --bounding-set -all PROGRAM plain")]
    {
        let mut job = start(name, command);
        for node in ["home-1", "home-0"] {
            lab.resize(&format!("move {name} 0:{node}")).done();
            job.step();
        }
        job.finish();
    }
    for (way, cause) in [
        ("landlock", "Landlock rules"),
        ("landlock-wrapper", "Landlock rules"),
        ("seccomp-wrapper", "a seccomp filter"),
        ("sequences", "restartable sequences"),
    ] {
        let mut job = start(way, &format!("env GLIBC_TUNABLES=glibc.pthread.rseq=0 PROGRAM {way}"));
        if job.run.lines_with("no Landlock").is_empty() {
            lab.resize(&format!("move {way} 0:home-1")).refused().said(cause);
            lab.causeway(&format!("snapshot {way}")).failed().said(cause);
        }
        job.step();
        job.finish();
    }
}
