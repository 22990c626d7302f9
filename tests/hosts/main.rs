//! What ranks are told about who shares their machine, and what becomes of those that act on it.

mod answers;
mod containers;
mod numbers;
mod outlook;
mod process;
mod races;
mod sockets;
mod ties;

use causeway_harness::{Lab, Process, compile_with};

/// A job that takes a step for each line of input.
struct Stepper {
    run: Process,
    steps: usize,
}

impl Stepper {
    /// `PROGRAM` in the line stands for the one that is named.
    fn start(lab: &Lab, program: &str, line: &str) -> Self {
        let program = compile_with(&format!("tests/hosts/programs/{program}.c"), &["-pthread"]);
        let run = lab.run(&line.replace("PROGRAM", &program.to_string()));
        run.wait_for("steps 0");
        Self { run, steps: 0 }
    }

    #[track_caller]
    fn step(&mut self) {
        self.steps += 1;
        self.run.write_input("\n");
        self.run.wait_for(&format!("steps {}", self.steps));
    }

    #[track_caller]
    fn finish(self) {
        self.run.wait().succeeded();
    }
}
