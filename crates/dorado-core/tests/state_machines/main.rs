//! Drives the pure state machines through their inputs, and checks their outputs.

#![cfg(test)]

mod block_schedule;
mod displaced_readings;
mod downlink_window;
mod fixture;
mod hedge;
mod overload;
mod peer_health;
mod planner;
mod read_quorum;
mod repair_plan;
mod spares;
