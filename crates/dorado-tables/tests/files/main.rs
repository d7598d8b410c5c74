//! Files in, readings out, and back.
#![cfg(test)]

mod export;
mod fixture;
mod fractions;
mod import;
mod sort;
