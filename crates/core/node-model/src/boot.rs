//! What tells a store that its machine has restarted.

/// The text of `/proc/sys/kernel/random/boot_id` for these random bits: a UUID, in the kernel's form.
pub fn boot_id(random: u128) -> String {
    let hex = format!("{random:032x}");
    format!("{}-{}-4{}-a{}-{}\n", &hex[..8], &hex[8..12], &hex[13..16], &hex[17..20], &hex[20..])
}
