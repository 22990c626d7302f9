//! Which names belong to a host's system, and which of those are a job's inputs.
//!
//! Hosts differ in their patches and accounts, and a job must outlive a host all the same. So code, and what describes
//! a machine, may differ from one host to the next. The bytes of all other files there are inputs.

use std::path::Path;

use crate::Question;

/// Directories, each with names in it. A `*` in a name stands for any text.
pub type NameList = &'static [(&'static str, &'static str)];

/// What describes a machine. Each node has its own.
const MACHINE: NameList = &[
    // Its name and network.
    ("/etc", "hostname machine-id machine-info hosts* host.conf resolv* gai.conf networks ethers"),
    ("/etc", "hostid mailname network netplan NetworkManager"),
    ("/etc", "netconfig netgroup iproute2 bindresvport.blacklist gitconfig pip.conf wgetrc"),
    // Its users, and whom it trusts.
    (
        "/etc",
        "passwd* group* shadow* gshadow* subuid subgid nsswitch.conf authselect nscd.conf sssd",
    ),
    ("/etc", "login.defs shells pam.* security sudo* ldap* openldap krb5* gss* sasl2 ssh munge"),
    ("/etc", "ssl pki pkcs11 ca-certificates* crypto-policies gnutls gcrypt system-fips"),
    ("/etc", "selinux apparmor* libaudit.conf xattr.conf"),
    // Its hardware and daemons.
    ("/etc", "fstab mtab fuse.conf udev modprobe.d sysctl.* sensors* hwloc OpenCL glvnd vulkan"),
    ("/etc", "nvidia* cufile.json rdma infiniband libibverbs.d libnl* ucx openmpi* pmix* slurm*"),
    ("/etc", "causeway cloud systemd dbus-1 default sysconfig debuginfod java* X11 xdg"),
    // How it sets a shell up.
    ("/etc", "environment* profile* bashrc bash.* bash_completion* csh* kshrc zsh* zprofile lmod"),
    ("/var/cache", "fontconfig ldconfig man nscd"),
    ("/var/db", "nscd passwd* group*"),
    ("/var/lib", "dbus"),
    // The daemons that libraries look for, whether or not the node runs them.
    ("/run", "nscd nslcd sssd* systemd dbus avahi-daemon samba setrans gssproxy* rpcbind* munge"),
    ("/run", "udev mount blkid shm utmp host .* resolvconf NetworkManager netconfig secrets"),
    ("/run", "nvidia* slurm* pmix* cloud-init causeway*"),
];

/// What chooses a host's code, locale and time zone, or names its release. Updates rewrite these.
/// A cloud is served home's.
pub const INSTALLATION: NameList = &[
    ("/etc", "alternatives ld.so.* locale.* localtime timezone"),
    ("/etc", "debian_version lsb-release os-release redhat-release system-release"),
];

/// The other names under which a host tells of its release.
const RELEASE_NOTES: NameList = &[
    ("/etc", "*-release *-release-cpe *-release-upstream issue issue.net motd"),
    ("/usr/lib", "*-release"),
];

const TOPS: [&str; 6] = ["/usr", "/bin", "/sbin", "/lib", "/lib64", "/etc"];

/// No distribution puts anything there.
const SITES_DATA: &str = "/usr/local/share";

/// Directories of code, and of the tables that the C library reads for every command.
const RUNTIME: [&str; 7] = ["bin", "sbin", "libexec", "__pycache__", "gconv", "locale", "zoneinfo"];

pub fn lies_in(path: &Path, places: NameList) -> bool {
    places.iter().any(|(directory, names)| {
        let name = path.strip_prefix(directory).ok().and_then(|rest| rest.iter().next()?.to_str());
        name.is_some_and(|name| {
            names.split(' ').any(|listed| match listed.split_once('*') {
                Some((start, end)) => name.strip_prefix(start).is_some_and(|it| it.ends_with(end)),
                None => name == listed,
            })
        })
    })
}

pub fn describes_machine(path: &Path) -> bool {
    lies_in(path, MACHINE)
}

/// Whether a name is part of a host's system.
pub fn is_software(name: &Path) -> bool {
    TOPS.iter().any(|top| name.starts_with(top)) && !name.starts_with(SITES_DATA)
}

/// Whether a name tells of one host alone, so that no answer about it is an input.
pub fn is_hosts_own(name: &Path) -> bool {
    describes_machine(name) || lies_in(name, INSTALLATION) || lies_in(name, RELEASE_NOTES)
}

/// The name decides, since the loader also tries names that are absent.
fn is_library(name: &Path) -> bool {
    let last = name.file_name().and_then(|last| last.to_str());
    last.is_some_and(|last| last.ends_with(".so") || last.contains(".so."))
}

/// Whether a name is in a host's system, and the bytes under it are an input.
pub fn is_system_data(name: &Path) -> bool {
    let is_runtime = name.iter().any(|part| RUNTIME.iter().any(|it| part == *it));
    is_software(name) && !(is_runtime || is_library(name) || is_hosts_own(name))
}

/// Whether hosts with disks of their own may give other answers to this question, or else to a listing.
pub fn may_differ_between_nodes(name: &Path, question: Option<Question>) -> bool {
    is_software(name) && !(question == Some(Question::Contents) && is_system_data(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes_count(name: &str) -> bool {
        !may_differ_between_nodes(name.as_ref(), Some(Question::Contents))
    }

    #[test]
    fn a_table_counts_wherever_a_package_puts_it() {
        for name in [
            "/usr/lib/eccodes/grib.table",
            "/lib/model.sol",
            "/etc/opt/model.conf",
            "/etc/model-release.conf",
        ] {
            assert!(bytes_count(name), "{name}");
            assert!(may_differ_between_nodes(name.as_ref(), Some(Question::Status)), "{name}");
        }
    }

    #[test]
    fn hosts_may_differ_in_what_every_command_reads() {
        let names = "/etc/passwd /etc/ld.so.cache /etc/nsswitch.conf /etc/localtime /usr/bin/ldd \
            /etc/hostid /etc/rocky-release /etc/issue \
            /usr/lib/os-release /usr/lib/x86_64-linux-gnu/libselinux.so.1 /usr/lib/locale/locale-archive \
            /usr/lib64/gconv/gconv-modules.cache /usr/lib/python3.11/__pycache__/os.cpython-311.pyc";
        for name in names.split(' ') {
            assert!(!bytes_count(name), "{name}");
        }
    }
}
