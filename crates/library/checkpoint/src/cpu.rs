//! Instruction-set features, as a value that nodes report and ranks require.

use std::arch::x86_64::__cpuid_count;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::vectors;

/// The variable in which the launcher tells a rank its job's baseline.
pub const BASELINE_VARIABLE: &str = "CAUSEWAY_CPU_BASELINE";

#[derive(Clone, Copy)]
enum Word {
    Basic,
    StructuredB,
    StructuredC,
    StructuredD,
    StructuredSecond,
    StructuredSecondD,
    Extended,
    Saving,
    Avx10,
    Maker,
    /// No processor has these. They are words for a baseline.
    Wish,
}

struct Feature {
    name: &'static str,
    word: Word,
    bit: u32,
    /// The first x86-64 level that has it, or 5 for none.
    level: u8,
    /// The register state that the kernel must have switched on.
    state: u64,
}

const fn feature(name: &'static str, word: Word, bit: u32, level: u8, state: u64) -> Feature {
    Feature { name, word, bit, level, state }
}

const YMM: u64 = 0x06;
const ZMM: u64 = 0xe6;
const TILES: u64 = 0x6_0000;
const MORE_REGISTERS: u64 = 0x8_0000;

/// What compilers emit and numerical libraries dispatch on. Positions are part of the wire format.
const FEATURES: [Feature; 61] = [
    feature("sse3", Word::Basic, 0, 2, 0),
    feature("ssse3", Word::Basic, 9, 2, 0),
    feature("cx16", Word::Basic, 13, 2, 0),
    feature("sse4_1", Word::Basic, 19, 2, 0),
    feature("sse4_2", Word::Basic, 20, 2, 0),
    feature("popcnt", Word::Basic, 23, 2, 0),
    feature("avx", Word::Basic, 28, 3, YMM),
    feature("avx2", Word::StructuredB, 5, 3, YMM),
    feature("fma", Word::Basic, 12, 3, YMM),
    feature("f16c", Word::Basic, 29, 3, YMM),
    feature("movbe", Word::Basic, 22, 3, 0),
    feature("bmi1", Word::StructuredB, 3, 3, 0),
    feature("bmi2", Word::StructuredB, 8, 3, 0),
    feature("lzcnt", Word::Extended, 5, 3, 0),
    feature("avx512f", Word::StructuredB, 16, 4, ZMM),
    feature("avx512dq", Word::StructuredB, 17, 4, ZMM),
    feature("avx512cd", Word::StructuredB, 28, 4, ZMM),
    feature("avx512bw", Word::StructuredB, 30, 4, ZMM),
    feature("avx512vl", Word::StructuredB, 31, 4, ZMM),
    feature("aes", Word::Basic, 25, 5, 0),
    feature("pclmulqdq", Word::Basic, 1, 5, 0),
    feature("rdrand", Word::Basic, 30, 5, 0),
    feature("rdseed", Word::StructuredB, 18, 5, 0),
    feature("adx", Word::StructuredB, 19, 5, 0),
    feature("sha", Word::StructuredB, 29, 5, 0),
    feature("rtm", Word::StructuredB, 11, 5, 0),
    feature("fma4", Word::Extended, 16, 5, YMM),
    feature("gfni", Word::StructuredC, 8, 5, 0),
    feature("vaes", Word::StructuredC, 9, 5, YMM),
    feature("vpclmulqdq", Word::StructuredC, 10, 5, YMM),
    feature("avx_vnni", Word::StructuredSecond, 4, 5, YMM),
    feature("avx512ifma", Word::StructuredB, 21, 5, ZMM),
    feature("avx512vbmi", Word::StructuredC, 1, 5, ZMM),
    feature("avx512vbmi2", Word::StructuredC, 6, 5, ZMM),
    feature("avx512vnni", Word::StructuredC, 11, 5, ZMM),
    feature("avx512bitalg", Word::StructuredC, 12, 5, ZMM),
    feature("avx512vpopcntdq", Word::StructuredC, 14, 5, ZMM),
    feature("avx512bf16", Word::StructuredSecond, 5, 5, ZMM),
    feature("avx512fp16", Word::StructuredD, 23, 5, ZMM),
    feature("amx", Word::StructuredD, 24, 5, TILES),
    feature("amx_fp16", Word::StructuredSecond, 21, 5, TILES),
    feature("amx_complex", Word::StructuredSecondD, 8, 5, TILES),
    feature("sse4a", Word::Extended, 6, 5, 0),
    feature("xop", Word::Extended, 11, 5, YMM),
    feature("tbm", Word::Extended, 21, 5, 0),
    feature("avx512er", Word::StructuredB, 27, 5, ZMM),
    feature("avx512vp2intersect", Word::StructuredD, 8, 5, ZMM),
    feature("avx_ifma", Word::StructuredSecond, 23, 5, YMM),
    feature("avx_vnni_int8", Word::StructuredSecondD, 4, 5, YMM),
    feature("avx_vnni_int16", Word::StructuredSecondD, 10, 5, YMM),
    feature("avx_ne_convert", Word::StructuredSecondD, 5, 5, YMM),
    feature("avx10_2", Word::Avx10, 0, 5, ZMM),
    feature("apx", Word::StructuredSecondD, 21, 5, MORE_REGISTERS),
    feature("sha512", Word::StructuredSecond, 0, 5, YMM),
    feature("cmpccxadd", Word::StructuredSecond, 7, 5, 0),
    feature("waitpkg", Word::StructuredC, 5, 5, 0),
    feature("clflushopt", Word::StructuredB, 23, 5, 0),
    feature("xsavec", Word::Saving, 1, 5, 0),
    // The makers' approximate reciprocals and x87 functions give different bits.
    feature("intel", Word::Maker, 0, 5, 0),
    feature("amd", Word::Maker, 1, 5, 0),
    feature("no-aes", Word::Wish, 0, 5, 0),
];

/// A set of features. As text it is a list of levels and features, such as `x86-64-v3,aes`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cpu(pub u64);

impl Cpu {
    /// What this processor and kernel offer.
    pub fn detect() -> Self {
        let basic = __cpuid_count(0, 0);
        let leaf = |number, part| (basic.eax >= number).then(|| __cpuid_count(number, part));
        let (first, second) = (leaf(7, 0), leaf(7, 1));
        let is_made_by = |name: &[u8; 4]| u32::from(basic.ebx.to_le_bytes() == *name);
        let words = [
            __cpuid_count(1, 0).ecx,
            first.map_or(0, |leaf| leaf.ebx),
            first.map_or(0, |leaf| leaf.ecx),
            first.map_or(0, |leaf| leaf.edx),
            second.map_or(0, |leaf| leaf.eax),
            second.map_or(0, |leaf| leaf.edx),
            __cpuid_count(0x8000_0001, 0).ecx,
            leaf(0xd, 1).map_or(0, |leaf| leaf.eax),
            leaf(0x24, 0).map_or(0, |leaf| u32::from(leaf.ebx & 0xff >= 2)),
            is_made_by(b"Genu") | is_made_by(b"Auth") << 1,
            0,
        ];
        let state = vectors::enabled_state();
        Self::select(|feature| {
            words[feature.word as usize] >> feature.bit & 1 == 1 && feature.state & !state == 0
        })
    }

    /// The features of `x86-64-vN`.
    pub fn level(level: u8) -> Self {
        Self::select(|feature| feature.level <= level.min(4))
    }

    pub fn makers() -> Self {
        Self::select(|feature| matches!(feature.word, Word::Maker))
    }

    /// The same, with every maker if it names none.
    pub fn or_any_maker(self) -> Self {
        if self.0 & Self::makers().0 == 0 { Cpu(self.0 | Self::makers().0) } else { self }
    }

    /// No level has these, but ciphers use them wherever they find them, so a baseline allows them
    /// unless it says `no-aes`.
    fn ciphers() -> Self {
        Self::select(|feature| matches!(feature.name, "aes" | "pclmulqdq"))
    }

    pub fn forbids_aes(self) -> bool {
        self.names().any(|name| name == "no-aes")
    }

    /// The baseline under which a rank can move to any processor that has these features.
    pub fn as_baseline(self) -> Self {
        let no_aes = Self::select(|feature| feature.name == "no-aes");
        let wishes = self.lacks(Self::ciphers()).map_or(0, |_| no_aes.0);
        Cpu(self.or_any_maker().0 | wishes)
    }

    /// What a process may rely on that starts on this processor with a baseline.
    pub(crate) fn held_to(self, baseline: Cpu) -> Self {
        let ciphers = if baseline.forbids_aes() { 0 } else { Self::ciphers().0 };
        let allowed = baseline.0 | ciphers | Self::makers().0;
        let takes_any_maker = baseline.lacks(Self::makers()).is_none();
        self.common(Cpu(if takes_any_maker { allowed & !Self::makers().0 } else { allowed }))
    }

    /// The features that both have.
    pub fn common(self, other: Cpu) -> Cpu {
        Cpu(self.0 & other.0)
    }

    /// The features of `needed` that this one does not have, if any.
    pub fn lacks(self, needed: Cpu) -> Option<Cpu> {
        Some(Cpu(needed.0 & !self.0)).filter(|missing| missing.0 != 0)
    }

    pub fn names(self) -> impl Iterator<Item = &'static str> {
        let present = FEATURES.iter().enumerate().filter(move |(at, _)| self.0 >> at & 1 == 1);
        present.map(|(_, feature)| feature.name)
    }

    fn select(wanted: impl Fn(&Feature) -> bool) -> Self {
        Self(FEATURES.iter().enumerate().map(|(at, each)| u64::from(wanted(each)) << at).sum())
    }
}

impl fmt::Display for Cpu {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let level = (2..=4).rev().find(|&level| self.lacks(Cpu::level(level)).is_none());
        let rest = Cpu(self.0 & !Cpu::level(level.unwrap_or(1)).0);
        let level = level.or((rest.0 == 0).then_some(1)).map(|level| format!("x86-64-v{level}"));
        let words: Vec<_> = level.into_iter().chain(rest.names().map(str::to_owned)).collect();
        f.write_str(&words.join(","))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a CPU level (x86-64-v1 to x86-64-v4) or a feature (such as avx2)")]
pub struct UnknownFeature(String);

impl FromStr for Cpu {
    type Err = UnknownFeature;

    fn from_str(text: &str) -> Result<Self, UnknownFeature> {
        text.split(',').map(str::trim).try_fold(Cpu(0), |cpu, word| {
            let level = word.strip_prefix("x86-64-v").and_then(|level| level.parse().ok());
            let more = match level {
                Some(level @ 1..=4) => Some(Cpu::level(level)),
                _ => FEATURES.iter().position(|each| each.name == word).map(|at| Cpu(1 << at)),
            };
            more.map(|more| Cpu(cpu.0 | more.0)).ok_or_else(|| UnknownFeature(word.to_owned()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips() {
        for cpu in [Cpu(0), Cpu(1 << 19), Cpu::level(3), Cpu::level(4), Cpu::detect()] {
            assert_eq!(cpu.to_string().parse(), Ok(cpu));
        }
        assert!("x86-64-v5".parse::<Cpu>().is_err());
    }

    #[test]
    fn detection_agrees_with_the_standard_library() {
        let has = |name| Cpu::detect().names().any(|each| each == name);
        assert_eq!(has("avx2"), is_x86_feature_detected!("avx2"));
        assert_eq!(has("avx512vl"), is_x86_feature_detected!("avx512vl"));
        assert_eq!(has("sha"), is_x86_feature_detected!("sha"));
        assert_eq!(has("sse4a"), is_x86_feature_detected!("sse4a"));
        assert_eq!(has("xsavec"), is_x86_feature_detected!("xsavec"));
        assert_eq!(has("avx_ifma"), is_x86_feature_detected!("avxifma"));
        let listed = std::fs::read_to_string("/proc/cpuinfo").unwrap();
        assert_eq!(has("amd"), listed.contains("AuthenticAMD"));
        assert_eq!(has("intel"), listed.contains("GenuineIntel"));
    }

    #[test]
    fn a_baseline_keeps_the_maker_unless_it_names_both() {
        let cpu = |text: &str| text.parse::<Cpu>().unwrap();
        let first = cpu("x86-64-v4,aes,sha,amd");
        assert_eq!(first.held_to(cpu("x86-64-v3")), cpu("x86-64-v3,aes,amd"));
        assert_eq!(first.held_to(cpu("x86-64-v3,intel,amd")), cpu("x86-64-v3,aes"));
    }

    #[test]
    fn the_advised_baseline_admits_a_processor_without_aes() {
        let [rich, poor] = ["x86-64-v4,aes,pclmulqdq,amd", "x86-64-v2,amd"]
            .map(|text| text.parse::<Cpu>().unwrap());
        let baseline = rich.common(poor).as_baseline();
        assert_eq!(baseline.to_string(), "x86-64-v2,amd,no-aes");
        assert_eq!(poor.lacks(rich.held_to(baseline)), None);
        assert!(!rich.as_baseline().forbids_aes());
    }

    #[test]
    fn a_lesser_level_lacks_exactly_the_difference() {
        let missing = Cpu::level(3).lacks(Cpu::level(4)).unwrap();
        assert_eq!(missing.to_string(), "avx512f,avx512dq,avx512cd,avx512bw,avx512vl");
        assert_eq!(Cpu::level(4).lacks(Cpu::level(3)), None);
    }
}
