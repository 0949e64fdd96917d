//! Consecutive ports on 127.0.0.1.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::Context;

/// Below the ports that the kernel gives to outgoing connections, which could take a dead node's.
const SEARCHED: Range<u16> = 20_000..32_000;
const TRIES: usize = 200;

pub struct Ports {
    range: Range<u16>,
    /// Nodes use TCP. Holding the same numbers in UDP keeps other local clusters away from them,
    /// even before a node has started or while it is dead.
    _claims: Vec<UdpSocket>,
}

impl Ports {
    /// `count` ports from `first` on, or else from wherever they are free.
    pub fn claim(first: Option<u16>, count: u16) -> anyhow::Result<Self> {
        let Some(first) = first else {
            let mut tries =
                (0..TRIES).map(|_| Self::claim(Some(rand::random_range(SEARCHED)), count));
            return tries
                .find_map(Result::ok)
                .with_context(|| format!("no {count} ports are free"));
        };
        let end = first.checked_add(count).filter(|_| first > 0);
        let range = first..end.with_context(|| format!("{count} ports cannot start at {first}"))?;
        // Each claim holds a descriptor.
        twinrun_net::allow_many_sockets()?;
        let claim = |port| {
            let address = (Ipv4Addr::LOCALHOST, port);
            let claimed =
                UdpSocket::bind(address).and_then(|it| TcpListener::bind(address).and(Ok(it)));
            claimed.with_context(|| {
                format!("port {port} is not free; pass --port with the first of {count} free ports")
            })
        };
        Ok(Self { _claims: range.clone().map(claim).collect::<Result<_, _>>()?, range })
    }

    pub fn addresses(&self) -> impl Iterator<Item = String> {
        self.range.clone().map(|port| format!("{}:{port}", Ipv4Addr::LOCALHOST))
    }
}
