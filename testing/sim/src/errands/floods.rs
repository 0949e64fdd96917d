//! Work that would crowd out all other work if nothing limited it, and what an operator does about it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_client::calls::Patience;
use twinrun_client::{Error, Invocation, Query, Question};
use twinrun_handler::{App, Context, Outcome, Result, State};
use twinrun_ledger::BankPayout;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, Intervention, SendAction, ShardAsk};
use twinrun_proto::view::Change;
use twinrun_proto::{Entity, Sealed};

use crate::Cluster;
use crate::hosts::{Job, Purpose};
use crate::plan::pick;
use crate::workload::PATIENT;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Sack {
    sand: String,
}

impl State for Sack {
    const TYPE: &'static str = "sack";
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Bin {}

impl State for Bin {
    const TYPE: &'static str = "bin";
}

pub(super) fn register(app: App) -> App {
    app.public("spark", spark)
        .internal("double", double)
        .public("fill", fill)
        .public("pour", pour)
        .query("sift", async |_: Context<Sack>, bytes: usize| Ok(".".repeat(bytes)))
        .public("rearm", rearm)
        .public("ping", ping)
        .internal("pong", pong)
        .public("swell", swell)
        .public("echo", echo)
        .public("hoard", hoard)
        .public("branch", branch)
        .public("post_twice", post_twice)
        .posting("send_back", send_back)
        .public("call_twin", call_twin)
        .public("send_twice", send_twice)
        .public("call_and_send", call_and_send)
        .public("pay_twice", pay_twice)
        .outcome("pay_again", pay_again)
        .public("pay_in_turn", pay_in_turn)
        .outcome("pay_the_second", pay_the_second)
        .public("pay_and_breed", pay_and_breed)
        .public("breed", breed)
        .outcome("note_paid", note_paid)
        .public("settle_all", settle_all)
        .internal("settle", settle)
        .outcome("report_back", report_back)
        .public("line_up_soon", line_up_soon)
        .internal("line_up", line_up)
        .internal("pour_on", pour_on)
        .internal("fill_up", fill_up)
        .public("serve", serve)
        .internal("volley", volley)
        .public("fill_late_and_empty", fill_late_and_empty)
        .internal("fill_from", fill_from)
        .public("bill_all", bill_all)
        .internal("bill", bill)
        .public("charge_all", charge_all)
        .internal("charge", charge)
        .internal("charge", charge_bin)
        .public("fill_soon", fill_soon)
        .public("require_sand", require_sand)
        .public("doze", doze)
        .public("scatter", scatter)
        .internal("ponder", ponder)
        .public("lull", lull)
        .internal("stamp", stamp)
        .public("overrun", overrun)
        .public("ponder_and_doze", ponder_and_doze)
}

async fn spark(cx: Context<Sack>, (): ()) -> Result<()> {
    cx.send("1", double, 1);
    Ok(())
}

/// It never ends.
async fn double(cx: Context<Sack>, number: u32) -> Result<()> {
    for next in [2 * number % 1009, (2 * number + 1) % 1009] {
        cx.send(&next.to_string(), double, next);
    }
    Ok(())
}

/// A periodic timer that is set twice by mistake.
async fn rearm(cx: Context<Sack>, number: u32) -> Result<()> {
    for next in [2 * number % 1009, (2 * number + 1) % 1009] {
        cx.send(&next.to_string(), rearm, next).after(Duration::from_millis(1));
    }
    Ok(())
}

/// Each of these two sets ten timers for the other.
async fn ping(cx: Context<Sack>, (): ()) -> Result<()> {
    (0..10).for_each(|it| _ = cx.send(&it.to_string(), pong, ()).after(Duration::from_millis(1)));
    Ok(())
}

async fn pong(cx: Context<Sack>, (): ()) -> Result<()> {
    (0..10).for_each(|it| _ = cx.send(&it.to_string(), ping, ()).after(Duration::from_millis(1)));
    Ok(())
}

/// It never ends.
async fn swell(cx: Context<Sack>, sand: String) -> Result<()> {
    cx.send("1", swell, sand.clone());
    cx.send("2", swell, sand);
    Ok(())
}

/// It never ends.
async fn echo(cx: Context<Sack>, number: u32) -> Result<()> {
    let [now, later] = [2 * number % 1009, (2 * number + 1) % 1009];
    cx.send(&now.to_string(), echo, now);
    cx.send(&later.to_string(), echo, later).after(Duration::from_secs(1));
    Ok(())
}

/// Like [`echo`], but its timers are set far ahead.
async fn hoard(cx: Context<Sack>, (): ()) -> Result<()> {
    cx.send(cx.key(), hoard, ());
    cx.send(cx.key(), hoard, ()).after(Duration::from_secs(3600));
    Ok(())
}

/// It pays while its own sends double on its entity.
async fn pay_and_breed(cx: Context<Sack>, (): ()) -> Result<()> {
    let [payout, _] = two_payouts();
    cx.effect(payout, note_paid);
    cx.send(cx.key(), breed, ());
    Ok(())
}

async fn breed(cx: Context<Sack>, (): ()) -> Result<()> {
    (0..2).for_each(|_| _ = cx.send(cx.key(), breed, ()));
    Ok(())
}

async fn note_paid(_: Context<Sack>, _: Outcome<BankPayout>) -> Result<()> {
    Ok(())
}

/// It doubles by way of postings.
async fn post_twice(cx: Context<Sack>, (): ()) -> Result<()> {
    ["1", "2"].into_iter().for_each(|sack| cx.post(sack, send_back, ()));
    Ok(())
}

async fn send_back(cx: Context<Sack>, (): ()) {
    cx.send(cx.key(), post_twice, ());
}

/// It doubles by way of an atomic call.
async fn call_twin(cx: Context<Sack>, (): ()) -> Result<()> {
    Ok(cx.call("twin", send_twice, ()).await?)
}

async fn send_twice(cx: Context<Sack>, (): ()) -> Result<()> {
    ["1", "2"].into_iter().for_each(|sack| _ = cx.send(sack, call_twin, ()));
    Ok(())
}

async fn call_and_send(cx: Context<Sack>, callee: String) -> Result<()> {
    cx.call(&callee, pour, String::new()).await?;
    cx.send(&callee, pour, String::new());
    Ok(())
}

/// It doubles by way of effects' outcomes.
async fn pay_twice(cx: Context<Sack>, (): ()) -> Result<()> {
    two_payouts().into_iter().for_each(|payout| cx.effect(payout, pay_again));
    Ok(())
}

fn two_payouts() -> [BankPayout; 2] {
    ["first", "second"].map(|reference| {
        let (account, destination) = (Sack::TYPE.into(), "iban".into());
        let amount = 1.try_into().expect("it is positive");
        BankPayout { account, reference: reference.into(), amount, destination }
    })
}

async fn pay_again(cx: Context<Sack>, _: Outcome<BankPayout>) -> Result<()> {
    cx.send(cx.key(), pay_twice, ());
    Ok(())
}

/// The outcome of each of these payouts makes one more.
async fn pay_in_turn(cx: Context<Sack>, payouts: u64) -> Result<()> {
    let [first, _] = two_payouts();
    (0..payouts).for_each(|_| cx.effect(first.clone(), pay_the_second));
    Ok(())
}

async fn pay_the_second(cx: Context<Sack>, _: Outcome<BankPayout>) -> Result<()> {
    let [_, second] = two_payouts();
    cx.effect(second, note_paid);
    Ok(())
}

async fn settle_all(cx: Context<Sack>, sacks: usize) -> Result<()> {
    (0..sacks).for_each(|sack| {
        _ = cx.send(&sack.to_string(), settle, true).after(Duration::from_millis(1))
    });
    Ok(())
}

/// It has the cycle of [`pay_twice`], but pays nothing when an outcome reports back.
async fn settle(cx: Context<Sack>, is_due: bool) -> Result<()> {
    for payout in two_payouts().into_iter().filter(|_| is_due) {
        cx.effect(payout, report_back);
    }
    Ok(())
}

async fn report_back(cx: Context<Sack>, _: Outcome<BankPayout>) -> Result<()> {
    cx.send(cx.key(), settle, false);
    Ok(())
}

/// A tree of sends that ends.
async fn branch(cx: Context<Sack>, (number, depth): (u32, u32)) -> Result<()> {
    for next in [2 * number % 1009, (2 * number + 1) % 1009].into_iter().filter(|_| depth > 0) {
        cx.send(&next.to_string(), branch, (next, depth - 1));
    }
    Ok(())
}

/// No caller waits for that line, so it is held at half the quota.
async fn line_up_soon(cx: Context<Sack>, sends: Vec<(String, usize)>) -> Result<()> {
    cx.send(cx.key(), line_up, sends);
    Ok(())
}

/// Sends its own sack so many of each of these, in this order. None of them leads to a cycle.
async fn line_up(cx: Context<Sack>, sends: Vec<(String, usize)>) -> Result<()> {
    for name in sends.iter().flat_map(|(name, count)| std::iter::repeat_n(name, *count)) {
        match name.as_str() {
            "pour" => _ = cx.send(cx.key(), pour, String::new()),
            "fill" => _ = cx.send(cx.key(), fill, 0),
            "pour_on" => _ = cx.send(cx.key(), pour_on, 2),
            "pour_on_tenfold" => _ = cx.send(cx.key(), pour_on, 10),
            "fill_up" => _ = cx.send(cx.key(), fill_up, ()),
            _ => return Err(twinrun_handler::Error::decline("no such send")),
        }
    }
    Ok(())
}

async fn pour_on(cx: Context<Sack>, times: usize) -> Result<()> {
    (0..times).for_each(|_| _ = cx.send(cx.key(), pour, String::new()));
    Ok(())
}

async fn fill_up(cx: Context<Sack>, (): ()) -> Result<()> {
    (0..2).for_each(|_| _ = cx.send(cx.key(), fill, 0));
    Ok(())
}

/// These two double their sends for each other, each on one entity.
async fn serve(cx: Context<Sack>, other: String) -> Result<()> {
    (0..2).for_each(|_| _ = cx.send(&other, volley, cx.key().to_string()));
    Ok(())
}

async fn volley(cx: Context<Sack>, other: String) -> Result<()> {
    (0..2).for_each(|_| _ = cx.send(&other, serve, cx.key().to_string()));
    Ok(())
}

async fn fill_late_and_empty(cx: Context<Sack>, (): ()) -> Result<()> {
    cx.send("s0", fill_from, (cx.now() + Duration::from_millis(100)).0);
    cx.send("s0", fill, 0);
    Ok(())
}

async fn fill_from(cx: Context<Sack>, time: u64) -> Result<()> {
    if cx.now().0 < time {
        Err(twinrun_handler::Error::retry("not yet"))
    } else {
        fill(cx, 1).await
    }
}

async fn bill_all(cx: Context<Sack>, sacks: usize) -> Result<()> {
    for sack in 0..sacks {
        cx.send(&sack.to_string(), bill, ()).after(Duration::from_millis(1));
    }
    Ok(())
}

/// Its two sends make no more.
async fn bill(cx: Context<Sack>, (): ()) -> Result<()> {
    let _turn = cx.state().await;
    cx.sleep(Duration::from_millis(20)).await;
    cx.send("merchant", pour, String::new());
    cx.send("fee", pour, String::new());
    Ok(())
}

async fn charge_all(cx: Context<Sack>, sacks: usize) -> Result<()> {
    for sack in 0..sacks {
        cx.send(&sack.to_string(), charge, ()).after(Duration::from_millis(1));
    }
    Ok(())
}

/// Like [`bill`], but its sends go to a handler that has the same name.
async fn charge(cx: Context<Sack>, (): ()) -> Result<()> {
    let _turn = cx.state().await;
    cx.sleep(Duration::from_millis(20)).await;
    ["merchant", "fee"].into_iter().for_each(|bin| _ = cx.send(bin, charge_bin, ()));
    Ok(())
}

async fn charge_bin(_: Context<Bin>, (): ()) -> Result<()> {
    Ok(())
}

async fn fill_soon(cx: Context<Sack>, sack: usize) -> Result<()> {
    cx.send(&format!("s{sack}"), fill, 1).after(Duration::from_millis(100));
    Ok(())
}

async fn require_sand(cx: Context<Sack>, (): ()) -> Result<()> {
    let is_empty = cx.state().await.sand.is_empty();
    if is_empty { Err(twinrun_handler::Error::retry("it is empty")) } else { Ok(()) }
}

async fn doze(cx: Context<Sack>, seconds: u64) -> Result<()> {
    let _turn = cx.state().await;
    cx.sleep(Duration::from_secs(seconds)).await;
    Ok(())
}

async fn scatter(cx: Context<Sack>, sacks: usize) -> Result<()> {
    for sack in 0..sacks {
        cx.send(&sack.to_string(), ponder, ()).after(Duration::from_millis(1));
    }
    Ok(())
}

async fn lull(cx: Context<Sack>, sacks: usize) -> Result<()> {
    for sack in 0..sacks {
        cx.send(&sack.to_string(), doze, 20).after(Duration::from_millis(1));
    }
    Ok(())
}

/// Leaves another state at each attempt.
async fn stamp(cx: Context<Sack>, (): ()) -> Result<()> {
    let mut sack = cx.state().await;
    sack.sand = cx.now().0.to_string();
    Ok(())
}

/// Has sack 0 wait in its turn for longer than it may.
async fn overrun(cx: Context<Sack>, stamps: usize) -> Result<()> {
    (0..stamps).for_each(|_| _ = cx.send("s0", stamp, ()));
    cx.send("s0", doze, 100);
    Ok(())
}

/// Sends sack 0 a slow prelude, and behind it a slow turn.
async fn ponder_and_doze(cx: Context<Sack>, seconds: u64) -> Result<()> {
    cx.send("s0", ponder, ());
    cx.send("s0", doze, seconds);
    Ok(())
}

/// Its prelude is slow.
async fn ponder(cx: Context<Sack>, (): ()) -> Result<()> {
    cx.sleep(Duration::from_secs(3)).await;
    cx.state().await.sand.push('.');
    Ok(())
}

async fn fill(cx: Context<Sack>, bytes: usize) -> Result<()> {
    cx.state().await.sand = ".".repeat(bytes);
    Ok(())
}

async fn pour(_: Context<Sack>, _sand: String) -> Result<()> {
    Ok(())
}

impl Cluster {
    /// Starts a handler whose sends double at each hop. Pausing `sack/double` stops it.
    pub fn spark(&mut self) {
        self.ask_unheeded(on_sack(0, "spark", 0, &()));
    }

    /// The same with a delay at each hop.
    pub fn spark_timers(&mut self) {
        self.ask_unheeded(on_sack(0, "rearm", 0, &1));
    }

    /// Starts so many calls, each of which writes a state of this size to one of so many entities.
    pub fn fill_sacks(&mut self, calls: usize, entities: usize, bytes: usize) {
        let round = self.world.now.0 as usize;
        (0..calls).for_each(|nth| {
            self.ask_unheeded(on_sack(nth % entities, "fill", round + nth, &bytes))
        });
    }

    /// Starts a call of one of this module's handlers.
    pub fn start_on_sack(&mut self, sack: usize, handler: &str, input: &impl Serialize) {
        let key = self.new_key();
        self.ask_unheeded(on_sack(sack, handler, key, input));
    }

    pub fn is_served_on_sack(
        &mut self,
        sack: usize,
        handler: &str,
        input: &impl Serialize,
        within: Duration,
    ) -> bool {
        let call = on_sack(sack, handler, self.new_key(), input);
        self.ask(Patience::yielding(within), [call]).iter().all(|answer| answer.is_ok())
    }

    /// Makes so many calls at once with bodies of this size, and counts those refused as overloaded.
    pub fn pour_into_sacks(&mut self, calls: usize, bytes: usize) -> usize {
        let (sand, round) = (".".repeat(bytes), self.world.now.0 as usize);
        let calls = (0..calls).map(|nth| on_sack(nth, "pour", round + nth, &sand));
        let answers = self.ask(Patience::yielding(PATIENT.wait), calls);
        answers.iter().filter(|answer| matches!(answer, Err(Error::Overloaded))).count()
    }

    /// Starts so many queries on so many entities, whose results have this size.
    pub fn sift_sacks(&mut self, queries: usize, entities: usize, bytes: usize) {
        for nth in 0..queries {
            let query = Query::new(sack_of(nth % entities), "sift", &bytes);
            self.ask_unheeded(query.expect("its requests are valid").into());
        }
    }

    pub fn set_send_quota(&mut self, bytes: u64) {
        self.order(Change::SetSendQuota(twinrun_proto::quota::SendQuota { bytes }));
        assert!(self.run_until(Duration::from_secs(5), |it| it.is_confirmed("quota")));
    }

    pub fn set_handler_paused(&mut self, name: &str, is_paused: bool) {
        self.order(Change::PauseHandler { name: name.into(), is_paused });
    }

    /// Pauses a handler that sends or clients invoke, and returns its name.
    pub(crate) fn pause_some_handler(&mut self) -> &'static str {
        let names =
            ["account/credit", "account/transfer", "pile/place", "pile/examine", "desk/told"];
        let name = pick(&mut self.world.dice, &names);
        self.set_handler_paused(name, true);
        name
    }

    /// Orders every listed send to be discarded, and counts the orders that are obeyed.
    pub fn discard_parked_sends(&mut self) -> usize {
        let sends = self.parked_sends().unwrap_or_default();
        let answers = sends.into_iter().map(|send| self.intervene(send.id, SendAction::Discard));
        answers.filter(|answer| matches!(answer, Some(AdminAnswer::Done))).count()
    }

    /// Has every listed send tried again at once, whatever it is doing.
    pub(crate) fn retry_parked_sends(&mut self) {
        for send in self.parked_sends().unwrap_or_default() {
            let (id, (by, note)) = (send.id, Default::default());
            let order = Sealed::new(Intervention { id, action: SendAction::Retry, by, note });
            let ask = AdminAsk::Shard(id.stream.to, ShardAsk::Intervene(order));
            self.ask_unheeded(Question::Admin(
                twinrun_client::calls::Destination::Leader(id.stream.to),
                Box::new(ask),
            ));
        }
    }

    fn ask_unheeded(&mut self, question: Question) {
        let patience = Patience::yielding(Duration::from_secs(10));
        self.submit(Duration::ZERO, Job { question, patience, purpose: Purpose::Unheeded });
    }
}

fn on_sack(sack: usize, handler: &str, key: impl ToString, input: &impl Serialize) -> Question {
    let call = Invocation::new(sack_of(sack), handler, &key.to_string(), input);
    call.expect("its requests are valid").into()
}

fn sack_of(number: usize) -> Entity {
    Entity::new(Sack::TYPE, &format!("s{number}")).expect("its names are valid")
}
