//! A caller's callback runs on tasks that all clones of the client share.

use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::sync::oneshot;
use twinrun_client::{Client, Error, Patience, Question};
use twinrun_net::{Authority, Dialer};
use twinrun_proto::view::{Node, Role, Shape, View};

#[tokio::test]
async fn calls_still_end_after_a_callback_has_panicked() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let keeper = |n| Node {
        name: format!("keeper-{n}").into(),
        machine: format!("machine-{n}").into(),
        role: Role::Keeper,
        address: silent.local_addr().unwrap().to_string(),
        zone: None,
        build: None,
        versions: Default::default(),
    };
    let view = View::founding(Shape { copies: 3, shards: 1 }, (0..3).map(keeper).collect());
    let dialer = Dialer::client(Authority::found().unwrap().certificate(), "token").unwrap();
    let client = Client::from_view(Arc::new(view), dialer)
        .with_patience(Patience::insisting(Duration::from_millis(10)));
    let read = || Question::Read("account/alice".parse().unwrap());

    let (called, was_called) = oneshot::channel();
    client.submit(read(), move |answer| {
        called.send(()).unwrap();
        answer.expect("the caller's own mistake");
    });
    was_called.await.unwrap();

    let later = tokio::time::timeout(Duration::from_secs(60), client.ask(read())).await;
    assert!(matches!(later, Ok(Err(Error::Unavailable(_)))), "{later:?}");
}
