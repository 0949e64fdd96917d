//! Idempotency keys that release 0.1 stored with spaces round them.

use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::Conclusion;
use twinrun_proto::request::{Origin, Request};
use twinrun_proto::{InvocationId, Name};

use crate::context::{Context, Halt, ensure};
use crate::keys::is_suspended;
use crate::tables::Tables;

/// The spellings under which release 0.1 may have stored a key that now arrives without its spaces.
///
/// Proxies and some HTTP clients drop the spaces round a header's value. IDs are hashes, so they cannot
/// be searched, and each spelling costs every new invocation a lookup. These are the likely slips.
pub fn paddings_of(key: &str) -> impl Iterator<Item = Name> {
    let paddings = [("", " "), (" ", ""), (" ", " "), ("", "  "), ("  ", "")];
    paddings.into_iter().map(move |(before, after)| [before, key, after].into_iter().collect())
}

impl Tables {
    /// How this very request ended, if it was made under the key `padded`.
    pub fn conclusion_under(
        &mut self,
        padded: &Name,
        Request { subject, handler, body, .. }: &Request,
    ) -> Result<Option<Conclusion>, Damaged> {
        let entity = &subject.entity;
        let seal =
            || Request::seal_of(entity, &Origin::Client { key: padded.clone() }, handler, body);
        let found = self.conclusion(InvocationId::of(entity, padded))?;
        Ok(found.filter(|it| it.request == seal()))
    }
}

pub(crate) fn unpad(cx: &mut Context, request: &Request, padded: &Name) -> Result<(), Halt> {
    let subject = &request.subject;
    let is_padding = subject.idempotency_key().is_some_and(|it| it == padded.trim_matches(' '));
    ensure(request.is_intact() && is_padding, "a damaged request")?;
    ensure(cx.layout().owns(&subject.entity), "another shard's entity")?;
    let stored = cx.tables.conclusion_under(padded, request)?;
    let stored = stored.ok_or(Halt::Void("a repeat of no invocation"))?;
    let (entity, id) = (&subject.entity, subject.id());
    if cx.tables.conclusion(id)?.is_none() && !is_suspended(cx, entity, id)? {
        cx.tables.insert_conclusion(
            entity,
            id,
            &Conclusion { request: subject.seal, ..stored },
            None,
        );
    }
    Ok(())
}
