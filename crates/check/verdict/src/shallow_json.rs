//! JSON that is indented only near its top, so that each episode of a `facts.json` takes one line.
//!
//! Indenting all of it would make a night's file nearly three times as large.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::ser::{CompactFormatter, Formatter, PrettyFormatter, Serializer};

/// So many lists and objects within each other are indented.
const INDENTED_LEVELS: usize = 3;

/// Ends with a newline.
pub(crate) fn write(mut to: impl Write, value: &impl Serialize) -> io::Result<()> {
    value.serialize(&mut Serializer::with_formatter(&mut to, Shallow::default()))?;
    to.write_all(b"\n")?;
    to.flush()
}

#[derive(Default)]
struct Shallow {
    pretty: PrettyFormatter<'static>,
    depth: usize,
}

/// Defines a method that goes so many levels deeper before it writes, and so many back afterwards.
macro_rules! by_depth {
    ($method:ident($($first:ident)?), $before:literal, $after:literal) => {
        fn $method<W: ?Sized + Write>(&mut self, to: &mut W $(, $first: bool)?) -> io::Result<()> {
            let depth = self.depth + $before;
            self.depth = depth - $after;
            match depth <= INDENTED_LEVELS {
                true => self.pretty.$method(to $(, $first)?),
                false => CompactFormatter.$method(to $(, $first)?),
            }
        }
    };
}

impl Formatter for Shallow {
    by_depth!(begin_array(), 1, 0);
    by_depth!(begin_array_value(first), 0, 0);
    by_depth!(end_array_value(), 0, 0);
    by_depth!(end_array(), 0, 1);
    by_depth!(begin_object(), 1, 0);
    by_depth!(begin_object_key(first), 0, 0);
    by_depth!(begin_object_value(), 0, 0);
    by_depth!(end_object_value(), 0, 0);
    by_depth!(end_object(), 0, 1);
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn each_episode_takes_one_line() {
        let mut text = Vec::new();
        super::write(&mut text, &json!({"journal": {"episodes": [{"faults": [1, {}]}, []], "none": []}}))
            .unwrap();
        let expected = r#"{
  "journal": {
    "episodes": [
      {"faults":[1,{}]},
      []
    ],
    "none": []
  }
}
"#;
        assert_eq!(String::from_utf8(text).unwrap(), expected);
    }
}
