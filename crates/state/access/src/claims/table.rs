//! The one authority on who may use a temporary name.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

use super::{Claim, ClaimMode, Claimant, Claims, DirectoryId, TemporaryName};

/// What a call is about to do with a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// It is over with the call, as `stat` is, and so leaves no claim.
    Look,
    /// A look at a directory and at each name in it, which leaves no claim either.
    List,
    /// Opens the file, or takes a shared lock.
    Read,
    /// Changes the file or its name, or takes an exclusive lock. For a directory this covers all that it holds.
    Write,
    /// Becomes a read if another node has made it, and a write if a rank has written the name before.
    MakeDirectory { permissions: u32 },
    /// A restore has put a file there, which may be out of date if a rank has written the name.
    Bring,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub name: TemporaryName,
    /// How many parts its path has below the temporary directory.
    pub depth: usize,
    /// The caller's copy of that.
    pub directory: DirectoryId,
    pub access: Access,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// Ranks have made these elsewhere, with these permissions, and the call must find them. Outer ones come first.
    pub directories: Vec<(OsString, u32)>,
    /// Ranks had written these in the caller's copy, so what the host's first node has under them is out of date.
    pub written: Vec<OsString>,
    /// Only what has been checked now. A stronger claim that the caller has brought along may be contested.
    pub claims: Claims,
}

impl Grant {
    /// For a call that needs several.
    pub fn add(&mut self, later: Self) {
        self.directories.extend(later.directories);
        // The later one has seen the claims that the earlier were granted.
        let is_new = |path: &OsString| {
            !self
                .claims
                .iter()
                .any(|(name, claim)| name.path == *path && claim.mode == ClaimMode::Write)
        };
        self.written.extend(later.written.into_iter().filter(is_new));
        self.claims.extend(later.claims);
    }
}

/// The call must never run: this member has claimed the path in another copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clash {
    pub path: OsString,
    pub member: u32,
    pub mode: ClaimMode,
}

/// The claims on one name, by member.
type Entry = BTreeMap<u32, Claim>;

/// A member that has left the job keeps its claims, since what it wrote has gone with it.
#[derive(Clone, Debug, Default)]
pub struct Table {
    entries: BTreeMap<TemporaryName, Entry>,
    /// Each member's latest process, and the names that it has claimed.
    members: BTreeMap<u32, (u32, BTreeSet<TemporaryName>)>,
}

impl Table {
    /// Takes a process's own word for its claims. They replace those of its member's earlier processes.
    pub fn restate(&mut self, claimant: Claimant, claims: Claims) {
        if self.admit(claimant) {
            claims.into_iter().for_each(|(name, claim)| _ = self.add(claimant.member, name, claim));
        }
    }

    /// Nothing, for a process that a move or a rollback has replaced.
    pub fn decide(
        &mut self,
        claimant: Claimant,
        request: &Request,
    ) -> Option<Result<Grant, Clash>> {
        let remakes = matches!(request.access, Access::MakeDirectory { .. })
            && self.is_written(&request.name);
        let request = &Request {
            access: if remakes { Access::Write } else { request.access },
            ..request.clone()
        };
        self.admit(claimant).then(|| match self.find_clash(claimant, request) {
            Some(clash) => Err(clash),
            None => Ok(self.grant(claimant.member, request)),
        })
    }

    /// For a name that the process has made, and that is free again. Says whether the claim has ended, which it
    /// does only if no other rank can have a copy.
    pub fn release(&mut self, claimant: Claimant, name: &TemporaryName) -> bool {
        let is_alone = |entry: &Entry| entry.keys().eq([&claimant.member]);
        let ends = self.admit(claimant) && self.entries.get(name).is_none_or(is_alone);
        if ends {
            self.entries.remove(name);
            self.members.entry(claimant.member).or_default().1.remove(name);
        }
        ends
    }

    /// Whether what `directory` has under the name may be out of date.
    pub fn is_written_elsewhere(&self, name: &TemporaryName, directory: DirectoryId) -> bool {
        let mut claims = self.entries.get(name).into_iter().flat_map(Entry::values);
        claims.any(|claim| claim.mode == ClaimMode::Write && claim.directory != directory)
    }

    /// The claims of a member's latest process.
    pub fn claims_of(&self, member: u32) -> Option<(Claimant, Claims)> {
        let (made_by, names) = self.members.get(&member)?;
        let mut claims = Claims::default();
        claims.extend(names.iter().map(|name| (name.clone(), self.entries[name][&member])));
        Some((Claimant { member, made_by: *made_by }, claims))
    }

    /// The process's claims that it would be granted now, so that it need not ask for each.
    pub fn uncontested(&self, claimant: Claimant) -> Claims {
        let held = self.claims_of(claimant.member).filter(|(latest, _)| *latest == claimant);
        let is_uncontested = |(name, claim): &(TemporaryName, Claim)| {
            let access = if claim.mode == ClaimMode::Write { Access::Write } else { Access::Read };
            let (name, directory) = (name.clone(), claim.directory);
            self.find_clash(claimant, &Request { name, depth: usize::MAX, directory, access })
                .is_none()
        };
        let mut claims = Claims::default();
        claims.extend(held.into_iter().flat_map(|(_, claims)| claims).filter(is_uncontested));
        claims
    }

    pub fn members(&self) -> impl Iterator<Item = u32> {
        self.members.keys().copied()
    }

    fn is_written(&self, name: &TemporaryName) -> bool {
        self.entries
            .get(name)
            .into_iter()
            .flat_map(Entry::values)
            .any(|it| it.mode == ClaimMode::Write)
    }

    /// Says whether this is its member's latest process.
    fn admit(&mut self, Claimant { member, made_by }: Claimant) -> bool {
        let (latest, names) = self.members.entry(member).or_default();
        if made_by > *latest {
            *latest = made_by;
            for name in std::mem::take(names) {
                let entry = self.entries.get_mut(&name).expect("each claim has an entry");
                let removed = entry.remove(&member);
                debug_assert!(removed.is_some(), "a member lists a name that it has no claim on");
                if entry.is_empty() {
                    self.entries.remove(&name);
                }
            }
        }
        made_by == *latest
    }

    /// Gives the claim that the member then has.
    fn add(&mut self, member: u32, name: TemporaryName, claim: Claim) -> Claim {
        self.members.entry(member).or_default().1.insert(name.clone());
        let held = self.entries.entry(name).or_default().entry(member).or_insert(claim);
        if claim.mode >= held.mode {
            *held = claim;
        }
        *held
    }

    fn below<'a>(
        &'a self,
        top: &'a TemporaryName,
    ) -> impl Iterator<Item = (&'a TemporaryName, &'a Entry)> {
        let after = self.entries.range((Bound::Excluded(top), Bound::Unbounded));
        after.take_while(|(name, _)| {
            name.origin == top.origin && name.path().starts_with(top.path())
        })
    }

    /// The entries of the directories on the way, of the name, and for a listing of the names in it.
    fn looked_at<'a>(&'a self, request: &'a Request) -> Vec<(&'a TemporaryName, &'a Entry)> {
        let name = &request.name;
        let way = name.path().ancestors().take(request.depth.max(1));
        let mut found: Vec<_> =
            way.filter_map(|path| self.entries.get_key_value(&name.with_path(path))).collect();
        found.reverse();
        if request.access == Access::List {
            found.extend(self.below(name).filter(|it| it.0.path().parent() == Some(name.path())));
        }
        found
    }

    fn find_clash(&self, claimant: Claimant, request: &Request) -> Option<Clash> {
        let Request { name, directory, access, .. } = request;
        let clash = |(name, entry): (&TemporaryName, &Entry),
                     is_in_way: &dyn Fn(u32, &Claim) -> bool| {
            let (&member, claim) =
                entry.iter().find(|&(&member, claim)| is_in_way(member, claim))?;
            Some(Clash { path: name.path.clone(), member, mode: claim.mode })
        };
        let is_elsewhere = |_, claim: &Claim| claim.directory != *directory;
        let writes_elsewhere =
            |member, claim: &Claim| claim.mode == ClaimMode::Write && is_elsewhere(member, claim);
        // Such a rank need not ask again. Those that arrive together were in one copy, or
        // `Claims::relocate` has found that they were not.
        let was_here_before = |member, claim: &Claim| {
            claim.directory == *directory && self.members[&member].0 != claimant.made_by
        };
        if *access == Access::Bring {
            return clash(
                self.entries.get_key_value(name).filter(|_| self.is_written(name))?,
                &was_here_before,
            );
        }
        self.looked_at(request).into_iter().find_map(|it| clash(it, &writes_elsewhere)).or_else(
            || {
                let mut changed =
                    self.entries.get_key_value(name).into_iter().chain(self.below(name));
                (*access == Access::Write)
                    .then(|| changed.find_map(|it| clash(it, &is_elsewhere)))?
            },
        )
    }

    fn grant(&mut self, member: u32, request: &Request) -> Grant {
        let (mut grant, mut wanted, directory) = (Grant::default(), Vec::new(), request.directory);
        if request.access == Access::Bring {
            return grant;
        }
        let mut is_directory = false;
        for (name, entry) in self.looked_at(request) {
            let permissions = |claim: &Claim| match claim.mode {
                ClaimMode::Directory { permissions } => Some((permissions, claim.directory)),
                _ => None,
            };
            let made: Vec<_> = entry.values().filter_map(permissions).collect();
            if entry.values().any(|claim| claim.mode == ClaimMode::Write) {
                grant.written.push(name.path.clone());
            } else if let Some(&(permissions, _)) = made.first() {
                // Where its maker is, the kernel says which of two calls has won.
                if made.iter().all(|&(_, made_in)| made_in != directory) {
                    grant.directories.push((name.path.clone(), permissions));
                }
                is_directory |= *name == request.name;
                wanted.push((name.clone(), ClaimMode::Read));
            }
        }
        let mode = match request.access {
            Access::Look | Access::List | Access::Bring => None,
            Access::Read => Some(ClaimMode::Read),
            Access::MakeDirectory { .. } if is_directory => None,
            Access::MakeDirectory { permissions } => Some(ClaimMode::Directory { permissions }),
            Access::Write => Some(ClaimMode::Write),
        };
        wanted.extend(mode.map(|mode| (request.name.clone(), mode)));
        for (name, mode) in wanted {
            let held = self.add(member, name.clone(), Claim { mode, directory });
            assert!(
                held.mode != ClaimMode::Write || held.directory == directory,
                "that is a clash"
            );
            debug_assert!(
                mode != ClaimMode::Write
                    || self.entries[&name].values().all(|it| it.directory == directory),
                "a name has a writer in one copy and a user in another"
            );
            grant.claims.add(name, Claim { mode, directory });
        }
        grant
    }
}
