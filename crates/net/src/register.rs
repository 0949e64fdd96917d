//! The register of the certificates that a cluster's authority has issued, which is part of its
//! configuration. It shows which serial numbers can be revoked, and which keepers may hold data.

use std::path::{Path, PathBuf};

use anyhow::Context;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::config::{Config, Issued};
use crate::{Identity, files};

/// A configuration whose register also has the credentials in `nodes/` beside it. Releases before 0.5
/// recorded none.
pub fn read(config_file: &Path) -> anyhow::Result<Config> {
    let mut config = parse(config_file, &files::read(config_file)?)?;
    config.certificates.extend(unlisted(config_file, &config)?);
    Ok(config)
}

/// Adds the credentials in `nodes/` that the register lacks, and returns them.
pub(crate) fn fill(config_file: &Path) -> anyhow::Result<Vec<Issued>> {
    let found = unlisted(config_file, &parse(config_file, &files::read(config_file)?)?)?;
    append(config_file, &found)?;
    Ok(found)
}

pub(crate) fn append(config_file: &Path, certificates: &[Issued]) -> anyhow::Result<()> {
    if certificates.is_empty() {
        return Ok(());
    }
    let mut text = files::read(config_file)?;
    text.extend(certificates.iter().map(Issued::render));
    // A list that someone has rewritten inline cannot be continued in this way.
    parse(config_file, &text)?;
    files::replace(config_file, text)
}

/// The certificate of each file of credentials in `nodes/`, in the order of their names.
pub(crate) fn certificates_beside(
    config_file: &Path,
) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let mut paths = twinrun_files::list(&config_file.with_file_name("nodes"))?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "pem"));
    paths.sort();
    let read = |path: PathBuf| {
        let certificate = CertificateDer::from_pem_slice(files::read(&path)?.as_bytes());
        certificate.ok().with_context(|| format!("{} has no certificate", path.display()))
    };
    paths.into_iter().map(read).collect()
}

fn unlisted(config_file: &Path, config: &Config) -> anyhow::Result<Vec<Issued>> {
    let mut found = Vec::new();
    for certificate in certificates_beside(config_file)? {
        let node = Identity::of(&certificate)?;
        found.extend((!config.lists_serial(&node.serial)).then(|| Issued::to(&node)));
    }
    Ok(found)
}

fn parse(config_file: &Path, text: &str) -> anyhow::Result<Config> {
    Config::parse(text).with_context(|| config_file.display().to_string())
}
