//! A type for each thing that has a number, so that one cannot be taken for another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $prefix:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl $name {
            pub fn index(self) -> usize {
                self.0 as usize
            }

            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, concat!($prefix, "{}"), self.0)
            }
        }
    };
}

number!(
    /// A job, unique in its cluster.
    JobId(u32), "j"
);
number!(
    /// A process's permanent identity in its job. Members are numbered as they arrive and never reused.
    MemberId(u32), "m"
);
number!(
    /// A member's position in its world, in one epoch.
    Rank(u32), ""
);
number!(
    /// The number of a rank map. A job starts at zero.
    Epoch(u32), ""
);
number!(
    /// One try at changing a job's epoch. A job's attempts count up from one.
    AttemptId(u32), "a"
);
number!(
    /// A copy of a whole job at one instant. It has the number of the attempt that froze the ranks.
    SnapshotId(u32), "s"
);
number!(
    /// Counts a job's rollbacks. Whatever was sent on an earlier timeline is dropped.
    Timeline(u32), "t"
);
number!(
    /// One `MPI_COMM_WORLD`: zero for the ranks that `run` starts, and a new one for each spawn.
    WorldId(u32), "w"
);
number!(
    /// One of a job's programs, in the order in which the job learnt of them.
    ProgramId(u32), "p"
);
number!(
    /// A domain, as its credentials name it.
    DomainId(u8), "d"
);

impl SnapshotId {
    pub fn attempt(self) -> AttemptId {
        AttemptId(self.0)
    }
}

impl DomainId {
    pub const HOME: DomainId = DomainId(0);
}

/// What a host does, which its credentials prove.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Agent,
    Relay,
    Registrar,
    /// A running `causeway` command, or a detached job's console.
    Operator,
}

/// The address of a daemon or command: its domain, its role and a hash of its name. A host can
/// therefore appear without asking anyone for a number, and keeps its address when it restarts.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostId(#[serde(with = "postcard::fixint::le")] pub u64);

/// The right to act for one detached job, which the operator gives to all its consoles. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation(pub u32);

impl Delegation {
    pub const COUNT: u32 = 1 << Self::BITS;
    /// No job gets this one. Its holder may look at every job, and act on none.
    pub const READER: Self = Self(Self::COUNT - 1);
    const BITS: u32 = 20;
}

impl HostId {
    const NAME_BITS: u32 = 54;
    /// In place of its name's hash a delegate has these four bits, its delegation, and a shorter hash.
    const DELEGATE: u64 = 0xf << (Self::SHORT_NAME_BITS + Delegation::BITS);
    const SHORT_NAME_BITS: u32 = 30;

    pub fn new(domain: DomainId, role: Role, name: &str) -> Self {
        let hash = blake3::hash(name.as_bytes());
        let hash = u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
        let id = Self(
            u64::from(domain.0) << 56
                | (role as u64) << Self::NAME_BITS
                | hash >> (64 - Self::NAME_BITS),
        );
        if id.delegation().is_some() { Self(id.0 ^ Self::DELEGATE) } else { id }
    }

    /// A console of a detached job. Relays vouch for addresses, so every host can tell its rights from this.
    pub fn delegate(delegation: Delegation, name: &str) -> Self {
        assert!(delegation.0 < Delegation::COUNT);
        let Self(id) = Self::new(DomainId::HOME, Role::Operator, name);
        let kept = u64::MAX << Self::NAME_BITS | ((1 << Self::SHORT_NAME_BITS) - 1);
        Self(id & kept | Self::DELEGATE | u64::from(delegation.0) << Self::SHORT_NAME_BITS)
    }

    pub fn delegation(self) -> Option<Delegation> {
        (self.role() == Role::Operator && self.0 & Self::DELEGATE == Self::DELEGATE)
            .then_some(Delegation((self.0 >> Self::SHORT_NAME_BITS) as u32 % Delegation::COUNT))
    }

    /// Whether it has the operator's own credentials.
    pub fn commands_all_jobs(self) -> bool {
        self.role() == Role::Operator && self.delegation().is_none()
    }

    /// Whether it has the credentials that can only read.
    pub fn is_reader(self) -> bool {
        self.delegation() == Some(Delegation::READER)
    }

    /// Whether it may ask what `status` shows. A registrar does, for its metrics.
    pub fn sees_all_jobs(self) -> bool {
        self.domain() == DomainId::HOME
            && (self.commands_all_jobs() || self.is_reader() || self.role() == Role::Registrar)
    }

    /// Whether it may see and steer the job that has this console.
    pub fn commands_job_of(self, console: HostId) -> bool {
        let own = self.delegation().filter(|_| !self.is_reader());
        self.commands_all_jobs() || own.is_some_and(|own| console.delegation() == Some(own))
    }

    pub fn domain(self) -> DomainId {
        DomainId((self.0 >> 56) as u8)
    }

    /// The same for hosts of one name, in any domain.
    pub(crate) fn name_hash(self) -> u64 {
        self.0 & ((1 << Self::NAME_BITS) - 1)
    }

    pub fn role(self) -> Role {
        [Role::Agent, Role::Relay, Role::Registrar, Role::Operator]
            [(self.0 >> Self::NAME_BITS) as usize & 3]
    }
}

impl fmt::Debug for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{:?}/{:08x}", self.domain(), self.role(), self.0 as u32)
    }
}

/// A machine that runs ranks, known by its agent's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub HostId);

impl NodeId {
    pub fn new(domain: DomainId, name: &str) -> Self {
        Self(HostId::new(domain, Role::Agent, name))
    }

    pub fn domain(self) -> DomainId {
        self.0.domain()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_gives_a_delegate_other_rights_or_an_operator_fewer() {
        let (own, other) = (Delegation(Delegation::COUNT - 2), Delegation(0));
        for name in (0..1000).map(|number| number.to_string()) {
            let operator = HostId::new(DomainId::HOME, Role::Operator, &name);
            let delegate = HostId::delegate(own, &name);
            assert_eq!((delegate.domain(), delegate.role()), (DomainId::HOME, Role::Operator));
            assert!(operator.commands_job_of(delegate) && !delegate.commands_job_of(operator));
            assert!(delegate.commands_job_of(HostId::delegate(own, "console")));
            assert!(!delegate.commands_job_of(HostId::delegate(other, &name)));
            assert!(!HostId::new(DomainId::HOME, Role::Agent, &name).commands_job_of(delegate));
            let reader = HostId::delegate(Delegation::READER, &name);
            assert_eq!((reader.domain(), reader.role()), (DomainId::HOME, Role::Operator));
            assert!(reader.sees_all_jobs() && !delegate.sees_all_jobs() && !operator.is_reader());
            assert!([operator, delegate, reader].iter().all(|&it| !reader.commands_job_of(it)));
        }
    }

    #[test]
    fn a_host_id_keeps_its_domain_and_role() {
        for role in [Role::Agent, Role::Relay, Role::Registrar, Role::Operator] {
            let host = HostId::new(DomainId(255), role, "east-7");
            assert_eq!((host.domain(), host.role()), (DomainId(255), role));
            assert_ne!(host, HostId::new(DomainId(255), role, "east-8"));
        }
    }
}
