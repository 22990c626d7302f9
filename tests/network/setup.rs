//! `init`, the cluster file and credentials. Every address here is on loopback.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use causeway_harness::{Finished, Process, causeway};
use tempfile::TempDir;

const INIT: &str =
    "init site --relay home=127.0.0.2,127.0.1.2:443 --relay east=127.0.0.2 --registrar 127.0.0.5";

struct Site(TempDir);

impl Site {
    fn new() -> Site {
        let site = Site(TempDir::new().unwrap());
        site.causeway(INIT).succeeded();
        site
    }

    fn causeway(&self, line: &str) -> Finished {
        let mut command = Command::new(causeway());
        command
            .args(line.split(' '))
            .current_dir(self.0.path())
            .env("CAUSEWAY_CLUSTER", "site/cluster.toml");
        Process::start(command).wait()
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join("site").join(name)).unwrap()
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.0.path().join("site").join(name), text).unwrap();
    }
}

#[test]
fn init_writes_private_keys_for_each_role_and_never_overwrites() {
    let site = Site::new();
    let files = |domain: &str| {
        let entries = fs::read_dir(site.0.path().join("site/credentials").join(domain)).unwrap();
        let mut names: Vec<_> = entries.map(|entry| entry.unwrap()).collect();
        assert!(
            names.iter().all(|entry| entry.metadata().unwrap().permissions().mode() & 0o077 == 0)
        );
        names.sort_by_key(fs::DirEntry::file_name);
        names.iter().map(|entry| entry.file_name().into_string().unwrap()).collect::<Vec<_>>()
    };
    assert_eq!(files("."), [".domain-ids.toml", "authority.key", "east", "home"]);
    assert_eq!(files("home"), ["agent.pem", "operator.pem", "registrar.pem", "relay.pem"]);
    assert_eq!(files("east"), ["agent.pem", "relay.pem"]);
    let before = site.read("credentials/authority.key");
    site.causeway(INIT).exited(1).said("already holds a cluster");
    assert_eq!(site.read("credentials/authority.key"), before);
}

#[test]
fn init_refuses_a_cluster_that_cannot_work_and_writes_nothing() {
    let site = Site(TempDir::new().unwrap());
    for (relays, cause) in [
        ("home=127.0.0.2 --relay east=127.0.0.3", "cannot reach each other"),
        ("home=127.0.0.2 --relay home=127.0.0.2", "two hosts listen at 127.0.0.2:7400"),
        ("../home=127.0.0.2", "letters, digits"),
        ("8=127.0.0.2", "must start with a letter"),
        ("home=0.0.0.0", "must be one host and port"),
        ("home=127.0.0.300", "must be one host and port"),
        ("127.0.0.2", "write it as in"),
    ] {
        site.causeway(&format!("init site --registrar 127.0.0.5 --relay {relays}"))
            .failed()
            .said(cause);
    }
    assert_eq!(fs::read_dir(site.0.path()).unwrap().count(), 0);
}

/// Gives the new generation.
fn revoke_east(site: &Site) -> u64 {
    let answer = site.causeway("--json revoke east").succeeded().json();
    answer["domains"][1]["generation"].as_u64().unwrap()
}

#[test]
fn a_file_saved_on_windows_is_read_and_keeps_its_comments() {
    let site = Site::new();
    let text = format!("\u{feff}{}\n\n# The end", site.read("cluster.toml")).replace('\n', "\r\n");
    site.write("cluster.toml", &text);
    let domains = &site.causeway("--json revoke east").succeeded().json()["domains"];
    assert_eq!(domains[0]["relay"][0]["public"], "127.0.1.2:443");
    let generation = domains[1]["generation"].as_u64().unwrap();
    assert!(generation > 1);
    let raised = format!("generation = {generation}");
    assert_eq!(site.read("cluster.toml").replace(&raised, "generation = 1"), text);
    let domains =
        &site.causeway("--json add-domain --relay west=127.0.0.2").succeeded().json()["domains"];
    assert_eq!(domains[2]["id"], 2);
    site.causeway("revoke west").succeeded();
    assert!(site.read("cluster.toml").contains("# The end"));
}

#[test]
fn a_deleted_domains_credentials_do_not_fit_the_one_that_gets_its_id() {
    let site = Site::new();
    let old = site.read("credentials/east/relay.pem");
    site.causeway("revoke east").succeeded();
    site.write("cluster.toml", site.read("cluster.toml").rsplit_once("[[domain]]").unwrap().0);
    fs::remove_file(site.0.path().join("site/credentials/.domain-ids.toml")).unwrap();
    site.causeway("add-domain --relay south=127.0.0.3").succeeded();
    site.write("credentials/south/relay.pem", &old);
    let relay = "relay --domain south --name south-relay-0 --state state";
    site.causeway(relay).exited(1).said("they were revoked");
}

#[test]
fn revoking_in_an_old_copy_ends_the_newest_credentials_and_keeps_the_files_mode() {
    let site = Site::new();
    let (old, file) = (site.read("cluster.toml"), site.0.path().join("site/cluster.toml"));
    let first = revoke_east(&site);
    site.write("cluster.toml", &old);
    fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(revoke_east(&site) > first);
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn revoke_changes_the_file_that_a_link_names() {
    let site = Site::new();
    let [link, file] = ["cluster.toml", "kept"].map(|name| site.0.path().join("site").join(name));
    fs::rename(&link, file).unwrap();
    std::os::unix::fs::symlink("kept", link).unwrap();
    let generation = revoke_east(&site);
    assert!(generation > 1 && site.read("kept").contains(&format!("generation = {generation}\n")));
}

#[test]
fn a_mistake_in_the_file_is_shown_with_its_line() {
    let site = Site::new();
    let good = site.read("cluster.toml");
    for (right, wrong, cause) in [
        ("public =", "pubic =", "unknown field `pubic`"),
        ("id = 1", "id = 300", "expected u8"),
        ("id = 1", "id = 0", "two domains have id 0"),
        ("\"east\"", "east", "string"),
        ("\"east\"", "\"home\"", "two domains are named"),
        ("127.0.0.5:7401", "127.0.0.5", "must be one host and port"),
    ] {
        site.write("cluster.toml", &good.replace(right, wrong));
        let line = good.lines().position(|line| line.contains(right)).unwrap() + 1;
        site.causeway("status").exited(1).said(cause).said(&format!("line {line}"));
    }
}

#[test]
fn unfit_credentials_are_refused_without_showing_the_key() {
    let site = Site::new();
    let (file, agent) = ("credentials/home/operator.pem", site.read("credentials/east/agent.pem"));
    let key = agent.lines().nth(1).unwrap();
    for (text, mode, cause) in [
        (agent.clone(), 0o600, "they are for the role agent in domain east"),
        (agent.clone(), 0o640, "chmod 600"),
        (agent.replacen("-----END", "", 1), 0o600, "the file is damaged"),
    ] {
        site.write(file, &text);
        fs::set_permissions(site.0.path().join("site").join(file), Permissions::from_mode(mode))
            .unwrap();
        assert!(!site.causeway("status").exited(1).said(cause).stderr.contains(key));
    }
    site.causeway("revoke home").exited(1).said("cannot be revoked");
}
