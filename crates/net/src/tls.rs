//! TLS settings. Links use TLS 1.3 and trust only the cluster's own authorities.

use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::Identity;

pub(crate) type Stream = tokio_rustls::TlsStream<tokio::net::TcpStream>;

/// The content of a node's credentials file, ready for use.
#[derive(Clone)]
pub(crate) struct Credentials {
    pub identity: Identity,
    /// What they were parsed from.
    pub pem: Arc<str>,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub https: Https,
    verifier: Arc<dyn ClientCertVerifier>,
}

#[derive(Clone)]
pub(crate) struct Https {
    pub config: Arc<ServerConfig>,
    /// The earliest end of a certificate in its chain, in seconds since the Unix epoch.
    pub expires: i64,
    /// Whether the first certificate of the chain was within its validity when it was read.
    pub was_valid: bool,
}

impl Credentials {
    pub fn parse(pem: &str) -> anyhow::Result<Self> {
        let key = private_key(pem)?;
        let mut certificates = certificates(pem)?;
        let roots = roots(certificates.split_off(1))?;
        // Clients have no certificate. They show a token in their hello.
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
            .allow_unauthenticated()
            .build()?;
        verifier
            .verify_client_cert(&certificates[0], &[], UnixTime::now())
            .context("the node's own certificate is not valid")?;
        let identity = Identity::of(&certificates[0])?;

        let client = client(roots).with_client_auth_cert(certificates.clone(), key.clone_key())?;
        let https = https(certificates.clone(), key.clone_key())?;
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(certificates, key)?;
        server.send_tls13_tickets = 0;
        let (client, server) = (finish(client), Arc::new(server));
        Ok(Self { identity, pem: pem.into(), client, server, https, verifier })
    }

    pub fn trusts(&self, certificate: &CertificateDer) -> bool {
        self.verifier.verify_client_cert(certificate, &[], UnixTime::now()).is_ok()
    }
}

/// Whose credentials these are.
pub fn identity_in(pem: &str) -> anyhow::Result<Identity> {
    Ok(Credentials::parse(pem)?.identity)
}

/// The cluster that an authority's certificate belongs to.
pub fn cluster_named_in(pem: &str) -> anyhow::Result<twinrun_proto::Name> {
    crate::identity::cluster_of(&certificates(pem)?[0])
}

/// For a client, which has only the authority's certificate.
pub(crate) fn anonymous(authorities: &str) -> anyhow::Result<Arc<ClientConfig>> {
    Ok(finish(client(roots(certificates(authorities)?)?).with_no_client_auth()))
}

/// For serving HTTPS with the key and certificate chain in `pem`.
pub(crate) fn https_from(pem: &str) -> anyhow::Result<Https> {
    https(certificates(pem)?, private_key(pem)?)
}

fn https(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> anyhow::Result<Https> {
    let mut expires = i64::MAX;
    for certificate in &chain {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
        expires = expires.min(certificate.validity().not_after.timestamp());
    }
    let was_valid = x509_parser::parse_x509_certificate(&chain[0])?.1.validity().is_valid();
    let mut config = ServerConfig::builder_with_provider(Arc::new(ring_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(Https { config: Arc::new(config), expires, was_valid })
}

fn client(
    roots: Arc<RootCertStore>,
) -> rustls::ConfigBuilder<ClientConfig, rustls::client::WantsClientCert> {
    ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has TLS 1.3 suites")
        .with_root_certificates(roots)
}

/// A resumed session would skip the check of a certificate that has since been replaced.
fn finish(mut config: ClientConfig) -> Arc<ClientConfig> {
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

fn provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
    Arc::new(CryptoProvider { cipher_suites, kx_groups: vec![kx_group::X25519], ..ring_provider() })
}

#[allow(
    deprecated,
    reason = "it lacks post-quantum key exchange, but builds with a C compiler alone"
)]
pub fn ring_provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

fn roots(authorities: Vec<CertificateDer<'static>>) -> anyhow::Result<Arc<RootCertStore>> {
    ensure!(!authorities.is_empty(), "the authority's certificate must follow the node's own");
    let mut roots = RootCertStore::empty();
    authorities.into_iter().try_for_each(|authority| roots.add(authority))?;
    Ok(Arc::new(roots))
}

// The parser's errors can quote the input, which holds a key, so they are not passed on.

fn certificates(pem: &str) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    all.ok().filter(|all| !all.is_empty()).context("expected a certificate in PEM format")
}

fn private_key(pem: &str) -> anyhow::Result<PrivateKeyDer<'static>> {
    let key = PrivateKeyDer::from_pem_slice(pem.as_bytes());
    key.ok().context("expected a private key in PEM format")
}
