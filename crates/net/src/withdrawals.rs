//! Takes from a configuration that cannot be used whatever it withdraws, and nothing that it grants.
//!
//! The text may not even be TOML, so this goes by its words. A mistake elsewhere must neither keep a
//! deleted token alive nor end the others.

use crate::config::Config;

pub(crate) fn apply(config: &mut Config, faulty: &str) {
    // No setting that matters here can hold a `#`.
    let lines: Vec<_> = faulty.lines().flat_map(|line| line.split('#').next()).collect();
    let text = lines.join("\n");

    let tables: Vec<Vec<_>> = text.split(['[', '{']).map(|table| words(table).collect()).collect();
    config.tokens.retain(|grant| {
        let wanted = [grant.sha256.to_string(), grant.scope.to_string()];
        let has = |table: &[&str], word: &str| table.iter().any(|it| it.eq_ignore_ascii_case(word));
        tables.iter().any(|table| wanted.iter().all(|word| has(table, word)))
    });

    for name in revoked(&lines) {
        if !config.revoked.iter().any(|it| it == name) {
            config.revoked.push(name.into());
        }
    }
}

/// The list ends at the next setting, as its bracket may be what is missing.
fn revoked<'a>(lines: &[&'a str]) -> Vec<&'a str> {
    let (mut names, mut is_in_list) = (Vec::new(), false);
    for line in lines {
        if let Some((key, _)) = line.split_once('=') {
            is_in_list = key.trim() == "revoked";
        }
        names.extend(words(line).filter(|_| is_in_list));
    }
    names
}

/// The quoted strings.
fn words(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split(['"', '\'']).skip(1).step_by(2))
}
