//! Files in, readings out, and back.
#![cfg(test)]

mod export;
mod fixture;
mod import;
mod sort;
