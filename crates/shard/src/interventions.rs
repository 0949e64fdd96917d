//! An operator bounces, discards or retries a send, and the shard keeps a record of it.

use twinrun_proto::admin::{AdminAnswer, Intervention, InterventionRecord, Mark, SendAction};
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::request::Purpose;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Seal};

use crate::context::Context;
use crate::effects::Effects;
use crate::in_place::SendRef;
use crate::output::SendNote;
use crate::rows::{InterventionKey, LossesKey, Parked, Retry};
use crate::sends::forwarding::may_have_run;
use crate::sends::{Inbox, Outbox, Received, timers};

pub fn intervene(
    cx: &mut Context,
    inbox: &mut Inbox,
    outbox: &mut Outbox,
    order: Intervention,
) -> Result<AdminAnswer, Damaged> {
    let key = InterventionKey::new(order.id, order.action);
    let mut record = cx.tables.open(&key)?;
    let (send, reason) = if let Some(received) = inbox.queue.find(cx, order.id)? {
        if let Some(why) = objection(&mut Effects { cx, outbox }, &received, &order)? {
            return Ok(AdminAnswer::Refused(why.into()));
        }
        carry_out(cx, inbox, outbox, &received, &order)?;
        let reason = received.parked().map_or("it had not run yet", |parked| &parked.reason);
        (Some(received.send.to_pending()), reason.into())
    } else if let Some(loss) = dismiss_loss(cx, &order)? {
        (None, loss)
    } else if record.row.is_some() && (order.action != SendAction::Retry || is_earlier_release(cx))
    {
        // The record of a retry says nothing of where the send is now, as a split may have moved it.
        return Ok(AdminAnswer::Done);
    } else {
        return Ok(AdminAnswer::NotFound(format!(
            "no shard has the send {} in its queue",
            order.id
        )));
    };
    record.row = Some(InterventionRecord { order, send, reason, at: cx.entry.at });
    cx.tables.save(&record);
    Ok(AdminAnswer::Done)
}

fn carry_out(
    cx: &mut Context,
    inbox: &mut Inbox,
    outbox: &mut Outbox,
    received: &Received,
    order: &Intervention,
) -> Result<(), Damaged> {
    let id = received.id;
    let reason = match (order.action, received.parked()) {
        (SendAction::Retry, None) => return Ok(()),
        (SendAction::Retry, Some(parked)) => {
            inbox.queue.mark_parked(
                cx,
                received,
                Parked { retry: Retry::Automatic, ..parked.clone() },
            );
            cx.output.note(SendNote::RetryOne(id));
            return Ok(());
        }
        (SendAction::Bounce, _) => "an operator bounced it",
        (SendAction::Discard, _) => "an operator discarded it",
    };
    let (request, end) = (Seal::default(), End::Declined { reason: reason.into() });
    if !is_earlier_release(cx) {
        cx.tables.clear_strikes(id.invocation())?;
    }
    let slot = cx.tables.open(&id.invocation())?;
    cx.tables.replace(&slot, Some(&Conclusion { request, attempts: 0, end, orphans: Vec::new() }));
    match order.action {
        SendAction::Bounce => inbox.bounce_or_strand(cx, outbox, received, reason.into()),
        _ => {
            inbox.end_undelivered(cx, received, reason.into());
            match received.send.purpose {
                Purpose::Outcome(key) => Effects { cx, outbox }.outcome_discarded(key),
                Purpose::Lookup(key) => Effects { cx, outbox }.looked_up(key, None),
                Purpose::Timer(id) => {
                    timers::end(cx, &Entity::decoded(received.send.to), id).map(drop)
                }
                _ => Ok(()),
            }
        }
    }
}

/// Takes a range of lost sends off the list, and describes it.
fn dismiss_loss(cx: &mut Context, order: &Intervention) -> Result<Option<String>, Damaged> {
    let mut slot = cx.tables.open(&LossesKey(order.id.stream.from))?;
    let mut listed = slot.row.iter_mut().flat_map(|losses| &mut losses.0).filter(|it| it.is_listed);
    let found = listed.find(|loss| loss.id() == order.id && order.action == SendAction::Discard);
    let Some(loss) = found else { return Ok(None) };
    loss.is_listed = false;
    let description = loss.describe();
    cx.tables.save(&slot);
    Ok(Some(description))
}

fn is_earlier_release(cx: &Context) -> bool {
    cx.entry.version < Version::PARKED_PAID_SENDS
}

fn lacks_mark(cx: &Context, received: &Received, note: &str) -> bool {
    let is_quoted = |mark: Mark| match cx.entry.version >= Version::MARK_FIELDS {
        true => mark.is_quoted_in(note),
        false => note.contains(&mark.to_string()),
    };
    received.parked().is_some_and(|parked| {
        parked.needs_mark(received.send.bounce.is_some()) && !parked.mark().is_some_and(is_quoted)
    })
}

fn objection(
    effects: &mut Effects,
    received: &Received,
    order: &Intervention,
) -> Result<Option<&'static str>, Damaged> {
    let action = order.action;
    let SendRef { purpose, bounce, .. } = received.send;
    let is_stranded = received.parked().is_some_and(|it| it.retry == Retry::Never);
    let may_discard = action == SendAction::Discard && !is_earlier_release(effects.cx);
    let is_posting_stranded =
        is_stranded && effects.cx.entry.version >= Version::DISCARDED_POSTINGS;
    Ok(match (action, purpose) {
        (SendAction::Retry, _) => {
            is_stranded.then_some("this send may have had effects, which another run could repeat")
        }
        (_, Purpose::Outcome(_)) if may_discard && is_stranded => None,
        (_, Purpose::Repair(key))
            if may_discard && effects.is_repair_called_off(*key, received.id.position)? =>
        {
            None
        }
        (_, Purpose::Outcome(_) | Purpose::Repair(_)) => {
            Some("an effect waits for this handler; deploy a build that can run it, and retry it")
        }
        (SendAction::Discard, Purpose::Posting) if is_posting_stranded => None,
        (SendAction::Bounce, Purpose::Posting) if is_posting_stranded => Some(
            "a posting has no bounce handler; see that its receiver's state has it, and discard it",
        ),
        (_, Purpose::Posting) if !received.parked().is_some_and(may_have_run) => Some(
            "a posting is part of a payment that has committed; deploy a build that can run it, and retry it",
        ),
        (_, Purpose::Hosted | Purpose::Loan) if received.parked().is_none() => {
            Some("this send is a step of an atomic call, which ends by itself")
        }
        (SendAction::Bounce, _) if bounce.is_none() => Some("this send has no bounce handler"),
        // The order may have been given, or repeated, since before the send paid.
        (SendAction::Bounce, _) if lacks_mark(effects.cx, received, &order.note) => Some(
            "this send may have paid; check the effects that `twinrun sends` gives in its reason, \
             and if none was performed, bounce it with that reason's mark in the note",
        ),
        _ => None,
    })
}
