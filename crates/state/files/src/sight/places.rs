//! The paths that the view treats in a way of their own.

use std::path::{Path, PathBuf};

/// Directories, each with names in it. A name that ends in `*` stands for all that begin so.
type Places = &'static [(&'static str, &'static str)];

/// The distribution's programs and libraries with their own data, and what chooses among them. Home's
/// are served, so nothing is listed in which a site would keep a password.
const SYSTEM: Places = &[
    ("/", "bin lib lib32 lib64 sbin"),
    ("/usr", "bin include lib lib32 lib64 libexec sbin share"),
    (
        "/etc",
        "alternatives ld.so.* debian_version lsb-release os-release redhat-release system-release",
    ),
    ("/etc", "locale.* localtime timezone mime.types mailcap magic* protocols rpc services"),
    (
        "/etc",
        "fonts groff inputrc papersize sgml terminfo xml ImageMagick* matplotlibrc perl python* R",
    ),
    ("/etc/apache2", "mime.types"),
];

/// What describes a machine. Each node has its own.
const MACHINE: Places = &[
    // Its name and network.
    ("/etc", "hostname machine-id machine-info hosts* host.conf resolv* gai.conf networks ethers"),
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

/// It holds what a machine's daemons keep, beside what is mounted or made for its users.
pub const RUN: &str = "/run";

/// The directories there that are for users, though any node may have them.
const RUN_FOR_USERS: Places = &[(RUN, "lock media user")];

/// These describe a running kernel and its daemons, so home's are never shown.
pub const KERNEL: [&str; 3] = ["/dev", "/proc", "/sys"];

/// Each node has its own.
pub const TEMPORARY: [&str; 2] = ["/tmp", "/var/tmp"];

pub fn is_under(path: &Path, places: &[impl AsRef<Path>]) -> bool {
    places.iter().any(|place| path.starts_with(place))
}

fn lies_in(path: &Path, places: Places) -> bool {
    places.iter().any(|(directory, names)| {
        let name = path.strip_prefix(directory).ok().and_then(|rest| rest.iter().next()?.to_str());
        name.is_some_and(|name| {
            names.split(' ').any(|listed| match listed.strip_suffix('*') {
                Some(start) => name.starts_with(start),
                None => name == listed,
            })
        })
    })
}

pub fn is_system(path: &Path) -> bool {
    lies_in(path, SYSTEM)
}

/// Whether a node keeps it until home tells of a change: it is the system's, or on the way there.
pub fn is_fixed(path: &Path) -> bool {
    is_system(path) || path == "/usr" || path == "/etc"
}

/// This host's directories in [`RUN`] that are its daemons'.
pub fn daemon_directories() -> Vec<PathBuf> {
    let entries = Path::new(RUN).read_dir().into_iter().flatten().flatten();
    let directories = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
    directories.map(|entry| entry.path()).filter(|path| !lies_in(path, RUN_FOR_USERS)).collect()
}

pub fn describes_machine(path: &Path) -> bool {
    lies_in(path, MACHINE)
}

/// The folder in `/tmp` or `/var/tmp` that holds `path`. If it holds one of the job's directories, it is seen as at home.
pub fn temporary_folder(path: &Path) -> Option<PathBuf> {
    let top = TEMPORARY.into_iter().find(|top| path.starts_with(top))?;
    Some(Path::new(top).join(path.strip_prefix(top).ok()?.iter().next()?))
}
