//! Lists effects, sends and timers for an operator, and logs the operator's decisions about them.

use bytes::Bytes;
use twinrun_proto::admin::{AdminAnswer, SendAction, ShardAsk};
use twinrun_proto::atomic::search::SearchAsk;
use twinrun_proto::client::Reply;
use twinrun_proto::commits::{HistoryAsk, PastAsk};
use twinrun_proto::disk::Damaged;
use twinrun_proto::lists::ListAsk;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::{Seal, Sealed, codec, limits};
use twinrun_shard::entry::{Atomic, HistoryStep, Item};
use twinrun_shard::history::ANSWER_BYTES;
use twinrun_shard::rows::QueuedKey;
use twinrun_shard::{Tables, check_closing, check_settlement};

use super::background::{Background, Question, RangeReader};
use super::context::Context;
use super::effects::{Effects, handle_brought_report};
use super::invocation::Stage;
use super::listing::{Draft, draft};
use super::proposal::Proposal;
use super::questions::put_off;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

pub fn handle(
    cx: &mut Context,
    asker: Asker,
    ask: ShardAsk,
    nonce: Seal,
    effects: &Effects,
    background: &mut Background,
) -> Result<(), Damaged> {
    if let ShardAsk::List(ListAsk::Index(ask)) = ask {
        return background.index_readers.add(cx, asker, *ask, nonce);
    }
    match background.range_readers.hold(cx, Question { asker, ask, nonce })? {
        Some(question) => answer(cx, question, None, effects, background),
        None => Ok(()),
    }
}

/// Goes on with the questions whose rows have come from the disk.
pub fn poll(
    cx: &mut Context,
    effects: &Effects,
    background: &mut Background,
) -> Result<(), Damaged> {
    let max_bytes = cx.env.config.tuning.chunk_bytes;
    while let Some(RangeReader { question, fetch, .. }) =
        background.range_readers.take_ready(cx.tables, max_bytes)?
    {
        let through = cx.tables.last_fetched(&fetch);
        answer(cx, question, through, effects, background)?;
    }
    background.index_readers.poll(cx)
}

/// It looks at no name or timer whose key comes after `through`.
fn answer(
    cx: &mut Context,
    Question { asker, ask, nonce }: Question,
    through: Option<Bytes>,
    effects: &Effects,
    background: &mut Background,
) -> Result<(), Damaged> {
    let Context { env, tables, out, queues, proposal, .. } = cx;
    // These take the lane's time before they are admitted.
    let has_room = match &ask {
        ShardAsk::List(ask @ ListAsk::Page { .. }) if ask.shows_commits() => {
            proposal.questions.has_room_for_large(env, queues.loans.bytes_of_waiting_readers())
        }
        ShardAsk::List(_) | ShardAsk::Estimate(_) | ShardAsk::Sample { .. } => {
            proposal.questions.has_room_for_large(env, 0)
        }
        _ => true,
    };
    if !has_room {
        put_off(asker, out);
        return Ok(());
    }
    let answer = match ask {
        ShardAsk::List(ask) => {
            let Draft { question, answer, cost_in_bytes } =
                draft(env, ask, nonce, through, effects, &queues.view, tables)?;
            let asker = (asker, cost_in_bytes);
            let needs_parts = match &answer {
                AdminAnswer::Effect(effect) => queues.loans.is_lent(&effect.entity),
                _ => question.ask.shows_commits(),
            };
            match (needs_parts, Item::List(question.into())) {
                (true, item) => queues.loans.ask_after_parts(env, (asker, item), proposal, out),
                (false, item) => proposal.ask(env, asker, item, out),
            }
            return Ok(());
        }
        ShardAsk::Estimate(ask) => {
            let draft = draft(env, ask, nonce, through, effects, &queues.view, tables)?;
            answer_after_barrier(env, asker, draft.cost_in_bytes, draft.answer, proposal, out);
            return Ok(());
        }
        ShardAsk::Intervene(sealed) => match sealed.clone().open() {
            None => AdminAnswer::Refused("the order was damaged on its way".into()),
            Some(order) if order.note.len().max(order.by.len()) > limits::MESSAGE_BYTES => {
                AdminAnswer::Refused(format!("a note may have {} bytes", limits::MESSAGE_BYTES))
            }
            // A client would repeat a passing refusal, and so bounce the send just after it has paid.
            Some(order)
                if order.action == SendAction::Bounce && is_suspended(tables, order.id)? =>
            {
                let why = "this send has issued an inline effect; look again once it has ended";
                AdminAnswer::Refused(why.into())
            }
            Some(order) => {
                let queued = tables.get(&QueuedKey(order.id))?;
                let is_final = |send: &PendingSend| match order.action {
                    _ if send.purpose == Purpose::Posting || send.purpose.is_step_of_call() => {
                        false
                    }
                    SendAction::Retry => false,
                    SendAction::Bounce => send.bounce.is_some(),
                    SendAction::Discard => !matches!(send.purpose, Purpose::Outcome(_)),
                };
                // One that is open and stays queued could lose its place to its sender's later sends.
                let is_open = queues.open.contains(order.id.invocation());
                if let Some(queued) = queued.as_ref().filter(|it| !is_open || is_final(&it.send)) {
                    queues.read_from_row(order.id, &queued.send.to);
                }
                // A send whose handler hangs may always be running, so an order that is sure to end it
                // does not wait.
                let running = queues.open.find(order.id.invocation()).map(|it| &queues.open[it]);
                let interrupts = running
                    .is_some_and(|it| matches!(it.stage, Stage::InTurn | Stage::Away))
                    && (queued.as_ref())
                        .is_some_and(|it| is_final(&it.send) && it.send.purpose.effect().is_none());
                if running.is_some() && !interrupts {
                    let message = "this send is running, or waits for an inline effect".into();
                    out.reply(asker, Reply::Unavailable { message });
                    return Ok(());
                } else if queued.is_none() && proposal.is_unlogged(order.id) {
                    let message = "this send has only just arrived".into();
                    out.reply(asker, Reply::Unavailable { message });
                    return Ok(());
                }
                if proposal.questions.admit(env, asker, 0, out) {
                    if interrupts {
                        queues.withdraw(order.id.invocation());
                    }
                    proposal
                        .push_sized(Item::Intervene(Box::new(sealed)), 2 * limits::MESSAGE_BYTES);
                }
                return Ok(());
            }
        },
        ShardAsk::KeepAudit(records) => {
            proposal.ask(env, (asker, 0), Item::AuditCopies(records), out);
            return Ok(());
        }
        ShardAsk::Sample { after } => {
            let (now, term) = (env.now.moment, proposal.term);
            AdminAnswer::Sample(background.samples.page(now, term, tables, &after)?)
        }
        ShardAsk::Census { census, after } => {
            let Some(census) = census.open() else {
                out.reply(asker, Reply::Garbled);
                return Ok(());
            };
            let (now, term) = (env.now.moment, proposal.term);
            AdminAnswer::Census(background.censuses.page(now, term, census, after, tables)?)
        }
        ShardAsk::Resumptions(build) => {
            let layout = tables.layout()?;
            twinrun_shard::fences::count_resumptions(tables, &layout, &[build].into())?
        }
        ShardAsk::CallSearch(sealed) => {
            let (bytes, ask) = (codec::with_encoded(&sealed, <[u8]>::len), sealed.clone().open());
            let is_scan = matches!(ask, Some(SearchAsk::Parts { .. } | SearchAsk::Sends { .. }));
            let item = match ask {
                Some(SearchAsk::Status) => Atomic::SearchStatus {
                    is_quiet: queues.loans.is_quiet(tables)?,
                    shards: env.view.started_shards(),
                },
                // The replicas refuse a damaged one.
                _ => Atomic::Search(Box::new(sealed)),
            };
            if proposal.questions.admit(env, asker, if is_scan { ANSWER_BYTES } else { 0 }, out) {
                proposal.push_sized(Item::Atomic(item), bytes);
            }
            return Ok(());
        }
        ShardAsk::Withhold(key) => {
            proposal.ask(env, (asker, 0), Item::WithholdAt { key, time: env.witnessed }, out);
            return Ok(());
        }
        ShardAsk::Past(ask) if !ask.is_bounded() => {
            AdminAnswer::NotFound("this names no entity, or no type of entity".into())
        }
        ShardAsk::Past(ask) => {
            // One commit may fill an answer, so a low limit promises nothing. A history always has one,
            // unless it asks for those before the first.
            let is_empty = match &ask {
                PastAsk::History(history) => history.through == 0,
                _ => ask.limit() == 0,
            };
            let bytes = if is_empty { 0 } else { ANSWER_BYTES };
            match &ask {
                PastAsk::History(HistoryAsk { entity, .. }) if queues.loans.is_lent(entity) => {
                    let (entity, question) = (entity.clone(), ((asker, bytes), Item::Past(ask)));
                    queues.loans.ask_when_back(env, entity, question, out)
                }
                PastAsk::Feed(_) => {
                    let question = ((asker, bytes), Item::Past(ask));
                    queues.loans.ask_after_parts(env, question, proposal, out)
                }
                _ => proposal.ask(env, (asker, bytes), Item::Past(ask), out),
            }
            return Ok(());
        }
        ShardAsk::Relocate(sealed) => {
            proposal.ask(env, (asker, 0), Item::History(HistoryStep::Relocate(sealed.into())), out);
            return Ok(());
        }
        ShardAsk::LastCut(sealed) => {
            proposal.ask(env, (asker, 0), Item::LastCut(sealed.into()), out);
            return Ok(());
        }
        ShardAsk::WatchFeed(seen) => {
            return background.feed_watchers.add(env, asker, seen, tables, out);
        }
        ShardAsk::Report(report) => {
            handle_brought_report(env, asker, report, proposal, out);
            return Ok(());
        }
        ShardAsk::LogPolicies(_) | ShardAsk::Fence(_) => {
            out.reply(asker, Reply::Moving);
            return Ok(());
        }
        ShardAsk::Slots => AdminAnswer::Slots(tables.layout()?.owned),
        ShardAsk::Claims(worker, process) => match effects.claims.held_by((worker, process)) {
            Some(claims) => AdminAnswer::Claims(Sealed::new(claims)),
            None => {
                let message = "the shard's leader is still reading its effects".into();
                out.reply(asker, Reply::Unavailable { message });
                return Ok(());
            }
        },
        ShardAsk::CatchUp => {
            out.reply_admin(asker, AdminAnswer::CaughtUp { term: proposal.term });
            return Ok(());
        }
        ShardAsk::Settle { settlement, .. }
            if settlement.note.len().max(settlement.by.len()) > limits::MESSAGE_BYTES =>
        {
            AdminAnswer::Refused(format!("a note may have {} bytes", limits::MESSAGE_BYTES))
        }
        ShardAsk::Settle { key, settlement, closes, dry_run: true, .. } => {
            let check = if closes { check_closing } else { check_settlement };
            check(tables, key, &settlement, env.witnessed)?.unwrap_or(AdminAnswer::Done)
        }
        ShardAsk::Settle { key, settlement, seal, closes, dry_run: false } => {
            let time = env.witnessed;
            let item = match closes {
                true => Item::Close { key, settlement, seal, time },
                false => Item::Settle { key, settlement, seal, time },
            };
            proposal.ask(env, (asker, 0), item, out);
            return Ok(());
        }
    };
    let bytes = codec::with_encoded(&answer, <[u8]>::len);
    answer_after_barrier(env, asker, bytes, answer, proposal, out);
    Ok(())
}

/// This leader may have been deposed. Only the proof of a later entry shows that it was not.
fn answer_after_barrier(
    env: &Env,
    asker: Asker,
    bytes: usize,
    answer: AdminAnswer,
    proposal: &mut Proposal,
    out: &mut Out,
) {
    if proposal.questions.admit(env, asker, bytes, out) {
        proposal.questions.hold_answer(answer);
        proposal.push(Item::Barrier);
    }
}

fn is_suspended(tables: &mut Tables, id: SendId) -> Result<bool, Damaged> {
    let Some(queued) = tables.get(&QueuedKey(id))? else { return Ok(false) };
    let suspended = tables.hold(&queued.send.to)?.and_then(|hold| hold.suspended);
    Ok(suspended.is_some_and(|it| it.request.subject.send_id() == Some(id)))
}
