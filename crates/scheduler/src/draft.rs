//! A dispatch while it is being written.
//!
//! Each job is encoded as it is handed in, straight from the leader's requests and rows. Beside those
//! bytes the scheduler keeps only what it needs to judge the reports.

use twinrun_proto::ShardId;
use twinrun_proto::shared::SharedTable;
use twinrun_proto::worker::{Predecessor, Runs};

use crate::attempt::OpenRun;
use crate::queue::{Size, Work};
use crate::{Input, JobStep, Ticket};

#[derive(Default)]
pub struct Draft {
    pub encoded: Vec<u8>,
    pub tickets: Vec<Ticket>,
    /// Never `None` before it is dispatched.
    pub runs: Vec<Option<OpenRun>>,
    pub steps: Vec<JobStep>,
    /// Empty, or one for each run.
    pub predecessors: Vec<Predecessor>,
    /// That of all its jobs.
    pub shared: SharedTable,
}

impl Draft {
    pub fn add(
        &mut self,
        ticket: Ticket,
        input: Input,
        steps: impl ExactSizeIterator<Item = JobStep>,
    ) {
        let record = match input {
            Input::Record(record) => Some(record),
            Input::After(predecessor) => {
                self.predecessors.push(predecessor);
                None
            }
        };
        let first = self.steps.len();
        let place = Runs::put_start(record.unwrap_or_default(), steps.len(), &mut self.encoded);
        for step in steps {
            let resumed = step.resumed_on().is_some();
            Runs::put_step(step.request.bytes(), step.tape(), resumed, &mut self.encoded);
            self.steps.push(step);
        }
        self.runs.push(Some(OpenRun::new(first..self.steps.len(), record.map(|_| place))));
        self.tickets.push(ticket);
    }
}

impl Work for Draft {
    fn with_room_for(Size { jobs, steps, bytes }: Size) -> Self {
        Self {
            encoded: Vec::with_capacity(bytes),
            tickets: Vec::with_capacity(jobs),
            runs: Vec::with_capacity(jobs),
            steps: Vec::with_capacity(steps),
            ..Self::default()
        }
    }

    fn jobs(&self) -> usize {
        self.tickets.len()
    }

    fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.tickets.iter().copied()
    }

    fn steps(&self) -> usize {
        self.steps.len()
    }

    fn bytes(&self) -> usize {
        self.encoded.len()
    }

    fn cancel(&mut self, shard: ShardId) {
        if self.tickets.iter().all(|ticket| ticket.shard != shard) {
            return;
        }
        let Self { encoded, tickets, runs, steps, predecessors, shared } = std::mem::take(self);
        self.shared = shared;
        for (index, (ticket, run)) in tickets.into_iter().zip(runs.iter().flatten()).enumerate() {
            let record = || Input::Record(run.record(&encoded).unwrap_or_default());
            let input = predecessors.get(index).map_or_else(record, |it| Input::After(*it));
            if ticket.shard != shard {
                self.add(ticket, input, steps[run.steps()].iter().cloned());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::encoded_request::EncodedRequest;
    use twinrun_proto::outcome::AttemptId;

    use super::*;

    #[test]
    fn a_cancelled_shard_leaves_the_draft_that_the_others_would_have_written() {
        let draft = |shards: &[u16], is_chained: bool| {
            let mut draft = Draft::default();
            for &number in shards {
                let (shard, term, run) = (ShardId(number), 1, number.into());
                let entity = "account/ann".parse().unwrap();
                let request = EncodedRequest::of_call(entity, &number.to_string(), "pay", b"1");
                let steps = vec![JobStep { request, recording: None }; usize::from(number) + 1];
                let record = vec![7; 10 * usize::from(number)];
                let attempt = AttemptId { shard, term, number: 1 };
                let input = match is_chained {
                    true => Input::After(Predecessor { attempt, run }),
                    false => Input::Record(&record),
                };
                draft.add(Ticket { shard, term, number: 1 }, input, steps.into_iter());
            }
            draft
        };
        let columns = |Draft { encoded, tickets, runs, steps, predecessors, .. }| {
            let places = |run: &OpenRun| (run.steps(), run.record(&encoded).map(<[u8]>::to_vec));
            let places: Vec<_> = runs.iter().flatten().map(places).collect();
            let requests: Vec<_> = steps.into_iter().map(|step| step.request).collect();
            (encoded, tickets, places, requests, predecessors)
        };
        for is_chained in [false, true] {
            let mut cancelled = draft(&[1, 0, 1, 2], is_chained);
            cancelled.cancel(ShardId(1));
            assert_eq!(columns(cancelled), columns(draft(&[0, 2], is_chained)));
        }
    }
}
