//! The certificate of the API.

use std::fs;

use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair, date_time_ymd};

use crate::harness::*;

const TLS_FLAGS: &str = "--tls-certificate certificate.pem --tls-key key.pem";

/// Writes the files of `TLS_FLAGS` as `openssl req -x509` does, and returns the key.
fn write_certificate(sandbox: &Sandbox, host: &str, expiry_year: i32) -> String {
    let (key, mut parameters) =
        (KeyPair::generate().unwrap(), CertificateParams::new([host.into()]).unwrap());
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.not_after = date_time_ymd(expiry_year, 1, 1);
    fs::write(sandbox.get_path("certificate.pem"), parameters.self_signed(&key).unwrap().pem())
        .unwrap();
    fs::write(sandbox.get_path("key.pem"), key.serialize_pem()).unwrap();
    key.serialize_pem()
}

#[tokio::test]
async fn self_signed_certificate_is_accepted_only_if_it_is_trusted_current_and_for_the_host() {
    for (host, expiry_year, is_trusted, expected_error) in [
        ("127.0.0.1", 4000, true, ""),
        ("127.0.0.1", 4000, false, "UnknownIssuer"),
        ("127.0.0.1", 2000, true, "expired"),
        ("peer.test", 4000, true, "not valid for name"),
    ] {
        let sandbox = Sandbox::new();
        write_certificate(&sandbox, host, expiry_year);
        let (_process, client) = sandbox.start_node(0, TLS_FLAGS).await;
        fs::copy(sandbox.get_path("certificate.pem"), sandbox.get_path("trusted.pem")).unwrap();
        write_certificate(&sandbox, host, expiry_year);
        let flags =
            format!("--api https://{} --token-file network/api-token", client.get_address());
        let mut command = sandbox.build_command(&format!("status {flags}"));
        command.env("SSL_CERT_FILE", if is_trusted { "trusted.pem" } else { "certificate.pem" });
        let output = sandbox.spawn_command(command).wait_for_exit().await;
        output.assert_exit(i32::from(!expected_error.is_empty()), expected_error);
    }
}

#[tokio::test]
async fn errors_repeat_no_tls_key_and_no_password() {
    let sandbox = Sandbox::new();
    let key = write_certificate(&sandbox, "127.0.0.1", 4000);
    let secret = key.lines().nth(1).unwrap();
    let secret_codes = format!("{:?}", secret.as_bytes());
    let assert_no_secret = async |command| {
        let output = sandbox.spawn_command(command).wait_for_exit().await;
        let text = output.stderr;
        assert!(text.contains("error: "), "{text}");
        assert!(
            !text.contains(secret) && !text.contains(secret_codes.trim_matches(['[', ']'])),
            "{text}"
        );
    };
    let node = "node --listen 127.0.0.1:0 --api 127.0.0.1:0 --tls-certificate certificate.pem";
    for name in ["key.pem", "certificate.pem"] {
        fs::write(sandbox.get_path(name), key.replace('\n', " ")).unwrap();
        assert_no_secret(sandbox.build_command(&format!("{node} --tls-key key.pem"))).await;
    }
    let mut command = sandbox.build_command(&format!("{node} --tls-key"));
    command.arg(&key);
    assert_no_secret(command).await;
    for url in
        [format!("https://user:{secret}@127.0.0.1"), format!("http://127.0.0.1:1/#token={secret}")]
    {
        assert_no_secret(sandbox.build_command(&format!("status --api {url}"))).await;
    }
}
