//! Holds the list of open bugs, the manual's known issues and the journal to each other.
//! The bugs' scripts are run by `tests/bugs/run`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

fn project() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR"))
}

fn read(path: &str) -> String {
    fs::read_to_string(project().join(path)).unwrap_or_else(|error| panic!("{path}: {error}"))
}

/// Each with the name of its known issue.
fn open_bugs() -> BTreeMap<String, String> {
    let list = read("tests/bugs/open.tsv");
    let rows = list.lines().filter(|line| !line.starts_with('#'));
    let columns = rows.map(|row| row.split_once('\t').expect("a row has two columns"));
    columns.map(|(bug, issue)| (bug.into(), issue.into())).collect()
}

/// The entries that lie so many levels below `tests/bugs`.
fn folders_at(depth: usize) -> Vec<PathBuf> {
    let entries =
        |folder: PathBuf| folder.read_dir().into_iter().flatten().map(|it| it.unwrap().path());
    let top = vec![project().join("tests/bugs")];
    (0..depth).fold(top, |folders, _| folders.into_iter().flat_map(entries).collect())
}

fn scripted_bugs() -> BTreeSet<String> {
    let bugs = folders_at(3).into_iter().filter(|folder| folder.join("run").exists());
    bugs.map(|folder| folder.file_name().unwrap().to_str().unwrap().into()).collect()
}

#[test]
fn the_manual_has_a_known_issue_for_each_open_bug_and_no_other() {
    let page = read("docs/reference/known-issues.md");
    let rows = page.lines();
    let described = rows.filter_map(|row| Some(row.strip_suffix("` |")?.rsplit_once("| `")?.1));
    let open = open_bugs();
    assert_eq!(BTreeSet::from_iter(described), open.values().map(String::as_str).collect());
}

/// The runner would pass over a script at any other depth.
#[test]
fn each_script_lies_under_a_feature_and_a_topic() {
    let misplaced = (1..=2).flat_map(folders_at).filter(|it| it.join("run").exists());
    assert_eq!(Vec::from_iter(misplaced), Vec::<PathBuf>::new());
}

#[test]
fn each_open_bug_has_a_script() {
    let scripted = scripted_bugs();
    let missing = Vec::from_iter(open_bugs().into_keys().filter(|bug| !scripted.contains(bug)));
    assert!(missing.is_empty(), "{missing:?}");
}

#[test]
fn each_bug_has_a_page_in_the_journal_that_says_whether_it_is_open() {
    let open = open_bugs();
    let is_stale = |bug: &String| {
        read(&format!("journal/bugs/{bug}.md")).contains("- Status: open") != open.contains_key(bug)
    };
    let stale = Vec::from_iter(scripted_bugs().into_iter().filter(is_stale));
    assert!(stale.is_empty(), "{stale:?}");
}
