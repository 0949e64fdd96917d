//! Applies one entry's items, each by the part that knows its kind.

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use twinrun_proto::Seal;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::proof::{Reading, Statement};

use crate::address::EntityRef;
use crate::context::{Context, Halt, ensure};
use crate::directory::ViewRow;
use crate::effects::Effects;
use crate::entry::{Attestors, HistoryStep, Item, KeyStep, Receiving};
use crate::in_place::{ContentRef, ItemRef, TurnRef};
use crate::interventions::intervene;
use crate::output::{Answer, AnyStatement};
use crate::rows::AfterCut;
use crate::sends::{self, Control, Cursors, Inbox, Outbox, Timers};
use crate::turns::{CommitLogs, LastCommit, Turns, check_crew};
use crate::{
    audit, deletion, fences, history, indexes, keys, last_cut, lost_time, policies, reruns, shared,
    split,
};

/// Decoded copies of the rows that nearly every entry changes. Each entry writes its changes to them
/// through, so they can be dropped between any two entries, and must be when one is undone.
#[derive(Default)]
pub struct Cached {
    outbox: Outbox,
    cursors: Cursors,
    history: history::Writer,
    pub split: split::Parent,
}

/// Returns how many items were void.
pub fn apply<'e>(
    cx: &mut Context<'e>,
    Cached { outbox, cursors, history, split }: &'e mut Cached,
    arena: &'e Bump,
    items: ArenaVec<'e, ItemRef<'e>>,
) -> Result<u64, Damaged> {
    warm(cx, arena, &items);
    let (inbox, view) = (Inbox::new(cursors, arena, cx.tables.hasher()), ViewRow::default());
    let logs = CommitLogs { history, timers: Timers::default() };
    let mut parts = Parts { cx, arena, inbox, outbox, logs, split, view, voided: 0 };
    for item in items {
        let result = parts.item(item);
        parts.tolerate_void(result)?;
    }
    parts.finish()
}

/// Fetches the rows of the whole entry at once, so that the cache misses overlap.
fn warm(cx: &mut Context, arena: &Bump, items: &[ItemRef]) {
    let mut states = ArenaVec::with_capacity_in(64, arena);
    let mut ids = ArenaVec::with_capacity_in(64, arena);
    for item in items {
        match item {
            ItemRef::Turns(_, turns) => {
                for TurnRef { subject, .. } in *turns {
                    states.push(subject.entity.hash);
                    subject.idempotency_key().inspect(|_| ids.push(&subject.id));
                }
            }
            ItemRef::Read { entity, .. } => states.push(entity.hash),
            ItemRef::Accept(_) | ItemRef::Decoded(_) => {}
        }
    }
    cx.tables.warm_hashed(Table::State, &states);
    cx.tables.warm_ids(ids.into_iter().copied());
}

struct Parts<'a, 'e> {
    cx: &'a mut Context<'e>,
    arena: &'e Bump,
    inbox: Inbox<'e>,
    outbox: &'a mut Outbox,
    logs: CommitLogs<'a>,
    split: &'a mut split::Parent,
    view: ViewRow,
    voided: u64,
}

impl<'e> Parts<'_, 'e> {
    fn item(&mut self, item: ItemRef<'e>) -> Result<(), Halt> {
        match item {
            ItemRef::Turns(attestors, turns) => Ok(self.turns(&attestors, turns)?),
            ItemRef::Read { entity, encoded, nonce } => read(self.cx, entity, encoded, nonce),
            ItemRef::Accept(proven) => {
                self.inbox.accept(self.cx, self.outbox, proven)?;
                if let ContentRef::Control(message) = proven.batch.content {
                    self.outbox.post_held(self.cx)?;
                    match Control::decode(message)? {
                        Control::Erase(deletion) => self.cx.tables.await_erasure(&deletion)?,
                        Control::DeleteAgain(entity) => {
                            deletion::close_again(self.cx, self.outbox, self.logs.history, &entity)?
                        }
                        Control::Recovered(term) => sends::catch_up::answer(
                            self.cx,
                            self.outbox,
                            proven.batch.stream.from,
                            term,
                        )?,
                        Control::Shared(message) => shared::receive(
                            self.cx,
                            self.outbox,
                            proven.batch.stream.from,
                            message,
                        )?,
                        Control::Unended(sends) => sends::reopening::reopen_own(self.cx, sends)?,
                        Control::CaughtUp(term) => {
                            sends::catch_up::note_answer(self.cx, proven.batch.stream.from, term)?
                        }
                        message => split::receive(
                            self.cx,
                            (&mut self.inbox, self.outbox),
                            proven.batch.stream.from,
                            message,
                        )?,
                    }
                }
                Ok(())
            }
            ItemRef::Decoded(item) => self.decoded_item(*item),
        }
    }

    fn turns(&mut self, attestors: &Attestors, all: &'e [TurnRef<'e>]) -> Result<(), Damaged> {
        let checked = check_crew(&attestors.crew, self.cx.entry.shape)
            .and_then(|()| shared::check_table(self.cx, attestors.attempt));
        match checked {
            Ok(()) => {}
            Err(Halt::Damaged(damage)) => return Err(damage),
            Err(Halt::Void(why)) => {
                return all.iter().try_for_each(|_| self.tolerate_void(Err(Halt::Void(why))));
            }
        }
        let last = &mut LastCommit::default();
        for turn in all {
            let Self { cx, inbox, outbox, arena, logs, .. } = self;
            let result = Turns { cx, inbox, outbox, arena }.turn(logs, attestors, turn, last);
            self.tolerate_void(result)?;
        }
        Ok(())
    }

    #[inline(never)]
    fn decoded_item(&mut self, item: Item) -> Result<(), Halt> {
        let Self { cx, inbox, outbox, arena, logs, .. } = self;
        let history = &mut *logs.history;
        match item {
            Item::Turns { .. } | Item::Read { .. } | Item::Receiving(Receiving::Accept(_)) => {
                return Err(Halt::Void("an item whose tag no leader writes so"));
            }
            Item::Diverged { candidate, crew, evidence } => {
                Turns { cx, inbox, outbox, arena }.diverged(candidate, crew, &evidence)?
            }
            Item::Fatal { candidate, incidents } => {
                Turns { cx, inbox, outbox, arena }.fatal(candidate, &incidents)?
            }
            Item::Expired { attestors, turn, time } => {
                Turns { cx, inbox, outbox, arena }.expired(&attestors, *turn, time)?
            }
            Item::Recall { entity, id, nonce } => {
                ensure(cx.layout().owns(&entity), FOREIGN_QUESTION)?;
                keys::recall(cx, entity, KeyId { id, date: None }, nonce)?
            }
            Item::Keys(KeyStep::Recall { entity, key, nonce }) => {
                ensure(cx.layout().owns(&entity), FOREIGN_QUESTION)?;
                keys::recall(cx, entity, key, nonce)?
            }
            Item::Keys(KeyStep::RecallWithin { entity, key, nonce, reach }) => {
                ensure(cx.layout().owns(&entity), FOREIGN_QUESTION)?;
                keys::recall_within(cx, (entity, key), nonce, &reach)?
            }
            Item::Keys(KeyStep::Repeat { entity, key, request, handler, token }) => {
                ensure(cx.layout().owns(&entity), FOREIGN_QUESTION)?;
                keys::repeat(cx, (entity, key), request, (handler, token))?
            }
            Item::Keys(KeyStep::CancelWithin { cancellation, nonce, reach }) => {
                keys::cancel(cx, cancellation, Some((nonce, &reach)))?
            }
            Item::Keys(KeyStep::Exempt(request)) => keys::exempt(cx, &request)?,
            Item::Keys(KeyStep::Handler(handler)) => cx.handler = Some(handler),
            Item::Keys(KeyStep::Expire { floor, time }) => keys::expire(cx, floor, time)?,
            Item::Keys(KeyStep::RefuseLost { timeline, time }) => {
                keys::refuse_lost(cx, timeline, time)?
            }
            Item::Keys(KeyStep::RefuseLostInRecovery(time)) => {
                keys::refuse_lost_in_recovery(cx, time)?
            }
            Item::Keys(KeyStep::NoteLoss) => crate::lost_keys::note_loss(cx)?,
            Item::Keys(KeyStep::Revoke(denials)) => crate::denials::revoke(cx, denials)?,
            Item::RecallPadded { entity, padded } => {
                ensure(cx.layout().owns(&entity), FOREIGN_QUESTION)?;
                keys::recall_padded(cx, entity, &padded)?
            }
            Item::Cancel(cancellation) => keys::cancel(cx, cancellation, None)?,
            Item::Unpad { request, padded } => keys::unpad(cx, &request, &padded)?,
            Item::Split(step) => {
                outbox.post_held(cx)?;
                split::step(cx, self.split, outbox, history, step)?
            }

            Item::Sending(item) => outbox.apply(cx, item)?,
            Item::Receiving(Receiving::Reacknowledge(stream)) => inbox.reacknowledge(cx, stream)?,
            Item::Receiving(Receiving::Report(send)) => inbox.report_again(cx, outbox, *send)?,
            Item::Receiving(Receiving::Park { send, reason }) => {
                Turns { cx, inbox, outbox, arena }.put_off(send, reason)?
            }
            Item::Atomic(item) => Turns { cx, inbox, outbox, arena }.atomic_item(logs, item)?,
            Item::Fire { timers, time } => sends::fire(cx, outbox, &timers, time)?,
            Item::Distant(step) => sends::distant::step(cx, step)?,
            Item::Intervene(order) => answer(cx, |cx| match order.open() {
                Some(order) => intervene(cx, inbox, outbox, order),
                None => Ok(AdminAnswer::Refused("the order was damaged on its way".into())),
            })?,

            Item::Effects { time, steps } => {
                Effects { cx, outbox }.take_steps(time, steps, |Effects { cx, outbox }, it| {
                    Turns { cx, inbox, outbox, arena }.withdrawn(it)
                })?
            }
            Item::Recovered { shards } => {
                inbox.store_fresh_sends(cx)?;
                shared::comparison::doubt_copies(cx)?;
                reruns::note_recovery(cx, outbox, shards)?
            }
            Item::Reached(time) => reruns::note_time_reached(cx, time)?,
            Item::ProvenUntil(end) => reruns::note_proven_commits(cx, end)?,
            Item::Disown(staying) => reruns::mark_held_sends(cx, staying)?,
            Item::TookOver { shards, time } => {
                inbox.store_fresh_sends(cx)?;
                lost_time::end(cx, outbox, shards, time)?
            }
            Item::PutOff(entity, it) => Effects { cx, outbox }.note_put_off(&entity, it)?,
            Item::Restored(key) => Effects { cx, outbox }.restored(key)?,
            Item::RestoredLater(later) => match *later {
                AfterCut::Service(service) => Effects { cx, outbox }.doubt_service(service)?,
                AfterCut::Effect(row) => Effects { cx, outbox }.list_as_unbooked(*row, false)?,
                AfterCut::StoppedEffect(row) => {
                    Effects { cx, outbox }.list_as_unbooked(*row, true)?
                }
                AfterCut::Deletion(entity) => {
                    ensure(cx.entry.is_restored, "a deletion that no restore has lost")?;
                    deletion::close_again(cx, outbox, history, &entity)?
                }
                AfterCut::DeletionHandler { entity, cause } => {
                    ensure(cx.entry.is_restored, "a deletion that no restore has lost")?;
                    deletion::send_to_handler(cx, outbox, entity, cause)?
                }
                AfterCut::DecidedEffect(it) => Effects { cx, outbox }.expect_decided(*it)?,
                AfterCut::Began => lost_time::begin(cx, false)?,
                AfterCut::UnlistedEffects => lost_time::begin(cx, true)?,
                AfterCut::Call { entity, id } => lost_time::note_later_call(cx, entity, id)?,
                AfterCut::UndatedKeys { are_in_doubt } => {
                    crate::lost_keys::begin_hold(cx, are_in_doubt)?
                }
                AfterCut::MayBeTold(key) => Effects { cx, outbox }.may_be_told(key)?,
                AfterCut::UnendedSend(it) => sends::reopening::reopen(cx, *it)?,
                AfterCut::Resumed(entity) => {
                    Turns { cx, inbox, outbox, arena }.abandon(&entity, None)?
                }
                AfterCut::ResumedAndDeleted { entity, cause } => {
                    Turns { cx, inbox, outbox, arena }.abandon(&entity, cause.as_deref())?
                }
            },
            Item::Withhold(key) => answer(cx, |cx| Effects { cx, outbox }.withhold(key))?,
            Item::WithholdAt { key, time } => {
                answer(cx, |cx| Effects { cx, outbox }.withhold_at(key, time))?
            }
            Item::Close { key, settlement, seal, time } => {
                answer(cx, |cx| Effects { cx, outbox }.settle(key, settlement, true, seal, time))?
            }
            Item::UndatedReport(report) => Effects { cx, outbox }.take_undated_report(report)?,
            Item::Settle { key, settlement, seal, time } => {
                answer(cx, |cx| Effects { cx, outbox }.settle(key, settlement, false, seal, time))?
            }

            Item::Commits(ask) => {
                history.flush(cx);
                answer(cx, |cx| history::commits_of_protocol_4(cx, ask))?
            }
            Item::Past(ask) => {
                history.flush(cx);
                answer(cx, |cx| history::past_commits(cx, ask))?
            }
            Item::History(HistoryStep::Tend { retention, time }) => {
                history.flush(cx);
                history::tend(cx, history, retention, time)?
            }
            Item::History(HistoryStep::Relocate(sealed)) => {
                answer(cx, |cx| history::relocate(cx, *sealed))?
            }
            Item::Caller(token) => cx.caller = token.map(|it| &*arena.alloc_str(it.as_str())),
            Item::Audited(operation, change) => {
                cx.has_refused = false;
                self.decoded_item(*change)?;
                if !self.cx.has_refused {
                    audit::record(self.cx, *operation)?;
                }
            }
            Item::AuditCopies(records) => answer(cx, |cx| audit::keep_copies(cx, &records))?,
            Item::Erasure(item) => deletion::apply(cx, history, *item)?,
            Item::Barrier => answer(cx, |_| Ok::<_, Halt>(AdminAnswer::Done))?,
            Item::Policies(sealed) => answer(cx, |cx| policies::log(cx, *sealed))?,
            Item::Fence(sealed) => answer(cx, |cx| fences::log(cx, *sealed))?,
            Item::ServedAfter(start) => last_cut::note_served(cx, start)?,
            Item::Shared(step) => shared::step(cx, inbox, outbox, step)?,
            Item::Index(step) => indexes::step(cx, step)?,
            Item::LastCut(sealed) => answer(cx, |cx| last_cut::apply(cx, *sealed))?,
            Item::List(question) => cx.output.answer(Answer::Listed(question.state(cx.tables)?)),
            Item::Publish(view, seal) => self.view.publish(cx, *view, seal)?,
            Item::Change(change) => answer(cx, |cx| self.view.change(cx, &change))?,
        }
        Ok(())
    }

    /// Verdicts depend on this order.
    fn finish(mut self) -> Result<u64, Damaged> {
        self.outbox.post_held(self.cx)?;
        self.outbox.flush(self.cx);
        self.inbox.finish_lines(self.cx)?;
        self.inbox.finish_entry(self.cx);
        self.logs.history.flush(self.cx);
        self.cx.tables.finish_dated_rows()?;
        self.split.finish_entry(self.cx, self.outbox)?;
        self.view.finish_entry(self.cx);
        Ok(self.voided)
    }

    #[inline]
    fn tolerate_void(&mut self, result: Result<(), Halt>) -> Result<(), Damaged> {
        match result {
            Ok(()) => {}
            Err(Halt::Damaged(damage)) => return Err(damage),
            Err(Halt::Void(why)) => self.count_void(why),
        }
        Ok(())
    }

    #[cold]
    fn count_void(&mut self, why: &str) {
        if self.voided == 0 {
            tracing::warn!(shard = %self.cx.entry.shard, why, "a log item is void");
        }
        self.voided += 1;
    }
}

const FOREIGN_QUESTION: &str = "a question about another shard's entity";

/// `question` is the encoded entity and nonce, with which a [`Reading`] begins too.
fn read(cx: &mut Context, entity: EntityRef, question: &[u8], nonce: Seal) -> Result<(), Halt> {
    ensure(cx.owns(entity), FOREIGN_QUESTION)?;
    ensure(!cx.tables.is_lent(entity.name)?, "a read of an entity that is lent")?;
    let Context { tables, output, .. } = cx;
    Ok(tables.with_state_row(entity, |row| {
        let record = row.as_ref().map_or(&[][..], |row| row.encoded_record);
        let seal = Seal::of_pieces([&[Reading::TAG], question, &[row.is_some().into()], record]);
        output.declare_sealed(seal, || {
            let (entity, record) = (entity.to_entity(), row.map(|row| row.record.to_record()));
            AnyStatement::Answer(Answer::Reading(Reading { entity, nonce, record }))
        });
    })?)
}

/// States the answer to an operator's item.
fn answer<'e, E>(
    cx: &mut Context<'e>,
    find: impl FnOnce(&mut Context<'e>) -> Result<AdminAnswer, E>,
) -> Result<(), E> {
    let answer = find(cx)?;
    cx.has_refused = matches!(answer, AdminAnswer::Refused(_) | AdminAnswer::NotFound(_));
    cx.output.answer(Answer::Admin(Box::new(answer)));
    Ok(())
}
