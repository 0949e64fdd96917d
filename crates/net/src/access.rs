//! Whom a node trusts. `reload` keeps it up to date with the node's files.

use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use twinrun_proto::NodeId;

use crate::config::Config;
use crate::tls::{Credentials, Https};
use crate::{Grant, Identity, Rights, TokenDigest};

#[derive(Clone)]
pub(crate) struct Access {
    pub credentials: Credentials,
    pub config: Option<Config>,
    /// What HTTPS shows in place of the node's own certificate.
    pub https: Option<Https>,
    /// How many of the node's files could not be taken up as they now are.
    pub rejected_files: usize,
}

/// What the other end of a link showed. It is checked again whenever [`Access`] changes.
#[derive(Clone)]
pub(crate) enum Evidence {
    Certificate(CertificateDer<'static>, Identity),
    Token(TokenDigest, Arc<Rights>),
}

impl Access {
    pub fn https(&self) -> &Https {
        self.https.as_ref().unwrap_or(&self.credentials.https)
    }

    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        self.config.iter().flat_map(|config| &config.tokens)
    }

    pub fn rights_of(&self, token: TokenDigest) -> Option<&Arc<Rights>> {
        let grants = self.grants().filter(|it| it.sha256 == token && !it.has_expired());
        let all = grants.map(|grant| &grant.rights);
        all.reduce(
            |widest, rights| if rights.scope.includes(widest.scope) { rights } else { widest },
        )
    }

    /// A founder's address in the file outranks the one in the view. Otherwise keepers that had
    /// all moved could never reach the directory to say so.
    pub fn address_of(&self, node: NodeId) -> Option<&str> {
        let founders = &self.config.as_ref()?.founders;
        Some(&founders.iter().find(|founder| NodeId::of(&founder.name) == node)?.address)
    }

    /// Checks a node whose certificate TLS has accepted.
    pub fn admit(&self, peer: &Identity) -> Result<(), String> {
        if peer.cluster != self.credentials.identity.cluster {
            Err(format!("{} belongs to another cluster", peer.name))
        } else if self.config.as_ref().is_some_and(|config| config.revokes(peer)) {
            Err(format!("{} is revoked", peer.name))
        } else {
            Ok(())
        }
    }

    pub fn still_admits(&self, evidence: &Evidence) -> bool {
        match evidence {
            Evidence::Certificate(certificate, peer) => {
                self.credentials.trusts(certificate) && self.admit(peer).is_ok()
            }
            Evidence::Token(token, rights) => self.rights_of(*token) == Some(rights),
        }
    }
}
