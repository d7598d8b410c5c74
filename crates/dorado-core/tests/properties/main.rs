//! Seeded property tests that compare each module with a simple oracle.

#![cfg(test)]

mod clay;
mod coverage;
mod distribution;
mod erasure;
mod key;
mod load;
mod packing;
mod page;
mod page_decoder;
mod placement;
mod range_map;
mod rectangle;
mod referral;
mod repair_policy;
mod retention;
mod ring;
mod routing_table;
mod row;
mod split;
mod strategies;
mod traffic;
