//! The values that the checks write, which are as long and as awkward as any of a run.

use history::Value;
use plan::Workload;
use results::Payloads;

/// Each detects a different conversion: to a number, to one case, through another base64 alphabet, or with its ends trimmed.
pub const AWKWARD: [&str; 4] = ["0001", "00e1", "0aA-zZ_", "0-_"];
/// A numbered value begins with so many digits.
pub const DIGITS: usize = 13;

#[derive(Clone, Copy)]
pub struct Values {
    pub size: usize,
    /// What follows the digits of a numbered value.
    pub filler: &'static str,
}

impl Values {
    pub fn of(workload: &Workload) -> Values {
        Values { size: Payloads::of(workload).max_size(), filler: AWKWARD[0] }
    }

    pub fn repeating(self, pattern: &str) -> String {
        pattern.chars().cycle().take(self.size).collect()
    }

    fn numbered(self, number: i64) -> String {
        let digits = format!("{number:0DIGITS$x}");
        digits.chars().chain(self.filler.chars().cycle()).take(self.size).collect()
    }

    pub fn encode(self, value: &mut Value) {
        if let Value::Int(number) = *value {
            *value = self.numbered(number).as_str().into();
        }
    }

    pub fn is_intact(self, mut value: Value) -> bool {
        self.decode(&mut value);
        matches!(value, Value::Int(_))
    }

    /// Anything but an encoded value is left as text, which no operation has written.
    pub fn decode(self, value: &mut Value) {
        let text = if let Value::Text(text) = value { text.to_string() } else { value.to_string() };
        let number = text.get(..DIGITS).and_then(|digits| i64::from_str_radix(digits, 16).ok());
        *value =
            number.filter(|&it| self.numbered(it) == text).map_or_else(|| text.as_str().into(), Value::Int);
    }
}
