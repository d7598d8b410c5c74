//! A TLS session on a socket, with no buffer of its own, or on a QUIC connection that encrypts itself.
//!
//! Socket reads go through one buffer for each thread, which is consumed before the read returns,
//! so an idle connection costs only what rustls keeps. Encrypting and writing are separate steps,
//! so the caller knows the exact bytes on the wire and chooses chunks as late as possible.

use std::{
    cell::RefCell,
    future::poll_fn,
    io::{self, BufRead, IoSlice, Write},
    mem,
    net::SocketAddr,
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, Bytes};
use dorado_core::PeerId;
use dorado_net::CallError;
use rustls::{ClientConnection, ServerConnection};
use tokio::{io::ReadBuf, net::TcpStream};

use crate::{
    credentials::{Credentials, PeerIdentity, describe_rejection},
    frame::{FrameError, HEADER_BYTES},
    outbox::Chunk,
    quic::QuicStream,
    socket::Socket,
};

/// The size of a socket read, and the size at which a batch of frames is written.
pub(crate) const MAX_IO_BYTES: usize = 64 << 10;

/// The error numbers for running out of file descriptors, which is no fault of the other end.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_IO_BYTES]);
}

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("the other end closed the connection")]
    EndOfStream,
    #[error("nothing was received for {0:?}")]
    Silence(std::time::Duration),
    #[error("expected peer {expected}, but peer {actual} answered")]
    WrongPeer { expected: PeerId, actual: PeerId },
    /// The peer that has answered has another address, and no connection to the expected one.
    #[error("expected peer {expected}, but peer {actual} answered")]
    WrongAddress { expected: PeerId, actual: PeerId },
    #[error("the transport was shut down")]
    Shutdown,
    #[error("the peer has not found its address yet")]
    NoAddress,
    #[error("no introduction by the relay: {0}")]
    Relay(CallError),
    /// This peer cannot make the connection, through no fault of the other end.
    #[error("{0}")]
    Local(String),
    /// A path through NATs also depends on the connection limits of relays. Only the next
    /// introduction shows whether the other end has failed.
    #[error("the path through NATs has failed: {0}")]
    Traversal(Box<ConnectionError>),
    #[error("the other end is at its connection limit")]
    Busy,
    #[error("it was closed to make room for another connection")]
    Evicted,
    #[error("{0}")]
    Handshake(String),
    #[error("TLS error: {0}")]
    Tls(rustls::Error),
    #[error("malformed frame: {0}")]
    Frame(#[from] FrameError),
    #[error("protocol violation: {0}")]
    Protocol(String),
}

impl From<rustls::Error> for ConnectionError {
    fn from(error: rustls::Error) -> ConnectionError {
        // A dialler's handshake is over before the other end has verified its certificate.
        describe_rejection(&error).map_or(ConnectionError::Tls(error), ConnectionError::Handshake)
    }
}

impl ConnectionError {
    pub fn is_silence(&self) -> bool {
        match self {
            ConnectionError::Traversal(cause) => cause.is_silence(),
            error => matches!(error, ConnectionError::Silence(_)),
        }
    }

    /// Returns the error as that of a connection through NATs.
    pub fn attribute_to_traversal(self) -> ConnectionError {
        use ConnectionError::*;
        match self {
            Io(_) | EndOfStream | Silence(_) => Traversal(Box::new(self)),
            error => error,
        }
    }

    /// Returns the error as that of an incomplete TLS handshake.
    pub fn attribute_to_handshake(self) -> ConnectionError {
        use ConnectionError::*;
        match self {
            Tls(rustls::Error::AlertReceived(rustls::AlertDescription::InternalError)) => Busy,
            Tls(error) => Handshake(format!("TLS handshake failed: {error}")),
            error => error,
        }
    }

    /// Logs the error, and returns it in the form that fails the connection's calls.
    pub fn report_failure(&self, address: SocketAddr) -> CallError {
        use ConnectionError::*;
        match self {
            // Peers come and go all the time, so these are routine.
            Io(_)
            | EndOfStream
            | Silence(_)
            | WrongPeer { .. }
            | WrongAddress { .. }
            | Shutdown
            | Busy
            | Evicted
            | NoAddress
            | Relay(_)
            | Traversal(_)
            | Local(_) => {
                tracing::debug!(%address, "connection ended: {self}");
            }
            _ => tracing::warn!(%address, "connection closed: {self}"),
        }
        match self {
            Handshake(_) | Relay(CallError::Incompatible(_)) => {
                CallError::Incompatible(format!("{address}: {self}"))
            }
            Busy | Evicted | Local(_) | Traversal(_) | Relay(CallError::Refused(_)) => {
                CallError::Refused(format!("{address}: {self}"))
            }
            Io(error) if matches!(error.raw_os_error(), Some(ENFILE | EMFILE)) => {
                CallError::Refused(format!("{address}: {self}"))
            }
            Io(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                CallError::Absent(format!("{address}: {self}"))
            }
            WrongPeer { .. } | WrongAddress { .. } => {
                CallError::Absent(format!("{address}: {self}"))
            }
            _ => CallError::Unreachable(format!("{address}: {self}")),
        }
    }
}

/// Bytes read from and written to a socket.
#[derive(Clone, Copy, Default)]
pub(crate) struct WireBytes {
    pub received: usize,
    pub sent: usize,
}

/// The result of a handshake.
pub(crate) struct Session {
    pub stream: TlsStream,
    pub peer: PeerId,
    pub identity: PeerIdentity,
    pub wire_version: u32,
    /// Frames that arrived together with the end of the handshake.
    pub early_plaintext: Vec<u8>,
    pub handshake_bytes: WireBytes,
}

pub(crate) struct TlsStream {
    pub socket: Socket,
    /// `None` on a direct QUIC connection.
    tls: Option<rustls::Connection>,
    /// Without `tls`, the frames that the socket has not accepted yet.
    unsent_frames: Bytes,
    is_dialled: bool,
    wire_bytes: WireBytes,
}

struct BlockedReader;

impl io::Read for BlockedReader {
    fn read(&mut self, _buffer: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::WouldBlock.into())
    }
}

impl Session {
    /// Connects to `address` over TCP, and completes the handshake.
    pub async fn dial(
        address: SocketAddr,
        credentials: &Credentials,
    ) -> Result<Session, ConnectionError> {
        Session::connect_tcp(TcpStream::connect(address).await?, credentials).await
    }

    /// Completes the handshake on a socket that this peer has connected.
    pub async fn connect_tcp(
        socket: TcpStream,
        credentials: &Credentials,
    ) -> Result<Session, ConnectionError> {
        let address = socket.peer_addr()?;
        let tls = ClientConnection::new(credentials.client_config.clone(), address.ip().into())?;
        Session::establish(Socket::from_tcp(socket)?, tls.into(), credentials).await
    }

    /// Returns the session of a direct QUIC connection, whose handshake is complete.
    pub fn from_quic(
        stream: QuicStream,
        is_dialled: bool,
        (identity, wire_version): (PeerIdentity, u32),
    ) -> Session {
        let handshake_bytes = stream.get_wire_bytes();
        let stream = TlsStream::new(Socket::Quic(Box::new(stream)), None, is_dialled);
        let (peer, early_plaintext) = (identity.peer, Vec::new());
        Session { stream, peer, identity, wire_version, early_plaintext, handshake_bytes }
    }

    /// Completes the handshake on an accepted socket.
    pub async fn accept(
        socket: Socket,
        credentials: &Credentials,
    ) -> Result<Session, ConnectionError> {
        let tls = ServerConnection::new(credentials.server_config.clone())?;
        Session::establish(socket, tls.into(), credentials).await
    }

    /// Completes the handshake of `tls`, which may have exchanged its first flights by other means.
    pub async fn establish(
        socket: Socket,
        mut tls: rustls::Connection,
        credentials: &Credentials,
    ) -> Result<Session, ConnectionError> {
        // The driver encrypts a batch only after the previous one is written.
        tls.set_buffer_limit(None);
        let is_dialled = matches!(tls, rustls::Connection::Client(_));
        let mut stream = TlsStream::new(socket, Some(tls), is_dialled);
        let mut early_plaintext = Vec::new();
        let result = poll_fn(|context| stream.poll_handshake(context, &mut early_plaintext)).await;
        if let Err(ConnectionError::Tls(_) | ConnectionError::Handshake(_)) = result {
            // The alert tells the other end why. If it is lost, that end sees a closed connection.
            let _ = stream.poll_flush(&mut Context::from_waker(Waker::noop()));
        }
        result.map_err(ConnectionError::attribute_to_handshake)?;
        let (identity, wire_version) = credentials.identify_peer(
            stream.tls.as_ref().and_then(|tls| tls.peer_certificates()).unwrap_or_default(),
        );
        let handshake_bytes = mem::take(&mut stream.wire_bytes);
        Ok(Session {
            stream,
            peer: identity.peer,
            identity,
            wire_version,
            early_plaintext,
            handshake_bytes,
        })
    }
}

impl TlsStream {
    fn new(socket: Socket, tls: Option<rustls::Connection>, is_dialled: bool) -> TlsStream {
        TlsStream {
            socket,
            tls,
            unsent_frames: Bytes::new(),
            is_dialled,
            wire_bytes: WireBytes::default(),
        }
    }

    fn poll_handshake(
        &mut self,
        context: &mut Context,
        early_plaintext: &mut Vec<u8>,
    ) -> Poll<Result<(), ConnectionError>> {
        loop {
            ready!(self.poll_flush(context))?;
            if !self.tls.as_ref().is_some_and(|tls| tls.is_handshaking()) {
                return Poll::Ready(Ok(()));
            }
            ready!(self.poll_receive(context, MAX_IO_BYTES, |plaintext| {
                early_plaintext.extend_from_slice(plaintext);
                Ok(())
            }))?;
        }
    }

    /// Returns true if this end is the TLS client.
    pub fn is_dialled(&self) -> bool {
        self.is_dialled
    }

    /// Reads up to `max_bytes` from the socket, passes the plaintext of the records that they
    /// complete to `consume`, and returns the number of bytes read.
    pub fn poll_receive(
        &mut self,
        context: &mut Context,
        max_bytes: usize,
        mut consume: impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Poll<Result<usize, ConnectionError>> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(&mut buffer[..max_bytes]);
            ready!(self.socket.poll_read(context, &mut buffer))?;
            let mut ciphertext = buffer.filled();
            self.wire_bytes.received += ciphertext.len();
            let Some(tls) = &mut self.tls else {
                return Poll::Ready(match buffer.filled() {
                    [] => Err(ConnectionError::EndOfStream),
                    plaintext => consume(plaintext).map(|()| plaintext.len()),
                });
            };
            loop {
                if tls.read_tls(&mut ciphertext)? == 0 {
                    return Poll::Ready(Err(ConnectionError::EndOfStream));
                }
                let mut unread_bytes = tls.process_new_packets()?.plaintext_bytes_to_read();
                while unread_bytes > 0 {
                    let mut reader = tls.reader();
                    let plaintext = reader.fill_buf()?;
                    let length = plaintext.len();
                    consume(plaintext)?;
                    reader.consume(length);
                    unread_bytes -= length;
                }
                if ciphertext.is_empty() {
                    return Poll::Ready(Ok(buffer.filled().len()));
                }
            }
        })
    }

    /// Encrypts `batch` into as few records as possible, and returns the ciphertext length.
    pub fn encrypt_batch(&mut self, batch: &[Chunk]) -> Result<usize, ConnectionError> {
        let headers: Vec<[u8; HEADER_BYTES]> =
            batch.iter().map(|chunk| chunk.header.encode()).collect();
        let mut slices = Vec::with_capacity(2 * batch.len());
        for (header, chunk) in headers.iter().zip(batch) {
            slices.extend([IoSlice::new(header), IoSlice::new(&chunk.payload)]);
        }
        let Some(tls) = &mut self.tls else {
            self.unsent_frames =
                Vec::from_iter(slices.iter().map(|slice| &**slice)).concat().into();
            return Ok(self.unsent_frames.len());
        };
        let written_bytes = tls.writer().write_vectored(&slices)?;
        debug_assert_eq!(written_bytes, slices.iter().map(|slice| slice.len()).sum());
        Ok(tls.process_new_packets()?.tls_bytes_to_write())
    }

    /// Writes all encrypted records to the socket.
    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<Result<(), ConnectionError>> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            self.wire_bytes.sent += ready!(self.socket.poll_write_records(context, tls))?;
        }
        while let Socket::Quic(stream) = &mut self.socket
            && !self.unsent_frames.is_empty()
        {
            let written_bytes = ready!(stream.poll_write(context, &self.unsent_frames))?;
            self.unsent_frames.advance(written_bytes);
        }
        // An empty `Bytes` still owns its buffer.
        self.unsent_frames = Bytes::new();
        Poll::Ready(Ok(()))
    }

    /// Frees the capacity that the last record left in rustls's receive buffer. rustls shrinks that
    /// buffer only at the start of a read, so this starts one that gets no data.
    pub fn release_memory(&mut self) {
        if let Some(tls) = &mut self.tls {
            let _ = tls.read_tls(&mut BlockedReader);
        }
    }

    pub fn has_unsent_records(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write()) || !self.unsent_frames.is_empty()
    }
}
