//! The program that turns into a moved process.
//!
//!     restorer probe
//!     restorer namespaces|own-system-v|hosts-system-v|plain GREETING_VARIABLE AGE MONOTONIC BOOTTIME [PATH REPLACEMENT]...
//!
//! The three numbers are nanoseconds: how old the image is, and what the clocks here showed when it was made.
//!
//! It reads an image from descriptor 3, unmaps everything but itself, rebuilds the image's memory
//! and jumps into it, having forked once for each relative of the rank. It has no C library, so there is no heap, TLS or rseq area to undo.
#![no_std]
#![no_main]

mod linux;
mod memory;
mod namespaces;
mod openings;
mod runtime;
#[path = "../src/shared/mod.rs"]
mod shared;
mod tree;
mod vdso;

use core::convert::Infallible;

use runtime::Arguments;
use shared::clocks::{Clocks, signed};
use shared::image::{
    ABANDONED, ACCEPTED, COPIED_BYTES_MAX, Copied, HOSTS_SYSTEM_V, Handoff, Header, OPENINGS_MAX,
    OWN_SYSTEM_V, PROCESSES_MAX, ROLLBACK_VARIABLE, Record, STREAM_DESCRIPTOR, Span, frame_layout,
};
use shared::sys;
use shared::text::{Failure, Text, failure, number};

fn main(arguments: &Arguments) -> Result<Infallible, Failure> {
    sys::set_signal_mask(!0);
    let is_mode = |mode: &str| arguments.get(1) == Some(mode.as_bytes());
    let has_system_v = is_mode(OWN_SYSTEM_V) || is_mode(HOSTS_SYSTEM_V);
    let keeps_ids = match arguments.get(1) {
        Some(b"probe") => return namespaces::probe(),
        Some(b"namespaces") => true,
        _ if has_system_v => true,
        Some(b"plain") => false,
        _ => return Err(failure!("the restorer was started with wrong arguments")),
    };
    let greeting = arguments.get(2).and_then(|name| arguments.variable(name));
    let greeting = greeting.ok_or_else(|| failure!("the restorer was started without a ticket"))?;

    let age = arguments.get(3).and_then(|digits| number(digits, 10)).filter(|age| *age < 1 << 62);
    let age_nanoseconds = age.ok_or_else(|| failure!("the restorer was given no age"))? as i64;
    let reading = |at| arguments.get(at).and_then(signed).ok_or_else(|| failure!("the restorer was given no time"));
    let [monotonic, boottime] = [reading(4)?, reading(5)?];

    let mut stream = memory::Stream::default();
    let mut header = read_header(&mut stream)?;
    let leads = Clocks([header.monotonic_nanoseconds - monotonic, header.boottime_nanoseconds - boottime]);

    static mut COPIED: Text<COPIED_BYTES_MAX> = Text::EMPTY;
    // SAFETY: this is its only use, and the restorer has one thread.
    let kept = unsafe { &mut *&raw mut COPIED };
    kept.set(arguments.variable(ROLLBACK_VARIABLE.as_bytes()).unwrap_or(b""));
    let (copied, place) = (Copied(kept.bytes()), kept.bytes().as_ptr_range());

    let mut handoff = Handoff {
        keeps_ids,
        borrowed_capabilities: false,
        is_with_host: is_mode(HOSTS_SYSTEM_V),
        rollback: copied.abridged(),
        clock_step_nanoseconds: 0,
        age_nanoseconds,
        executable: -1,
        opened: [-1; OPENINGS_MAX],
        channels: [-1; PROCESSES_MAX],
        greeting: Text::from_bytes(greeting),
        copied: Span { start: place.start as usize, end: place.end as usize },
    };
    if keeps_ids {
        handoff.borrowed_capabilities = namespaces::enter(&header, leads)? || has_system_v && !namespaces::is_root();
    } else {
        handoff.clock_step_nanoseconds = header.monotonic_nanoseconds - monotonic;
    }

    let part = tree::grow(&header)?;
    part.await_turn();
    if matches!(part, tree::Part::Relative(_)) {
        stream = memory::Stream::default();
        header = read_header(&mut stream)?;
    }
    let openings = openings::start(&mut stream)?;
    let own_vdso = vdso::park()?;
    memory::unmap_all_but_the_restorer()?;
    let is_replaced = |inode| copied.may_have(inode);
    handoff.executable =
        memory::map(&mut stream, header.executable, |path| arguments.replacement(6, path), is_replaced)?;
    memory::fill(&mut stream)?;
    handoff.channels = part.end_turn()?;
    // Nothing of the image is trusted until the agent has checked all of it.
    let mut verdict = [0];
    stream.read(&mut verdict)?;
    if verdict != [ACCEPTED] {
        return Err(failure!("the image goes on past its end"));
    }
    tree::accept(&handoff.channels);
    handoff.opened = openings.finish()?;
    vdso::place(own_vdso, &header.vdso, header.handler_layout != 0)?;

    // SAFETY: the image's memory is in place, and its header names this function.
    let entry: extern "C" fn(&Handoff) -> ! = unsafe { core::mem::transmute(header.entry) };
    entry(&handoff)
}

fn read_header(stream: &mut memory::Stream) -> Result<Header, Failure> {
    let mut header = Header::zeroed();
    stream.read(header.bytes_mut())?;
    header.check()?;
    // SAFETY: every supported processor has XSAVE.
    if header.vector_state & !unsafe { core::arch::x86_64::_xgetbv(0) } != 0 {
        return Err(failure!("it holds data in vector registers that the target's CPU lacks"));
    }
    if header.handler_layout != 0 && header.handler_layout != frame_layout() {
        return Err(failure!("a thread stays in a signal handler, and the target's CPU differs"));
    }
    Ok(header)
}

fn fail(failure: &Failure) -> ! {
    // If the agent is gone there is nobody to tell.
    let _ = sys::send(STREAM_DESCRIPTOR, failure.bytes());
    sys::exit(ABANDONED)
}
