//! A run's result as JSON whose strings can't control a terminal.
//!
//! A result quotes stores and adapters, and a program such as `jq -r` would pass their control sequences on. So each control
//! character but newlines and tabs becomes U+FFFD. A witness stays as it is, since the verifier compares it with the record,
//! where a store's bytes are escaped already.

use serde::Serialize;

pub(crate) fn of(result: &impl Serialize) -> serde_json::Result<String> {
    let (mut inert, mut end_of_witness) = (String::new(), None);
    // No string spans lines, and a list ends on a line of its own with its key's indentation.
    for line in serde_json::to_string_pretty(result)?.lines() {
        let indentation = line.strip_suffix(r#""witness": ["#).filter(|before| before.trim().is_empty());
        end_of_witness = end_of_witness.or(indentation.map(|indentation| format!("{indentation}]")));
        end_of_witness.take_if(|end| line.starts_with(end.as_str()));
        match end_of_witness {
            Some(_) => inert += line,
            None => replace_controls(line, &mut inert),
        }
        inert.push('\n');
    }
    Ok(inert)
}

fn replace_controls(json: &str, out: &mut String) {
    let mut characters = json.chars();
    while let Some(character) = characters.next() {
        match (character, (character == '\\').then(|| characters.next()).flatten()) {
            // The serializer uses these escapes for controls alone.
            (_, Some(kind @ ('u' | 'b' | 'f' | 'r'))) => {
                characters.by_ref().take(if kind == 'u' { 4 } else { 0 }).for_each(drop);
                out.push(char::REPLACEMENT_CHARACTER);
            }
            (_, Some(escaped)) => out.extend(['\\', escaped]),
            (_, None) if character.is_control() => out.push(char::REPLACEMENT_CHARACTER),
            (_, None) => out.push(character),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    #[test]
    fn only_a_witness_keeps_its_controls() {
        let (said, inert) = ("\x1b]0;a\x07\r\u{9b}\x7f\n\t\"\\u001b é", "�]0;a����\n\t\"\\u001b é");
        let result = |text| json!([{ "why": text, "witness": [{ "result": [said] }], "x": text }, { "witness": [], "x": text }]);
        assert_eq!(serde_json::from_str::<Value>(&super::of(&result(said)).unwrap()).unwrap(), result(inert));
    }
}
