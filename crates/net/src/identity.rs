//! Who a certificate says that its holder is.

use std::net::IpAddr;

use anyhow::{Context, bail};
use rcgen::{DistinguishedName, DnType};
use twinrun_proto::view::Role;
use twinrun_proto::{Name, NodeId};
use x509_parser::prelude::{AttributeTypeAndValue, FromDer, GeneralName, X509Certificate};

/// Every node's certificate is valid for this name. Which node it is, is read from the subject.
pub(crate) const NODE_NAME: &str = "node.twinrun.invalid";

/// A certificate's subject: `O` is the cluster, `OU` the role and `CN` the node's name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// Drawn when the cluster is founded. It outlives a change of certificate authority.
    pub cluster: Name,
    pub role: Role,
    pub name: Name,
    /// In hexadecimal. It tells this certificate from others of the same node.
    pub serial: String,
    /// In seconds since the Unix epoch.
    pub expires: i64,
}

impl Identity {
    pub fn id(&self) -> NodeId {
        NodeId::of(&self.name)
    }

    /// Reads a node's certificate. It does not check who signed it.
    pub(crate) fn of(certificate: &[u8]) -> anyhow::Result<Self> {
        let (_, certificate) = X509Certificate::from_der(certificate)?;
        let subject = certificate.subject();
        let role = match first(subject.iter_organizational_unit())?.as_str() {
            "keeper" => Role::Keeper,
            "worker" => Role::Worker,
            _ => bail!("the certificate is neither a keeper's nor a worker's"),
        };
        Ok(Self {
            cluster: first(subject.iter_organization())?,
            role,
            name: first(subject.iter_common_name())?,
            serial: hex::encode(certificate.raw_serial()),
            expires: certificate.validity().not_after.timestamp(),
        })
    }
}

pub(crate) fn role_name(role: Role) -> &'static str {
    match role {
        Role::Keeper => "keeper",
        Role::Worker => "worker",
    }
}

pub(crate) fn subject(cluster: &str, unit: &str, name: &str) -> DistinguishedName {
    let mut subject = DistinguishedName::new();
    subject.push(DnType::OrganizationName, cluster);
    subject.push(DnType::OrganizationalUnitName, unit);
    subject.push(DnType::CommonName, name);
    subject
}

/// The cluster that a node's or an authority's certificate belongs to.
pub(crate) fn cluster_of(certificate: &[u8]) -> anyhow::Result<Name> {
    first(X509Certificate::from_der(certificate)?.1.subject().iter_organization())
}

/// The names and addresses under which a node's certificate may serve HTTPS.
pub(crate) fn hosts_of(certificate: &[u8]) -> anyhow::Result<Vec<String>> {
    let (_, certificate) = X509Certificate::from_der(certificate)?;
    let names = certificate.subject_alternative_name()?;
    let host = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => (name != NODE_NAME).then(|| name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    Ok(names.iter().flat_map(|names| &names.value.general_names).filter_map(host).collect())
}

fn first<'a>(
    mut values: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>,
) -> anyhow::Result<Name> {
    Ok(values.next().context("the certificate was not issued by Twinrun")?.as_str()?.into())
}
