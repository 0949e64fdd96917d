//! The change feed has every commit once, each account's in order, and rebuilds every balance.

use foldhash::HashMap;

use crate::{Answer, Check, FeedCommit, History, Report, State};

/// What a consumer makes of the feed: for each account, every version from the first on.
pub struct Rebuilt<'a>(HashMap<&'a str, Vec<Version>>);

#[derive(Clone, Copy)]
pub struct Version {
    /// The place of its commit in the feed.
    pub commit: usize,
    balance: i64,
}

impl Rebuilt<'_> {
    /// The first is version 1.
    pub fn versions(&self, account: &str) -> &[Version] {
        self.0.get(account).map_or(&[], Vec::as_slice)
    }

    fn latest(&self, account: &str) -> State {
        let versions = self.versions(account);
        State {
            version: versions.len() as u64,
            balance: versions.last().map_or(0, |it| it.balance),
        }
    }

    fn has(&self, account: &str, State { version, balance }: State) -> bool {
        let Some(nth) = (version as usize).checked_sub(1) else { return balance == 0 };
        self.versions(account).get(nth).is_some_and(|it| it.balance == balance)
    }
}

/// `None` if the feed is wrong, because it then says nothing about the order of commits.
pub fn check<'a>(
    history: &History,
    feed: &'a [FeedCommit],
    report: &mut Report,
) -> Option<Rebuilt<'a>> {
    let rebuilt = rebuild(feed, report)?;
    for (account, closing) in &history.closing {
        if let latest = rebuilt.latest(account)
            && latest != *closing
        {
            let detail =
                format_args!("the feed ends at {latest:?}, and the account at {closing:?}");
            report.fail(Check::Feed, account, detail);
        }
    }
    let replies = history.calls.iter().filter_map(|call| match &call.answer {
        Answer::Committed { commit, .. } => Some((&call.account, commit.state)),
        _ => None,
    });
    let reads = history.reads.iter().map(|read| (&read.account, read.state));
    let snapshots = history.snapshots.iter().flat_map(|it| &it.states).map(|it| (&it.0, it.1));
    for (account, state) in replies.chain(reads).chain(snapshots) {
        if !rebuilt.has(account, state) {
            let detail = format_args!("a client saw {state:?}, which is not in the feed");
            report.fail(Check::Feed, account, detail);
        }
    }
    (!report.failures.contains_key(&Check::Feed)).then_some(rebuilt)
}

fn rebuild<'a>(feed: &'a [FeedCommit], report: &mut Report) -> Option<Rebuilt<'a>> {
    let mut rebuilt = Rebuilt(HashMap::default());
    for (place, commit) in feed.iter().enumerate() {
        let before = rebuilt.latest(&commit.account);
        let balance = commit.events.iter().try_fold(before.balance, |balance, event| {
            balance.checked_add(event.amount).filter(|sum| *sum == event.balance)
        });
        let Some(balance) = balance.filter(|_| commit.version == before.version + 1) else {
            let detail = format_args!("{commit:?} does not follow from {before:?}");
            report.fail(Check::Feed, &commit.account, detail);
            return None;
        };
        rebuilt.0.entry(&commit.account).or_default().push(Version { commit: place, balance });
    }
    Some(rebuilt)
}
