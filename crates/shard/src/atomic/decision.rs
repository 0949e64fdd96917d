//! The turn that decides an atomic call, and the commit of each of its parts.

use twinrun_proto::atomic::loan::{Decided, HostedEnd, LoanStep, PartExtra};
use twinrun_proto::atomic::search::{CallId, Caller, Decision, Identity};
use twinrun_proto::atomic::{Joint, Part};
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::{Ending, Member, Outcome};
use twinrun_proto::proof::End;
use twinrun_proto::request::{Purpose, Record};
use twinrun_proto::version::Version;
use twinrun_proto::{BuildId, Entity, Seal, codec};

use crate::admitted::Admitted;
use crate::context::{Halt, ensure};
use crate::entry::Attestors;
use crate::in_place::CommitRef;
use crate::rows::{Borrowed, BorrowedKey};
use crate::shared;
use crate::tables::{Slot, Tables};
use crate::turns::{CommitLogs, Turns};

/// The rows of the borrowed entities that an invocation has read.
struct Loans(Vec<Slot<Borrowed>>);

impl Loans {
    /// Moves an entity's borrowed state on to a part's. `None` if it is not borrowed.
    fn write(&mut self, part: &Part, decision: &Decision) -> Option<Decided> {
        let mut rows = self.0.iter_mut().filter_map(|slot| slot.row.as_mut());
        let borrowed = rows.find(|row| row.state.entity == part.subject.entity)?;
        let base = Record::seal_of(borrowed.state.record.as_ref());
        borrowed.state.record = part.record().map(|record| record.to_record());
        Some(Decided { loan: borrowed.loan, base, decision: decision.clone() })
    }
}

impl<'e> Turns<'_, 'e> {
    /// Every copy has attested this outcome on the host's state, which has this version.
    pub fn decide(
        &mut self,
        logs: &mut CommitLogs,
        (admitted, version): (&Admitted<'e>, u64),
        joint: &Joint,
        Attestors { build, crew, .. }: &Attestors,
    ) -> Result<(), Halt> {
        let host = admitted.entity();
        let mut loans = self.open_loans(&host, &joint.read)?;
        if joint.own.record().is_none() {
            return Ok(self.reject(admitted, rejection(&joint.own)?)?);
        }
        check_commits(joint, (&host, version), &loans)?;
        let writes_shared = shared::note_call(self.cx, self.outbox, joint)?;

        let cause = admitted.cause(self.cx.entry.version);
        let send =
            admitted.send.as_ref().map(|it| it.send).filter(|it| it.purpose != Purpose::Hosted);
        let decision = Decision {
            at: self.cx.entry.at,
            parts: joint.parts.len() as u32 + 1,
            send: send.map(|it| (host.clone(), Caller::content_of_send(it.handler, it.body))),
        };
        // No two calls of one entry give their caller the same version.
        let (entry, own) = (self.cx.entry, &joint.own);
        let place = (&own.subject.entity, own.record().map(|record| record.version));
        let id = CallId(Seal::of(&(entry.shard, entry.term, entry.index, entry.at, place)));
        let call = &Identity { decision, id: (entry.version >= Version::CALL_IDS).then_some(id) };
        for part in &joint.parts {
            match loans.write(part, &call.decision) {
                Some(decided) => {
                    let ends = (host.clone(), part.subject.entity.clone());
                    let step = LoanStep::Commit(decided, part.clone(), *build, call.extras());
                    self.post_step(ends, &step, cause)?;
                }
                None => self.commit_to_host(logs, admitted, (part, call), *build)?,
            }
        }
        match loans.write(&joint.own, &call.decision) {
            Some(decided) => {
                let (own, mut extras) = (joint.own.clone(), call.extras());
                if writes_shared {
                    extras.set(PartExtra::WritesShared);
                }
                let end = HostedEnd::Committed(decided, own, *build, crew.clone(), extras);
                self.end_hosted(admitted, end)?
            }
            None => {
                self.cx.shared.ends_call = writes_shared;
                self.commit_part(logs, admitted, (&joint.own, call), (*build, crew))?
            }
        }
        loans.0.iter().for_each(|slot| self.cx.tables.save(slot));
        Ok(())
    }

    /// Commits a part to an entity of this shard, and ends whatever was admitted for it.
    pub(super) fn commit_part(
        &mut self,
        logs: &mut CommitLogs,
        admitted: &Admitted,
        (part, call): (&Part, &Identity),
        computed_by: (BuildId, &[Member]),
    ) -> Result<(), Halt> {
        let state = &mut self.cx.tables.state(admitted.subject.entity)?;
        let commit = &mut CommitRef::of(&part.outcome, self.arena).ok_or(Halt::Void(MALFORMED))?;
        commit.call = Some(call);
        self.commit(logs, admitted, state, commit, computed_by)
    }

    /// Commits a call that a hosted invocation has made to its host.
    fn commit_to_host(
        &mut self,
        logs: &mut CommitLogs,
        hosted: &Admitted<'e>,
        (part, call): (&Part, &Identity),
        build: BuildId,
    ) -> Result<(), Halt> {
        // It has an ID of its own, and the cause of the send that brought the invocation.
        let subject = self.borrow(&part.subject);
        let admitted =
            Admitted { subject, is_call_to_host: true, ..self.admit(hosted.subject, false)? };
        self.commit_part(logs, &admitted, (part, call), (build, &[]))
    }

    /// The leader put the borrowed states on the tape, so each replica compares them with its own.
    fn open_loans(&mut self, host: &Entity, read: &[(Entity, Seal)]) -> Result<Loans, Halt> {
        let mut slots = Vec::with_capacity(read.len());
        for (entity, seal) in read {
            let slot = self.cx.tables.open(&BorrowedKey { host, entity })?;
            let borrowed = slot.row.as_ref().map(|row| Record::seal_of(row.state.record.as_ref()));
            ensure(borrowed == Some(*seal), "a call on another state than the borrowed one")?;
            slots.push(slot);
        }
        Ok(Loans(slots))
    }
}

const MALFORMED: &str = "a malformed part";

fn rejection(own: &Part) -> Result<End, Halt> {
    match codec::decode::<Outcome>(&own.outcome).map(|outcome| outcome.ending) {
        Ok(Ending::Decline { reason }) => Ok(End::Declined { reason }),
        Ok(Ending::Fail { message }) => Ok(End::Failed { message }),
        _ => Err(Halt::Void(MALFORMED)),
    }
}

/// Checks all that the parts' own shards will check, as those can no longer refuse.
fn check_commits(joint: &Joint, host: (&Entity, u64), loans: &Loans) -> Result<(), Halt> {
    let borrowed = loans.0.iter().filter_map(|slot| Some(&slot.row.as_ref()?.state));
    let borrowed = borrowed.map(|it| (&it.entity, it.record.as_ref().map_or(0, |it| it.version)));
    let mut versions: Vec<_> = borrowed.chain([host]).collect();
    for part in joint.all_parts() {
        let (entity, record) = (&part.subject.entity, part.record().ok_or(Halt::Void(MALFORMED))?);
        let found = versions.iter_mut().find(|(it, _)| *it == entity);
        let (_, version) = found.ok_or(Halt::Void("a commit to an entity that was not read"))?;
        *version += 1;
        let is_intact = record.is_intact(Seal::of_bytes(entity.as_str().as_bytes()));
        ensure(is_intact && record.version == *version, "a part's record is out of turn")?;
    }
    Ok(())
}

/// Whether a part was computed on just the state that its entity has, and may still commit.
pub(super) fn follows_state(
    tables: &mut Tables,
    decided: &Decided,
    part: &Part,
) -> Result<bool, Damaged> {
    let entity = &part.subject.entity;
    Ok(Record::seal_of(tables.record(entity)?.as_ref()) == decided.base
        && tables.hold(entity)?.is_none()
        && !has_ended(tables, part)?)
}

/// A shard that has forgotten a delegation may have ended its invocation in another way.
pub(super) fn has_ended(tables: &mut Tables, Part { subject, .. }: &Part) -> Result<bool, Damaged> {
    Ok(subject.idempotency_key().is_some()
        && tables.conclusion(&subject.entity, subject.key_id())?.is_some())
}
