//! The options of a login: its omitted fields, and the service that also gets its uploads.
//!
//! Privacy concerns the station, so `--omit-field` applies to all its logins. A service takes one protocol, so
//! `--forward` applies to one.

use dorado_http::parse_forward_url;
use dorado_net::LoginOptions;
use dorado_readings::UploadForm;

use super::SavedLogin;
use crate::{create_usage_error, network::secrets::read_secret};

/// The flags of `dorado login add` that set options.
#[derive(clap::Args)]
pub struct OptionArguments {
    /// Also send each upload to URL, without the console's PASSWORD or PASSKEY. The URL's parameters
    /// replace the console's. With - the URL is read from standard input
    #[arg(long, value_name = "URL")]
    forward: Option<String>,
    /// Neither store nor forward the field NAME, or with `indoor` any indoor field, from any login of
    /// the station. May be repeated. A new login omits indoor fields without this flag
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    omit_field: Option<Vec<String>>,
    /// Store and forward this login's indoor fields, which can show when someone is at home
    #[arg(long)]
    share_indoor: bool,
}

impl OptionArguments {
    /// Validates the flags, and reads a URL from standard input.
    pub(super) fn parse_options(self) -> anyhow::Result<RequestedOptions> {
        let forward_url = match self.forward.as_deref() {
            Some("-") => Some(read_secret("-".as_ref(), "URL")?),
            _ => self.forward,
        };
        if let Some(Err(cause)) = forward_url.as_deref().map(parse_forward_url) {
            return Err(create_usage_error(format_args!("--forward: {cause}")));
        }
        if let Some(name) =
            self.omit_field.iter().flatten().find(|name| UploadForm::is_envelope_name(name))
        {
            return Err(create_usage_error(format_args!("--omit-field: {name:?} is no field")));
        }
        if self.share_indoor && self.omit_field.iter().flatten().any(|name| is_indoor_group(name)) {
            return Err(create_usage_error("--share-indoor contradicts --omit-field indoor"));
        }
        let omitted_fields = self.omit_field.map(|names| {
            let names = names.iter().map(|name| name.trim().to_owned());
            names.filter(|name| !name.is_empty()).collect()
        });
        Ok(RequestedOptions { forward_url, omitted_fields, shares_indoor: self.share_indoor })
    }
}

/// The options that the flags set.
pub(super) struct RequestedOptions {
    forward_url: Option<String>,
    omitted_fields: Option<Vec<String>>,
    shares_indoor: bool,
}

impl RequestedOptions {
    pub fn get_omitted_fields(&self) -> &[String] {
        self.omitted_fields.as_deref().unwrap_or_default()
    }

    /// Returns the options of a new login. An absent flag keeps the option of `replaced_logins`. The first login
    /// of its kind omits what the station's `other_logins` omit, and the indoor fields.
    pub fn resolve_options(
        &self,
        replaced_logins: &[SavedLogin],
        other_logins: &[SavedLogin],
    ) -> LoginOptions {
        let earlier_url =
            replaced_logins.iter().find_map(|login| login.record.options.forward_url.clone());
        let mut options = LoginOptions {
            forward_url: self.forward_url.clone().or(earlier_url),
            omitted_fields: self.get_omitted_fields().to_vec(),
        };
        if self.omitted_fields.is_none() {
            for login in if replaced_logins.is_empty() { other_logins } else { replaced_logins } {
                add_omitted_fields(&mut options, &login.record.options.omitted_fields);
            }
        }
        let omits_indoor = |login: &SavedLogin| omits_indoor_fields(&login.record.options);
        if self.shares_indoor {
            options.omitted_fields.retain(|name| !is_indoor_group(name));
        } else if replaced_logins.is_empty() || replaced_logins.iter().any(omits_indoor) {
            add_omitted_fields(&mut options, &[UploadForm::INDOOR_GROUP.into()]);
        }
        options
    }
}

fn is_indoor_group(name: &str) -> bool {
    name.trim().eq_ignore_ascii_case(UploadForm::INDOOR_GROUP)
}

fn omits_indoor_fields(options: &LoginOptions) -> bool {
    options.omitted_fields.iter().any(|name| is_indoor_group(name))
}

/// Adds those of `names` that `options` lacks, and returns true if there were any.
pub(super) fn add_omitted_fields(options: &mut LoginOptions, names: &[String]) -> bool {
    let earlier_count = options.omitted_fields.len();
    for name in names {
        if !options.omitted_fields.iter().any(|other| other.eq_ignore_ascii_case(name)) {
            options.omitted_fields.push(name.clone());
        }
    }
    options.omitted_fields.len() > earlier_count
}

/// Returns the host of the forwarding URL, whose other parts may be secret.
pub(super) fn get_forward_host(options: &LoginOptions) -> Option<String> {
    Some(parse_forward_url(options.forward_url.as_ref()?).ok()?.host_str()?.to_owned())
}

/// Tells the owner what happens to the uploads of `login`.
pub(super) fn print_options(login: &SavedLogin) {
    let (kind, options) = (login.get_kind(), &login.record.options);
    eprintln!("Uploads with its {kind}:");
    match omits_indoor_fields(options) {
        true => eprintln!(
            "  Indoor fields are omitted, unless you pass --share-indoor. Name an extra sensor in a \
             room, as in `--omit-field temp1f,humidity1`."
        ),
        false => eprintln!(
            "  The network can read its indoor fields, which can show when you are at home. \
             `--omit-field indoor` keeps them private."
        ),
    }
    if options.omitted_fields.iter().any(|name| !is_indoor_group(name)) {
        eprintln!("  These fields stay private: {}.", options.omitted_fields.join(", "));
    }
    let Some(Ok(url)) = options.forward_url.as_deref().map(parse_forward_url) else { return };
    let host = url.host_str().unwrap_or_default();
    eprintln!("  They are also sent to {host}, without the console's {kind}.");
    if !url.query_pairs().any(|(name, _)| UploadForm::is_secret_name(&name)) {
        eprintln!("  If that service needs a PASSWORD or PASSKEY, add it to the URL of --forward.");
    }
}
