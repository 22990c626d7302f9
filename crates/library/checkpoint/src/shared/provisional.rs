//! The inode numbers that a mount gives to files which home has yet to make.
//!
//! Some file systems, such as BeeGFS, use all 64 bits. So the mark is a pattern, which one in 65,536 of their files
//! has too. It may therefore waive a check, or prompt a question to the mount, but must decide nothing else.

const MARK: u64 = 0xca75;
const SERIAL_BITS: u32 = 48;

pub fn provisional_number(serial: u64) -> u64 {
    MARK << SERIAL_BITS | serial & ((1 << SERIAL_BITS) - 1)
}

pub fn may_be_provisional(inode: u64) -> bool {
    inode >> SERIAL_BITS == MARK
}

/// Whether two nodes' numbers can be one file's. A mount keeps the low half of home's, unless it has made the file.
pub fn may_be_one_file(inode: u64, other: u64) -> bool {
    may_be_provisional(inode) || may_be_provisional(other) || inode as u32 == other as u32
}
