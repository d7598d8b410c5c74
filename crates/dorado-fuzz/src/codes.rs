//! The codes of invitations, credentials, enrolments and logins.
//!
//! An input is a text. It is also used as the payload of each kind of code, with a checksum that matches.
//! Whatever parses survives a round trip, and no error message can show a valid code.

use std::sync::LazyLock;

use base64_simd::URL_SAFE_NO_PAD;
use dorado::parsers::split_enrolment_code;
use dorado_net::{
    AccessCredential, LoginRecord, Scope, StationLogin,
    code::{encode_code, redact_codes},
};
use dorado_transport::Invitation;
use serde::{Serialize, Serializer, ser::SerializeTuple};

use crate::{Target, simulation::build_root_key};

pub const TARGET: Target = Target { name: "codes", check_input, build_seeds };

/// An invitation, a credential, and the two lines of a login.
static CODES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let root_key = build_root_key();
    let credential = root_key.issue_credential_from_seed(Scope::Station("8812".into()), [2; 32]);
    let invitation = Invitation::create(&root_key).to_code(&["example.invalid:7000".into()]);
    let token = credential.to_token();
    let mut login = LoginRecord::new(StationLogin::Passkey("0A"), credential);
    login.options.omitted_fields.push("indoor".into());
    [invitation, token].into_iter().chain(login.to_text().lines().map(String::from)).collect()
});

/// Bytes that are encoded without a length.
struct Payload<'a>(&'a [u8]);

impl Serialize for Payload<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

/// Returns the kind of `code`, and its payload with the checksum.
fn split_code(code: &str) -> (&str, Vec<u8>) {
    let (kind, text) = code["dorado_".len()..].split_once("_1_").expect("the code has version 1");
    (kind, URL_SAFE_NO_PAD.decode_to_vec(text).expect("the payload is Base64"))
}

fn check_text(text: &str) -> bool {
    let invitation = Invitation::from_code(text).inspect(|(invitation, addresses)| {
        let copy = Invitation::from_code(&invitation.to_code(addresses)).expect("a code parses");
        assert_eq!((copy.0.get_id(), &copy.1), (invitation.get_id(), addresses));
    });
    let credential = AccessCredential::from_token(text).inspect(|credential| {
        let token = credential.to_token();
        let copy = AccessCredential::from_token(&token).expect("a token parses");
        assert_eq!(
            (copy.get_scope(), copy.get_limits()),
            (credential.get_scope(), credential.get_limits())
        );
        assert!(AccessCredential::from_token(&redact_codes(&token)).is_err());
    });
    let login = LoginRecord::from_text(text).inspect(|record| {
        let copy = LoginRecord::from_text(&record.to_text()).expect("a record parses");
        assert_eq!(copy.to_text(), record.to_text());
    });
    let is_enrolment = split_enrolment_code(text).is_ok_and(|(_, credential)| credential.is_some());
    drop(redact_codes(text));
    invitation.is_ok() || credential.is_ok() || login.is_ok() || is_enrolment
}

fn check_input(input: &[u8]) -> bool {
    let mut texts =
        Vec::from_iter(CODES.iter().map(|code| encode_code(split_code(code).0, &Payload(input))));
    texts[3] = format!("{}\n{}", CODES[2], texts[3]);
    texts.push(String::from_utf8_lossy(input).into());
    texts.iter().filter(|text| check_text(text)).count() > 0
}

fn build_seeds() -> Vec<Vec<u8>> {
    let checksum_bytes = split_code(&encode_code("empty", &())).1.len();
    let payloads = CODES.iter().map(|code| {
        let payload = split_code(code).1;
        payload[..payload.len() - checksum_bytes].to_vec()
    });
    let texts = [format!("{}.{}", CODES[0], CODES[1]), format!("{}\n{}\n", CODES[2], CODES[3])];
    payloads.chain(CODES.iter().cloned().chain(texts).map(Vec::from)).collect()
}
