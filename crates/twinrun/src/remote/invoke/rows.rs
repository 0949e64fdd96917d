//! Reads a file of invocations. A row that is in any doubt refuses the whole file.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, bail, ensure};
use csv::StringRecord;
use serde_json::value::RawValue;
use twinrun_client::{Entity, Invocation};
use twinrun_proto::json::canonicalize;
use twinrun_proto::names::portable_key;

use super::cells::{Input, Kind};
use super::spreadsheet::{check_not_spoilt, check_text, is_kept};
use crate::remote::sheet;

const MISTAKES_SHOWN: usize = 20;

pub struct Row {
    /// The line on which it starts.
    pub line: u64,
    pub invocation: Invocation,
}

/// What the command line and the cluster say about every row.
pub struct Reader {
    /// An entity, or just a type if the rows name entities by their keys.
    pub entity: Option<String>,
    pub handler: Option<String>,
    pub ignored: Vec<String>,
    pub inputs: HashMap<String, Input>,
}

#[derive(Clone, Copy)]
enum Value<'a> {
    Json(&'a str),
    Cell { text: &'a str, kind: Option<Kind>, has_decimal_comma: bool },
}

/// A row's values by their names, without its empty cells.
struct Fields<'a>(Vec<(&'a str, Value<'a>)>);

type Parsed = Vec<(u64, anyhow::Result<Invocation>)>;

impl Reader {
    pub fn parse(&self, text: &str) -> anyhow::Result<Vec<Row>> {
        let parsed =
            if sheet::is_json(text) { self.json_lines(text) } else { self.delimited(text)? };
        let (mut rows, mut mistakes, mut seen) = (Vec::new(), Vec::new(), HashMap::new());
        for (line, invocation) in parsed {
            match invocation.map(|it| (seen.insert(identity(&it), line), it)) {
                Ok((None, invocation)) => rows.push(Row { line, invocation }),
                Ok((Some(first), _)) => mistakes.push(format!(
                    "line {line}: line {first} has the same entity and key, so only one would run"
                )),
                Err(error) => mistakes.push(format!("line {line}: {error:#}")),
            }
        }
        if mistakes.len() > MISTAKES_SHOWN {
            let more = mistakes.split_off(MISTAKES_SHOWN).len();
            mistakes.push(format!("and {more} more"));
        }
        ensure!(mistakes.is_empty(), mistakes.join("\n"));
        Ok(rows)
    }

    fn json_lines(&self, text: &str) -> Parsed {
        let row = |text: &str| {
            let expected = "expected one JSON object on each line";
            // It refuses a name that comes twice, and keeps every digit.
            let text = canonicalize(text.as_bytes()).context(expected)?;
            let object: BTreeMap<String, &RawValue> =
                serde_json::from_slice(&text).context(expected)?;
            self.invocation(Fields(
                object.iter().map(|(name, it)| (&**name, Value::Json(it.get()))).collect(),
            ))
        };
        sheet::filled_lines(text).map(|(line, text)| (line, row(text))).collect()
    }

    /// The header is the first row that names `key`, so a title above it does no harm.
    fn delimited(&self, text: &str) -> anyhow::Result<Parsed> {
        let is_header =
            |row: &StringRecord| row.iter().any(|it| heading(it).0.eq_ignore_ascii_case("key"));
        // Further down, a cell may hold both that word and another delimiter.
        let delimiter_of = |line| {
            let fits =
                |it: &u8| sheet::records(line, *it).is_ok_and(|it| it.0.iter().any(is_header));
            sheet::DELIMITERS.into_iter().find(fits)
        };
        let expected = "expected a header row with `key`, or a JSON object on the first line";
        let mut candidates =
            text.split(['\n', '\r']).filter(|it| it.to_lowercase().contains("key"));
        let delimiter = candidates.find_map(delimiter_of).context(expected)?;
        let (records, is_closed) = sheet::records(text, delimiter)?;
        let at = records.iter().position(is_header).context(expected)?;
        let header = &records[at];
        let filled = |row: &StringRecord| row.iter().filter(|it| !it.trim().is_empty()).count();
        // A stray quote may be closed by another, some rows further down.
        let runs_on = |cell: &str| {
            cell.contains('\n') && cell.split(char::from(delimiter)).count() >= header.len()
        };
        let open = records.iter().find(|row| row.iter().any(runs_on));
        if let Some(open) = open.or(records.last().filter(|_| !is_closed)) {
            bail!("line {}: a cell runs on, as a double quote is not closed", sheet::line(open));
        }
        let headings: Vec<_> = header.iter().map(heading).collect();
        let is_heading = |cell: &&str| {
            let name = heading(cell).0;
            !name.is_empty() && headings.iter().any(|it| it.0.eq_ignore_ascii_case(name))
        };
        let row = |record: &StringRecord| {
            sheet::check_width(record, header.len())?;
            // The rows below it would run with their fields swapped.
            ensure!(
                !(is_header(record) && record.iter().filter(is_heading).count() > 1),
                "this header differs from the first: run each of the joined files by itself"
            );
            let cells = headings.iter().zip(record.iter().map(str::trim));
            let cells = cells.filter(|(_, text)| !text.is_empty()).map(|(&(name, kind), text)| {
                (name, Value::Cell { text, kind, has_decimal_comma: delimiter != b',' })
            });
            self.invocation(Fields(cells.collect()))
        };
        // Sorting a sheet may move rows above its header.
        let is_title = |it: &StringRecord| filled(it) < header.len().min(2) && row(it).is_err();
        if let Some(stray) = records[..at].iter().find(|it| !is_title(it)) {
            bail!("line {}: a row stands above the header", sheet::line(stray));
        }
        // Files that were joined repeat their header.
        let rows = records[at..].iter().filter(|it| filled(it) > 0 && *it != header);
        Ok(rows.map(|record| (sheet::line(record), row(record))).collect())
    }

    fn invocation(&self, mut fields: Fields) -> anyhow::Result<Invocation> {
        fields.0.retain(|(name, _)| !self.ignored.iter().any(|it| it.eq_ignore_ascii_case(name)));
        let key = fields.take_name("key", None)?;
        let handler = fields.take_name("handler", self.handler.as_deref())?;
        let entity: Entity = match self.entity.as_deref() {
            Some(kind) if !kind.contains('/') => {
                let key = fields.take_name("entity", None)?;
                ensure!(
                    !key.starts_with(&format!("{kind}/")),
                    "`entity` has its type already, so leave `{kind}` out of the command, and add a `handler` column"
                );
                Entity::new(kind, &key)?
            }
            whole => fields.take_name("entity", whole)?.parse()?,
        };
        let name = format!("{}/{handler}", entity.kind());
        let input =
            self.inputs.get(&name).with_context(|| format!("there is no public handler {name}"))?;
        let body = match fields.take("body")? {
            Some(body) if fields.0.is_empty() => body,
            Some(_) => bail!("`body` is the whole input, so `{}` has no place", fields.0[0].0),
            None => fields.into_object(input)?,
        };
        Ok(Invocation::from_json(entity, &handler, &key, body.as_bytes())?)
    }
}

/// Rows that agree in this are repeats of one invocation.
fn identity(invocation: &Invocation) -> (Entity, Box<str>) {
    let request = invocation.request();
    let key = request.idempotency_key().unwrap_or_default();
    (request.entity().clone(), portable_key(key).unwrap_or(key).into())
}

/// A column's name, and the type that follows it as in `amount:number`.
fn heading(cell: &str) -> (&str, Option<Kind>) {
    let typed = cell.rsplit_once(':').map(|(name, kind)| (name.trim(), Kind::named(kind.trim())));
    typed.filter(|(_, kind)| kind.is_some()).unwrap_or((cell.trim(), None))
}

impl Fields<'_> {
    /// A JSON string gives its content, so a `body` may be in the form that clients store.
    fn take(&mut self, name: &str) -> anyhow::Result<Option<String>> {
        let mut found = self.0.extract_if(.., |(it, _)| it.eq_ignore_ascii_case(name));
        let first = found.next();
        ensure!(found.next().is_none(), "`{name}` is given twice");
        Ok(Some(match first {
            None => return Ok(None),
            Some((_, Value::Json(json))) if json.starts_with('"') => serde_json::from_str(json)?,
            Some((_, Value::Json(json))) => {
                let is_whole_number = json.bytes().all(|it| it.is_ascii_digit());
                ensure!(
                    name == "body" || is_whole_number,
                    "`{name}` is {json:.60}, and must be text"
                );
                json.into()
            }
            Some((_, Value::Cell { text, kind, .. })) => {
                let check = if name == "body" { check_not_spoilt } else { check_text };
                check(text).with_context(|| format!("`{name}` is {text:?}"))?;
                // Once it has been rewritten, nothing shows that the row has run already.
                ensure!(
                    name == "body" || kind == Some(Kind::Text) || is_kept(text),
                    "`{name}` is {text:?}, which a spreadsheet rewrites as a number, a date or a formula, so that the row \
                     would run again: if no spreadsheet will save this file, name the column `{name}:text`"
                );
                text.into()
            }
        }))
    }

    /// `given` is what the command line says.
    fn take_name(&mut self, name: &str, given: Option<&str>) -> anyhow::Result<String> {
        match (self.take(name)?, given) {
            (Some(own), Some(given)) if own != given => {
                bail!("`{name}` is {own:.60?}, and the command says {given}")
            }
            (own, _) => {
                own.or(given.map(Into::into)).with_context(|| format!("`{name}` is missing"))
            }
        }
    }

    fn into_object(self, input: &Input) -> anyhow::Result<String> {
        let mut object = BTreeMap::new();
        for (column, value) in self.0 {
            ensure!(!column.is_empty(), "a cell has no header");
            // The prefix lets the input have a field that is named like a column of the command's own.
            let name = column.strip_prefix("body.").unwrap_or(column);
            let alike = || input.kinds.iter().find(|(it, _)| it.eq_ignore_ascii_case(name));
            let (name, declared) = match input.kinds.get_key_value(name).or_else(alike) {
                Some((name, kind)) => (&**name, *kind),
                None if input.is_complete => {
                    bail!("the handler takes no `{name}`: correct it, or add --ignore '{column}'")
                }
                None => (name, Kind::Undeclared),
            };
            let json = match value {
                Value::Json("null") if !input.required.iter().any(|it| it == name) => "null".into(),
                Value::Json(json) if declared == Kind::Integer => declared
                    .json(json.trim_matches('"'), false)
                    .with_context(|| format!("`{column}` is {json:.60}"))?,
                Value::Json(json) => json.into(),
                Value::Cell { text, kind, has_decimal_comma } => (kind.unwrap_or(declared))
                    .json(text, has_decimal_comma)
                    .with_context(|| format!("`{column}` is {text:.60?}"))?,
            };
            ensure!(
                object.insert(name, RawValue::from_string(json)?).is_none(),
                "`{name}` is given twice"
            );
        }
        if let Some(missing) = input.required.iter().find(|it| !object.contains_key(it.as_str())) {
            bail!("`{missing}` is missing");
        }
        Ok(serde_json::to_string(&object)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYROLL: &str = "key,to,amount\npay-1,007,9007199254740993\npay-2,\"Zoë, Jr\",5\n";

    fn parse(text: &str) -> Result<Vec<Invocation>, String> {
        let kinds = [("to".into(), Kind::Text), ("amount".into(), Kind::Integer)].into();
        let input = Input { kinds, required: vec!["amount".into()], is_complete: true };
        let reader = Reader {
            entity: Some("account/acme".into()),
            handler: Some("transfer".into()),
            ignored: vec!["name".into()],
            inputs: [("account/transfer".into(), input)].into(),
        };
        let rows = reader.parse(text).map_err(|error| error.to_string())?;
        Ok(rows.into_iter().map(|row| row.invocation).collect())
    }

    #[test]
    fn a_file_makes_the_same_requests_however_it_is_saved() {
        let bodies =
            [r#"{"to":"007","amount":9007199254740993}"#, r#"{"to":"Zoë, Jr","amount":5}"#];
        let expected = Vec::from_iter(["pay-1", "pay-2"].iter().zip(bodies).map(|(key, body)| {
            Invocation::from_json("account/acme".parse().unwrap(), "transfer", key, body.as_bytes())
                .unwrap()
        }));
        let stored = serde_json::to_string(&expected[1]).unwrap();
        for text in [
            PAYROLL,
            &PAYROLL.replace('\n', "\r\n\r\n"),
            &PAYROLL.replace('\n', "\r"),
            &PAYROLL.replace("pay-2", "key,to,amount\n,,\npay-2"),
            &PAYROLL.replace("pay-2", "\u{feff}key,to,amount\n\u{feff}pay-2"),
            "key;to;amount;name\npay-1;007;9007199254740993;\npay-2;Zoë, Jr;5;car, key",
            "Payroll;;;;\n\nAmount; To ;KEY;Name;\n9 007 199 254 740 993;007;pay-1;Bond;\n5;Zoë, Jr; pay-2;;",
            &format!("{{\"key\":\"pay-1\",\"body\":{}}}\r\n\n{stored}", bodies[0]),
            &format!("{{\"key\":\"pay-1\",{}\n{stored}", &bodies[0][1..]),
        ] {
            assert_eq!(parse(text).as_ref(), Ok(&expected), "{text}");
        }
    }

    /// Release 0.1 stored a key with the spaces round it, and only that spelling finds its outcome.
    #[test]
    fn a_key_that_is_given_as_text_is_sent_as_it_is() {
        for (text, key) in
            [(r#"{"key":"k  ","amount":1}"#, "k  "), ("key:text,amount\n007,1", "007")]
        {
            assert_eq!(parse(text).unwrap()[0].request().idempotency_key(), Some(key));
        }
    }

    #[test]
    fn a_bad_row_refuses_the_file_and_names_its_line() {
        for (row, cause) in [
            ("pay-1,bob,1", "line 2 has the same entity and key"),
            (",Total,14", "`key` is missing"),
            ("pay-3,bob,", "`amount` is missing"),
            ("pay-3,bob,12.50", "`amount` is \"12.50\": the handler takes a whole number"),
            ("pay-3,bob,1,250", "it has more cells"),
            ("2.02705E+11,bob,1", "`key` is \"2.02705E+11\": a spreadsheet"),
            ("0003,bob,1", "`key` is \"0003\", which a spreadsheet rewrites"),
            ("#REF!,bob,1", "`key` is \"#REF!\": a spreadsheet"),
            ("pay-3,#N/A,1", "`to` is \"#N/A\": a spreadsheet"),
            ("=\"100234\",bob,1", "`key` is \"=\\\"100234\\\"\": it begins with a quote"),
            ("'100235,bob,1", "`key` is \"'100235\": it begins with a quote"),
            ("1234e5,bob,1", "`key` is \"1234e5\", which a spreadsheet rewrites"),
            ("pay-3,#NV,1", "`to` is \"#NV\": a spreadsheet"),
            ("pay-3,#¡VALOR!,1", "`to` is \"#¡VALOR!\": a spreadsheet"),
            ("pay-3,Err:502,1", "`to` is \"Err:502\": a spreadsheet"),
            ("pay-3,1.23457e+17,1", "`to` is \"1.23457e+17\": a spreadsheet"),
            ("pay-3, \"bob\", 1", "`to` is \"\\\"bob\\\"\": it begins with a quote"),
            ("key,amount,to", "this header differs from the first"),
            ("pay-3,\"bob,1\npay-4,eve\",1", "a cell runs on"),
            ("pay-3,bob,\"1", "a cell runs on"),
        ] {
            for end in ["\n", "\r\n"] {
                let error = parse(&format!("{PAYROLL}\n{row}").replace('\n', end)).unwrap_err();
                assert!(error.starts_with(&format!("line 5: {cause}")), "{error}");
            }
        }
        for (text, cause) in [
            ("key,amuont\nk,1", "line 2: the handler takes no `amuont`"),
            ("key,amount,Amount\nk,1,2", "line 2: `amount` is given twice"),
            ("key,entity,amount\nk,account/eve,1", "line 2: `entity` is \"account/eve\""),
            ("j,2\nkey,amount\nk,1", "line 1: a row stands above"),
            ("j,2,\nkey,amount,name\nk,1,Kim", "line 1: a row stands above"),
            ("j,2.5,\nkey,amount,name\nk,1,Kim", "line 1: a row stands above"),
            ("j\nkey\nk", "line 1: a row stands above"),
            (
                "{\"key\":\"k\",\"amount\":1}\n{\"key\":\"k \",\"amount\":1}",
                "line 2: line 1 has the same",
            ),
            (r#"{"key":"k","amount":12.5}"#, "line 1: `amount` is 12.5"),
            (r#"{"key":null,"amount":1}"#, "line 1: `key` is null"),
            (r#"{"key":"k","amount":1,"amount":2}"#, "line 1: expected one JSON object"),
        ] {
            let error = parse(text).unwrap_err();
            assert!(error.starts_with(cause), "{error}");
        }
    }
}
