//! The environment that keeps a rank able to move.

use std::ffi::{OsStr, OsString};
use std::io;
use std::path::Path;

use causeway_checkpoint::{BASELINE_VARIABLE, Cpu, DISKS_VARIABLE};
use causeway_watch::mounts::MountTable;

/// Features that glibc picks its routines by, under the names that its tunables use.
const GLIBC_FEATURES: [&str; 18] = [
    "ssse3", "sse4_1", "sse4_2", "popcnt", "avx", "avx2", "fma", "fma4", "movbe", "bmi1", "bmi2",
    "lzcnt", "rtm", "avx512f", "avx512dq", "avx512cd", "avx512bw", "avx512vl",
];

/// The targets that numpy dispatches to, under its old and new names, by the level that they need.
const NUMPY_TARGETS: [(u8, &str); 3] = [
    (3, "AVX F16C FMA3 AVX2 X86_V3"),
    (4, "AVX512F AVX512CD AVX512_SKX X86_V4"),
    (5, "AVX512_CLX AVX512_CNL AVX512_ICL AVX512_SPR"),
];

/// Clears bits 57 and 33 of OpenSSL's capability vector, which are AES-NI and PCLMULQDQ.
const OPENSSL_WITHOUT_AES: &str = "~0x200000200000000";

/// The variables to set in each rank, over those of the user, which `inherited` looks up.
///
/// With no baseline a rank may use all that its first processor has, and moves only to processors
/// that have it too. With one, the C library, OpenBLAS, MKL and numpy are held to it.
pub fn launch_environment(
    baseline: Option<Cpu>,
    inherited: impl Fn(&str) -> Option<OsString>,
) -> Vec<(OsString, OsString)> {
    let mut variables = Vec::new();
    if let Some(baseline) = baseline {
        let has = |name: &str| baseline.names().any(|each| each == name);
        let masked = GLIBC_FEATURES.into_iter().filter(|name| !has(name));
        let masked: Vec<_> = masked.map(|name| format!("-{}", name.to_uppercase())).collect();
        let mut tunables = inherited("GLIBC_TUNABLES").unwrap_or_default();
        tunables.push(OsStr::new(if tunables.is_empty() { "" } else { ":" }));
        tunables.push(format!("glibc.cpu.hwcaps={},-XSAVEC", masked.join(",")));
        variables.push(("GLIBC_TUNABLES", tunables));
        variables.push((BASELINE_VARIABLE, baseline.to_string().into()));
        if baseline.forbids_aes() {
            variables.push(("OPENSSL_ia32cap", OPENSSL_WITHOUT_AES.into()));
        }

        let level = (2..=4).rev().find(|&level| baseline.lacks(Cpu::level(level)).is_none());
        let (openblas, mkl) = match level {
            Some(4) => ("SkylakeX", "AVX512"),
            Some(3) => ("Haswell", "AVX2"),
            Some(_) => ("Nehalem", "SSE4_2"),
            None => ("Prescott", "SSE4_2"),
        };
        let beyond = NUMPY_TARGETS.iter().filter(|(needed, _)| Some(*needed) > level);
        let numpy = beyond.map(|(_, names)| *names).collect::<Vec<_>>().join(" ");
        for (name, value) in [
            ("OPENBLAS_CORETYPE", openblas),
            ("MKL_ENABLE_INSTRUCTIONS", mkl),
            ("NPY_DISABLE_CPU_FEATURES", &numpy),
        ] {
            variables.push((name, inherited(name).unwrap_or_else(|| value.into())));
        }
    }
    variables.into_iter().map(|(name, value)| (name.into(), value)).collect()
}

/// Names the file systems that are mounted in the job's directories on this host, if there are any, so that
/// their files keep their numbers in a move.
pub fn disks_variable(
    is_served: impl Fn(&Path) -> bool,
) -> io::Result<Option<(OsString, OsString)>> {
    let table = MountTable::own()?;
    let points = table.all().iter().map(|mount| &mount.point);
    // A rank looks at each as it moves, so one that is hidden from a cloud or cannot be listed is left out.
    let is_hidden = |path: &Path| path.iter().any(|part| part.as_encoded_bytes().starts_with(b"."));
    let is_listable = |path: &Path| std::env::join_paths([path]).is_ok();
    let points = points.filter(|path| is_served(path) && !is_hidden(path) && is_listable(path));
    let list = std::env::join_paths(points).map_err(io::Error::other)?;
    Ok((!list.is_empty()).then(|| (DISKS_VARIABLE.into(), list)))
}
