//! Reads text files of rows, as spreadsheets and people save them.

use std::path::Path;

use anyhow::ensure;
use csv::StringRecord;

pub const DELIMITERS: [u8; 4] = *b",;\t|";
const LAST_ROW: &str = "end";

/// A byte order mark selects UTF-16.
pub fn read_text(path: &Path) -> anyhow::Result<String> {
    let bytes = std::fs::read(path)?;
    let (text, _, is_damaged) = encoding_rs::UTF_8.decode(&bytes);
    ensure!(!is_damaged && !text.contains('\0'), "it is not Unicode text: save it as UTF-8");
    Ok(unify_line_ends(&text))
}

/// Where files were joined, a line's end is followed by the next file's byte order mark.
fn unify_line_ends(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n").replace("\n\u{feff}", "\n")
}

pub fn is_json(text: &str) -> bool {
    text.trim_start().starts_with(['{', '['])
}

/// The lines that are not blank, each with its number.
pub fn filled_lines(text: &str) -> impl Iterator<Item = (u64, &str)> {
    (1..).zip(text.lines()).filter(|(_, text)| !text.trim().is_empty())
}

/// Gives the untrimmed rows, and whether the last one's quotes are closed.
pub fn records(text: &str, delimiter: u8) -> anyhow::Result<(Vec<StringRecord>, bool)> {
    let mut format = csv::ReaderBuilder::new();
    format.delimiter(delimiter).has_headers(false).flexible(true);
    // The reader lets the text's end close a quote. An open one swallows this extra row too.
    let text = unify_line_ends(text) + "\n" + LAST_ROW;
    let records = format.from_reader(text.as_bytes()).into_records();
    let mut records = records.collect::<Result<Vec<_>, _>>()?;
    let is_closed = records.pop_if(|last| last.as_slice() == LAST_ROW && last.len() == 1).is_some();
    // The reader counts the blank lines before a row as its start.
    for record in &mut records {
        let mut start = record.position().cloned().unwrap_or_else(csv::Position::new);
        let blank = text[start.byte() as usize..].bytes().take_while(|it| *it == b'\n').count();
        start.set_line(start.line() + blank as u64);
        record.set_position(Some(start));
    }
    Ok((records, is_closed))
}

/// The number of the line on which a row starts.
pub fn line(record: &StringRecord) -> u64 {
    record.position().map_or(0, csv::Position::line)
}

pub fn check_width(record: &StringRecord, width: usize) -> anyhow::Result<()> {
    // Even an empty one may have been pushed out by a stray separator, which shifts the others.
    ensure!(
        record.len() <= width,
        "it has more cells than the header: put a cell that holds the separator in double quotes"
    );
    // A lost cell shifts them too, and would hide a stray separator.
    ensure!(record.len() == width, "it has fewer cells than the header: keep the empty ones");
    Ok(())
}
