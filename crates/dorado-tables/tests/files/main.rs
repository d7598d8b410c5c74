//! Files in, readings out, and back.
#![cfg(test)]

mod ambiguity;
mod archives;
mod cells;
mod export;
mod fixture;
mod fractions;
mod import;
mod layouts;
mod restore;
mod row_units;
mod sort;
mod sources;
mod spellings;
mod zones;
