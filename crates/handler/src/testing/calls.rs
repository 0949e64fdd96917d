//! Atomic calls in the kit: it lends states to a handler, and commits all the parts of its outcome.

use twinrun_proto::atomic::{EntityState, Joint, Loans, Part, Wanted};
use twinrun_proto::codec;
use twinrun_proto::limits::BORROWED_BYTES;
use twinrun_proto::outcome::{Ending, Outcome};
use twinrun_proto::tape::Tape;

use super::{Rejection, TestKit};

impl TestKit {
    /// The tape for the next run of a handler that lacked states on this one.
    pub(super) fn lend(&self, wanted: Wanted, mut tape: Tape) -> Result<Tape, Rejection> {
        let state = |entity| EntityState { record: self.records.get(&entity).cloned(), entity };
        let loans =
            Loans { states: wanted.entities.into_iter().map(state).collect(), paused: Vec::new() };
        let records = loans.states.iter().filter_map(|loan| loan.record.as_ref());
        if records.map(|record| record.value.len()).sum::<usize>() > BORROWED_BYTES {
            let why =
                format!("the called entities' states pass the limit of {BORROWED_BYTES} bytes");
            return Err(Rejection::Refused(why));
        }
        tape.events.truncate(tape.prelude_len());
        loans.put_on(&mut tape);
        Ok(tape)
    }

    /// Commits the callees' parts, and gives the caller's own ending.
    pub(super) fn commit_callees(&mut self, Joint { parts, own, .. }: Joint) -> Ending {
        for part in &parts {
            let Ending::Commit(commit) = self.open(part) else {
                unreachable!("only the calls that commit are parts");
            };
            self.commit(&part.subject, commit, &[]);
        }
        self.open(&own)
    }

    /// Keeps a part's index entries, and gives its ending.
    fn open(&mut self, part: &Part) -> Ending {
        let outcome: Outcome = codec::decode(&part.outcome).expect("an engine made it");
        if let Ending::Commit(commit) = &outcome.ending {
            self.keep_entries(&part.subject.entity, &commit.record, &outcome.index_entries());
        }
        outcome.ending
    }
}
