//! Picks the rows that exports read. The store's own threads do the reading.
//!
//! Nothing is given out until a second pass over the same rows has found them to be the agreed ones.

use std::sync::Arc;

use twinrun_proto::disk::{Damaged, Row, Scan, Table, Task};
use twinrun_proto::listing::END_OF_OPENING;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::PendingSend;
use twinrun_proto::{Name, codec};

use crate::rows::{
    BatchKey, BookKey, InboundKey, LiveTimerKey, OutboundKey, Queued, QueuedKey, ReleasedKey,
    Timer, TimerKey,
};
use crate::sends::FiredTimers;
use crate::split::{LayoutKey, Phase, SplittingKey};
use crate::tables::Tables;

/// The rows that tell whether a cut is consistent, and what is on its way between shards.
const CUT_PREFIXES: [u8; 6] = [
    OutboundKey::PREFIX,
    InboundKey::PREFIX,
    ReleasedKey::PREFIX,
    BatchKey::PREFIX,
    LayoutKey::PREFIX,
    SplittingKey::PREFIX,
];

impl Tables {
    /// The agreed rows of an export, in two parts. The first has what is needed to check the cut and to
    /// finish its atomic calls, and ends with [`END_OF_OPENING`]. The second has the queued and delayed sends and the
    /// states of these types, of which there can be any number.
    pub fn scan_types(&mut self, types: &[Name]) -> Box<dyn Scan> {
        // A fired timer's send may then wait in the child, while the parent can still cancel it. Only the
        // reader has both shards' rows.
        let is_rerouting = self.is_rerouting();
        let opens_with = move |purpose| match purpose {
            Purpose::Timer(_) => is_rerouting,
            other => other == Purpose::Loan,
        };
        let is_in_opening = move |_, key: &[u8], row: &[u8]| match key.first() {
            // The reader reports a row that does not decode.
            Some(&QueuedKey::PREFIX) => queued_send(row).is_none_or(|it| opens_with(it.purpose)),
            Some(&LiveTimerKey::PREFIX) => is_rerouting,
            prefix => prefix.is_some_and(|it| CUT_PREFIXES.contains(it)),
        };
        let prefixes = Vec::from_iter(types.iter().map(|kind| format!("{kind}/")));
        let is_in_body = move |table, key: &[u8], row: &[u8]| {
            let is_wanted = |name: &[u8]| prefixes.iter().any(|it| name.starts_with(it.as_bytes()));
            let is_send_wanted = |PendingSend { from, to, purpose, .. }| {
                !purpose.is_step_of_call()
                    && [from, to].iter().any(|it| is_wanted(it.as_str().as_bytes()))
            };
            match (table, key.first()) {
                (Table::State, _) => is_wanted(key),
                _ if is_in_opening(table, key, row) => false,
                (_, Some(&QueuedKey::PREFIX)) => queued_send(row).is_some_and(is_send_wanted),
                (_, Some(&TimerKey::PREFIX)) => {
                    codec::decode(row).is_ok_and(|it: Timer| is_send_wanted(it.into_send()))
                }
                _ => false,
            }
        };
        let opening = self.store.scan_picked(&[Table::Metadata], Arc::new(is_in_opening));
        let body = self
            .store
            .scan_picked(&[Table::Metadata, Table::Ordered, Table::State], Arc::new(is_in_body));
        let (opening, body) = (self.without_shed_rows(opening), self.without_shed_rows(body));
        let check = Some(self.gather_checked(|timers: &mut FiredTimers, table, key, row| {
            if table == Table::Metadata {
                timers.note(key, row)
            }
        }));
        Box::new(ExportScan { check, timers: FiredTimers::default(), opening: Some(opening), body })
    }

    /// Whether this shard may be a half of a split whose sends go to one half, and run in the other.
    /// A row that is damaged fails the export's check.
    fn is_rerouting(&mut self) -> bool {
        let splitting = self.get_agreed(&SplittingKey).ok().flatten();
        splitting.is_some_and(|it| matches!(it.phase, Phase::Rerouting { .. }))
            || self.get_agreed(&LayoutKey).ok().flatten().is_some_and(|it| it.owned.is_none())
            || self.layout().is_ok_and(|it| it.owned.is_none())
    }
}

struct ExportScan {
    /// `None` once the rows have passed it.
    check: Option<Result<Box<dyn Task<FiredTimers>>, Damaged>>,
    /// What that check has gathered.
    timers: FiredTimers,
    opening: Option<Box<dyn Scan>>,
    body: Box<dyn Scan>,
}

impl ExportScan {
    fn is_cancelled_timer(&self, Row { table, key, value }: &Row) -> bool {
        match (table, key.first()) {
            (Table::Metadata, Some(&QueuedKey::PREFIX)) => {
                queued_send(value).is_some_and(|send| self.timers.is_cancelled(&send))
            }
            (Table::Ordered, _) => codec::decode(value).is_ok_and(|it| self.timers.is_unswept(&it)),
            _ => false,
        }
    }
}

impl Scan for ExportScan {
    fn next(&mut self, max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged> {
        if let Some(check) = &mut self.check {
            let Some(timers) = check.as_mut().map_err(|damage| damage.clone())?.poll()? else {
                return Ok(Some(Vec::new()));
            };
            (self.check, self.timers) = (None, timers);
        }
        let Some(opening) = &mut self.opening else {
            let mut rows = self.body.next(max_bytes)?;
            rows.iter_mut().for_each(|rows| rows.retain(|row| !self.is_cancelled_timer(row)));
            return Ok(rows);
        };
        let rows = opening.next(max_bytes)?;
        self.opening.take_if(|_| rows.is_none());
        Ok(rows.or_else(|| Some(self.timers.rows_for_streams().chain([END_OF_OPENING]).collect())))
    }
}

fn queued_send(row: &[u8]) -> Option<PendingSend> {
    codec::decode::<Queued>(row).ok().map(|it| it.send)
}
