//! Prints answers, for people or as JSON.

use std::io::{ErrorKind, Write};

use comfy_table::{ContentArrangement, Table, presets};
use serde::Serialize;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print the answer, or the problem, as one line of JSON
    #[arg(long, global = true)]
    pub json: bool,
}

impl Output {
    pub fn show(self, value: &impl Serialize, text: impl FnOnce() -> String) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string(value)? } else { inert(&text()) };
        match writeln!(std::io::stdout(), "{text}") {
            // A reader such as `head` has seen enough.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            written => Ok(written?),
        }
    }

    /// For a final outcome, which the exit status must report even if standard output is a full disk.
    pub fn show_or_warn(self, value: &impl Serialize, text: impl Fn() -> String) {
        if let Err(error) = self.show(value, &text) {
            remark(&format!("warning: cannot write to standard output: {error}\n{}", text()));
        }
    }
}

/// Says something on standard error, which leaves the answer alone on standard output.
pub fn remark(text: &str) {
    _ = writeln!(std::io::stderr(), "{}", inert(text));
}

/// Warns that an answer lacks the part of these nodes.
pub fn remark_on_silence(nodes: &[impl std::borrow::Borrow<str>]) {
    if !nodes.is_empty() {
        remark(&format!("warning: no answer from {}", nodes.join(", ")));
    }
}

/// Columns under their headings, or `empty` if there is no row.
pub fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
    empty: &str,
) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(headings);
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| one_line(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    if table.is_empty() { empty.into() } else { table.trim_fmt() }
}

/// One wrapped column for each heading and value.
pub fn side_by_side<'a>(columns: impl Iterator<Item = (&'a str, &'a str)>) -> String {
    let (headings, values): (Vec<_>, Vec<_>) =
        columns.map(|(heading, value)| (heading, one_line(value))).unzip();
    let mut table = Table::new();
    table.load_preset(presets::UTF8_FULL_CONDENSED).set_header(headings).add_row(values);
    table.set_width(table.width().unwrap_or(100));
    table.set_content_arrangement(ContentArrangement::Dynamic).to_string()
}

/// A label and a value on each line. Empty values are left out.
pub fn fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    let filled = fields.into_iter().filter(|(_, value)| !value.is_empty());
    let lines = filled.map(|(label, value)| format!("{label:<11} {}", one_line(&value)));
    lines.collect::<Vec<_>>().join("\n")
}

pub fn or_blank(value: &Option<impl ToString>) -> String {
    value.as_ref().map(ToString::to_string).unwrap_or_default()
}

/// Users' text must not forge a row.
fn one_line(text: &str) -> String {
    inert(text).replace('\n', "\\n")
}

/// Users' text must not steer the terminal.
pub fn inert(text: &str) -> String {
    let mut inert = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() && character != '\n' {
            inert.extend(character.escape_default());
        } else {
            inert.push(character);
        }
    }
    inert
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_can_neither_add_a_row_nor_steer_the_terminal() {
        let shown = table(["NOTE"], [["a\nb\x1b[2J\u{9b}".to_owned()]], "");
        assert_eq!(shown, "NOTE\na\\nb\\u{1b}[2J\\u{9b}");
    }
}
