//! The outbox and the guesses, each alone on a clock of its own.

use std::time::Duration;

use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{
    Batch, Content, Epoch, PendingSend, Predecessor, Receipt, SendId, StreamId,
};
use twinrun_proto::{Entity, Moment, NodeId, ShardId};
use twinrun_shard::entry::Item;
use twinrun_shard::sends::Sending;

use super::guesses::Guesses;
use super::outbox::Outbox;
use super::outgoing::Outgoing;
use crate::leader::arriving::{ArrivingSend, Guesser};
use crate::leader::proposal::Proposal;
use crate::peer::streams::StreamMessage;

const STREAM: StreamId = StreamId { from: ShardId(0), to: ShardId(1), epoch: Epoch(7) };

fn prove<S: Statement>(index: u64, statement: S) -> Proven<S> {
    let place = Place { shard: STREAM.to, term: 1, index };
    Proven { proof: Proof::of(place, [1, 2].map(NodeId), statement.seal()), statement }
}

/// It holds one send, at its first position, for this handler.
fn batch(first: u64, length: u64, handler: &str) -> Batch {
    let entity: Entity = "account/ann".parse().unwrap();
    let (from, to, handler, (body, bounce, cause)) =
        (entity.clone(), entity, handler.into(), Default::default());
    let send = PendingSend {
        from,
        to,
        handler,
        body,
        purpose: Purpose::Plain,
        bounce,
        cause,
        is_direct: true,
    };
    let mut encoded = Vec::new();
    Batch::encode_send(0, &send, &mut encoded);
    let (predecessor, content) = (Predecessor::SameEpoch, Content::Sends(encoded.into()));
    Batch { stream: STREAM, predecessor, first, length, floor: 0, content }
}

#[derive(Clone, Copy)]
enum Event {
    /// A batch of one position is logged.
    Logged(u64),
    /// A batch of this many positions is proven.
    Proven(u64, u64),
    /// A receipt shows this much taken, and this much committed.
    Receipt(u64, u64),
    /// A batch of one large send is proven.
    Large(u64),
    /// The answer to the ping of this millisecond.
    Pong(u64),
    Restated,
    Gap,
    NewLeader,
    Ms(u64),
}

/// What an outbox offers and logs, in order, with the milliseconds that pass.
fn play(events: &[Event]) -> String {
    let (mut outbox, mut proposal) = (Outbox::new(STREAM.epoch), Proposal::new(STREAM.from, 1));
    let (mut now, mut outgoing, mut story) = (Moment::default(), Vec::new(), Vec::new());
    for (index, event) in (0..).zip(events) {
        match *event {
            Event::Logged(first) => {
                let batch = batch(first, 1, "");
                outbox.announce(&batch, batch.seal(), &mut outgoing)
            }
            Event::Proven(first, length) => {
                let batch = batch(first, length, "");
                let seal = batch.seal();
                outbox.offer(now, prove(index, batch), seal, &mut proposal, &mut outgoing)
            }
            Event::Receipt(taken, end) => {
                let mut committed = Positions::default();
                committed.insert_range(0..end);
                outbox.handle_receipt(
                    now,
                    &prove(index, Receipt { stream: STREAM, taken, committed }),
                    &mut proposal,
                )
            }
            Event::Large(first) => {
                let batch = batch(first, 1, &"x".repeat(10_000));
                let seal = batch.seal();
                outbox.offer(now, prove(index, batch), seal, &mut proposal, &mut outgoing)
            }
            Event::Pong(ms) => outbox.handle_pong(now, STREAM.to, Moment(1000 * ms)),
            Event::Restated => outbox.note_restated(STREAM.to, &mut proposal),
            Event::Gap => outbox.handle_gap(STREAM.to, &mut outgoing),
            Event::NewLeader => outbox.handle_new_leader(STREAM.to, &mut proposal, &mut outgoing),
            Event::Ms(ms) => {
                now = now + Duration::from_millis(ms);
                story.push(format!("{ms} ms"));
                outbox.poll(now, &mut proposal, &mut outgoing);
            }
        }
        story.extend(outgoing.drain(..).map(|it| match it {
            Outgoing::Offer { batch, silences: 0 } => format!("offer {}", batch.statement.first),
            Outgoing::Offer { batch, .. } => format!("offer {} again", batch.statement.first),
            Outgoing::Confirmation { positions, .. } => format!("confirm {}", positions.start),
            Outgoing::Ask { message: StreamMessage::Announcement(batch, _), .. } => {
                format!("announce {}", batch.first)
            }
            Outgoing::Ask { message: StreamMessage::Ping(_), .. } => "ping".into(),
            other => format!("{other:?}"),
        }));
        story.extend(proposal.take().into_iter().flat_map(|(entry, _)| entry.items()).map(|it| {
            match it {
                Item::Sending(Sending::Acknowledge { through, .. }) => format!("ack {through}"),
                Item::Sending(Sending::Restate { first, .. }) => format!("restate {first}"),
                Item::Sending(Sending::Probe(_)) => "probe".into(),
                other => format!("{other:?}"),
            }
        }));
    }
    story.join(", ")
}

#[test]
fn an_outbox_paces_repeats_and_acknowledges_its_batches() {
    use Event::*;

    let stories: [(&[Event], &str); 6] = [
        (
            &[Proven(0, 1), Receipt(1, 1), Proven(1, 1), Receipt(2, 2), Ms(50), Ms(999)],
            "offer 0, offer 1, 50 ms, ack 2, 999 ms",
        ),
        (&[Proven(0, 1), Receipt(1, 0), Ms(50), Ms(50)], "offer 0, 50 ms, 50 ms, ack 1"),
        (
            &[Proven(0, 8192), Proven(8192, 1), Receipt(8192, 0), Proven(8192, 1), Restated],
            "offer 0, restate 8192, offer 8192",
        ),
        (
            &[Proven(0, 1), Ms(199), Ms(1), Proven(0, 1), Restated],
            "offer 0, 199 ms, 1 ms, restate 0, offer 0 again",
        ),
        (&[Proven(0, 1), Proven(1, 1), Gap, Gap], "offer 0, offer 1, offer 0, offer 1"),
        (&[Proven(0, 1), NewLeader, Receipt(1, 1), NewLeader], "offer 0, offer 0, probe"),
    ];
    for (events, expected) in stories {
        assert_eq!(play(events), expected);
    }
}

#[test]
fn a_large_window_is_offered_again_only_once_it_is_off_the_link() {
    use Event::*;

    let events =
        [Large(0), Ms(200), Ms(999), Pong(200), Ms(200), Large(0), Restated, Pong(1199), Ms(1000)];
    let expected =
        "offer 0, 200 ms, ping, 999 ms, ping, 200 ms, restate 0, offer 0 again, 1000 ms, ping";
    assert_eq!(play(&events), expected);
}

#[test]
fn a_batch_is_repeated_only_if_its_announcement_may_have_been_lost() {
    use Event::*;

    let stories: [(&[Event], &str); 5] = [
        (&[Proven(1, 1), Proven(2, 1)], "confirm 1, confirm 2"),
        (&[Proven(1, 1), Gap, Proven(2, 1)], "confirm 1, offer 1, offer 2"),
        (&[NewLeader, Proven(1, 1), Proven(2, 1)], "probe, offer 1, offer 2"),
        (
            &[Gap, Logged(3), Proven(1, 1), Proven(2, 1), Proven(3, 1)],
            "announce 3, offer 1, offer 2, confirm 3",
        ),
        (
            &[Proven(1, 1), Ms(200), Proven(2, 1), Proven(1, 1), Proven(2, 1)],
            "confirm 1, 200 ms, ack 1, restate 1, offer 1 again, offer 2 again",
        ),
    ];
    for (events, expected) in stories {
        let start = [Proven(0, 1), Receipt(1, 1), Logged(1), Logged(2)];
        let expected = format!("offer 0, announce 1, announce 2, {expected}");
        assert_eq!(play(&[&start, events].concat()), expected);
    }
}

/// The positions that are queued as guesses. A send to `prelude` cannot be one.
#[derive(Default)]
struct Guessed(Vec<u64>);

impl Guesser for Guessed {
    fn may_guess(&self, send: &ArrivingSend) -> bool {
        send.handler != "prelude"
    }

    fn add_guess(&mut self, _: Moment, send: ArrivingSend) {
        self.0.push(send.id.position);
    }

    fn withdraw_guess(&mut self, id: SendId, _: &Entity) {
        self.0.retain(|position| *position != id.position);
    }
}

#[test]
fn guesses_are_queued_in_order_and_stand_only_if_the_same_batch_is_proven() {
    type Row<'a> = (&'a [(u64, &'a str)], &'a str, bool, &'a [u64]);

    // What is announced, the handler of the batch that is then proven at 0, and what comes of it.
    let rows: [Row; 5] = [
        (&[(0, "credit"), (1, "credit")], "credit", true, &[0, 1]),
        (&[(0, "credit"), (1, "credit")], "other", false, &[]),
        (&[(1, "credit"), (2, "credit")], "credit", false, &[1, 2]),
        (&[(0, "prelude"), (1, "credit")], "prelude", false, &[1]),
        (&[(0, "credit"), (2, "credit")], "credit", true, &[0]),
    ];
    for (announced, handler, is_confirmed, queued) in rows {
        let (mut guesses, mut guessed, now) =
            (Guesses::default(), Guessed::default(), Moment::default());
        for &(first, handler) in announced {
            guesses.announce(now, batch(first, 1, handler), 0, &mut guessed);
        }
        let proven = batch(0, 1, handler);
        assert_eq!(guesses.confirm(now, &proven, &mut guessed), is_confirmed, "{announced:?}");
        guesses.go_on_after(now, &proven, &mut guessed);
        assert_eq!(guessed.0, queued, "{announced:?}");
    }
}

#[test]
fn a_guess_is_given_twice_the_time_that_proofs_have_taken() {
    for (took_ms, patience_ms) in [(1, 6), (20, 44), (500, 60)] {
        let (mut guesses, mut guessed, start) = (Guesses::default(), Guessed::default(), Moment(1));
        let now = start + Duration::from_millis(took_ms);
        guesses.announce(start, batch(0, 1, "credit"), 0, &mut guessed);
        guesses.confirm(now, &batch(0, 1, "credit"), &mut guessed);
        guesses.announce(now, batch(1, 1, "credit"), 1, &mut guessed);
        assert_eq!(guesses.deadline(STREAM.at(0)), None);
        assert_eq!(guesses.deadline(STREAM.at(1)), Some(now + Duration::from_millis(patience_ms)));
    }
}
