//! Builds the restorer, which has no C library and must be linked at an address of its own.

use std::env;
use std::path::Path;
use std::process::Command;

#[path = "src/shared/address.rs"]
mod address;

fn main() {
    let variable = |name| env::var(name).unwrap_or_else(|_| panic!("cargo sets {name}"));
    let target = variable("TARGET");
    assert!(target.starts_with("x86_64") && target.contains("linux"), "moves need x86-64 Linux");
    let link = format!(
        "-Clink-args=--no-relax -z noexecstack -z norelro -Ttext-segment={:#x}",
        address::RESTORER.start
    );
    let status = Command::new(variable("RUSTC"))
        .args(["restorer/main.rs", "--edition=2024", "--crate-name=restorer", "--target", &target])
        .args(["-Copt-level=2", "-Cpanic=abort", "-Clto", "-Cstrip=symbols"])
        .args(["-Coverflow-checks", "-Crelocation-model=pie", "-Clinker=ld", "-Clinker-flavor=ld"])
        .args([&link, "-Clink-args=-no-pie -static --no-dynamic-linker", "-o"])
        .arg(Path::new(&variable("OUT_DIR")).join("restorer"))
        .status()
        .expect("rustc can be started");
    assert!(status.success(), "the restorer did not build");
    println!("cargo::rerun-if-changed=restorer");
    println!("cargo::rerun-if-changed=src/shared");
}
