//! Invocations that compete, in an order that the kit's seed picks.

use std::collections::BTreeSet;

use rand::Rng;
use twinrun_proto::Timestamp;
use twinrun_proto::request::Origin;

use super::{Due, Rejection, TestKit, Value};

impl TestKit {
    /// Invokes all of these as if their clients had sent them at the same instant, and gives their
    /// results in the same order. Each is an entity, a handler and an input.
    ///
    /// The seed picks the order in which they run, and in which the sends, effects and outcomes that
    /// follow fall between them. As on a cluster, nothing comes between the parts of an atomic call,
    /// and the sends from one entity to another keep their order.
    pub fn interleave<'a>(
        &mut self,
        invocations: impl IntoIterator<Item = (&'a str, &'a str, Value)>,
    ) -> Vec<Result<Value, Rejection>> {
        let request = |(entity, handler, input)| self.client_request(entity, handler, input);
        let mut waiting: Vec<_> = invocations.into_iter().map(request).enumerate().collect();
        let mut results = vec![None; waiting.len()];
        while let ready = self.ready()
            && let choices @ 1.. = ready.len() + waiting.len()
        {
            let choice = self.rng.random_range(0..choices);
            if let Some(place) = ready.get(choice) {
                let due = self.agenda.remove(place).expect("it is on the agenda");
                self.carry_out(due);
            } else {
                let (nth, request) = waiting.swap_remove(choice - ready.len());
                results[nth] = Some(self.run(&request));
            }
        }
        results.into_iter().flatten().collect()
    }

    /// The places on the agenda of all that is due, and is not behind a send of the same two entities.
    fn ready(&self) -> Vec<(Timestamp, u64)> {
        let mut pairs = BTreeSet::new();
        let due = self.agenda.range(..=(self.now(), u64::MAX)).filter(|(_, due)| {
            let Due::Send(request) = due else { return true };
            let Origin::Send { position, .. } = request.subject.origin else { return true };
            pairs.insert((self.senders.get(&position), &request.subject.entity))
        });
        due.map(|(place, _)| *place).collect()
    }
}
