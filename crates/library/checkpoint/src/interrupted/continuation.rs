//! Makes the rest of a call with other arguments, and returns to the program as the whole call would have.

use std::arch::naked_asm;
use std::mem::offset_of;
use std::time::Duration;

use libc::user_regs_struct;

use super::{Call, Progress, Rest, SYSCALL_BYTES};
use crate::tracer::Tracee;

/// A function may keep data this far below its stack pointer.
const RED_ZONE_BYTES: usize = 128;
const WORDS: usize = size_of::<Continuation>() / size_of::<u64>();
const DEPTH_BYTES: u64 = (size_of::<Continuation>() + RED_ZONE_BYTES) as u64;

type Message = [u64; size_of::<libc::msghdr>() / size_of::<u64>()];

/// It lies on the thread's stack, just below the red zone.
#[repr(C)]
pub struct Continuation {
    /// The bytes of all parts so far.
    done: u64,
    /// If the present part gives this count, another follows with the `next` arguments.
    whole_part: u64,
    next: [u64; 4],
    /// A time or a buffer, to which an argument points.
    operand: [u64; 2],
    /// A `msghdr` for each part of a message.
    messages: [Message; 2],
    /// In nanoseconds, or zero.
    deadline: u64,
    /// Unless this is zero, the present call is a `poll` of this entry. If that finds it ready, the first part follows.
    awaited: u64,
    first: [u64; 4],
    number: i64,
    arguments: [u64; 4],
    flags: u64,
    return_address: u64,
}

impl Continuation {
    pub const BYTES: usize = size_of::<Self>();

    /// Where the program made call `number`, if the bytes at a waiting thread's stack pointer are that call's record.
    pub fn origin(stack: &[u8], number: i64) -> Option<u64> {
        let word = |offset| Some(u64::from_ne_bytes(*stack.get(offset..)?.first_chunk()?));
        (word(offset_of!(Self, number))? == number as u64)
            .then(|| word(offset_of!(Self, return_address)))?
    }

    /// Turns the registers of a thread that has just left `call` into those with which it makes the `rest`. It
    /// waits for what the call has `awaited` for so many milliseconds.
    pub(super) fn enter(
        thread: Tracee,
        registers: &mut user_regs_struct,
        call: Call,
        (progress, patience): (Progress, u64),
        rest: Rest,
    ) -> Option<()> {
        let address = registers.rsp.checked_sub(DEPTH_BYTES)?;
        let nanoseconds = |time: Duration| time.as_nanos().try_into().unwrap_or(u64::MAX);
        let mut record = Continuation {
            done: progress.bytes,
            whole_part: u64::MAX,
            next: [0; 4],
            operand: [0; 2],
            messages: Default::default(),
            deadline: progress.deadline.map_or(0, nanoseconds),
            awaited: progress.awaited.unwrap_or(0),
            first: [0; 4],
            number: call.number,
            arguments: call.arguments,
            flags: registers.eflags,
            return_address: registers.rip,
        };
        let operand_address = address + offset_of!(Continuation, operand) as u64;
        let mut point = |mut arguments: [u64; 4], place: usize, operand| {
            record.operand = operand;
            arguments[place] = operand_address;
            arguments
        };
        record.first = match rest {
            Rest::Plain(arguments) => arguments,
            Rest::Pointing(arguments, place, operand) => point(arguments, place, operand),
            Rest::Vector { arguments, end, next } => {
                (record.whole_part, record.next) = (end[1], next);
                point(arguments, 1, end)
            }
            Rest::Message { end, following } => {
                let [descriptor, _, flags, unused] = call.arguments;
                let arguments = |part: usize| {
                    let place = offset_of!(Continuation, messages) + part * size_of::<Message>();
                    [descriptor, address + place as u64, flags, unused]
                };
                let message = |[entries, count]: [u64; 2]| [0, 0, entries, count, 0, 0, 0];
                (record.operand, record.messages[0]) = (end, message([operand_address, 1]));
                if let Some(following) = following {
                    (record.whole_part, record.next) = (end[1], arguments(1));
                    record.messages[1] = message(following);
                }
                arguments(0)
            }
        };
        let entry = address + offset_of!(Continuation, awaited) as u64;
        let present = match progress.awaited {
            Some(_) => Call { number: libc::SYS_poll, arguments: [entry, 1, patience, 0] },
            None => Call { arguments: record.first, ..call },
        };
        // SAFETY: the record is so many integers.
        let words = unsafe { std::mem::transmute::<Continuation, [u64; WORDS]>(record) };
        thread.write(address, &words)?;
        present.load(registers);
        (registers.rsp, registers.rip) = (address, start(thread));
        Some(())
    }

    /// Undoes [`Continuation::enter`], for a thread that another stop has found in its rest.
    pub(super) fn leave(
        thread: Tracee,
        registers: &mut user_regs_struct,
    ) -> Option<(Call, Progress)> {
        if registers.rip != start(thread) + SYSCALL_BYTES {
            return None;
        }
        let words = thread.read(registers.rsp)?;
        // SAFETY: the record is so many integers.
        let record = unsafe { std::mem::transmute::<[u64; WORDS], Continuation>(words) };
        registers.rsp += DEPTH_BYTES;
        (registers.rip, registers.eflags) = (record.return_address, record.flags);
        let deadline = (record.deadline > 0).then(|| Duration::from_nanos(record.deadline));
        let call = Call { number: record.number, arguments: record.arguments };
        let awaited = (record.awaited != 0).then_some(record.awaited);
        Some((call, Progress { bytes: record.done, deadline, awaited }))
    }
}

fn start(thread: Tracee) -> u64 {
    (finish as unsafe extern "C" fn() as usize as u64).wrapping_add(thread.library_shift)
}

/// Like the `syscall` instruction that it stands for, this changes only rax, rcx and r11. A thread that is
/// cancelled in the call unwinds through it.
#[unsafe(naked)]
unsafe extern "C" fn finish() {
    naked_asm!(
        ".cfi_startproc",
        ".cfi_def_cfa_offset {depth}",
        ".cfi_offset rip, -{red_zone} - 8",
        "2:", "syscall",
        "test rax, rax", "js 3f",
        "cmp qword ptr [rsp + {awaited}], 0", "je 6f",
        "test rax, rax", "mov rax, {timed_out}", "jz 3f",
        "mov qword ptr [rsp + {awaited}], 0",
        "mov rax, [rsp + {number}]", "mov rdi, [rsp + {first}]",
        "mov rsi, [rsp + {first} + 8]", "mov rdx, [rsp + {first} + 16]", "mov r10, [rsp + {first} + 24]",
        "jmp 2b",
        "6:", "add [rsp + {done}], rax",
        "cmp rax, [rsp + {whole_part}]", "jne 4f",
        "mov qword ptr [rsp + {whole_part}], -1",
        "mov rax, [rsp + {number}]",
        "mov rsi, [rsp + {next} + 8]", "mov rdx, [rsp + {next} + 16]", "mov r10, [rsp + {next} + 24]",
        "jmp 2b",
        // An error after some bytes is the next call's to report.
        "3:", "cmp qword ptr [rsp + {done}], 0", "je 5f",
        "4:", "mov rax, [rsp + {done}]",
        "5:", "mov rdi, [rsp + {arguments}]", "mov rsi, [rsp + {arguments} + 8]",
        "mov rdx, [rsp + {arguments} + 16]", "mov r10, [rsp + {arguments} + 24]",
        "add rsp, {flags}", ".cfi_adjust_cfa_offset -{flags}",
        "popfq", ".cfi_adjust_cfa_offset -8",
        "ret {red_zone}",
        ".cfi_endproc",
        depth = const DEPTH_BYTES,
        red_zone = const RED_ZONE_BYTES,
        timed_out = const -libc::EAGAIN,
        awaited = const offset_of!(Continuation, awaited),
        first = const offset_of!(Continuation, first),
        done = const offset_of!(Continuation, done),
        whole_part = const offset_of!(Continuation, whole_part),
        next = const offset_of!(Continuation, next),
        number = const offset_of!(Continuation, number),
        arguments = const offset_of!(Continuation, arguments),
        flags = const offset_of!(Continuation, flags),
    )
}
