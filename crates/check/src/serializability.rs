//! All commits and reads have one order, which real time respects: strict serializability.
//!
//! The feed gives each account's order, so nothing has to be searched for. Every event is a node of a
//! graph, an atomic payment with all its parts being one, and an edge says which of two came first.
//! There is one order for all exactly if the graph has no cycle.

use foldhash::HashMap;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};

use crate::feed::Rebuilt;
use crate::repeats::Invocation;
use crate::{Answer, Check, FeedCommit, History, Micros, Read, Report, Snapshot};

/// How many of a cycle's events a violation shows.
const SHOWN: usize = 6;

#[derive(Debug, Default)]
#[expect(dead_code, reason = "a violation prints the fields")]
enum Event<'a> {
    Commit(&'a FeedCommit),
    Read(&'a Read),
    Snapshot(&'a Snapshot),
    /// The instant at which some answer arrived.
    #[default]
    Time,
}

struct Precedence<'a> {
    graph: DiGraph<Event<'a>, ()>,
    rebuilt: &'a Rebuilt<'a>,
    /// The node of each commit, by its place in the feed.
    commits: Vec<NodeIndex>,
    /// When a client asked for each event that it waited for, and when it had the answer.
    spans: Vec<(NodeIndex, Micros, Micros)>,
}

pub fn check(
    history: &History,
    invocations: &[Invocation<'_>],
    feed: &[FeedCommit],
    rebuilt: &Rebuilt<'_>,
    report: &mut Report,
) {
    let (graph, commits, spans) = Default::default();
    let mut precedence = Precedence { graph, rebuilt, commits, spans };
    precedence.add_commits(invocations, feed);
    for read in &history.reads {
        let node = precedence.add_read(Event::Read(read), read.sent, read.answered);
        precedence.place_after(node, &read.account, read.state.version);
    }
    for snapshot in &history.snapshots {
        let node = precedence.add_read(Event::Snapshot(snapshot), snapshot.sent, snapshot.answered);
        for (account, state) in &snapshot.states {
            precedence.place_after(node, account, state.version);
        }
    }
    precedence.add_real_time();

    let graph = precedence.graph;
    for mut cycle in kosaraju_scc(&graph).into_iter().filter(|nodes| nodes.len() > 1) {
        cycle.retain(|node| !matches!(graph[*node], Event::Time));
        let shown: Vec<_> = cycle.iter().take(SHOWN).map(|node| &graph[*node]).collect();
        let account = shown.iter().find_map(|event| match event {
            Event::Commit(commit) => Some(commit.account.as_str()),
            _ => None,
        });
        let detail = format_args!("{} events have no order, such as {shown:?}", cycle.len());
        report.fail(Check::Serializability, account.unwrap_or_default(), detail);
    }
}

impl<'a> Precedence<'a> {
    fn add_commits(&mut self, invocations: &[Invocation<'_>], feed: &'a [FeedCommit]) {
        let payments = invocations.iter().filter(|it| it.is_payment());
        let mut payments: HashMap<_, _> = payments.map(|it| (it.id(), None)).collect();
        for commit in feed {
            let mut new = || self.graph.add_node(Event::Commit(commit));
            let node = match commit.cause().and_then(|id| payments.get_mut(&id)) {
                Some(payment) => *payment.get_or_insert_with(new),
                None => new(),
            };
            self.commits.push(node);
            if let Some(before) = self.commit(&commit.account, commit.version - 1) {
                self.graph.add_edge(before, node, ());
            }
        }
        for Invocation { call, began, .. } in invocations {
            if let Answer::Committed { commit, .. } = &call.answer {
                let node = self.commit(&call.account, commit.state.version);
                self.spans.extend(node.map(|node| (node, *began, call.answered)));
            }
        }
    }

    fn add_read(&mut self, read: Event<'a>, sent: Micros, answered: Micros) -> NodeIndex {
        let node = self.graph.add_node(read);
        self.spans.push((node, sent, answered));
        node
    }

    /// Puts a read between the commit that it saw and the next.
    fn place_after(&mut self, read: NodeIndex, account: &str, version: u64) {
        let seen = self.commit(account, version).map(|seen| (seen, read));
        let next = self.commit(account, version + 1).map(|next| (read, next));
        self.graph.extend_with_edges(seen.into_iter().chain(next));
    }

    /// Whatever was answered before another was asked for comes first. An edge for each such pair
    /// would be quadratic, so the edges go through a chain of instants.
    fn add_real_time(&mut self) {
        self.spans.sort_unstable_by_key(|(.., answered)| *answered);
        let mut instants: Vec<NodeIndex> = Vec::new();
        for &(node, sent, _) in &self.spans {
            let instant = self.graph.add_node(Event::Time);
            let earlier = self.spans.partition_point(|(.., answered)| *answered < sent);
            let after = earlier.checked_sub(1).map(|last| (instants[last], node));
            let chain = instants.last().map(|last| (*last, instant));
            self.graph.extend_with_edges([(node, instant)].into_iter().chain(after).chain(chain));
            instants.push(instant);
        }
    }

    fn commit(&self, account: &str, version: u64) -> Option<NodeIndex> {
        let version = self.rebuilt.versions(account).get((version as usize).checked_sub(1)?)?;
        Some(self.commits[version.commit])
    }
}
