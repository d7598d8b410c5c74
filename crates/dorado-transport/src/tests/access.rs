//! Credentials, invitation codes and station logins.

use std::fs;

use dorado_net::{
    AccessCredential, AccessError, CodeError, LoginError, LoginRecord, Scope, StationLogin,
    StationLogins,
};

use super::*;

#[test]
fn station_scope_covers_exactly_the_keys_under_its_name() {
    let scope = Scope::Station("88".into());
    for key in ["88/", "88/2027-01-07T15:00:00.000Z", "88/a/b"] {
        assert_eq!(scope.check_write(key.as_bytes()), Ok(()));
    }
    for key in ["88", "8", "8812/a", "88.a/", "/88/a", "89/a", "a/88/"] {
        let expected = AccessError::OtherStation { station: "88".into(), key: key.into() };
        assert_eq!(scope.check_write(key.as_bytes()), Err(expected));
        assert_eq!(Scope::Operator.check_write(key.as_bytes()), Ok(()));
        assert_eq!(Scope::Reader.check_write(key.as_bytes()), Err(AccessError::ReadOnly));
    }
}

#[test]
fn proof_is_valid_only_for_its_network_peer_and_scope() {
    let (root_key, scope) = (RootKey::generate(), Scope::Station("a".into()));
    let (root, coordinator, holder) = (root_key.get_public_key(), PeerId([1; 16]), PeerId([2; 16]));
    let token = root_key.issue_credential(scope.clone()).to_token();
    let credential = AccessCredential::from_token(&token).unwrap();
    let proof = credential.create_proof(coordinator);
    assert_eq!(
        (proof.verify(&root, coordinator), proof.get_id()),
        (Ok(&scope), credential.get_id())
    );

    let expected = AccessError::InvalidProof { credential: proof.get_id(), peer: holder };
    assert_eq!(proof.verify(&root, holder), Err(expected));
    let other_root = RootKey::generate().get_public_key();
    assert_eq!(proof.verify(&other_root, coordinator), Err(AccessError::ForeignCredential));

    // The encoding starts with the scope: its variant, the length of the name, and the name.
    let mut bytes = dorado_core::packing::encode(&proof).to_vec();
    assert_eq!(std::mem::replace(&mut bytes[2], b'b'), b'a');
    let altered: AuthorityProof = dorado_core::packing::decode(&bytes).unwrap();
    assert_eq!(altered.verify(&root, coordinator), Err(AccessError::ForeignCredential));
    assert!(format!("{credential:?}").contains("key: <secret>"));
}

#[test]
fn invitation_code_survives_line_wrapping() {
    let addresses = ["a.example:7400".to_owned(), "[::1]:7400".to_owned()];
    let code = INVITATION.to_code(&addresses);
    let lines: Vec<_> = code.as_bytes().chunks(72).map(String::from_utf8_lossy).collect();
    let (invitation, parsed_addresses) =
        Invitation::from_code(&format!("\u{feff} {}\r\n", lines.join("\r\n"))).unwrap();
    assert_eq!((invitation.to_pem(), parsed_addresses), (INVITATION.to_pem(), addresses.into()));
}

#[test]
fn damaged_code_is_rejected_with_its_cause() {
    let code = INVITATION.to_code(&[]);
    let parse_code = |code: &str| Invitation::from_code(code).unwrap_err();
    let token = RootKey::generate().issue_credential(Scope::Reader).to_token();
    assert_eq!(parse_code(&token), CodeError::WrongKind("invitation").into());
    let newer_code = code.replacen("_1_", "_2_", 1);
    assert_eq!(parse_code(&newer_code), CodeError::UnknownVersion("invitation").into());
    for index in "dorado_invitation_1_".len()..code.len() {
        let replacement = if &code[index..=index] == "A" { "Q" } else { "A" };
        let mistyped = [&code[..index], replacement, &code[index + 1..]].concat();
        for damaged in [&code[..index], &mistyped] {
            assert_eq!(parse_code(damaged), CodeError::Damaged("invitation").into());
        }
    }
}

#[tokio::test]
async fn login_returns_the_credential_only_for_its_secret() {
    let directory = tempfile::tempdir().unwrap();
    let logins = StationLogins::new(directory.path().to_owned());
    let credential = RootKey::generate().issue_credential(Scope::Station("../a".into()));
    let login = StationLogin::Password { station: "../a", password: "right" };
    for login in [login, StationLogin::Passkey("AB12")] {
        let record = LoginRecord::new(login, credential.clone());
        fs::write(logins.get_record_path(login), record.to_text()).unwrap();
    }
    for login in [login, StationLogin::Passkey("ab12")] {
        let found = logins.authenticate(login).await.unwrap();
        assert_eq!((found.station.as_str(), found.token), ("../a", credential.to_token()));
    }
    for login in [
        StationLogin::Password { station: "../a", password: "wrong" },
        StationLogin::Password { station: "../a", password: "" },
        StationLogin::Password { station: "b", password: "right" },
        StationLogin::Passkey("../a/right"),
    ] {
        assert!(matches!(logins.authenticate(login).await, Err(LoginError::Unknown)));
    }
    fs::write(logins.get_record_path(login), "damaged").unwrap();
    assert!(matches!(logins.authenticate(login).await, Err(LoginError::Unreadable(_))));
}
