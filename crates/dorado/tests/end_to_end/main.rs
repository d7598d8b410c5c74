//! Tests of the `dorado` binary, on real processes, sockets and files.

#![cfg(test)]

mod archives;
mod broken_connections;
mod client_commands;
mod cluster_commands;
mod conditional_writes;
mod configuration;
mod data_directory;
mod deletion;
mod demo;
mod disk_faults;
mod doctor;
mod failures;
mod harness;
mod health;
mod late_batches;
mod leave;
mod loss_recovery;
mod monthly_limit;
mod network;
mod node_flags;
mod operator_commands;
mod overloaded_peer;
mod pauses;
mod peer_lifecycle;
mod platforms;
mod quota;
mod readings;
mod released_data;
mod repair;
mod restores;
mod retention;
mod scans;
mod spares;
mod systemd;
mod tls;
mod uploads;
mod wrong_clock;
mod zones;
