//! Turns the short secret that a station's console sends into that station's credential.
//!
//! A console cannot send a credential, so the peer that it uploads to keeps the credential, and
//! uses it for a request that has the right password or passkey. Each login is one file, which is
//! read for every request: a change applies at once, and no table grows in memory.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{
    AccessCredential, CodeError, Scope,
    code::{decode_code, encode_code},
};

const CODE_KIND: &str = "login";
const OPTIONS_CODE_KIND: &str = "loginoptions";

/// What a console sends to identify itself.
#[derive(Clone, Copy)]
pub enum StationLogin<'a> {
    /// The `ID` and `PASSWORD` of the Weather Underground protocol.
    Password {
        /// The name of the station.
        station: &'a str,
        /// Its password.
        password: &'a str,
    },
    /// The `PASSKEY` of the Ecowitt protocol, which also identifies the station. It is hexadecimal,
    /// so its letter case is ignored.
    Passkey(&'a str),
}

impl StationLogin<'_> {
    fn compute_secret_hash(&self) -> blake3::Hash {
        let secret = match self {
            StationLogin::Password { station, password } => format!("{station}/{password}"),
            StationLogin::Passkey(passkey) => passkey.to_ascii_uppercase(),
        };
        blake3::derive_key("dorado station login 1", secret.as_bytes()).into()
    }

    /// A station has one password. Its name is hashed, because it may contain any character.
    fn get_file_name(&self) -> String {
        match self {
            StationLogin::Password { station, .. } => {
                format!("password-{}", blake3::hash(station.as_bytes()))
            }
            StationLogin::Passkey(_) => format!("passkey-{}", self.compute_secret_hash()),
        }
    }
}

/// What a peer does with a login's uploads, besides storing them. It has no `Debug`, as the URL may be secret.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoginOptions {
    /// The service that also gets each upload.
    pub forward_url: Option<String>,
    /// The fields that are neither stored nor forwarded.
    pub omitted_fields: Vec<String>,
}

/// The contents of one login's file.
#[derive(Serialize, Deserialize)]
pub struct LoginRecord {
    secret_hash: [u8; 32],
    /// The station's credential.
    pub credential: AccessCredential,
    /// They are a second line, unless they are the default.
    #[serde(skip)]
    pub options: LoginOptions,
}

impl LoginRecord {
    /// Returns the record that lets `login` write with `credential`.
    pub fn new(login: StationLogin, credential: AccessCredential) -> LoginRecord {
        LoginRecord {
            secret_hash: login.compute_secret_hash().into(),
            credential,
            options: LoginOptions::default(),
        }
    }

    /// Parses the output of [`LoginRecord::to_text`].
    pub fn from_text(text: &str) -> Result<LoginRecord, CodeError> {
        let (login, options) = text.trim().split_once('\n').unzip();
        let options = options.map(|line| decode_code(OPTIONS_CODE_KIND, line)).transpose()?;
        let record = decode_code(CODE_KIND, login.unwrap_or(text))?;
        Ok(LoginRecord { options: options.unwrap_or_default(), ..record })
    }

    /// Encodes the record. The text is secret.
    pub fn to_text(&self) -> String {
        let options = (self.options != LoginOptions::default())
            .then(|| encode_code(OPTIONS_CODE_KIND, &self.options) + "\n");
        encode_code(CODE_KIND, self) + "\n" + &options.unwrap_or_default()
    }
}

/// Why a login has no credential.
#[derive(Debug, thiserror::Error)]
pub enum LoginError {
    /// The station is unknown, or the secret is wrong. The two are not told apart.
    #[error("this peer has no such station login; add it with `dorado login add`")]
    Unknown,
    /// The login's file is unreadable. The console should retry.
    #[error("cannot read the station login: {0}")]
    Unreadable(#[from] io::Error),
}

/// The station of a login, and the token that writes its keys.
pub struct StationToken {
    /// The name of the station.
    pub station: String,
    /// The argument of `Node::authorize`. It is secret.
    pub token: String,
    /// Those of the login.
    pub options: LoginOptions,
}

/// The directory of a peer's station logins, which `dorado login` maintains. It need not exist.
#[derive(Clone, Debug)]
pub struct StationLogins {
    directory: PathBuf,
}

impl StationLogins {
    /// Names the logins in `directory`.
    pub fn new(directory: PathBuf) -> StationLogins {
        StationLogins { directory }
    }

    /// Returns the directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the path of the file for the [`LoginRecord`] of `login`.
    pub fn get_record_path(&self, login: StationLogin) -> PathBuf {
        self.directory.join(login.get_file_name())
    }

    /// Returns the station and the credential of `login`, if its secret is right.
    pub async fn authenticate(&self, login: StationLogin<'_>) -> Result<StationToken, LoginError> {
        let path = self.get_record_path(login);
        let text = tokio::task::spawn_blocking(|| fs::read_to_string(path)).await;
        let LoginRecord { secret_hash, credential, options } =
            match text.map_err(io::Error::other)? {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    return Err(LoginError::Unknown);
                }
                text => LoginRecord::from_text(&text?).map_err(io::Error::other)?,
            };
        // The comparison of a `blake3::Hash` takes constant time.
        if login.compute_secret_hash() != secret_hash {
            return Err(LoginError::Unknown);
        }
        match credential.get_scope().clone() {
            Scope::Station(station) => {
                Ok(StationToken { station, token: credential.to_token(), options })
            }
            _ => Err(io::Error::other("its credential is not a station's").into()),
        }
    }
}
