//! Links a release build so that an idle peer maps few pages of it. See `journal/footprint.md`.

use std::{env, fs, io, process::Command};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=idle-functions.txt");
    let get_variable = |name| env::var(name).unwrap_or_default();
    // A linker that the user selects, such as mold, may not accept a script.
    if get_variable("PROFILE") != "release"
        || !get_variable("TARGET").contains("linux-gnu")
        || get_variable("CARGO_ENCODED_RUSTFLAGS").contains("-fuse-ld")
    {
        return Ok(());
    }
    // The kernel maps the pages around each function that runs, so those functions are adjacent.
    // A name that no longer exists selects nothing.
    let patterns: String = (fs::read_to_string("idle-functions.txt")?.lines())
        .map(|prefix| format!(".text.{prefix}* .text.unlikely.{prefix}*\n"))
        .collect();
    let script = format!("SECTIONS {{ .text.idle : {{ *({patterns}) }} }} INSERT BEFORE .text;");
    let script_path = get_variable("OUT_DIR") + "/idle-functions.ld";
    fs::write(&script_path, script)?;
    println!("cargo::rustc-link-arg-bins=-T{script_path}");
    // The loader reads every relocation. It reads the packed form from glibc 2.36 on.
    if get_variable("TARGET") == get_variable("HOST") && find_glibc_minor_version() >= Some(36) {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,pack-relative-relocs");
    }
    Ok(())
}

fn find_glibc_minor_version() -> Option<u32> {
    let output = Command::new("getconf").arg("GNU_LIBC_VERSION").output().ok()?;
    str::from_utf8(&output.stdout).ok()?.trim().strip_prefix("glibc 2.")?.parse().ok()
}
