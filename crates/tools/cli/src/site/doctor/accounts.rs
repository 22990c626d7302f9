//! Whether home's nodes have this user's rights. A cloud's need not, since `run` makes its file calls.

use std::collections::BTreeMap;

use causeway_membership::NodeInfo;
use causeway_membership_driver::Account;
use causeway_mover::Platform;
use causeway_wire::codec;

use super::{Findings, Verdict};

pub fn examine(nodes: &[NodeInfo], findings: &mut Findings) {
    let (own, mut alike) = (Account::own(), BTreeMap::<_, Vec<_>>::new());
    for node in nodes {
        let problem = match codec::decode::<(Platform, Account)>(&node.cpu_features) {
            Ok((_, account)) => difference(&own, &account),
            Err(_) => Some("the agent does not say whom it runs as; upgrade it".into()),
        };
        problem.into_iter().for_each(|problem| alike.entry(problem).or_default().push(&node.name));
    }
    let describe = |(problem, names): (String, Vec<&String>)| match names.len() - 1 {
        0 => format!("on {} {problem}", names[0]),
        more => format!("on {} and {more} more {problem}", names[0]),
    };
    let problems = alike.into_iter().map(describe).collect();
    findings.add_all(Verdict::Warning, "accounts", problems, "home's agents have your rights");
}

fn difference(own: &Account, agent: &Account) -> Option<String> {
    if agent.user != own.user {
        return Some(format!(
            "the agent is user {}, and you are {}. Your ranks there mount the job's files, and none can move or be \
             rolled back there unless that user may write in the job's scratch directories. `run --detach` is refused \
             there unless that user is root. Run as that user to avoid all of this",
            agent.user, own.user
        ));
    }
    let lacking = Vec::from_iter(own.groups.difference(&agent.groups).map(u32::to_string));
    (own.user != 0 && !lacking.is_empty()).then(|| {
        format!(
            "the agent lacks your groups {}, so a rank whose files need them cannot run, move or be rolled back there. \
             Restart it with them",
            lacking.join(", ")
        )
    })
}
