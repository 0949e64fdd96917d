//! What waits for one entity, and which of it goes into the entity's next run.

use std::collections::VecDeque;

use smallvec::SmallVec;
use twinrun_proto::disk::Damaged;
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, Moment, Seal, limits, prefetch_at};
use twinrun_scheduler::TrialSide;

use super::Slot;
use crate::Set;
use crate::leader::arriving::Sender;
use crate::leader::budget::Account;
use crate::leader::invocation::{Invocation, Stage};
use crate::leader::timing::REST_FOR_EACH_SEARCHED;

slotmap::new_key_type! {
    pub struct RunId;
}

/// The most steps in one run. It bounds how long a run keeps a worker's thread.
pub const LONGEST_RUN: usize = 1024;
/// How many sends are opened ahead of their turn, so that their preludes overlap. Beyond those, only
/// each sender's first is, and only in a search.
const LOOKAHEAD: usize = 256;
/// A queue that goes to another entity keeps buffers of up to this many invocations.
const KEPT_CAPACITY: usize = 8;

pub type Slots = SmallVec<[Slot; 2]>;

pub struct Queue {
    pub entity: Entity,
    /// The seal of the bytes of its name.
    pub hash: Seal,
    /// Clients' calls, which are open and have no order to keep.
    pub calls: VecDeque<Slot>,
    /// Repairs are first, as nothing else runs while the entity has an orphaned effect. The others
    /// are in the order in which they arrived.
    pub sends: VecDeque<(Sender, WaitingSend)>,
    /// In the order in which they started.
    pub running: SmallVec<[RunId; 2]>,
    /// It is listed as perhaps able to start a run.
    pub is_ready: bool,
    /// The accounts in whose lines it waits for the budget.
    pub awaits: Vec<Account>,
    /// The most steps in its next run. It shrinks when copies stop runs early.
    pub stride: usize,
    /// The size of the entity's state when it was last read.
    pub state_bytes: usize,
    pub paused: Option<Box<Paused>>,
    /// No run looks beyond [`LOOKAHEAD`] before this, so that a long backlog cannot keep the lane.
    pub search_at: Moment,
    sends_go_first: bool,
}

/// The sends to a paused handler, and every later one from their senders, in order.
#[derive(Default)]
pub struct Paused {
    pub sends: VecDeque<(Sender, WaitingSend)>,
    pub senders: Set<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WaitingSend {
    /// Straight from its batch, which may not be logged yet.
    Fresh(Slot),
    /// It is read from its row when its turn comes. The seal is the kind of its handler.
    Stored(SendId, Seal),
    Open(Slot),
}

/// The open invocations, as a queue sees them.
pub trait Opener {
    fn get(&self, slot: Slot) -> &Invocation;

    /// Opens a send whose turn has come, and starts any prelude. `None` if it is not to run.
    fn open(&mut self, send: WaitingSend) -> Result<Option<Slot>, Damaged>;

    /// Whether a send is for a handler that an operator has paused.
    fn is_paused(&mut self, send: &WaitingSend) -> Result<bool, Damaged>;

    /// The same for a client's call.
    fn is_call_paused(&self, call: Slot) -> bool;

    /// Whether the budget has room for a call's payload. If not, the entity is woken in its turn, or
    /// when one of its runs ends.
    fn has_room_for_call(&mut self, call: Slot) -> bool;

    /// Charges the budget for a call that has joined the run.
    fn charge_call(&mut self, call: Slot);

    fn room_for(&mut self, sender: Sender, send: &WaitingSend) -> Room;

    /// Charges the budget for a send that has joined the run.
    fn charge(&mut self, sender: Sender, send: Slot);

    fn now(&self) -> Moment;
}

/// What the budget says to one more send in an entity's run.
pub enum Room {
    Free,
    /// The entity has its share. It is woken when one of its runs ends.
    EntityIsFull,
    /// Other entities have the handler's share. This one is woken when its turn comes.
    HandlerIsFull,
}

/// A run as it is put together.
#[derive(Default)]
pub struct Steps {
    pub slots: Slots,
    /// How many sends were set aside as paused. At [`LONGEST_RUN`], there may be more.
    pub paused: usize,
    /// Calls that have left the queue, as their handler was paused while they waited.
    pub paused_calls: Vec<Slot>,
    /// There are sends beyond the lookahead that were not looked at.
    pub needs_search: bool,
    bytes: usize,
    casualties: u8,
    side: TrialSide,
    /// Nothing may be added, as its last step runs alone or it is as large as a run may be.
    pub is_closed: bool,
}

impl Queue {
    pub fn new(entity: Entity, hash: Seal) -> Self {
        Self {
            entity,
            hash,
            calls: VecDeque::new(),
            sends: VecDeque::new(),
            running: SmallVec::new(),
            is_ready: false,
            awaits: Vec::new(),
            stride: LONGEST_RUN,
            state_bytes: 0,
            paused: None,
            search_at: Moment::default(),
            sends_go_first: false,
        }
    }

    /// Gives an idle queue to another entity.
    #[inline]
    pub fn reuse(&mut self, entity: Entity, hash: Seal) {
        (self.entity, self.hash) = (entity, hash);
        (self.stride, self.state_bytes, self.sends_go_first) = (LONGEST_RUN, 0, false);
        if self.running.spilled()
            || self.calls.capacity().max(self.sends.capacity()) > KEPT_CAPACITY
        {
            (self.running, self.calls, self.sends) = Default::default();
        }
    }

    #[inline]
    pub fn prefetch_buffers(&self) {
        prefetch_at(self.calls.as_slices().0.as_ptr().cast(), 1);
        prefetch_at(self.sends.as_slices().0.as_ptr().cast(), 1);
    }

    /// Nothing waits or runs, and no list names it.
    pub fn is_idle(&self) -> bool {
        let is_listed = self.is_ready || !self.awaits.is_empty();
        self.is_empty() && self.running.is_empty() && !is_listed
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty() && self.sends.is_empty() && self.paused.is_none()
    }

    #[inline]
    pub fn add_send(&mut self, sender: Sender, send: WaitingSend) {
        match sender.is_repair {
            true => self.sends.push_front((sender, send)),
            false => self.sends.push_back((sender, send)),
        }
    }

    /// A paused repair keeps its place at the front. This has the queue looked at when a pause ends.
    pub fn await_resume(&mut self) {
        self.paused.get_or_insert_default();
    }

    /// Puts the paused sends back in line. Only repairs and open sends, which are older, stay ahead.
    pub fn resume(&mut self) {
        let Some(paused) = self.paused.take() else { return };
        let stays_ahead = |(sender, send): &(Sender, WaitingSend)| {
            sender.is_repair || matches!(send, WaitingSend::Open(_))
        };
        let (ahead, rest): (VecDeque<_>, VecDeque<_>) = self.sends.drain(..).partition(stays_ahead);
        self.sends = ahead.into_iter().chain(paused.sends).chain(rest).collect();
    }

    /// Puts a send that was in a run back in line, ahead of all but repairs.
    pub fn put_back(&mut self, sender: Sender, slot: Slot) {
        let repairs = self.sends.iter().take_while(|(it, _)| it.is_repair && !sender.is_repair);
        self.sends.insert(repairs.count(), (sender, WaitingSend::Open(slot)));
    }

    /// The lines that hold its sends, of those that are not in a run.
    pub fn waiting_sends(&mut self) -> impl Iterator<Item = &mut VecDeque<(Sender, WaitingSend)>> {
        [&mut self.sends].into_iter().chain(self.paused.as_mut().map(|paused| &mut paused.sends))
    }

    pub fn start_next_run_with_sends(&mut self, sends_go_first: bool) {
        // The next run turns it round.
        self.sends_go_first = !sends_go_first;
    }

    /// Calls and sends take turns to go first, and each may have half of a run, so that neither
    /// waits for a backlog of the other.
    pub fn take_run(&mut self, open: &mut impl Opener) -> Result<Steps, Damaged> {
        let mut steps = Steps::default();
        let is_shared = !self.calls.is_empty() && !self.sends.is_empty();
        let half = if is_shared { self.stride.div_ceil(2) } else { self.stride };
        self.sends_go_first = !self.sends_go_first;
        if self.sends_go_first {
            self.take_sends(&mut steps, half, open)?;
            self.take_calls(&mut steps, self.stride, open);
        } else {
            self.take_calls(&mut steps, half, open);
            self.take_sends(&mut steps, self.stride, open)?;
        }
        Ok(steps)
    }

    /// Calls for the other side of a trial are passed over, and so begin the next run. To stop at the
    /// first would leave a busy entity with runs of a few calls each. So are those whose payloads
    /// must wait, or a flood of them would hold up the entity's payments.
    #[inline]
    fn take_calls(&mut self, steps: &mut Steps, most: usize, open: &mut impl Opener) {
        if self.calls.is_empty() {
            return;
        }
        let mut passed = Vec::new();
        while steps.slots.len() < most
            && passed.len() < LONGEST_RUN
            && let Some(&call) = self.calls.front()
        {
            if open.is_call_paused(call) {
                steps.paused_calls.push(call);
            } else if steps.is_across_trial_from(open.get(call)) || !open.has_room_for_call(call) {
                passed.push(call);
            } else if steps.add(call, open.get(call)) {
                open.charge_call(call);
            } else {
                break;
            }
            self.calls.pop_front();
        }
        passed.into_iter().rev().for_each(|call| self.calls.push_front(call));
    }

    /// Takes sends from the front, but none that is behind an absent one of the same sender.
    #[inline]
    fn take_sends(
        &mut self,
        steps: &mut Steps,
        most: usize,
        open: &mut impl Opener,
    ) -> Result<(), Damaged> {
        if self.sends.is_empty() {
            return Ok(());
        }
        let (mut passed, mut blocked) = (Vec::new(), Blocked::default());
        // The senders of sends that lack room. No later send of theirs is opened or set aside as
        // paused, since either could put it ahead.
        let mut without_room = Set::default();
        // How many more sends may be opened beyond the lookahead.
        let may_search = open.now() >= self.search_at;
        let mut openings = if may_search { LONGEST_RUN } else { 0 };
        while steps.slots.len() < most
            && (passed.len() < LOOKAHEAD || openings > 0)
            && !steps.is_closed
            && steps.paused < LONGEST_RUN
            && let Some((sender, send)) = self.sends.pop_front()
        {
            let is_searching = passed.len() >= LOOKAHEAD;
            if without_room.contains(&sender.entity) || is_searching && blocked.holds_up(sender) {
                passed.push((sender, send));
                continue;
            }
            if sender.is_repair && open.is_paused(&send)? {
                self.await_resume();
                passed.push((sender, send));
                continue;
            }
            // An open send is older than any that is set aside, so it waits in its place.
            if matches!(send, WaitingSend::Open(_)) && open.is_paused(&send)? {
                self.paused.get_or_insert_default().senders.insert(sender.entity);
                blocked.add(sender);
                passed.push((sender, send));
                continue;
            }
            let is_behind_paused =
                self.paused.as_ref().is_some_and(|it| it.senders.contains(&sender.entity));
            if !matches!(send, WaitingSend::Open(_))
                && !sender.is_repair
                && (is_behind_paused || open.is_paused(&send)?)
            {
                let paused = self.paused.get_or_insert_default();
                paused.senders.insert(sender.entity);
                paused.sends.push_back((sender, send));
                steps.paused += 1;
                continue;
            }
            match open.room_for(sender, &send) {
                Room::Free => {}
                Room::EntityIsFull => {
                    passed.push((sender, send));
                    break;
                }
                Room::HandlerIsFull => {
                    without_room.insert(sender.entity);
                    passed.push((sender, send));
                    continue;
                }
            }
            openings -= usize::from(is_searching && !matches!(send, WaitingSend::Open(_)));
            let Some(slot) = open.open(send)? else { continue };
            let is_away = open.get(slot).stage == Stage::Away;
            if is_away && open.get(slot).awaits_quota() && !sender.is_owed {
                blocked.but_for_owed.insert(sender.entity);
            } else if is_away {
                blocked.add(sender);
            }
            if blocked.holds_up(sender) {
                passed.push((sender, WaitingSend::Open(slot)));
            } else if open.get(slot).request.is_timer() && !self.running.is_empty() {
                // A run that is not logged yet may cancel it, so it waits until there is none.
                passed.push((sender, WaitingSend::Open(slot)));
                steps.is_closed = true;
            } else if steps.add(slot, open.get(slot)) {
                open.charge(sender, slot);
            } else {
                passed.push((sender, WaitingSend::Open(slot)));
                break;
            }
        }
        if passed.len() >= LOOKAHEAD {
            steps.needs_search = !self.sends.is_empty();
            if may_search {
                self.search_at = open.now() + REST_FOR_EACH_SEARCHED * passed.len() as u32;
            }
        }
        passed.into_iter().rev().for_each(|send| self.sends.push_front(send));
        Ok(())
    }
}

/// The senders of sends that are absent from their places.
#[derive(Default)]
struct Blocked {
    wholly: Set<u32>,
    /// A wait for the quota may last until an operator acts, and bounces and outcomes have no order to keep.
    but_for_owed: Set<u32>,
}

impl Blocked {
    fn add(&mut self, sender: Sender) {
        self.wholly.insert(sender.entity);
    }

    #[inline]
    fn holds_up(&self, sender: Sender) -> bool {
        self.wholly.contains(&sender.entity)
            || !sender.is_owed && self.but_for_owed.contains(&sender.entity)
    }
}

impl Steps {
    /// A run of one step that its entity's hold has chosen.
    pub fn only(slot: Option<Slot>) -> Self {
        Self { slots: slot.into_iter().collect(), is_closed: true, ..Self::default() }
    }

    fn is_across_trial_from(&self, invocation: &Invocation) -> bool {
        invocation.past().side != self.side && !self.slots.is_empty()
    }

    /// Returns false if the invocation cannot share this run.
    #[inline]
    fn add(&mut self, slot: Slot, invocation: &Invocation) -> bool {
        let is_alone = invocation.runs_alone();
        let differs = is_alone || invocation.past().casualties != self.casualties;
        if self.is_closed
            || differs && !self.slots.is_empty()
            || self.is_across_trial_from(invocation)
        {
            return false;
        }
        self.slots.push(slot);
        self.bytes += invocation.bytes();
        (self.casualties, self.side) = (invocation.past().casualties, invocation.past().side);
        self.is_closed = is_alone || self.bytes >= limits::BATCH_BYTES;
        true
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;
    use twinrun_proto::encoded_request::EncodedRequest;
    use twinrun_proto::request::{Origin, Request};

    use super::*;
    use crate::leader::budget::Class;

    /// A step is named by its sender and its number, such as `a1`. `c` is a client, and `r` a repair.
    /// A final `?` makes it wait for a prelude, `!` is for a paused handler, and `#` for one with no room.
    #[derive(Default)]
    struct Script {
        open: SlotMap<Slot, Invocation>,
        is_resumed: bool,
        room: usize,
        taken: usize,
    }

    impl Script {
        fn add(&mut self, queue: &mut Queue, name: &str) {
            let origin = Origin::Client { key: name.into() };
            let request = Request::new(queue.entity.clone(), origin, name.into(), "".into());
            let mut step = Invocation::new(EncodedRequest::new(&request), None, Moment(0));
            let (entity, is_repair) = (name.as_bytes()[0].into(), name.starts_with('r'));
            let sender = Sender {
                entity,
                class: Class::DirectSend,
                is_repair,
                is_posting: false,
                is_owed: is_repair,
            };
            step.sender = Some(sender);
            let slot = self.open.insert(step);
            match name.starts_with('c') {
                true => queue.calls.push_back(slot),
                false => queue.add_send(sender, WaitingSend::Fresh(slot)),
            }
        }

        fn names(&self, slots: &[Slot]) -> String {
            let names = slots.iter().map(|slot| self.open[*slot].request.handler());
            names.collect::<Vec<_>>().join(" ")
        }
    }

    impl Opener for Script {
        fn get(&self, slot: Slot) -> &Invocation {
            &self.open[slot]
        }

        fn open(&mut self, send: WaitingSend) -> Result<Option<Slot>, Damaged> {
            Ok(match send {
                WaitingSend::Fresh(slot) => {
                    if self.open[slot].request.handler().ends_with('?') {
                        self.open[slot].stage = Stage::Away;
                    }
                    Some(slot)
                }
                WaitingSend::Open(slot) => Some(slot),
                WaitingSend::Stored(..) => None,
            })
        }

        fn is_paused(&mut self, send: &WaitingSend) -> Result<bool, Damaged> {
            Ok(!self.is_resumed
                && matches!(send, WaitingSend::Fresh(it) if self.open[*it].request.handler().ends_with('!')))
        }

        fn is_call_paused(&self, _: Slot) -> bool {
            false
        }

        fn has_room_for_call(&mut self, call: Slot) -> bool {
            self.is_resumed || !self.open[call].request.handler().ends_with('#')
        }

        fn charge_call(&mut self, _: Slot) {}

        fn room_for(&mut self, _: Sender, send: &WaitingSend) -> Room {
            let is_full = |slot: Slot| self.open[slot].request.handler().ends_with('#');
            match *send {
                WaitingSend::Fresh(slot) if is_full(slot) && !self.is_resumed => {
                    Room::HandlerIsFull
                }
                _ if 2 * self.taken >= self.room => Room::EntityIsFull,
                _ => Room::Free,
            }
        }

        fn charge(&mut self, _: Sender, _: Slot) {
            self.taken += 1;
        }

        fn now(&self) -> Moment {
            Moment(0)
        }
    }

    #[test]
    fn a_run_keeps_each_senders_order_and_shares_itself_between_calls_and_sends() {
        // The second run is taken once every prelude is over and every handler is resumed.
        for (waiting, stride, room, runs) in [
            ("a1 b1 a2", 8, 8, ["a1 b1 a2", ""]),
            ("a1? a2 b1", 8, 8, ["b1", "a1? a2"]),
            ("a1 a2! b1 a3", 8, 8, ["a1 b1", "a2! a3"]),
            ("a1? a2! a3", 8, 8, ["", "a1? a2! a3"]),
            ("a1 a2 a3 a4 c1 c2 c3", 4, 8, ["a1 a2 c1 c2", "c3 a3 a4"]),
            ("a1 a2 a3", 8, 4, ["a1 a2", "a3"]),
            ("a1# a2 b1", 8, 8, ["b1", "a1# a2"]),
            ("a1# a2! b1 a3", 8, 8, ["b1", "a1# a2! a3"]),
            ("a1 r1!", 8, 8, ["a1", "r1!"]),
            ("a1 c1", 8, 0, ["c1", ""]),
            ("c1# c2 a1 c3#", 8, 8, ["a1 c2", "c1# c3#"]),
        ] {
            let (mut queue, mut script) = (
                Queue { stride, ..Queue::new("account/ann".parse().unwrap(), Seal(0)) },
                Script { room, ..Script::default() },
            );
            waiting.split(' ').for_each(|name| script.add(&mut queue, name));
            for expected in runs {
                let slots = queue.take_run(&mut script).unwrap().slots;
                assert_eq!(script.names(&slots), expected, "{waiting}");
                script.open.values_mut().for_each(|step| step.stage = Stage::InTurn);
                (script.is_resumed, script.taken) = (true, 0);
                queue.resume();
            }
        }
    }

    #[test]
    fn a_send_passes_any_backlog_of_a_sender_that_waits_for_a_prelude() {
        let mut queue = Queue::new("account/ann".parse().unwrap(), Seal(0));
        let mut script = Script { room: 16, ..Script::default() };
        script.add(&mut queue, "a0?");
        (1..=LOOKAHEAD).for_each(|n| script.add(&mut queue, &format!("a{n}")));
        ["b1", "a999", "d1?", "d2"].into_iter().for_each(|name| script.add(&mut queue, name));
        let slots = queue.take_run(&mut script).unwrap().slots;
        assert_eq!(script.names(&slots), "b1", "another sender's send passes");
    }

    /// An entity with an orphaned effect runs only the repairs at the front of its line. One that is
    /// behind another send would wait for that send, which waits for it.
    #[test]
    fn repairs_stay_ahead_of_sends_that_are_resumed_or_put_back() {
        // The steps of a run that is `void` go back in line.
        for (script, last_run) in [
            ("a1! b1! run r1 r2 resume", "r2 r1 a1! b1!"),
            ("a1? a2! run r1 a3 resume", "r1 a1? a2! a3"),
            ("a1 a2 run a3 r1 r2 void", "r2 r1 a1 a2 a3"),
            ("a1 r1 run r2 void", "r1 r2 a1"),
        ] {
            let mut queue = Queue::new("account/ann".parse().unwrap(), Seal(0));
            let (mut open, mut run) = (Script { room: 16, ..Script::default() }, Slots::new());
            for word in script.split(' ') {
                match word {
                    "run" => run = queue.take_run(&mut open).unwrap().slots,
                    "resume" => queue.resume(),
                    "void" => (run.iter().rev())
                        .for_each(|slot| queue.put_back(open.get(*slot).sender.unwrap(), *slot)),
                    name => open.add(&mut queue, name),
                }
            }
            open.open.values_mut().for_each(|step| step.stage = Stage::InTurn);
            open.is_resumed = true;
            let slots = queue.take_run(&mut open).unwrap().slots;
            assert_eq!(open.names(&slots), last_run, "{script}");
        }
    }
}
