//! A cluster's certificate authority.

use anyhow::Context;
use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::{
    BasicConstraints, CertificateParams, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData, SerialNumber,
};
use time::{Duration, OffsetDateTime};
use twinrun_proto::Name;
use twinrun_proto::names::check_identifier;
use twinrun_proto::view::Role;
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::identity::{NODE_NAME, cluster_of, role_name, subject};

const AUTHORITY_DAYS: u32 = 20 * 365;

pub struct Authority {
    cluster: Name,
    issuer: Issuer<'static, KeyPair>,
    own: Pem,
    trusted: String,
}

impl Authority {
    /// The authority of a new cluster.
    pub fn found() -> anyhow::Result<Self> {
        Self::generate(hex::encode(rand::random::<[u8; 8]>()).into())
    }

    /// A new authority for the same cluster, to take this one's place.
    pub fn successor(&self) -> anyhow::Result<Self> {
        Self::generate(self.cluster.clone())
    }

    fn generate(cluster: Name) -> anyhow::Result<Self> {
        let key = new_key()?;
        let mut params = valid_for(AUTHORITY_DAYS, Vec::new())?;
        let name = format!("Twinrun authority {:08x}", rand::random::<u32>());
        params.distinguished_name = subject(&cluster, "authority", &name);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Self::load(&params.self_signed(&key)?.pem(), &key.serialize_pem())
    }

    /// `trusted` holds the certificate of `key`, and any others that nodes are to trust.
    pub fn load(trusted: &str, key: &str) -> anyhow::Result<Self> {
        let key = KeyPair::from_pem(key).ok().context("cannot read the authority's key")?;
        let public_key = key.subject_public_key_info();
        let is_own = |block: &Pem| {
            X509Certificate::from_der(block.contents())
                .is_ok_and(|(_, it)| it.public_key().raw == public_key)
        };
        let own = pem::parse_many(trusted)?.into_iter().find(is_own);
        let own = own.context("none of the trusted certificates belongs to the authority's key")?;
        let issuer = Issuer::from_ca_cert_der(&own.contents().into(), key)?;
        Ok(Self { cluster: cluster_of(own.contents())?, issuer, own, trusted: trusted.to_owned() })
    }

    /// [`Authority::certificate`] without the other authorities.
    pub fn own_certificate(&self) -> String {
        pem::encode_config(&self.own, EncodeConfig::new().set_line_ending(LineEnding::LF))
    }

    /// What clients trust, in PEM. It is not secret.
    pub fn certificate(&self) -> &str {
        &self.trusted
    }

    /// In PEM. Whoever has it can issue credentials.
    pub fn secret_key(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// A node's credentials: its key, its certificate and the authorities that it trusts. They
    /// share one file, so that they are replaced together.
    ///
    /// `hosts` are the names and IP addresses under which the node may serve HTTPS.
    pub fn issue(
        &self,
        role: Role,
        name: &str,
        hosts: &[String],
        days: u32,
    ) -> anyhow::Result<String> {
        check_identifier("node name", name)?;
        let key = new_key()?;
        let mut params = valid_for(days, [&[NODE_NAME.to_owned()], hosts].concat())?;
        params.distinguished_name = subject(&self.cluster, role_name(role), name);
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let certificate = params.signed_by(&key, &self.issuer)?;
        Ok([&key.serialize_pem(), &certificate.pem(), self.certificate()].concat())
    }
}

/// P-256, which every HTTPS client accepts and which is many times faster here than P-384.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn valid_for(days: u32, hosts: Vec<String>) -> anyhow::Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    let now = OffsetDateTime::now_utc();
    // A machine whose clock is behind must accept a certificate that was just made.
    params.not_before = now - Duration::DAY;
    params.not_after = now + Duration::days(days.min(AUTHORITY_DAYS).into());
    // The top bits are fixed so that every tool prints the same 16 digits.
    params.serial_number = Some(SerialNumber::from(rand::random::<u64>() >> 2 | 1 << 62));
    Ok(params)
}
