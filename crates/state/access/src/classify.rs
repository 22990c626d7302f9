//! Says who answers for a path.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// In one of the job's directories, which this host reaches directly.
    Job,
    /// In one that this host has mounted from the console, which sees each call itself.
    Served,
    /// In a host's temporary directory. It travels in a rank's image.
    Temporary,
    /// Each node has its own, and no image holds it: `/dev` and `/run`.
    NodeLocal,
    /// Anywhere else.
    Outside,
}

/// Canonical directories, and the class of what lies in each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Classifier(BTreeMap<OsString, Class>);

impl Classifier {
    /// A directory keeps the first class that it is given.
    pub fn add(&mut self, class: Class, directories: impl IntoIterator<Item: Into<OsString>>) {
        for directory in directories {
            self.0.entry(directory.into()).or_insert(class);
        }
    }

    /// The innermost directory decides, so a job may run in `/tmp/case` and have `--scratch /tmp/case/spill`.
    pub fn classify(&self, path: &Path) -> Class {
        let class = path.ancestors().find_map(|directory| self.0.get(directory.as_os_str()));
        class.copied().unwrap_or(Class::Outside)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_innermost_directory_decides() {
        let mut classifier = Classifier::default();
        classifier.add(Class::Job, ["/tmp/case"]);
        classifier.add(Class::Temporary, ["/tmp", "/tmp/case", "/tmp/case/spill"]);
        for (path, class) in [
            ("/tmp/case", Class::Job),
            ("/tmp/case/out/day1.nc", Class::Job),
            ("/tmp/case/spill/1", Class::Temporary),
            ("/tmp/case2", Class::Temporary),
            ("/data/forcing.nc", Class::Outside),
        ] {
            assert_eq!(classifier.classify(path.as_ref()), class, "{path}");
        }
    }
}
