//! `POST /v1/batch`: many calls in one request, whose answers stream back as they end.
//!
//! Each line becomes a [`Request`], and takes the same way as one that came alone. A task of its own
//! runs the calls, so their answers are counted against the budgets even while the caller reads none.

use std::future::pending;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::{unconstrained, yield_now};
use twinrun_net::TokenDigest;
use twinrun_net::budget::Lease;

use crate::access::{self, Need};
use crate::api::Api;
use crate::budget::{NoRoom, Room};
use crate::line::{self, Line, Shared};
use crate::request::{HEAD_BYTES, Request};
use crate::response::{self, Message, Piece, Response};
use crate::route::Route;
use crate::{Code, Problem, metrics, relay};

const CALLS_MAX: usize = 10_000;
/// After so many lines or answers, the thread's other callers get a turn.
const CALLS_PER_TURN: usize = 256;

pub(crate) struct Batch {
    pub api: Api,
    pub token: TokenDigest,
    pub room: Room,
    pub shared: Shared,
}

/// What the calls that have not ended hold of the port's budgets.
struct Held {
    places: Lease,
    bytes: Option<Lease>,
}

struct Ended {
    line: Line,
    answer: Result<Response, Problem>,
    /// `None` if it was refused before it could run.
    route: Option<Route>,
}

impl Batch {
    /// An error means that no call has started. `bytes` is the lease on the request's body.
    pub async fn start(
        self,
        request: Request<'_>,
        bytes: Option<Lease>,
    ) -> Result<Message, Problem> {
        let count = line::split(request.body()?).take(CALLS_MAX + 1).count();
        if count > CALLS_MAX {
            let why = format!("a batch may have up to {CALLS_MAX} calls");
            return Err(Problem::new(Code::TooLarge, why));
        }
        let places = self.room.reserve_calls(count).map_err(|NoRoom| {
            Problem::new(Code::Overloaded, "this keeper has no room for so many calls just now")
        })?;
        let lines = read_lines(&request).await?;
        let (pieces, received) = unbounded_channel();
        tokio::spawn(self.run(lines, Held { places, bytes }, pieces));
        Ok(response::stream("application/jsonl", received))
    }

    /// It goes on if the caller hangs up, because the calls cannot be withdrawn and still take room.
    async fn run(self, lines: Vec<Line>, mut held: Held, pieces: UnboundedSender<Piece>) {
        let (mut unstarted, mut open) = (lines.into_iter(), FuturesUnordered::new());
        while unstarted.len() + open.len() > 0 {
            open.extend(unstarted.by_ref().take(CALLS_PER_TURN).map(|line| self.call(line)));
            // Tokio's own budget would make the calls that have ended look unready, again and again.
            let first = match unstarted.len() {
                0 => unconstrained(open.next()).await,
                _ => None,
            };
            let ready = std::iter::from_fn(|| unconstrained(open.next()).now_or_never().flatten());
            let ended = first.into_iter().chain(ready).take(CALLS_PER_TURN);
            let (count, piece) = self.write(ended, &mut held);
            _ = pieces.send(piece);
            if count == CALLS_PER_TURN || unstarted.len() > 0 {
                yield_now().await;
            }
        }
    }

    async fn call(&self, line: Line) -> Ended {
        let mut started = None;
        let answer = async {
            let request = Request::Line(&line, &self.shared);
            let route = request.route();
            let token = Need::of(&line.method(), route.as_ref().ok()).check(self.rights())?;
            let route = route?;
            if !route.is_batchable() {
                return Err(Problem::bad_request("a batch carries only calls about one entity"));
            } else if line.fields.path.len() > HEAD_BYTES {
                let why = format!("the path is over the limit of {HEAD_BYTES} bytes");
                return Err(Problem::new(Code::TooLarge, why));
            }
            request.check_parameters(route.parameters())?;
            self.api.answer((started.insert(route), token), request, &self.room, pending()).await
        }
        .await;
        Ended { line, answer, route: started }
    }

    fn rights(&self) -> access::Held {
        self.api.rights_of(self.token)
    }

    /// Gives how many calls there were, and their answers. Their places pass to the piece, so a
    /// caller that does not read it is disconnected once others need them.
    fn write(&self, ended: impl Iterator<Item = Ended>, held: &mut Held) -> (usize, Piece) {
        let (mut text, mut leases, mut count, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        for Ended { line, answer, route } in ended {
            let need = route.as_ref().map(|route| Need::of(&line.method(), Some(route)));
            let allowed = need.map_or(Ok(()), |need| need.check_after_running(self.rights()));
            let mut response = allowed.and(answer).unwrap_or_else(Response::from);
            match self.room.reserve(response.body.len()) {
                Ok(lease) => leases.extend(lease),
                Err(NoRoom) => response = Problem::no_room_for_answer(&line.method()).into(),
            }
            metrics::count_response(&line.method(), &line.fields.path, response.status);
            line.write_answer(&self.shared, response, &mut text);
            (count, bytes) = (count + 1, bytes + line.size());
        }
        held.bytes.iter_mut().for_each(|lease| drop(self.room.split(lease, bytes)));
        leases.push(self.room.split(&mut held.places, count));
        (count, Piece { unsent: text.into(), _leases: leases })
    }
}

/// Each line is sealed first, then compared with the body, and the body's digests are checked last.
/// So one or the other covers it at every moment.
async fn read_lines(request: &Request<'_>) -> Result<Vec<Line>, Problem> {
    let (body, mut lines) = (request.body()?, Vec::new());
    for (number, text) in line::split(body) {
        lines.push(Line::parse(number, text)?);
        if lines.len() % CALLS_PER_TURN == 0 {
            yield_now().await;
        }
    }
    let are_same =
        line::split(body).zip(&lines).all(|((number, text), line)| line.is(number, text));
    (are_same && request.check_digests().is_ok())
        .then_some(lines)
        .ok_or_else(relay::damaged_request)
}
