//! Keeps a second copy of each slot, so that a departure costs a copy instead of a rebuild.
//!
//! | Who | Step | Module |
//! | --- | --- | --- |
//! | The leader | Lists a spare for each slot in the descriptor, and delists those that it is asked to | [`appointment`] |
//! | The slot's holder | Sends its rows to the spare, and reports one that fails | [`updates`] |
//! | The spare | Stores them while it has free space | [`retention`] |
//!
//! No step of the protocol waits for any of them.

mod appointment;
mod retention;
mod updates;

pub use updates::SpareTransfers;
