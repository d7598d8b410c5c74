//! The operator's record of what the root key has issued and revoked. It has no secrets.
//!
//! Each subject has a file of its own, so concurrent commands need no lock. No peer reads the
//! ledger: losing it loses the names, not the ability to revoke.

use std::{collections::BTreeSet, fs, io, path::PathBuf};

use anyhow::{Context, ensure};
use dorado_net::{AccessCredential, Scope, Subject};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{API_TOKEN_NAME, INVITATION_NAME, NetworkDirectory};
use crate::{files, units::format_write_rate};

const LEDGER_NAME: &str = "ledger";
const FORMAT_VERSION: u32 = 1;

/// The contents of an entry's file.
#[derive(Serialize, Deserialize)]
struct LedgerFile {
    format_version: u32,
    #[serde(flatten)]
    entry: LedgerEntry,
}

/// One invitation, credential or revoked peer.
#[derive(Serialize, Deserialize)]
pub struct LedgerEntry {
    /// With `id`, the arguments of `dorado revoke`.
    pub(super) kind: String,
    pub(super) id: String,
    /// What a credential may write.
    role: Option<String>,
    pub(super) name: Option<String>,
    /// By the operator's clock. Nothing depends on it.
    issued_at: Option<String>,
    pub(super) revoked: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rate: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
}

impl LedgerEntry {
    fn new(
        subject: Subject,
        credential: Option<&AccessCredential>,
        name: Option<String>,
    ) -> LedgerEntry {
        let limits = credential.map(AccessCredential::get_limits).unwrap_or_default();
        let format_time = |time_s: u64| {
            let time =
                time_s.try_into().ok().and_then(|time_s| Timestamp::from_second(time_s).ok());
            format!("{:.0}", time.unwrap_or(Timestamp::MAX))
        };
        let role = credential.map(|credential| match credential.get_scope() {
            Scope::Operator => "operator".to_owned(),
            Scope::Station(station) => format!("station {station}"),
            Scope::Reader => "reader".to_owned(),
        });
        let subject = subject.to_string();
        let (kind, id) = subject.split_once(' ').expect("a subject has a kind and an id");
        LedgerEntry {
            kind: kind.into(),
            id: id.into(),
            role,
            name,
            issued_at: None,
            revoked: false,
            rate: limits.rate.map(format_write_rate),
            expires_at: limits.expiry_time_s.map(format_time),
        }
    }

    fn encode_json(self) -> anyhow::Result<Vec<u8>> {
        files::encode_json(&LedgerFile { format_version: FORMAT_VERSION, entry: self })
    }

    fn parse_json(text: &str) -> anyhow::Result<LedgerEntry> {
        let LedgerFile { format_version: version, entry } = serde_json::from_str(text)?;
        ensure!(version == FORMAT_VERSION, "format version {version}, expected {FORMAT_VERSION}");
        Ok(entry)
    }
}

impl NetworkDirectory {
    fn get_ledger_path(&self, subject: Subject) -> PathBuf {
        self.path.join(LEDGER_NAME).join(subject.to_string().replace(' ', "-") + ".json")
    }

    fn write_ledger_entry(&self, subject: Subject, entry: LedgerEntry) -> anyhow::Result<()> {
        files::create_directory(&self.path.join(LEDGER_NAME))?;
        files::replace_file(&self.get_ledger_path(subject), &entry.encode_json()?)
    }

    /// Records `subject`. Call it before the secret is shown, so that every secret can be revoked.
    pub(super) fn record_issue(
        &self,
        subject: Subject,
        credential: Option<&AccessCredential>,
        name: Option<String>,
    ) -> anyhow::Result<()> {
        self.record_own_subjects()?;
        let issued_at = Some(format!("{:.0}", Timestamp::now()));
        let entry = LedgerEntry { issued_at, ..LedgerEntry::new(subject, credential, name) };
        self.write_ledger_entry(subject, entry)
    }

    /// Records the invitation and the token of a directory that no other process can access yet.
    pub(super) fn record_first_subjects(&self) -> anyhow::Result<()> {
        (self.list_unrecorded_entries().into_iter())
            .try_for_each(|(subject, entry)| self.write_ledger_entry(subject, entry))
    }

    /// Records the invitation and the token in this directory, which stay valid after their files are
    /// replaced. Earlier releases did not record them at creation.
    pub(super) fn record_own_subjects(&self) -> anyhow::Result<()> {
        for (subject, entry) in self.list_unrecorded_entries() {
            files::create_directory(&self.path.join(LEDGER_NAME))?;
            // This must not overwrite the entry of a concurrent revocation.
            files::create_file_if_absent(&self.get_ledger_path(subject), &entry.encode_json()?)?;
        }
        Ok(())
    }

    pub(super) fn record_revocation(&self, subject: Subject) -> anyhow::Result<()> {
        let entry = match self.has_ledger_entry(subject) {
            true => files::parse_file(&self.get_ledger_path(subject), LedgerEntry::parse_json)?,
            false => LedgerEntry::new(subject, None, None),
        };
        self.write_ledger_entry(subject, LedgerEntry { revoked: true, ..entry })
    }

    /// Returns true if `subject` was revoked with this directory.
    pub fn is_revoked(&self, subject: Subject) -> bool {
        let entry = files::parse_file(&self.get_ledger_path(subject), LedgerEntry::parse_json);
        entry.is_ok_and(|entry| entry.revoked)
    }

    /// Returns the stations that have a credential which is not revoked.
    pub(super) fn list_credential_stations(&self) -> anyhow::Result<BTreeSet<String>> {
        let entries = self.list_ledger_entries()?.into_iter().filter(|entry| !entry.revoked);
        Ok(entries.filter_map(|entry| Some(entry.role?.strip_prefix("station ")?.into())).collect())
    }

    pub(super) fn has_ledger_entry(&self, subject: Subject) -> bool {
        self.get_ledger_path(subject).exists()
    }

    /// Returns the subjects of the invitation and the token in this directory, with their files. A file
    /// that cannot be read has none: `dorado credential > api-token` truncates it before the command runs.
    pub(super) fn list_own_subjects(&self) -> Vec<(Subject, &'static str)> {
        let invitation = self.read_invitation().map(|own| Subject::Invitation(own.get_id()));
        let credential = self.read_api_token().and_then(|token| {
            Ok(Subject::Credential(AccessCredential::from_token(&token)?.get_id()))
        });
        [(invitation, INVITATION_NAME), (credential, API_TOKEN_NAME)]
            .into_iter()
            .filter_map(|(subject, file_name)| Some((subject.ok()?, file_name)))
            .collect()
    }

    fn list_unrecorded_entries(&self) -> Vec<(Subject, LedgerEntry)> {
        (self.list_own_subjects().into_iter())
            .filter(|(subject, _)| !self.has_ledger_entry(*subject))
            .map(|(subject, name)| (subject, LedgerEntry::new(subject, None, Some(name.into()))))
            .collect()
    }

    /// Returns the entries in the order of their issue.
    pub(super) fn list_ledger_entries(&self) -> anyhow::Result<Vec<LedgerEntry>> {
        // Otherwise a wrong --network would give an empty list.
        self.read_invitation()?;
        let mut entries =
            Vec::from_iter(self.list_unrecorded_entries().into_iter().map(|(_, entry)| entry));
        for path in list_files(&self.path.join(LEDGER_NAME))? {
            entries.push(files::parse_file(&path, LedgerEntry::parse_json)?);
        }
        entries.sort_by_cached_key(|entry| (entry.issued_at.clone(), entry.id.clone()));
        Ok(entries)
    }
}

/// Returns the paths in `directory`, which may be absent, except those of temporary files.
pub(super) fn list_files(directory: &std::path::Path) -> anyhow::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(Iterator::collect::<io::Result<Vec<_>>>),
    };
    let entries = entries.with_context(|| format!("cannot list {}", directory.display()))?;
    let entries =
        entries.iter().filter(|entry| !entry.file_name().to_string_lossy().starts_with('.'));
    Ok(entries.map(fs::DirEntry::path).collect())
}
