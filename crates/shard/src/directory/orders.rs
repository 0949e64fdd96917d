//! Keeps an operator's change from being undone, by one that comes late or by a forced recovery.

use twinrun_proto::Timestamp;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::order::{Order, Policies, Revision, Revisions, Setting, Subject};
use twinrun_proto::proof::Statement;
use twinrun_proto::version::Version;
use twinrun_proto::view::{Change, OTHER_SERVICES, View};
use twinrun_proto::{Name, Seal, Sealed, ShardId};

use super::{apply, builds, hold, quarantine};

/// How many subjects have a revision of their own, apart from policies. An order on such a subject
/// is refused if it has been on its way for this many changes to others.
const RECENT_SUBJECTS: usize = 64;

/// As [`apply`], for a change that comes from the log.
pub fn apply_logged(
    view: &mut View,
    change: &Change,
    at: Timestamp,
) -> Result<AdminAnswer, String> {
    if view.protocol < Version::REVISIONS {
        return apply(view, change, at).map(|()| AdminAnswer::Done);
    }
    match change {
        Change::Order(sealed) => {
            let order = sealed
                .clone()
                .open()
                .ok_or("the order was damaged on its way: repeat the command")?;
            obey(view, &order, at)?;
        }
        Change::Nothing => {}
        _ => return apply_for_node(view, change, at).map(|()| AdminAnswer::Done),
    }
    Ok(AdminAnswer::Policies(Sealed::new(Policies::of(view))))
}

fn obey(view: &mut View, order: &Order, at: Timestamp) -> Result<(), String> {
    let Order { change, history, issued_at } = order;
    if *history != view.history {
        return Err("the order is for another cluster".into());
    }
    let mut subjects = subjects(view, change).ok_or("an operator cannot make this change")?;
    if *issued_at < view.added.revisions.recovered_at {
        return Err("the directory has been recovered since this command was issued: repeat the \
                    command if you still want it"
            .into());
    }
    let mut changed = view.clone();
    apply(&mut changed, change, at)?;
    let inherited = subjects.iter().filter_map(|subject| default_of(view, subject));
    let loss = subjects.iter().any(is_reset_by_loss).then_some(Subject::Loss);
    let mut affected = subjects.iter().cloned().chain(inherited).chain(loss);
    match affected.find(|subject| revision_of(&view.added.revisions, subject) > *issued_at) {
        // This is a repeat, or somebody else wanted the same.
        Some(_) if changed == *view => {}
        Some(subject) => {
            return Err(format!(
                "{subject} has changed since this command was issued: look at it, and repeat the \
                 command if you still want it"
            ));
        }
        // An order that changes nothing still overtakes the earlier ones that are on their way.
        None => {
            if let Change::EditService(name, _) = change {
                inherit_pause(view, &mut changed.added.revisions, name);
            }
            subjects.extend(new_declaration(view, &changed, change));
            revise(&mut changed.added.revisions, subjects, at);
            *view = changed;
        }
    }
    Ok(())
}

/// The directory no longer knows which orders have been overtaken, so it takes all for that.
pub fn note_recovery(revisions: &mut Revisions, at: Timestamp) {
    revise(revisions, Vec::new(), at);
    revisions.recovered_at = revisions.latest;
}

/// Takes back from a shard the changes of policy that a forced recovery has lost.
pub fn reinstate(view: &mut View, sealed: &Sealed<(Seal, Policies)>) -> Result<(), String> {
    let (seen, logged) = sealed.clone().open().ok_or("the policies were damaged on their way")?;
    // A leader with another view may only be behind, or may be part of a rehearsal.
    if view.added.recoveries == 0 || seen != Statement::seal(view) {
        return Err("the directory has lost no policy that this leader can know of".into());
    }
    Policies::of(view).merged_with(&logged).apply_to(view);
    // Restarts may since have deployed another build, and those raise no revision.
    builds::replace_if_deserted(view);
    Ok(())
}

/// What a node reports can overtake an order too: an old release must not end a new quarantine.
fn apply_for_node(view: &mut View, change: &Change, at: Timestamp) -> Result<(), String> {
    let mut overtaken = Vec::new();
    match change {
        Change::Strike(evidence) => {
            let machine = evidence.accused.machine;
            let (was_quarantined, alarm) = (view.is_quarantined(machine), view.alarm.clone());
            apply(view, change, at)?;
            let is_sentenced = view.is_quarantined(machine) && !was_quarantined;
            overtaken.extend(is_sentenced.then_some(Subject::Machine(machine)));
            overtaken.extend((alarm.is_none() && view.alarm.is_some()).then_some(Subject::Alarm));
        }
        Change::Join(node) => {
            let subject = Subject::Node(node.name.clone());
            let was_removed = !view.nodes.contains_key(&node.id())
                && view.added.revisions.recent.contains_key(&subject);
            apply(view, change, at)?;
            overtaken.extend(was_removed.then_some(subject));
        }
        // A shard's leader asks for splits too.
        Change::Split { .. } => apply(view, change, at)?,
        _ if subjects(view, change).is_some() => {
            return Err("an operator's change must come as a sealed order".into());
        }
        _ => apply(view, change, at)?,
    }
    if !overtaken.is_empty() {
        revise(&mut view.added.revisions, overtaken, at);
    }
    Ok(())
}

/// `None` for a change that only nodes make.
fn subjects(view: &View, change: &Change) -> Option<Vec<Subject>> {
    use Change::*;
    let of_service = |name: &Name, setting| Subject::Service(name.clone(), setting);
    let mut subjects = match change {
        EditService(name, edit) => edit.settings().map(|it| of_service(name, it)).collect(),
        SetService(name, _) => {
            let all = [Setting::Pause, Setting::Deduplication, Setting::Rate, Setting::InFlight];
            all.map(|it| of_service(name, it)).into()
        }
        PauseHandler { name, .. } => vec![Subject::Handler(name.clone())],
        Remove(name) | Drain { keeper: name, .. } => vec![Subject::Node(name.clone())],
        Quarantine { machine, .. } | Release { machine } => {
            Vec::from_iter(quarantine::find_machine(view, machine).map(Subject::Machine))
        }
        EditRetention(edit) => edit.subjects().collect(),
        SetSendQuota(_) => vec![Subject::SendQuota],
        ClearAlarm => vec![Subject::Alarm],
        ActivateBuild(_) | TryBuild(_) | RollBack(_) | Force(..) => vec![Subject::Builds],
        Split { .. } | CancelSplit(_) => vec![Subject::Splits],
        // The version only rises, so this undoes nothing.
        FinishUpgrade(_) => Vec::new(),
        // It names the epoch on which it was decided, so it overtakes nothing.
        Resize { at, .. } if at.shard == ShardId::DIRECTORY => Vec::new(),
        // Its subjects are those of any hold.
        NoteLoss => Vec::new(),
        Join(_)
        | Strike(_)
        | Remand(_)
        | FinishSplit(_)
        | DropSplit(_)
        | Move { .. }
        | Resize { .. }
        | Settle(_)
        | Prefer { .. }
        | EndCancellation { .. }
        | Order(_)
        | Reinstate(_)
        | Nothing => return None,
    };
    if hold::is_begun_by(view, change) {
        subjects.extend(hold::subjects(view));
    }
    Some(subjects)
}

fn is_reset_by_loss(subject: &Subject) -> bool {
    matches!(subject, Subject::Service(_, Setting::Deduplication) | Subject::Retention)
}

/// Any change of a window begins another declaration, even a longer one.
fn new_declaration(before: &View, after: &View, change: &Change) -> Option<Subject> {
    let (Change::EditService(name, _) | Change::SetService(name, _)) = change else { return None };
    let window = |view: &View| view.policy(name).deduplicates_for_s;
    (after.protocol >= Version::NAMED_DECLARATIONS && window(before) != window(after))
        .then(|| Subject::Declaration(name.clone()))
}

/// A service with no policy of its own is paused along with all such others.
fn default_of(view: &View, subject: &Subject) -> Option<Subject> {
    matches!(subject, Subject::Service(name, Setting::Pause) if !view.services.contains_key(name))
        .then(|| Subject::Service(OTHER_SERVICES.into(), Setting::Pause))
}

/// A service's first policy copies the pause of all others, so it takes that pause's revision too.
fn inherit_pause(before: &View, revisions: &mut Revisions, service: &Name) {
    let own = Subject::Service(service.clone(), Setting::Pause);
    let inherited = default_of(before, &own).map_or(0, |it| revision_of(revisions, &it));
    if inherited > revision_of(revisions, &own) {
        revisions.recent.insert(own, inherited);
    }
}

fn revision_of(revisions: &Revisions, subject: &Subject) -> Revision {
    let unlisted = if subject.is_of_policy() { 0 } else { revisions.of_others };
    revisions.recent.get(subject).copied().unwrap_or(unlisted)
}

fn revise(revisions: &mut Revisions, subjects: Vec<Subject>, at: Timestamp) {
    let Revisions { latest, recent, of_others, .. } = revisions;
    *latest = at.0.max(latest.saturating_add(1));
    recent.extend(subjects.into_iter().map(|subject| (subject, *latest)));
    let others = recent.iter().filter(|(subject, _)| !subject.is_of_policy());
    if others.clone().count() > RECENT_SUBJECTS {
        *of_others = others.map(|(_, revision)| *revision).fold(*latest, Revision::min);
        recent.retain(|subject, revision| subject.is_of_policy() || revision > of_others);
    }
}
