//! The API of real peers, which run in this process and talk over loopback.
#![cfg(test)]

mod bad_input;
mod batch;
mod cluster;
mod key_value;
mod large_readings;
mod limits;
mod openapi;
mod operations;
mod origins;
mod overload;
mod preconditions;
mod raw_http;
mod readings;
mod registry;
mod revocation;
mod scan;
mod stations;
mod uploads;
