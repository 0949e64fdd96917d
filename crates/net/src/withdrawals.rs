//! Takes from a configuration that cannot be used whatever it withdraws, and nothing that it grants.
//!
//! The text may not even be TOML, so this goes by its words. A mistake elsewhere must neither keep a
//! deleted token alive nor end the others.

use crate::config::Config;

pub(crate) fn apply(config: &mut Config, faulty: &str) {
    let text = without_comments(faulty);
    let entries = token_entries(&text);
    config.tokens.retain(|grant| {
        let (sha256, scope) = (grant.sha256.to_string(), grant.scope.to_string());
        entries.iter().any(|it| it.0.eq_ignore_ascii_case(&sha256) && it.1 == scope)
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

/// The hash and scope of each token whose entry is whole. Settings that have lost their header fall
/// into the table above, so only a table's first of each count.
fn token_entries(text: &str) -> Vec<(&str, &str)> {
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
    let entry = |table: &Vec<_>| Some((setting(table, "sha256")?, setting(table, "scope")?));
    tables.iter().filter_map(entry).collect()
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
            assert_eq!(token_entries(&without_comments(&text)), [("a", "admin")], "{text}");
        }
    }
    let inline =
        "tokens = [{scope = 'read', sha256 = 'a'},\n  {sha256 = 'b', scope = 'feed'},\n; {";
    assert_eq!(token_entries(inline), [("a", "read"), ("b", "feed")]);
}
