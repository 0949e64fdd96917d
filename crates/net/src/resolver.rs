//! From a host's name to a connection, for links and services alike.
//!
//! The system's resolver is asked for each new connection, so a name that moves is followed at once.
//! A lookup outlives a caller that gives up, and its answer stands in while name servers are slow or
//! down, as in RFC 8767.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use dns_lookup::{AddrInfoHints, LookupErrorKind};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a lookup may take before the previous answer stands in for it.
const PATIENCE: Duration = Duration::from_millis(50);
/// An answer of this age may well lead to another server by now, so the lookup is given longer.
const STALE_AFTER: Duration = Duration::from_secs(30);
const PATIENCE_IF_STALE: Duration = Duration::from_secs(1);

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default)]
struct Name(watch::Sender<Record>);

#[derive(Default)]
struct Record {
    answer: Option<(Vec<SocketAddr>, Instant)>,
    /// Why there is no answer.
    failure: String,
    /// When the lookup in progress began. All callers share it.
    asked_at: Option<Instant>,
}

enum LookupFailure {
    NoSuchName,
    NoAnswer(io::Error),
}

/// The first call for a name waits for as long as the system's resolver takes.
pub async fn resolve(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    let host = host.trim_matches(['[', ']']).to_owned();
    if let Ok(ip) = host.parse::<IpAddr>() {
        return Ok(vec![(ip, port).into()]);
    }
    let name = NAMES.lock().entry(host.clone()).or_default().clone();
    let asked = host.clone();
    let found = name.addresses(move || ask_system(&asked)).await;
    let mut addresses =
        found.map_err(|why| io::Error::other(format!("cannot look up {host}: {why}")))?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}

fn ask_system(host: &str) -> Result<Vec<SocketAddr>, LookupFailure> {
    let hints = AddrInfoHints { socktype: libc::SOCK_STREAM, ..AddrInfoHints::default() };
    match dns_lookup::getaddrinfo(Some(host), None, Some(hints)) {
        Ok(found) => Ok(found.flatten().map(|it| it.sockaddr).collect()),
        Err(error) => Err(match error.kind() {
            LookupErrorKind::NoName | LookupErrorKind::NoData => LookupFailure::NoSuchName,
            _ => LookupFailure::NoAnswer(error.into()),
        }),
    }
}

impl Name {
    async fn addresses(
        &self,
        look_up: impl FnOnce() -> Result<Vec<SocketAddr>, LookupFailure> + Send + 'static,
    ) -> Result<Vec<SocketAddr>, String> {
        // Only the end of a lookup notifies this.
        let mut lookup = self.0.subscribe();
        let (mut is_first, mut patience) = (false, Duration::MAX);
        self.0.send_if_modified(|record| {
            is_first = record.asked_at.is_none();
            let waited = record.asked_at.get_or_insert_with(Instant::now).elapsed();
            if let Some((_, at)) = &record.answer {
                let whole = if at.elapsed() < STALE_AFTER { PATIENCE } else { PATIENCE_IF_STALE };
                patience = whole.saturating_sub(waited);
            }
            false
        });
        if is_first {
            // A runtime would wait for one of its own blocking threads before it shuts down.
            let (name, thread) =
                (self.clone(), std::thread::Builder::new().name("resolver".into()));
            if let Err(error) = thread.spawn(move || name.record(look_up())) {
                self.record(Err(LookupFailure::NoAnswer(error)));
            }
        }
        _ = timeout(patience, lookup.changed()).await;
        let record = lookup.borrow();
        record
            .answer
            .as_ref()
            .map(|(addresses, _)| addresses.clone())
            .ok_or_else(|| record.failure.clone())
    }

    fn record(&self, found: Result<Vec<SocketAddr>, LookupFailure>) {
        self.0.send_modify(|record| {
            record.asked_at = None;
            match found {
                Ok(addresses) => record.answer = Some((addresses, Instant::now())),
                Err(LookupFailure::NoAnswer(error)) => record.failure = error.to_string(),
                Err(LookupFailure::NoSuchName) => {
                    (record.answer, record.failure) = (None, "the name is not known".into());
                }
            }
        });
    }
}

/// Tries the addresses in turn. Each gets its share of the time that is left, so that a silent one
/// hides no other.
pub async fn connect_to_any<T, F: Future<Output = io::Result<T>>>(
    addresses: &[SocketAddr],
    deadline: tokio::time::Instant,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut failure = io::Error::other("its name has no address");
    for (tried, address) in addresses.iter().enumerate() {
        let left = deadline.duration_since(tokio::time::Instant::now());
        match timeout(left / (addresses.len() - tried) as u32, connect(*address)).await {
            Ok(Ok(connection)) => return Ok(connection),
            // A refusal would say that the process is gone, and it may be behind the silent address.
            Ok(Err(error))
                if error.kind() == ErrorKind::ConnectionRefused
                    && failure.kind() == ErrorKind::TimedOut => {}
            Ok(Err(error)) => failure = error,
            Err(elapsed) => failure = elapsed.into(),
        }
    }
    Err(failure)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::net::{TcpListener, TcpSocket, TcpStream};

    use super::*;

    fn at(host: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, host], 0).into()]
    }

    async fn await_end_of_lookup(name: &Name) {
        name.0.subscribe().wait_for(|record| record.asked_at.is_none()).await.unwrap();
    }

    #[tokio::test]
    async fn a_late_answer_serves_the_next_callers_while_their_one_lookup_is_slow() {
        let name = Name::default();
        let (answer, slow) = mpsc::channel();
        assert!(timeout(PATIENCE, name.addresses(move || slow.recv().unwrap())).await.is_err());
        answer.send(Ok(at(1))).unwrap();
        await_end_of_lookup(&name).await;

        let (answer, slow) = mpsc::channel();
        assert_eq!(name.addresses(move || slow.recv().unwrap()).await, Ok(at(1)));
        assert_eq!(name.addresses(|| Ok(at(9))).await, Ok(at(1)));
        answer.send(Ok(at(2))).unwrap();
        await_end_of_lookup(&name).await;
        let outage = || Err(LookupFailure::NoAnswer(ErrorKind::TimedOut.into()));
        assert_eq!(name.addresses(outage).await, Ok(at(2)));
    }

    #[tokio::test]
    async fn a_name_that_is_withdrawn_loses_its_addresses() {
        let name = Name::default();
        assert_eq!(name.addresses(|| Ok(at(1))).await, Ok(at(1)));
        _ = name.addresses(|| Err(LookupFailure::NoSuchName)).await;
        await_end_of_lookup(&name).await;
        assert!(name.addresses(|| Err(LookupFailure::NoSuchName)).await.is_err());
    }

    #[tokio::test]
    async fn a_silent_address_leaves_time_for_the_next() {
        // Once a listener's backlog is full, the kernel drops further attempts without an answer.
        let silent = TcpSocket::new_v4().unwrap();
        silent.bind(at(1)[0]).unwrap();
        let silent = silent.listen(0).unwrap();
        let _backlog = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let sound = TcpListener::bind(at(1)[0]).await.unwrap();

        let addresses = [silent.local_addr().unwrap(), sound.local_addr().unwrap()];
        let deadline = tokio::time::Instant::now() + Duration::from_secs(2);
        let stream = connect_to_any(&addresses, deadline, TcpStream::connect).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }
}
