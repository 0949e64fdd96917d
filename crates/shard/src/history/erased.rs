//! Erases commits in a page, and keeps the feed's cursors into that page valid.
//!
//! An erased commit keeps its place, and all but its cause and its events. A cursor's mark is a seal over
//! the page's first commits as they were written. So a page's first erased commit holds those seals in
//! the place of its events: one for the commits up to itself, and one for each later commit.

use twinrun_proto::deletion::ERASED;
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Seal, codec};

use super::page::Commit;
use super::reader::parse;

/// The commits of a page that have not been erased.
pub fn whole_commits(page: &[u8]) -> Result<impl Iterator<Item = Commit<'_>>, Damaged> {
    Ok(parse(page, usize::MAX)?.0.into_iter().filter(|commit| !commit.is_erased()))
}

/// Gives a full page with the commits that `is_due` picks erased.
pub fn erase(page: &[u8], is_due: impl Fn(&Commit) -> bool) -> Result<Vec<u8>, Damaged> {
    let (commits, mut erased, mut has_seals) = (parse(page, usize::MAX)?.0, Vec::new(), false);
    for (place, commit) in commits.iter().enumerate() {
        if !commit.is_erased() && !is_due(commit) {
            codec::encode_into(commit, &mut erased);
            continue;
        }
        let mut events = ERASED.to_vec();
        if !std::mem::replace(&mut has_seals, true) {
            for count in place + 1..=commits.len() {
                events.extend(seal_of_first(page, count)?.0.to_le_bytes());
            }
        }
        codec::encode_into(&Commit { cause: None, events: &events, ..commit.clone() }, &mut erased);
    }
    Ok(erased)
}

/// The seal of a page's first `count` commits, as they were written.
pub(super) fn seal_of_first(page: &[u8], count: usize) -> Result<Seal, Damaged> {
    let (commits, rest) = parse(page, count)?;
    let Some(first) = commits.iter().position(Commit::is_erased) else {
        return Ok(Seal::of_bytes(&page[..page.len() - rest.len()]));
    };
    let seal = commits[first].events[ERASED.len()..].as_chunks().0.get(commits.len() - 1 - first);
    seal.map(|it| Seal(u64::from_le_bytes(*it)))
        .ok_or_else(|| Damaged("an erased commit lacks its page's seals".into()))
}

impl Commit<'_> {
    fn is_erased(&self) -> bool {
        self.events.starts_with(ERASED)
    }
}
