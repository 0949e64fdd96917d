//! Holds what clients saw of the purses to their closing states.

use std::collections::BTreeMap;

use twinrun_proto::proof::End;
use twinrun_proto::{Moment, Name};

use super::handlers::{Purse, Written};
use super::{JAR, Purses, Snapshot};
use crate::Failure;

type Closing<'a> = BTreeMap<&'a Name, &'a Purse>;

pub fn check(record: &Purses, closing: &Snapshot) -> Result<(), Failure> {
    let closing: Closing = closing.purses.iter().map(|(key, purse)| (key, purse)).collect();
    record.reads.iter().try_for_each(|read| check_read(read, &closing))?;
    check_orders(record, &closing)?;
    check_thanks(&closing)?;
    check_serializable(record, &closing)
}

pub(super) fn ensure(
    holds: bool,
    check: &str,
    detail: impl FnOnce() -> String,
) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(Failure::new(check, detail())) }
}

/// No read shows half of an order, or anything that did not last.
fn check_read(read: &Snapshot, closing: &Closing) -> Result<(), Failure> {
    let total: i64 = read.purses.iter().map(|(_, purse)| purse.balance).sum();
    ensure(total == 0 || !read.is_of_all, "Total", || {
        format!("the purses hold {total} in {read:?}")
    })?;
    let fees: i64 = read.purses.iter().map(|(_, purse)| purse.fees).sum();
    let has_jar = read.purses.iter().any(|(key, _)| key.starts_with(JAR));
    ensure(fees == 0 || !has_jar, "Total", || format!("{fees} fees are on their way in {read:?}"))?;
    read.purses.iter().try_for_each(|(key, purse)| {
        let is_kept = closing[key].lines.starts_with(&purse.lines);
        ensure(is_kept, "Atomicity", || format!("{key} was read as {purse:?}, which did not last"))
    })
}

/// The lines of an order are exactly those that its caller was told of, and they add up to nothing.
fn check_orders(record: &Purses, closing: &Closing) -> Result<(), Failure> {
    let mut found = vec![(0, Written::new()); record.orders.len()];
    for (key, purse) in closing {
        for (index, line) in purse.lines.iter().enumerate() {
            found[line.order].0 += line.change;
            found[line.order].1.push(((*key).clone(), index));
        }
    }
    for (order, (total, lines)) in record.orders.iter().zip(found) {
        let returned = &closing[&order.leg.to].returned;
        let returns = returned.iter().filter(|it| **it == order.leg.order).count();
        let is_as_told = match &order.end {
            Some((_, End::Committed { .. })) if order.is_posted => {
                let ends = lines.iter().filter(|(key, _)| *key == order.leg.to).count() + returns;
                ends == 1 && (returns == 0 || lines.is_empty())
            }
            Some((_, End::Committed { result, .. })) => {
                let mut told: Written = serde_json::from_slice(result).unwrap_or_default();
                told.sort();
                told == lines
            }
            Some((_, End::Cancelled)) if !order.is_cancelled => false,
            Some((_, End::Failed { message })) if message == super::EXPIRED && !order.is_listed => {
                false
            }
            Some((_, End::Failed { message })) if message.contains("call") => false,
            _ => lines.is_empty() && returns == 0,
        };
        let detail = || format!("{order:?} has left {lines:?}, which add up to {total}");
        ensure(is_as_told && total == 0, "Atomicity", detail)?;
    }
    Ok(())
}

/// A part's send runs once if the part has committed, and otherwise never.
fn check_thanks(closing: &Closing) -> Result<(), Failure> {
    closing.iter().try_for_each(|(key, purse)| {
        let due = purse.lines.iter().filter(|line| line.sends_thanks).map(|line| line.order);
        // A send that is parked gives up its place, so their order is not compared.
        let (mut due, mut run): (Vec<_>, _) = (due.collect(), purse.thanks.clone());
        due.sort_unstable();
        run.sort_unstable();
        ensure(due == run, "Atomicity", || format!("{key} has wrong sends: {purse:?}"))
    })
}

/// The orders and the reads have one sequence that fits every purse's lines, and real time too.
fn check_serializable(record: &Purses, closing: &Closing) -> Result<(), Failure> {
    // The nodes are the orders and then the reads. Each lists those that must come after it.
    let mut later = vec![Vec::new(); record.orders.len() + record.reads.len()];
    for lines in closing.values().flat_map(|purse| purse.lines.windows(2)) {
        later[lines[0].order].extend(Some(lines[1].order).filter(|it| *it != lines[0].order));
    }
    for (node, read) in (record.orders.len()..).zip(&record.reads) {
        for (key, seen) in &read.purses {
            seen.lines.last().inspect(|line| later[line.order].push(node));
            later[node].extend(closing[key].lines.get(seen.lines.len()).map(|line| line.order));
        }
    }
    let of_orders = record.orders.iter().map(|order| match order.end {
        Some((answered, _)) if !order.is_posted => (order.sent, answered),
        _ => (order.sent, Moment::NEVER),
    });
    let spans: Vec<_> =
        of_orders.chain(record.reads.iter().map(|it| (it.sent, it.answered))).collect();
    for (later, (_, answered)) in later.iter_mut().zip(&spans) {
        later.extend((0..spans.len()).filter(|node| spans[*node].0 > *answered));
    }
    let stuck = behind_cycles(&later);
    let describe = |node: &usize| match node.checked_sub(record.orders.len()) {
        None => format!("order {node}"),
        Some(read) => format!("read {read}"),
    };
    let nodes = || stuck.iter().take(12).map(describe).collect::<Vec<_>>();
    ensure(stuck.is_empty(), "Serializability", || {
        format!("there is a cycle at or before {:?}", nodes())
    })
}

/// The nodes that Kahn's algorithm cannot put in order.
fn behind_cycles(later: &[Vec<usize>]) -> Vec<usize> {
    let mut earlier = vec![0; later.len()];
    later.iter().flatten().for_each(|node| earlier[*node] += 1);
    let mut free: Vec<_> = (0..later.len()).filter(|node| earlier[*node] == 0).collect();
    while let Some(node) = free.pop() {
        for &next in &later[node] {
            earlier[next] -= 1;
            free.extend((earlier[next] == 0).then_some(next));
        }
    }
    (0..later.len()).filter(|node| earlier[*node] > 0).collect()
}
