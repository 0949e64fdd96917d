//! Each case is a list of things that happen to one effect, and what must then be true of it.

mod discarded;
mod inherited;
mod lookups;
mod stages;

use std::time::Duration;

use bumpalo::Bump;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::admin::EffectState::{self, Conflict, Orphaned, Pending, Settled, Unknown};
use twinrun_proto::effect::{LookupResult, Settlement};
use twinrun_proto::order::Declaration;
use twinrun_proto::request::{Origin, Request, Subject};
use twinrun_proto::tape::Tape;
use twinrun_proto::{BuildId, Incarnation, Seal, Timestamp};

use self::Event::*;
use super::*;
use crate::AnyStatement;
use crate::context::EntryInfo;
use crate::entry::Deduplication;
use crate::in_place::SubjectRef;
use crate::output::Output;
use crate::rig::{Rig, SHAPE, SHARD, TIMEOUT, account, payout, request};

#[derive(Clone, Debug)]
enum Event {
    /// The claims of one case are numbered from 0.
    Claimed(u64),
    /// A claim under a declaration that the bank deduplicates for an hour.
    Resent(u64),
    /// The same, under a later declaration.
    Redeclared(u64),
    Reported(u64, Fate),
    /// The copies judge the answer that they were given, and the handler does not run.
    Ruled(Ruling),
    /// The handler that was given the answer commits. `None` is an unknown outcome.
    Heard(Option<bool>),
    GaveUp,
    TimedOut,
    Waited(u64),
    Operator(bool),
    /// A settlement with another note.
    SecondOperator(bool),
    Closed(bool),
    /// The answer that is being judged, if any, says this.
    Judged(bool),
    /// The repair handler commits, having been told that the outcome is unknown.
    Repaired,
    RepairDeclined,
    /// The repair handler makes an inline effect of its own.
    RepairSuspended,
    Webhook(bool),
    LookupDue,
    /// The copies judge a lookup's answer. `None` is one that is not final.
    LookedUp(Option<bool>),
    Withheld,
    Restored,
    /// The invocation of an inline effect ends without a commit.
    Rejected,
}

fn answered(claim: u64) -> Event {
    Reported(claim, Fate::Answered("an answer".into()))
}

fn broke(claim: u64) -> Event {
    Reported(claim, Fate::Unanswered { why: "reset".into(), setback: Setback::Transient })
}

fn overdue(claim: u64) -> Event {
    Reported(claim, Fate::Overdue)
}

fn unsent(claim: u64) -> Event {
    Reported(claim, Fate::Unsent(Unsent::Expired))
}

struct Case {
    rig: Rig,
    key: EffectKey,
    is_inline: bool,
    is_restored: bool,
    index: u64,
    /// The claims that replicas have vouched for, and so the requests that may have been sent.
    claims: usize,
    /// The issuer that the latest of them named.
    claimed_build: Option<BuildId>,
    refusals: usize,
    /// How many calls of outcome handlers and repair handlers have been posted.
    notices: usize,
    /// The claims that workers have been told to forget.
    forgotten: Vec<u64>,
}

impl Case {
    fn play(is_inline: bool, events: &[Event]) -> Self {
        Self::play_at(Version::RELEASE_0_4, is_inline, events)
    }

    fn play_at(version: Version, is_inline: bool, events: &[Event]) -> Self {
        let request = request(&account("ann"), "k");
        let key = EffectKey::new(SHARD, request.subject.id(), 0);
        let (is_restored, index, claims, refusals, notices, forgotten) = Default::default();
        let mut case = Self {
            rig: Rig::new(),
            key,
            is_inline,
            is_restored,
            index,
            claims,
            claimed_build: None,
            refusals,
            notices,
            forgotten,
        };
        case.rig.version = version;
        let arena = &Bump::new();
        let admitted = case.admit(request.subject.clone(), arena);
        match is_inline {
            true => case.suspend(&admitted, request),
            false => {
                _ = case.with(|it| it.issue(&admitted, BuildId(1), payout(), Stage::Open).unwrap())
            }
        }
        events.iter().for_each(|event| case.apply(event.clone()));
        case
    }

    fn suspend(&mut self, by: &Admitted, request: Request) {
        let now = self.rig.now;
        let tape = Tape { began: now, turn: now, seed: [0; 16], prelude: None, events: Vec::new() };
        let suspend =
            |it: &mut Effects| it.suspend(by, request, BuildId(1), tape, payout(), (0, Seal(0)));
        assert!(self.with(suspend).is_ok());
    }

    fn apply(&mut self, event: Event) {
        let (key, time) = (self.key, WitnessedTime::agreed(self.rig.now));
        let token = |number| Token {
            worker: NodeId(9),
            incarnation: Incarnation(1),
            shard: SHARD,
            term: 1,
            number,
        };
        let (service, window_s) = (Name::from("bank"), 3600);
        let resend = |number, began| {
            let declaration = Declaration { service: service.clone(), window_s, began };
            EffectStep::DeclaredClaim { key, token: token(number), declaration }
        };
        let arena = &Bump::new();
        let issuer = self.admit(request(&account("ann"), "k").subject, arena);
        let teller = self.teller(arena);
        let is_suspended = issuer.suspended().is_some();
        let step = match event {
            Claimed(number) => EffectStep::Claim { key, token: token(number), deduplication: None },
            Resent(number) if self.rig.version < Version::NAMED_DECLARATIONS => {
                let deduplication = Some(Deduplication { service, window_s });
                EffectStep::Claim { key, token: token(number), deduplication }
            }
            Resent(number) => resend(number, 1),
            Redeclared(number) => resend(number, 2),
            Reported(number, fate) => {
                EffectStep::Report(ClaimReport::new(token(number), key, fate))
            }
            GaveUp => EffectStep::GiveUp(key),
            TimedOut => EffectStep::TimeOut(key),
            LookupDue => EffectStep::LookUp(key),
            LookedUp(performed) => {
                let result = LookupResult { performed, evidence: "what the bank said".into() };
                return self.with(|it| it.looked_up(key, Some(result))).unwrap();
            }
            Waited(seconds) => return self.rig.now = self.rig.now + Duration::from_secs(seconds),
            Ruled(ruling) if is_suspended => {
                return assert!(
                    self.with(|it| it.keep_waiting(&issuer, (0, Seal(0)), ruling)).is_ok()
                );
            }
            Ruled(ruling) => return self.with(|it| it.ruled(key, ruling)).unwrap(),
            Heard(performed) => {
                let (by, ordinal) =
                    if is_suspended { (issuer, 0) } else { (teller, Findings::NOTIFIED) };
                let named_if = |holds: bool| Vec::from_iter(holds.then_some(ordinal));
                let (unknown, refused) =
                    (named_if(performed.is_none()), named_if(performed == Some(false)));
                let findings = Findings { unknown, refused, settled: Vec::new() };
                return self.with(|it| it.apply_findings(&by, &findings)).unwrap();
            }
            Webhook(performed) => {
                let findings =
                    Findings { settled: vec![(key.id, performed)], ..Findings::default() };
                return self.with(|it| it.apply_findings(&issuer, &findings)).unwrap();
            }
            Operator(performed) => {
                let settlement = settlement(performed);
                let seal = settlement.seal_for(key);
                return self.ask(|it| it.settle(key, settlement, false, seal, Some(time)));
            }
            SecondOperator(performed) => {
                let settlement = Settlement { note: "by phone".into(), ..settlement(performed) };
                let seal = settlement.seal_for(key);
                return self.ask(|it| it.settle(key, settlement, false, seal, Some(time)));
            }
            Closed(performed) => {
                let settlement = Settlement { note: "corrected".into(), ..settlement(performed) };
                let seal = settlement.closing_seal_for(key);
                return self.ask(|it| it.settle(key, settlement, true, seal, Some(time)));
            }
            Judged(performed) => {
                let Some(row) = self.row().filter(|row| row.is_judging) else { return };
                return self.apply(match (row.stage.settlement(), performed) {
                    (None, _) => Heard(Some(performed)),
                    (Some(_), true) => Ruled(Ruling::Performed),
                    (Some(_), false) => Ruled(Ruling::Refused),
                });
            }
            Repaired | RepairDeclined | RepairSuspended => return self.repair(event),
            Withheld => return self.ask(|it| it.withhold_at(key, Some(time))),
            Restored => {
                self.is_restored = true;
                return self.with(|it| it.restored(key)).unwrap();
            }
            Rejected => return drop(self.with(|it| it.orphan_inline_effects(&issuer)).unwrap()),
        };
        assert!(self.with(|it| it.take_steps(time, vec![step], |_, _| Ok(()))).is_ok());
    }

    /// It does nothing unless a repair handler is due to run.
    fn repair(&mut self, event: Event) {
        let (key, arena) = (self.key, &Bump::new());
        let hold = self.rig.state.tables.hold(&account("ann")).unwrap();
        if !hold.is_some_and(|it| it.suspended.is_none() && it.orphans.contains(&key)) {
            return;
        }
        let request = notice(Purpose::Repair(key));
        let repair = self.admit(request.subject.clone(), arena);
        let findings = Findings { unknown: vec![Findings::NOTIFIED], ..Findings::default() };
        match event {
            Repaired => self.with(|it| it.apply_findings(&repair, &findings)).unwrap(),
            RepairDeclined => self.with(|it| it.repair_declined(key)).unwrap(),
            _ => self.suspend(&repair, request),
        }
    }

    fn with<T>(&mut self, act: impl FnOnce(&mut Effects) -> T) -> T {
        let (tables, at) = (&mut self.rig.state.tables, self.rig.now);
        self.index += 1;
        tables.begin_entry(self.index);
        let (salt, outbox) = &mut Default::default();
        let entry = EntryInfo {
            term: self.rig.term,
            shard: SHARD,
            shape: SHAPE,
            salt: *salt,
            is_restored: self.is_restored,
            index: self.index,
            version: self.rig.version,
            at,
        };
        let mut cx = Context::new(entry, tables, Output::new(true, 0)).unwrap();
        let result = act(&mut Effects { cx: &mut cx, outbox });
        outbox.flush(&mut cx);
        let (_, statements, notes) = cx.output.into_parts();
        for note in notes {
            if let Note::Reported(token) = note {
                self.forgotten.push(token.number);
            }
        }
        for statement in &statements {
            if let AnyStatement::Batch(batch) = statement {
                self.notices += batch.sends().count();
            }
            if let AnyStatement::Claim(claim) = statement {
                self.claimed_build = claim.build;
            }
        }
        self.claims += statements.iter().filter(|it| matches!(it, AnyStatement::Claim(_))).count();
        result
    }

    fn ask(&mut self, ask: impl FnOnce(&mut Effects) -> Result<AdminAnswer, Damaged>) {
        self.refusals += usize::from(!matches!(self.with(ask), Ok(AdminAnswer::Done)));
    }

    fn admit<'e>(&mut self, subject: Subject, arena: &'e Bump) -> Admitted<'e> {
        let tables = &mut self.rig.state.tables;
        let hold = tables.hold(&subject.entity).unwrap().map(Box::new);
        let subject = SubjectRef::of(&subject, tables.hasher(), arena);
        Admitted { hold, ..Admitted::new(subject, false, None) }
    }

    /// The outcome handler or the repair handler, whichever is to hear next.
    fn teller<'e>(&mut self, arena: &'e Bump) -> Admitted<'e> {
        let is_orphan = self.state() == Some(Orphaned);
        let purpose =
            if is_orphan { Purpose::Repair(self.key) } else { Purpose::Outcome(self.key) };
        self.admit(notice(purpose).subject, arena)
    }

    fn row(&mut self) -> Option<EffectRow> {
        self.rig.state.tables.get(&self.key).unwrap()
    }

    /// `None` once it is closed.
    fn state(&mut self) -> Option<EffectState> {
        self.row().map(|row| row.state())
    }

    /// Whether its suspended invocation could run now, or `None` if there is none.
    fn is_resumable(&mut self) -> Option<bool> {
        assert!(self.is_inline);
        Some(self.rig.state.tables.hold(&account("ann")).unwrap()?.suspended?.awaits.is_none())
    }
}

/// The first send of the shard.
fn notice(purpose: Purpose) -> Request {
    let epoch = twinrun_proto::stream::Epoch(1);
    let origin = Origin::Send { from: SHARD, to: SHARD, epoch, position: 0, purpose };
    Request::new(account("ann"), origin, "told".into(), "".into())
}

fn settlement(performed: bool) -> Settlement {
    Settlement { performed, by: "op".into(), note: String::new(), at: Timestamp(0) }
}

#[test]
fn inline_effects_are_issued_in_any_order_and_each_only_once() {
    let mut case = Case::play(true, &[]);
    let first = case.rig.state.tables.get(&case.key).unwrap().unwrap().effect;
    let issued = [2, 1, 0, 2].map(|ordinal| {
        let (request, arena) = (request(&account("ann"), "k"), &Bump::new());
        let admitted = case.admit(request.subject.clone(), arena);
        let tape = admitted.suspended().unwrap().tape.clone();
        let effect = Effect { ordinal, ..first.clone() };
        case.with(|it| {
            it.suspend(&admitted, request, BuildId(1), tape, effect, (0, Seal(0))).is_ok()
        })
    });
    assert_eq!(issued, [true, true, false, false]);
}

#[test]
fn a_second_claim_needs_proof_against_the_first_or_a_declaration() {
    let later = || Ruled(Ruling::TryLater(Duration::ZERO));
    let inconclusive = |setback| Ruled(Ruling::Inconclusive(setback));
    let cases: [(&[Event], usize); 12] = [
        (&[Claimed(0), Claimed(1), Resent(2)], 1),
        (&[Claimed(0), unsent(0), Claimed(1)], 2),
        (&[Claimed(0), unsent(7), Claimed(1)], 1),
        (&[Claimed(0), answered(0), Resent(1)], 1),
        (&[Claimed(0), answered(0), later(), Claimed(1)], 2),
        (&[Claimed(0), broke(0), Claimed(1)], 1),
        (&[Claimed(0), broke(0), Resent(1), answered(1), later(), Claimed(2)], 2),
        (&[Claimed(0), overdue(0), Resent(1)], 2),
        (&[Claimed(0), overdue(0), Waited(3570), Resent(1)], 1),
        (&[Claimed(0), answered(0), inconclusive(Setback::Accepted), Resent(1)], 1),
        (&[Restored, Claimed(0), Resent(1)], 0),
        (&[Withheld, Claimed(0), Resent(1)], 0),
    ];
    for ((events, claims), is_inline) in cases.iter().flat_map(|it| [(it, false), (it, true)]) {
        assert_eq!(Case::play(is_inline, events).claims, *claims, "{events:?}");
    }
}

#[test]
fn a_stalled_attempt_is_forgotten_only_once_a_resend_has_ended_its_effect() {
    let resent = [Claimed(0), overdue(0), Resent(1), answered(1)];
    let cases: [(&[Event], &[u64]); 4] = [
        (&[], &[1]),
        (&[Heard(Some(true))], &[1, 0]),
        (&[Heard(None)], &[1]),
        (&[Ruled(Ruling::Refused)], &[1]),
    ];
    for ((events, forgotten), is_inline) in cases.iter().flat_map(|it| [(it, false), (it, true)]) {
        let case = Case::play(is_inline, &[&resent, *events].concat());
        assert_eq!(case.forgotten, *forgotten, "{events:?}");
    }
}

#[test]
fn a_refusal_decides_only_when_no_other_attempt_can_have_been_performed() {
    let refused = || Ruled(Ruling::Refused);
    // Whether the answer that is being judged at the end is the sole one, if any is being judged.
    let cases: [(&[Event], Option<bool>); 6] = [
        (&[Claimed(0), answered(0)], Some(true)),
        (&[Claimed(0), broke(0), Resent(1), answered(1)], Some(false)),
        (&[Claimed(0), overdue(0), Resent(1), answered(0)], Some(false)),
        (&[Claimed(0), overdue(0), Resent(1), answered(1), refused()], None),
        (&[Claimed(0), overdue(0), Resent(1), answered(1), refused(), answered(0)], Some(true)),
        (&[Claimed(0), overdue(0), Resent(1), answered(1), refused(), unsent(0)], Some(true)),
    ];
    for (events, is_sole) in cases {
        let mut row = Case::play(false, events).row().unwrap();
        let judged = row.is_judging.then(|| start_judging(&mut row).unwrap().1);
        assert_eq!(judged, is_sole, "{events:?}");
    }
}

#[test]
fn an_effect_ends_closed_or_listed() {
    let doubted = |then: &[Event]| [&[Claimed(0), overdue(0), GaveUp, Waited(60)], then].concat();
    let persistent = |n| [Resent(n), answered(n), Ruled(Ruling::Inconclusive(Setback::Persistent))];
    let cases = [
        (vec![Claimed(0), answered(0), Heard(Some(true))], None),
        (vec![GaveUp], Some(Pending)),
        (vec![Claimed(0), GaveUp], Some(Pending)),
        (vec![Claimed(0), broke(0), Resent(1), answered(1), Ruled(Ruling::Refused)], Some(Unknown)),
        ([persistent(0), persistent(1)].concat(), Some(Pending)),
        ([persistent(0), persistent(1), persistent(2)].concat(), Some(Unknown)),
        (doubted(&[]), Some(Unknown)),
        (doubted(&[unsent(0)]), Some(Pending)),
        (doubted(&[answered(0), Heard(Some(true))]), None),
        (doubted(&[Operator(false), unsent(0)]), Some(Settled)),
        (doubted(&[Operator(false), answered(0), Ruled(Ruling::Refused)]), Some(Settled)),
        (doubted(&[Operator(false), answered(0), Ruled(Ruling::Performed)]), Some(Conflict)),
        (doubted(&[Operator(true), answered(0), Ruled(Ruling::Performed)]), Some(Settled)),
        (doubted(&[Operator(true), answered(0), Ruled(Ruling::Refused)]), Some(Conflict)),
        (doubted(&[Operator(true), unsent(0)]), Some(Conflict)),
        (doubted(&[Operator(true), unsent(0), Operator(true)]), Some(Conflict)),
        (doubted(&[Operator(true), unsent(0), Closed(true)]), Some(Settled)),
        (doubted(&[Operator(false), Webhook(true)]), Some(Conflict)),
        (doubted(&[Restored, Operator(false)]), Some(Conflict)),
        (doubted(&[Webhook(false)]), Some(Unknown)),
        (doubted(&[Webhook(false), TimedOut]), Some(Settled)),
        (vec![Claimed(0), Webhook(false), TimedOut], Some(Pending)),
        (vec![Claimed(0), Webhook(false), broke(0)], Some(Settled)),
        (vec![Claimed(0), Webhook(true), Heard(Some(true)), answered(0), Judged(true)], None),
        (vec![Claimed(0), answered(0), Webhook(true), Heard(Some(false))], Some(Conflict)),
        (vec![Claimed(0), answered(0), Restored, Ruled(Ruling::TryLater(TIMEOUT))], Some(Unknown)),
    ];
    for (events, state) in cases {
        assert_eq!(Case::play(false, &events).state(), state, "{events:?}");
    }
}

#[test]
fn settling_as_not_performed_waits_until_no_claim_can_be_used() {
    let lost = || Reported(0, Fate::SenderLost);
    let cases: [(&[Event], usize); 8] = [
        (&[Operator(false)], 1),
        (&[Claimed(0), Operator(true), Withheld], 2),
        (&[Claimed(0), broke(0), GaveUp, Operator(false), Operator(false), Operator(true)], 1),
        (&[Claimed(0), lost(), GaveUp, Operator(true)], 0),
        (&[Claimed(0), lost(), GaveUp, Waited(29), Operator(false)], 1),
        (&[Claimed(0), lost(), GaveUp, Waited(30), Operator(false)], 0),
        (&[Claimed(0), overdue(0), GaveUp, Waited(59), Operator(false)], 1),
        (&[Claimed(0), overdue(0), GaveUp, Waited(60), Operator(false)], 0),
    ];
    for (events, refusals) in cases {
        assert_eq!(Case::play(false, events).refusals, refusals, "{events:?}");
    }
}

#[test]
fn an_inline_effect_resumes_its_invocation_or_withdraws_it() {
    let later = || Ruled(Ruling::TryLater(Duration::ZERO));
    let paid_after_all = [Operator(false), Ruled(Ruling::Performed)];
    let cases = [
        (vec![Claimed(0), TimedOut], Some(false), Some(Pending)),
        (vec![Claimed(0), answered(0)], Some(true), Some(Pending)),
        (vec![Claimed(0), answered(0), later()], Some(false), Some(Pending)),
        (vec![Claimed(0), answered(0), Heard(Some(true))], None, None),
        (vec![TimedOut], None, None),
        (vec![Claimed(0), answered(0), later(), TimedOut], None, None),
        (vec![Claimed(0), broke(0), GaveUp], Some(true), Some(Pending)),
        (vec![Claimed(0), broke(0), GaveUp, Heard(None)], None, Some(Unknown)),
        (vec![Claimed(0), broke(0), TimedOut, Heard(None)], None, Some(Pending)),
        (vec![Withheld, Heard(None)], None, Some(Unknown)),
        (vec![Claimed(0), answered(0), Rejected], None, Some(Orphaned)),
        (vec![Claimed(0), answered(0), Rejected, Heard(Some(true))], None, None),
        (vec![Claimed(0), answered(0), Rejected, Heard(None)], None, Some(Unknown)),
        (
            [&[Claimed(0), answered(0), Rejected], &paid_after_all[..]].concat(),
            None,
            Some(Conflict),
        ),
    ];
    for (events, is_resumable, state) in cases {
        let mut case = Case::play(true, &events);
        assert_eq!((case.is_resumable(), case.state()), (is_resumable, state), "{events:?}");
    }
}

#[test]
fn what_one_machine_has_damaged_changes_nothing() {
    let mut case = Case::play(false, &[Claimed(0), broke(0), GaveUp]);
    let (key, before, mut time) = (case.key, case.row(), WitnessedTime::agreed(case.rig.now));
    case.ask(|it| {
        it.settle(key, settlement(false), false, settlement(true).seal_for(key), Some(time))
    });
    time.at = time.at + TIMEOUT;
    assert!(
        case.with(|it| it.take_steps(time, vec![EffectStep::TimeOut(key)], |_, _| Ok(()))).is_err()
    );
    assert_eq!((case.refusals, case.row()), (1, before));
}

#[test]
fn a_claim_names_the_build_that_issued_its_effect_unless_an_earlier_release_logged_that() {
    for is_inline in [false, true] {
        for (version, build) in
            [(Version::RELEASE_0_4, Some(BuildId(1))), (Version::RELEASE_0_3, None)]
        {
            let case = Case::play_at(version, is_inline, &[Claimed(0)]);
            assert_eq!((case.claims, case.claimed_build), (1, build));
        }
    }
}

#[test]
fn an_effect_that_its_sender_cannot_read_stays_pending_and_is_offered_ever_less_often() {
    let mut case = Case::play(false, &[]);
    for (claim, waited_s, pause_ms) in [(0, 0, 50), (1, 4, 2000), (2, 3600, 10_000)] {
        let unreadable = Fate::Unsent(Unsent::Unreadable("it has a currency".into()));
        for event in [Waited(waited_s), Claimed(claim), Reported(claim, unreadable)] {
            case.apply(event);
        }
        let row = case.row().unwrap();
        assert_eq!((row.state(), &*row.detail), (Pending, "it has a currency"));
        assert!(row.wants_claim() && !row.may_have_happened());
        assert_eq!(row.not_before - row.witnessed, Duration::from_millis(pause_ms));
    }
}

#[test]
fn the_repeat_of_a_withdrawn_inline_effect_waits_out_its_pause() {
    let pause = Duration::from_secs(600);
    let events = [Claimed(0), answered(0), Ruled(Ruling::TryLater(pause))];
    let mut case = Case::play_at(Version::KEPT_BACKOFFS, true, &events);
    let until = case.rig.now + pause;
    for _ in 0..2 {
        [Waited(31), TimedOut].into_iter().for_each(|event| case.apply(event));
        assert!(case.row().is_none(), "it is withdrawn");
        let (request, arena) = (request(&account("ann"), "k"), &Bump::new());
        let admitted = case.admit(request.subject.clone(), arena);
        case.suspend(&admitted, request);
        assert_eq!(case.row().unwrap().not_before, until);
    }
}

#[test]
fn a_declaration_covers_only_the_effects_that_were_first_sent_under_it() {
    for (first, second, requests) in [
        (Resent(0), Resent(1), 2),
        (Resent(0), Redeclared(1), 1),
        (Claimed(0), Resent(1), 1),
        (Resent(0), Claimed(1), 1),
    ] {
        let events = [first, broke(0), second];
        let case = Case::play_at(Version::NAMED_DECLARATIONS, false, &events);
        assert_eq!(case.claims, requests, "{events:?}");
    }
}

/// Neither release 0.5 nor 0.6 recorded under which declaration it made a first attempt.
#[test]
fn no_declaration_covers_an_attempt_from_before_the_upgrade() {
    let (old, last, new) = (Version::RELEASE_0_5, Version::RELEASE_0_6, Version::RELEASE_0_7);
    for (first, second, requests) in
        [(old, last, 1), (old, old, 2), (last, last, 2), (old, new, 1), (last, new, 1)]
    {
        let attempt = if first == old { Claimed(0) } else { Resent(0) };
        let mut case = Case::play_at(first, false, &[attempt, broke(0)]);
        case.rig.version = second;
        case.apply(Resent(1));
        assert_eq!(case.claims, requests, "at versions {first} and {second}");
    }
}
