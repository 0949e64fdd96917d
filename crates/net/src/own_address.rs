//! Where a node listens, and where others reach it, if its flags do not say.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;

/// A pod's name is published some seconds after the pod starts. A misspelt one never is.
const LATE_NAME_TIME: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_secs(1);

/// What a name resolves to at the start says nothing about later, so a name gets both families.
pub(crate) fn wildcard_for(advertised: &str) -> IpAddr {
    wildcard(match advertised.parse::<SocketAddr>() {
        Ok(address) => address.is_ipv6(),
        Err(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok(),
    })
}

pub(crate) fn wildcard_towards(seeds: &[SocketAddr]) -> IpAddr {
    wildcard(!seeds.is_empty() && seeds.iter().all(SocketAddr::is_ipv6))
}

fn wildcard(is_ipv6: bool) -> IpAddr {
    if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() }
}

/// Looks all the seeds up at once, and waits a while if none has an address yet.
pub(crate) fn resolve_seeds(seeds: &[String]) -> Vec<SocketAddr> {
    let began = Instant::now();
    loop {
        let found: Vec<_> = thread::scope(|scope| {
            let lookups: Vec<_> =
                seeds.iter().map(|it| scope.spawn(|| it.to_socket_addrs())).collect();
            lookups.into_iter().filter_map(|it| it.join().ok()?.ok()).flatten().collect()
        });
        if !found.is_empty() || seeds.is_empty() || began.elapsed() > LATE_NAME_TIME {
            return found;
        }
        tracing::warn!(?seeds, "waiting for the name of a seed to resolve");
        thread::sleep(RETRY);
    }
}

/// This machine's address on the route to the first seed that has one.
pub(crate) fn on_route_to(seeds: &[SocketAddr], listen: SocketAddr) -> anyhow::Result<String> {
    // Connecting a datagram socket sends nothing. It only makes the kernel choose a route.
    let route = |seed| {
        let probe = UdpSocket::bind((listen.ip(), 0)).ok()?;
        probe.connect(seed).ok()?;
        Some(SocketAddr::new(probe.local_addr().ok()?.ip(), listen.port()).to_string())
    };
    seeds
        .iter()
        .find_map(route)
        .context("no seed can be reached; check --seed, or pass --advertise")
}

#[test]
fn a_node_listens_on_the_family_of_its_address() {
    for (address, listen) in [("[::1]:7", "::"), ("127.0.0.1:7", "0.0.0.0")] {
        assert_eq!(wildcard_for(address).to_string(), listen);
        assert_eq!(wildcard_towards(&resolve_seeds(&[address.into()])).to_string(), listen);
    }
}

#[tokio::test]
async fn a_node_whose_name_is_not_published_yet_is_reached_in_either_family() {
    let listener = crate::bind((wildcard_for("late.invalid:7"), 0).into()).unwrap();
    let port = listener.local_addr().unwrap().port();
    for ip in ["127.0.0.1", "::1"].into_iter().filter(|ip| UdpSocket::bind((*ip, 0)).is_ok()) {
        assert!(std::net::TcpStream::connect((ip, port)).is_ok(), "{ip}");
    }
}
