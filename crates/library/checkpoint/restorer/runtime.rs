//! What a C library would have supplied: the entry point, the arguments and the memory routines.

use core::arch::global_asm;
use core::ffi::{CStr, c_char};
use core::panic::PanicInfo;

use crate::shared::text::failure;

const STACK_BYTES: usize = 256 << 10;
const ARGUMENT_BYTES_MAX: usize = 4 << 20;

static mut STACK: [u128; STACK_BYTES / 16] = [0; STACK_BYTES / 16];
static mut ARGUMENTS: [u8; ARGUMENT_BYTES_MAX] = [0; ARGUMENT_BYTES_MAX];

// The kernel's stack is about to be unmapped, so the first act is to leave it.
global_asm!(
    ".globl _start",
    "_start:",
    "mov rdi, rsp",
    "lea rsp, [rip + {stack} + {bytes}]",
    "call {start}",
    stack = sym STACK,
    bytes = const STACK_BYTES,
    start = sym start,
);

global_asm!(
    ".globl memcpy, memmove, memset, memcmp, bcmp, strlen, rust_eh_personality",
    "memmove:",
    "mov rax, rdi",
    "sub rax, rsi",
    "cmp rax, rdx",
    "jae memcpy",
    "mov rax, rdi",
    "mov rcx, rdx",
    "lea rdi, [rdi + rdx - 1]",
    "lea rsi, [rsi + rdx - 1]",
    "std",
    "rep movsb",
    "cld",
    "ret",
    "memcpy:",
    "mov rax, rdi",
    "mov rcx, rdx",
    "rep movsb",
    "ret",
    "memset:",
    "mov r8, rdi",
    "mov eax, esi",
    "mov rcx, rdx",
    "rep stosb",
    "mov rax, r8",
    "ret",
    "memcmp:",
    "bcmp:",
    "mov rcx, rdx",
    "xor eax, eax",
    "repe cmpsb",
    "seta al",
    "sbb eax, 0",
    "ret",
    "strlen:",
    "mov rcx, -1",
    "xor eax, eax",
    "repne scasb",
    "not rcx",
    "lea rax, [rcx - 1]",
    "ret",
    "rust_eh_personality:",
    "ud2",
);

/// The command line, copied off the kernel's stack.
pub struct Arguments {
    /// Each argument, followed by a zero.
    words: &'static [u8],
    environment: *const *const c_char,
}

impl Arguments {
    fn all(&self) -> impl Iterator<Item = &'static [u8]> {
        self.words.split(|&byte| byte == 0)
    }

    pub fn get(&self, at: usize) -> Option<&'static [u8]> {
        self.all().nth(at)
    }

    /// Looks `path` up in the pairs that begin at argument `first`.
    pub fn replacement(&self, first: usize, path: &[u8]) -> Option<&'static [u8]> {
        let mut words = self.all().skip(first);
        core::iter::from_fn(|| words.next().zip(words.next()))
            .find_map(|(original, replacement)| (original == path).then_some(replacement))
    }

    /// The result lies on the kernel's stack, so copy it before that is unmapped.
    pub fn variable(&self, name: &[u8]) -> Option<&[u8]> {
        // SAFETY: the kernel laid the environment out as such a list.
        unsafe { strings(self.environment) }
            .find_map(|entry| entry.strip_prefix(name)?.strip_prefix(b"="))
    }
}

/// # Safety
/// `list` must point to C strings, followed by a null pointer.
unsafe fn strings<'a>(list: *const *const c_char) -> impl Iterator<Item = &'a [u8]> {
    // SAFETY: reading stops at the null pointer.
    let pointers = (0..).map(move |at| unsafe { *list.add(at) }).take_while(|each| !each.is_null());
    // SAFETY: each is a C string.
    pointers.map(|each| unsafe { CStr::from_ptr(each) }.to_bytes())
}

extern "C" fn start(stack: *const usize) -> ! {
    // SAFETY: a new process's stack holds a count, the arguments, a null and the environment. This
    // is the only use of `ARGUMENTS`.
    let arguments = unsafe {
        let copy = &mut *&raw mut ARGUMENTS;
        let mut length = 0;
        for word in strings(stack.add(1).cast()) {
            copy[length..][..word.len()].copy_from_slice(word);
            length += word.len() + 1;
        }
        Arguments { words: &copy[..length], environment: stack.add(*stack + 2).cast() }
    };
    let Err(failure) = crate::main(&arguments);
    crate::fail(&failure)
}

#[panic_handler]
fn panic(info: &PanicInfo) -> ! {
    crate::fail(&failure!("the restorer failed: {info}"))
}
