//! Tells a read of several entities which postings between them this shard has yet to pass on or to run.

use std::collections::BTreeSet;

use twinrun_proto::Entity;
use twinrun_proto::disk::Damaged;
use twinrun_proto::slots::Slot;
use twinrun_shard::Tables;
use twinrun_shard::rows::{BatchKey, OutboundKey, Phase, SplittingKey, Unacknowledged};

use super::Outbox;
use crate::Set;
use crate::leader::arriving::ArrivingSend;
use crate::leader::queues::Queues;
use crate::peer::postings::{Delay, PostingsAnswer, PostingsQuery};

/// Every queued send must have been loaded into `queues`.
pub fn answer(
    query: &PostingsQuery,
    outbox: &Outbox,
    queues: &Queues,
    tables: &mut Tables,
) -> Result<PostingsAnswer, Damaged> {
    let layout = tables.layout()?.clone();
    // Sends to these slots may be in the child's queue, although this shard still owns them.
    let rerouted = tables.get(&SplittingKey)?;
    let rerouted = rerouted.filter(|it| matches!(it.phase, Phase::Rerouting { .. }));
    let is_here = |entity: &&Entity| {
        let slot = Slot::of(entity, layout.routes.roots());
        layout.owns_slot(slot) && rerouted.as_ref().is_none_or(|it| !it.moving.contains(slot))
    };
    let entities: Vec<_> = query.entities.iter().filter(is_here).cloned().collect();

    let names: Set<_> = query.entities.iter().map(Entity::as_str).collect();
    let route = |name: &&str| layout.routes.shard_of_name(name.as_bytes());
    let mut leaving = Vec::new();
    for to in names.iter().map(route).collect::<BTreeSet<_>>() {
        let Some(stream) = tables.get(&OutboundKey(to))? else { continue };
        let mut first = stream.acknowledged.max(outbox.taken_ahead_of_log(to).unwrap_or(0));
        while let Some(Unacknowledged { batch, .. }) = tables.get(&BatchKey { to, first })? {
            first = batch.end();
            for send in ArrivingSend::all_in(&batch) {
                let ArrivingSend { id, sender, from, to, .. } = send?;
                if sender.is_posting && names.contains(from) && names.contains(to.as_str()) {
                    leaving.push((to, id, Delay::OnItsWay));
                }
            }
        }
    }
    let queued = queues.postings_between(&query.entities, &entities);
    let pending = query.sum_up(leaving).chain(query.sum_up(queued)).collect();
    Ok(PostingsAnswer { survey: query.survey, entities, pending })
}
