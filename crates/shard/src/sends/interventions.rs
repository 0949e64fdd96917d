//! An operator bounces, discards or retries a send, and the shard keeps a record of it.

use twinrun_proto::Seal;
use twinrun_proto::admin::{AdminAnswer, Intervention, InterventionRecord, SendAction};
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::PendingSend;

use super::SendNote;
use super::receiving::Received;
use super::rows::{InterventionKey, LossesKey, Parked, Retry};
use crate::apply::Applying;

impl Applying<'_> {
    pub fn intervene(&mut self, order: Intervention) -> Result<AdminAnswer, Damaged> {
        let key = InterventionKey::new(order.id, order.action);
        let mut record = self.tables.open(&key)?;
        let (send, reason) = if let Some(received) = self.queued(order.id)? {
            if let Some(why) = objection(&received, order.action) {
                return Ok(AdminAnswer::Refused(why.into()));
            }
            self.carry_out(&received, &order)?;
            let reason = received.parked().map_or("it had not run yet", |parked| &parked.reason);
            (Some(received.send().clone()), reason.into())
        } else if let Some(loss) = self.dismiss_loss(&order)? {
            (None, loss)
        } else if record.row.is_some() {
            return Ok(AdminAnswer::Done);
        } else {
            return Ok(AdminAnswer::NotFound(format!(
                "no shard has the send {} in its queue",
                order.id
            )));
        };
        record.row = Some(InterventionRecord { order, send, reason, at: self.at });
        self.tables.save(&record);
        Ok(AdminAnswer::Done)
    }

    fn carry_out(&mut self, received: &Received, order: &Intervention) -> Result<(), Damaged> {
        let id = received.id();
        let reason = match (order.action, received.parked()) {
            (SendAction::Retry, None) => return Ok(()),
            (SendAction::Retry, Some(parked)) => {
                self.mark_parked(received, Parked { retry: Retry::Automatic, ..parked.clone() });
                self.note(SendNote::RetryOne(id));
                return Ok(());
            }
            (SendAction::Bounce, _) => "an operator bounced it",
            (SendAction::Discard, _) => "an operator discarded it",
        };
        let (request, end) = (Seal::default(), End::Declined { reason: reason.into() });
        let slot = self.tables.open(&id.invocation())?;
        self.tables
            .replace(&slot, Some(&Conclusion { request, attempts: 0, end, orphans: Vec::new() }));
        match order.action {
            SendAction::Bounce => self.bounce_or_strand(received, reason.into()),
            _ => {
                self.end_undelivered(received, reason.into());
                Ok(())
            }
        }
    }

    /// Takes a range of lost sends off the list, and describes it.
    fn dismiss_loss(&mut self, order: &Intervention) -> Result<Option<String>, Damaged> {
        let mut slot = self.tables.open(&LossesKey(order.id.stream.from))?;
        let mut listed =
            slot.row.iter_mut().flat_map(|losses| &mut losses.0).filter(|it| it.is_listed);
        let found =
            listed.find(|loss| loss.id() == order.id && order.action == SendAction::Discard);
        let Some(loss) = found else { return Ok(None) };
        loss.is_listed = false;
        let description = loss.describe();
        self.tables.save(&slot);
        Ok(Some(description))
    }
}

fn objection(received: &Received, action: SendAction) -> Option<&'static str> {
    let PendingSend { purpose, bounce, .. } = received.send();
    match action {
        SendAction::Retry if received.parked().is_some_and(|it| it.retry == Retry::Never) => {
            Some("this send may have had effects, which another run could repeat")
        }
        SendAction::Bounce | SendAction::Discard
            if matches!(purpose, Purpose::Outcome(_) | Purpose::Repair(_)) =>
        {
            Some("an effect waits for this handler; deploy a build that can run it, and retry it")
        }
        SendAction::Bounce if bounce.is_none() => Some("this send has no bounce handler"),
        _ => None,
    }
}
