//! A worker's confined thread may use sockets only as the runtime uses its links.

#![cfg(target_os = "linux")]

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use libc::{MSG_CONFIRM, MSG_DONTWAIT, MSG_MORE, MSG_NOSIGNAL};
use socket2::SockRef;
use twinrun_handler::boundary::{Boundary, Exemptions, Links};
use twinrun_net::LINK_FLAGS;

/// On a confined thread, tries to send a byte with these flags, and to receive one that is waiting.
/// Says whether each was performed.
fn can_send_and_receive(links: Option<Links>, flags: i32) -> [bool; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (mut far, _) = listener.accept().unwrap();
    far.write_all(b"in").unwrap();
    near.read_exact(&mut [0]).unwrap();

    let boundary = Boundary::new(&Exemptions { links, ..Exemptions::default() }).unwrap();
    let attempt = || {
        boundary.confine().unwrap();
        let (socket, mut byte) = (SockRef::from(&near), [std::mem::MaybeUninit::new(0)]);
        [socket.send_with_flags(b"x", flags), socket.recv_with_flags(&mut byte, flags)]
    };
    let results = std::thread::scope(|scope| scope.spawn(attempt).join().unwrap());
    let performed = results.map(|result| {
        result.inspect_err(|why| assert_eq!(why.raw_os_error(), Some(libc::EPERM))).is_ok()
    });

    // The sockets themselves must bear that out.
    far.shutdown(std::net::Shutdown::Write).unwrap();
    near.shutdown(std::net::Shutdown::Write).unwrap();
    let [arrived, unread] = [far, near].map(|it| std::io::read_to_string(it).unwrap());
    assert_eq!([arrived == "x", unread.is_empty()], performed);
    performed
}

fn links() -> Option<Links> {
    Some(Links { poller: -1, flags: LINK_FLAGS })
}

#[test]
fn only_a_thread_that_serves_links_may_pass_their_flags() {
    assert_eq!(can_send_and_receive(links(), LINK_FLAGS), [true; 2]);
    assert_eq!(can_send_and_receive(None, LINK_FLAGS), [false; 2]);
}

#[test]
fn any_other_flags_are_refused_on_that_thread_too() {
    let of_libraries = [0, MSG_NOSIGNAL, MSG_DONTWAIT, MSG_DONTWAIT | MSG_NOSIGNAL];
    let near_misses = [MSG_CONFIRM, LINK_FLAGS & !MSG_NOSIGNAL, LINK_FLAGS | MSG_MORE];
    for flags in of_libraries.into_iter().chain(near_misses) {
        assert_eq!(can_send_and_receive(links(), flags), [false; 2], "{flags:#x}");
    }
}
