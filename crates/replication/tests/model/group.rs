//! A group of real [`Consensus`] instances, and the steps that the checker may take with them.
//!
//! A step delivers a request and its answer together. A leader or candidate that gets an answer late,
//! or never, can only do less than one that has it at once, and the checker is always free to have it
//! do nothing yet. The exception is a leader that sends on past a lost append. That is safe wherever
//! equal IDs mean equal logs, which is one of the properties checked.

use std::collections::BTreeSet;
use std::ops::Range;

use twinrun_proto::admin::RecoveryOrder;
use twinrun_proto::disk::{Ballot, LogEntry, LogId, LogWrite, Tombstone};
use twinrun_proto::proof::Place;
use twinrun_proto::view::Placement;
use twinrun_proto::{Incarnation, Moment, NodeId, Quorum, Seal, ShardId};
use twinrun_replication::consensus::{Change, Consensus, Output, TERMS_PER_RECOVERY};
use twinrun_replication::entry::Header;
use twinrun_replication::forks::{Forks, Ruling};
use twinrun_replication::membership::{DiskId, ReplicaId, Role};
use twinrun_replication::message::{Body, Descent, Message};
use twinrun_replication::{Checkpoint, Lineage, Log, Membership, entry};

/// What a rehearsal commits.
const REHEARSED: &[u8] = b"rehearsed";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    ballot: Ballot,
    pub entries: Vec<LogEntry>,
    tombstone: Tombstone,
    /// In the head of a split's child.
    charter: Option<Membership>,
}

impl Disk {
    /// The first entry in this range.
    fn read(&self, range: Range<u64>) -> Vec<LogEntry> {
        vec![self.entries[range.start as usize - 1].clone()]
    }

    /// As it was when it had only so many entries.
    pub fn rolled_back(&self, count: usize) -> Self {
        let entries = self.entries[..count].to_vec();
        let term = entries.last().map_or(0, |entry| entry.term);
        let charter = self.charter.clone().filter(|_| count > 0);
        Self { ballot: Ballot { term, ..self.ballot }, entries, charter, ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub consensus: Consensus,
    pub disk: Disk,
    /// Only where a rehearsal is possible. Elsewhere the consensus must be safe without them.
    forks: Option<Forks>,
}

impl Process {
    pub fn node(&self) -> NodeId {
        self.consensus.me().node
    }

    /// What is left of its disk once it has deleted its replica.
    pub fn deleted(&self) -> Disk {
        Disk { tombstone: self.consensus.log().tombstone(), ..Disk::default() }
    }

    pub fn sync(&mut self) {
        let Self { consensus, disk, .. } = self;
        consensus.log_mut().submit(|writes| {
            for write in writes {
                match write {
                    LogWrite::Ballot(ballot) => disk.ballot = ballot,
                    LogWrite::Append(entries) => {
                        disk.entries.truncate(entries[0].index as usize - 1);
                        disk.entries.extend(entries);
                    }
                    LogWrite::Clear => disk.entries.clear(),
                    LogWrite::Compact(_) => unreachable!("nothing here compacts"),
                }
            }
            1
        });
        consensus.note_synced(1);
    }

    /// Whether it misjudges logs, and has logged an election whose votes do not bear it out.
    fn is_pretender(&self) -> bool {
        let log = self.consensus.log();
        let elections =
            || log.uncommitted_elections(&|range, _| Ok(self.disk.read(range))).unwrap();
        self.consensus.misjudges_logs && elections().iter().any(|it| !it.is_sound(log.shard()))
    }

    /// As a leader, takes one more entry for sent to this node.
    pub fn next_append(&mut self, to: NodeId) -> Vec<(NodeId, Message)> {
        let read = |range, _| Ok(self.disk.read(range));
        self.consensus.replicate(to, 1, &read).expect("nothing is damaged");
        self.take_messages()
    }

    /// What goes with a message.
    fn descent_for(&mut self, to: NodeId, message: &Message, has_had_log: bool) -> Descent {
        let Some(forks) = &mut self.forks else { return Descent::default() };
        forks.follow(self.consensus.log());
        forks.descent_for(self.consensus.log(), to, &message.body, has_had_log)
    }

    /// No time passes, so nothing that a peer has shown is ever too old.
    fn judge(&mut self, from: (NodeId, Descent), message: &mut Message) -> Ruling {
        let Some(forks) = &mut self.forks else {
            return Ruling { is_admitted: true, ..Ruling::default() };
        };
        forks.follow(self.consensus.log());
        forks.judge(Moment(0), &self.consensus, from, message)
    }

    fn abandoned_from(&self) -> Option<u64> {
        self.forks.as_ref()?.abandoned_from(&self.consensus)
    }

    pub fn take_messages(&mut self) -> Vec<(NodeId, Message)> {
        let sent = |output| if let Output::Send(to, it) = output { Some((to, it)) } else { None };
        std::iter::from_fn(|| self.consensus.poll_output()).filter_map(sent).collect()
    }

    /// Names each entry up to `index` that is on its disk.
    fn prefix(&self, index: u64) -> Vec<Seal> {
        self.disk.entries[..index as usize].iter().map(|it| Seal::of_bytes(&it.data)).collect()
    }
}

/// How a group's log begins.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Origin {
    Election,
    /// A split's child. Its parent may still hear from each of these, whether or not it has ended.
    Reporting(BTreeSet<ReplicaId>),
    /// The parent's log holds one charter. That is the safety of a group that is already running.
    Charter(Membership),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    /// One for each node, and then any second process under a node's name.
    pub processes: Vec<Process>,
    placement: Placement,
    /// How many processes have started. It numbers incarnations and new disks.
    starts: u64,
    /// Each entry outside `proven` on which a verdict could have been given, and by whom.
    verdicts: BTreeSet<(Seal, NodeId)>,
    /// The longest log whose last entry has had enough verdicts, and that entry's ID.
    proven: (Vec<Seal>, LogId),
    pub has_contradiction: bool,
    checks_lineages: bool,
    /// Whether a process wants a second peer to show a cold start. No search relies on that, as the other
    /// checks must be enough against a rehearsal's disk.
    pub doubts_hearsay: bool,
    origin: Origin,
}

impl Group {
    /// So many nodes, each with a log of so many entries that a migration has taken over. They are committed.
    pub fn unfounded<const N: usize>(inherited: [u64; N], checks_lineages: bool) -> Self {
        let (processes, starts, verdicts, proven, has_contradiction) = Default::default();
        let placement = Placement::new((0..N as u32).map(NodeId));
        let mut group = Self {
            processes,
            placement,
            starts,
            verdicts,
            proven,
            has_contradiction,
            checks_lineages,
            doubts_hearsay: true,
            origin: Origin::Election,
        };
        for (node, count) in (0..).zip(inherited) {
            let place = |index| Place { shard: ShardId(0), term: 1, index };
            let build = |index| entry::build(place(index), &Header::default(), 0, |_| {});
            let disk = Disk { entries: (1..=count).map(build).collect(), ..Disk::default() };
            group.start(node as usize, NodeId(node), disk);
            let process = &group.processes[node as usize];
            let held = (process.prefix(count), process.consensus.log().last());
            group.proven = group.proven.max(held);
        }
        group
    }

    /// A split's child that has no charter yet.
    pub fn forking(checks_lineages: bool) -> Self {
        let group = Self::unfounded([0; 3], checks_lineages);
        let reported = group.processes.iter().map(|it| it.consensus.me()).collect();
        Self { origin: Origin::Reporting(reported), ..group }
    }

    /// The first three nodes, with the first as their leader, and any others as empty learners.
    pub fn founded(nodes: u32, checks_lineages: bool) -> Self {
        let mut group = Self::unfounded([0; 3], checks_lineages);
        assert!(group.elect(0, &[1, 2]));
        group.settle(&[1, 2]);
        let all = group.processes.iter().map(|it| it.consensus.me()).collect();
        assert!(group.change(0, &Change::Fill(all)));
        group.settle(&[1, 2]);
        group.place(|it| (it.leaving, it.has_started) = ((3..nodes).map(NodeId).collect(), true));
        group
    }

    /// The first five nodes are voters, and any others are learners.
    pub fn of_five(nodes: u32, checks_lineages: bool) -> Self {
        let mut group = Self::founded(nodes, checks_lineages);
        let followers: Vec<_> = (1..nodes as usize).collect();
        for at in [3, 4] {
            group.settle(&followers);
            assert!(group.change(0, &Change::Add(group.me(at))));
        }
        group.settle(&followers);
        group.place(|it| {
            (it.replicas, it.leaving) =
                ((0..5).map(NodeId).collect(), (5..nodes).map(NodeId).collect());
        });
        group
    }

    pub fn me(&self, at: usize) -> ReplicaId {
        self.processes[at].consensus.me()
    }

    pub fn term_of(&self, at: usize) -> u64 {
        self.processes[at].consensus.term()
    }

    pub fn restart(&mut self, at: usize) {
        self.start_like(at, at, self.processes[at].disk.clone());
    }

    /// The first process leads, and takes the third node's seat away. Only these followers hear of it.
    pub fn go_down_to_two(&mut self, followers: &[usize]) {
        for change in [Change::Vacate(self.me(2)), Change::Remove(self.me(2).node)] {
            assert!(self.change(0, &change));
            self.settle(followers);
        }
    }

    /// The first process leads, and begins a move.
    pub fn share(&mut self, leaver: usize, newcomer: usize) -> bool {
        self.change(0, &Change::Share { leaver: self.me(leaver), newcomer: self.me(newcomer) })
    }

    pub fn nodes(&self) -> usize {
        self.placement.holders().count()
    }

    /// Tells every process of a change to the placement, and starts one on each node that is new to it.
    pub fn place(&mut self, change: impl FnOnce(&mut Placement)) {
        change(&mut self.placement);
        for node in self.placement.clone().holders() {
            if self.processes.iter().all(|it| it.node() != node) {
                self.start(self.processes.len(), node, Disk::default());
            }
        }
        self.processes.iter_mut().for_each(|it| it.consensus.set_placement(&self.placement));
    }

    /// Every list of voters that the parent could put in its charter now.
    pub fn possible_charters(&self) -> Vec<Vec<ReplicaId>> {
        let Origin::Reporting(reported) = &self.origin else { return Vec::new() };
        let are_distinct = |voters: &[ReplicaId]| voters.is_sorted_by(|a, b| a.node < b.node);
        let reported: Vec<_> = reported.iter().copied().collect();
        crate::subsets(&reported)
            .filter(|it| it.len() >= Quorum::ONE_IS_SOUND && are_distinct(it))
            .collect()
    }

    pub fn grant_charter(&mut self, voters: Vec<ReplicaId>) {
        self.origin = Origin::Charter(Membership::of_voters(voters));
    }

    /// Begins an empty log by the charter. A snapshot from before the child's first entry does the
    /// same. Either may come at any time, any number of times, and to a process that is not listed.
    pub fn begin(&mut self, at: usize) -> bool {
        let Process { consensus, disk, forks } = &mut self.processes[at];
        let (Origin::Charter(membership), true) = (&self.origin, disk.entries.is_empty()) else {
            return false;
        };
        disk.charter = Some(membership.clone());
        consensus.install(Checkpoint { id: LogId::FIRST, membership: membership.clone() });
        if let Some(forks) = forks {
            forks.install(Lineage::chartered(membership), consensus.log());
        }
        self.processes[at].sync();
        true
    }

    /// A replica of a child takes no part without a log, until the child has been seen to run.
    pub fn awaits_charter(&self, at: usize) -> bool {
        self.origin != Origin::Election
            && self.processes[at].disk.entries.is_empty()
            && self.proven.1 <= LogId::FIRST
    }

    /// Brings these followers level with the first process.
    pub fn settle(&mut self, followers: &[usize]) {
        self.settle_with(0, followers);
    }

    pub fn settle_with(&mut self, leader: usize, followers: &[usize]) {
        self.processes[leader].sync();
        followers.iter().for_each(|follower| while self.replicate(leader, *follower) {});
        self.count_verdicts();
    }

    /// Starts a process in place of the one at `slot`, or beside all the others.
    pub fn start(&mut self, slot: usize, node: NodeId, disk: Disk) {
        self.starts += 1;
        let (checkpoint, lineage) =
            disk.charter.clone().map_or_else(Default::default, |membership| {
                let lineage = Lineage::chartered(&membership);
                (Checkpoint { id: LogId::FIRST, membership }, lineage)
            });
        let held = (disk.ballot, 1..disk.entries.len() as u64 + 1);
        let read = |range, _| Ok(disk.read(range));
        let log =
            Log::open(ShardId(0), held, checkpoint, usize::MAX, &read).succeeding(disk.tombstone);
        let (incarnation, new_disk) = (Incarnation(self.starts), DiskId(100 + self.starts));
        let forks = self.checks_lineages.then(|| Forks::new(lineage, &log));
        let consensus = Consensus::new(node, incarnation, new_disk, log);
        let mut process = Process { consensus, disk, forks };
        process.consensus.set_placement(&self.placement);
        process.sync();
        if let Origin::Reporting(reported) = &mut self.origin {
            reported.insert(process.consensus.me());
        }
        self.processes.splice(slot..self.processes.len().min(slot + 1), [process]);
    }

    /// The same, for the node of the process at `like`, and with any fault of that process.
    pub fn start_like(&mut self, like: usize, slot: usize, disk: Disk) {
        let process = &self.processes[like];
        let (node, misjudges) = (process.node(), process.consensus.misjudges_logs);
        self.start(slot, node, disk);
        self.processes[slot].consensus.misjudges_logs = misjudges;
    }

    /// Starts copies of all the disks, and returns the process that wins their election. With no `partners`
    /// the rehearsal ends there. Otherwise they become its fellow voters, and commit a request.
    pub fn rehearse(&self, winner: usize, partners: &[usize]) -> Option<Process> {
        Some(self.rehearsal(winner, partners)?.processes.swap_remove(winner))
    }

    /// The same, and returns all of the rehearsal.
    pub fn rehearsal(&self, winner: usize, partners: &[usize]) -> Option<Self> {
        let (mut copy, nodes) = (self.clone(), 0..self.nodes());
        // No process of the rehearsal is one of production's.
        copy.starts += 1000;
        nodes.clone().for_each(|at| copy.start_like(at, at, self.processes[at].disk.clone()));
        // It finishes a split by itself, with a charter of its own if the copies had none.
        let is_own_charter = matches!(copy.origin, Origin::Reporting(_));
        if is_own_charter {
            copy.grant_charter(nodes.clone().map(|it| copy.processes[it].consensus.me()).collect());
        }
        nodes.clone().for_each(|at| _ = copy.begin(at));
        let others: Vec<_> = nodes.filter(|it| *it != winner).collect();
        // The last of five has the entry too, although the election did not wait for its vote.
        copy.elect(winner, &others);
        copy.processes[winner].consensus.is_leader().then_some(())?;
        copy.settle_with(winner, if partners.is_empty() { &[] } else { &others });
        if !partners.is_empty() {
            let voters = partners.iter().chain([&winner]).map(|it| copy.me(*it));
            (is_own_charter || copy.change(winner, &Change::Fill(voters.collect())))
                .then_some(())?;
            let members = copy.processes[winner].consensus.log().membership()?.clone();
            for standby in members.with_role(Role::Standby) {
                copy.settle_with(winner, partners);
                copy.change(winner, &Change::Remove(standby.node));
            }
            copy.settle_with(winner, partners);
            copy.processes[winner].consensus.propose(None, 0, |data| data.extend(REHEARSED));
            copy.settle_with(winner, partners);
        }
        Some(copy)
    }

    /// Whether any node but this one has taken a rehearsal's request.
    pub fn has_adopted_rehearsal(&self, faulty: NodeId) -> bool {
        let sound = self.processes.iter().filter(|it| it.node() != faulty);
        let mut entries = sound.flat_map(|it| &it.disk.entries);
        entries.any(|it| it.data.windows(REHEARSED.len()).any(|part| part == REHEARSED))
    }

    /// Campaigns among these voters, and again if their answers show a higher term. Returns whether
    /// it won, and needed them all. Lost elections and spare votes only raise terms, and so allow
    /// nothing new.
    pub fn elect(&mut self, candidate: usize, voters: &[usize]) -> bool {
        for _ in 0..3 {
            let term = self.processes[candidate].consensus.term();
            let requests = self.stand(candidate, voters);
            for voter in voters {
                self.exchange(candidate, *voter, &requests);
                if self.processes[candidate].consensus.is_leader() {
                    let has_voted = |it: &usize| self.processes[*it].consensus.term() > term;
                    return voters.iter().all(has_voted);
                }
            }
            if let Some(index) = self.processes[candidate].abandoned_from() {
                self.starts += 1;
                let process = &mut self.processes[candidate];
                process.consensus.drop_from(index, Incarnation(self.starts));
                process.sync();
            }
        }
        false
    }

    /// Returns the requests for votes. A hand-over skips the pre-vote, which can only refuse, but the
    /// votes of processes that the membership does not name count only after one.
    pub fn stand(&mut self, candidate: usize, voters: &[usize]) -> Vec<(NodeId, Message)> {
        let members = self.processes[candidate].consensus.log().membership();
        let are_named =
            voters.iter().all(|at| members.is_some_and(|it| it.is_elector(self.me(*at))));
        let process = &mut self.processes[candidate];
        let requests = if are_named {
            let (term, last) = (process.consensus.term(), process.consensus.log().last());
            let go = Message { term, body: Body::TimeoutNow(last), entries: Vec::new() };
            process.consensus.handle(process.node(), go);
            process.take_messages()
        } else {
            process.consensus.campaign(None);
            let pre_votes = process.take_messages();
            voters.iter().flat_map(|voter| self.exchange(candidate, *voter, &pre_votes)).collect()
        };
        self.processes[candidate].sync();
        requests
    }

    /// Gives the candidate an operator's order that needs only this voter. Returns whether it won by that.
    pub fn recover(&mut self, candidate: usize, voter: usize, source: LogId) -> bool {
        let voters = vec![self.processes[voter].node()];
        let order = RecoveryOrder { shard: ShardId(0), source, voters, lacks_majority: true };
        self.processes[candidate].consensus.campaign(Some(&order));
        let pre_votes = self.processes[candidate].take_messages();
        let requests = self.exchange(candidate, voter, &pre_votes);
        self.processes[candidate].sync();
        self.exchange(candidate, voter, &requests);
        let consensus = &self.processes[candidate].consensus;
        consensus.is_leader() && consensus.term().is_multiple_of(TERMS_PER_RECOVERY)
    }

    /// Sends a follower one entry that it lacks. Returns whether that changed anything.
    pub fn replicate(&mut self, leader: usize, follower: usize) -> bool {
        let outcome = |group: &Self| {
            let [leader, follower] = [leader, follower].map(|it| &group.processes[it].consensus);
            (leader.holding(), leader.term(), follower.term(), follower.acknowledgement())
        };
        let before = outcome(self);
        let node = self.processes[follower].node();
        for _ in 0..4 {
            let round = self.processes[leader].consensus.progress(node).map(|it| it.round);
            let appends = self.processes[leader].next_append(node);
            self.exchange(leader, follower, &appends);
            if self.processes[leader].consensus.progress(node).map(|it| it.round) == round {
                break;
            }
        }
        before != outcome(self)
    }

    /// The follower gets a heartbeat, and the leader's request for a pledge if that makes one.
    pub fn ask_for_pledge(&mut self, leader: usize, follower: usize) -> bool {
        let node = self.processes[follower].node();
        let Process { consensus, disk, .. } = &mut self.processes[leader];
        consensus.replicate(node, 0, &|range, _| Ok(disk.read(range))).expect("nothing is damaged");
        consensus.ask_for_pledges();
        let messages = self.processes[leader].take_messages();
        self.exchange(leader, follower, &messages);
        messages.iter().any(|(to, it)| *to == node && matches!(it.body, Body::AskPledge(_)))
    }

    pub fn change(&mut self, leader: usize, change: &Change) -> bool {
        self.processes[leader].consensus.reconfigure(change)
    }

    /// Takes every verdict that could be given now for given, and checks what a quorum of them proves.
    pub fn count_verdicts(&mut self) {
        for process in &self.processes {
            let ids = process.disk.entries.iter().map(entry::id);
            let needed = |id| Some((id, process.consensus.may_vouch(id)?.quorum().verdicts()));
            for (id, needed) in ids.filter_map(needed) {
                let (log, (proven, _)) = (process.prefix(id.index), &self.proven);
                let (name, node) = (log[log.len() - 1], process.node());
                if proven.starts_with(&log) {
                    continue;
                }
                let others =
                    self.verdicts.iter().filter(|(other, by)| *other == name && *by != node);
                if others.count() + 1 >= needed {
                    self.has_contradiction |= !log.starts_with(proven);
                    self.verdicts.retain(|(other, _)| !log.contains(other));
                    self.proven = (log, id);
                } else {
                    self.verdicts.insert((name, node));
                }
            }
        }
    }

    pub fn assert_safe(&self) {
        assert!(!self.has_contradiction, "\nbroken: no two proofs contradict");
        assert!(self.leaders_hold_what_is_proven(), "\nbroken: later leaders hold what is proven");
        assert!(!self.has_two_leaders_in_a_term(), "\nbroken: a term has one leader");
    }

    /// Whether every leader of a later term than the last proven entry's holds that entry.
    pub fn leaders_hold_what_is_proven(&self) -> bool {
        let (_, id) = self.proven;
        id.index == 0
            || self.leaders().filter(|it| it.term() > id.term).all(|leader| leader.log().holds(id))
    }

    pub fn has_two_leaders_in_a_term(&self) -> bool {
        self.leaders().map(Consensus::term).collect::<BTreeSet<_>>().len() < self.leaders().count()
    }

    /// Nothing can keep a node that misjudges logs from believing that it leads. So it counts as a leader
    /// if its votes bear that out, or as soon as any process follows it.
    fn leaders(&self) -> impl Iterator<Item = &Consensus> {
        let counts = |it: &&Process| !it.is_pretender() || self.is_followed(it);
        let claimants = self.processes.iter().filter(|it| it.consensus.is_leader());
        claimants.filter(counts).map(|it| &it.consensus)
    }

    fn is_followed(&self, leader: &Process) -> bool {
        let others = self.processes.iter().filter(|it| it.node() != leader.node());
        let mut reigns = others.map(|it| (it.consensus.term(), it.consensus.leader()));
        reigns.any(|it| it == (leader.consensus.term(), Some(leader.node())))
    }

    /// Raft's log matching: two logs with an entry of one ID are the same up to there.
    pub fn logs_match(&self) -> bool {
        let logs = || self.processes.iter().filter(|it| !it.is_pretender());
        let agree = |ours: &[LogEntry], theirs: &[LogEntry]| {
            ours.iter().zip(theirs).skip_while(|(a, b)| a == b).all(|(a, b)| a.term != b.term)
        };
        logs().all(|one| logs().all(|other| agree(&one.disk.entries, &other.disk.entries)))
    }

    pub fn proven_log(&self) -> &[Seal] {
        &self.proven.0
    }

    pub fn proven_term(&self) -> u64 {
        self.proven.1.term
    }

    /// Hands `to` those of the messages that are for its node, and `from` the answers. Returns what
    /// `from` would send next.
    pub fn exchange(
        &mut self,
        from: usize,
        to: usize,
        messages: &[(NodeId, Message)],
    ) -> Vec<(NodeId, Message)> {
        let [sender, node] = [from, to].map(|it| self.processes[it].node());
        let mut is_following = false;
        for (_, message) in messages.iter().filter(|(to, _)| *to == node) {
            is_following |= self.deliver(from, to, message.clone());
        }
        let receiver = &mut self.processes[to];
        receiver.sync();
        let mut answers = receiver.take_messages();
        answers.extend(receiver.consensus.acknowledgement().filter(|_| is_following));
        for (_, answer) in answers.into_iter().filter(|(to, _)| *to == sender) {
            self.deliver(to, from, answer);
        }
        self.processes[from].take_messages()
    }

    /// Returns whether the receiver takes the sender for its leader.
    fn deliver(&mut self, from: usize, to: usize, mut message: Message) -> bool {
        let [sender, node] = [from, to].map(|it| self.processes[it].node());
        // The directory may be told that a child has started as soon as it has a proof.
        let is_started_child = self.origin != Origin::Election && self.proven.1 > LogId::FIRST;
        let has_had_log = self.placement.counts_on_log_of(sender) || is_started_child;
        let descent = self.processes[from].descent_for(node, &message, has_had_log);
        let receiver = &mut self.processes[to];
        let ruling = receiver.judge((sender, descent), &mut message);
        if ruling.needs_answer {
            receiver.consensus.send(sender, Body::Lineage);
        }
        let is_doubted =
            |it: &mut Forks| !it.believes(Moment(0), &receiver.consensus, (sender, &message));
        ruling.is_admitted
            && !(self.doubts_hearsay && receiver.forks.as_mut().is_some_and(is_doubted))
            && receiver.consensus.handle(sender, message)
    }
}
