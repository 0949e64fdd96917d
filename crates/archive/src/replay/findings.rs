//! What a replay learns about the effects and deletions that a restored cut lacks.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_keeper::image::EffectRow;
use twinrun_proto::audit::Operation;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::{Entity, Name, Seal};
use twinrun_shard::rows::{EffectExtra, Kind, Stage};

/// A key alone names no payment, as after a loss or a restore it may be given another request.
type Identity = (EffectKey, Seal);

fn identity(row: &EffectRow) -> Identity {
    (row.key, Seal::of(&(&row.effect.service, &row.effect.request)))
}

/// Names one issue of an effect in every timeline. A note gets another key if its own is taken.
fn making(row: &EffectRow) -> Seal {
    Seal::of(&(&row.entity, row.issued, &row.cause, &row.effect))
}

/// In a conflict, either the settlement or the service's later word says so.
fn is_said_to_be_performed(row: &EffectRow) -> bool {
    let mut settlements = row.stage.settlement().into_iter().chain(&row.deferred);
    matches!(row.stage, Stage::Conflict(_)) || settlements.any(|it| it.performed)
}

/// Whether the books take it as not performed, or are about to, with no operator asked again.
fn is_refunded(row: &EffectRow) -> bool {
    match &row.stage {
        Stage::Settled(settlement) => !settlement.performed,
        Stage::Open => row.deferred.as_ref().is_some_and(|it| !it.performed),
        _ => false,
    }
}

/// It only grows: nothing that one log shows takes the place of what another has shown.
#[derive(Default)]
pub struct Findings {
    claimed: BTreeMap<Identity, EffectRow>,
    /// These may have had a claim that is not in the log which was read.
    open: BTreeMap<Identity, EffectRow>,
    /// Restores' notes of the effects that other timelines may have sent.
    noted: BTreeMap<Identity, EffectRow>,
    /// For each entity, the client's call that first deleted it.
    deletion_causes: BTreeMap<Entity, Name>,
}

impl Findings {
    pub fn add_claimed(&mut self, row: EffectRow) {
        self.claimed.entry(identity(&row)).or_insert(row);
    }

    pub fn add_open(&mut self, rows: impl IntoIterator<Item = EffectRow>) {
        for row in rows {
            let found = match row.origin.kind {
                Kind::Committed | Kind::Inline | Kind::Inherited => &mut self.open,
                Kind::Unbooked => &mut self.noted,
                // It was stopped as it was issued, but an operator may have found it paid, or paid it by hand.
                Kind::KeyInDoubt { .. } if is_said_to_be_performed(&row) => &mut self.open,
                Kind::KeyInDoubt { .. } => continue,
            };
            let kept = found.entry(identity(&row)).or_insert_with(|| row.clone());
            kept.maybe_performed |= row.may_have_happened();
            kept.is_stopped &= row.is_stopped;
        }
    }

    pub fn add_deletion(&mut self, entity: Entity, cause: Name) {
        self.deletion_causes.entry(entity).or_insert(cause);
    }

    pub fn deletion_cause(&self, entity: &Entity) -> Option<Name> {
        self.deletion_causes.get(entity).cloned()
    }

    pub fn merge(&mut self, Self { claimed, open, noted, deletion_causes }: Self) {
        claimed.into_values().for_each(|row| self.add_claimed(row));
        self.add_open(open.into_values().chain(noted.into_values()));
        deletion_causes.into_iter().for_each(|(entity, cause)| self.add_deletion(entity, cause));
    }

    /// For the timeline that is restored. Every cut of it has its notes, or has booked them.
    #[must_use]
    pub fn without_notes(self) -> Self {
        Self { noted: BTreeMap::new(), ..self }
    }

    /// For a successor of the timeline that is restored, whose log shows the effects `own`. Those the
    /// successor was only handed, and never sent. The rest of what it was handed stays, as the timeline
    /// that sent it may have left the archive. It may also be from before that log, and no time can tell.
    #[must_use]
    pub fn of_successor(mut self, own: &[EffectRow]) -> Self {
        let makings = BTreeSet::from_iter(own.iter().map(making));
        let identities = BTreeSet::from_iter(own.iter().map(identity));
        for rows in [&mut self.open, &mut self.noted] {
            rows.retain(|id, row| {
                if row.is_stopped {
                    row.extras.set(EffectExtra::MayBeBooked);
                }
                // One that was on its way in a part has its call's time, and not that of its own row.
                let is_untried = row.claims.is_empty() && !is_said_to_be_performed(row);
                let is_own =
                    makings.contains(&making(row)) || identities.contains(id) && is_untried;
                row.may_have_happened() && !(row.is_stopped && is_own)
            });
        }
        self
    }

    /// For a timeline that the restored one may descend from.
    pub fn mark_as_possibly_booked(&mut self) {
        let rows = [&mut self.claimed, &mut self.open, &mut self.noted];
        let rows = rows.into_iter().flat_map(BTreeMap::values_mut);
        rows.for_each(|row| row.extras.set(EffectExtra::MayBeBooked));
    }

    pub fn rows(&self) -> impl Iterator<Item = &EffectRow> {
        [&self.claimed, &self.open, &self.noted].into_iter().flat_map(BTreeMap::values)
    }

    /// The effects that may have been sent and are not among `known`, oldest first.
    pub fn effects_beyond(self, known: &[EffectRow]) -> Vec<EffectRow> {
        let Self { claimed, open: mut found, mut noted, .. } = self;
        // A refund says that one timeline's attempts failed, and nothing of another's under that key.
        let (refunded, standing): (Vec<_>, Vec<_>) = known.iter().partition(|row| is_refunded(row));
        let refunded = BTreeSet::from_iter(refunded.into_iter().map(making));
        found.retain(|_, row| !refunded.contains(&making(row)));
        found.extend(claimed);
        let originals = BTreeSet::from_iter(found.values().chain(known).map(making));
        noted.retain(|_, note| !originals.contains(&making(note)));
        noted.extend(found);
        standing.into_iter().for_each(|row| drop(noted.remove(&identity(row))));
        let mut rows = Vec::from_iter(noted.into_values());
        rows.sort_by_key(|row| (row.issued, row.key));
        rows
    }
}

/// The deletions that one cut has.
#[derive(Default)]
pub struct Deletions {
    /// The version and the seal of each deleted entity's record.
    pub(super) records: BTreeMap<Entity, (u64, Seal)>,
    /// The IDs in the audit log, which keeps one for each deletion.
    pub(super) operations: BTreeSet<Seal>,
}

impl Deletions {
    /// The entities that the `other` cut has not deleted, or has deleted fewer times.
    pub fn beyond(&self, other: &Self) -> impl Iterator<Item = Entity> {
        let is_beyond = |(entity, record): &(&Entity, &(u64, Seal))| {
            let has_fewer = |it| it != *record && other.count(entity) < self.count(entity);
            other.records.get(entity).is_none_or(has_fewer)
        };
        self.records.iter().filter(is_beyond).map(|(entity, _)| entity.clone())
    }

    /// One that a restore has closed counts as deleted once, even if its handler declines.
    fn count(&self, entity: &Entity) -> usize {
        let ids = (1..=self.records[entity].0).map(|it| Operation::id_of_deletion(entity, it));
        ids.filter(|id| self.operations.contains(id)).count().max(1)
    }
}
