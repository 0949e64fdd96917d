//! Indexes: dockets that are stamped in every way and by builds that differ, while the real client looks
//! them up.
//!
//! A docket lists the calls that have stamped it, so its last state gives the order of its commits. The
//! calls go on through disasters, after which the index must have just what the states have.

mod handlers;
mod judge;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use handlers::{Docket, INDEX, KIND, Order, SHELVES, Way, has_first_index, has_index};
use rand::Rng;
use tokio::time::Instant;
use twinrun_client::{Answer, Client, Error, IndexLookup, Invocation, Patience, Question};
use twinrun_handler::App;
use twinrun_proto::client::Sends;
use twinrun_proto::proof::End;
use twinrun_proto::{BuildId, Entity, Moment};

use self::judge::{Entry, Search, judge};
use crate::audit::{TIME_TO_FINISH, unfinished};
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::{Cluster, Failure};

/// These are never deleted.
const LASTING: usize = 16;
/// So many calls share each of the others.
const CALLS_PER_BRIEF: usize = 40;
/// Small, so that a lookup takes several pages.
const PAGE: u32 = 7;
/// A program's clock is no further than this behind the world's.
const CLOCK_LAG: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Dockets {
    calls: Vec<Call>,
    /// The first call since the last disaster.
    first_judged: usize,
    /// The lookups that have begun since then, as they end.
    searches: Rc<RefCell<Vec<Search>>>,
    has_just_succeeded: bool,
    are_clients_held: bool,
    has_had_other_indexes: bool,
}

#[derive(Debug)]
struct Call {
    order: Order,
    sent: Moment,
    /// When it was answered as committed, with all its sends.
    succeeded: Option<Moment>,
}

impl Dockets {
    /// Adds the handlers that this build has.
    pub fn register(&mut self, app: App, build: BuildId) -> App {
        self.has_had_other_indexes |= !has_first_index(build);
        handlers::register(app, build)
    }

    /// Nobody may hear from a cluster after the cut that will replace it, so no lookup that is open then counts.
    pub fn follow_hold(&mut self, are_clients_held: bool) {
        self.searches = Rc::new(self.searches.take().into());
        (self.are_clients_held, self.has_just_succeeded) = (are_clients_held, false);
    }

    pub fn note(&mut self, nth: usize, now: Moment, result: &Result<Answer, Error>) {
        if let Ok(Answer::Concluded(outcome)) = result
            && let (End::Committed { .. }, Sends::Committed) =
                (&outcome.conclusion.end, &outcome.sends)
        {
            (self.calls[nth].succeeded, self.has_just_succeeded) =
                (Some(now), !self.are_clients_held);
        }
    }

    fn count(&self) -> usize {
        LASTING + self.calls.len() / CALLS_PER_BRIEF + 1
    }
}

fn entity_of(docket: usize) -> Entity {
    Entity::new(KIND, &docket.to_string()).expect("the simulator's names are valid")
}

impl Search {
    /// Follows the pages to their end.
    async fn run(mut self, client: Client) -> Result<Self, Error> {
        let (began, mut cursor) = (Instant::now(), None);
        let lookup = IndexLookup::new(KIND, INDEX).prefix(Vec::from_iter(self.shelf)).limit(PAGE);
        let lookup = if self.is_descending { lookup.descending() } else { lookup };
        loop {
            let page = client.lookup(&lookup, cursor.as_deref()).await?;
            self.entries.extend(page.entries.iter().map(|it| {
                let [shelf, call] =
                    [0, 1].map(|at| it.values[at].get().parse().expect("it is a number"));
                Entry { shelf, call, docket: it.entity.key().into() }
            }));
            self.is_complete &= page.complete;
            cursor = page.next;
            if cursor.is_none() {
                return Ok(Self { ended: self.began + began.elapsed() + CLOCK_LAG, ..self });
            }
        }
    }
}

impl Cluster {
    /// Has `count` calls start at random times between these two from now.
    pub(crate) fn use_dockets(&mut self, count: usize, from: Duration, to: Duration) {
        for _ in 0..count {
            let (call, key) = (self.record.dockets.calls.len(), self.dated_key(0));
            let (brief, dice) = (self.record.dockets.count() - 1, &mut self.world.dice);
            let own = dice.random_range(0..LASTING);
            let other = (own + dice.random_range(1..LASTING)) % LASTING;
            let (docket, way) = match dice.random_ratio(1, 8) {
                true => (brief, pick(dice, &[Way::Stamp, Way::Call(other), Way::Delete])),
                false => {
                    let calls = [Way::Call(other), Way::Call(other), Way::Call(brief)];
                    (
                        own,
                        pick(
                            dice,
                            &[&calls[..], &[Way::Stamp, Way::Touch, Way::Send(other)]].concat(),
                        ),
                    )
                }
            };
            let order = Order { call, docket, way };
            let invocation = match way {
                Way::Delete => Invocation::of_deletion(entity_of(docket), &key),
                _ => Invocation::new(entity_of(docket), "File", &key, &order)
                    .expect("the simulator's requests are valid"),
            };
            let patience = Patience { wait: Duration::from_secs(3), insists: dice.random() };
            let after = from + (to - from).mul_f32(dice.random());
            self.record.dockets.calls.push(Call {
                order,
                sent: self.world.now + after,
                succeeded: None,
            });
            self.submit(
                after,
                Job { question: invocation.into(), patience, purpose: Purpose::Docket(call) },
            );
        }
    }

    /// A lookup is most likely to miss a write if it follows the answer at once.
    pub(crate) fn look_up_stamped_docket(&mut self) {
        if !std::mem::take(&mut self.record.dockets.has_just_succeeded) || self.world.happens(0.5) {
            return;
        }
        let shelf = self.world.happens(0.3).then(|| self.world.dice.random_range(0..SHELVES));
        let (search, searches) = (self.new_search(shelf), self.record.dockets.searches.clone());
        self.start_program(None, async move |client| {
            let ended = search.run(client).await;
            searches.borrow_mut().extend(ended);
        });
    }

    /// It begins just after all that has happened so far.
    fn new_search(&mut self, shelf: Option<usize>) -> Search {
        let (began, is_descending) = (Moment(self.world.now.0 + 1), self.world.dice.random());
        Search { shelf, is_descending, began, ended: began, entries: Vec::new(), is_complete: true }
    }

    /// The commits that a disaster has lost may have been found, so only what follows it is judged.
    pub(crate) fn check_dockets_after_disaster(&mut self) -> Result<(), Failure> {
        self.await_calls();
        let dockets = &mut self.record.dockets;
        (dockets.first_judged, dockets.searches) = (dockets.calls.len(), Rc::default());
        self.persist(self.world.now + TIME_TO_FINISH, Self::check_dockets)
    }

    pub(crate) fn check_dockets(&mut self) -> Result<(), Failure> {
        if self.record.dockets.calls.is_empty() {
            return Ok(());
        }
        self.await_calls();
        // The states come last, so that they have every stamp that these have found.
        let searches = self.record.dockets.searches.borrow().len();
        let states = self.last_stamps()?;
        let Dockets { calls, first_judged, searches: all, .. } = &self.record.dockets;
        let fault = all.borrow()[..searches].iter().find_map(|search| {
            let fault = judge(search, calls, *first_judged, &states).err()?;
            Some(Failure::new("Index", format!("{fault}: {search:?}")))
        });
        // No wait would mend it.
        fault.map_or(Ok(()), |it| Err(self.record.failure.get_or_insert(it).clone()))?;
        self.check_whole_index(&states)
    }

    /// `None` for a docket that is deleted.
    fn last_stamps(&mut self) -> Result<Vec<Option<Vec<usize>>>, Failure> {
        let dockets = 0..self.record.dockets.count();
        let stamps = |docket| Ok(self.last_state::<Docket>(entity_of(docket))?.map(|it| it.stamps));
        dockets.map(stamps).collect()
    }

    /// The index must have just what the states have. Only other builds' writes may call for a fill.
    fn check_whole_index(&mut self, states: &[Option<Vec<usize>>]) -> Result<(), Failure> {
        let mut expected =
            Vec::from_iter(states.iter().enumerate().filter_map(|(docket, stamps)| {
                let call = *stamps.as_ref()?.last()?;
                Some(Entry { shelf: handlers::shelf_of(call)?, call, docket: docket.to_string() })
            }));
        let (search, may_lack) = (self.new_search(None), self.record.dockets.has_had_other_indexes);
        let can_fill = self.newest_view().builds.active.is_some_and(has_index);
        // With no stamp, the client may have to ask workers for the index, and simulated ones do not tell.
        let is_unstamped = states.iter().flatten().all(Vec::is_empty);
        let found = match self.command(TIME_TO_FINISH, async move |client| search.run(client).await)
        {
            Some(Ok(found)) if found.is_complete => found,
            _ if is_unstamped || may_lack && !can_fill => return Ok(()),
            other => {
                if may_lack {
                    self.fill_index();
                }
                return Err(unfinished(other, "the index is incomplete"));
            }
        };
        expected.sort();
        if found.is_descending {
            expected.reverse();
        }
        let differs = || Failure::new("Index", format!("the states give {expected:?}: {found:?}"));
        if found.entries == expected { Ok(()) } else { Err(differs()) }
    }

    /// One at a time, as a small door would refuse the same ones in every round.
    fn fill_index(&mut self) {
        let key = self.dated_key(0);
        for docket in 0..self.record.dockets.count() {
            let rewrite = Invocation::of_rewrite(entity_of(docket), &key).ok();
            self.ask(PATIENT, rewrite.map(Question::from));
        }
    }
}
