//! The nodes that an event's text names.

use history::NodeId;
use results::events::{LOG_LINES, is_file_operation};
use results::journal::Nodes;

/// The nodes that `text` names, in its order: by host name, by address, or by a number after a word such as "node".
pub(crate) fn named_in<'a>(text: &'a str, all: &'a Nodes) -> impl Iterator<Item = NodeId> + 'a {
    let words =
        text.split(|it: char| !it.is_ascii_alphanumeric() && it != '.').map(|word| word.trim_matches('.'));
    let words = words.filter(|word| !word.is_empty() && *word != "id");
    [""].into_iter().chain(words.clone()).zip(words).filter_map(|(before, word)| {
        let is_numbered = WORDS_FOR_A_NODE.iter().any(|known| before.eq_ignore_ascii_case(known));
        all.iter().copied().find(|&node| {
            NodeId::named(word) == Some(node)
                || word.parse() == Ok(sandbox::node_address(node))
                || is_numbered && word.parse() == Ok(node.0 + 1)
        })
    })
}

/// Whether the events of this `kind` name their peer. A masked address can't be told from any other number.
pub(crate) fn names_a_node(kind: &str) -> bool {
    !kind.starts_with(LOG_LINES) && !is_file_operation(kind)
        || named_in(&kind.replace('#', "1"), &[NodeId(0)].into()).next().is_some()
}

const WORDS_FOR_A_NODE: [&str; 10] =
    ["node", "peer", "member", "server", "broker", "store", "leader", "follower", "learner", "to"];
