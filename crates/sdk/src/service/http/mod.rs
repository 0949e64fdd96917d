//! The built-in HTTP(S) service.
//!
//! It uses hyper's connections directly. hyper-util's pooled client runs each connection on a task
//! of its own, which may go on writing after its caller has given up, and so cannot be fenced.

mod connection;
mod endpoint;
mod fenced;
mod first_byte;
mod message;
mod multiplexed;
mod pool;
mod tls;

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::Uri;
use hyper::header::{HOST, HeaderMap, HeaderName};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use twinrun_handler::http::{HttpRequest, HttpResponse};
use twinrun_net::files;

use self::connection::{Connection, Exchange};
use self::endpoint::{CONNECT_TIME, Endpoint};
use self::multiplexed::Multiplexer;
use self::pool::{IDLE_MAX, Pool};
use self::tls::Tls;
use super::{Call, Failure, Service};

/// A request that crosses a server's closing of an idle connection has an unknown outcome. Common
/// servers wait 2 seconds or more before they close one, so effects stay clear of that.
const EFFECT_IDLE_MAX: Duration = Duration::from_secs(1);

/// Gives the text of a file.
pub(crate) type ReadFile<'a> = &'a dyn Fn(&Path) -> anyhow::Result<String>;

/// An HTTP server behind one URL. It is given each effect once, and redirects are not followed.
/// Lookups use HTTP/2 if the server offers it, and all else uses HTTP/1.1.
///
/// Effects carry their key as `Idempotency-Key`. To sign requests, wrap this in a [`Service`] of
/// your own that adds a header and passes the call on.
pub struct Http {
    endpoint: Arc<Endpoint>,
    /// The URL's path, with no slash at its end.
    prefix: String,
    /// `Host` and the credentials, which replace any that a handler set.
    headers: HeaderMap,
    lookups: Pool,
    effects: Pool,
    multiplexer: Multiplexer,
}

/// Never quotes a URL or a header's value, as either may hold a secret.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadHttpService(String);

fn bad(cause: impl ToString) -> BadHttpService {
    BadHttpService(cause.to_string())
}

impl Http {
    /// An `https` server is checked against the system's certificate authorities.
    pub fn new(url: &str) -> Result<Self, BadHttpService> {
        Self::build(url, || Ok(rustls_native_certs::load_native_certs().certs))
    }

    /// Checks the server against the certificate authorities in this PEM file, and no others.
    /// The file is read again whenever it changes.
    pub fn trusting(url: &str, ca_file: &Path) -> Result<Self, BadHttpService> {
        Self::trusting_from(url, ca_file, &files::read)
    }

    pub(crate) fn trusting_from(
        url: &str,
        ca_file: &Path,
        read: ReadFile,
    ) -> Result<Self, BadHttpService> {
        let http = Self::build(url, || read_certificates(ca_file, read))?;
        let tls = http.endpoint.tls.as_ref();
        let tls = tls.ok_or_else(|| bad("a certificate authority needs an https:// URL"))?;
        let ca_file = ca_file.to_owned();
        load_and_follow(tls, read, move |tls, read| {
            tls.set_authorities(read_certificates(&ca_file, read)?)
        })?;
        Ok(http)
    }

    /// Presents this certificate chain to a server that asks for one. Both files are PEM, and are read
    /// again whenever they change.
    pub fn client_certificate(
        self,
        cert_file: &Path,
        key_file: &Path,
    ) -> Result<Self, BadHttpService> {
        self.client_certificate_from(cert_file, key_file, &files::read)
    }

    pub(crate) fn client_certificate_from(
        self,
        cert_file: &Path,
        key_file: &Path,
        read: ReadFile,
    ) -> Result<Self, BadHttpService> {
        let tls = self.endpoint.tls.as_ref();
        let tls = tls.ok_or_else(|| bad("a client certificate needs an https:// URL"))?;
        let (cert_file, key_file) = (cert_file.to_owned(), key_file.to_owned());
        load_and_follow(tls, read, move |tls, read| {
            // The parser's own message may quote a line of the key.
            let no_key =
                |_| bad(format_args!("cannot read a private key from {}", key_file.display()));
            let key = PrivateKeyDer::from_pem_slice(read_pem(&key_file, read)?.as_bytes())
                .map_err(no_key)?;
            tls.set_certificate(read_certificates(&cert_file, read)?, key)
        })?;
        Ok(self)
    }

    /// Adds a header to every request. It reaches no tape and no log.
    pub fn header(mut self, name: &str, value: &str) -> Result<Self, BadHttpService> {
        let name = HeaderName::try_from(name).map_err(bad)?;
        if matches!(name.as_str(), "content-length" | "transfer-encoding") {
            return Err(bad(format_args!("{name} depends on each request's body, so remove it")));
        }
        let mut value = message::header_value(value)
            .map_err(|_| bad(format_args!("the value of {name} holds a control character")))?;
        value.set_sensitive(true);
        self.headers.insert(name, value);
        Ok(self)
    }

    fn build(
        url: &str,
        authorities: impl FnOnce() -> Result<Vec<CertificateDer<'static>>, BadHttpService>,
    ) -> Result<Self, BadHttpService> {
        let uri: Uri = url.parse().map_err(|error| bad(format_args!("bad URL: {error}")))?;
        let (Some(scheme @ ("http" | "https")), Some(authority)) =
            (uri.scheme_str(), uri.authority())
        else {
            return Err(bad("the URL must start with http:// or https://"));
        };
        if authority.as_str().contains('@') || uri.query().is_some() {
            return Err(bad("the URL may hold no password and no query: use a header"));
        }
        let secure = scheme == "https";
        let port = match authority.as_str().strip_prefix(authority.host()) {
            Some("") => {
                if secure {
                    443
                } else {
                    80
                }
            }
            _ => authority.port_u16().ok_or_else(|| bad("the URL's port is not valid"))?,
        };
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        let name = ServerName::try_from(host.clone()).map_err(bad)?;
        let tls = if secure { Some(Arc::new(Tls::new(name, authorities()?)?)) } else { None };
        let http = Self {
            endpoint: Endpoint { host, port, tls, sockets: Default::default() }.into(),
            prefix: uri.path().trim_end_matches('/').to_owned(),
            headers: HeaderMap::new(),
            lookups: Pool::new(IDLE_MAX),
            effects: Pool::new(EFFECT_IDLE_MAX),
            multiplexer: Multiplexer::default(),
        };
        http.header("host", authority.as_str())
    }

    /// Gives up well before an effect's deadline, while the effect is still provably unsent.
    async fn connect(
        &self,
        request: &message::Outgoing,
        call: &Call,
    ) -> Result<Connection, Failure> {
        let left = call.effect.map(|e| e.deadline.saturating_duration_since(Instant::now()) / 2);
        let patience = left.unwrap_or(CONNECT_TIME).min(CONNECT_TIME);
        Box::pin(Connection::open(&self.endpoint, patience, call.effect.map(|_| request)))
            .await
            .map_err(|error| Failure::Unsent(format!("cannot connect: {error}")))
    }
}

/// Runs `load` now, and again whenever a file that it has read changes.
fn load_and_follow(
    tls: &Arc<Tls>,
    read: ReadFile,
    load: impl Fn(&Tls, ReadFile) -> Result<(), BadHttpService> + Send + 'static,
) -> Result<(), BadHttpService> {
    let (loaded, texts) = recording_reads(read, |read| load(tls, read));
    loaded?;
    twinrun_net::follow_files(texts, tls, move |tls| Ok(load(tls, &files::read)?)).map_err(bad)
}

/// Also gives the path and the text of each file that `work` has read.
pub(crate) fn recording_reads<T>(
    source: ReadFile,
    work: impl FnOnce(ReadFile) -> T,
) -> (T, Vec<(PathBuf, String)>) {
    let texts = RefCell::new(Vec::new());
    let read = |path: &Path| {
        source(path).inspect(|text| texts.borrow_mut().push((path.to_owned(), text.clone())))
    };
    (work(&read), texts.take())
}

fn read_pem(file: &Path, read: ReadFile) -> Result<String, BadHttpService> {
    read(file).map_err(|error| bad(format_args!("{error:#}")))
}

fn read_certificates(
    file: &Path,
    read: ReadFile,
) -> Result<Vec<CertificateDer<'static>>, BadHttpService> {
    let pem = read_pem(file, read)?;
    let certificates: Result<_, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    certificates.map_err(|error| bad(format_args!("cannot read {}: {error}", file.display())))
}

impl Service for Http {
    type Request = HttpRequest;
    type Answer = HttpResponse;

    async fn call(&self, request: HttpRequest, call: &Call) -> Result<HttpResponse, Failure> {
        if call.effect.is_none()
            && let Some(stream) = self.multiplexer.send(|| self.outgoing(&request, call).ok())
            && let Some(answer) = stream.answer().await
        {
            return answer;
        }
        // Boxed, because this future is many times as large as a multiplexed lookup's.
        Box::pin(self.call_over_http1(&request, call)).await
    }
}

impl Http {
    fn outgoing(&self, request: &HttpRequest, call: &Call) -> Result<message::Outgoing, Failure> {
        message::outgoing(request, call, &self.prefix, &self.headers).map_err(Failure::unsendable)
    }

    async fn call_over_http1(
        &self,
        request: &HttpRequest,
        call: &Call,
    ) -> Result<HttpResponse, Failure> {
        let pool = if call.effect.is_some() { &self.effects } else { &self.lookups };
        let mut needs_new_connection = false;
        loop {
            let request = self.outgoing(request, call)?;
            let (pooled, lease) = match call.effect {
                Some(_) => (pool.take(), None),
                None => {
                    let (pooled, lease) = pool.wait().await;
                    (pooled, Some(lease))
                }
            };
            let pooled = pooled.filter(|_| !needs_new_connection);
            let reused = pooled.is_some();
            let mut connection = match pooled {
                Some(connection) => connection,
                None => self.connect(&request, call).await?,
            };
            match connection.exchange(request, call).await? {
                Exchange::Answered(answer) => {
                    // Over TLS, only a handshake can tell whether the server speaks HTTP/2.
                    let may_multiplex = connection.offers_http2 || self.endpoint.tls.is_some();
                    if may_multiplex && call.effect.is_none() {
                        self.multiplexer.open(&self.endpoint, self.headers[HOST].as_bytes());
                    }
                    pool.put(connection, lease);
                    return Ok(answer);
                }
                // Not a retry: hyper gives a request back only if it never began to encode it.
                Exchange::Closed if reused => {}
                Exchange::Closed => {
                    return Err(Failure::Unsent("the server closed the connection".into()));
                }
                // The request may have crossed the close of an idle connection, as at a proxy's reload.
                Exchange::Broken(_) if reused && call.effect.is_none() => {
                    needs_new_connection = true;
                }
                Exchange::Broken(failure) => return Err(failure),
            }
        }
    }
}
