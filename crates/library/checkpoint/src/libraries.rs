//! Notices libraries that may have chosen their code by the processor that they were loaded on.

use std::ffi::{c_int, c_void};

/// No code can choose AVX or anything after it without this instruction.
const XGETBV: [u8; 3] = [0x0f, 0x01, 0xd0];

/// Where the code of each library that has been seen begins.
#[derive(Default)]
pub struct Libraries(Vec<usize>);

impl Libraries {
    /// Calls `visit` with the code of each library that was loaded since the last call.
    pub fn each_new(&mut self, mut visit: impl FnMut(&[u8])) {
        let known = std::mem::take(&mut self.0);
        let mut note = |code: &[u8]| {
            self.0.push(code.as_ptr() as usize);
            if !known.contains(&(code.as_ptr() as usize)) {
                visit(code);
            }
        };
        let mut note: &mut dyn FnMut(&[u8]) = &mut note;
        // SAFETY: `each_segment` gets the type that it expects.
        unsafe { libc::dl_iterate_phdr(Some(each_segment), (&raw mut note).cast()) };
    }
}

pub fn may_ask_the_processor(code: &[u8]) -> bool {
    code.windows(XGETBV.len()).any(|bytes| bytes == XGETBV)
}

unsafe extern "C" fn each_segment(
    library: *mut libc::dl_phdr_info,
    _: usize,
    note: *mut c_void,
) -> c_int {
    const CODE: u32 = libc::PF_R | libc::PF_X;
    // SAFETY: the dynamic linker describes a library that it keeps mapped during this call.
    unsafe {
        let (library, note) = (&*library, &mut *note.cast::<&mut dyn FnMut(&[u8])>());
        for segment in std::slice::from_raw_parts(library.dlpi_phdr, library.dlpi_phnum.into()) {
            if segment.p_type == libc::PT_LOAD && segment.p_flags & CODE == CODE {
                let start = library.dlpi_addr.wrapping_add(segment.p_vaddr) as *const u8;
                note(std::slice::from_raw_parts(start, segment.p_filesz as usize));
            }
        }
    }
    0
}
