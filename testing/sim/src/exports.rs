//! Holds the export of a backup to the counts in its own first line.

use serde_json::Value;
use twinrun_backup::Backup;

use crate::Failure;

/// Each type of line, and the field that counts it.
const COUNTS: [(&str, &str); 4] = [
    ("entity", "entities"),
    ("send", "sends_in_flight"),
    ("timer", "timers"),
    ("effect", "effects"),
];

pub(crate) fn check_counts(backup: &Backup) -> Result<(), Failure> {
    let mut text = Vec::new();
    backup.export(&mut text).map_err(|why| Failure::new("Export", format!("{why:#}")))?;
    let lines = serde_json::Deserializer::from_slice(&text).into_iter::<Value>();
    let lines = Vec::from_iter(lines.map(|line| line.expect("an export is JSON")));
    for (kind, field) in COUNTS {
        let (said, found) =
            (&lines[0][field], lines.iter().filter(|it| it["type"] == kind).count());
        if *said != found {
            return Err(Failure::new(
                "Export",
                format!("it counts {said} {field}, and has {found}"),
            ));
        }
    }
    Ok(())
}
