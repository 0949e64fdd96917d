//! Finds what release 0.1 stored under an idempotency key with spaces round it, which every
//! interface now drops. Invoking, recalling and cancelling all look under the same spellings.

use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::{Entity, InvocationId, Name};
use twinrun_shard::entry::Item;
use twinrun_shard::{Tables, paddings_of};

use super::context::Context;
use super::questions::{out_of_reach, still_running};
use super::queues::Queues;
use crate::asker::Asker;
use crate::env::Env;

/// The key with spaces round it under which release 0.1 began this request, if it did.
#[inline]
pub fn of_request(
    env: &Env,
    request: &EncodedRequest,
    queues: &Queues,
    tables: &mut Tables,
) -> Result<Option<Name>, Damaged> {
    if !env.view.beginning.may_have_padded_keys() {
        return Ok(None);
    }
    for padded in request.idempotency_key().into_iter().flat_map(|key| spellings(env, key)) {
        let id = InvocationId::of(request.entity(), &padded);
        if queues.open.contains(id)
            || tables.size_of(&id)? > 0
                && tables.conclusion_under(&padded, &request.decode())?.is_some()
        {
            return Ok(Some(padded));
        }
    }
    Ok(None)
}

/// What [`of_request`] will look up.
pub fn ids(env: &Env, request: &EncodedRequest) -> impl Iterator<Item = KeyId> {
    let padded = request.idempotency_key().into_iter().flat_map(|key| spellings(env, key));
    padded.map(|padded| KeyId::of(request.entity(), &padded))
}

/// Answers a recall or a cancellation whose key is used only under another spelling, and says
/// whether it did.
pub fn answer(
    cx: &mut Context,
    asker: Asker,
    is_limited: bool,
    entity: &Entity,
    key: &str,
) -> Result<bool, Damaged> {
    let plain = KeyId::of(entity, key);
    for padded in spellings(cx.env, key) {
        let spelt @ KeyId { id, .. } = KeyId::of(entity, &padded);
        let is_open = cx.queues.open.contains(id);
        if !is_open && cx.tables.conclusion(entity, spelt)?.is_none() {
            continue;
        }
        if cx.queues.open.contains(plain.id) || cx.tables.conclusion(entity, plain)?.is_some() {
            break;
        } else if is_limited {
            cx.out.reply(asker, out_of_reach());
        } else if is_open {
            cx.out.reply(asker, still_running());
        } else {
            let item = Item::RecallPadded { entity: entity.clone(), padded };
            cx.proposal.ask(cx.env, (asker, cx.tables.size_of(&id)?), item, cx.out);
        }
        return Ok(true);
    }
    Ok(false)
}

/// A key that comes with spaces of its own is spelt exactly.
fn spellings(env: &Env, key: &str) -> impl Iterator<Item = Name> {
    let may_be_padded = env.view.beginning.may_have_padded_keys() && key.trim_matches(' ') == key;
    may_be_padded.then(|| paddings_of(key)).into_iter().flatten()
}
