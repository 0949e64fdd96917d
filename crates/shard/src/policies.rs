//! Logs the operators' policies in a shard, so that each later leader of it has them.

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::disk::Damaged;
use twinrun_proto::order::Policies;
use twinrun_proto::version::Version;
use twinrun_proto::view::{OTHER_SERVICES, ServicePolicy};
use twinrun_proto::{Name, Sealed};

use crate::context::Context;
use crate::lost_keys;
use crate::rows::{ErasableKey, KeyWindow, PoliciesKey, UnbookedKey};

pub fn log(cx: &mut Context, sealed: Sealed<Policies>) -> Result<AdminAnswer, Damaged> {
    let Some(policies) = sealed.open() else {
        return Ok(AdminAnswer::Refused("the policies were damaged on their way".into()));
    };
    // A child inherits this row until it has its slots, which could replace it with an older one.
    if cx.layout().owned.is_none() {
        return Ok(AdminAnswer::Refused("this shard has no slots yet".into()));
    }
    let slot = cx.tables.open(&PoliciesKey)?;
    let merged = slot.row.iter().fold(policies, Policies::merged_with);
    let revision = merged.revision;
    let erasable = cx.tables.erasable()?;
    if merged.retention.erase_within_s > erasable.policy.erase_within_s
        && cx.entry.version >= Version::LASTING_ERASURES
    {
        let slot = cx.tables.open(&ErasableKey)?;
        cx.tables.replace(&slot, Some(&erasable.through(cx.entry.at)));
    }
    cx.tables.replace(&slot, Some(&merged));
    lost_keys::set_doubt(cx, merged.doubt_undated_keys())?;
    let mut unbooked = cx.tables.open(&UnbookedKey)?;
    if let Some(services) = &mut unbooked.row {
        services.retain(|name| is_still_unbooked(name, &merged));
        unbooked.row.take_if(|it| it.is_empty());
        cx.tables.save(&unbooked);
    }
    let window = KeyWindow { keep_s: merged.retention.keep_keys_s, ..cx.tables.key_window()? };
    cx.tables.set_key_window(window)?;
    Ok(AdminAnswer::PoliciesLogged { revision, shards: cx.layout().routes.count() })
}

/// Whether a new effect of this service may repeat one that the restored books still lack.
pub fn awaits_books(cx: &mut Context, service: &Name) -> Result<bool, Damaged> {
    let Some(unbooked) = cx.tables.get(&UnbookedKey)? else { return Ok(false) };
    if cx.entry.version < Version::ONE_HOLD {
        return Ok(unbooked.contains(service));
    }
    if unbooked.iter().any(|name| name == OTHER_SERVICES || name == service) {
        return Ok(true);
    }
    // Release 0.6 let a service be resumed before those that it named, and such a one pays on.
    let Some(Policies { services, .. }) = cx.tables.get(&PoliciesKey)? else { return Ok(true) };
    let unlisted = ServicePolicy::of_unlisted(&services);
    let is_held = |name: &Name| services.get(name).unwrap_or(&unlisted).paused_by_restore;
    // Until the first order the logged policies are the old cluster's, which show no resumption.
    let are_since_restore = unbooked.iter().all(is_held);
    Ok(is_held(service) || !are_since_restore)
}

/// The first resumption of any service shows that every conflict of the restore is closed. Up to release
/// 0.6 a restore named each service whose effects the books lacked, and only that one's resumption shows it.
fn is_still_unbooked(name: &str, policies: &Policies) -> bool {
    let is_held = |policy: &ServicePolicy| policy.paused_by_restore;
    match name {
        OTHER_SERVICES => policies.services.values().all(is_held),
        _ => policies.services.get(name).is_none_or(is_held),
    }
}
