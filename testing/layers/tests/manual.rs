//! Keeps the manual short, and every link in the repository's Markdown whole.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

const MANUAL_WORDS: usize = 55_000;
const README_WORDS: usize = 900;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn pages(place: &str) -> impl Iterator<Item = PathBuf> {
    let files = WalkDir::new(root().join(place)).into_iter().map(|it| it.unwrap().into_path());
    files.filter(|file| file.extension().is_some_and(|it| it == "md"))
}

fn words(place: &str) -> usize {
    pages(place).map(|page| fs::read_to_string(page).unwrap().split_whitespace().count()).sum()
}

/// The names that GitHub gives to a page's headings.
fn anchors(text: &str) -> BTreeSet<String> {
    let (mut anchors, mut heading) = (BTreeSet::new(), String::new());
    for event in Parser::new(text) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(part) | Event::Code(part) => heading += &part,
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|it| it.is_alphanumeric() || " -_".contains(it));
                anchors.insert(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.into() } else { page.with_file_name(file) };
    let has_anchor = || anchors(&fs::read_to_string(&target).unwrap()).contains(anchor);
    target.metadata().is_ok() && (anchor.is_empty() || has_anchor())
}

#[test]
fn the_manual_and_the_readme_keep_to_their_budgets() {
    let (manual, readme) = (words("docs"), words("README.md"));
    assert!(manual <= MANUAL_WORDS, "the manual has {manual} words");
    assert!(readme <= README_WORDS, "the README has {readme} words");
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let mut broken = String::new();
    for page in ["README.md", "CHANGELOG.md", "docs", "journal"].into_iter().flat_map(pages) {
        let text = fs::read_to_string(&page).unwrap();
        for event in Parser::new_ext(&text, Options::ENABLE_TABLES) {
            if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event
                && !dest_url.contains("://")
                && !leads_somewhere(&page, &dest_url)
            {
                let page = page.strip_prefix(root()).unwrap().display();
                broken += &format!("{page}: {dest_url}\n");
            }
        }
    }
    assert!(broken.is_empty(), "{broken}");
}
