//! The handlers of the routes.

pub mod admin;
pub mod admission;
pub mod archive;
pub mod batch;
pub mod damage;
pub mod diagnosis;
pub mod digest;
pub mod key_value;
pub mod leave;
pub mod network;
pub mod overview;
pub mod peers;
pub mod readings;
pub mod registry;
pub mod retention;
pub mod scan;
pub mod stations;
pub mod status;
