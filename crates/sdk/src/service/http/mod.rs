//! The built-in HTTP(S) service.
//!
//! It uses hyper's connections directly. hyper-util's pooled client runs each connection on a task
//! of its own, which may go on writing after its caller has given up, and so cannot be fenced.

mod connection;
mod message;
mod pool;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::Uri;
use hyper::header::{HeaderMap, HeaderName, HeaderValue};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use twinrun_handler::http::{HttpRequest, HttpResponse};

use self::connection::{Connection, Endpoint, Exchange};
use self::pool::Pool;
use super::{Call, Failure, Service};

const CONNECT_TIME: Duration = Duration::from_secs(5);
/// A request that crosses a server's closing of an idle connection has an unknown outcome. Common
/// servers wait 2 seconds or more before they close one, so effects stay clear of that.
const EFFECT_IDLE_MAX: Duration = Duration::from_secs(1);

/// An HTTP/1.1 server behind one URL. A request is written once, and redirects are not followed.
///
/// Effects carry their key as `Idempotency-Key`. To sign requests, wrap this in a [`Service`] of
/// your own that adds a header and passes the call on.
pub struct Http {
    endpoint: Endpoint,
    /// The URL's path, with no slash at its end.
    prefix: String,
    /// `Host` and the credentials, which replace any that a handler set.
    headers: HeaderMap,
    pool: Pool,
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
    pub fn trusting(url: &str, ca_file: &Path) -> Result<Self, BadHttpService> {
        let read = || CertificateDer::pem_file_iter(ca_file)?.collect::<Result<_, _>>();
        let unreadable = |error| bad(format_args!("cannot read {}: {error}", ca_file.display()));
        let http = Self::build(url, || read().map_err(unreadable))?;
        match http.endpoint.tls {
            Some(_) => Ok(http),
            None => Err(bad("a certificate authority needs an https:// URL")),
        }
    }

    /// Adds a header to every request. It reaches no tape and no log.
    pub fn header(mut self, name: &str, value: &str) -> Result<Self, BadHttpService> {
        let name = HeaderName::try_from(name).map_err(bad)?;
        let mut value = HeaderValue::try_from(value)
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
        let tls = if secure { Some((tls_config(authorities()?)?, name)) } else { None };
        let http = Self {
            endpoint: Endpoint { host, port, tls },
            prefix: uri.path().trim_end_matches('/').to_owned(),
            headers: HeaderMap::new(),
            pool: Pool::default(),
        };
        http.header("host", authority.as_str())
    }

    /// Gives up well before an effect's deadline, while the effect is still provably unsent.
    async fn connect(&self, call: &Call) -> Result<Connection, Failure> {
        let left = call.effect.map(|e| e.deadline.saturating_duration_since(Instant::now()) / 2);
        let patience = left.unwrap_or(CONNECT_TIME).min(CONNECT_TIME);
        tokio::time::timeout(patience, Box::pin(Connection::open(&self.endpoint)))
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .map_err(|error| Failure::Unsent(format!("cannot connect: {error}")))
    }
}

#[allow(deprecated, reason = "ring lacks post-quantum key exchange, but is what the links use")]
fn tls_config(
    authorities: Vec<CertificateDer<'static>>,
) -> Result<Arc<ClientConfig>, BadHttpService> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    if roots.is_empty() {
        return Err(bad("found no certificate authority to check the server against"));
    }
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .map_err(bad)?
            .with_root_certificates(roots)
            .with_no_client_auth();
    Ok(Arc::new(config))
}

impl Service for Http {
    type Request = HttpRequest;
    type Answer = HttpResponse;

    async fn call(&self, request: HttpRequest, call: &Call) -> Result<HttpResponse, Failure> {
        let mut request = message::outgoing(request, call, &self.prefix, &self.headers)
            .map_err(Failure::unsendable)?;
        loop {
            let (pooled, lease) = match call.effect {
                Some(_) => (self.pool.take(EFFECT_IDLE_MAX), None),
                None => {
                    let (pooled, lease) = self.pool.wait().await;
                    (pooled, Some(lease))
                }
            };
            let reused = pooled.is_some();
            let mut connection = match pooled {
                Some(connection) => connection,
                None => self.connect(call).await?,
            };
            match connection.exchange(request).await? {
                Exchange::Answered(answer) => {
                    self.pool.put(connection, lease);
                    return Ok(answer);
                }
                // Not a retry: hyper gives a request back only if it never began to encode it.
                Exchange::Closed(unwritten) if reused => request = unwritten,
                Exchange::Closed(_) => {
                    return Err(Failure::Unsent("the server closed the connection".into()));
                }
            }
        }
    }
}
