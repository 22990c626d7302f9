//! Makes the Fortran library, which gives the MPI library's Fortran procedures their public names.
//!
//! It is a file apart so that it takes the very place of the library that it stands in for: a
//! profiler, or a serial stand-in for MPI, that the program links before it still comes first.

use std::fmt::Write;
use std::fs;
use std::path::Path;
use std::process::Command;

use object::{Object, ObjectSymbol};

const PREFIX: &str = "causeway_fortran_";

/// The names that compilers give a procedure. One in a module is `module.name`.
fn public_names(procedure: &str) -> Vec<String> {
    if let Some((module, name)) = procedure.split_once('.') {
        return vec![format!("__{module}_MOD_{name}"), format!("{module}_mp_{name}_")];
    }
    // Those that give an address have a second form, for `TYPE(C_PTR)`.
    let gives_address =
        ["MPI_Alloc_mem", "MPI_Win_allocate", "MPI_Win_allocate_shared", "MPI_Win_shared_query"];
    let pointer_form = gives_address.contains(&procedure).then(|| format!("{procedure}_cptr"));
    let forms = [procedure.to_owned()].into_iter().chain(pointer_form);
    let twins = forms.flat_map(|name| [name.to_lowercase(), format!("p{}", name.to_lowercase())]);
    let mangled =
        |name: String| [name.to_uppercase(), format!("{name}_"), format!("{name}__"), name];
    twins.flat_map(mangled).collect()
}

pub fn build(library: &Path, output: &Path) {
    let bytes = fs::read(library).expect("the library exists");
    let file = object::File::parse(bytes.as_slice()).expect("the library is an ELF file");
    let mut symbols = Vec::from_iter(file.dynamic_symbols().filter_map(|it| it.name().ok()));
    symbols.sort_unstable();
    let mut text = String::from(".section .note.GNU-stack, \"\", @progbits\n.text\n");
    for symbol in symbols {
        // A jump leaves no frame, so a call site is the same through either library.
        for name in symbol.strip_prefix(PREFIX).map(public_names).unwrap_or_default() {
            let jump = format!("{name}: jmp *{symbol}@GOTPCREL(%rip)");
            writeln!(
                text,
                ".globl {name}\n.type {name}, @function\n{jump}\n.size {name}, . - {name}"
            )
            .expect("a string grows");
        }
    }
    let source = output.with_extension("s");
    fs::write(&source, text).expect("OUT_DIR can be written");
    let mut link = Command::new("cc");
    link.args(["-shared", "-nostdlib", "-s", "-Wl,-z,defs", "-o"]).args([output, &source, library]);
    assert!(link.status().expect("cc runs").success(), "the Fortran library did not build");
}
