//! A three-way merge of a rendered file, which both the store and a later plan have changed.
//!
//! A store that keeps state in its configuration adds lines and moves others, as Redis Sentinel does. So each of the plan's
//! changes is placed by its own lines, and not by their position.

/// Makes the changes from `base` to `later` in `found`. `None` if one of them has no single place there.
pub fn merge(base: &str, later: &str, found: &str) -> Option<String> {
    let mut merged = Vec::from_iter(found.split('\n'));
    let [base, later] = [base, later].map(|text| Vec::from_iter(text.split_terminator('\n')));
    let (mut base_at, mut later_at) = (0, 0);
    loop {
        let (old, new) = first_difference(&base[base_at..], &later[later_at..]);
        if !old.is_empty() || !new.is_empty() {
            let at = place(&merged, &later[..later_at], old)?;
            merged.splice(at..at + old.len(), new.iter().copied());
        }
        (base_at, later_at) = (base_at + old.len() + 1, later_at + new.len() + 1);
        if base_at > base.len() {
            return Some(merged.join("\n"));
        }
    }
}

/// What each has before the nearest line that they share, or all of both.
fn first_difference<'a, T: PartialEq>(old: &'a [T], new: &'a [T]) -> (&'a [T], &'a [T]) {
    let mut lengths = (0..old.len() + new.len()).flat_map(|sum| (0..=sum).map(move |it| (it, sum - it)));
    let shared =
        lengths.find(|&(ours, theirs)| old.get(ours).is_some_and(|line| new.get(theirs) == Some(line)));
    shared.map_or((old, new), |(ours, theirs)| (&old[..ours], &new[..theirs]))
}

/// Where `old` is in `lines`, with as few of the lines `before` it as leave one place.
fn place(lines: &[&str], before: &[&str], old: &[&str]) -> Option<usize> {
    let mut places = Vec::from_iter((0..=lines.len()).filter(|&at| lines[at..].starts_with(old)));
    for context in (0..=before.len()).rev().map(|start| &before[start..]) {
        places.retain(|&at| lines[..at].ends_with(context));
        if places.len() <= 1 {
            return places.pop();
        }
    }
    places.into_iter().find(|&at| at == before.len())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn each_of_the_plans_changes_is_made_where_the_store_has_its_lines() {
        let found = "# rewritten\nc\na\nb\nepoch 7\n";
        assert_eq!(merge("a\nb\nc\n", "A\nb\nc\nd\n", found).unwrap(), "# rewritten\nc\nd\nA\nb\nepoch 7\n");
        assert_eq!(merge("a\nb\nc\n", "z\na\nc\n", found).unwrap(), "z\n# rewritten\nc\na\nepoch 7\n");
        assert_eq!(merge("a\nb\n", "a\nB\n", "a\nb2\n"), None);
    }

    #[test]
    fn a_merge_with_an_appended_line_is_the_later_text_and_that_line() {
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        let mut text = || -> String {
            (0..rng.random_range(0..8))
                .map(|_| ["a\n", "b\n", "c\r\n", "\n"][rng.random_range(0..4)])
                .collect()
        };
        for _ in 0..20_000 {
            let (base, later) = (text(), text());
            let merged = merge(&base, &later, &format!("{base}state\n"));
            assert_eq!(merged, Some(format!("{later}state\n")), "{base:?}");
        }
    }
}
