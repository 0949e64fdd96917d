//! The folder from which an operator hands out a cluster's credentials.
//!
//! | File | Holds | Goes to |
//! | --- | --- | --- |
//! | `ca.key` | the authority's key | nobody |
//! | `ca.pem` | the trusted authorities | clients |
//! | `twinrun.toml` | the configuration, with the register of certificates | every node |
//! | `nodes/NAME.pem` | one node's credentials | that node |
//! | `tokens/NAME.token` | one token | its clients |

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use twinrun_files::exists;
use twinrun_proto::Name;
use twinrun_proto::names::check_identifier;
use twinrun_proto::view::Role;

use crate::config::{Config, Founder, Issued};
use crate::identity::hosts_of;
use crate::{Authority, Grant, Identity, Scope, Token, files, register};

/// How long a node's certificate lasts, unless the operator says otherwise.
pub const CERTIFICATE_DAYS: u32 = 730;

pub struct Folder(PathBuf);

impl Folder {
    pub fn at(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn config_file(&self) -> PathBuf {
        self.0.join("twinrun.toml")
    }

    pub fn authority_file(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    pub fn credentials_file(&self, node: &str) -> PathBuf {
        self.0.join("nodes").join(format!("{node}.pem"))
    }

    pub fn token_file(&self, name: &str) -> PathBuf {
        self.0.join("tokens").join(format!("{name}.token"))
    }

    fn key_file(&self) -> PathBuf {
        self.0.join("ca.key")
    }

    fn next_key_file(&self) -> PathBuf {
        self.0.join("ca.next.key")
    }

    pub fn exists(&self) -> twinrun_files::Result<bool> {
        exists(&self.config_file())
    }

    /// Makes an authority, a token for each scope, and the configuration.
    pub fn create(
        &self,
        copies: u8,
        replicas: usize,
        shards: Option<u16>,
        founders: Vec<Founder>,
    ) -> anyhow::Result<()> {
        ensure!(!self.exists()?, "{} already holds a cluster", self.0.display());
        let scopes = [Scope::Metrics, Scope::Read, Scope::Invoke, Scope::Feed, Scope::Admin];
        let tokens = scopes.map(|it| (it, Token::generate()));
        let grants = tokens.iter().map(|(scope, it)| Grant::of_scope(*scope, it.digest()));
        let config = Config {
            copies,
            replicas,
            shards,
            founders,
            seeds: vec![],
            tokens: grants.collect(),
            revoked: vec![],
            certificates: vec![],
        };
        let text = config.render();
        Config::parse(&text).map_err(|mistake| anyhow!(mistake.fix))?;

        for folder in ["nodes", "tokens"] {
            private_folder(&self.0.join(folder))?;
        }
        let authority = Authority::found()?;
        files::replace(&self.key_file(), authority.secret_key())?;
        files::replace(&self.authority_file(), authority.certificate())?;
        for (scope, token) in &tokens {
            files::replace(&self.token_file(&scope.to_string()), token.expose())?;
        }
        // Last, so that an interrupted command can be repeated.
        files::replace(&self.config_file(), text)
    }

    pub fn config(&self) -> anyhow::Result<Config> {
        ensure!(
            self.exists()?,
            "{} holds no cluster; give the folder of its twinrun.toml with --dir, or make one with \
             `twinrun init`",
            self.0.display()
        );
        let path = self.config_file();
        Config::parse(&files::read(&path)?).with_context(|| path.display().to_string())
    }

    /// Writes new credentials for a node. Its earlier ones stay valid until they are revoked.
    pub fn issue(
        &self,
        role: Role,
        name: &str,
        hosts: &[String],
        days: u32,
    ) -> anyhow::Result<Identity> {
        let credentials = self.authority()?.issue(role, name, hosts, days)?;
        let node = Identity::of(&CertificateDer::from_pem_slice(credentials.as_bytes())?)?;
        let _lock = self.lock()?;
        // The register comes first, so that no certificate is in use, or is replaced, without an entry.
        register::fill(&self.config_file())?;
        register::append(&self.config_file(), &[Issued::to(&node)])?;
        files::replace(&self.credentials_file(name), &credentials)?;
        Ok(node)
    }

    /// Records the credentials that an earlier release has issued, and returns them.
    pub fn fill_register(&self) -> anyhow::Result<Vec<Issued>> {
        let _lock = self.lock()?;
        register::fill(&self.config_file())
    }

    /// Writes a new token, and appends its digest to the configuration.
    pub fn add_token(
        &self,
        name: &str,
        scope: Scope,
        handlers: Option<Vec<Name>>,
        expires: Option<std::time::SystemTime>,
    ) -> anyhow::Result<Grant> {
        let token = Token::generate();
        let mut grant =
            Grant::new(name, scope, token.digest(), handlers).map_err(|why| anyhow!(why))?;
        grant.expires = expires;
        let _lock = self.lock()?;
        let path = self.token_file(name);
        ensure!(!exists(&path)?, "{} exists; choose another name", path.display());
        let text = files::read(&self.config_file())? + &grant.render();
        files::replace(&path, token.expose())?;
        files::replace(&self.config_file(), text).map(|()| grant)
    }

    /// Issues new credentials to every node that has some here and is not revoked.
    pub fn renew(&self, days: u32) -> anyhow::Result<Vec<Identity>> {
        let config = self.config()?;
        let mut renewed = Vec::new();
        for old in register::certificates_beside(&self.config_file())? {
            let node = Identity::of(&old)?;
            if !config.revokes(&node) {
                renewed.push(self.issue(node.role, &node.name, &hosts_of(&old)?, days)?);
            }
        }
        renewed.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(renewed)
    }

    /// Lists a node's name or a certificate's serial number as revoked, and keeps all comments.
    /// Unless `is_forced`, it must be in the register, as a mistyped one would shut nobody out.
    pub fn revoke(&self, name_or_serial: &str, is_forced: bool) -> anyhow::Result<()> {
        check_identifier("node name or serial number", name_or_serial)?;
        let _lock = self.lock()?;
        let lists_it = |config: Config| {
            config.lists_serial(name_or_serial)
                || config.certificates.iter().any(|it| it.name == name_or_serial)
        };
        ensure!(
            is_forced || lists_it(self.config()?) || lists_it(register::read(&self.config_file())?),
            "{name_or_serial} is neither a serial number nor a node that {} \
             lists; if a release before 0.5 issued it, and it is not mistyped, add --force",
            self.config_file().display()
        );
        let mut document: toml_edit::DocumentMut = files::read(&self.config_file())?.parse()?;
        let revoked = document.entry("revoked").or_insert(toml_edit::Array::new().into());
        revoked.as_array_mut().context("`revoked` must be a list")?.push(name_or_serial);
        files::replace(&self.config_file(), document.to_string())
    }

    /// The first of three steps that replace the authority: a new one is trusted beside it.
    pub fn add_authority(&self) -> anyhow::Result<()> {
        let current = self.authority()?;
        ensure!(
            !exists(&self.next_key_file())?,
            "a new authority is already waiting for its switch"
        );
        let next = current.successor()?;
        files::replace(
            &self.authority_file(),
            [current.certificate(), next.certificate()].concat(),
        )?;
        files::replace(&self.next_key_file(), next.secret_key())
    }

    /// The second step: the new authority signs from now on.
    pub fn switch_authority(&self) -> anyhow::Result<()> {
        ensure!(exists(&self.next_key_file())?, "there is no new authority; add one first");
        files::replace(&self.key_file(), files::read(&self.next_key_file())?)?;
        Ok(fs::remove_file(self.next_key_file())?)
    }

    /// The last step: only the authority that signs is trusted.
    pub fn retire_authority(&self) -> anyhow::Result<()> {
        ensure!(!exists(&self.next_key_file())?, "switch to the new authority first");
        files::replace(&self.authority_file(), self.authority()?.own_certificate())
    }

    /// Two commands that changed the configuration at once would lose one of the changes.
    fn lock(&self) -> anyhow::Result<File> {
        self.config()?;
        let locked = File::open(&self.0).and_then(|folder| folder.lock().map(|()| folder));
        locked.with_context(|| format!("cannot lock {}", self.0.display()))
    }

    fn authority(&self) -> anyhow::Result<Authority> {
        self.config()?;
        Authority::load(&files::read(&self.authority_file())?, &files::read(&self.key_file())?)
    }
}

/// Creates a folder, and any above it, that only its owner can enter.
pub fn private_folder(path: &Path) -> anyhow::Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    created.with_context(|| format!("cannot create {}", path.display()))
}
