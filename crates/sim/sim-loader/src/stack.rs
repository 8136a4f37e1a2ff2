//! A new program's stack, as the System V ABI lays it out.

const AT_NULL: u64 = 0;
const AT_PLATFORM: u64 = 15;
const AT_RANDOM: u64 = 25;
const AT_EXECFN: u64 = 31;

pub struct InitialStack<'a> {
    pub path: &'a [u8],
    pub arguments: &'a [Vec<u8>],
    pub environment: &'a [Vec<u8>],
    pub random: [u8; 16],
    /// The entries of the auxiliary vector that don't point into the stack.
    pub auxiliary: &'a [(u64, u64)],
}

impl InitialStack<'_> {
    /// The bytes that end at `top`. The first stack pointer is their start, which is aligned as `top` is, up to 16.
    pub fn bytes(&self, top: u64) -> Vec<u8> {
        // Programs that set their title expect the arguments and then the environment, with nothing between.
        let listed = self.arguments.iter().chain(self.environment).map(Vec::as_slice);
        let (mut strings, mut offsets) = (Vec::new(), Vec::new());
        for string in listed.chain([self.path, b"x86_64", &self.random]) {
            offsets.push(strings.len() as u64);
            strings.extend(string.iter().chain(&[0]));
        }
        strings.resize(strings.len().next_multiple_of(16), 0);
        let mut addresses = offsets.into_iter().map(|offset| top - strings.len() as u64 + offset);

        let mut words = vec![self.arguments.len() as u64];
        for list in [self.arguments, self.environment] {
            words.extend(addresses.by_ref().take(list.len()).chain([0]));
        }
        let pointers = [AT_EXECFN, AT_PLATFORM, AT_RANDOM].into_iter().zip(addresses);
        let entries = self.auxiliary.iter().copied().chain(pointers).chain([(AT_NULL, 0)]);
        words.extend(entries.flat_map(|(key, value)| [key, value]));
        words.resize(words.len().next_multiple_of(2), 0);
        words.into_iter().flat_map(u64::to_le_bytes).chain(strings).collect()
    }
}
