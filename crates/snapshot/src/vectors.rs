pub fn enabled_state() -> u64 {
    // SAFETY: every supported processor has XSAVE.
    unsafe { std::arch::x86_64::_xgetbv(0) }
}
