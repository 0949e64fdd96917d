use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use twinrun_local::{Cluster, Options};
use twinrun_net::provision::Folder;

use crate::support::{
    Http, TWINRUN, Traffic, eventually, options_in_turn, run, small_cluster, twinrun,
};

#[test]
fn a_new_keeper_and_a_new_worker_join_a_resumed_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let first = small_cluster(dir.path());
    assert_eq!(Http::of(first.manifest(), "keeper-0").deposit("alice", "1").0, 200);
    first.stop();

    let larger = Options { keepers: 4, workers: 8, ..options_in_turn(dir.path()) };
    let cluster = Cluster::start(larger).unwrap();
    let newcomer = Http::of(cluster.manifest(), "keeper-3");
    assert_eq!(newcomer.balance("alice"), 1);
    eventually("the new worker is up", || newcomer.state_of("worker-7") == "up");
    Traffic::start(&newcomer).assert_undisturbed();
}

#[test]
fn https_shows_the_given_certificate_and_never_speaks_in_the_clear() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let keeper = cluster.manifest().node("keeper-0").unwrap().clone();
    let address = keeper.http.as_ref().unwrap().trim_start_matches("http://");
    cluster.kill("keeper-0").unwrap();

    twinrun(dir.path(), &["init", "--dir", "web", "--keeper=api.test", "--keeper=b", "--keeper=c"])
        .unwrap();
    let web = Folder::at(dir.path().join("web"));
    let mut command = std::process::Command::new(TWINRUN);
    command
        .args(&keeper.argv[1..])
        .arg("--https-certificate")
        .arg(web.credentials_file("keeper-0"));
    let _keeper = run(&mut command);

    let mut roots = rustls::RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_slice(&fs::read(web.authority_file()).unwrap()).unwrap())
        .unwrap();
    #[allow(deprecated, reason = "ring is the only provider in this build")]
    let config =
        rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let config = Arc::new(config);
    eventually("it is healthy over HTTPS", || {
        let tls = rustls::ClientConnection::new(config.clone(), "api.test".try_into().unwrap());
        TcpStream::connect(address)
            .is_ok_and(|it| is_healthy(rustls::StreamOwned::new(tls.unwrap(), it)))
    });
    assert!(!is_healthy(TcpStream::connect(address).unwrap()));
}

fn is_healthy(mut stream: impl Read + Write) -> bool {
    let mut status = [0; 12];
    let asked = stream.write_all(b"GET /healthz HTTP/1.1\r\nHost: api.test\r\n\r\n");
    asked.and_then(|()| stream.read_exact(&mut status)).is_ok() && status == *b"HTTP/1.1 200"
}
