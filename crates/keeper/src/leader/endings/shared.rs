//! Holds back the outcomes that shared data has no [room](crate::leader::shared_room) for yet.

use twinrun_proto::codec;
use twinrun_proto::outcome::{Ending, Outcome};
use twinrun_proto::shared::Growth;
use twinrun_scheduler::{Agreed, Attestors};

use super::{Endings, Guessed, Slot};

pub(super) const NO_SHARED_ROOM: &str = "earlier writes to shared data are still spreading";

impl<G: Guessed> Endings<'_, G> {
    /// The steps before that one take their room.
    #[inline]
    pub(super) fn first_without_shared_room(
        &mut self,
        slots: &[Slot],
        agreed: &[Agreed],
    ) -> Option<usize> {
        self.queues.shared.room.table.types().first()?;
        slots.iter().zip(agreed).position(|(slot, step)| !self.takes_shared_room(*slot, step))
    }

    #[inline]
    pub(super) fn takes_shared_room(&mut self, slot: Slot, step: &Agreed) -> bool {
        self.queues.shared_type_in_reach(slot).is_none() || {
            let growth = self.growth_by(slot, step);
            self.queues.shared.room.admit(growth, self.env.view.started_shards())
        }
    }

    #[cold]
    pub(super) fn await_shared_room(&mut self, slot: Slot, by: &Attestors) {
        let kind = self.queues.shared_type_in_reach(slot).expect("it writes one").into();
        self.queues.release_loans(slot);
        self.queues.note_uncommitted(slot);
        self.await_shared(slot, kind, by);
    }

    #[cold]
    fn growth_by(&self, slot: Slot, step: &Agreed) -> Growth {
        let (table, request) = (&self.queues.shared.room.table, &self.queues.open[slot].request);
        if let Some(record) = Outcome::record(&step.outcome).filter(|it| !it.is_deleted()) {
            return table.growth_by_state(request.entity().as_str(), record.value);
        }
        match codec::decode(&step.outcome) {
            Ok(Outcome { ending: Ending::Joint(joint), .. }) => table.growth_by_call(&joint),
            _ => Growth::default(),
        }
    }
}
