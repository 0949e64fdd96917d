//! Whom a node trusts. It follows the node's files, so that nothing needs a restart.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use tokio::sync::watch;
use twinrun_proto::{NodeId, Seal};

use crate::config::{Config, FOUNDING};
use crate::tls::{self, Credentials};
use crate::{Identity, Scope, TokenDigest, files};

const POLL: Duration = Duration::from_secs(1);
const SETTLING: Duration = Duration::from_millis(200);
const WARNING_DAYS: i64 = 30;
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);

pub(crate) struct Access {
    pub credentials: Credentials,
    pub config: Option<Config>,
    pub https: Arc<ServerConfig>,
}

/// What the other end of a link showed. It is checked again whenever [`Access`] changes.
#[derive(Clone)]
pub(crate) enum Evidence {
    Certificate(CertificateDer<'static>, Identity),
    Token(TokenDigest, Scope),
}

pub(crate) struct Files {
    pub credentials: PathBuf,
    pub config: Option<PathBuf>,
    pub https: Option<PathBuf>,
}

#[derive(PartialEq)]
struct Texts {
    credentials: String,
    config: Option<String>,
    https: Option<String>,
}

impl Access {
    pub fn scope_of(&self, token: TokenDigest) -> Option<Scope> {
        let grants = self.config.iter().flat_map(|config| &config.tokens);
        grants.filter(|grant| grant.sha256 == token).map(|grant| grant.scope).max()
    }

    pub fn founding(&self) -> Option<Seal> {
        self.config.as_ref().map(Config::founding_seal)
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
            Evidence::Token(token, scope) => self.scope_of(*token) == Some(*scope),
        }
    }
}

impl Files {
    /// Loads the files now, and again whenever they change, until the last receiver is dropped.
    pub fn follow(self) -> anyhow::Result<watch::Receiver<Arc<Access>>> {
        let mut texts = self.read()?;
        let (publish, access) = watch::channel(Arc::new(self.parse(&texts)?));
        let follow = move || {
            let mut complaint = String::new();
            let mut next_warning = Instant::now();
            while !publish.is_closed() {
                if next_warning <= Instant::now() {
                    warn_of_expiry(&publish.borrow().credentials.identity);
                    next_warning += WARNING_INTERVAL;
                }
                std::thread::sleep(POLL);
                let problem = self.reload(&mut texts, &publish).err();
                let problem = problem.map(|error| format!("{error:#}")).unwrap_or_default();
                if !problem.is_empty() && problem != complaint {
                    tracing::error!(problem, "keeping the earlier credentials and configuration");
                }
                complaint = problem;
            }
        };
        std::thread::Builder::new().name("reload".into()).spawn(follow)?;
        Ok(access)
    }

    fn reload(
        &self,
        loaded: &mut Texts,
        publish: &watch::Sender<Arc<Access>>,
    ) -> anyhow::Result<()> {
        let texts = self.read()?;
        if texts == *loaded {
            return Ok(());
        }
        // A file that is still being copied may be valid, and yet lack its last tokens.
        std::thread::sleep(SETTLING);
        if texts != self.read()? {
            return Ok(());
        }
        let access = self.parse(&texts)?;
        let old = publish.borrow().credentials.identity.clone();
        let new = &access.credentials.identity;
        ensure!(
            (&new.cluster, new.role, &new.name) == (&old.cluster, old.role, &old.name),
            "{} now holds the credentials of another node",
            self.credentials.display()
        );
        let founding = publish.borrow().founding();
        ensure!(access.founding() == founding, "{FOUNDING} cannot change; put them back");
        tracing::info!(serial = new.serial, "reloaded the credentials and configuration");
        publish.send_replace(Arc::new(access));
        *loaded = texts;
        Ok(())
    }

    fn read(&self) -> anyhow::Result<Texts> {
        Ok(Texts {
            credentials: files::read(&self.credentials)?,
            config: self.config.as_deref().map(files::read).transpose()?,
            https: self.https.as_deref().map(files::read).transpose()?,
        })
    }

    fn parse(&self, texts: &Texts) -> anyhow::Result<Access> {
        let name = |path: &PathBuf| path.display().to_string();
        let credentials =
            Credentials::parse(&texts.credentials).with_context(|| name(&self.credentials))?;
        let config = match self.config.as_ref().zip(texts.config.as_ref()) {
            Some((path, text)) => Some(Config::parse(text).with_context(|| name(path))?),
            None => None,
        };
        let https = match self.https.as_ref().zip(texts.https.as_ref()) {
            Some((path, text)) => tls::https_from(text).with_context(|| name(path))?,
            None => credentials.https.clone(),
        };
        Ok(Access { credentials, config, https })
    }
}

fn warn_of_expiry(own: &Identity) {
    let days = (own.expires - time::OffsetDateTime::now_utc().unix_timestamp()) / 86_400;
    if days < WARNING_DAYS {
        tracing::warn!(days, "this node's certificate expires soon; run `twinrun init renew`");
    }
}
