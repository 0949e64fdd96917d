//! Entities that are deleted during the run, while coins are on their way from and to them.
//!
//! Each move takes a coin from one locker and gives it to another, or back. So all coins add up to
//! zero, whichever moves have run. Every input, event and reply holds its locker's secret.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};
use twinrun_client::{Answer, Error, Invocation, Patience, Question};
use twinrun_handler::author::{Bounced, Error as HandlerError, Result as Handled};
use twinrun_handler::{App, Context, State};
use twinrun_proto::proof::End;
use twinrun_proto::retention::{Retention, RetentionEdit};
use twinrun_proto::view::Change;
use twinrun_proto::{Entity, Moment, Name};

use crate::audit::unfinished;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::{Cluster, Failure};

/// It is never deleted, and gets the coins of those that are.
const VAULT: usize = 0;
const CALLS_PER_LOCKER: usize = 12;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Locker {
    coins: i64,
    secret: String,
}

impl State for Locker {
    const TYPE: &'static str = "locker";
}

#[derive(Serialize, Deserialize)]
struct Move {
    secret: String,
    to: String,
    by: Way,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Way {
    Send,
    Posting,
    Call,
    Timer,
    Decline,
}

async fn give(cx: Context<Locker>, Move { secret, to, by }: Move) -> Handled<String> {
    {
        let mut locker = cx.state().await;
        (locker.coins, locker.secret) = (locker.coins - 1, secret.clone());
    }
    match by {
        Way::Send => drop(cx.send(&to, take, 1).bounce(take_back)),
        Way::Posting => cx.post(&to, collect, 1),
        Way::Call => cx.call(&to, take, 1).await?,
        Way::Timer => drop(cx.send_after(Duration::from_millis(300), take, 1)),
        Way::Decline => return Err(HandlerError::decline(secret)),
    }
    cx.emit(&secret);
    Ok(secret)
}

async fn collect(cx: Context<Locker>, coins: i64) {
    cx.state().await.coins += coins;
}

async fn take(cx: Context<Locker>, coins: i64) -> Handled<()> {
    collect(cx, coins).await;
    Ok(())
}

async fn take_back(cx: Context<Locker>, bounced: Bounced<i64>) -> Handled<()> {
    take(cx, bounced.input).await
}

async fn empty(cx: Context<Locker>, (): ()) -> Handled<()> {
    cx.post(&VAULT.to_string(), collect, cx.state().await.coins);
    Ok(())
}

pub(crate) fn register(app: App) -> App {
    app.public("Give", give)
        .internal("Take", take)
        .bounce("TakeBack", take_back)
        .posting("Collect", collect)
        .deletion(empty)
}

#[derive(Default)]
pub(crate) struct Lockers {
    calls: Vec<Call>,
    /// When each locker's deletion was first acknowledged.
    deleted: BTreeMap<usize, Moment>,
    /// A locker that ran a call which was made after that.
    reopened: Option<usize>,
}

struct Call {
    locker: usize,
    key: Name,
    is_deletion: bool,
}

impl Lockers {
    pub fn note(
        &mut self,
        nth: usize,
        (sent, now): (Moment, Moment),
        result: Result<Answer, Error>,
    ) {
        let Call { locker, is_deletion, .. } = self.calls[nth];
        let Ok(Answer::Concluded(outcome)) = result else { return };
        let End::Committed { .. } = outcome.conclusion.end else { return };
        if is_deletion {
            self.deleted.entry(locker).or_insert(now);
        } else if self.deleted.get(&locker).is_some_and(|at| *at < sent) {
            self.reopened = Some(locker);
        }
    }
}

fn entity_of(locker: usize) -> Entity {
    Entity::new(Locker::TYPE, &locker.to_string()).expect("the simulator's names are valid")
}

fn secret_of(locker: usize) -> String {
    format!("secret-{locker}-of-a-locker")
}

fn wrong(detail: String) -> Failure {
    Failure::new("Deletion", detail)
}

impl Cluster {
    /// Has `count` calls start at random times between these two from now.
    pub(crate) fn use_lockers(&mut self, count: usize, from: Duration, to: Duration) {
        if self.record.lockers.calls.is_empty() {
            self.erase_soon();
        }
        for _ in 0..count {
            let nth = self.record.lockers.calls.len();
            let key =
                if self.world.happens(0.5) { self.dated_key(0) } else { format!("k{nth}").into() };
            let (newest, dice) = (nth / CALLS_PER_LOCKER + 3, &mut self.world.dice);
            let [locker, other] = [(); 2].map(|()| newest - dice.random_range(0..3));
            let is_deletion = dice.random_ratio(1, CALLS_PER_LOCKER as u32);
            let by = pick(dice, &[Way::Send, Way::Posting, Way::Call, Way::Timer, Way::Decline]);
            let input = Move { secret: secret_of(locker), to: other.to_string(), by };
            let invocation = match is_deletion {
                true => Invocation::of_deletion(entity_of(locker), &key),
                false => Invocation::new(entity_of(locker), "Give", &key, &input)
                    .expect("the simulator's requests are valid"),
            };
            let patience = Patience { wait: Duration::from_secs(3), insists: dice.random() };
            let (after, question) = (from + (to - from).mul_f32(dice.random()), invocation.into());
            self.record.lockers.calls.push(Call { locker, key, is_deletion });
            self.submit(after, Job { question, patience, purpose: Purpose::Locker(nth) });
        }
    }

    pub(crate) fn check_lockers(&mut self) -> Result<(), Failure> {
        let Lockers { calls, reopened, .. } = &self.record.lockers;
        let (count, is_restored) = (calls.len(), self.founding.beginning.is_backup());
        if count == 0 {
            return Ok(());
        } else if let Some(locker) = reopened.filter(|_| !is_restored) {
            return Err(wrong(format!("locker {locker} ran a call after its deletion")));
        }
        self.erase_soon_unless_ordered();
        self.await_calls();
        let reads = (0..=count / CALLS_PER_LOCKER + 3).map(|it| Question::Read(entity_of(it)));
        let (mut coins, mut deleted, mut stored) = (0, Vec::new(), Vec::new());
        for (locker, read) in self.ask(PATIENT, reads).into_iter().enumerate() {
            let Ok(Answer::State(record)) = read else {
                return Err(unfinished(read, "a locker cannot be read"));
            };
            stored.extend(record.iter().filter(|it| !it.is_tombstone()).map(|_| entity_of(locker)));
            if record.as_ref().is_some_and(|it| it.is_deleted()) {
                deleted.push(locker);
            } else if self.record.lockers.deleted.contains_key(&locker) && !is_restored {
                return Err(wrong(format!("locker {locker} is back")));
            }
            let state = twinrun_client::State::<Locker>::decode_if_any(record.as_ref());
            coins += state.map_err(|it| wrong(it.to_string()))?.map_or(0, |it| it.state.coins);
        }
        if coins != 0 {
            return Err(wrong(format!("the lockers' coins add up to {coins}")));
        }
        stored.sort_by(|a, b| a.as_str().cmp(b.as_str()));
        let listed = self.names(&format!("{}/", entity_of(0).kind()));
        if listed.as_ref() != Some(&stored) {
            return Err(wrong(format!("the lockers {stored:?} are listed as {listed:?}")));
        }
        self.check_erased(&deleted)
    }

    /// Says where any of these is still stored.
    pub(crate) fn find_on_disks(&self, secrets: &[String]) -> Option<String> {
        for keeper in self.keepers() {
            let drive = self.keepers[keeper.index()].drive.lock();
            for shard in drive.image.shards() {
                if let Some(found) = drive.image.find_any(shard, secrets) {
                    return Some(format!("shard {shard} on {keeper:?} still has {found}"));
                }
            }
        }
        None
    }

    fn check_erased(&mut self, deleted: &[usize]) -> Result<(), Failure> {
        let secrets = Vec::from_iter(deleted.iter().copied().map(secret_of));
        self.find_on_disks(&secrets).map_or(Ok(()), |found| Err(wrong(found)))?;
        let calls = self.record.lockers.calls.iter().filter(|it| deleted.contains(&it.locker));
        let recall = |it: &Call| Question::Recall {
            entity: entity_of(it.locker),
            key: it.key.clone(),
            reach: None,
        };
        let recalls = Vec::from_iter(calls.map(recall));
        let answers = format!("{:?}", self.ask(PATIENT, recalls));
        let given = secrets.iter().find(|secret| answers.contains(*secret));
        given.map_or(Ok(()), |secret| Err(wrong(format!("a recall gives {secret}"))))
    }

    pub(crate) fn erase_soon_unless_ordered(&mut self) {
        if self.newest_view().retention.erase_within_s != *Retention::ERASE_WITHIN_S.start() {
            self.erase_soon();
        }
    }

    pub(crate) fn erase_soon(&mut self) {
        let erase_within_s = Some(*Retention::ERASE_WITHIN_S.start());
        self.order(Change::EditRetention(RetentionEdit { erase_within_s, ..Default::default() }));
    }
}
