//! Takes from a configuration that cannot be used whatever it withdraws, and nothing that it grants.
//!
//! The text may not even be TOML, so this goes by its words. A mistake elsewhere must neither keep a
//! deleted token alive nor end the others.

use std::sync::Arc;

use twinrun_proto::Name;
use twinrun_proto::names::check_handler_name;

use crate::config::Config;

pub(crate) fn apply(config: &mut Config, faulty: &str) {
    let text = without_comments(faulty);
    let entries = token_entries(&text);
    config.tokens.retain_mut(|grant| {
        let (sha256, scope) = (grant.sha256.to_string(), grant.rights.scope.to_string());
        let mut own = entries.iter().filter(|it| it.0.eq_ignore_ascii_case(&sha256));
        for listed in own.clone().filter_map(|it| it.2.as_ref()) {
            let handlers = &mut Arc::make_mut(&mut grant.rights).handlers;
            let allowed = handlers.get_or_insert_with(|| listed.iter().map(Name::new).collect());
            allowed.retain(|name| listed.contains(&name.as_str()));
        }
        own.any(|it| it.1 == scope) && grant.is_valid()
    });

    let lines: Vec<_> = text.lines().collect();
    for name in revoked(&lines) {
        if !config.revoked.iter().any(|it| it == name) {
            config.revoked.push(name.into());
        }
    }
}

/// Leaves out the comments of other languages too, as one of those may be the mistake. No setting
/// that matters here can hold their marks.
fn without_comments(text: &str) -> String {
    let lines = text.lines().flat_map(|line| line.split('#').next()?.split("//").next());
    let mut text = lines.collect::<Vec<_>>().join("\n");
    for (open, close) in [("/*", "*/"), ("<!--", "-->"), ("\"\"\"", "\"\"\""), ("'''", "'''")] {
        while let Some((before, rest)) = text.split_once(open)
            && let Some((_, after)) = rest.split_once(close)
        {
            text = [before, after].concat();
        }
    }
    text
}

/// The hash, scope and handlers of each token whose entry is whole. Settings that have lost their header
/// fall into the table above, so only a table's first of each count.
fn token_entries(text: &str) -> Vec<(&str, &str, Option<Vec<&str>>)> {
    let mut tables: Vec<Vec<&str>> = Vec::new();
    let mut is_in_entry = false;
    for line in text.lines().map(str::trim) {
        if line.contains("[[") || line.starts_with('[') {
            is_in_entry = line.replace([' ', '\t'], "") == "[[tokens]]";
            tables.push(Vec::new());
        } else if line.starts_with('{') || line.starts_with("tokens") {
            is_in_entry = false;
            tables.extend(line.split('{').skip(1).map(|inline| inline.split(',').collect()));
        } else if is_in_entry && let Some(table) = tables.last_mut() {
            table.push(line);
        }
    }
    let entry = |table: &Vec<_>| {
        Some((setting(table, "sha256")?, setting(table, "scope")?, handlers(table)))
    };
    tables.iter().filter_map(entry).collect()
}

/// The list ends at the next setting, as its bracket may be what is missing. Its key may be misspelt.
fn handlers<'a>(table: &[&'a str]) -> Option<Vec<&'a str>> {
    let key = |line: &'a str| Some(line.split_once('=')?.0.trim().trim_matches(['"', '\'']));
    let mut hashes = 0;
    let own = table.iter().take_while(|line| {
        hashes += usize::from(key(line) == Some("sha256"));
        hashes < 2
    });
    let mut list = own.skip_while(|line| !key(line).is_some_and(|key| key.starts_with("handl")));
    let first = list.next()?;
    let lines = [first].into_iter().chain(list.take_while(|line| key(line).is_none()));
    Some(lines.flat_map(|line| words(line)).filter(|it| check_handler_name(it).is_ok()).collect())
}

fn setting<'a>(table: &[&'a str], name: &str) -> Option<&'a str> {
    let mut settings = table.iter().filter_map(|setting| setting.split_once('='));
    words(settings.find(|(key, _)| key.trim().trim_matches(['"', '\'']) == name)?.1).next()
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

#[test]
fn only_a_whole_entry_outside_comments_keeps_its_token() {
    let entry = |hash| format!("[[tokens]]\nscope = \"admin\"\nsha256 = \"{hash}\"\n");
    let (kept, gone) = (entry("a"), entry("b"));
    let marked = |mark| gone.lines().map(|line| format!("{mark} {line}\n")).collect::<String>();
    let mut withdrawals = Vec::from(["#", "//", ";", "--", "REM"].map(marked));
    withdrawals.extend([
        gone.replace("[[tokens]]\n", ""),
        gone.replace("[[", "// [["),
        gone.replace("[[", "; [["),
        gone.replace("sha256", "; sha256"),
        format!("/*\n{gone}*/\n"),
        format!("<!--\n{gone}-->\n"),
        format!("\"\"\"\n{gone}\"\"\"\n"),
    ]);
    for withdrawn in withdrawals {
        for text in [format!("{kept}{withdrawn}"), format!("[[founders]]\n{withdrawn}{kept}")] {
            assert_eq!(token_entries(&without_comments(&text)), [("a", "admin", None)], "{text}");
        }
    }
    let inline =
        "tokens = [{scope = 'read', sha256 = 'a'},\n  {sha256 = 'b', scope = 'feed'},\n; {";
    assert_eq!(token_entries(inline), [("a", "read", None), ("b", "feed", None)]);
}

#[test]
fn a_faulty_file_narrows_a_tokens_handlers_and_never_widens_them() {
    use crate::{Grant, Scope, TokenDigest};
    let grant = |names: Option<&[&str]>| {
        let handlers = names.map(|names| names.iter().map(Name::new).collect());
        Grant::new("shop", Scope::Invoke, TokenDigest::of("a"), handlers).unwrap()
    };
    let (pay, both) = (Some(&["a/pay"][..]), Some(&["a/pay", "a/mint"][..]));
    for (before, written, after) in
        [(None, pay, pay), (both, pay, pay), (pay, both, pay), (pay, None, pay), (None, None, None)]
    {
        let (founders, seeds, revoked, certificates) = Default::default();
        let tokens = vec![grant(before)];
        let mut config = Config {
            copies: 3,
            replicas: 3,
            shards: None,
            founders,
            seeds,
            tokens,
            revoked,
            certificates,
        };
        apply(&mut config, &grant(written).render().replace("handlers", "handler"));
        assert_eq!(config.tokens, [grant(after)]);
    }
}
