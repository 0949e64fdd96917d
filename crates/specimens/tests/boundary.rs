//! In the test kit, a handler is confined as it is on a worker.

#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use twinrun_sdk::testing::{Rejection, TestKit};
use twinrun_sdk::{App, Context, SECOND};
use twinrun_specimens::Specimen;
use twinrun_specimens::trespassing::Act;

#[track_caller]
fn assert_failed<T: std::fmt::Debug>(answer: Result<T, Rejection>, words: &[&str]) {
    let has_words = |why: &str| words.iter().all(|word| why.contains(word));
    assert!(matches!(&answer, Err(Rejection::Failed(why)) if has_words(why)), "{answer:?}");
}

#[test]
fn a_handler_that_goes_around_the_runtime_fails_and_changes_nothing() {
    let (dir, bank) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (file, address) = (dir.path().join("payouts"), bank.local_addr().unwrap().to_string());
    fs::write(&file, "").unwrap();
    let mut kit = TestKit::new(twinrun_specimens::add_to(App::new()));
    for on_thread in [false, true] {
        for (act, words) in Act::forbidden(file.to_str().unwrap(), &address) {
            assert_failed(kit.invoke("specimen/a", "trespass", (act, on_thread)), &words);
        }
        kit.invoke("specimen/a", "trespass", (Act::Harmless, on_thread)).unwrap();
    }
    assert_eq!(kit.state::<Specimen>("a").tally["acts"], 2);
    assert_eq!((fs::read(file).unwrap(), fs::read_dir(dir.path()).unwrap().count()), (vec![], 1));
    bank.set_nonblocking(true).unwrap();
    assert!(bank.accept().is_err());
}

#[test]
fn a_file_or_socket_that_was_opened_beforehand_cannot_be_written_either() {
    let file = Arc::new(tempfile::tempfile().unwrap());
    let bank = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = Arc::new(TcpStream::connect(bank.local_addr().unwrap()).unwrap());
    let shared: Arc<File> = file.clone();
    let pay = move |cx: Context<Specimen>, by_socket: bool| async move {
        drop(if by_socket {
            (&*socket).write(b"payment\n")
        } else {
            (&*shared).write(b"payment\n")
        });
        // The copies must agree on the failure although they would have gone on.
        cx.sleep(SECOND).await;
        Ok(())
    };
    let mut kit = TestKit::new(App::new().public("pay", pay));
    assert_failed(kit.invoke("specimen/a", "pay", false), &["call write"]);
    assert_failed(kit.invoke("specimen/a", "pay", true), &["call sendto"]);
    assert_eq!(file.metadata().unwrap().len(), 0);
}

#[test]
fn a_handler_cannot_take_a_message_from_a_pipe() {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(b"order").unwrap();
    drop(writer);
    let reader = Arc::new(reader);
    let shared = reader.clone();
    let take = move |_: Context<Specimen>, (): ()| async move {
        drop((&*shared).read(&mut [0; 1]));
        Ok(())
    };
    let mut kit = TestKit::new(App::new().public("take", take));
    assert_failed(kit.invoke("specimen/a", "take", ()), &["call read"]);
    assert_eq!(std::io::read_to_string(&*reader).unwrap(), "order");
}

#[test]
fn libraries_may_read_files_to_set_themselves_up() {
    let settings = tempfile::NamedTempFile::new().unwrap();
    fs::write(&settings, "settings").unwrap();
    let act = Act::FirstUse(settings.path().to_str().unwrap().into());
    let mut kit = TestKit::new(twinrun_specimens::add_to(App::new()));
    for on_thread in [false, true] {
        kit.invoke("specimen/a", "trespass", (&act, on_thread)).unwrap();
    }
}

#[test]
#[should_panic(expected = "not deterministic")]
fn a_file_that_each_copy_reads_differently_is_caught_by_comparing_them() {
    let draw = |_: Context<Specimen>, (): ()| async move {
        let mut bytes = [0; 16];
        File::open("/dev/urandom").and_then(|mut it| it.read_exact(&mut bytes)).unwrap();
        Ok(bytes)
    };
    let mut kit = TestKit::new(App::new().public("draw", draw));
    drop::<Result<serde_json::Value, _>>(kit.invoke("specimen/a", "draw", ()));
}

/// A known bug. Handing work to another thread takes no system call that the filter could refuse.
#[test]
#[should_panic(expected = "once for each copy")]
fn a_handler_cannot_act_through_a_thread_that_main_started() {
    let (payouts, made) = std::sync::mpsc::channel();
    let bank = std::thread::spawn(move || made.iter().take_while(Option::is_some).count());
    let handlers_end = payouts.clone();
    let pay = move |_: Context<Specimen>, (): ()| async move { Ok(handlers_end.send(Some(50))?) };
    drop(TestKit::new(App::new().public("pay", pay)).invoke("specimen/a", "pay", ()));
    payouts.send(None).unwrap();
    assert!(bank.join().unwrap() <= 1, "the payout was made once for each copy");
}
