//! Tests of the store through its public interface.
#![cfg(test)]

mod blocks;
mod concurrency;
mod continuity;
mod crash_points;
mod device_errors;
mod false_damage;
mod faults;
mod format;
mod full_disk;
mod harness;
mod large_rows;
mod last_page;
mod model;
mod quarantine;
mod reclamation;
mod removed_files;
mod salvage;
mod scrub;
mod space;
mod unknown_formats;
