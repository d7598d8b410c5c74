//! `dorado enrol`: one code for each volunteer, which is an invitation and a station's credential.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, bail, ensure};
use dorado_net::{AccessCredential, Scope, Subject};
use dorado_tables::needs_apostrophe;
use dorado_transport::Invitation;

use super::{
    NetworkDirectory, OnlineNetwork, credential::LimitArguments, invite::JoinArguments,
    secrets::SecretOutput,
};
use crate::{client::parse_station, files};

/// Separates the two codes of an enrolment code. Neither contains it.
const CODE_SEPARATOR: char = '.';
const CREDENTIAL_NAME: &str = "station-credential";
const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
const MAX_VOLUNTEER_COUNT: usize = 100_000;

/// The arguments of `dorado enrol`.
#[derive(clap::Args)]
pub struct EnrolArguments {
    /// A CSV file with the columns `name` and `station`. The output has its columns, and `code`
    file: PathBuf,
    #[command(flatten)]
    limits: LimitArguments,
    #[command(flatten)]
    join: JoinArguments,
    #[command(flatten)]
    output: SecretOutput,
    #[command(flatten)]
    network: OnlineNetwork,
}

#[derive(Debug, PartialEq)]
pub struct Volunteer {
    name: String,
    station: String,
    cells: Vec<String>,
}

/// Returns the header and the rows of `text`. Fails at the first invalid row.
pub fn parse_volunteers(text: &str) -> anyhow::Result<(Vec<String>, Vec<Volunteer>)> {
    for delimiter in DELIMITERS {
        let mut builder = csv::ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
        let mut rows = builder.from_reader(text.as_bytes()).into_records().flatten();
        let find_columns = |row: csv::StringRecord| {
            let find_column = |name| row.iter().position(|cell| cell.eq_ignore_ascii_case(name));
            Some((find_column("name")?, find_column("station")?, row))
        };
        let Some((name_index, station_index, header)) = rows.find_map(find_columns) else {
            continue;
        };
        let (mut volunteers, mut line_numbers) = (Vec::new(), BTreeMap::new());
        for row in rows.filter(|row| row.iter().any(|cell| !cell.is_empty())) {
            let line_number = row.position().map_or(0, csv::Position::line);
            ensure!(
                row.iter().skip(header.len()).all(str::is_empty),
                "line {line_number} has more cells than the header: quote a name with a separator"
            );
            let get_cell = |index| row.get(index).unwrap_or_default().to_owned();
            let (name, station) = (get_cell(name_index), get_cell(station_index));
            ensure!(!name.is_empty(), "line {line_number} has no name");
            parse_station(&station).with_context(|| format!("line {line_number}"))?;
            if let Some(earlier_number) = line_numbers.insert(station.clone(), line_number) {
                bail!("lines {earlier_number} and {line_number} both have station {station:?}");
            }
            volunteers.push(Volunteer {
                name,
                station,
                cells: (0..header.len()).map(get_cell).collect(),
            });
        }
        ensure!(
            (1..=MAX_VOLUNTEER_COUNT).contains(&volunteers.len()),
            "it has {} volunteers, expected 1 to {MAX_VOLUNTEER_COUNT}",
            volunteers.len()
        );
        return Ok((header.iter().map(str::to_owned).collect(), volunteers));
    }
    bail!("expected a header with the columns `name` and `station`")
}

/// Returns `cell` in a form that no spreadsheet evaluates. One that splits at semicolons or tabs ignores the
/// quotes of a later column, so each part counts as a cell.
fn escape_formula(cell: String) -> String {
    let escape_part = |part: &str| match needs_apostrophe(part.trim_start_matches(['"', ' '])) {
        true => format!("'{part}"),
        false => part.to_owned(),
    };
    cell.split_inclusive([';', '\t', '\r', '\n']).map(escape_part).collect()
}

/// Issues the codes, and shows them as CSV. An invalid row issues none.
pub async fn run_enrol(arguments: EnrolArguments) -> anyhow::Result<()> {
    let EnrolArguments { file, limits, join, output, network } = arguments;
    let (header, volunteers) = (fs::read_to_string(&file).map_err(anyhow::Error::from))
        .and_then(|text| parse_volunteers(&text))
        .with_context(|| format!("cannot read the volunteers in {}", file.display()))?;
    let directory = network.resolve_directory()?;
    let root_key = directory.read_root_key()?;
    output.check_file_is_absent()?;
    let join_addresses = join.resolve_addresses(&network).await?;
    let (limits, volunteer_count) = (limits.resolve_limits(), volunteers.len());
    let known_stations = directory.list_credential_stations()?;
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(header.into_iter().map(escape_formula).chain(["code".into()]))?;
    for Volunteer { name, station, cells } in volunteers {
        if known_stations.contains(&station) {
            eprintln!("warning: station {station:?} has an earlier credential, which stays valid");
        }
        let invitation = Invitation::create(&root_key);
        let credential = root_key.issue_limited_credential(Scope::Station(station), limits);
        directory.record_issue(
            Subject::Invitation(invitation.get_id()),
            None,
            Some(name.clone()),
        )?;
        let subject = Subject::Credential(credential.get_id());
        directory.record_issue(subject, Some(&credential), Some(name))?;
        let code = format!(
            "{}{CODE_SEPARATOR}{}",
            invitation.to_code(&join_addresses),
            credential.to_token()
        );
        writer.write_record(cells.into_iter().map(escape_formula).chain([code]))?;
    }
    output.write_secret(String::from_utf8(writer.into_inner()?)?.trim_end())?;
    eprintln!("Enrolled {volunteer_count} volunteers. Send each code privately. Its owner runs");
    eprintln!("  dorado node --invite CODE --uploads 0.0.0.0:7402");
    eprintln!("  dorado login add STATION");
    Ok(())
}

/// Returns the invitation code within `code`, and the credential of an enrolment code.
pub fn split_enrolment_code(code: &str) -> anyhow::Result<(&str, Option<AccessCredential>)> {
    let Some((invitation_code, token)) = code.split_once(CODE_SEPARATOR) else {
        return Ok((code, None));
    };
    Ok((invitation_code, Some(AccessCredential::from_token(token)?)))
}

impl NetworkDirectory {
    /// Saves the credential of an enrolment code, which its station's logins then use. It writes nothing if the
    /// code is not new, so a later `login add --credential-file` stays in effect.
    pub fn save_enrolled_credential(&self, credential: &AccessCredential) -> anyhow::Result<()> {
        let (path, line) = (self.path.join(CREDENTIAL_NAME), credential.to_token() + "\n");
        match self.read_enrolled_credential() {
            Ok(Some(saved)) if saved.get_id() == credential.get_id() => return Ok(()),
            Ok(_) => self.replace_login_credentials(credential)?,
            // The unreadable file may have had this credential.
            Err(_) => {}
        }
        files::replace_file(&path, line.as_bytes())
    }

    /// Returns the credential of this peer's enrolment code, if it had one.
    pub(super) fn read_enrolled_credential(&self) -> anyhow::Result<Option<AccessCredential>> {
        let path = self.path.join(CREDENTIAL_NAME);
        path.exists().then(|| files::parse_file(&path, AccessCredential::from_token)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spreadsheet_forms_give_the_same_volunteers() {
        for text in [
            "name,station\n\"Hill, north\",0812\nCoast,9",
            "\u{feff}Station;Name;Mail\r\n0812;Hill, north;x\r\n;;\r\n 9 ; Coast\r\n",
            "Volunteers, 2027\n\nNAME\tSTATION\nHill, north\t0812\t\nCoast\t9\n\n",
        ] {
            let volunteers = parse_volunteers(text).unwrap().1;
            let pairs = Vec::from_iter(volunteers.iter().map(|row| (&*row.name, &*row.station)));
            assert_eq!(pairs, [("Hill, north", "0812"), ("Coast", "9")], "{text:?}");
        }
    }

    #[test]
    fn no_part_of_a_cell_is_a_formula() {
        for (cell, expected) in [
            ("Ann;=A3&A4;", "Ann;'=A3&A4;"),
            ("Bob\t \"@A1\n+1", "Bob\t' \"@A1\n'+1"),
            ("＝1", "'＝1"),
            ("Hill; north-east", "Hill; north-east"),
        ] {
            assert_eq!(escape_formula(cell.into()), expected);
        }
    }

    #[test]
    fn invalid_row_is_named() {
        for (text, expected_message) in [
            ("Hill,1", "expected a header"),
            ("name,station\n", "it has 0 volunteers"),
            ("name,station\nHill, north,1", "line 2 has more cells"),
            ("name,station\n,1", "line 2 has no name"),
            ("name,station\nHill,1\nCoast", "line 3"),
            ("name,station\nHill,a/b", "contains `/`"),
            ("name,station\nHill,1\nCoast,1", "lines 2 and 3"),
        ] {
            let message = format!("{:#}", parse_volunteers(text).unwrap_err());
            assert!(message.contains(expected_message), "{message}");
        }
    }
}
