//! Converts divergence reports.

use twinrun_proto::difference::Difference;
use twinrun_proto::divergence::{Cause, Divergence, DivergenceId};
use twinrun_proto::worker::{Replay, Step};
use twinrun_released::divergence as released;

use super::{effects, sends, unchanged, view};

pub fn report(old: released::Divergence) -> Divergence {
    let difference = |released::Difference { place, values }| Difference { place, values };
    Divergence {
        id: DivergenceId(old.id),
        at: old.at,
        entity: old.entity,
        handler: old.handler,
        idempotency_key: old.idempotency_key,
        build: old.build,
        crew: old.crew,
        field: old.field.map(difference),
        call: old.call.map(difference),
        cause: cause(old.cause),
        similar: old.similar,
        replay: old.replay.and_then(replay).map(Box::new),
    }
}

fn cause(old: released::Cause) -> Cause {
    use released::Cause as Old;

    match old {
        Old::Pending => Cause::Undecided("the keeper stopped before the replays ended".into()),
        Old::Machine { worker, repeated } => Cause::Machine { worker, repeated },
        Old::Handler => Cause::Handler,
        Old::Keeper(keeper) => Cause::Keeper(keeper),
        Old::Deployment => Cause::Deployment,
        Old::Undecided(why) => Cause::Undecided(why),
    }
}

/// `None` if the request fails its seal, as when that was the cause of the divergence.
fn replay(old: released::Replay) -> Option<Replay> {
    let (request, tape) = (sends::request(old.request).ok()?, effects::tape(old.tape));
    let step = Step { request, tape, resumed: old.resumed };
    let record = old.record.as_ref().map(unchanged);
    Some(Replay { attempt: view::attempt(old.attempt), record, step })
}
