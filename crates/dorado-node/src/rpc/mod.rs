//! Requests between peers.

mod call;
mod dispatch;
pub mod messages;
mod operation;
mod redirect;
mod round;
#[cfg(test)]
mod wire_format;

pub use call::{Encoded, RpcError};
pub use operation::{Obstacle, Operation};
pub use round::{Round, RoundEvent, Route, Superseded};
