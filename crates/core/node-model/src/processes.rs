//! How evidence names a node's processes.

/// As in `3 processes (etcd, sh)`.
pub fn describe_names(mut names: Vec<String>) -> String {
    let count = names.len();
    names.sort_unstable();
    names.dedup();
    names.truncate(4);
    format!("{count} {} ({})", if count == 1 { "process" } else { "processes" }, names.join(", "))
}
