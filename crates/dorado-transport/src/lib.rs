//! The transport between Dorado's peers, and the certificates that admit them.
//!
//! [`TcpTransport`] implements [`dorado_net::Transport`] with [`Credentials`] from an [`Invitation`].

mod connection;
mod credentials;
mod credit;
mod delay;
mod dial_queue;
mod driver;
pub mod frame;
mod invitation;
mod limiter;
mod listener;
mod liveness;
mod nat;
mod options;
mod outbox;
mod pacer;
mod pool;
mod priority;
mod receiver;
mod silence;
mod socket;
mod tcp;
#[cfg(test)]
mod tests;
mod throttle;
mod tls;

pub use credentials::Credentials;
pub use invitation::Invitation;
pub use options::TransportOptions;
pub use tcp::TcpTransport;
