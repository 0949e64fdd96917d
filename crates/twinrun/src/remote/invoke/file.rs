//! Runs the rows of a file, many at once, and reports how each has ended.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};

use futures_util::{StreamExt, stream};
use twinrun_client::{Client, Entity};
use twinrun_http::Problem;

use super::rows::Row;
use crate::remote::bulk::{AT_ONCE, Bulk, showing};
use crate::remote::output::{Output, remark};

struct Run {
    bulk: Bulk,
    in_order: bool,
    is_stopped: Cell<bool>,
    /// Those with a row that a later run may yet commit. A row that needs it would be declined for good.
    unsettled: RefCell<HashSet<Entity>>,
}

pub async fn run(
    rows: &[Row],
    in_order: bool,
    client: Client,
    output: Output,
) -> anyhow::Result<()> {
    let (is_stopped, unsettled) = Default::default();
    let run = Run { bulk: Bulk::new(client, output), in_order, is_stopped, unsettled };
    let progress = || format!("{} of {} rows: {}", run.bulk.ended(), rows.len(), run.bulk.tally());
    showing(progress, run.all(rows)).await;
    run.conclude(rows.len())
}

/// An entity's rows share a round until their handler changes, so a withdrawal follows its deposit.
fn rounds(rows: &[Row]) -> Vec<Vec<&Row>> {
    let (mut rounds, mut latest) = (Vec::<Vec<_>>::new(), HashMap::new());
    for row in rows {
        let request = row.invocation.request();
        let (round, handler) = latest.entry(request.entity()).or_insert((0, request.handler()));
        *round += usize::from(std::mem::replace(handler, request.handler()) != request.handler());
        rounds.resize_with(rounds.len().max(*round + 1), Vec::new);
        rounds[*round].push(row);
    }
    rounds
}

impl Run {
    async fn all(&self, rows: &[Row]) {
        let (rounds, at_once) =
            if self.in_order { (vec![rows.iter().collect()], 1) } else { (rounds(rows), AT_ONCE) };
        for mut round in rounds {
            round
                .retain(|row| !self.unsettled.borrow().contains(row.invocation.request().entity()));
            // Silence ends only a round, as its last rows may be those of entities that are held up.
            self.bulk.begin_round();
            let rows = stream::iter(round.into_iter().filter(|row| {
                let is_sent = !self.is_stopped.get() && !self.bulk.is_shut_out();
                if !is_sent {
                    self.unsettled.borrow_mut().insert(row.invocation.request().entity().clone());
                }
                is_sent
            }));
            // Tokio's own budget would make the rows that have ended look unready, again and again.
            tokio::task::unconstrained(rows.for_each_concurrent(at_once, |row| self.one(row)))
                .await;
        }
    }

    async fn one(&self, Row { line, invocation }: &Row) {
        let ended = self.bulk.invoke(invocation).await;
        if ended.as_ref().is_err_and(|error| !error.is_final()) {
            self.unsettled.borrow_mut().insert(invocation.request().entity().clone());
            self.is_stopped.set(self.in_order);
        }
        self.bulk.note(Some(*line), invocation, ended);
    }

    fn conclude(&self, rows: usize) -> anyhow::Result<()> {
        let mut summary = format!("{rows} rows: {}", self.bulk.tally());
        if let unsent @ 1.. = rows - self.bulk.ended() {
            summary += &format!(", {unsent} not sent");
        }
        let Some(code) = self.bulk.failure() else {
            remark(&summary);
            return Ok(());
        };
        if !self.unsettled.borrow().is_empty() {
            summary += ". Run the file again with the same keys: no row commits twice";
        }
        Err(Problem::new(code, summary).into())
    }
}
