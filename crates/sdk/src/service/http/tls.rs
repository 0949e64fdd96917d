//! TLS to a service, with or without a client certificate.

use std::error::Error as _;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::client::ResolvesClientCert;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::sign::CertifiedKey;
use rustls::{AlertDescription, ClientConfig, ProtocolVersion, RootCertStore, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::{BadHttpService, bad};

/// What a server is given, beyond the time that the handshake took, to reject a client certificate.
const VERDICT_TIME: Duration = Duration::from_millis(100);

pub struct Tls {
    name: ServerName<'static>,
    settings: Mutex<Settings>,
}

/// Replaced as a whole, so that no session is resumed under certificates that have since changed.
#[derive(Clone)]
struct Settings {
    config: Arc<ClientConfig>,
    roots: Arc<RootCertStore>,
    identity: Arc<Identity>,
}

#[derive(Debug, Default)]
struct Identity {
    key: Option<Arc<CertifiedKey>>,
    /// Whether this server has ever asked for a certificate.
    was_asked: AtomicBool,
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.was_asked.store(true, Relaxed);
        self.key.clone()
    }

    fn has_certs(&self) -> bool {
        self.key.is_some()
    }
}

impl Identity {
    fn rejected(&self, error: Option<io::Error>) -> io::Error {
        let cause = error.map_or("it hung up".into(), |error| error.to_string());
        io::Error::other(match self.key {
            Some(_) => format!("the server did not accept the client certificate ({cause})"),
            None => format!("the server wants a client certificate ({cause})"),
        })
    }
}

impl Settings {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but is what the links use")]
    fn new(
        roots: Arc<RootCertStore>,
        key: Option<Arc<CertifiedKey>>,
    ) -> Result<Self, BadHttpService> {
        let identity = Arc::new(Identity { key, ..Identity::default() });
        let config =
            ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
                .with_safe_default_protocol_versions()
                .map_err(bad)?
                .with_root_certificates(roots.clone())
                .with_client_cert_resolver(identity.clone());
        Ok(Self { config: Arc::new(config), roots, identity })
    }
}

fn roots_of(
    authorities: Vec<CertificateDer<'static>>,
) -> Result<Arc<RootCertStore>, BadHttpService> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    if roots.is_empty() {
        return Err(bad("found no certificate authority to check the server against"));
    }
    Ok(Arc::new(roots))
}

/// Of an error that came after the handshake. Only a second one can fail then, and rustls refuses those.
pub fn is_failed_renegotiation(error: &hyper::Error) -> bool {
    let io = error.source().and_then(|it| it.downcast_ref::<io::Error>());
    let tls = io.and_then(io::Error::get_ref).and_then(|it| it.downcast_ref());
    matches!(tls, Some(rustls::Error::AlertReceived(AlertDescription::HandshakeFailure)))
}

impl Tls {
    pub fn new(
        name: ServerName<'static>,
        authorities: Vec<CertificateDer<'static>>,
    ) -> Result<Self, BadHttpService> {
        Ok(Self { name, settings: Mutex::new(Settings::new(roots_of(authorities)?, None)?) })
    }

    pub fn set_authorities(
        &self,
        authorities: Vec<CertificateDer<'static>>,
    ) -> Result<(), BadHttpService> {
        let roots = roots_of(authorities)?;
        let mut settings = self.settings.lock();
        *settings = Settings::new(roots, settings.identity.key.clone())?;
        Ok(())
    }

    pub fn set_certificate(
        &self,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<(), BadHttpService> {
        let mut settings = self.settings.lock();
        let key = CertifiedKey::from_der(chain, key, settings.config.crypto_provider())
            .map_err(|error| bad(format_args!("cannot use the client certificate: {error}")))?;
        *settings = Settings::new(settings.roots.clone(), Some(Arc::new(key)))?;
        Ok(())
    }

    /// Fails unless the server chooses HTTP/2. Such a server speaks first, so its settings show that it
    /// has accepted the client.
    pub async fn connect_for_http2<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<TlsStream<S>> {
        // A server that is offered nothing that it speaks fails the handshake, and logs an error.
        let protocols = vec![b"h2".into(), b"http/1.1".into()];
        let connector = TlsConnector::from(self.settings.lock().config.clone());
        let stream = connector.with_alpn(protocols).connect(self.name.clone(), stream).await?;
        match stream.get_ref().1.alpn_protocol() {
            Some(b"h2") => Ok(stream),
            _ => Err(io::Error::other("the server does not offer HTTP/2")),
        }
    }

    /// Under TLS 1.3 a client's handshake ends before the server has looked at its certificate. A
    /// request that was written then, to a server that hangs up, would have an unknown outcome. So
    /// this waits for a session ticket, which servers send once they have accepted the client.
    pub async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<TlsStream<S>> {
        let Settings { config, identity, .. } = self.settings.lock().clone();
        let (connector, began) = (TlsConnector::from(config), Instant::now());
        let mut stream = connector.connect(self.name.clone(), stream).await?;
        let is_early = stream.get_ref().1.protocol_version() == Some(ProtocolVersion::TLSv1_3);
        if is_early && identity.was_asked.load(Relaxed) {
            let verdict = poll_fn(|context| {
                let read = Pin::new(&mut stream).poll_read(context, &mut ReadBuf::new(&mut [0]));
                match read.map(Result::err) {
                    Poll::Pending if stream.get_ref().1.tls13_tickets_received() == 0 => {
                        Poll::Pending
                    }
                    Poll::Pending => Poll::Ready(Ok(())),
                    Poll::Ready(error) => Poll::Ready(Err(identity.rejected(error))),
                }
            });
            // Not every server sends tickets.
            timeout(2 * began.elapsed() + VERDICT_TIME, verdict).await.unwrap_or(Ok(()))?;
        }
        Ok(stream)
    }
}
