//! Checks that the sends from one entity to another run in the order in which they were made.
//!
//! A desk deals numbered cards to piles, and each pile notes any card that comes out of turn.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_client::{Answer, Question};
use twinrun_handler::{App, Context, Result, State};
use twinrun_proto::{Entity, Name};

use super::handlers::{Desk, Poll, Slip, stamp};
use super::{DESKS, Errand, Task};
use crate::audit::unfinished;
use crate::plan::pick;
use crate::workload::PATIENT;
use crate::{Cluster, Failure, Trouble, marks};

const PILES: [&str; 2] = ["p0", "p1"];

#[derive(PartialEq, Serialize, Deserialize)]
struct Card {
    desk: Name,
    number: usize,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Pile {
    cards: usize,
    /// The highest card from each desk.
    top: BTreeMap<Name, usize>,
    /// The first card that came after a later one from its desk.
    overtaken: Option<Card>,
}

impl State for Pile {
    const TYPE: &'static str = "pile";
}

pub(super) fn register(app: App) -> App {
    app.public("Deal", deal).internal("place", place).internal("examine", examine)
}

/// Now and then it is more than one batch holds.
fn hand(slip: &Slip) -> usize {
    if slip.id % 41 == 7 { 300 } else { 2 + slip.id % 9 }
}

async fn deal(cx: Context<Desk>, slip: Slip) -> Result<()> {
    stamp(&cx, "Deal", &slip).await?;
    let mut desk = cx.state().await;
    for nth in 0..hand(&slip) {
        desk.dealt += 1;
        let (pile, card) = (PILES[nth / 3 % 2], Card { desk: cx.key().into(), number: desk.dealt });
        match nth {
            1 | 4 => cx.send(pile, examine, card),
            _ => cx.send(pile, place, card),
        };
    }
    Ok(())
}

async fn place(cx: Context<Pile>, card: Card) -> Result<()> {
    let mut pile = cx.state().await;
    pile.cards += 1;
    let top = pile.top.entry(card.desk.clone()).or_default();
    if *top < card.number {
        *top = card.number;
    } else {
        pile.overtaken.get_or_insert(card);
    }
    Ok(())
}

/// Its lookup is a prelude, which runs outside the pile's queue.
async fn examine(cx: Context<Pile>, card: Card) -> Result<()> {
    _ = cx.lookup(Poll(card.number)).await;
    place(cx, card).await
}

impl Cluster {
    /// Has clients ask for so many hands, evenly over this long.
    pub(crate) fn deal(&mut self, count: u32, span: Duration) {
        for nth in 0..count {
            let job = self.new_errand(Task::Deal, PATIENT);
            self.submit(span * nth / count, job);
        }
    }

    /// A desk or a pile.
    pub(crate) fn random_card_player(&mut self) -> Entity {
        let desks = DESKS.map(|key| (Desk::TYPE, key));
        let players = [&desks[..], &PILES.map(|key| (Pile::TYPE, key))].concat();
        let (kind, key) = pick(&mut self.world.dice, &players);
        Entity::new(kind, key).expect("its names are valid")
    }

    /// A send that the parent of a split must pass on can be overtaken by one that goes straight to the
    /// child. That is seldom seen, so any such send fails, unless a shard has gone back or computed wrongly.
    fn check_routes(&self) -> Result<(), Failure> {
        let excuses = [Trouble::KeeperCorruption, Trouble::Scribbling];
        let is_excused = marks::count_of(crate::runbook::FORCED_ELECTION)
            > self.record.lossless_elections
            || self.record.replays_recovery
            || self.founding.beginning.is_backup()
            || self.plan.troubles.iter().any(|it| excuses.contains(it));
        let late = "a send comes to a shard that its entity has left";
        // A shard that is recovered in the middle of a split has them parked, and parked sends step aside.
        let parked = match self.record.has_vouched_in_split {
            true => marks::count_of("a recovered shard passes a send on"),
            false => 0,
        };
        match marks::count_of(late) == parked || is_excused {
            true => Ok(()),
            false => Err(Failure::new("SendOrder", late.into())),
        }
    }

    pub(super) fn check_order(&mut self) -> Result<(), Failure> {
        self.check_routes()?;
        let is_dealt = |it: &&Errand| it.task == Task::Deal && !it.stamps().is_empty();
        let dealt: usize =
            self.record.errands.iter().filter(is_dealt).map(|it| hand(&it.slip)).sum();
        let piles = PILES.map(|key| Entity::new(Pile::TYPE, key).expect("its names are valid"));
        let (answers, mut placed) = (self.ask(PATIENT, piles.clone().map(Question::Read)), 0);
        for (entity, answer) in piles.iter().zip(answers) {
            let Ok(Answer::State(record)) = answer else {
                return Err(unfinished(answer, "a pile cannot be read"));
            };
            let pile = record.map(|record| serde_json::from_slice::<Pile>(&record.value));
            let pile = pile.transpose().map_err(|it| Failure::new("SendOrder", it.to_string()))?;
            let Pile { cards, overtaken, .. } = pile.unwrap_or_default();
            placed += cards;
            // A parked send steps aside.
            if let Some(Card { desk, number }) = overtaken.filter(|_| !marks::was_parked_at(entity))
            {
                let detail = format!("card {number} of desk {desk} was overtaken at {entity}");
                return Err(Failure::new("SendOrder", detail));
            }
        }
        match placed == dealt {
            true => Ok(()),
            false => {
                Err(Failure::new("Errands", format!("{dealt} cards are dealt and {placed} placed")))
            }
        }
    }
}
