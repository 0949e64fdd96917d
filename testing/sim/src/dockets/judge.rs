//! Holds each lookup to the order of each docket's commits, and to the clients' clocks.

use twinrun_proto::Moment;

use super::Call;
use super::handlers::{Way, shelf_of};

/// All the pages of one lookup.
#[derive(Debug)]
pub struct Search {
    pub shelf: Option<usize>,
    pub is_descending: bool,
    pub began: Moment,
    pub ended: Moment,
    pub entries: Vec<Entry>,
    pub is_complete: bool,
}

/// They sort as the index has them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub shelf: usize,
    pub call: usize,
    pub docket: String,
}

/// `dockets` has each one's last stamps, or `None` if it is deleted. The answers to the calls before
/// `first` count for nothing, as a disaster may have undone them.
pub fn judge(
    search: &Search,
    calls: &[Call],
    first: usize,
    dockets: &[Option<Vec<usize>>],
) -> Result<(), String> {
    let Search { shelf, is_descending, began, ended, entries, is_complete } = search;
    let is_asked = |call| shelf_of(call).is_some_and(|it| shelf.is_none_or(|asked| it == asked));
    if !entries.is_sorted_by(|a, b| if *is_descending { a > b } else { a < b }) {
        return Err("its entries are out of order".into());
    } else if let Some(stray) =
        entries.iter().find(|it| !is_asked(it.call) || shelf_of(it.call) != Some(it.shelf))
    {
        return Err(format!("it has {stray:?}"));
    }
    let is_earlier =
        |call: usize| call >= first && calls[call].succeeded.is_some_and(|at| at < *began);
    for (docket, stamps) in dockets.iter().enumerate() {
        let name = docket.to_string();
        let mut found = entries.iter().filter(|it| it.docket == name).peekable();
        let Some(stamps) = stamps else {
            let deletes = |it: &Call| (it.order.docket, it.order.way) == (docket, Way::Delete);
            let deletion = calls.iter().find(|it| deletes(it) && is_earlier(it.order.call));
            match deletion.zip(found.next()) {
                Some((deletion, entry)) => {
                    return Err(format!("it has {entry:?} after {deletion:?}"));
                }
                None => continue,
            }
        };
        // The states that the docket can have been in during the lookup.
        let confirmed = stamps.iter().rposition(|it| is_earlier(*it));
        let begun = stamps.iter().take_while(|it| calls[**it].sent <= *ended).count();
        let possible = stamps.get(confirmed.unwrap_or(0)..begun).unwrap_or_default();
        let is_steady = matches!(possible, [only] if confirmed.is_some() && is_asked(*only));
        if *is_complete && is_steady && found.peek().is_none() {
            return Err(format!("it lacks docket {docket}, whose last stamp is {possible:?}"));
        } else if let Some(entry) = found.find(|it| !possible.contains(&it.call)) {
            return Err(format!(
                "it has {entry:?}, where the stamp is one of {possible:?} in {stamps:?}"
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dockets::handlers::Order;

    /// Calls 0 and 1 stamp docket 0, from 0 to 10 and from 20 to 30. Call 2 deletes docket 1 from 40 to 50.
    fn judged(began: u64, found: &[(usize, usize)], is_complete: bool) -> String {
        let call = |call: usize, docket, way| Call {
            order: Order { call, docket, way },
            sent: Moment(20 * call as u64),
            succeeded: Some(Moment(20 * call as u64 + 10)),
        };
        let calls = [call(0, 0, Way::Stamp), call(1, 0, Way::Stamp), call(2, 1, Way::Delete)];
        let entry =
            |&(docket, call): &(usize, _)| Entry { shelf: call, call, docket: docket.to_string() };
        let (began, ended, entries) =
            (Moment(began), Moment(began + 1), found.iter().map(entry).collect());
        let search =
            Search { shelf: None, is_descending: false, began, ended, entries, is_complete };
        judge(&search, &calls, 0, &[Some(vec![0, 1]), None]).err().unwrap_or_default()
    }

    #[test]
    fn a_lookup_may_show_either_state_only_while_a_write_is_open() {
        for (began, found) in [(5, &[][..]), (15, &[(0, 0)]), (25, &[(0, 0)]), (25, &[(0, 1)])] {
            assert_eq!(judged(began, found, true), "");
        }
        assert!(judged(35, &[(0, 0)], false).contains("is one of [1]"));
        assert!(judged(15, &[(0, 1)], true).contains("is one of [0]"));
    }

    #[test]
    fn a_gap_in_a_complete_index_a_deleted_entry_and_a_wrong_order_are_found() {
        assert_eq!(judged(35, &[], false), "");
        assert!(judged(35, &[], true).contains("lacks docket 0"));
        assert_eq!(judged(45, &[(1, 0), (0, 1)], true), "");
        assert!(judged(55, &[(1, 0), (0, 1)], true).contains("Delete"));
        assert!(judged(25, &[(0, 1), (0, 0)], true).contains("out of order"));
    }
}
