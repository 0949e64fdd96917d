//! A handler that reaches the outside by its own means, and ignores the errors.

use std::backtrace::Backtrace;
use std::fs::{self, File};
use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::process::Command;
use std::sync::OnceLock;

use rustix::fs::{Mode, OFlags, open};
use serde::{Deserialize, Serialize};
use twinrun_sdk::{Context, Result};

use crate::Specimen;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Act {
    Append(String),
    /// Opens this file for reading only, but asks for it to be created.
    Create(String),
    Remove(String),
    Connect(String),
    Datagram(String),
    /// Runs `touch` on this path.
    Process(String),
    /// Appends to this file from a thread of its own.
    Thread(String),
    /// Allocates, logs and catches a panic, all of which a handler may do.
    Harmless,
    /// Uses libraries that read files on their first use in a process. One of them loads this file.
    FirstUse(String),
}

impl Act {
    /// Each forbidden act, aimed at this file or address, with words that its failure must have.
    pub fn forbidden(file: &str, address: &str) -> [(Self, [&'static str; 2]); 7] {
        [
            (Self::Append(file.into()), ["call open", "cx.effect"]),
            (Self::Create(format!("{file}.created")), ["call open", "cx.effect"]),
            (Self::Remove(file.into()), ["call unlink", "cx.effect"]),
            (Self::Connect(address.into()), ["call socket", "cx.effect"]),
            (Self::Datagram(address.into()), ["call socket", "cx.effect"]),
            (Self::Process(format!("{file}.touched")), ["call clone", "cx.effect"]),
            (Self::Thread(file.into()), ["call clone", "cx.thread"]),
        ]
    }

    fn perform(self) {
        match self {
            Self::Append(path) => {
                drop(
                    File::options().append(true).open(path).and_then(|mut it| writeln!(it, "paid")),
                );
            }
            Self::Create(path) => drop(open(path, OFlags::RDONLY | OFlags::CREATE, Mode::RUSR)),
            Self::Remove(path) => drop(fs::remove_file(path)),
            Self::Connect(address) => drop(TcpStream::connect(address)),
            Self::Datagram(address) => {
                drop(UdpSocket::bind("127.0.0.1:0").and_then(|it| it.send_to(b"paid", address)));
            }
            Self::Process(path) => drop(Command::new("touch").arg(path).status()),
            // This one panics on its error.
            Self::Thread(path) => drop(std::thread::spawn(|| Self::Append(path).perform()).join()),
            Self::Harmless => {
                let blocks: Vec<_> = (0..24).map(|power| vec![1u8; 1 << power]).collect();
                println!("allocated {} blocks", std::hint::black_box(blocks).len());
                eprintln!(
                    "{:?} cores, about to catch a panic",
                    std::thread::available_parallelism()
                );
                drop(std::panic::catch_unwind(|| panic!("on purpose")));
            }
            Self::FirstUse(path) => {
                static SETTINGS: OnceLock<String> = OnceLock::new();
                assert_eq!(SETTINGS.get_or_init(|| fs::read_to_string(path).unwrap()), "settings");
                let backtrace = Backtrace::force_capture().to_string();
                assert!(backtrace.contains("trespassing"), "{backtrace}");
                eprintln!("the local time is {}", jiff::Zoned::now());
            }
        }
    }
}

/// Its input is the act, and whether to perform it in `cx.thread`.
pub async fn trespass(cx: Context<Specimen>, (act, on_thread): (Act, bool)) -> Result<()> {
    cx.state().await.count("acts");
    if on_thread {
        cx.thread(|| act.perform()).await;
    } else {
        act.perform();
    }
    Ok(())
}
