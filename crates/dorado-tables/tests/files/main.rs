//! Files in, readings out, and back.
#![cfg(test)]

mod cells;
mod export;
mod fixture;
mod fractions;
mod import;
mod layouts;
mod sort;
mod zones;
