//! Saves a thread's registers on its own stack, and resumes from there in another process.
//!
//! [`save`] returns once in each process, so to the compiler it is an ordinary call.

use std::arch::naked_asm;
use std::sync::atomic::AtomicUsize;

/// Stores in `slot` a stack pointer to [`resume`] from, and runs `work` below it. Returns false once
/// `work` has returned, and true in a copy of the process that was made while it ran.
pub fn save<F: FnMut()>(slot: &AtomicUsize, mut work: F) -> bool {
    // SAFETY: `call` gets the type of closure that it expects.
    unsafe { save_and_call((&raw mut work).cast(), call::<F>, slot.as_ptr()) }
}

/// Runs `work` on the stack that ends at `top`.
///
/// # Safety
/// The stack must be aligned, large enough, and nobody else's.
pub unsafe fn run_on<F: FnMut()>(top: usize, mut work: F) {
    // SAFETY: `call` gets the type of closure that it expects, and the caller vouches for the stack.
    unsafe { switch_and_call((&raw mut work).cast(), call::<F>, top) }
}

extern "C" fn call<F: FnMut()>(work: *mut ()) {
    // SAFETY: this is the closure of `save` or `run_on`, which outlives the call.
    unsafe { (*work.cast::<F>())() }
}

#[unsafe(naked)]
unsafe extern "C" fn switch_and_call(argument: *mut (), work: extern "C" fn(*mut ()), top: usize) {
    naked_asm!("push rbp", "mov rbp, rsp", "mov rsp, rdx", "call rsi", "leave", "ret")
}

#[unsafe(naked)]
unsafe extern "C" fn save_and_call(
    argument: *mut (),
    work: extern "C" fn(*mut ()),
    slot: *mut usize,
) -> bool {
    naked_asm!(
        "push rbp", "push rbx", "push r12", "push r13", "push r14", "push r15",
        "sub rsp, 8", "stmxcsr [rsp]", "fnstcw [rsp + 4]",
        "mov [rdx], rsp",
        "call rsi",
        "xor eax, eax",
        "jmp {unwind}",
        unwind = sym pop_and_return,
    )
}

#[unsafe(naked)]
unsafe extern "C" fn pop_and_return() {
    naked_asm!(
        "ldmxcsr [rsp]",
        "fldcw [rsp + 4]",
        "add rsp, 8",
        "pop r15",
        "pop r14",
        "pop r13",
        "pop r12",
        "pop rbx",
        "pop rbp",
        "ret",
    )
}

/// Makes a saved call of [`save`] return true.
///
/// # Safety
/// The calling thread must have the saved thread's TLS, and no other may use that stack.
#[unsafe(naked)]
pub unsafe extern "C" fn resume(stack: usize) -> ! {
    naked_asm!("mov rsp, rdi", "mov eax, 1", "jmp {unwind}", unwind = sym pop_and_return)
}

/// Makes system call `number`, a `clone` or `clone3`, whose child resumes from the stack it is given.
///
/// # Safety
/// The arguments must give the child a saved thread's stack pointer and TLS.
#[unsafe(naked)]
pub unsafe extern "C" fn clone_and_resume(
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    number: i64,
) -> isize {
    naked_asm!(
        "mov r10, rcx", "mov rax, r9", "syscall",
        "test rax, rax", "jz 2f", "ret",
        "2:", "mov rdi, rsp", "jmp {resume}",
        resume = sym resume,
    )
}
