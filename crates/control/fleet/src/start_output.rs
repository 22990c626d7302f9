//! The machines that a start command says it got, in lines such as `started: east-0 east-1`.

use std::sync::{Arc, Mutex};

use causeway_wire::host_name::short_name;

use crate::NodeList;

const MARK: &str = "started:";

/// Several times the names of the largest pool. Of a command that prints more, nothing is believed.
const BYTES_MAX: usize = 4 << 20;

/// A command's output so far.
#[derive(Clone, Default)]
pub struct StartOutput(Arc<Mutex<Vec<u8>>>);

impl StartOutput {
    pub fn hear(&self, bytes: &[u8]) {
        let mut output = self.0.lock().unwrap();
        if output.len() <= BYTES_MAX {
            output.extend(bytes);
        }
    }

    /// Those of `asked` that it has named. `None` if it has no such line, or one with any other word.
    pub fn among(&self, asked: &NodeList) -> Option<NodeList> {
        let output = self.0.lock().unwrap();
        let text = String::from_utf8_lossy(&output);
        let mut lists = text.lines().filter_map(|line| line.strip_prefix(MARK)).peekable();
        lists.peek().filter(|_| output.len() <= BYTES_MAX)?;
        let asked = asked.to_vec().into_iter().map(|node| (short_name(&node.1), node));
        let asked = std::collections::BTreeMap::from_iter(asked);
        let names = lists.flat_map(str::split_whitespace);
        let got = names.map(|name| asked.get(&short_name(name)).cloned());
        got.collect::<Option<Vec<_>>>().map(NodeList::new)
    }
}

#[cfg(test)]
mod tests {
    use causeway_wire::{DomainId, NodeId};

    use super::*;

    #[test]
    fn only_lines_of_names_that_were_asked_for_count() {
        let asked = NodeList::new(["a", "b"].map(|it| (NodeId::new(DomainId(1), it), it.into())));
        let got = |output: &str| {
            let got = StartOutput::default();
            got.hear(output.as_bytes());
            got.among(&asked).map(|nodes| nodes.names().join(" "))
        };
        assert_eq!(got("starting a b\nstarted: B.cloud\r\n").as_deref(), Some("b"));
        assert_eq!(got("started: a\nstarted: b").as_deref(), Some("a b"));
        assert_eq!(got("started:\n").as_deref(), Some(""));
        assert_eq!([got("a b\n"), got("started: 2 instances\n")], [None, None]);
    }
}
