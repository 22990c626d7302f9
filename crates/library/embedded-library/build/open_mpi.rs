//! Makes the library of Open MPI's names: its calls, and the objects whose addresses are its handles.

use std::path::Path;

use crate::constants;
use crate::fortran::{define, link};

/// Objects that Open MPI does not call `ompi_mpi_` and the standard's name.
const RENAMED: [(&str, &str); 14] = [
    ("2double_precision", "mpi_2dblprec"),
    ("complex", "mpi_cplex"),
    ("cxx_double_complex", "mpi_cxx_dblcplex"),
    ("cxx_float_complex", "mpi_cxx_cplex"),
    ("cxx_long_double_complex", "mpi_cxx_ldblcplex"),
    ("double_complex", "mpi_dblcplex"),
    ("double_precision", "mpi_dblprec"),
    ("long_double_int", "mpi_longdbl_int"),
    ("message_no_proc", "message_no_proc"),
    ("message_null", "message_null"),
    ("request_null", "request_null"),
    ("session_null", "mpi_instance_null"),
    // Each is a second name, and Open MPI has one object for both.
    ("c_complex", ""),
    ("long_long", ""),
];

pub fn build(library: &Path, symbols: &[&str]) {
    let mut text = String::new();
    for symbol in symbols {
        let Some(call) = symbol.strip_prefix("causeway_ompi_") else { continue };
        let jump = format!("jmp *{symbol}@GOTPCREL(%rip)");
        text.extend([call.into(), format!("P{call}")].map(|name| define(&name, "function", &jump)));
    }
    for function in ["NULL_COPY_FN", "NULL_DELETE_FN", "DUP_FN"] {
        let jump = format!("jmp *causeway_key_{function}@GOTPCREL(%rip)");
        let names =
            ["", "COMM_", "TYPE_", "WIN_"].map(|object| format!("OMPI_C_MPI_{object}{function}"));
        text.extend(names.map(|name| define(&name, "function", &jump)));
    }
    text += ".data\n.balign 64\n";
    let mut table = String::new();
    for (name, inner) in constants::all() {
        let object = match RENAMED.iter().find(|(standard, _)| *standard == name) {
            Some((_, "")) => continue,
            Some((_, object)) => format!("ompi_{object}"),
            None if constants::OPERATIONS.contains(&name.as_str()) => format!("ompi_mpi_op_{name}"),
            None => format!("ompi_mpi_{name}"),
        };
        // The loader warns if a program's copy of an object is smaller than this one.
        text += &define(&object, "object", &format!(".long {inner}, 0"));
        table +=
            &format!(".long {inner}, {}\n.quad {object}\n", u8::from(name.starts_with("message_")));
    }
    text += &define("causeway_open_mpi_objects", "object", &(table + ".quad 0, 0"));
    link(library, "open_mpi", &text, &["-Wl,-soname,libmpi.so.40"]);
}
