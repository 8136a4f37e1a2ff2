//! What the private network adds to the addresses that every engine has.

pub(crate) use fault_protocol::{CLIENT_PREFIX as CLIENTS, Endpoint};

pub(crate) const PREFIX_LENGTH: u8 = 15;
/// How every endpoint's Ethernet address begins.
pub(crate) const MAC_PREFIX: [u8; 3] = [0x02, 0xfa, CLIENTS[0]];

pub(crate) fn mac(endpoint: Endpoint) -> [u8; 6] {
    let ([a, b, c], [_, d, e, f]) = (MAC_PREFIX, endpoint.address().octets());
    [a, b, c, d, e, f]
}
