//! TLS for the API, on the same port as plain HTTP.
//!
//! Commands on the peer's machine connect to its IP address, which the certificate does not name. So
//! they, and only they, may still use plain HTTP.

use std::{
    future::poll_fn,
    io,
    net::SocketAddr,
    path::PathBuf,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use parking_lot::RwLock;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf, Take, join},
    net::TcpStream,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::ring,
        pki_types::{
            CertificateDer, PrivateKeyDer,
            pem::{self, PemObject},
        },
    },
};

/// How often the files are read again, so that a renewed certificate needs no restart.
const RELOAD_INTERVAL: Duration = Duration::from_secs(60);
/// The first byte of a TLS handshake. No HTTP method starts with it.
const HANDSHAKE_RECORD_TYPE: u8 = 22;
/// The limit on a client's part of a handshake, which takes about 2 KB with a post-quantum key. rustls would
/// buffer 64 KB for each connection.
const MAX_HANDSHAKE_BYTES: u64 = 8 << 10;
/// One record. rustls would buffer 64 KB for each client that does not read.
const MAX_UNSENT_BYTES: usize = 16 << 10;
const PLAIN_REFUSAL_BODY: &str =
    r#"{"error":{"code":"forbidden","message":"this peer requires TLS: use https://"}}"#;

/// The certificate of the API. Clones share it.
#[derive(Clone)]
pub struct TlsCertificate {
    paths: [PathBuf; 2],
    acceptor: Arc<RwLock<TlsAcceptor>>,
}

/// A request extension of connections with TLS.
#[derive(Clone, Copy)]
pub struct TlsConnection;

/// Blocks at its limit. The handshake may already read the first request, and rustls would take a read of
/// 0 bytes for the end of the whole connection.
struct HandshakeReader<R>(Take<R>);

impl<R: AsyncRead + Unpin> AsyncRead for HandshakeReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        match self.0.limit() {
            0 => Poll::Pending,
            _ => Pin::new(&mut self.0).poll_read(context, buffer),
        }
    }
}

impl TlsCertificate {
    /// Reads a certificate chain and its private key, both in PEM.
    ///
    /// # Errors
    ///
    /// Fails if a file cannot be read, or if the key is not that of the certificate.
    pub fn load(certificate_path: PathBuf, key_path: PathBuf) -> io::Result<TlsCertificate> {
        let paths = [certificate_path, key_path];
        Ok(TlsCertificate { acceptor: Arc::new(read_acceptor(&paths)?.into()), paths })
    }

    /// Keeps the present certificate while the files are invalid, as in the middle of a renewal.
    pub(crate) async fn reload_periodically(self) {
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let paths = self.paths.clone();
            let result = tokio::task::spawn_blocking(move || read_acceptor(&paths)).await;
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok(acceptor) => *self.acceptor.write() = acceptor,
                Err(error) => tracing::warn!(%error, "cannot reload the TLS certificate"),
            }
        }
    }

    /// Returns the session, or `None` for plain HTTP from this machine.
    pub(crate) async fn accept_connection<'a>(
        &self,
        stream: &'a mut TcpStream,
    ) -> io::Result<Option<impl AsyncRead + AsyncWrite + use<'a>>> {
        let mut first_byte = [0];
        stream.peek(&mut first_byte).await?;
        if first_byte == [HANDSHAKE_RECORD_TYPE] {
            let acceptor = self.acceptor.read().clone();
            let (reader, writer) = stream.split();
            let mut handshake =
                acceptor.accept(join(HandshakeReader(reader.take(MAX_HANDSHAKE_BYTES)), writer));
            let mut session = poll_fn(|context| match Pin::new(&mut handshake).poll(context) {
                Poll::Pending
                    if handshake.get_ref().is_some_and(|io| io.reader().0.limit() == 0) =>
                {
                    let message = format!("the handshake exceeds {MAX_HANDSHAKE_BYTES} bytes");
                    Poll::Ready(Err(io::Error::other(message)))
                }
                poll => poll,
            })
            .await?;
            session.get_mut().0.reader_mut().0.set_limit(u64::MAX);
            session.get_mut().1.set_buffer_limit(Some(MAX_UNSENT_BYTES));
            return Ok(Some(session));
        } else if is_same_machine(stream.peer_addr()?, stream.local_addr()?) {
            return Ok(None);
        }
        let response = format!(
            "HTTP/1.1 403 Forbidden\r\nconnection: close\r\ncontent-type: application/json\r\n\
             content-length: {}\r\n\r\n{PLAIN_REFUSAL_BODY}",
            PLAIN_REFUSAL_BODY.len()
        );
        stream.write_all(response.as_bytes()).await?;
        Err(io::Error::other("plain HTTP from another machine"))
    }
}

fn is_same_machine(remote: SocketAddr, local: SocketAddr) -> bool {
    remote.ip() == local.ip() || remote.ip().to_canonical().is_loopback()
}

#[expect(deprecated, reason = "peers use the same provider")]
fn read_acceptor([certificate_path, key_path]: &[PathBuf; 2]) -> io::Result<TlsAcceptor> {
    let describe_error = |kind, path: &PathBuf, error| {
        // The other errors quote the file, and either file may contain the key.
        let cause = match error {
            pem::Error::Io(error) => error.to_string(),
            pem::Error::NoItemsFound => "the file has none".into(),
            _ => {
                "expected Base64 between a BEGIN line and an END line; check the line breaks".into()
            }
        };
        io::Error::other(format!("cannot read a {kind} in PEM from {}: {cause}", path.display()))
    };
    let chain = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect)
        .map_err(|error| describe_error("certificate", certificate_path, error))?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .map_err(|error| describe_error("private key", key_path, error))?;
    let config = ServerConfig::builder_with_provider(ring::default_provider().into())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| {
            let [certificate, key] = [certificate_path, key_path].map(|path| path.display());
            io::Error::other(format!(
                "{certificate} and {key} are not a certificate and its key: {error}"
            ))
        })?;
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_peers_machine_may_use_plain_http() {
        let local = "192.0.2.1:7401".parse().unwrap();
        for (remote, expected) in
            [("192.0.2.1:9", true), ("[::ffff:127.0.0.1]:9", true), ("192.0.2.2:9", false)]
        {
            assert_eq!(is_same_machine(remote.parse().unwrap(), local), expected, "{remote}");
        }
    }
}
