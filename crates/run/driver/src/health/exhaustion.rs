//! Recognises a request that failed because this driver's machine ran out of something, which says nothing of the store.

use rustix::io::Errno;

use crate::Host;

/// Each error of a socket that has a local cause, and how Go words it.
const LOCAL_ERRORS: [(Errno, &str); 5] = [
    (Errno::MFILE, "too many open files"),
    (Errno::NFILE, "too many open files in system"),
    (Errno::NOBUFS, "no buffer space available"),
    (Errno::NOMEM, "cannot allocate memory"),
    (Errno::ADDRNOTAVAIL, "cannot assign requested address"),
];

/// What the driver lacks, if that may explain the `error`. Some client libraries hide the cause, or connect within a
/// request, so this also tries to open a file.
pub fn explain(host: &dyn Host, error: &str) -> Option<String> {
    if is_local(error) {
        return Some(format!("a client lacked the resources to connect ({error})"));
    }
    let error = host.lacks_descriptors()?;
    Some(format!("the driver could not open a socket ({error}); raise `ulimit -n`, or add drivers"))
}

/// Whether Rust, Python or Go failed to connect with a local error. A store may answer a request with the same words.
fn is_local(error: &str) -> bool {
    let is_named = |(errno, words): &(Errno, &str)| {
        let number = errno.raw_os_error();
        [
            format!("(os error {number})"),
            format!("[Errno {number}]"),
            format!("socket: {words}"),
            format!("connect: {words}"),
        ]
        .iter()
        .any(|name| error.contains(name))
    };
    error.starts_with("connecting: ") && LOCAL_ERRORS.iter().any(is_named)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_local_error_of_connecting_is_the_testers() {
        for (error, expected) in [
            ("connecting: Too many open files (os error 24)", true),
            ("connecting: [Errno 99] Cannot assign requested address", true),
            ("connecting: dial tcp 10.0.0.1:7: socket: too many open files", true),
            ("connecting: Connection refused (os error 111)", false),
            ("connecting: FATAL: could not open file: Too many open files", false),
            ("ERR Too many open files (os error 24)", false),
        ] {
            assert_eq!(is_local(error), expected, "{error}");
        }
    }
}
