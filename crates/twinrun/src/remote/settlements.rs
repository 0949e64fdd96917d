//! Reads a file of settlements. A row that is in any doubt refuses the whole file.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use csv::StringRecord;
use serde::Deserialize;
use serde_json::Value;
use twinrun_proto::effect::EffectKey;

use super::sheet::{self, line};

#[derive(Debug, PartialEq)]
pub struct Row {
    pub key: EffectKey,
    pub performed: bool,
    pub note: String,
}

/// A row, and the number of the line on which it starts.
type Numbered = (u64, Row);

/// Other fields are ignored, so a list of effects can be marked up and handed back.
#[derive(Deserialize)]
struct JsonRow {
    key: String,
    performed: Value,
    note: Option<String>,
}

pub fn read(path: &Path) -> anyhow::Result<Vec<Row>> {
    parse(&sheet::read_text(path)?)
}

fn parse(text: &str) -> anyhow::Result<Vec<Row>> {
    let rows = if sheet::is_json(text) { json_lines(text)? } else { delimited(text)? };
    let mut seen = HashMap::new();
    for (line, row) in &rows {
        if let Some(first) = seen.insert(row.key, line) {
            bail!("line {line}: effect {} is on line {first} too", row.key);
        }
    }
    Ok(rows.into_iter().map(|(_, row)| row).collect())
}

fn json_lines(text: &str) -> anyhow::Result<Vec<Numbered>> {
    let row = |text: &str| {
        let JsonRow { key, performed, note } =
            serde_json::from_str(text).context("expected one JSON object on each line")?;
        let performed = performed.as_str().map_or_else(|| performed.to_string(), Into::into);
        Row::new(&key, &performed, &note.unwrap_or_default())
    };
    sheet::filled_lines(text).map(|(line, text)| numbered(line, row(text))).collect()
}

/// The header is the first row that names both columns, so a title above it does no harm.
fn delimited(text: &str) -> anyhow::Result<Vec<Numbered>> {
    for delimiter in sheet::DELIMITERS {
        let (mut records, is_closed) = sheet::records(text, delimiter)?;
        // Trimming would hide a line break at the start of a cell.
        let swallowing = records.iter().position(swallows_a_row);
        let open = swallowing.or(records.len().checked_sub(1).filter(|_| !is_closed));
        let open = open.map(|at| line(&records[at]));
        records.iter_mut().for_each(StringRecord::trim);
        for (at, header) in records.iter().enumerate() {
            let Some(columns) = Columns::of(header)? else { continue };
            if let Some(stray) = records[..at].iter().find(|it| it.iter().any(holds_a_key)) {
                bail!("line {}: an effect stands above the header row", line(stray));
            }
            if let Some(line) = open {
                bail!("line {line}: a cell runs on, as a double quote is not closed");
            }
            let rows = records[at + 1..].iter().filter(|it| !it.as_slice().is_empty());
            return rows.map(|record| numbered(line(record), columns.row(record))).collect();
        }
    }
    bail!("expected a header row with `key` and `performed`, or a JSON object on the first line")
}

/// A stray quote may be closed by another, some rows further down.
fn swallows_a_row(record: &StringRecord) -> bool {
    record.iter().any(|cell| cell.split(['\r', '\n']).skip(1).any(holds_a_key))
}

fn holds_a_key(text: &str) -> bool {
    text.split(|it: char| !it.is_alphanumeric()).any(|word| word.parse::<EffectKey>().is_ok())
}

struct Columns {
    key: usize,
    performed: usize,
    note: Option<usize>,
    width: usize,
}

fn column(header: &StringRecord, name: &str) -> anyhow::Result<Option<usize>> {
    let mut found = (0..header.len()).filter(|at| header[*at].eq_ignore_ascii_case(name));
    let first = found.next();
    ensure!(found.next().is_none(), "two columns are named `{name}`");
    Ok(first)
}

impl Columns {
    fn of(header: &StringRecord) -> anyhow::Result<Option<Self>> {
        let Some((key, performed)) = column(header, "key")?.zip(column(header, "performed")?)
        else {
            return Ok(None);
        };
        Ok(Some(Self { key, performed, note: column(header, "note")?, width: header.len() }))
    }

    fn row(&self, record: &StringRecord) -> anyhow::Result<Row> {
        sheet::check_width(record, self.width)?;
        let cell = |at| record.get(at).unwrap_or_default();
        Row::new(cell(self.key), cell(self.performed), self.note.map_or("", cell))
    }
}

impl Row {
    fn new(key: &str, performed: &str, note: &str) -> anyhow::Result<Self> {
        let key = key.trim().parse().with_context(|| format!("`key` is {key:.60?}"))?;
        let performed = match performed.trim().to_lowercase().as_str() {
            "true" | "yes" | "1" => true,
            "false" | "no" | "0" => false,
            _ => bail!("`performed` is {performed:.60?}: write true or false"),
        };
        Ok(Self { key, performed, note: note.into() })
    }
}

fn numbered(line: u64, row: anyhow::Result<Row>) -> anyhow::Result<Numbered> {
    Ok((line, row.with_context(|| format!("line {line}"))?))
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: &str = "0001aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa";
    const B: &str = "0002bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb";

    #[test]
    fn the_forms_that_people_save_give_the_same_rows() {
        let row = |key: &str, performed, note: &str| Row {
            key: key.parse().unwrap(),
            performed,
            note: note.into(),
        };
        for text in [
            format!("key,performed,note\n{A},true,\"paid, late\"\n{B},false,\n"),
            format!(
                "Payouts\r\n\r\nNote;Key;Performed;Sum\r\npaid, late; {A} ;YES;3\r\n;;;\r\n;{B};0;4"
            ),
            format!(
                "{{\"key\":\"{A}\",\"performed\":true,\"note\":\"paid, late\"}}\n\n\
                 {{\"key\":\"{B}\",\"performed\":false,\"note\":null,\"state\":\"unknown\"}}"
            ),
        ] {
            assert_eq!(parse(&text).unwrap(), [row(A, true, "paid, late"), row(B, false, "")]);
        }
    }

    #[test]
    fn an_open_quote_in_any_column_refuses_the_file() {
        for text in [
            format!("key,performed,payee\n{A},true,\"The Old Mill\n{B},false,Ann\n"),
            format!("key,performed,payee\r{A},true,\"The Old Mill\r{B},false,Ann\"\r"),
            format!("key,performed,payee\n{A},true,\"\n{B},false,Ann\"\n"),
            format!("key,performed,payee\n{A},true,\"The Old Mill\n1.00E+35,false,Ann"),
            format!("key,performed,\"payee\n{A},true,Ann\n"),
        ] {
            let error = parse(&text).unwrap_err().to_string();
            assert!(error.contains("a double quote is not closed"), "{text:?}: {error}");
        }
        let closed = format!("key,performed,payee\n{A},true,\"Mill\nLane\"\n{B},no,5\" nails");
        assert_eq!(parse(&closed).unwrap().len(), 2);
    }

    #[test]
    fn a_doubtful_row_is_named_and_never_guessed() {
        for (rows, cause) in [
            (format!("{A},,"), "line 2: `performed` is \"\""),
            (format!("{A},maybe,"), "line 2: `performed` is \"maybe\""),
            (format!("{A},true,\n{A},false,"), "is on line 2 too"),
            (format!("{A},true,paid, late"), "line 2: it has more cells"),
            (format!("{A},0,true,"), "line 2: it has more cells"),
            (format!("{A},0,true\n{B},true"), "line 3: it has fewer cells"),
            (format!("{A},true,\"paid\n{B},false,"), "line 2: a cell runs on"),
            ("1.00E+35,true,".into(), "line 2: `key` is \"1.00E+35\""),
        ] {
            let error = format!("{:#}", parse(&format!("key,performed,note\n{rows}")).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
        let short = parse(&format!("key,reference,performed,fee\n{A},true,0")).unwrap_err();
        assert!(format!("{short:#}").contains("line 2: it has fewer cells"), "{short:#}");
        assert!(parse(&format!("{A},true\nkey,performed\n{B},true")).is_err());
    }
}
