//! Checks that the components of the peer depend on each other in one direction only.

#![cfg(test)]

use std::{collections::BTreeSet, fs, path::Path};

/// The modules that any component may use. They have no state.
const SHARED_MODULES: [&str; 5] =
    ["api", "config", "metadata_record", "recent_map", "recovery_results"];

/// Each other module, and those that it may use beside the shared ones.
const DEPENDENCIES: [(&str, &[&str]); 11] = [
    ("rpc", &[]),
    ("ring", &["rpc"]),
    ("quorum", &["rpc", "ring"]),
    ("holder", &["rpc", "ring"]),
    ("coordinator", &["rpc", "ring", "quorum", "holder"]),
    ("maintenance", &["rpc", "ring", "quorum", "holder"]),
    ("recovery", &["rpc", "ring", "quorum", "holder", "coordinator"]),
    ("operator_requests", &["coordinator", "recovery"]),
    ("peer", &["recovery", "rpc", "ring", "holder", "coordinator", "maintenance"]),
    ("supervisor", &["rpc", "ring", "holder", "peer"]),
    ("node", &["ring", "coordinator", "peer", "supervisor"]),
];

/// Returns the code of the module at `path` without its comments.
fn read_module(path: &Path) -> String {
    if path.is_dir() {
        return fs::read_dir(path)
            .unwrap()
            .map(|entry| read_module(&entry.unwrap().path()))
            .collect();
    }
    let text = fs::read_to_string(path.with_extension("rs")).unwrap();
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect::<Vec<_>>().join("\n")
}

/// Returns the components that `code` names as the first segment of a path from the crate's root.
fn list_used_components(code: &str) -> BTreeSet<&str> {
    let mut used = BTreeSet::new();
    for path in code.split("crate::").skip(1) {
        let mut depth = 0;
        for (index, character) in path.char_indices() {
            depth += i32::from(character == '{') - i32::from(character == '}');
            let is_item_start =
                index == 0 || depth == 1 && path[..index].trim_end().ends_with(['{', ',']);
            let names = DEPENDENCIES.iter().map(|(name, _)| *name);
            used.extend(
                names.filter(|name| {
                    is_item_start && path[index..].starts_with(&format!("{name}::"))
                }),
            );
            if depth == 0 {
                break;
            }
        }
    }
    used
}

#[test]
fn no_module_imports_from_one_above_it() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let shared = SHARED_MODULES.map(|name| (name, &[][..]));
    for (name, allowed) in DEPENDENCIES.into_iter().chain(shared) {
        let code = read_module(&source.join(name));
        let mut used = list_used_components(&code);
        used.remove(name);
        assert_eq!(used, BTreeSet::from_iter(allowed.iter().copied()), "the imports of {name}");
    }
}
