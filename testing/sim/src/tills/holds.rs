//! Kills each order that may lose commits at each of its steps, with each kind of work in flight. The bank
//! must get nothing until an operator resumes it.

use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use twinrun_client::calls::Destination;
use twinrun_client::{Answer, Question};
use twinrun_keeper::recovery::{CallSearch, Leaders};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, ShardAsk};
use twinrun_proto::atomic::search::{SearchAsk, SearchId};
use twinrun_proto::order::{self, Policies};
use twinrun_proto::retention::RetentionEdit;
use twinrun_proto::slots::Slot;
use twinrun_proto::view::Change;
use twinrun_proto::{Sealed, ShardId};

use super::handlers::{CALLS, Order, Till};
use super::{SECOND, Shop, name, till};
use crate::errands::Task;
use crate::workload::PATIENT;
use crate::{Cluster, Image};

/// A timer that is due this late is not taken for work that may have run already.
const LATE: Duration = Duration::from_secs(25);

/// An operator's command, which is killed once it has taken so many steps.
struct Command<'a> {
    cluster: &'a mut Cluster,
    steps_left: usize,
}

impl Command<'_> {
    fn step(&mut self) -> Result<(), String> {
        self.steps_left = self.steps_left.checked_sub(1).ok_or("the command is killed")?;
        Ok(())
    }

    fn ask_directory(&mut self, change: Change) -> Result<Policies, String> {
        let ask = (Destination::Leader(ShardId::DIRECTORY), AdminAsk::Directory(change));
        match self.cluster.ask_all(vec![ask]).and_then(|mut answers| answers.pop()) {
            Some(AdminAnswer::Policies(sealed)) => Ok(sealed.open().expect("nothing damages it")),
            other => panic!("the directory answers {other:?}"),
        }
    }

    fn change_policy(&mut self, change: Change) -> Result<(), String> {
        self.step()?;
        let Policies { history, revision: issued_at, .. } = self.ask_directory(Change::Nothing)?;
        let order = Sealed::new(order::Order { change, history, issued_at });
        let policies = self.ask_directory(Change::Order(Box::new(order)))?;
        for shard in (0..self.cluster.shard_count()).map(ShardId) {
            self.step()?;
            let log = ShardAsk::LogPolicies(Sealed::new(policies.clone()));
            self.cluster.ask_past(shard, log).expect("every shard serves");
        }
        Ok(())
    }

    fn recover(&mut self) -> Result<(), String> {
        self.cluster.run_for(2 * SECOND);
        for shard in Vec::from_iter(self.cluster.newest_view().placement.keys().copied()) {
            self.step()?;
            self.cluster.recover_shards(&[shard]).expect("every keeper answers");
        }
        assert!(self.cluster.run_until(20 * SECOND, Cluster::has_formed));
        let (id, shards) = (SearchId(self.cluster.world.now.0), self.cluster.shard_count());
        let mut search = CallSearch::new(&mut *self, id, shards);
        match pin!(search.run()).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(found) => found.map(drop),
            Poll::Pending => unreachable!("the simulator's questions return with their answers"),
        }
    }

    fn call_disks_moved(&mut self) -> Result<(), String> {
        for keeper in self.cluster.keepers() {
            self.step()?;
            self.cluster.declare_moved(keeper);
        }
        Ok(())
    }

    /// A keeper whose restore has not finished does not start.
    fn restore(&mut self) -> Result<(), String> {
        for keeper in self.cluster.keepers() {
            self.step()?;
            self.cluster.restart(keeper);
        }
        Ok(())
    }

    fn turn_archive_off(&mut self) -> Result<(), String> {
        let edit = RetentionEdit { archive: Some(false), ..RetentionEdit::default() };
        self.change_policy(Change::EditRetention(edit))
    }
}

impl Leaders for &mut Command<'_> {
    async fn ask(&mut self, shard: ShardId, ask: ShardAsk) -> Result<AdminAnswer, String> {
        // To be killed between two questions that change nothing is to be killed at the next step.
        if let ShardAsk::CallSearch(ask) = &ask
            && let Some(SearchAsk::Step(..)) = ask.clone().open()
        {
            self.step()?;
        }
        self.cluster.ask_past(shard, ask).ok_or_else(|| "no answer".into())
    }

    async fn note_loss(&mut self) -> Result<(), String> {
        self.change_policy(Change::NoteLoss)
    }

    async fn sleep(&mut self, time: Duration) {
        self.cluster.run_for(time);
    }
}

impl Shop {
    /// Atomic calls, sends, outcome handlers, timers and inline effects, each of which leads to a payout.
    fn start_every_kind_of_work(&mut self, span: Duration) {
        for delay in [SECOND, LATE].into_iter().flat_map(|it| [it; 2 * CALLS.len()]) {
            let id = self.orders.len();
            let order = Order { id, run: 0, from: name(id), to: name(id + 1), delay };
            self.call(&order, span);
            self.orders.push(order);
        }
        let inline = self.cluster.new_errand(Task::Wire, PATIENT);
        self.cluster.submit(span / 2, inline);
    }

    /// The work is cut off at all of its stages.
    fn replace_disks(&mut self, replace: fn(usize, Image) -> Image) {
        self.start_every_kind_of_work(SECOND / 50);
        self.cluster.run_for(SECOND / 50);
        let keepers = self.cluster.keepers();
        keepers.iter().for_each(|keeper| self.cluster.cut_power(*keeper));
        for (nth, keeper) in keepers.into_iter().enumerate() {
            self.cluster.swap_disk(keeper, replace(nth, self.cluster.image(keeper)));
            self.cluster.restart(keeper);
        }
    }

    fn lose_all_disks_but_one(&mut self) {
        self.replace_disks(|nth, disk| if nth == 0 { disk } else { Image::default() });
    }
}

fn open() -> Shop {
    let mut shop = Shop::open(0);
    shop.cluster.run_for(3 * SECOND);
    shop
}

/// `prepare` leaves the cluster in need of the order, and sending nothing.
fn kill_at_each_step(prepare: fn(&mut Shop), order: fn(&mut Command) -> Result<(), String>) {
    for steps in 0.. {
        let mut shop = open();
        prepare(&mut shop);
        // The workers still send what they had been given.
        shop.cluster.run_for(SECOND / 2);
        let sent = shop.cluster.bank_requests();
        let ended = order(&mut Command { cluster: &mut shop.cluster, steps_left: steps });
        shop.start_every_kind_of_work(LATE);
        shop.cluster.run_for(LATE + SECOND);
        assert_eq!(shop.cluster.bank_requests(), sent, "it pays when killed after {steps} steps");
        match ended {
            Err(why) => assert!(why.ends_with("the command is killed"), "{why}"),
            Ok(()) => {
                shop.cluster.set_bank_paused(false);
                assert!(shop.cluster.run_until(5 * SECOND, |it| it.bank_requests() > sent));
                return;
            }
        }
    }
}

#[test]
fn recover_holds_every_effect_wherever_it_is_killed() {
    kill_at_each_step(Shop::lose_all_disks_but_one, |command| command.recover());
}

#[test]
fn restore_holds_every_effect_wherever_it_is_killed() {
    let fill_disks = |shop: &mut Shop| {
        shop.start_every_kind_of_work(SECOND / 50);
        shop.cluster.run_for(SECOND / 100);
        assert!(shop.cluster.back_up_and_restore());
        shop.cluster.keepers().into_iter().for_each(|keeper| shop.cluster.kill(keeper));
    };
    kill_at_each_step(fill_disks, |command| command.restore());
}

#[test]
fn disk_moved_holds_every_effect_wherever_it_is_killed() {
    kill_at_each_step(
        |shop| shop.replace_disks(|_, disk| disk.copied()),
        |command| command.call_disks_moved().and_then(|()| command.recover()),
    );
}

#[test]
fn no_archive_holds_every_effect_wherever_it_is_killed() {
    let await_archive = |shop: &mut Shop| {
        shop.cluster.log_archive_policy(true);
        shop.start_every_kind_of_work(SECOND / 50);
    };
    kill_at_each_step(await_archive, |command| command.turn_archive_off());
}

#[test]
fn a_recovered_shard_has_the_services_paused_although_its_command_is_killed() {
    let mut shop = open();
    shop.lose_all_disks_but_one();
    shop.cluster.run_for(2 * SECOND);
    shop.cluster.recover_all().unwrap();
    let is_held = |it: &Cluster| it.views().all(|view| view.are_all_services_paused());
    assert!(shop.cluster.run_until(20 * SECOND, is_held));
}

#[test]
fn the_child_of_a_recovered_shard_runs_nothing_before_the_search_either() {
    let mut shop = open();
    let order = Order { id: 4, run: 0, from: name(0), to: name(1), delay: LATE };
    assert_eq!(CALLS[order.id], "schedule");
    shop.call(&order, Duration::ZERO);
    shop.cluster.run_for(SECOND);
    let keepers = shop.cluster.keepers().try_into().unwrap();
    shop.lose_two_disks(keepers);
    let Shop { mut cluster, .. } = shop;
    cluster.recover_all().unwrap();
    assert!(cluster.run_until(20 * SECOND, Cluster::has_formed));

    let payer = till(&order.from);
    cluster.split(cluster.newest_view().shard_of(&payer), Slot::of(&payer, 2).offset);
    assert!(cluster.run_until(10 * SECOND, |it| it.newest_view().shard_of(&payer) == ShardId(2)));
    let debits = |cluster: &mut Cluster| match cluster
        .ask(PATIENT, [Question::Read(payer.clone())])
        .remove(0)
    {
        Ok(Answer::State(Some(it))) => {
            serde_json::from_slice::<Till>(&it.value).unwrap().lines.len()
        }
        other => panic!("{other:?}"),
    };
    cluster.run_for(LATE);
    assert_eq!(debits(&mut cluster), 0, "the timer has fired");
    cluster.hold_and_search().unwrap();
    cluster.run_for(SECOND);
    assert_eq!(debits(&mut cluster), 1);
}
