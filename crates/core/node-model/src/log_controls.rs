//! Keeps a store's control sequences out of its log, which people read on a terminal.
//!
//! Such a sequence could redraw the screen or set the clipboard. Each control character becomes a `?`, but for white space and
//! the sequences that set a colour or a weight. Lengths stay the same, and other bytes need not be text.

const ESCAPE: u8 = 0x1b;
/// The first byte of U+0080 to U+00BF in UTF-8, half of which are controls.
const LATIN_LEAD: u8 = 0xc2;
/// Enough for a foreground and a background of 24 bits.
const MAX_COLOUR_BYTES: usize = 48;

#[derive(Default)]
pub struct ControlFilter {
    /// The start of a sequence, which the next bytes will show to be harmless or not.
    undecided: Vec<u8>,
}

impl ControlFilter {
    pub fn feed(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.undecided.len() + bytes.len());
        for &byte in bytes {
            match (&self.undecided[..], byte) {
                ([], _) => self.begin(byte, &mut out),
                ([ESCAPE], b'[') => self.undecided.push(byte),
                ([ESCAPE, _, ..], b'0'..=b'9' | b';') if self.undecided.len() < MAX_COLOUR_BYTES => {
                    self.undecided.push(byte)
                }
                ([ESCAPE, _, ..], b'm') | ([LATIN_LEAD], 0xa0..=0xbf) => {
                    out.append(&mut self.undecided);
                    out.push(byte);
                }
                _ => {
                    out.append(&mut self.finish());
                    self.begin(byte, &mut out);
                }
            }
        }
        out
    }

    /// Gives up on a sequence that has begun.
    pub fn finish(&mut self) -> Vec<u8> {
        let mut rest = std::mem::take(&mut self.undecided);
        rest.iter_mut().take(1).for_each(|first| *first = b'?');
        rest
    }

    fn begin(&mut self, byte: u8, out: &mut Vec<u8>) {
        match byte {
            ESCAPE | LATIN_LEAD => self.undecided.push(byte),
            b'\t' | b'\n' | b'\r' => out.push(byte),
            _ => out.push(if byte.is_ascii_control() { b'?' } else { byte }),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn filtered(bytes: &[u8], piece: usize) -> Vec<u8> {
        let mut filter = ControlFilter::default();
        let mut out = Vec::from_iter(bytes.chunks(piece).flat_map(|piece| filter.feed(piece)));
        out.append(&mut filter.finish());
        out
    }

    #[test]
    fn text_and_colours_are_kept_and_other_controls_are_not() {
        let plain = "\x1b[1;31mµs\x1b[0m\t§ 日本\r\n".as_bytes();
        assert_eq!(filtered(plain, 1), plain);
        assert_eq!(
            filtered(b"\x1b]52;c;AA\x07\x1b[2J\x08\x7f\xc2\x9b1A\x1b[3", 99),
            b"?]52;c;AA??[2J???\x9b1A?[3"
        );
    }

    #[test]
    fn no_bytes_in_any_pieces_leave_a_control_but_for_a_colour() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for _ in 0..50_000 {
            let bytes =
                Vec::from_iter((0..12).map(|_| *b"\x1b\x1b[[]1;m\x07\xc2\x9b\xb5".choose(rng).unwrap()));
            let out = filtered(&bytes, rng.random_range(1..5));
            assert!(out.len() == bytes.len() && out == filtered(&bytes, 99), "{bytes:?}");
            let text = String::from_utf8_lossy(&out);
            assert!(text.chars().all(|it| it == '\x1b' || !it.is_control()), "{text:?}");
            let is_colour = |rest: &str| {
                rest.strip_prefix('[').is_some_and(|it| it.trim_start_matches(['1', ';']).starts_with('m'))
            };
            assert!(text.split('\x1b').skip(1).all(is_colour), "{text:?}");
        }
    }
}
