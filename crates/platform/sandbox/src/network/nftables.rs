//! The encoding of nftables' tables, chains, sets and rules, from `linux/netfilter/nf_tables.h`.
//!
//! Each attribute's number is given with its name there. One register is enough for all our rules.

use std::collections::BTreeSet;

use nix::errno::Errno;
use nix::sys::socket::SockProtocol;

use super::links::Link;
use super::netlink::{APPEND, Attributes, CREATE, DUMP, Message, Netlink, field, values_of};

const TABLE: &str = "faultline";
/// No change of faults replaces this table, so no frame passes its chains twice or not at all.
const LASTING_TABLE: &str = "faultline_tunnel";
const REGISTER: u32 = libc::NFT_REG_1 as u32;
const LIST_ELEMENT: u16 = 1;
const DATA_VALUE: u16 = 1;
const SET_ELEMENTS: u16 = 3;
const ELEMENT_KEY: u16 = 1;
const MAX_LINKS_OF_A_CHAIN: usize = 255;

pub struct Nftables {
    socket: Netlink,
    /// The rules that [`commit_for_good`](Self::commit_for_good) has added.
    lasting_rules: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Family {
    Bridge = libc::NFPROTO_BRIDGE as isize,
    Inet = libc::NFPROTO_INET as isize,
    Netdev = libc::NFPROTO_NETDEV as isize,
}

/// Changes that take effect all at once, or not at all.
#[derive(Default)]
pub struct Transaction {
    messages: Vec<Message>,
    contents: Contents,
}

/// What a transaction adds to our tables, for [`Nftables::holds`].
#[derive(Default)]
pub struct Contents {
    rules: usize,
    sets: Vec<(Family, Set, BTreeSet<[u8; 4]>)>,
}

pub struct Chain {
    family: Family,
    table: &'static str,
    name: String,
}

#[derive(Clone)]
pub struct Set(String);

/// An offset in one of a frame's headers.
#[derive(Clone, Copy)]
pub enum Field {
    Ethernet(u32),
    Ip(u32),
}

/// A rule: tests, each of which must hold, and then an action.
#[derive(Clone)]
pub struct Steps(Attributes);

impl Nftables {
    /// Opens a socket in the calling thread's namespace.
    pub fn open() -> nix::Result<Nftables> {
        Netlink::open(SockProtocol::NetlinkNetFilter).map(|socket| Nftables { socket, lasting_rules: 0 })
    }

    pub fn commit(&mut self, transaction: Transaction) -> nix::Result<Contents> {
        let subsystem = (libc::NFNL_SUBSYS_NFTABLES as u16).to_be_bytes();
        let bracket = |kind| Message::new(kind as u16, 0, Attributes::after(&[&[0, 0], &subsystem]));
        let mut messages = transaction.messages;
        messages.insert(0, bracket(libc::NFNL_MSG_BATCH_BEGIN));
        messages.push(bracket(libc::NFNL_MSG_BATCH_END));
        self.socket.send(&messages).map(|_| transaction.contents)
    }

    /// For a transaction whose rules no later one removes.
    pub fn commit_for_good(&mut self, transaction: Transaction) -> nix::Result<()> {
        self.commit(transaction).map(|contents| self.lasting_rules += contents.rules)
    }

    /// Reads our tables back from the kernel. Returns whether they have as many rules, and every set has just its members.
    pub fn holds(&mut self, contents: &Contents) -> nix::Result<bool> {
        // If the request named our table, the list would end with the first family that has one.
        let in_any_table = Attributes::after(&[&[0; 4]]);
        let rules = self.socket.send(&[message(libc::NFT_MSG_GETRULE, DUMP, in_any_table)])?;
        if rules.len() != contents.rules + self.lasting_rules {
            return Ok(false);
        }
        for (family, set, members) in &contents.sets {
            let replies =
                match self.socket.send(&[message(libc::NFT_MSG_GETSETELEM, DUMP, set.named_in(*family))]) {
                    Err(Errno::ENOENT) => return Ok(false),
                    replies => replies?,
                };
            let bodies = Vec::from_iter(replies.iter().filter_map(|reply| reply.get(4..)));
            let found = [SET_ELEMENTS, LIST_ELEMENT, ELEMENT_KEY, DATA_VALUE]
                .into_iter()
                .fold(bodies, |outer, kind| {
                    outer.into_iter().flat_map(|bytes| values_of(kind, bytes)).collect()
                });
            if !BTreeSet::from_iter(found).into_iter().eq(members.iter().map(<[u8; 4]>::as_slice)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A number that changes whenever anyone changes any rule in the namespace.
    pub fn generation(&mut self) -> nix::Result<u32> {
        let reply = self.socket.send(&[message(libc::NFT_MSG_GETGEN, 0, Attributes::after(&[&[0; 4]]))])?;
        field(&reply.concat(), 8).map(u32::from_be_bytes)
    }
}

impl Transaction {
    /// Removes our table, whether or not it is there.
    pub fn clear(&mut self, family: Family) {
        self.messages.push(message(libc::NFT_MSG_NEWTABLE, CREATE, in_table(family, TABLE)));
        self.messages.push(message(libc::NFT_MSG_DELTABLE, 0, in_table(family, TABLE)));
    }

    /// Sees every frame that crosses a bridge.
    pub fn forward_chain(&mut self) -> Chain {
        self.chain(
            Family::Bridge,
            TABLE,
            "forward",
            Attributes::new().big_endian(1, libc::NF_BR_FORWARD as u32),
        )
    }

    /// The first sees every frame as it enters a bridge, and the second each copy that leaves. [`clear`](Self::clear)
    /// removes neither.
    pub fn port_chains(&mut self) -> (Chain, Chain) {
        let mut chain = |name, hook: i32| {
            self.chain(Family::Bridge, LASTING_TABLE, name, Attributes::new().big_endian(1, hook as u32))
        };
        (chain("prerouting", libc::NF_BR_PRE_ROUTING), chain("postrouting", libc::NF_BR_POST_ROUTING))
    }

    /// Sees every IP packet that the namespace itself sends.
    pub fn output_chain(&mut self) -> Chain {
        self.chain(
            Family::Inet,
            TABLE,
            "output",
            Attributes::new().big_endian(1, libc::NF_INET_LOCAL_OUT as u32),
        )
    }

    /// Together these see every frame that arrives on one of the `links`, before the bridge does.
    pub fn ingress_chains(&mut self, links: &[String]) -> Vec<Chain> {
        let (hook_number, devices, device_name) = (1, 4, 1);
        let chain = |links: &[String]| {
            let names = links.iter().fold(Attributes::new(), |names, link| names.text(device_name, link));
            let hook = numbers(&[(hook_number, libc::NF_NETDEV_INGRESS as u32)]).nested(devices, names);
            self.chain(Family::Netdev, TABLE, &format!("from_{}", links[0]), hook)
        };
        links.chunks(MAX_LINKS_OF_A_CHAIN).map(chain).collect()
    }

    /// A set of addresses or of links. `None` if it would be empty, and so match nothing.
    pub fn set(&mut self, chain: &Chain, members: BTreeSet<[u8; 4]>) -> Option<Set> {
        let sets = &mut self.contents.sets;
        let same = sets.iter().find(|(family, _, others)| *family == chain.family && *others == members);
        if same.is_some() || members.is_empty() {
            return same.map(|(_, set, _)| set.clone());
        }
        let (key_type, key_length, description, size, id, ipv4_address) = (4, 5, 9, 1, 10, 7);
        let number = sets.len() as u32 + 1;
        let set = Set(format!("set{number}"));
        let shape = set.named_in(chain.family).big_endian(key_type, ipv4_address).big_endian(key_length, 4);
        // A set of no stated size is rehashed in the background, and a list of it may then miss members.
        let shape =
            shape.big_endian(id, number).nested(description, numbers(&[(size, 2 * members.len() as u32)]));
        self.messages.push(message(libc::NFT_MSG_NEWSET, CREATE, shape));

        let list = members.iter().fold(Attributes::new(), |list, member| {
            list.nested(LIST_ELEMENT, Attributes::new().nested(ELEMENT_KEY, value(member)))
        });
        let elements = set.named_in(chain.family).nested(SET_ELEMENTS, list);
        self.messages.push(message(libc::NFT_MSG_NEWSETELEM, CREATE, elements));
        sets.push((chain.family, set.clone(), members));
        Some(set)
    }

    pub fn rule(&mut self, chain: &Chain, steps: Steps) {
        let (chain_name, expressions) = (2, 4);
        let rule =
            in_table(chain.family, chain.table).text(chain_name, &chain.name).nested(expressions, steps.0);
        self.messages.push(message(libc::NFT_MSG_NEWRULE, CREATE | APPEND, rule));
        self.contents.rules += 1;
    }

    fn chain(
        &mut self,
        family: Family,
        table: &'static str,
        chain_name: &str,
        hook_point: Attributes,
    ) -> Chain {
        let (name, hook, kind, priority) = (3, 4, 7, 2);
        let chain = in_table(family, table).text(name, chain_name).text(kind, "filter");
        let chain = chain.nested(hook, hook_point.big_endian(priority, 0));
        self.messages.push(message(libc::NFT_MSG_NEWTABLE, CREATE, in_table(family, table)));
        self.messages.push(message(libc::NFT_MSG_NEWCHAIN, CREATE, chain));
        Chain { family, table, name: chain_name.to_owned() }
    }
}

impl Set {
    fn named_in(&self, family: Family) -> Attributes {
        in_table(family, TABLE).text(2, &self.0)
    }
}

impl Steps {
    pub fn all() -> Steps {
        Steps(Attributes::new())
    }

    pub fn all_but_arp() -> Steps {
        let arp = (libc::ETH_P_ARP as u16).to_be_bytes();
        Steps::all().meta(libc::NFT_META_PROTOCOL).compare(libc::NFT_CMP_NEQ, &arp)
    }

    pub fn ipv4() -> Steps {
        Steps::all().meta(libc::NFT_META_PROTOCOL).equals(&(libc::ETH_P_IP as u16).to_be_bytes())
    }

    /// As [`ipv4`](Self::ipv4), where a packet is not in a frame yet.
    pub fn ipv4_packets() -> Steps {
        Steps::all().meta(libc::NFT_META_NFPROTO).equals(&[libc::NFPROTO_IPV4 as u8])
    }

    /// Broadcast or multicast: the lowest bit of the destination's first byte is set.
    pub fn sent_to_a_group(self) -> Steps {
        let (source, destination, length, mask, xor) = (1, 2, 3, 4, 5);
        let lowest_bit = numbers(&[(source, REGISTER), (destination, REGISTER), (length, 1)]);
        let lowest_bit = lowest_bit.nested(mask, value(&[1])).nested(xor, value(&[0]));
        self.load(Field::Ethernet(0), 1).then("bitwise", lowest_bit).equals(&[1])
    }

    pub fn leaving_by(self, links: &Set) -> Steps {
        self.meta(libc::NFT_META_OIF).member_of(links)
    }

    pub fn leaving_by_link(self, link: Link) -> Steps {
        self.meta(libc::NFT_META_OIF).equals(&link.0.to_ne_bytes())
    }

    pub fn arriving_by_link(self, link: Link) -> Steps {
        self.meta(libc::NFT_META_IIF).equals(&link.0.to_ne_bytes())
    }

    pub fn bytes_are(self, field: Field, bytes: &[u8]) -> Steps {
        self.load(field, bytes.len() as u32).equals(bytes)
    }

    pub fn address_in(self, field: Field, addresses: &Set) -> Steps {
        self.load(field, 4).member_of(addresses)
    }

    pub fn with_chance(self, share: f64) -> Steps {
        const RANGE: u32 = 1_000_000;
        let (destination, modulus, kind) = (1, 2, 3);
        let draw = numbers(&[(destination, REGISTER), (modulus, RANGE), (kind, libc::NFT_NG_RANDOM as u32)]);
        // Comparison is byte by byte, so the number must be big-endian.
        let (source, destination, operation, length, size) = (1, 2, 3, 4, 5);
        let to_network = libc::NFT_BYTEORDER_HTON as u32;
        let swap = numbers(&[
            (source, REGISTER),
            (destination, REGISTER),
            (operation, to_network),
            (length, 4),
            (size, 4),
        ]);
        let threshold = (share * f64::from(RANGE)).round() as u32;
        self.then("numgen", draw).then("byteorder", swap).compare(libc::NFT_CMP_LT, &threshold.to_be_bytes())
    }

    /// No checksum is updated.
    pub fn write(self, field: Field, bytes: &[u8]) -> Steps {
        let source = 5;
        self.immediate(REGISTER, value(bytes)).payload(source, field, bytes.len() as u32)
    }

    pub fn accept(self) -> Steps {
        self.verdict(libc::NF_ACCEPT)
    }

    pub fn discard(self) -> Steps {
        self.verdict(libc::NF_DROP)
    }

    pub fn divert_to(self, link: Link) -> Steps {
        let device = 1;
        self.immediate(REGISTER, value(&link.0.to_ne_bytes())).then("fwd", numbers(&[(device, REGISTER)]))
    }

    fn meta(self, which: i32) -> Steps {
        let (destination, key) = (1, 2);
        self.then("meta", numbers(&[(destination, REGISTER), (key, which as u32)]))
    }

    fn load(self, field: Field, bytes: u32) -> Steps {
        let destination = 1;
        self.payload(destination, field, bytes)
    }

    /// `direction` is the attribute that names the register, as a load's destination or as a write's source.
    fn payload(self, direction: u16, field: Field, bytes: u32) -> Steps {
        let (base, offset, length) = (2, 3, 4);
        let (header, at) = match field {
            Field::Ethernet(at) => (libc::NFT_PAYLOAD_LL_HEADER as u32, at),
            Field::Ip(at) => (libc::NFT_PAYLOAD_NETWORK_HEADER as u32, at),
        };
        self.then("payload", numbers(&[(direction, REGISTER), (base, header), (offset, at), (length, bytes)]))
    }

    fn member_of(self, set: &Set) -> Steps {
        let (name, source) = (1, 2);
        self.then("lookup", Attributes::new().text(name, &set.0).big_endian(source, REGISTER))
    }

    fn equals(self, bytes: &[u8]) -> Steps {
        self.compare(libc::NFT_CMP_EQ, bytes)
    }

    fn compare(self, how: i32, bytes: &[u8]) -> Steps {
        let (source, operation, data) = (1, 2, 3);
        self.then("cmp", numbers(&[(source, REGISTER), (operation, how as u32)]).nested(data, value(bytes)))
    }

    fn verdict(self, which: i32) -> Steps {
        let (verdict, code) = (2, 1);
        let data = Attributes::new().nested(verdict, numbers(&[(code, which as u32)]));
        self.immediate(libc::NFT_REG_VERDICT as u32, data)
    }

    fn immediate(self, register: u32, content: Attributes) -> Steps {
        let (destination, data) = (1, 2);
        self.then("immediate", numbers(&[(destination, register)]).nested(data, content))
    }

    fn then(self, expression: &str, settings: Attributes) -> Steps {
        let (name, data) = (1, 2);
        Steps(self.0.nested(LIST_ELEMENT, Attributes::new().text(name, expression).nested(data, settings)))
    }
}

fn message(kind: i32, flags: u16, body: Attributes) -> Message {
    Message::new((libc::NFNL_SUBSYS_NFTABLES << 8 | kind) as u16, flags, body)
}

/// Every kind of object names its table in attribute 1.
fn in_table(family: Family, table: &str) -> Attributes {
    Attributes::after(&[&[family as u8, 0, 0, 0]]).text(1, table)
}

fn numbers(fields: &[(u16, u32)]) -> Attributes {
    fields.iter().fold(Attributes::new(), |all, &(kind, number)| all.big_endian(kind, number))
}

fn value(bytes: &[u8]) -> Attributes {
    Attributes::new().bytes(DATA_VALUE, bytes)
}
