//! What a spreadsheet does to the cells of a file that it opens and saves.

use anyhow::ensure;

/// A spreadsheet rounds a number that has more.
const DIGITS: usize = 15;
/// What LibreOffice writes before an error's number, as in `Err:502`, in its common languages.
const ERROR_WORDS: &str =
    "Err Error Errore Erro Fehler Fout Fel Feil Fejl Virhe Błąd Chyba Hiba Hata Ошибка";
const BOOLEANS: &str = "true false wahr falsch vrai faux verdadero verdadeiro vero falso waar onwaar \
    sant falskt sand falsk sann usann tosi epätosi prawda fałsz истина ложь";
/// The words that can be a part of a date or of an amount of money: the months of English, German,
/// French, Spanish, Portuguese, Italian, Dutch, the Nordic languages and Polish, and then currencies.
const VALUE_WORDS: &str = "jan feb mar apr may jun jul aug sep sept oct nov dec \
    january february march april june july august september october november december \
    januar jän jänner februar mär märz mrz mai juni juli okt oktober dez dezember \
    janv janvier fév févr février mars avr avril juin juil juill juillet août septembre octobre novembre déc décembre \
    ene enero febrero marzo abr abril mayo junio julio ago agosto septiembre octubre noviembre dic diciembre \
    janeiro fev fevereiro março maio junho julho set setembro out outubro novembro dezembro \
    gen gennaio febbraio aprile mag maggio giu giugno lug luglio settembre ott ottobre dicembre \
    januari februari mrt maart mei augustus maj marts augusti des desember \
    sty lut kwi cze lip sie wrz paź lis gru \
    usd eur gbp chf sek nok dkk pln kr zł";

/// Refuses what a spreadsheet leaves of a long number or of a failed formula.
pub fn check_not_spoilt(cell: &str) -> anyhow::Result<()> {
    let is_rounded = cell.to_lowercase().contains("e+") && is_float(cell);
    ensure!(!is_rounded, "a spreadsheet may have dropped digits: format its column as text");
    // Each language has its own names for errors, so only a number or a tag may follow this mark.
    let is_of_tag = |it: char| it.is_ascii_digit() || it.is_lowercase();
    let is_named_error = cell
        .strip_prefix('#')
        .is_some_and(|rest| !rest.starts_with(is_of_tag) && !rest.ends_with(is_of_tag));
    let is_numbered_error = cell.split_once(':').is_some_and(|(word, number)| {
        is_among(ERROR_WORDS, word.trim()) && number.trim().parse::<u16>().is_ok()
    });
    ensure!(!is_named_error && !is_numbered_error, "a spreadsheet's formula has failed here");
    Ok(())
}

/// Also refuses text that still wears the marks which were only meant to keep it whole, as in `="007"`.
pub fn check_text(cell: &str) -> anyhow::Result<()> {
    ensure!(
        !cell.starts_with(['=', '"', '\'', '“', '”', '„', '‘', '’', '«']),
        "it begins with a quote or a formula's `=`: leave that out, and any space before a quoted cell; \
         only JSON can hold text that does begin so"
    );
    check_not_spoilt(cell)
}

/// Whether a spreadsheet saves this as it is: a short whole number, or text that cannot be read as a value.
pub fn is_kept(cell: &str) -> bool {
    if let Ok(number) = cell.parse::<i64>() {
        return number.to_string() == cell && cell.len() <= DIGITS;
    }
    let cell = cell.to_lowercase();
    let runs_of =
        |kind: fn(char) -> bool| cell.split(move |it| !kind(it)).filter(|run| !run.is_empty());
    let numbers = runs_of(char::is_numeric).count();
    let is_time = cell.contains([':', ' ']);
    let follows_number = cell.starts_with(char::is_numeric);
    let is_part_of_value = |word: &str| match word {
        "e" | "am" | "pm" => follows_number,
        "t" | "z" | "a" | "p" | "m" => follows_number && is_time,
        _ => numbers > 0 && is_among(VALUE_WORDS, word),
    };
    let has_text = !runs_of(char::is_alphabetic).all(is_part_of_value) || cell.contains('_');
    // A date has three numbers at most, and a UUID may have nothing else.
    let is_no_date = numbers > 3 && !is_time && cell.contains('-') && !cell.contains(['.', ',']);
    cell.starts_with(|it: char| it.is_alphanumeric() || matches!(it, '_' | '#' | '{' | '['))
        && (has_text || is_no_date || !cell.starts_with(char::is_alphanumeric))
        && !is_among(BOOLEANS, &cell)
}

fn is_float(cell: &str) -> bool {
    cell.replace(',', ".").parse::<f64>().is_ok()
}

fn is_among(words: &str, word: &str) -> bool {
    words.split_whitespace().any(|it| it == word)
}

#[test]
fn only_what_cannot_be_read_as_a_value_is_kept() {
    let rewritten = "007|+44|1.10|2027-05-01|5/1|may-1|2027-05-01 9:30|4111111111111111|1234e5|(17)|\
        true|Wahr|mai-1|dez-2027|1May|5%|$5|5 €|9pm|9 a|2027-05-01T09:30:00Z|=1|'1|@a|-a|1,234,567,890";
    for cell in rewritten.split('|') {
        assert!(!is_kept(cell), "{cell}");
    }
    let kept = "0|17|may|pay-007|2027-05-bob|01234567-0123-7123-8123-012345678901|1234f5|e-1|t1|\
        1042-a|INV 1001|#1042|#INV-7|2027_05|Zoë|order:17|0123e567-0123-7123-8123-012345678901";
    for cell in kept.split('|') {
        assert!(is_kept(cell) && check_text(cell).is_ok(), "{cell}");
    }
}
