//! The TOML configuration file of a peer.
//!
//! Every long flag of `dorado node` is a key. The file is translated into flags, which the same
//! definitions parse, so a new flag needs no change here. The flags exist only in this process's
//! memory, and no error repeats a value, so the file may contain secrets.

use std::{
    collections::BTreeMap,
    env,
    error::Error,
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use anyhow::Context;
use clap::{
    Arg, ArgAction, ArgMatches, Args, Command, CommandFactory, FromArgMatches, Parser, ValueHint,
    error::{ContextKind, ErrorKind},
    parser::ValueSource,
};
use toml::{Spanned, Value};

use super::{NodeArguments, is_lookup_failure};
use crate::{create_usage_error, paths};

/// The name of the default file in the default data directory.
const DEFAULT_FILE_NAME: &str = "config.toml";

/// The flags that select the configuration file.
#[derive(Args)]
pub struct ConfigurationArguments {
    /// TOML file whose keys are these flags. A flag overrides its key [default: config.toml in the
    /// default data directory, if it exists]
    #[arg(long, value_name = "FILE", overrides_with = "no_config")]
    pub config: Option<PathBuf>,
    /// Read no configuration file
    #[arg(long)]
    pub no_config: bool,
}

impl ConfigurationArguments {
    /// Returns the absolute path of the file that applies, if any.
    pub fn find_file(&self) -> Option<PathBuf> {
        let path = match &self.config {
            Some(path) => path.clone(),
            None if self.no_config => return None,
            // A file that cannot be examined is selected, so that reading it reports the cause.
            None => Some(paths::get_default_directory().ok()?.join(DEFAULT_FILE_NAME))
                .filter(|path| path.try_exists().unwrap_or(true))?,
        };
        Some(std::path::absolute(&path).unwrap_or(path))
    }

    /// Returns the flags of a `dorado node` that has only this file, and the paths among them. It omits
    /// an address whose host name does not resolve, because only `dorado node` itself uses addresses.
    pub fn load_node_arguments(&self) -> anyhow::Result<(NodeArguments, Vec<PathBuf>)> {
        let command = NodeArguments::command().no_binary_name(true);
        let no_flags = command.clone().try_get_matches_from(["--no-config"])?;
        let words = self.find_file().map(|path| read_flags(&path, &no_flags)).transpose()?;
        let words = words.into_iter().flatten().filter(|word| {
            !parse_single_flag(&NodeArguments::command(), word)
                .is_err_and(|error| is_lookup_failure(&error))
        });
        let flags = command.clone().try_get_matches_from(words)?;
        let path_flags = command.get_arguments().filter(|flag| is_path_flag(flag));
        let paths = path_flags.filter_map(|flag| flags.get_raw(flag.get_id().as_str())).flatten();
        Ok((NodeArguments::from_arg_matches(&flags)?, paths.map(PathBuf::from).collect()))
    }
}

/// Returns the absolute form of `data_dir`, or else of the data directory that `dorado node` uses
/// without flags.
pub fn resolve_peer_directory(data_dir: Option<PathBuf>) -> anyhow::Result<PathBuf> {
    let default_file = ConfigurationArguments { config: None, no_config: false };
    let data_dir = match data_dir {
        None => default_file.load_node_arguments()?.0.data_dir,
        data_dir => data_dir,
    };
    paths::resolve_directory(data_dir, "peer")
}

/// Parses the command line. If its subcommand has `--config`, the file supplies the absent flags.
pub fn parse_command_line<P: Parser>() -> anyhow::Result<P> {
    let mut words: Vec<OsString> = env::args_os().collect();
    let command = P::command();
    let matches = command.clone().try_get_matches_from(&words)?;
    if let Some((name, flags)) = matches.subcommand()
        && command.find_subcommand(name).and_then(|found| find_flag(found, "no-config")).is_some()
        && let Some(path) = ConfigurationArguments::from_arg_matches(flags)?.find_file()
    {
        words.extend(read_flags(&path, flags)?);
    }
    Ok(P::try_parse_from(words)?)
}

/// Returns the flags for the keys of the file at `path`, except those that `given_flags` has.
fn read_flags(path: &Path, given_flags: &ArgMatches) -> anyhow::Result<Vec<OsString>> {
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read configuration file {}", path.display()))?;
    let create_error = |offset: usize, message: &str| {
        let line_number = text[..offset].matches('\n').count() + 1;
        create_usage_error(format_args!("{}:{line_number}: {message}", path.display()))
    };
    let table: BTreeMap<Spanned<String>, Value> = toml::from_str(&text).map_err(|error| {
        let message = format!("invalid TOML: {}", error.message());
        create_error(error.span().map_or(0, |span| span.start), &message)
    })?;
    let command = NodeArguments::command();
    let directory = path.parent().unwrap_or(path);
    let mut words = Vec::new();
    for (key, value) in &table {
        let (flag, flag_words) = translate_key(&command, key.get_ref(), value, directory)
            .map_err(|message| create_error(key.span().start, &message))?;
        let source = given_flags.value_source(flag.get_id().as_str());
        if matches!(source, None | Some(ValueSource::DefaultValue)) {
            words.extend(flag_words);
        }
    }
    Ok(words)
}

fn find_flag<'a>(command: &'a Command, name: &str) -> Option<&'a Arg> {
    command.get_arguments().find(|flag| flag.get_long() == Some(name))
}

fn is_path_flag(flag: &Arg) -> bool {
    flag.get_value_hint() == ValueHint::AnyPath
}

/// Returns the flag of `key`, and the validated words that give it `value`.
fn translate_key<'a>(
    command: &'a Command,
    key: &str,
    value: &Value,
    directory: &Path,
) -> Result<(&'a Arg, Vec<OsString>), String> {
    let name = key.replace('_', "-").to_ascii_lowercase();
    if value.is_table() {
        return Err(format!("[{key}] is a table, but every key belongs at the top level"));
    }
    if ["config", "no-config"].contains(&name.as_str()) {
        return Err(format!("key `{key}` is only valid as a flag"));
    }
    let flag =
        find_flag(command, &name).ok_or_else(|| describe_unknown_key(command, key, &name))?;
    let words = match (flag.get_action(), value) {
        (ArgAction::SetTrue, Value::Boolean(is_set)) => {
            Ok(is_set.then(|| format!("--{name}").into()).into_iter().collect())
        }
        (ArgAction::SetTrue, _) => Err("expected true or false".to_owned()),
        (ArgAction::Append, Value::Array(items)) => {
            items.iter().map(|item| translate_value(command, flag, item, directory)).collect()
        }
        _ => translate_value(command, flag, value, directory).map(|word| vec![word]),
    };
    words.map(|words| (flag, words)).map_err(|cause| format!("invalid value of `{key}`: {cause}"))
}

/// Returns `--flag=value` if the flag accepts it. A relative path starts at `directory`.
fn translate_value(
    command: &Command,
    flag: &Arg,
    value: &Value,
    directory: &Path,
) -> Result<OsString, String> {
    let mut word = OsString::from(format!("--{}=", flag.get_long().unwrap_or_default()));
    match value {
        Value::String(text) if is_path_flag(flag) && !text.is_empty() => {
            word.push(match (Path::new(text).strip_prefix("~"), dirs::home_dir()) {
                (Ok(relative_path), Some(home_directory)) => home_directory.join(relative_path),
                _ => directory.join(text),
            });
        }
        Value::String(text) => word.push(text),
        Value::Integer(number) => word.push(number.to_string()),
        Value::Float(number) => word.push(number.to_string()),
        Value::Boolean(is_set) => word.push(is_set.to_string()),
        _ => return Err(format!("expected a string or a number, found {}", value.type_str())),
    }
    let Err(error) = parse_single_flag(command, &word) else { return Ok(word) };
    match (error.kind(), error.source(), error.get(ContextKind::ValidValue)) {
        // The file is valid. The complete parse reports this failure, with another exit code.
        _ if is_lookup_failure(&error) => Ok(word),
        (ErrorKind::ValueValidation, Some(cause), _) => Err(cause.to_string()),
        (ErrorKind::InvalidValue, _, Some(names)) if !flag.get_possible_values().is_empty() => {
            Err(format!("expected one of {names}"))
        }
        (ErrorKind::InvalidValue, ..) => Err("it is empty".to_owned()),
        // A requirement between flags is checked when all of them are parsed together.
        _ => Ok(word),
    }
}

fn describe_unknown_key(command: &Command, key: &str, name: &str) -> String {
    let error = parse_single_flag(command, &format!("--{name}").into()).err();
    let advice = match error.as_ref().and_then(|error| error.get(ContextKind::SuggestedArg)) {
        Some(flag) => format!("a similar key is `{}`", flag.to_string().trim_start_matches('-')),
        None => "the keys are the flags in `dorado node --help`, without the leading --".to_owned(),
    };
    format!("unknown key `{key}`; {advice}")
}

fn parse_single_flag(command: &Command, word: &OsString) -> Result<ArgMatches, clap::Error> {
    command.clone().no_binary_name(true).try_get_matches_from([word])
}
