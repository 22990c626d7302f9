//! When two host names mean one machine.

/// A host name's first label, in lower case. All names of one host share it.
pub fn short_name(name: &str) -> String {
    name.split('.').next().unwrap_or_default().to_ascii_lowercase()
}

/// Whether one host name is the other, or the other with more labels, as DNS compares them.
pub fn is_same_host(a: &str, b: &str) -> bool {
    let labels = |name| str::split_terminator(name, '.');
    labels(a).zip(labels(b)).all(|(a, b)| a.eq_ignore_ascii_case(b))
}
