//! TLS over a socket that never blocks, for any thread.
//!
//! One thread may read while another writes. The TLS state is locked only to decrypt or encrypt, and
//! never during a system call.

use std::cell::RefCell;
use std::io::{self, BufRead, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::net::{RecvFlags, SendFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::tls::Stream;

/// The flags of every read and write of a link. TCP ignores `MSG_CONFIRM`, so no other code passes
/// it, and a filter on system calls can tell a link's traffic from any other by these.
pub const LINK_FLAGS: i32 = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL | libc::MSG_CONFIRM;
/// The most that one read takes.
const READ_BYTES: usize = 256 << 10;

pub(crate) struct Socket {
    tcp: TcpStream,
    tls: Mutex<rustls::Connection>,
}

/// A socket that the current runtime watches.
pub(crate) type Watched = AsyncFd<OwnedFd>;

/// What a read found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Found {
    /// The socket has nothing more for now.
    All,
    Part,
    End,
}

impl Socket {
    /// Also gives what had arrived behind the hello.
    pub fn take_over(stream: Stream) -> io::Result<(Self, Vec<u8>)> {
        let (tcp, mut tls): (_, rustls::Connection) = match stream {
            Stream::Client(stream) => {
                let (tcp, tls) = stream.into_inner();
                (tcp, tls.into())
            }
            Stream::Server(stream) => {
                let (tcp, tls) = stream.into_inner();
                (tcp, tls.into())
            }
        };
        tls.set_buffer_limit(None);
        let (socket, mut arrived) = (Self { tcp: tcp.into_std()?, tls: tls.into() }, Vec::new());
        socket.decrypt(&[], &mut arrived)?;
        Ok((socket, arrived))
    }

    /// Reads once, no more than `most` bytes, and appends what they decrypt to.
    pub fn read(&self, most: usize, plain: &mut Vec<u8>) -> io::Result<Found> {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]));
        BUFFER.with_borrow_mut(|buffer| {
            let buffer = &mut buffer[..most.min(READ_BYTES)];
            let flags = RecvFlags::from_bits_retain(LINK_FLAGS as u32);
            match rustix::net::recv(&self.tcp, &mut *buffer, flags) {
                Ok((0, _)) => Ok(Found::End),
                Ok((count, _)) => {
                    self.decrypt(&buffer[..count], plain)?;
                    Ok(if count == buffer.len() { Found::Part } else { Found::All })
                }
                Err(rustix::io::Errno::AGAIN) => Ok(Found::All),
                Err(error) => Err(error.into()),
            }
        })
    }

    /// Appends the records for `plain`. They must be sent in the order in which they were made.
    pub fn encrypt(&self, plain: &[u8], records: &mut Vec<u8>) -> io::Result<()> {
        let mut tls = self.tls.lock();
        tls.writer().write_all(plain)?;
        while tls.wants_write() {
            tls.write_tls(records)?;
        }
        Ok(())
    }

    pub fn send(&self, records: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(&self.tcp, records, SendFlags::from_bits_retain(LINK_FLAGS as u32))?)
    }

    /// A runtime takes each descriptor only once, so this gives it a copy.
    #[allow(unsafe_code, reason = "tokio has no safe way to watch a descriptor")]
    pub fn watch(&self, interest: Interest) -> io::Result<Watched> {
        let copy = self.as_fd().try_clone_to_owned()?;
        // SAFETY: the copy is owned, so it stays open and the same until the result is dropped.
        Ok(unsafe { AsyncFd::register_with_interest(copy, interest) }?)
    }

    /// The socket counts as full while this much waits in it, not counting what is on its way.
    pub fn limit_unsent(&self, bytes: usize) {
        // Where the kernel refuses, the link still works, with a longer queue.
        let _ = socket2::SockRef::from(&self.tcp).set_tcp_notsent_lowat(bytes as u32);
    }

    /// Tells the other end that nothing more will come.
    pub fn finish(&self) {
        let _ = self.tcp.shutdown(Shutdown::Write);
    }

    /// The quickest that the kernel has seen so far, or zero if it does not say.
    #[allow(unsafe_code, reason = "no safe library reads TCP_INFO")]
    pub fn round_trip(&self) -> Duration {
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the struct holds only integers, and the kernel writes at most `size` bytes of it.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
            libc::getsockopt(
                self.tcp.as_raw_fd(),
                level,
                name,
                (&raw mut info).cast(),
                &raw mut size,
            );
            info
        };
        Duration::from_micros(info.tcpi_rtt.min(info.tcpi_min_rtt).into())
    }

    fn decrypt(&self, mut records: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        let mut tls = self.tls.lock();
        loop {
            let state = tls.process_new_packets().map_err(io::Error::other)?;
            let mut reader = tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let length = chunk.len();
                plain.extend_from_slice(chunk);
                reader.consume(length);
            }
            if records.is_empty() || state.peer_has_closed() {
                return Ok(());
            }
            tls.read_tls(&mut records)?;
        }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.tcp.as_fd()
    }
}
